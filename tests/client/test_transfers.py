"""Uploads and downloads over links that are slow or drop."""

import errno
import hashlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from fedmerge import Client, FedmergeError, InvalidInputError, create_mlp_spec
from fedmerge.client.download import download_file
from fedmerge.client.transport import Transport
from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.protocol.messages import VersionInfo
from tests.support.federations import IMPORTANCE_KINDS, create_random_update
from tests.support.links import Link, drop_periodically, write_config_with_endpoints

MIB = 2**20
SPEC = create_mlp_spec([1024] * 13)  # 12 chunks of 4 MiB of weights each; a model has 4 ranges.


class TransferInterruptedError(Exception):
    pass


def interrupt_after(share):
    def on_progress(completed, total):
        if completed > share * total:
            raise TransferInterruptedError

    return on_progress


@pytest.fixture
def link(shared_cluster):
    with Link(next(iter(shared_cluster.nodes.values())).config.url) as link:
        yield link


def connect_through(link, federation):
    return Client(write_config_with_endpoints(federation.config_paths["member-00"], [link.url]))


def count_bytes(update):
    return sum(array.nbytes for array in update.arrays.values())


@pytest.fixture
def federation_with_model(create_federation, tmp_path):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    return create_federation(spec=SPEC, initial_model=tmp_path / "initial")


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_upload_finishes_on_a_link_that_drops_before_parallel_chunks_could(
    create_federation, link, importance
):
    federation = create_federation(spec=SPEC, importance=importance)
    update = federation.create_update(0)
    link.bytes_per_second, link.should_drop = 60 * MIB, drop_periodically(18 * MIB)

    assert connect_through(link, federation).upload(update).digest == update.digest
    assert link.drop_count >= 2
    assert federation.operator.get_status().accepted_members == ("member-00",)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_new_client_sends_only_the_chunks_that_are_not_stored(create_federation, link, importance):
    federation = create_federation(spec=SPEC, importance=importance)
    update = federation.create_update(0)
    with pytest.raises(TransferInterruptedError):
        federation.clients["member-00"].upload(update, on_progress=interrupt_after(0.95))
    progress = []

    connect_through(link, federation).upload(update, on_progress=lambda *amounts: progress.append(amounts))
    stored_bytes, total_bytes = progress[0]
    assert stored_bytes >= total_bytes / 4
    assert link.request_byte_count < total_bytes - stored_bytes + MIB
    assert progress[-1] == (count_bytes(update), count_bytes(update))


def test_repeated_upload_sends_no_chunk(create_federation, link):
    federation = create_federation(spec=SPEC)
    update = federation.create_update(0)
    receipt = federation.clients["member-00"].upload(update)

    assert connect_through(link, federation).upload(update) == receipt
    assert link.request_byte_count < MIB


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_lost_acknowledgement_gives_the_original_receipt_after_the_round_has_closed(
    create_federation, link, importance
):
    federation = create_federation(importance=importance)
    other = federation.clients["member-01"]
    other_receipt = other.upload(federation.create_update(1))

    def drop_acknowledgement(link, is_response):
        status = other.get_status()
        is_committed = status.round > 1 or not status.missing_members
        return is_response and is_committed and not link.drop_count and other.wait_for_version(other_receipt)

    link.should_drop = drop_acknowledgement
    receipt = connect_through(link, federation).upload(federation.create_update(0))

    assert (link.drop_count, receipt.round) == (1, 1)
    assert federation.clients["member-00"].upload(federation.create_update(0)) == receipt
    assert (other.get_status().round, other.get_status().accepted_members) == (2, ())


def test_download_finishes_on_a_link_that_drops_within_every_range(federation_with_model, link, tmp_path):
    link.should_drop = drop_periodically(7 * MIB)
    path = connect_through(link, federation_with_model).download_model(0)

    assert path.read_bytes() == (tmp_path / "initial").read_bytes()
    assert link.drop_count >= 6


def test_download_keeps_intact_ranges_of_a_partial_file_and_replaces_the_rest(
    federation_with_model, link, tmp_path
):
    content = (tmp_path / "initial").read_bytes()
    damaged = bytearray(content + b"trailing bytes")
    damaged[20 * MIB] ^= 1
    (tmp_path / "model.partial").write_bytes(damaged)

    connect_through(link, federation_with_model).download_model(0, tmp_path / "model")
    assert (tmp_path / "model").read_bytes() == content
    assert 16 * MIB < link.response_byte_count < 17 * MIB
    assert not (tmp_path / "model.partial").exists()


def test_interrupted_download_leaves_the_previous_file_in_place(federation_with_model, tmp_path):
    client, path = federation_with_model.clients["member-00"], tmp_path / "model"
    path.write_bytes(b"previous model")
    with pytest.raises(TransferInterruptedError):
        client.download_model(0, path, on_progress=interrupt_after(0.5))

    assert path.read_bytes() == b"previous model"
    assert client.download_model(0, path).read_bytes() == (tmp_path / "initial").read_bytes()


def test_concurrent_downloads_share_one_transfer_and_a_damaged_copy_is_replaced(federation_with_model, link):
    clients = [connect_through(link, federation_with_model) for _ in range(4)]
    with ThreadPoolExecutor() as pool:
        (path,) = set(pool.map(Client.download_model, clients))
    assert link.response_byte_count < path.stat().st_size + MIB

    with path.open("r+b") as file:
        file.write(b"damage")
    version = clients[0].get_latest_version()
    assert hashlib.sha256(clients[0].download_model(version).read_bytes()).hexdigest() == version.model_digest


def test_download_refuses_a_directory_as_its_output(federation_with_model, tmp_path):
    with pytest.raises(InvalidInputError, match="not a regular file"):
        federation_with_model.operator.download_model(0, tmp_path)


def test_corrupt_replica_never_reaches_the_output_file(create_federation, shared_cluster, tmp_path):
    write_model_file(tmp_path / "initial", create_random_update(seed=4321).tensors)
    content = (tmp_path / "initial").read_bytes()
    client = create_federation(initial_model=tmp_path / "initial").operator
    preferred_url = fetch_initial_version(client).ranges[0].urls[0]
    node = next(node for node in shared_cluster.nodes.values() if node.config.url == preferred_url)
    (replica_path,) = [
        path
        for path in node.config_path.parent.rglob("*")
        if path.is_file() and path.stat().st_size < 2 * len(content) and content in path.read_bytes()
    ]
    replica_path.write_bytes(
        replica_path.read_bytes().replace(content, content[:-1] + bytes([content[-1] ^ 1]))
    )

    assert client.download_model(0).read_bytes() == content


def test_ranges_of_a_model_prefer_different_nodes(federation_with_model):
    ranges = fetch_initial_version(federation_with_model.operator).ranges

    assert len({item.urls[0] for item in ranges}) > 1


def test_failed_sync_of_an_early_range_fails_the_download(federation_with_model, tmp_path, monkeypatch):
    sync_file, failed_descriptors = os.fsync, []

    def fail_first_sync(descriptor):
        if threading.current_thread() is not threading.main_thread() and not failed_descriptors:
            failed_descriptors.append(descriptor)
            raise OSError(errno.EIO, "The write failed")
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", fail_first_sync)
    with pytest.raises(OSError, match="The write failed"):
        federation_with_model.operator.download_model(0, tmp_path / "model")
    assert not (tmp_path / "model").exists()


def fetch_initial_version(client):
    return client.transport.fetch_document(
        "get_version", VersionInfo, federation=client.federation, version=0
    )


@pytest.fixture
def download_from_proxy(federation_with_model, tmp_path):
    """Download version 0 from a server that passes each range through ``transform(offset, content)``."""
    client, content = federation_with_model.operator, (tmp_path / "initial").read_bytes()
    files = CertificateAuthority.create().issue_certificate("proxy", "127.0.0.1", tmp_path)

    class RangeHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = b""  # The answer to a health probe.
            if "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                body = server.transform(first, content[first : last + 1])
            self.send_response(206 if body else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def download(transform, **info_fields):
        server.transform = transform
        fields = {
            "endpoints": (f"https://127.0.0.1:{server.server_port}",),
            "ca_certificate": files.ca_file.read_text(),
        }
        transport = Transport(client.credentials.model_copy(update=fields), retry_timeout_seconds=5)
        info = fetch_initial_version(client).model_copy(update=info_fields)
        download_file(transport, info, "model", None, tmp_path / "output")

    with ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
        server.socket = files.create_api_context().wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield download
        server.shutdown()


def test_only_the_range_that_arrived_corrupt_is_fetched_again(download_from_proxy, tmp_path):
    offsets = []

    def corrupt_second_range_once(offset, content):
        offsets.append(offset)
        return bytes(len(content)) if offset == 16 * MIB and offsets.count(offset) == 1 else content

    download_from_proxy(corrupt_second_range_once)

    assert (tmp_path / "output").read_bytes() == (tmp_path / "initial").read_bytes()
    assert sorted(offset // MIB for offset in offsets) == [0, 16, 16, 32, 48]


@pytest.mark.parametrize(
    ("transform", "info_fields", "code"),
    [
        (lambda offset, content: content[::-1], {}, "digest_mismatch"),
        (lambda offset, content: content + b"\0", {}, "unexpected_response"),
        (lambda offset, content: content, {"model_size": 100 * MIB}, "unexpected_response"),
    ],
    ids=["corrupt", "longer than the range", "bytes outside the ranges"],
)
def test_unverified_bytes_never_reach_the_output_file(
    download_from_proxy, tmp_path, transform, info_fields, code
):
    with pytest.raises(FedmergeError) as error:
        download_from_proxy(transform, **info_fields)

    assert error.value.code == code
    assert not (tmp_path / "output").exists()


def test_upload_continues_on_its_connections_after_an_outage(create_federation, link, monkeypatch):
    """The outage begins while every stream is inside a body, because a node closes an idle one after 30 s."""
    monkeypatch.setattr("fedmerge.client.upload._MAX_STREAM_COUNT", stream_count := 2)
    federation = create_federation(spec=SPEC)
    update, outage_seconds = federation.create_update(0), [35]
    has_started = threading.Event()
    barrier = threading.Barrier(stream_count, action=has_started.set)

    def wait_for_all_streams(byte_count):
        if byte_count > MIB and not has_started.is_set():
            barrier.wait(60)

    def stall_once(link, is_response):
        if has_started.is_set() and outage_seconds:
            time.sleep(outage_seconds.pop())  # The link relays nothing meanwhile.
        return False

    link.on_request_segment, link.should_drop, amounts = wait_for_all_streams, stall_once, []
    connect_through(link, federation).upload(update, on_progress=lambda amount, _: amounts.append(amount))

    assert not outage_seconds and amounts == sorted(set(amounts))
    assert link.request_byte_count < count_bytes(update) + MIB / 2


@pytest.mark.parametrize("error_number", [errno.ENOLCK, errno.ENOSYS])
def test_file_system_without_flock_is_named(federation_with_model, monkeypatch, error_number):
    def refuse_lock(*arguments):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr("fcntl.flock", refuse_lock)
    with pytest.raises(FedmergeError, match=r"does not support flock.*FEDMERGE_STATE_DIRECTORY"):
        federation_with_model.clients["member-00"].download_model(0)
