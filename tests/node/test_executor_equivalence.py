"""The cluster executor and the local executor return the same results for any task graph."""

import asyncio
import hashlib
import logging
import random
import threading
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.merge.api import create_merge_result
from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.node.executor import ClusterExecutor, MergeJob, worker_run
from fedmerge.node.executor.scheduler import MAX_INLINE_BYTES
from tests.storage.storage_cluster import StorageCluster
from tests.support.federations import SMALL_SPEC
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

pytestmark = pytest.mark.anyio

# In bytes. None is a result without arrays, and 0 a result with an array without elements.
RESULT_SIZES = (None, None, 0, 32, MAX_INLINE_BYTES, MAX_INLINE_BYTES + 1)
REQUEST = MergeRequest(
    algorithm_version=NEWEST_ALGORITHM_VERSION,
    spec_digest=SMALL_SPEC.digest,
    settings=MergeSettings(importance="diagonal"),
    base=None,
    inputs=(),
)
JOB = MergeJob(REQUEST, {SMALL_SPEC.digest: SMALL_SPEC}, inputs=(), models={})


class ExecutorCluster(StorageCluster):
    def __init__(self, directory, node_count):
        super().__init__(directory, [f"host{index}" for index in range(node_count)], {})
        self.executors = {}

    def add_services(self, name, application, membership, peers, storage):
        self.executors[name] = ClusterExecutor(name, membership, peers, storage, 2, self.get_directory(name))
        self.executors[name].add_routes(application)


@pytest.fixture
async def executors(tmp_path):
    cluster = ExecutorCluster(tmp_path, node_count=3)
    await cluster.start()
    yield cluster.executors
    for executor in cluster.executors.values():
        await executor.close()
    await cluster.close()


def hash_dependencies(key, dependencies, context):
    digest = hashlib.sha256(key.encode())
    for dependency in dependencies:
        for name, array in context.get_result(dependency).items():
            digest.update(name.encode() + array.tobytes())
    return np.frombuffer(digest.digest(), np.uint8)


def compute_result(key, dependencies, condition_key, size, context):
    if size is None or (condition_key and not context.get_result(condition_key)):
        return {}
    return {key: np.resize(hash_dependencies(key, dependencies, context), size)}


def compute_summary(dependencies, context):
    objective = np.array(hash_dependencies("summary", dependencies, context).view(np.uint32)[0], np.float64)
    return {"objective": objective, "unaligned_objective": objective, "aligned": np.array(False)}


def create_random_graph(seed):
    """Any task may be empty or conditional, except those that return the model's tensors.

    Some have a likely result, which may be wrong.
    """
    generator, tasks, results = random.Random(seed), {}, {}

    def add_task(key, size, condition_probability):
        dependencies = tuple(generator.choices(list(tasks), k=generator.randint(0, min(4, len(tasks)))))
        is_conditional = dependencies and generator.random() < condition_probability
        condition_key = generator.choice(dependencies) if is_conditional else None
        function = partial(compute_result, key, dependencies, condition_key, size)
        tasks[key] = Task(key, function, (), dependencies, generator.choice((0, 0.01, 0.3)), condition_key)
        results[key] = function(worker_run.ResultContext(results.get))
        if generator.random() < 0.2:
            error = generator.random() < 0.3
            likely_result = {name: array + error for name, array in results[key].items()}
            tasks[key] = replace(tasks[key], likely_result=likely_result)

    for index in range(generator.randint(1, 40)):
        add_task(f"task/{index}", generator.choice(RESULT_SIZES), condition_probability=0.4)
    mean_step_keys = tuple(generator.sample(list(tasks), generator.randint(0, min(6, len(tasks)))))
    refit_keys = tuple(generator.sample(list(tasks), generator.randint(0, 1)))
    output_keys = {f"output/{index}": f"output/{index}" for index in range(3)}
    for key in output_keys:
        add_task(key, generator.choice(RESULT_SIZES[2:]), condition_probability=0)
    dependencies = tuple(generator.sample(list(tasks), 3))
    tasks["summary"] = Task("summary", partial(compute_summary, dependencies), dependencies=dependencies)
    return TaskGraph(tasks, "summary", output_keys, mean_step_keys=mean_step_keys, refit_keys=refit_keys)


def list_digests(result):
    outputs = {kind: getattr(result, kind) for kind in SIDE_OUTPUT_KINDS}
    return {"model": result.model_digest} | {kind: file.digest for kind, file in outputs.items() if file}


@pytest.mark.parametrize("loses_worker", [False, True])
async def test_executors_agree_on_graphs_with_empty_and_conditional_results(
    executors, monkeypatch, loses_worker
):
    def stop_worker(stop_fraction, stops, completed_count, task_count):
        if loses_worker and not stops and completed_count >= stop_fraction * task_count:
            stops.append(asyncio.create_task(executors["node1"].close()))

    for seed in range(25):
        graph, stops = create_random_graph(seed), []
        monkeypatch.setattr(worker_run, "build_task_graph", lambda plan, graph=graph: graph)
        expected = create_merge_result(graph, run_task_graph(graph, None, thread_count=1))
        on_progress = partial(stop_worker, random.Random(seed).random(), stops)
        result, files = await executors["node0"].run_merge(JOB, on_progress, store_files=True)
        await asyncio.gather(*stops)
        assert (list_digests(result), result.objective) == (list_digests(expected), expected.objective), seed
        assert {kind: file.digest for kind, file in files.items()} == list_digests(expected), seed


async def test_prefetching_task_receives_results_before_it_reads_them(executors, monkeypatch):
    has_fetched, fetch_result = threading.Event(), worker_run.WorkerRun._fetch_result

    async def record_fetch(run, key, holder):
        result = await fetch_result(run, key, holder)
        has_fetched.set()
        return result

    def wait_and_summarize(context):
        assert has_fetched.wait(DEFAULT_TIMEOUT_SECONDS)
        return compute_summary(keys, context)

    keys = tuple(f"task/{index}" for index in range(12))  # More than one worker has slots for.
    tasks = {
        k: Task(k, partial(compute_result, k, (), None, MAX_INLINE_BYTES + 1), (), (), 0.3) for k in keys
    }
    tasks["summary"] = Task("summary", wait_and_summarize, dependencies=keys, prefetches_results=True)
    tasks["output"] = Task(
        "output", partial(compute_result, "output", ("summary",), None, 32), (), ("summary",)
    )
    graph = TaskGraph(tasks, "summary", {"output": "output"})
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    monkeypatch.setattr(worker_run.WorkerRun, "_fetch_result", record_fetch)
    result, _ = await executors["node0"].run_merge(JOB)
    assert result.model_digest == create_merge_result(graph, run_task_graph(graph, None, 1)).model_digest


async def interrupt_merge(executor, stop_fraction):
    """Cancel a merge as a lost lease does, once ``stop_fraction`` of its tasks have finished."""

    def cancel_merge(completed_count, task_count):
        if completed_count >= stop_fraction * task_count:
            merge.cancel()

    merge = asyncio.create_task(executor.run_merge(JOB, cancel_merge, store_files=True))
    await asyncio.wait([merge])
    assert merge.cancelled()


async def test_successor_finishes_an_interrupted_merge_with_the_same_result(executors, monkeypatch, caplog):
    caplog.set_level(logging.INFO)
    for seed in range(12):
        graph = create_random_graph(seed)
        monkeypatch.setattr(worker_run, "build_task_graph", lambda plan, graph=graph: graph)
        expected = create_merge_result(graph, run_task_graph(graph, None, thread_count=1))
        await interrupt_merge(executors["node0"], random.Random(seed).random())
        if seed % 2:
            await executors["node0"].close()  # Its results are lost.
        result, files = await executors["node1"].run_merge(JOB, store_files=True, may_resume=True)
        assert (list_digests(result), result.objective) == (list_digests(expected), expected.objective), seed
        assert {kind: file.digest for kind, file in files.items()} == list_digests(expected), seed
    assert "The merge resumes" in caplog.text


@pytest.mark.parametrize(
    ("options", "expected_call_count"),
    [({"store_files": True, "may_resume": True}, 1), ({"store_files": True}, 2), ({"may_resume": True}, 2)],
    ids=["successor", "retry", "replay"],
)
async def test_only_a_successor_keeps_finished_results(executors, monkeypatch, options, expected_call_count):
    calls = []

    def count_call(context):
        calls.append(None)
        return {"first": np.zeros(1, np.uint8)}

    summary = Task("summary", partial(compute_summary, ["first"]), dependencies=("first",))
    first = Task("first", count_call, cost_seconds=1000)  # It is never hedged.
    graph = TaskGraph({"first": first, "summary": summary}, "summary", {"first": "first"})
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    await interrupt_merge(executors["node0"], 0.5)
    await executors["node1"].run_merge(JOB, **options)
    assert len(calls) == expected_call_count


async def test_successor_that_the_metadata_store_delays_keeps_finished_results(executors, monkeypatch):
    """With two slow voters, a successor started its attempt 45 s after its predecessor's had ended."""
    calls = []

    def count_call(context):
        calls.append(None)
        return {"first": np.zeros(1, np.uint8)}

    summary = Task("summary", partial(compute_summary, ["first"]), dependencies=("first",))
    first = Task("first", count_call, cost_seconds=1000)
    graph = TaskGraph({"first": first, "summary": summary}, "summary", {"first": "first"})
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    await interrupt_merge(executors["node0"], 0.5)
    await asyncio.sleep(45)
    await executors["node1"].run_merge(JOB, store_files=True, may_resume=True)
    assert len(calls) == 1


@pytest.mark.parametrize("may_resume", [False, True])
async def test_former_coordinator_cannot_end_the_run_of_its_successor(executors, monkeypatch, may_resume):
    has_started, may_finish = threading.Event(), threading.Event()

    def wait_for_release(context):
        has_started.set()
        may_finish.wait()
        return {"first": np.zeros(1, np.uint8)}

    summary = Task("summary", partial(compute_summary, ["first"]), dependencies=("first",))
    first = Task("first", wait_for_release, cost_seconds=1000)
    graph = TaskGraph({"first": first, "summary": summary}, "summary", {"first": "first"})
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    executors["node0"].coordinator_term, executors["node1"].coordinator_term = 1, 2
    merge = asyncio.create_task(executors["node1"].run_merge(JOB, store_files=True))
    try:
        await asyncio.to_thread(has_started.wait, DEFAULT_TIMEOUT_SECONDS)
        with pytest.raises(UnavailableError, match="a later attempt has taken the merge over"):
            async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
                await executors["node0"].run_merge(JOB, store_files=True, may_resume=may_resume)
    finally:
        may_finish.set()
    assert (await merge).files.keys() == {"model"}
