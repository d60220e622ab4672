"""Outages during the transfer of an update with 8-bit changes: between two chunks, and between two parts."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

import pytest

from fedmerge import Client, Update, create_mlp_spec, merge_updates
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from tests.history.faults import FAULTS
from tests.support.federations import create_random_update, start_federation
from tests.support.links import Link, write_config_with_endpoints
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SPEC = create_mlp_spec([512, 64] * 44)  # Three chunks.


def create_update(seed, base_path):
    base, update = create_random_update(SPEC).tensors, create_random_update(SPEC, seed)
    weights = {WEIGHT_PREFIX + name: base[name] + array / 100 for name, array in update.tensors.items()}
    return Update(update.arrays | weights, 100 + seed, 0).quantize_changes(SPEC, base_path)


def interrupt_upload(client, begin_outage):
    """Call ``begin_outage`` before the second chunk. Return a list that gets each stored chunk's index."""
    open_response, indices = client.transport.open_response, []

    @contextmanager
    def open_and_record(route_name, path_parameters, *arguments, **options):
        nonlocal begin_outage
        if route_name == "put_chunk" and indices and begin_outage:
            begin_outage()
            begin_outage = None
        with open_response(route_name, path_parameters, *arguments, **options) as response:
            yield response
        if route_name == "put_chunk":
            indices.append(path_parameters["index"])

    client.transport.open_response = open_and_record
    return indices


def upload_through_link_outage(federation, member, update):
    """The links reset every connection for longer than ``retry_timeout_seconds``."""
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        links = [stack.enter_context(Link(url)) for url in federation.operator.credentials.endpoints]
        path = write_config_with_endpoints(federation.config_paths[member], [link.url for link in links])
        client = Client(path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)

        def set_outage(is_down):
            client.transport.retry_timeout_seconds = 0.1 if is_down else DEFAULT_TIMEOUT_SECONDS
            for link in links:
                link.should_drop = lambda *_: is_down

        indices = interrupt_upload(client, lambda: set_outage(True))
        upload = pool.submit(client.upload, update)
        try:
            wait_until(lambda: upload.done() or min(link.drop_count for link in links) >= 4, "the retries")
        finally:
            set_outage(False)
        return upload.result(), indices


def start_round(cluster, directory):
    """Return the federation, its members' updates, and the digest of their merge."""
    write_model_file(base_path := directory / "initial", create_random_update(SPEC).tensors)
    federation = start_federation(cluster, directory, 3, spec=SPEC, initial_model=base_path)
    updates = [create_update(seed, base_path) for seed in (1, 2, 3)]
    assert updates[0].quantized_names
    return federation, updates, merge_updates(SPEC, updates, base_model=base_path).model_digest


def transfer_through_fault(injector, fault, transfer):
    """The fault begins after a third of the bytes, and lasts until ``transfer`` returns."""
    with ExitStack() as stack:
        pending_faults = [fault]

        def inject_fault(byte_count, total_byte_count):
            if 3 * byte_count > total_byte_count and pending_faults:
                stack.enter_context(FAULTS[pending_faults.pop()](injector))

        result = transfer(on_progress=inject_fault)
    assert not pending_faults
    injector.wait_for_recovery()
    return result


@pytest.mark.timeout(1200)
def test_upload_continues_after_an_outage_between_two_chunks(injector, tmp_path, monkeypatch):
    monkeypatch.setattr("fedmerge.client.upload._MAX_STREAM_COUNT", 1)
    federation, updates, model_digest = start_round(injector.cluster, tmp_path)
    receipt, indices = upload_through_link_outage(federation, "member-00", updates[0])
    assert sorted(indices) == [0, 1, 2]
    clients = list(federation.clients.values())[1:]
    for client, update, fault in zip(clients, updates[1:], ("power_loss_all", "lost_metadata"), strict=True):
        with ExitStack() as stack:
            indices = interrupt_upload(client, lambda f=fault: stack.enter_context(FAULTS[f](injector)))
            client.upload(update)
        assert sorted(set(indices)) == [0, 1, 2]
        injector.wait_for_recovery()

    version = federation.clients["member-00"].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert [item.digest for item in version.manifest.inputs] == [update.digest for update in updates]
    assert version.model_digest == model_digest


@pytest.mark.timeout(1200)
def test_transfers_in_parts_continue_after_a_node_fault(injector, tmp_path, monkeypatch):
    monkeypatch.setattr("fedmerge.client.transfer._MIN_SPLIT_ROUND_TRIP_SECONDS", 1e-9)
    monkeypatch.setattr("fedmerge.client.transfer._LOSS_EXPIRY_SECONDS", float("inf"))
    federation, updates, model_digest = start_round(injector.cluster, tmp_path)
    faults = "kill_storage_node", "pause_coordinator", "power_loss_all"
    for client, update, fault in zip(federation.clients.values(), updates, faults, strict=True):
        receipt = transfer_through_fault(injector, fault, partial(client.upload, update))
    version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    path = transfer_through_fault(injector, "pause_coordinator", partial(client.download_model, version))
    assert compute_file_digest(path) == model_digest
