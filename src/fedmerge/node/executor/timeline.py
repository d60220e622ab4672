"""A summary of where a merge spent its time, for the log."""

import re
import time
from collections import defaultdict
from dataclasses import dataclass


@dataclass
class _Phase:
    start_seconds: float
    end_seconds: float = 0.0
    task_count: int = 0
    task_seconds: float = 0.0


class Timeline:
    """Groups tasks into phases by the leading word of their keys."""

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._phases: dict[str, _Phase] = {}
        self._seconds_by_node: defaultdict[str, float] = defaultdict(float)
        self.task_end_times: dict[str, float] = {}  # The Unix time of each node's last task.
        self._tasks: list[tuple[float, str, str]] = []

    def record_task(self, node_name: str, key: str, seconds: float) -> None:
        end_seconds = time.monotonic() - self._start_time
        name = re.split(
            r"[^a-z ]", re.sub(r"^(speculative|repeated)/", r"\1 ", key).replace("align/", ""), maxsplit=1
        )[0]
        phase = self._phases.setdefault(name, _Phase(end_seconds))
        phase.start_seconds = min(phase.start_seconds, end_seconds - seconds)
        phase.end_seconds = end_seconds
        phase.task_count += 1
        phase.task_seconds += seconds
        self._seconds_by_node[node_name] += seconds
        self.task_end_times[node_name] = round(time.time(), 2)
        self._tasks.append((seconds, key, node_name))

    def format_summary(self) -> str:
        phases = "; ".join(
            f"{name} {phase.start_seconds:.2f}-{phase.end_seconds:.2f} s "
            f"({phase.task_count} tasks, {phase.task_seconds:.1f} task-seconds)"
            for name, phase in self._phases.items()
        )
        nodes = ", ".join(f"{name} {total:.1f}" for name, total in sorted(self._seconds_by_node.items()))
        slowest = ", ".join(
            f"{key} on {name} {seconds:.1f}" for seconds, key, name in sorted(self._tasks)[:-9:-1]
        )
        total_seconds = time.monotonic() - self._start_time
        return f"{total_seconds:.2f} s: {phases}. Task-seconds by node: {nodes}. Slowest: {slowest}"
