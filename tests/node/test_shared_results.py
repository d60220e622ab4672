"""A task process receives a result once for consecutive tasks that share it."""

import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.node.executor import process_pool, task_process
from fedmerge.node.executor.job import InputCatalog, JobDocument
from fedmerge.node.executor.process_connection import receive_object
from tests.node.test_executor_equivalence import JOB

RESULTS = {"first": {"values": np.ones(2**15)}, "second": {"values": np.full(2**15, 2.0)}, "empty": {}}


def create_task(key, dependencies, shares_dependencies):
    def sum_results(context):
        arrays = [array for item in dependencies for array in context.get_result(item).values()]
        assert all(array.ctypes.data % 64 == 0 for array in arrays)
        return {"total": np.array(sum(array.sum() for array in arrays))}

    return Task(key, sum_results, dependencies=dependencies, shares_dependencies=shares_dependencies)


TASKS = {
    "sharing": create_task("sharing", ("first", "second", "empty"), True),
    "other": create_task("other", ("first", "second", "empty"), False),
}


@pytest.mark.parametrize(
    ("keys", "max_bytes", "expected_counts"),
    [
        (["sharing", "sharing", "sharing"], 2**19, [1, 1, 3]),
        (["sharing", "sharing", "sharing"], 2**18, [1, 3, 3]),
        (["sharing", "other", "sharing"], 2**19, [3, 3, 3]),
    ],
)
def test_shared_results_are_retained_up_to_a_limit(keys, max_bytes, expected_counts, monkeypatch):
    monkeypatch.setattr(task_process, "_MAX_CACHED_BYTES", max_bytes)
    monkeypatch.setattr(task_process, "_exit_on_disconnection", lambda connection: None)
    (node, process), requests = socket.socketpair(), []

    def get_result(key):
        requests.append(key)
        return RESULTS[key]

    with process, ThreadPoolExecutor(1) as pool, node:
        graph, shares = TaskGraph(TASKS, "other", {}), task_process._CoreShares(1)
        catalog = InputCatalog(JobDocument.from_job(JOB, {}))
        server = pool.submit(task_process._serve_tasks, catalog, graph, 1, shares, process, 0)
        server.add_done_callback(lambda _: process.close())  # An exception must not leave the node waiting.
        receive_object(node)
        for key in keys:
            assert process_pool._serve_requests(node, key, None, get_result) == {"total": 3 * 2**15}
    assert [requests.count(key) for key in RESULTS] == expected_counts
