"""Slow links, slow disks and concurrent commands. These tests count operations, and measure no time."""

import asyncio
import signal
import subprocess
import sys
import time
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedmerge import UnavailableError, Update
from fedmerge.membership import slow_links
from fedmerge.membership.peers import PeerUnreachableError
from fedmerge.membership.view import Heartbeat
from fedmerge.merge import relays
from fedmerge.merge.api import prepare_merge
from fedmerge.metadata.keys import Key
from fedmerge.metadata.request_log import MAX_OPERATOR_ENTRY_COUNT, OPERATOR_LOG_KEY, Command, LoggedRequest
from fedmerge.node import voters
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.repository import Repository
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.membership.test_membership import start_node, store  # noqa: F401 (fixtures)
from tests.membership.test_slow_links import create_measurement
from tests.membership.test_voter_choice import create_nodes
from tests.merge.classifier.support import GaussianFederation
from tests.merge.test_relays import record_merge
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

TRUNCATED_RESULT_SCRIPT = """
import asyncio, os, resource, sys
from pathlib import Path
import numpy as np
from fedmerge.concurrency import BoundedThreadPool
from fedmerge.node.executor import result_files
from tests.node.test_result_files import LARGE_ARRAY, list_unlinked_files

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
result_files.MIN_FREE_DISK_BYTES = 0
spiller = result_files.ResultSpiller(Path(sys.argv[1]), BoundedThreadPool(1, "spill"), is_enabled=True)
result = asyncio.run(spiller.spill_result({"large": LARGE_ARRAY}))
[path] = list_unlinked_files(sys.argv[1])
os.truncate(path, 0)
try:
    np.testing.assert_equal(result["large"], LARGE_ARRAY)
    result_files.verify_arrays([result])
except result_files.CorruptResultError:
    pass
"""


def expect_violation(reason):
    return pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason=reason)


@expect_violation("Unchanged first rows make the inputs' relayed prefixes equal.")
def test_unchanged_unstocked_rows_make_no_task_read_both_the_weights_and_the_statistics(monkeypatch):
    federation, updates = GaussianFederation(class_count=600), []
    federation.run_round()
    for update in federation.create_updates(federation.classes[100:]):
        weight, classes = federation.base["weight"].copy(), update.arrays["class_statistics/classes"]
        weight[classes] = update.tensors["weight"][classes]
        updates.append(Update(update.arrays | {"weight/weight": weight}, update.sample_count, 1))
    monkeypatch.setattr(relays, "BLOCK_BYTES", 0)
    _, read_keys = record_merge(*prepare_merge(federation.spec, updates, federation.base))
    task_keys = [key for key, keys in read_keys.items() if keys > {"weight/weight"}]
    check_promise(not task_keys, f"Tasks {task_keys} read the inputs' weights and their other tensors.")


@expect_violation("The node's own process reads the memory map.")
def test_unreadable_page_of_a_result_file_does_not_kill_the_process(tmp_path, pytestconfig):
    """A page beyond the end of a truncated file raises SIGBUS, like a page with a media error."""
    command = [sys.executable, "-c", TRUNCATED_RESULT_SCRIPT, str(tmp_path)]
    process = subprocess.run(
        command, cwd=pytestconfig.rootpath, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_SECONDS
    )
    assert process.returncode in (0, -signal.SIGBUS), process.stderr
    check_promise(process.returncode == 0, "SIGBUS killed the process that holds the result.")


@pytest.mark.anyio
@expect_violation("All operator commands write one request log, and nodes do not queue for it.")
async def test_operator_command_commits_while_another_node_runs_unrelated_commands(store):  # noqa: F811
    """One command of the other node commits between each attempt's last read and its commit."""
    other_subjects = (f"member-{index}" for index in range(100))

    async def run_command(subject, is_interleaved):
        request = LoggedRequest(digest=subject, route="replace_token", subjects=(subject,))
        command = Command(OPERATOR_LOG_KEY, MAX_OPERATOR_ENTRY_COUNT, "0", request)

        async def prepare_command(transaction):
            async def write_record():
                transaction.put_record(Key(subject, ErrorDetail), ErrorDetail(code="", message=""))

            await command.prepare_once(transaction, write_record)
            if is_interleaved and (other_subject := next(other_subjects, None)):
                await run_command(other_subject, is_interleaved=False)

        await Repository(store, time.time).run_transaction(prepare_command)

    try:
        await run_command("delayed-member", is_interleaved=True)
    except UnavailableError as error:
        assert error.code == "transaction_conflict"
        check_promise(False, error.message)


@pytest.mark.anyio
@pytest.mark.parametrize(
    "is_voting", [False, pytest.param(True, marks=expect_violation("Only a failed read of etcd counts."))]
)
async def test_voter_with_a_stalled_disk_is_replaced_by_a_healthy_spare(monkeypatch, is_voting):
    """With ``is_voting``, its etcd member still serves linearizable reads, which need no disk."""
    nodes, clock = create_nodes("aaaa", voter_count=3), SimpleNamespace(monotonic=lambda: now)
    heartbeat = Heartbeat(disk_id="", pid=1, process_id="", memory_bytes=1, free_bytes=1, total_bytes=1)
    heartbeats = dict.fromkeys("123", heartbeat)
    heartbeats["0"] = heartbeat.model_copy(
        update={"is_disk_stalled": True, "is_voter_failing": not is_voting}
    )
    gateway = Mock(find_current_members=AsyncMock(return_value=list("012" if is_voting else "12")))
    node = SimpleNamespace(
        membership=Mock(
            list_nodes=lambda: nodes, get_heartbeat=heartbeats.get, is_live=heartbeats.__contains__
        ),
        config=Mock(create_etcd_gateway=lambda: nullcontext(gateway)),
    )
    monkeypatch.setattr(voters, "time", clock)
    monkeypatch.setattr(voters, "_may_change_voters", lambda *_: True)
    monkeypatch.setattr(voters, "_is_admission_port_open", AsyncMock(return_value=True))
    monkeypatch.setattr(voters._VoterPlanner, "_commit_change", commit_change := AsyncMock())
    planner = voters._VoterPlanner(node, timeout_seconds=60)
    for now in range(0, 3600, 60):  # noqa: B007 (the clock reads it)
        await planner.change_voters()
    changes = {
        (call.args[1].demoted.name, call.args[1].promoted.name) for call in commit_change.call_args_list
    }
    check_promise(changes == {("0", "3")}, f"After an hour, the (demoted, promoted) pairs are {changes}.")


@pytest.mark.anyio
@expect_violation("Two failed heartbeats abort every request to the node.")
async def test_transfer_that_progresses_outlasts_failed_heartbeats(start_node):  # noqa: F811
    receiver, sender = await start_node("receiver"), await start_node("sender")
    await wait_until_async(lambda: sender.membership.is_live("receiver"))
    failed_heartbeats = []

    async def fail_heartbeat(node):
        failed_heartbeats.append(node.name)
        await asyncio.sleep(0.1)
        raise TimeoutError

    async def iterate_body():
        while len(failed_heartbeats) < 4:
            yield bytes(2**16)
            await asyncio.sleep(0.01)

    receiver.may_read.set()
    sender.membership._request_heartbeat = fail_heartbeat
    try:
        await sender.peers.request_bytes(
            receiver.record, "POST", "/body", data=iterate_body(), is_transfer=True
        )
    except PeerUnreachableError:
        check_promise(False, f"The transfer was aborted after {len(failed_heartbeats)} failed heartbeats.")


@pytest.mark.anyio
@expect_violation("Each late heartbeat starts a detection, whose probes delay the next heartbeats.")
async def test_link_probes_back_off_while_all_of_them_time_out(monkeypatch):
    """A node requests a detection every 3 s for 5 minutes. Each one occupies the links for 1.5 s."""
    nodes, probe_times = [SimpleNamespace(name=name) for name in "abcde"], set()

    async def request_bytes(*arguments, **options):
        probe_times.add(clock.now)
        return create_measurement(probe_rate=0.0).model_dump_json()

    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(slow_links, "time", clock)
    membership = Mock(local_node=nodes[0], list_measurable_nodes=lambda: nodes)
    monitor = slow_links.LinkMonitor(membership, SimpleNamespace(request_bytes=request_bytes))
    for clock.now in range(0, 300, 3):
        await monitor.detect_slow_nodes()
    assert probe_times
    check_promise(len(probe_times) <= 25, f"{len(probe_times)} of 100 detections sent probes.")
