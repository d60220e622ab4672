"""Where a merge spends its time: CPU time, seconds per kind of task, and the critical path."""

import heapq
import re
import time
from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial

from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.graph import TaskGraph
from fedmerge.merge.local_executor import compute_priorities, run_task_graph

SIMULATED_CORE_COUNT = 128


def profile_merge(spec, paths, base_path, realignment_count: int, thread_count: int) -> tuple[str, str]:
    """Return the model digest and a one-line report."""
    start_time = time.perf_counter()
    plan, read_tensor = prepare_merge(spec, paths, base_path, thread_count, realignment_count)
    prepared_time = time.perf_counter()
    graph = build_task_graph(plan)
    built_time = time.perf_counter()
    durations = dict.fromkeys(graph.tasks, 0.0)

    def time_task(task, context):
        task_start_time = time.perf_counter()
        result = task.function(context)
        durations[task.key] = time.perf_counter() - task_start_time
        return result

    tasks = {key: replace(task, function=partial(time_task, task)) for key, task in graph.tasks.items()}
    start_cpu_seconds = time.process_time()
    results = run_task_graph(replace(graph, tasks=tasks), read_tensor, thread_count)
    end_time, cpu_seconds = time.perf_counter(), time.process_time() - start_cpu_seconds
    totals = Counter()
    for key, duration in durations.items():
        totals[
            re.search(r"^align/.*?(inspect|movable|match|reference)|^(\w+)", key).group(0).split("/")[-1]
        ] += duration
    measured_tasks = {key: replace(task, cost_seconds=durations[key]) for key, task in graph.tasks.items()}
    critical_seconds = max(compute_priorities(replace(graph, tasks=measured_tasks)).values())
    report = (
        f"validate {prepared_time - start_time:.1f}, build {built_time - prepared_time:.1f}, "
        f"run {end_time - built_time:.1f}, critical path {critical_seconds:.1f}, "
        f"{SIMULATED_CORE_COUNT} cores {simulate_schedule(graph, durations):.1f} s; "
        f"{cpu_seconds:.1f} core-seconds; {len(tasks)} tasks; task-seconds: "
        + ", ".join(f"{kind} {total:.0f}" for kind, total in totals.most_common() if total >= 1)
    )
    return create_merge_result(graph, results).model_digest, report


def simulate_schedule(graph: TaskGraph, durations: dict[str, float]) -> float:
    """Return the makespan of the executor's list schedule on more cores, with free communication."""
    priorities = compute_priorities(graph)
    dependents = defaultdict(list)
    for task in graph.tasks.values():
        for dependency in task.dependencies:
            dependents[dependency].append(task.key)
    pending_counts = {key: len(task.dependencies) for key, task in graph.tasks.items()}
    ready = sorted((-priorities[key], key) for key, count in pending_counts.items() if count == 0)
    running, now = [], 0.0
    while ready or running:
        while ready and len(running) < SIMULATED_CORE_COUNT:
            key = heapq.heappop(ready)[1]
            heapq.heappush(running, (now + durations[key], key))
        now, key = heapq.heappop(running)
        for dependent in dependents[key]:
            pending_counts[dependent] -= 1
            if pending_counts[dependent] == 0:
                heapq.heappush(ready, (-priorities[dependent], dependent))
    return now
