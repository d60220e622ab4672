import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.node.executor.speculation import add_speculative_tasks
from fedmerge.node.executor.worker_run import ResultContext


def run_with_speculation(actual, function):
    """Return the result of a long task whose dependency likely has the factor 1, and the factors it read."""
    factors = []

    def run_long_task(context):
        factors.append(float(context.get_result("factors")["factor"]))
        return {"value": np.array(function(context.get_result("factors")))}

    tasks = [
        Task("factors", lambda context: actual, likely_result={"factor": np.array(1.0)}),
        Task("long", run_long_task, dependencies=("factors",), cost_seconds=1),
    ]
    graph = add_speculative_tasks(TaskGraph({task.key: task for task in tasks}, "long", {}))
    return run_task_graph(graph, None, thread_count=1)["long"]["value"], factors


@pytest.mark.parametrize(("factor", "expected_factors"), [(1.0, [1.0]), (0.5, [1.0, 0.5])])
def test_task_is_repeated_only_after_a_wrong_assumption(factor, expected_factors):
    outcome = run_with_speculation({"factor": np.array(factor)}, lambda result: 4 * result["factor"])
    assert outcome == (4 * factor, expected_factors)


def test_task_that_reads_an_array_without_an_assumption_is_repeated():
    actual = {"factor": np.array(1.0), "other": np.array(7)}
    assert run_with_speculation(actual, lambda result: result["other"]) == (7, [1.0, 1.0])


def test_error_is_raised_only_if_the_actual_dependency_causes_it():
    def divide_by_complement(result):
        return 1 / (1 - float(result["factor"]))

    assert run_with_speculation({"factor": np.array(0.5)}, divide_by_complement)[0] == 2
    with pytest.raises(ZeroDivisionError):
        run_with_speculation({"factor": np.array(1.0)}, divide_by_complement)


@pytest.mark.parametrize(("factor", "expected_values"), [(1.0, [3.0]), (0.5, [3.0, 1.5])])
def test_dependent_of_a_speculative_task_is_repeated_with_it(factor, expected_values):
    values = []

    def run_first_task(context):
        return {"value": 3 * context.get_result("factors")["factor"]}

    def run_second_task(context):
        values.append(float(context.get_result("first")["value"]))
        return {"value": np.array(values[-1] + 1)}

    tasks = [
        Task(
            "factors", lambda context: {"factor": np.array(factor)}, likely_result={"factor": np.array(1.0)}
        ),
        Task("first", run_first_task, dependencies=("factors",), cost_seconds=0.001),
        Task("second", run_second_task, dependencies=("first",), cost_seconds=1),
    ]
    graph = add_speculative_tasks(TaskGraph({task.key: task for task in tasks}, "second", {}))
    assert run_task_graph(graph, None, thread_count=1)["second"]["value"] == 3 * factor + 1
    assert values == expected_values


def test_skipped_repetition_is_not_selected_as_an_empty_result():
    """After a transient failure and a hedge or a failover, a worker can hold the results of two checks."""
    tasks = [
        Task("factors", dict, likely_result={"factor": np.array(1.0)}),
        Task("long", dict, dependencies=("factors",), cost_seconds=1),
    ]
    graph = add_speculative_tasks(TaskGraph({task.key: task for task in tasks}, "long", {}))
    results = {"mispredicted/long": {"is_mispredicted": np.array(True)}, "repeated/long": {}}
    with pytest.raises(UnavailableError):
        graph.tasks["long"].function(ResultContext(results.get))
