import heapq
import random
from collections import Counter

import pytest

from fedmerge.node.executor.chunk_locations import Chunk
from fedmerge.node.executor.scheduler import Scheduler, TaskInfo


def simulate_run(tasks, thread_counts, chunk_holders, generator, *, failure_rate=0.0, paused_name=None):
    """Play the workers, and check that each task's dependencies exist where the scheduler says.

    Return the end time, the (worker, key) pairs that ran, and the large results that remain.
    """
    scheduler = Scheduler(tasks, "final", thread_counts, chunk_holders)
    stored = {name: set() for name in thread_counts}
    inline_keys, events, executions, now = set(), [], [], 0.0

    def check_dependencies(key):
        for dependency in tasks[key].dependencies:
            holder = scheduler.get_holder(dependency)
            assert dependency in (stored[holder] if holder else inline_keys)

    while not scheduler.is_final_task_ready:
        assert now < 1000, "the scheduler stalled"
        for name, key in scheduler.assign_tasks(now) + scheduler.hedge_tasks(now):
            check_dependencies(key)
            executions.append((name, key))
            if name != paused_name:
                heapq.heappush(events, (now + tasks[key].cost_seconds * generator.uniform(1, 2), name, key))
        if not events:
            now += 0.25
            continue
        now, name, key = heapq.heappop(events)
        if name not in stored:
            continue
        if generator.random() < failure_rate:
            if scheduler.fail_task(name, key) and len(stored) > 1:
                lost_name = generator.choice(sorted(stored))
                del stored[lost_name]
                scheduler.remove_worker(lost_name)
            continue
        is_inline = int(key) % 3 == 0
        (inline_keys if is_inline else stored[name]).add(key)
        for holder, released_key in scheduler.complete_task(name, key, 8 if is_inline else 2**20, 0.1):
            stored[holder].discard(released_key)
    check_dependencies("final")
    return now, executions, set().union(*stored.values())


def create_random_graph(generator, names, has_light_tasks):
    tasks = {}
    for index in range(80):
        dependencies = tuple(generator.sample(sorted(tasks), min(len(tasks), generator.randrange(4))))
        chunks = (Chunk(generator.randrange(10), 2**24),)
        tasks[str(index)] = TaskInfo(dependencies, chunks, generator.uniform(0.001, 0.3), 80 - index)
        if has_light_tasks and index % 2:
            tasks[str(index)] = TaskInfo(dependencies, (), 0, 80 - index, is_light=True)
    tasks["final"] = TaskInfo(tuple(str(index) for index in range(70, 80)), (), 0, 0)
    return tasks, {index: generator.sample(names, 2) for index in range(10)}


@pytest.mark.parametrize("failure_rate", [0.0, 0.05])
@pytest.mark.parametrize("has_light_tasks", [False, True])
def test_random_graphs_finish_while_workers_are_lost(failure_rate, has_light_tasks):
    for seed in range(100):
        generator = random.Random(seed)
        tasks, chunk_holders = create_random_graph(generator, list("abcde"), has_light_tasks)
        _, executions, remaining = simulate_run(
            tasks, dict.fromkeys("abcde", 2), chunk_holders, generator, failure_rate=failure_rate
        )
        if not failure_rate:
            assert len(executions) == len({key for _, key in executions})
            assert remaining <= set(tasks["final"].dependencies)


@pytest.mark.parametrize("has_light_tasks", [False, True])
def test_tasks_of_a_paused_worker_are_hedged(has_light_tasks):
    for seed in range(30):
        generator = random.Random(seed)
        tasks, chunk_holders = create_random_graph(generator, list("abc"), has_light_tasks)
        _, executions, _ = simulate_run(
            tasks, dict.fromkeys("abc", 2), chunk_holders, generator, paused_name="b"
        )
        assert {key for name, key in executions if name == "b"} & {
            key for name, key in executions if name != "b"
        }


def test_tasks_that_are_queued_only_on_a_stalled_worker_run_elsewhere():
    """Fetching their input takes longer than the estimate of the whole queue, so no worker steals them."""
    tasks = {str(index): TaskInfo((), (Chunk(index, 2**26),), 0.02, 0) for index in range(6)}
    chunk_holders = {int(key): ["b"] for key in tasks}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    _, executions, _ = simulate_run(
        tasks, dict.fromkeys("abc", 1), chunk_holders, random.Random(0), paused_name="b"
    )
    assert sorted(key for name, key in executions if name != "b") == list("012345")


def test_tasks_run_on_both_replicas_of_their_input_and_nowhere_else():
    tasks = {str(index): TaskInfo((), (Chunk(index, 2**28),), 0.1, 0) for index in range(20)}
    chunk_holders = {int(key): ["a", "b"] for key in tasks}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    _, executions, _ = simulate_run(tasks, dict.fromkeys("abc", 2), chunk_holders, random.Random(0))
    assert sorted(name for name, _ in executions).count("a") in range(8, 13)
    assert {name for name, _ in executions} == {"a", "b"}


def test_idle_worker_takes_tasks_from_a_long_queue():
    tasks = {str(index): TaskInfo((), (Chunk(index, 2**27),), 1.0, 0) for index in range(40)}
    chunk_holders = {int(key): ["a"] for key in tasks}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    _, executions, _ = simulate_run(tasks, dict.fromkeys("ab", 2), chunk_holders, random.Random(0))
    assert [name for name, _ in executions].count("b") >= 10


def test_tasks_with_an_empty_condition_are_not_dispatched():
    tasks = {"0": TaskInfo((), (), 0.1, 0)}
    for index in range(1, 3000):
        tasks[str(index)] = TaskInfo((str(index - 1),), (), 0.1, 0, condition_key=str(index - 1))
    tasks["final"] = TaskInfo(("2999",), (), 0, 0)
    scheduler = Scheduler(tasks, "final", {"a": 1}, {})
    assert scheduler.assign_tasks(0) == [("a", "0")]
    scheduler.complete_task("a", "0", None, 0.1)
    assert scheduler.is_final_task_ready


def test_empty_condition_does_not_wait_for_the_other_dependencies():
    tasks = {"condition": TaskInfo((), (), 0.1, 1), "slow": TaskInfo((), (), 0.1, 0)}
    tasks["skipped"] = TaskInfo(("condition", "slow"), (), 0.1, 0, condition_key="condition")
    tasks["next"] = TaskInfo(("skipped",), (), 0.1, 0)
    tasks["final"] = TaskInfo(("next", "slow"), (), 0, 0)
    scheduler = Scheduler(tasks, "final", {"a": 4}, {})
    assert scheduler.assign_tasks(0) == [("a", "condition"), ("a", "slow")]
    scheduler.complete_task("a", "condition", None, 0.1)
    assert scheduler.assign_tasks(0) == [("a", "next")]
    scheduler.complete_task("a", "next", 8, 0.1)
    assert not scheduler.is_final_task_ready
    scheduler.complete_task("a", "slow", 8, 0.1)
    assert scheduler.is_final_task_ready


def test_task_with_an_empty_condition_is_not_dispatched_after_a_resumed_run_loses_a_worker():
    """``condition`` completes while ``skipped`` is not pending, because worker b holds ``output``."""
    tasks = {"condition": TaskInfo((), (), 0.1, 0), "input": TaskInfo((), (), 0.1, 0)}
    tasks["skipped"] = TaskInfo(("condition", "input"), (), 0.1, 0, condition_key="condition")
    tasks["nested"] = TaskInfo(("skipped", "input"), (), 0.1, 0, condition_key="skipped")
    tasks["output"] = TaskInfo(("nested",), (), 0.1, 0)
    tasks["final"] = TaskInfo(("output", "condition"), (), 0, 0)
    scheduler = Scheduler(tasks, "final", {"a": 4, "b": 4}, {})
    with scheduler.resume_tasks([("a", "condition"), ("b", "output")], 0):
        scheduler.complete_task("b", "output", 2**20, 0.1)
    assert scheduler.complete_task("a", "condition", None, 0.1) == []
    scheduler.remove_worker("b")
    assert scheduler.assign_tasks(0) == [("a", "output")]
    assert scheduler.is_result_empty("nested")
    scheduler.complete_task("a", "output", 2**20, 0.1)
    assert scheduler.is_final_task_ready


def test_sparse_reads_do_not_attract_later_tasks_to_a_worker_without_their_input():
    own, other = Chunk("own", 2**31), Chunk("other", 2**30)
    tasks = {"0": TaskInfo((), (own, other), 0.1, 1, has_sparse_reads=True)}
    tasks |= {key: TaskInfo(("0",), (other,), 1.0, 0) for key in "12"}
    tasks["final"] = TaskInfo(("1", "2"), (), 0, 0)
    holders = {"own": ["a"], "other": ["b"]}
    _, executions, _ = simulate_run(tasks, dict.fromkeys("ab", 4), holders, random.Random(0))
    assert sorted(executions) == [("a", "0"), ("b", "1"), ("b", "2")]


def test_long_tasks_are_spread_evenly_and_return_to_the_worker_that_opened_their_input():
    tasks, holders = {}, {}
    for index in range(6):
        chunks = (Chunk(index, 2**30), Chunk("base", 2**24))
        tasks[str(index)] = TaskInfo((), chunks, 0.4, 1)
        tasks[str(index + 6)] = TaskInfo(tuple(map(str, range(6))), chunks, 0.3, 0)
        holders |= {index: ["a", "b"], "base": ["a"]}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    _, executions, _ = simulate_run(tasks, dict.fromkeys("ab", 8), holders, random.Random(0))
    runners = {int(key): name for name, key in executions}
    assert sorted(runners[index] for index in range(6)) == list("aaabbb")
    assert all(runners[index] == runners[index + 6] for index in range(6))


def test_task_waits_for_its_absent_chunks_and_runs_where_they_arrived():
    tasks = {
        key: TaskInfo((), [Chunk(identity, 2**28) for identity in key], 0.1, 0) for key in ("x", "xy", "z")
    }
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("ab", 4), dict.fromkeys("xyz", "a"), "xy")
    assert scheduler.assign_tasks(0) == [("a", "z")]
    assert scheduler.predict_blocked_assignments() == [("a", "x"), ("a", "xy")]
    scheduler.add_chunks({"x": "b"})
    assert scheduler.assign_tasks(0) + scheduler.hedge_tasks(100) == [("b", "x")]
    scheduler.add_chunks({"y": "b"})
    assert scheduler.assign_tasks(0) == [("b", "xy")]


def test_short_tasks_stay_with_their_large_input_behind_a_long_queue():
    tasks = {str(index): TaskInfo((), (Chunk(index, 2**28),), 0.3, 0) for index in range(100)}
    chunk_holders = {int(key): ["a"] for key in tasks}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("ab", 2), chunk_holders)
    assert {name for name, _ in scheduler.assign_tasks(0)} == {"a"}


def test_hedge_fetches_a_large_input_only_once_its_holder_completes_nothing():
    tasks = {key: TaskInfo((), (Chunk(key, 2**28),), 0.01, 0) for key in "xy"}
    tasks["y"] = TaskInfo((), (Chunk("y", 2**28),), 10, 0)
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("ab", 4), dict.fromkeys("xy", "a"))
    assert sorted(scheduler.assign_tasks(0)) == [("a", "x"), ("a", "y")]
    scheduler.complete_task("a", "y", 8, 10)
    assert scheduler.hedge_tasks(11) == []
    assert scheduler.hedge_tasks(16) == [("b", "x")]


def test_decisions_list_the_chunks_of_a_task_once():
    """Listing them for each decision blocked the coordinator of 1,000 inputs until it lost its lease."""
    iteration_counts = Counter()

    class CountedChunks:
        def __iter__(self):
            iteration_counts[id(self)] += 1
            return (Chunk(index, 2**20) for index in range(50))

    tasks = {str(index): TaskInfo((), CountedChunks(), 0.3, 0) for index in range(40)}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    holders = {index: ["abc"[index % 3]] for index in range(50)}
    simulate_run(tasks, dict.fromkeys("abc", 2), holders, random.Random(0), paused_name="b")
    assert list(iteration_counts.values()) == [1] * 40


@pytest.mark.parametrize(("is_confirmed", "expected_keys"), [(True, ["z"]), (False, ["x"])])
def test_confirmed_copy_replaces_the_result_of_a_lost_worker(is_confirmed, expected_keys):
    tasks = {
        key: TaskInfo(dependencies, (Chunk(key, 2**28),), 0.1, 0)
        for key, dependencies in {"x": (), "y": ("x",), "z": ("x", "y")}.items()
    }
    tasks["final"] = TaskInfo(("z",), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("ab", 2), {"x": "a", "y": "b", "z": "b"})
    assert scheduler.assign_tasks(0) == [("a", "x")]
    scheduler.complete_task("a", "x", 2**20, 0.1)
    assert scheduler.assign_tasks(0) == [("b", "y")]
    scheduler.confirm_copies("b", ["x"] * is_confirmed)
    scheduler.complete_task("b", "y", 8, 0.1)
    scheduler.remove_worker("a")
    assert [key for _, key in scheduler.assign_tasks(0)] == expected_keys


def test_light_task_runs_beside_its_result_on_a_worker_without_a_free_slot():
    tasks = {str(index): TaskInfo(("result",), (Chunk("input", 2**30),), 5.0, 1) for index in range(4)}
    tasks["result"] = TaskInfo((), (Chunk("input", 2**30),), 0.1, 2)
    tasks["selection"] = TaskInfo(("result",), (), 0, 0, is_light=True)
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("ab", 1), {"input": "a"})
    assert scheduler.assign_tasks(0) == [("a", "result")]
    scheduler.complete_task("a", "result", 2**23, 0.1)
    assert sorted(scheduler.assign_tasks(0)) == [("a", "0"), ("a", "1"), ("a", "selection")]


@pytest.mark.parametrize("cost_seconds", [0.1, 1.0], ids=["short", "long"])
@pytest.mark.parametrize(("slowdown", "expected_names"), [(1.3, {"a", "b", "c"}), (6, {"b", "c"})])
def test_tasks_avoid_a_slow_worker_while_another_has_their_input(cost_seconds, slowdown, expected_names):
    tasks = {f"first/{name}": TaskInfo((), (Chunk(name, 2**28),), 1.0, 1) for name in "abc"}
    first_keys = tuple(tasks)
    tasks |= {f"next/{i}": TaskInfo(first_keys, (Chunk("all", 2**20),), cost_seconds, 0) for i in range(3)}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("abc", 8), {n: n for n in "abc"} | {"all": "abc"})
    for name, key in scheduler.assign_tasks(0):
        scheduler.complete_task(name, key, 8, 4.0 * (slowdown if name == "a" else 1))
    assert {name for name, _ in scheduler.assign_tasks(30)} == expected_names


def test_overdue_task_is_hedged_on_another_holder_while_chunks_arrive():
    tasks = {key: TaskInfo((), [Chunk(key, 2**28)], 0.1, 0) for key in "xy"}
    tasks["final"] = TaskInfo(tuple(tasks), (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys("abc", 4), dict.fromkeys("xy", "ab"), "y")
    assert scheduler.assign_tasks(0) == [("a", "x")]
    assert scheduler.hedge_tasks(100) == [("b", "x")]
