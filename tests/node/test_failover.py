"""A successor of the coordinator computes again only what no remaining worker has."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np
import pytest

from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.node.executor import channel, worker_run
from fedmerge.node.executor.coordinated_run import CoordinatedRun, _Connection
from fedmerge.node.executor.scheduler import MAX_INLINE_BYTES, Scheduler
from tests.node.test_executor_equivalence import JOB, compute_summary, executors  # noqa: F401
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


@pytest.fixture
def call_counts():
    return Counter()


async def start_held_merge(executor, monkeypatch, call_counts, size):
    """Return a merge that ran ``first`` on node0 and ``second`` on node1, and dispatches nothing more."""

    def compute_array(key, dependencies, context):
        call_counts[key] += 1
        return {key: np.full(size, sum(len(context.get_result(item)) for item in dependencies), np.uint8)}

    def list_workers(self, key):
        return [name] if (name := {"first": "node0"}.get(key, "node1")) in self._workers else ["node1"]

    def dispatch_unless_held(self, assignments):
        if self._node_name != "node0" or not call_counts["second"]:
            dispatch_tasks(self, assignments)
        elif assignments:
            is_held.set()

    tasks = [
        Task("first", partial(compute_array, "first", []), cost_seconds=0.1),
        Task("second", partial(compute_array, "second", ["first"]), (), ("first",), 0.1),
        Task("summary", partial(compute_summary, ["first", "second"]), (), ("first", "second"), 0.1),
    ]
    graph = TaskGraph({task.key: task for task in tasks}, "summary", {"second": "second"})
    dispatch_tasks, is_held = CoordinatedRun._dispatch_tasks, asyncio.Event()
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    monkeypatch.setattr(Scheduler, "_list_nearest_workers", list_workers)
    monkeypatch.setattr(Scheduler, "hedge_tasks", lambda *arguments: [])
    monkeypatch.setattr(CoordinatedRun, "_dispatch_tasks", dispatch_unless_held)
    merge = asyncio.create_task(executor.run_merge(JOB, store_files=True))
    await wait_until_async(is_held.is_set)
    return merge


@pytest.mark.parametrize("size", [8, MAX_INLINE_BYTES + 1], ids=["received", "fetched"])
async def test_successor_uses_the_copy_of_a_lost_result(executors, monkeypatch, call_counts, size):  # noqa: F811
    merge = await start_held_merge(executors["node0"], monkeypatch, call_counts, size)
    merge.cancel()
    await asyncio.wait([merge])
    await executors["node0"].close()
    await executors["node1"].run_merge(JOB, store_files=True, may_resume=True)
    assert call_counts == {"first": 1, "second": 1}


async def test_workers_keep_their_results_after_the_coordinator_fell_silent(
    executors,  # noqa: F811
    monkeypatch,
    call_counts,
    caplog,
):
    merge = await start_held_merge(executors["node0"], monkeypatch, call_counts, 8)
    with monkeypatch.context() as silence:
        silence.setattr(_Connection, "send_message", lambda *arguments: None)
        silence.setattr(CoordinatedRun, "_handle_event", lambda *arguments: None)
        second_worker = executors["node1"]._worker
        for stream in second_worker._command_streams:
            stream.set_exception(channel.SilentChannelError("the channel was silent"))
        await wait_until_async(lambda: not second_worker._command_streams)
        merge.cancel()
        await asyncio.wait([merge])
    await executors["node1"].run_merge(JOB, store_files=True, may_resume=True)
    assert call_counts["second"] == 1
    assert "Unhandled exception" not in caplog.text
