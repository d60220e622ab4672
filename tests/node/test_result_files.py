"""A merge whose results exceed a node's memory keeps them in files, with the same bits."""

import asyncio
import logging
import os
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.concurrency import BoundedThreadPool
from fedmerge.errors import ConflictError
from fedmerge.merge.api import create_merge_result
from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.memory import MIN_RESULT_FILE_BYTES
from fedmerge.node import capacity
from fedmerge.node.executor import outputs, result_files, scheduler, worker_run
from fedmerge.node.executor.result_files import CorruptResultError, ResultSpiller, verify_arrays
from tests.node import test_executor_equivalence as equivalence
from tests.node.test_executor_equivalence import JOB, executors  # noqa: F401
from tests.node.test_merge_memory import create_memory_environment
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.anyio

LARGE_ARRAY = np.arange(MIN_RESULT_FILE_BYTES // 4, dtype=np.float32).reshape(64, -1)


@pytest.fixture
def spiller(tmp_path):
    with closing(BoundedThreadPool(1, "spill")) as pool:
        yield ResultSpiller(tmp_path, pool, is_enabled=True)


@pytest.fixture
def use_result_files(monkeypatch):
    monkeypatch.setattr(worker_run, "needs_result_files", lambda *arguments: True)


def list_unlinked_files(directory):
    """Return the descriptor path of each open, unlinked file below ``directory``."""
    paths = []
    for path in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            if (target := os.readlink(path)).startswith(str(directory)) and target.endswith("(deleted)"):
                paths.append(path)
    return paths


def corrupt_files(directory):
    paths = list_unlinked_files(directory)
    for path in paths:
        with open(path, "r+b") as file:
            file.write(b"corrupt")
    return len(paths)


async def test_large_array_has_one_file_until_its_last_view_is_released(spiller, tmp_path):
    result = {"large": LARGE_ARRAY.T, "small": LARGE_ARRAY[0]}
    spilled = await spiller.spill_result(result)
    np.testing.assert_equal(spilled, result)
    selection = await spiller.spill_result({"view": spilled.pop("large").reshape(-1)})
    assert len(list_unlinked_files(tmp_path)) == 1
    verify_arrays([selection])
    corrupt_files(tmp_path)
    with pytest.raises(CorruptResultError):
        verify_arrays([selection])
    del selection
    await asyncio.to_thread(wait_until, lambda: not list_unlinked_files(tmp_path), "the file's deletion")


async def test_result_stays_in_memory_without_disk_space(spiller, monkeypatch):
    monkeypatch.setattr(result_files, "MIN_FREE_DISK_BYTES", 2**62)
    assert (await spiller.spill_result({"large": LARGE_ARRAY}))["large"] is LARGE_ARRAY


@pytest.mark.usefixtures("use_result_files")
async def test_executors_agree_and_the_coordinator_has_large_tensors_in_files(executors, monkeypatch):  # noqa: F811
    monkeypatch.setattr(equivalence, "RESULT_SIZES", (None, None, 32, *[MIN_RESULT_FILE_BYTES] * 2))
    large_count = 0
    for seed in range(10):
        graph = equivalence.create_random_graph(seed)
        monkeypatch.setattr(worker_run, "build_task_graph", lambda plan, graph=graph: graph)
        expected = equivalence.list_digests(create_merge_result(graph, run_task_graph(graph, None, 1)))
        result, files = await executors["node0"].run_merge(JOB, store_files=True)
        assert {kind: file.digest for kind, file in files.items()} == expected, seed
        large_arrays = [array for array in result.tensors.values() if array.nbytes >= MIN_RESULT_FILE_BYTES]
        assert all(result_files._find_file(array) is not None for array in large_arrays), seed
        large_count += len(large_arrays)
    assert large_count


def create_chain_graph(on_second_task):
    """Return a graph whose second task reads the large result of the first."""

    def compute_second(context):
        first = context.get_result("first")["first"]
        on_second_task()
        return {"second": first + 1}

    def compute_summary(context):
        return equivalence.compute_summary([], context)

    tasks = [
        Task("first", lambda context: {"first": LARGE_ARRAY}, cost_seconds=1000),  # It is never hedged.
        Task("second", compute_second, dependencies=("first",), cost_seconds=1000),
        Task("summary", compute_summary),
    ]
    return TaskGraph({task.key: task for task in tasks}, "summary", {"second": "second"})


@pytest.mark.usefixtures("use_result_files")
async def test_task_that_read_a_corrupt_file_is_repeated_on_another_node(
    executors,  # noqa: F811
    monkeypatch,
    tmp_path,
    caplog,
):
    corrupt_counts = []
    graph = create_chain_graph(lambda: corrupt_counts or corrupt_counts.append(corrupt_files(tmp_path)))
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    with caplog.at_level(logging.WARNING):
        result, _ = await executors["node0"].run_merge(JOB, store_files=True)
    assert corrupt_counts[0]
    assert "does not match its checksums" in caplog.text
    np.testing.assert_equal(result.tensors["second"], LARGE_ARRAY + 1)


@pytest.mark.usefixtures("use_result_files")
async def test_model_that_changed_on_the_coordinators_disk_is_not_returned(executors, monkeypatch, tmp_path):  # noqa: F811
    store_files = outputs.store_files

    async def corrupt_and_store(*arguments):
        assert corrupt_files(tmp_path)
        return await store_files(*arguments)

    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: create_chain_graph(lambda: None))
    monkeypatch.setattr(outputs, "store_files", corrupt_and_store)
    with pytest.raises(CorruptResultError):
        await executors["node0"].run_merge(JOB, store_files=True)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_model_of_a_billion_parameters_is_admitted_with_16_gb_per_node(monkeypatch, importance):
    spec = create_mlp_spec((4096,) * 61 + (1000,))
    assert sum(tensor.element_count for tensor in spec.tensors) > 10**9
    monkeypatch.setattr(capacity, "list_memory_limits", lambda node: [(node.memory_bytes, "node-1")])
    capacity.check_merge_fits(SimpleNamespace(memory_bytes=16 * 10**9), spec, importance, 60)
    with pytest.raises(ConflictError, match="GB on each node"):
        capacity.check_merge_fits(SimpleNamespace(memory_bytes=10**9), spec, importance, 60)


def test_round_whose_results_exceed_the_memory_publishes_the_offline_model(start_cluster, tmp_path):
    spec = create_mlp_spec((512,) * 25 + (4,))  # 25 MB, for which results in memory need 650 MB per node.
    cluster = start_cluster(node_count=2, environment=create_memory_environment(tmp_path, 2 * 600 * 10**6))
    federation = start_federation(cluster, tmp_path, 3, spec=spec)
    arrays = federation.create_update(0).arrays
    updates = [Update({key: a * (1 + index / 10**4) for key, a in arrays.items()}, 100) for index in range(3)]
    receipts = [
        client.upload(update) for client, update in zip(federation.clients.values(), updates, strict=True)
    ]
    version = federation.clients["member-00"].wait_for_version(receipts[0], 3 * DEFAULT_TIMEOUT_SECONDS)
    assert version.model_digest == merge_updates(spec, updates, thread_count=1).model_digest


async def test_large_parts_are_joined_in_a_file_and_small_ones_in_memory(spiller, tmp_path):
    parts = [{"large": rows, "small": rows[:, 0]} for rows in np.split(LARGE_ARRAY, [3, 40])]
    joined = await spiller.join_results(parts)
    np.testing.assert_equal(joined, {"large": LARGE_ARRAY, "small": LARGE_ARRAY[:, 0]})
    verify_arrays([joined])
    assert corrupt_files(tmp_path) == 1
    with pytest.raises(CorruptResultError):
        verify_arrays([joined])


def test_inline_result_is_too_small_for_a_file():
    """No node verifies an inline result, so it must never be read from a file."""
    assert scheduler.MAX_INLINE_BYTES < MIN_RESULT_FILE_BYTES
