import asyncio

import numpy as np
import pytest

from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.node.executor.collector import MAX_FETCH_COUNT, ResultCollector
from fedmerge.node.executor.result_files import ResultSpiller


@pytest.mark.anyio
async def test_coordinator_fetches_a_bounded_number_of_results_at_once(tmp_path):
    keys, running_keys, running_counts = list(map(str, range(100))), set(), []

    async def fetch_result(holder, key):
        running_keys.add(key)
        running_counts.append(len(running_keys))
        await asyncio.sleep(0)
        running_keys.remove(key)
        return {key: np.zeros(1)}

    graph = TaskGraph({key: Task(key, dict) for key in keys}, keys[0], {key: key for key in keys})
    collector = ResultCollector(fetch_result, lambda key: None)
    collector.set_graph(graph, ResultSpiller(tmp_path, None, is_enabled=False))
    for key in keys:
        collector.add_result(key, "holder")
    assert [await collector.wait_for_result(key) for key in keys] == [None] * 100
    assert collector.results.keys() == set(keys)
    assert max(running_counts) == MAX_FETCH_COUNT
