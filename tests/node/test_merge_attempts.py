"""A crash counts for every running merge, so repeated attempts must not stay simultaneous."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from fedmerge.errors import ConflictError, NotFoundError
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.node import capacity
from fedmerge.node.coordinator.attempts import _update_interruptions, record_attempt
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import MergeAttempts
from fedmerge.rounds.repository import Repository
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

pytestmark = pytest.mark.anyio


class CountingLock(asyncio.Lock):
    request_count = 0

    async def acquire(self):
        self.request_count += 1
        return await super().acquire()


@asynccontextmanager
async def open_node_after_failures(start_cluster, directory, monkeypatch, failure_count):
    """Yield a node, and two federations whose merges have failed ``failure_count`` times."""
    cluster = start_cluster(node_count=2)
    names = [start_federation(cluster, directory, 3).name for _ in range(2)]
    cluster.kill(*cluster.nodes)
    memory_sizes = iter(range(1, 100))  # Added memory ends each backoff.
    monkeypatch.setattr(capacity, "list_memory_limits", lambda _: [(next(memory_sizes), "node-1")])
    peer = SimpleNamespace(process_id="process", algorithm_version=NEWEST_ALGORITHM_VERSION)
    async with cluster.nodes["node-1"].config.create_store() as store:
        node = SimpleNamespace(
            repository=Repository(store, time.time),
            membership=SimpleNamespace(
                get_nodes_by_name=lambda: {"node-1": peer}, get_heartbeat=lambda _: peer
            ),
            merge_retry_lock=CountingLock(),
        )
        for name in names * failure_count:
            with pytest.raises(MemoryError):
                async with record_attempt(node, name, "seal", None, None):
                    raise MemoryError
        yield node, names


@pytest.mark.parametrize(("failure_count", "expected_running_count"), [(1, 2), (2, 1)])
async def test_merges_that_failed_twice_run_one_at_a_time(
    start_cluster, tmp_path, monkeypatch, failure_count, expected_running_count
):
    running_names, may_finish = [], asyncio.Event()

    async def run_attempt(name):
        async with record_attempt(node, name, "seal", None, None):
            running_names.append(name)
            await may_finish.wait()

    async with open_node_after_failures(start_cluster, tmp_path, monkeypatch, failure_count) as (node, names):
        attempts = asyncio.gather(*map(run_attempt, names))
        await wait_until_async(
            lambda: (
                len(running_names) == 2 or bool(running_names and node.merge_retry_lock.request_count == 2)
            )
        )
        running_count = len(running_names)
        may_finish.set()
        await attempts
    assert (running_count, sorted(running_names)) == (expected_running_count, sorted(names))


async def test_retry_that_never_ends_does_not_block_another(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("fedmerge.node.coordinator.attempts.RETRY_DELAYS_SECONDS", (0, 3600, 0.1, 3600))
    async with (
        open_node_after_failures(start_cluster, tmp_path, monkeypatch, 2) as (node, names),
        record_attempt(node, names[0], "seal", None, None),
        asyncio.timeout(DEFAULT_TIMEOUT_SECONDS),
    ):
        async with record_attempt(node, names[1], "seal", None, None):
            pass
        assert node.merge_retry_lock.locked()


async def test_early_merge_is_refused_instead_of_delaying_other_retries(start_cluster, tmp_path, monkeypatch):
    async with open_node_after_failures(start_cluster, tmp_path, monkeypatch, 2) as (node, names):
        with pytest.raises(ConflictError, match="did not finish: 2"):
            async with record_attempt(node, names[0], "seal", None, None, is_early=True):
                pass


async def test_process_that_two_attempts_listed_counts_as_one_crash():
    attempts = _update_interruptions(MergeAttempts(process_ids=("a", "b", "c")), {"b", "c"}, 1.0)
    attempts = _update_interruptions(
        attempts.model_copy(update={"process_ids": ("a", "b", "c")}), {"b", "c"}, 2.0
    )
    assert [item.time for item in attempts.interruptions] == [1.0]
    attempts = _update_interruptions(attempts.model_copy(update={"process_ids": ("b", "c")}), {"c"}, 3.0)
    assert [item.process_ids for item in attempts.interruptions] == [("a",), ("b",)]


async def test_attempt_whose_preparation_fails_is_withdrawn(start_cluster, tmp_path, monkeypatch):
    async def fail_preparation():
        raise NotFoundError("object_not_found", "An input is not recorded.")

    async with open_node_after_failures(start_cluster, tmp_path, monkeypatch, 0) as (node, names):
        with pytest.raises(NotFoundError):
            async with record_attempt(node, names[0], "seal", None, None, preparation=fail_preparation()):
                pytest.fail("The merge has started.")
        attempts = await node.repository.read_record(FederationKeys(names[0]).get_attempts_key("seal"))
    assert attempts == MergeAttempts()
