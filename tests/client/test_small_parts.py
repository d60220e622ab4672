"""Transfers in parts of 1 MiB, which the SDK uses on a link with a long round trip and packet loss."""

from collections import defaultdict

import pytest

from fedmerge import create_mlp_spec
from fedmerge.client.connection import Endpoint
from fedmerge.client.packet_loss import LossMonitor
from fedmerge.client.transport import Transport
from fedmerge.errors import UnavailableError
from fedmerge.formats.tensor_file import write_model_file
from tests.support.federations import create_random_update
from tests.support.waiting import wait_until

MIB = 2**20
SPEC = create_mlp_spec([1000, 700, 900, 300, 5])  # The tensors' ends do not coincide with those of parts.


@pytest.fixture
def requests(monkeypatch):
    """Treat loopback as a distant, lossy link, and record the route and the options of each request."""
    monkeypatch.setattr("fedmerge.client.transfer._MIN_SPLIT_ROUND_TRIP_SECONDS", 1e-9)
    monkeypatch.setattr("fedmerge.client.transfer._LOSS_EXPIRY_SECONDS", float("inf"))
    recorded, open_response = [], Transport.open_response

    def record_request(transport, route_name, *arguments, **options):
        recorded.append((route_name, options))
        return open_response(transport, route_name, *arguments, **options)

    monkeypatch.setattr(Transport, "open_response", record_request)
    return recorded


def list_body_sizes(requests, route_name):
    return [int(options["headers"]["Content-Length"]) for name, options in requests if name == route_name]


def test_update_that_was_sent_in_parts_is_accepted(create_federation, requests):
    federation = create_federation(spec=SPEC)
    update, progress = federation.create_update(0), []
    byte_count = sum(array.nbytes for array in update.arrays.values())

    receipt = federation.clients["member-00"].upload(update, on_progress=lambda *item: progress.append(item))

    assert receipt.digest == update.digest
    assert max(list_body_sizes(requests, "put_chunk_part")) == MIB
    assert progress[-1] == (byte_count, byte_count)


def test_upload_ends_with_whole_chunks_if_parts_reach_different_nodes(
    create_federation, requests, monkeypatch
):
    federation, open_response = create_federation(spec=SPEC), Transport.open_response
    client, update = federation.clients["member-00"], federation.create_update(0)

    def spread_parts(transport, route_name, parameters, *arguments, **options):
        if route_name == "put_chunk_part":
            options["endpoint"] = transport._endpoints[parameters["part"] % 2]
        return open_response(transport, route_name, parameters, *arguments, **options)

    monkeypatch.setattr(Transport, "open_response", spread_parts)

    assert client.upload(update).digest == update.digest
    assert max(list_body_sizes(requests, "put_chunk")) > MIB


def test_refused_part_moves_no_part_of_a_chunk_to_another_node(create_federation, requests, monkeypatch):
    federation, open_response = create_federation(spec=SPEC), Endpoint.open_response
    update, refusals, urls_by_chunk = federation.create_update(0), [1], defaultdict(set)

    def refuse_one_part(endpoint, method, path, *arguments):
        chunk_path, _, part_index = path.partition("/parts/")
        if part_index:
            start_count = sum(name == "start_upload" for name, _ in requests)
            urls_by_chunk[start_count, chunk_path].add(endpoint.url)
        if part_index == "1" and refusals:
            refusals.clear()
            raise UnavailableError("node_overloaded", "No buffer became free.")
        return open_response(endpoint, method, path, *arguments)

    monkeypatch.setattr(Endpoint, "open_response", refuse_one_part)

    assert federation.clients["member-00"].upload(update).digest == update.digest
    assert not refusals and {len(urls) for urls in urls_by_chunk.values()} == {1}


def test_model_that_was_fetched_in_parts_is_the_published_one(create_federation, requests, tmp_path):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    federation = create_federation(spec=SPEC, initial_model=tmp_path / "initial")

    path = federation.clients["member-00"].download_model(0)

    assert path.read_bytes() == (tmp_path / "initial").read_bytes()
    assert sum(name == "download_model" for name, _ in requests) > path.stat().st_size // MIB


@pytest.fixture
def loss_triggers(monkeypatch, requests):
    """Start with whole chunks. A transfer detects loss once the test adds an item to the returned list."""
    monkeypatch.setattr("fedmerge.client.transfer._LOSS_EXPIRY_SECONDS", 3600)
    monkeypatch.setattr("fedmerge.client.transfer.SAMPLE_INTERVAL_SECONDS", 0.01)
    triggers = []
    monkeypatch.setattr(LossMonitor, "is_loss_limited", lambda _: bool(triggers))
    return triggers


def create_loss_trigger(client, triggers, progress):
    """Return an ``on_progress`` that reports loss after 2 MiB, and blocks until the transfer is cancelled."""
    timers, create_timer = [], client.transport.create_timer
    client.transport.create_timer = lambda *arguments: timers.append(create_timer(*arguments)) or timers[-1]

    def trigger_loss(byte_count, _):
        progress.append(byte_count)
        if byte_count >= 2 * MIB and not triggers:
            triggers.append(byte_count)
            wait_until(lambda: any(timer.is_cancelled for timer in timers), "the cancellation")

    return trigger_loss


def test_distant_link_without_loss_carries_whole_chunks(create_federation, requests, loss_triggers, tmp_path):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    federation = create_federation(spec=SPEC, initial_model=tmp_path / "initial")
    client = federation.clients["member-00"]

    client.download_model(0)
    client.upload(federation.create_update(0))

    assert sum(name == "download_model" for name, _ in requests) == 1
    assert max(list_body_sizes(requests, "put_chunk")) > MIB
    assert not list_body_sizes(requests, "put_chunk_part")


def test_upload_continues_in_parts_after_packet_loss(create_federation, requests, loss_triggers):
    federation = create_federation(spec=SPEC)
    client, update = federation.clients["member-00"], federation.create_update(0)

    receipt = client.upload(update, on_progress=create_loss_trigger(client, loss_triggers, []))

    assert receipt.digest == update.digest
    assert max(list_body_sizes(requests, "put_chunk")) > MIB
    assert max(list_body_sizes(requests, "put_chunk_part")) == MIB


def test_download_continues_in_parts_at_its_offset_after_packet_loss(
    create_federation, requests, loss_triggers, tmp_path
):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    federation, progress = create_federation(spec=SPEC, initial_model=tmp_path / "initial"), []
    client, size = federation.clients["member-00"], (tmp_path / "initial").stat().st_size

    path = client.download_model(0, on_progress=create_loss_trigger(client, loss_triggers, progress))

    assert path.read_bytes() == (tmp_path / "initial").read_bytes()
    ranges = [options["headers"]["Range"] for name, options in requests if name == "download_model"]
    starts = sorted(int(item.removeprefix("bytes=").partition("-")[0]) for item in ranges)
    assert starts[1] >= 2 * MIB and starts == [0, *range(starts[1], size, MIB)]
    assert progress == sorted(progress) and progress[-1] == size
