"""Task processes divide a node's cores by the costs of their tasks."""

from copy import copy

from fedmerge.merge.parallel import TaskPool, get_core_share
from fedmerge.node.executor.task_process import _CoreShares


def test_a_task_gets_cores_by_its_cost_and_those_of_a_waiting_task():
    first = _CoreShares(2)
    second = copy(first)  # It shares the memory map, as a forked process does.
    second.index = 1
    pools = [TaskPool(8, get_core_fraction=shares.get_fraction) for shares in (first, second)]

    def list_core_counts():
        return [pool.run_task(get_core_share) for pool in pools]

    with first.set_cost(3.0), second.set_cost(1.0):
        assert list_core_counts() == [6, 2]
        with first.set_cost(0.01):
            assert list_core_counts() == [1, 8]
        assert list_core_counts() == [6, 2]
