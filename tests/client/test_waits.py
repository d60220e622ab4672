"""Every wait ends, and with the outcome of the member's upload."""

import itertools
import time
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from fedmerge import Client, FedmergeError, NotFoundError, UploadRejectedError, create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import assert_command_fails
from tests.support.federations import create_random_update, start_federation
from tests.support.links import Link, write_config_with_endpoints
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


@pytest.fixture
def federation(create_federation):
    federation = create_federation(2, max_rounds_per_week=10)
    federation.run_round()
    return federation


def assert_wait_fails(client, code):
    with pytest.raises(UploadRejectedError) as error:
        client.wait_for_pending_version()
    assert error.value.code == code


def run_after_first_status(client, action, **changes):
    """Run ``action`` after the first status of ``client``, and apply ``changes`` to that status."""
    get_status, call_indices = client.get_status, itertools.count()

    def get_patched_status():
        status = get_status()
        if next(call_indices):
            return status
        action()
        return status.model_copy(update=changes)

    return patch.object(client, "get_status", get_patched_status)


def create_outage(seconds, start_byte_count=0):
    """Return a ``should_drop`` for an outage that begins after ``start_byte_count`` request bytes."""
    end_times = []

    def should_drop(link, is_response):
        if not end_times and link.request_byte_count >= start_byte_count:
            end_times.append(time.monotonic() + seconds)
        return bool(end_times) and time.monotonic() < end_times[0]

    return should_drop


def test_rejection_before_the_wait_is_reported_until_a_later_round_has_a_version(federation, tmp_path):
    client, other = federation.clients.values()
    config_path = federation.config_paths["member-00"]
    remote = Client(config_path, state_directory=tmp_path / "without-receipt")
    client.upload(federation.create_update(1, 1))
    federation.operator.reject_input("member-00", "wrong labels", round_number=2)
    code = client.get_status().rejected_uploads[0].code
    command = ("download", "--wait", "--output", tmp_path / "model", "--config", config_path)
    for base_version in (1, 2):
        assert_command_fails(code, "wrong labels", *command)
        assert_wait_fails(remote, code)
        receipt = other.upload(federation.create_update(10 + base_version, base_version))
        federation.operator.change_round(quorum=1, deadline_seconds=0.1, allow_small_quorum=True)
        latest = other.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert client.wait_for_pending_version() == remote.wait_for_pending_version() == latest


def test_corrected_upload_supersedes_a_rejection(federation):
    client = federation.clients["member-00"]
    client.upload(federation.create_update(1, 1))
    federation.operator.reject_input("member-00", round_number=2)
    latest = federation.run_round()
    assert client.wait_for_pending_version() == latest


def test_update_that_never_had_a_receipt_does_not_fail_the_wait(federation):
    client = federation.clients["member-00"]
    with pytest.raises(FedmergeError):
        client.upload(create_random_update(create_mlp_spec((6, 12, 10, 5)), base_version=1))
    assert client.get_status().rejected_uploads
    assert client.wait_for_pending_version().number == 1


@pytest.mark.parametrize("action", [OperatorClient.cancel_round, OperatorClient.roll_back])
def test_end_of_the_round_is_reported_during_and_after_the_wait(federation, tmp_path, action):
    client = federation.clients["member-00"]
    remote = Client(federation.config_paths["member-00"], state_directory=tmp_path / "without-receipt")
    client.upload(federation.create_update(1, 1))
    argument = 1 if action is OperatorClient.roll_back else "wrong labels"
    with run_after_first_status(remote, lambda: action(federation.operator, argument, round_number=2)):
        assert_wait_fails(remote, "round_cancelled")
    assert_wait_fails(client, "round_cancelled")
    assert_wait_fails(remote, "round_cancelled")
    assert federation.clients["member-01"].wait_for_pending_version() == client.get_version()
    assert federation.run_round() == remote.wait_for_pending_version()


def test_rejection_is_reported_without_the_receipt_after_several_cancellations(federation, tmp_path):
    federation.clients["member-00"].upload(federation.create_update(1, 1))
    code = federation.operator.reject_input("member-00", round_number=2).rejected_uploads[0].code
    for number in (2, 3):
        federation.operator.cancel_round(round_number=number)
    assert_wait_fails(Client(federation.config_paths["member-00"], state_directory=tmp_path / "other"), code)
    assert federation.clients["member-01"].get_status().previous_rejection is None


def test_damaged_receipt_does_not_fail_the_wait(federation, caplog):
    client = federation.clients["member-00"]
    (path,) = client.evidence_directory.glob("receipt-*.json")
    path.write_bytes(b"")
    assert client.wait_for_pending_version().number == 1
    assert str(path) in caplog.text


def test_upload_that_a_restore_lost_is_reported_as_rejected(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    published, unpublished = (start_federation(cluster, tmp_path) for _ in range(2))
    published.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    clients = [item.clients["member-00"] for item in (published, unpublished)]
    receipts = [client.upload(published.create_update(1, client.get_latest_version())) for client in clients]
    for item, receipt in zip((published, unpublished), receipts, strict=True):
        with pytest.raises(NotFoundError):
            item.clients["member-01"].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    revert_to_backup(cluster, tmp_path / "backup")
    for client, receipt in zip(clients, receipts, strict=True):
        with pytest.raises(UploadRejectedError, match="A restore of the cluster lost"):
            client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        assert_wait_fails(client, "round_cancelled")


def test_error_for_an_upload_before_the_members_removal_names_that_cause(create_federation):
    federation = create_federation(3, quorum=2)
    operator, path = federation.operator, federation.config_paths["member-00"]
    federation.clients["member-00"].upload(federation.create_update(1))
    operator.remove_member("member-00")
    operator.cancel_round(round_number=1)
    path.unlink()
    with pytest.raises(UploadRejectedError, match="member was removed"):
        Client(operator.add_member("member-00", path.parent)).wait_for_pending_version()


def test_absent_member_stops_waiting_when_the_sealed_round_is_cancelled(federation):
    client = federation.clients["member-00"]
    # A small merge is published too soon after its seal for a cancellation in between.
    with run_after_first_status(
        client, lambda: federation.operator.cancel_round(round_number=2), state="sealed"
    ):
        assert client.wait_for_pending_version().number == 1


def test_wait_outlasts_an_outage_that_precedes_it(federation):
    path = federation.config_paths["member-00"]
    with Link(Credentials.load(path).endpoints[0]) as link:
        link.should_drop = create_outage(1)
        client = Client(write_config_with_endpoints(path, [link.url]), retry_timeout_seconds=0)
        assert client.wait_for_pending_version().number == 1
        assert link.drop_count


@pytest.mark.parametrize("timeout", [0, 20])
def test_timed_wait_fails_over_and_polls_only_for_its_remaining_time(federation, timeout):
    path = federation.config_paths["member-00"]
    with ExitStack() as stack:
        links = [stack.enter_context(Link(url)) for url in Credentials.load(path).endpoints]
        for link in links:
            link.should_drop = lambda *_: not any(item.drop_count for item in links)
        client = Client(write_config_with_endpoints(path, [link.url for link in links]))
        with patch.object(client.transport, "open_response", wraps=client.transport.open_response) as mock:
            assert client.wait_for_newer_version(0, timeout).number == 1
    first_wait, *_, last_wait = (call.kwargs["query"]["wait"] for call in mock.call_args_list)
    assert last_wait < first_wait or last_wait == timeout == 0


def test_transfer_of_an_initial_model_outlasts_the_retry_timeout(shared_cluster, tmp_path):
    spec = create_mlp_spec((512, 512, 4))
    write_model_file(tmp_path / "initial", create_random_update(spec).tensors)
    credentials = Credentials.load(shared_cluster.operator_config_path)
    with Link(credentials.endpoints[0]) as link:
        credentials.model_copy(update={"endpoints": (link.url,)}).save(tmp_path / "operator.toml")
        link.should_drop = create_outage(8, start_byte_count=2**18)
        operator = OperatorClient(tmp_path / "operator.toml", retry_timeout_seconds=6)
        operator.create_federation("outage", spec, ["a", "b", "c"], 3, 3600, tmp_path, tmp_path / "initial")
        assert link.drop_count
        assert operator.get_version().number == 0
