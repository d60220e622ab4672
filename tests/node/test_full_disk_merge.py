"""A worker whose disk is full keeps chunks and results in memory with as few copies as possible."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fedmerge.concurrency import BoundedThreadPool
from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.merge.memory import MIN_RESULT_FILE_BYTES
from fedmerge.node.executor import (
    inputs,
    messages,
    process_connection,
    process_pool,
    result_files,
    task_process,
    worker_run,
)
from fedmerge.node.executor.job import ChunkReference
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.replica_file import MIN_MAPPED_BYTES
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.anyio

ARRAY_BYTES = MIN_RESULT_FILE_BYTES
TASK_BUDGET_BYTES = 4 * ARRAY_BYTES


def create_result(context=None):
    return {"values": np.ones(ARRAY_BYTES, np.uint8)}


def set_disk_full(monkeypatch, is_full):
    for module in (inputs, result_files):
        monkeypatch.setattr(module, "MIN_FREE_DISK_BYTES", 2**62 if is_full else 0)


async def wait_for_condition(condition, description):
    await asyncio.to_thread(wait_until, condition, description)


@pytest.fixture
async def start_run(tmp_path, monkeypatch):
    """Return a function that starts a ``WorkerRun`` of ``tasks`` on a full disk, without task processes."""
    runs = []

    async def start(tasks, fetch_result=None, memory_bytes=2**34):
        graph = TaskGraph({task.key: task for task in tasks}, tasks[-1].key, {})
        catalog = SimpleNamespace(plan=None, rank_factor=1, objects={}, pending_indices=())
        processes = Mock(run_task=lambda key, *_: graph.tasks[key].function(None))
        monkeypatch.setattr(worker_run, "_build_graph", lambda document: (catalog, graph))
        monkeypatch.setattr(worker_run, "needs_result_files", lambda *_: True)
        monkeypatch.setattr(worker_run, "ProcessPool", lambda *_: processes)
        monkeypatch.setattr(worker_run, "ChunkPrefetcher", Mock())
        resources = worker_run.WorkerResources(
            SimpleNamespace(spill_pool=pool), 4, tmp_path, start.budget, None, fetch_result
        )
        runs.append(run := worker_run.WorkerRun(resources, "run", "", memory_bytes))
        await run.wait_for_graph()
        return run

    start.budget = MemoryBudget(TASK_BUDGET_BYTES, None, shared_fraction=1)
    set_disk_full(monkeypatch, True)
    with closing(BoundedThreadPool(1, "spill")) as pool:
        yield start
        for run in runs:
            run.close()


async def execute_task(run, key):
    run.handle_command(messages.RunTask(key, {}), {})
    await wait_for_condition(lambda: key in run.results, f"the result of {key}")
    return run.results[key]


async def test_results_move_to_files_once_the_disk_has_space_again(start_run, monkeypatch):
    selection = Task("selection", lambda context: dict(context.get_result("first")), dependencies=("first",))
    run = await start_run([Task("first", create_result), selection, Task("second", create_result)])

    def find_file(key):
        return result_files._find_file(run.results[key]["values"])

    for key in ("first", "selection"):
        await execute_task(run, key)
        assert find_file(key) is None
    set_disk_full(monkeypatch, False)
    assert result_files._find_file((await execute_task(run, "second"))["values"]) is not None
    await wait_for_condition(lambda: find_file("first") and find_file("selection"), "the repeated write")
    assert find_file("first") is find_file("selection")
    np.testing.assert_equal(run.results["first"], create_result())
    await wait_for_condition(lambda: run.spiller.unspilled_byte_count == 0, "the release of the array")


@pytest.mark.parametrize(("unspilled_count", "expected_task_count"), [(0, 4), (2, 2), (5, 1)])
async def test_unspilled_results_reduce_the_number_of_concurrent_tasks(
    start_run, unspilled_count, expected_task_count
):
    is_released, started_tasks = threading.Event(), []

    def wait_for_release(context):
        started_tasks.append(None)
        is_released.wait(DEFAULT_TIMEOUT_SECONDS)
        return {}

    producers = [Task(f"result/{index}", create_result) for index in range(unspilled_count)]
    tasks = [Task(f"task/{index}", wait_for_release, memory_bytes=ARRAY_BYTES) for index in range(4)]
    run = await start_run([*producers, *tasks])
    for task in producers:
        await execute_task(run, task.key)
    for task in tasks:
        run.handle_command(messages.RunTask(task.key, {}), {})
    await wait_for_condition(lambda: len(started_tasks) >= expected_task_count, "the admitted tasks")
    waiting_count = len(start_run.budget._waiting)
    is_released.set()
    assert waiting_count == len(tasks) - expected_task_count
    await wait_for_condition(lambda: all(task.key in run.results for task in tasks), "all tasks")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="No task fails for lack of disk space.")
async def test_results_stay_within_the_memory_while_the_disk_stays_full(start_run):
    tasks, memory_bytes = [Task(str(index), create_result) for index in range(16)], 2 * TASK_BUDGET_BYTES
    run = await start_run(tasks, memory_bytes=memory_bytes)
    for task in tasks:
        run.handle_command(messages.RunTask(task.key, {}), {})
    await wait_for_condition(lambda: not run._running_keys, "the end of all tasks")
    byte_count = run.spiller.unspilled_byte_count
    check_promise(byte_count <= memory_bytes, f"A node of {memory_bytes} bytes holds {byte_count} bytes.")


async def test_result_that_is_released_during_its_fetch_is_not_retained(start_run):
    is_released = asyncio.Event()

    async def fetch_result(run_id, holder, key):
        await is_released.wait()
        return create_result()

    task = Task("task", lambda context: {}, dependencies=("released", "needed"), prefetches_results=True)
    run = await start_run([task], fetch_result)
    run.handle_command(messages.RunTask("task", dict.fromkeys(task.dependencies, "other")), {})
    await wait_for_condition(lambda: "task" in run.results, "the task's result")
    run.handle_command(messages.ReleaseResult("released"), {})
    is_released.set()
    await asyncio.gather(*run._fetches.values())
    assert run.results.keys() == {"task", "needed"}


async def test_task_process_maps_a_bounded_size_of_unspilled_chunks_and_receives_no_copy(
    tmp_path, monkeypatch
):
    """A task passes over all inputs once per block of rows, so each read misses the process's cache."""
    chunks, received_sizes, map_counts = [ChunkReference(index, 0) for index in range(8)], [], []
    receive_bytes = process_connection._receive_bytes

    async def open_uncached_chunk(input_index, index, must_verify):
        return memoryview(bytes([input_index]) * MIN_MAPPED_BYTES)

    def count_bytes(connection, size):
        received_sizes.append(size)
        return receive_bytes(connection, size)

    def count_maps():
        return Path("/proc/self/maps").read_text().count("/memfd:chunk")

    def read_chunks():
        with process:
            process_connection.receive_object(process)
            client, initial_count = (
                task_process._NodeClient(process, task_process._CoreShares(1)),
                count_maps(),
            )
            for chunk in chunks * 3:
                assert client.open_chunk(chunk).payload[-1] == chunk.input_index
                map_counts.append(count_maps() - initial_count)
            process_connection.send_object(process, process_connection.TaskOutcome({}))

    def open_batch(chunk):
        return {chunk: open_chunks.request_chunk(chunk).result()}

    set_disk_full(monkeypatch, True)
    monkeypatch.setattr(task_process, "_MAX_CACHED_BYTES", 2 * MIN_MAPPED_BYTES)
    monkeypatch.setattr(process_connection, "_receive_bytes", count_bytes)
    storage = SimpleNamespace(
        open_uncached_chunk=open_uncached_chunk, spill_pool=SimpleNamespace(run_function=asyncio.to_thread)
    )
    open_chunks = inputs.OpenChunks(SimpleNamespace(objects=range(len(chunks))), storage, tmp_path)
    node, process = socket.socketpair()
    with ThreadPoolExecutor(1) as pool, node:
        reader = pool.submit(read_chunks)
        await asyncio.to_thread(process_pool._serve_requests, node, "task", open_batch, None)
        reader.result()
    assert sum(received_sizes) < MIN_MAPPED_BYTES
    assert max(map_counts) == 3
