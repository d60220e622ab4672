"""A summary of where a merge spent its time, for the log."""

import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

_MAX_PATH_LENGTH = 60


def get_phase_name(key: str) -> str:
    """Return the leading word of a task's key."""
    words = re.sub(r"^(speculative|repeated)/", r"\1 ", key).replace("align/", "")
    return re.split(r"[^a-z ]", words, maxsplit=1)[0]


@dataclass
class _Phase:
    start_seconds: float
    end_seconds: float = 0.0
    task_count: int = 0
    task_seconds: float = 0.0


class Timeline:
    """Groups tasks into phases. Times count from its creation."""

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._phases: dict[str, _Phase] = {}
        self._seconds_by_node: defaultdict[str, float] = defaultdict(float)
        self.task_end_times: dict[str, float] = {}  # The Unix time of each node's last task.
        self._tasks: list[tuple[float, str, str]] = []
        self._task_ends: dict[str, tuple[float, float, str]] = {}  # The end, the duration and the node.
        self.stage_seconds: dict[str, float] = {}

    def record_stage(self, name: str) -> None:
        """Record that the stage ``name`` has ended. A later call replaces the time."""
        self.stage_seconds[name] = round(time.monotonic() - self._start_time, 2)

    def format_stages(self) -> str:
        stages = sorted(self.stage_seconds.items(), key=lambda item: item[1])
        return ", ".join(f"{name} {seconds:.2f}" for name, seconds in stages)

    def format_critical_path(self, get_dependencies: Callable[[str], Iterable[str]]) -> str:
        """Follow the last task's latest dependencies. Each entry has the task's start and its report."""
        entries: list[str] = []
        keys = list(self._task_ends)
        while keys and len(entries) < _MAX_PATH_LENGTH:
            key = max(keys, key=self._task_ends.__getitem__)
            end_seconds, seconds, name = self._task_ends[key]
            entries.append(f"{key} on {name} {end_seconds - seconds:.2f}-{end_seconds:.2f}")
            keys = [item for item in get_dependencies(key) if item in self._task_ends]
        return ", ".join(reversed(entries))

    def record_task(self, node_name: str, key: str, seconds: float) -> None:
        end_seconds = time.monotonic() - self._start_time
        name = get_phase_name(key)
        phase = self._phases.setdefault(name, _Phase(end_seconds))
        phase.start_seconds = min(phase.start_seconds, end_seconds - seconds)
        phase.end_seconds = end_seconds
        phase.task_count += 1
        phase.task_seconds += seconds
        self._seconds_by_node[node_name] += seconds
        self.task_end_times[node_name] = round(time.time(), 2)
        self._tasks.append((seconds, key, node_name))
        self._task_ends.setdefault(key, (end_seconds, seconds, node_name))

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
