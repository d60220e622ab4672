"""The end of a pass under the real scheduler, on 15 simulated nodes of 8 cores whose speeds differ.

A node's tasks share its cores, and wait until it has fetched the weights at 145 MB/s. Messages take 15 ms.
See journal/design/reference-pass-time.md.
"""

import time

import numpy as np

from fedmerge.node.executor.scheduler import Scheduler, TaskInfo

STEP_SECONDS, CORE_COUNT, PASS_SECONDS = 0.015, 8, 700


def simulate_pass(speeds, task_count, weight_bytes):
    weights = tuple(f"weights/{index}" for index in range(74))
    parts = tuple(f"features/{index}" for index in range(task_count))
    tasks = {key: TaskInfo((), (), 0.01, 2) for key in weights}
    tasks |= {key: TaskInfo(weights, (), 450 / task_count, 1) for key in parts}
    tasks["final"] = TaskInfo(parts, (), 0, 0)
    scheduler = Scheduler(tasks, "final", dict.fromkeys(speeds, CORE_COUNT), {})
    running, ready_times, reports, now = {name: {} for name in speeds}, {}, [], 0.0
    while not scheduler.is_final_task_ready:
        for name, key, seconds in reports:
            scheduler.complete_task(name, key, weight_bytes // 74 if key in weights else 12288, seconds)
        reports, now = [], now + STEP_SECONDS
        for name, work in running.items():
            has_weights = now >= ready_times.get(name, 0)
            for key, (seconds, start_time) in list(work.items()):
                seconds -= has_weights * STEP_SECONDS * speeds[name] * min(CORE_COUNT / len(work), 2)
                work[key] = seconds, start_time
                if seconds <= 0:
                    reports.append((name, key, now - work.pop(key)[1]))
        for name, key in [*scheduler.assign_tasks(now), *scheduler.hedge_tasks(now)]:
            running[name][key] = PASS_SECONDS / task_count if key in parts else 0, now
            if key in parts:
                ready_times.setdefault(name, now + weight_bytes / 145e6)
    return now


for label, values in {
    "equal": np.ones(15),
    "2x": np.geomspace(0.5, 1, 15),
    "one at 1/4": [0.25] + [1] * 14,
}.items():
    speeds = {f"node{index}": float(value / np.mean(values)) for index, value in enumerate(values)}
    for task_count, weight_bytes in (
        (128, 430 * 10**6),
        (128, 174 * 10**6),
        (512, 174 * 10**6),
        (1024, 174 * 10**6),
    ):
        start_seconds = time.process_time()
        seconds = simulate_pass(speeds, task_count, weight_bytes)
        cpu_seconds = time.process_time() - start_seconds
        print(f"{label}: {task_count} tasks, {weight_bytes} bytes: {seconds:.1f} s, {cpu_seconds:.2f} CPU s")
