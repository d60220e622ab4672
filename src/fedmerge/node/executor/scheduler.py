"""Decides where and when each task runs. Pure: events in, assignments out, and the time as an argument.

Invariant: every task that the final task still needs is either available (inline at the coordinator, or
on a live worker) or pending. Losing a worker restores the invariant by walking the graph again. No decision
here can change a result, because tasks are pure.
"""

import heapq
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import chain, filterfalse
from typing import Any

from fedmerge.node.executor.chunk_locations import Chunk, ChunkLocations
from fedmerge.node.executor.speeds import WorkerSpeeds
from fedmerge.node.executor.timeline import get_phase_name

MAX_INLINE_BYTES = 512 * 2**10

_NETWORK_BYTES_PER_SECOND = 150e6
# Tasks beyond a worker's thread count keep its cores busy during round trips and fetches.
_EXTRA_SLOT_COUNT = 1
_QUEUE_SECONDS_PER_THREAD = 0.01
_MIN_TASK_SECONDS = 0.0005
_MAX_OPTIONAL_TRANSFER_SECONDS = 0.25
_LONG_TASK_SECONDS = 0.2  # Such a task borrows all idle cores of its worker.
_HEDGE_AFTER_SECONDS = 1.5
_HEDGE_AFTER_COST_MULTIPLE = 4
_HEDGE_TRANSFER_MULTIPLE = (
    3  # A hedge that fetches its input also loads the node that it is meant to relieve.
)


@dataclass(frozen=True)
class TaskInfo:
    """``priority`` is the length of the longest path from the task to the end of the graph.

    If the dependency ``condition_key`` has an empty result, so has the task, and it is not dispatched.
    With ``has_sparse_reads``, running the task does not bring its ``chunks`` to the worker.
    ``unlikely_chunks`` are further ones that it may read. They must exist, but do not decide its location.
    A task with ``is_light`` only selects or stacks results, and needs no slot of its worker.
    """

    dependencies: tuple[str, ...]
    chunks: Iterable[Chunk]
    cost_seconds: float
    priority: float
    condition_key: str | None = None
    has_sparse_reads: bool = False
    unlikely_chunks: Iterable[Chunk] = ()
    is_light: bool = False


@dataclass
class _Worker:
    thread_count: int
    queue: list[tuple[float, str]] = field(default_factory=list)  # May hold tasks that are no longer ready.
    running: set[str] = field(default_factory=set)
    light_keys: set[str] = field(default_factory=set)  # These run too, but are not in ``running``.
    running_seconds: float = 0.0
    backlog_seconds: float = 0.0
    transfer_seconds: dict[str, float] = field(default_factory=dict)  # Per running long or hedged task.
    last_completion_time: float = -math.inf

    @property
    def load_seconds(self) -> float:
        compute_seconds = (self.running_seconds + self.backlog_seconds) / self.thread_count
        return compute_seconds + sum(self.transfer_seconds.values())

    @property
    def is_idle(self) -> bool:
        return len(self.running) < self.thread_count

    @property
    def has_capacity(self) -> bool:
        return (
            len(self.running) < self.thread_count + _EXTRA_SLOT_COUNT
            or self.running_seconds < self.thread_count * _QUEUE_SECONDS_PER_THREAD
        )


class Scheduler:
    """Schedules ``tasks`` until all of ``final_key``'s dependencies are available.

    The caller runs the final task itself. ``chunk_holders`` names the nodes that have each chunk, or, for
    ``absent_chunks``, those that will probably have it. A task waits for the absent chunks that it reads.
    """

    def __init__(
        self,
        tasks: Mapping[str, TaskInfo],
        final_key: str,
        thread_counts: Mapping[str, int],
        chunk_holders: Mapping[Hashable, Iterable[str]],
        absent_chunks: Iterable[Hashable] = (),
    ) -> None:
        self._tasks = tasks
        self._final_key = final_key
        self._workers = {name: _Worker(count) for name, count in thread_counts.items()}
        self._locations = ChunkLocations(chunk_holders)
        self._blocked_keys: dict[Hashable, set[str]] = {identity: set() for identity in absent_chunks}
        self._dependents: defaultdict[str, list[str]] = defaultdict(list)
        for key, task in tasks.items():
            for dependency in task.dependencies:
                self._dependents[dependency].append(key)
        self._inline_keys: set[str] = set()
        self._empty_keys: set[str] = set()
        self._holders: dict[str, str] = {}
        self._copies: defaultdict[str, set[str]] = defaultdict(set)
        self._confirmed_copies: defaultdict[str, set[str]] = defaultdict(set)  # The others are assumed.
        self._result_sizes: dict[str, int] = {}
        self._start_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self._estimated_seconds = self._measured_seconds = 1.0
        self._speeds = WorkerSpeeds()
        self._light_queue: list[str] = []  # May hold tasks that are no longer ready.
        self._plan_pending_tasks()

    @property
    def is_final_task_ready(self) -> bool:
        return self._missing_counts[self._final_key] == 0

    @property
    def pending_count(self) -> int:
        return len(self._missing_counts) - 1

    @property
    def has_absent_chunks(self) -> bool:
        return bool(self._blocked_keys)

    def get_holder(self, key: str) -> str | None:
        """Return the worker that has a large result, or None for an inline one."""
        return self._holders.get(key)

    def is_result_empty(self, key: str) -> bool:
        """Return whether the task returned no arrays, or was skipped because its condition did."""
        return key in self._empty_keys

    def add_chunks(self, chunk_holders: Mapping[Any, Iterable[str]]) -> None:
        """Record the holders of chunks that were absent."""
        self._locations.replace_holders(chunk_holders)
        keys = {key for identity in chunk_holders for key in self._blocked_keys.pop(identity, ())}
        for key in sorted(keys & self._missing_counts.keys()):
            self._enqueue_if_ready(key)

    def predict_blocked_assignments(self) -> list[tuple[str, str]]:
        """Return likely (worker, task key) pairs for the tasks that wait only for absent chunks."""
        keys = sorted(set().union(*self._blocked_keys.values()))
        return [(name, key) for key in keys for name in self._list_nearest_workers(key)]

    @contextmanager
    def resume_tasks(self, assignments: Iterable[tuple[str, str]], now: float) -> Iterator[None]:
        """Record the (worker, task key) pairs that an earlier coordinator started.

        Complete the finished ones within the block, in any order. What only they needed is then dropped.
        """
        is_resumed = False
        for name, key in assignments:
            self._remove_ready(key)
            self._start_task(name, key, now)
            is_resumed = True
        yield
        if is_resumed:
            self._plan_pending_tasks()

    def assign_tasks(self, now: float) -> list[tuple[str, str]]:
        """Return (worker, task key) pairs to start."""
        assignments = self._assign_light_tasks(now)
        has_assigned = True
        while has_assigned and self._ready:  # One task per worker and pass spreads tasks with several queues.
            has_assigned = False
            for name, worker in sorted(self._workers.items(), key=lambda item: len(item[1].running)):
                if not worker.has_capacity:
                    continue
                key = self._peek_queue(worker) or (self._find_task_to_steal(name) if worker.is_idle else None)
                if key is not None:
                    runner = self._choose_runner(name, key)
                    self._remove_ready(key)
                    self._start_task(runner, key, now)
                    assignments.append((runner, key))
                    has_assigned = True
        return assignments

    def _assign_light_tasks(self, now: float) -> list[tuple[str, str]]:
        assignments = []
        light_keys, self._light_queue = self._light_queue, []
        for key in filter(self._ready.__contains__, light_keys):
            runner = min(self._list_nearest_workers(key), key=self._rank_for_light_task)
            self._remove_ready(key)
            self._start_task(runner, key, now)
            assignments.append((runner, key))
        return assignments

    def _rank_for_light_task(self, name: str) -> tuple[bool, int]:
        worker = self._workers[name]
        return self._speeds.is_slow(name), len(worker.running) + len(worker.light_keys)

    def hedge_tasks(self, now: float) -> list[tuple[str, str]]:
        """Return (worker, task key) pairs that start overdue tasks on idle workers.

        While chunks arrive, tasks are slow because the links are full, so no duplicate may fetch its input.
        """
        assignments = []
        for key, runner, start_time in self._list_overdue_tasks(now):
            transfer_seconds = self._estimate_transfer_seconds(key, is_alone=True)
            # A worker that still completes tasks is only busy, and serving a fetch would slow it further.
            stall_seconds = now - max(start_time, self._workers[runner].last_completion_time)
            wait_seconds = {
                name: transfer_seconds[name] + sum(worker.transfer_seconds.values())
                for name, worker in self._workers.items()
                if worker.is_idle and name != runner
            }
            idle_names = [
                name
                for name, seconds in wait_seconds.items()
                if transfer_seconds[name] < _MAX_OPTIONAL_TRANSFER_SECONDS
                or (_HEDGE_TRANSFER_MULTIPLE * seconds < stall_seconds and not self._blocked_keys)
            ]
            if idle_names:
                name = min(idle_names, key=lambda name: (self._speeds.is_slow(name), transfer_seconds[name]))
                self._workers[name].transfer_seconds[key] = transfer_seconds[name]
                self._remove_ready(key)
                self._start_task(name, key, now)
                assignments.append((name, key))
        return assignments

    def _list_overdue_tasks(self, now: float) -> list[tuple[str, str, float]]:
        """Return the key, the worker and the start of the wait, for each task that another worker should run.

        These are the overdue tasks without a duplicate, and those that wait behind nothing but overdue tasks.
        """
        slowdown = max(1.0, self._measured_seconds / self._estimated_seconds)

        def is_overdue(name: str, key: str) -> bool:
            multiple = 1 if self._speeds.is_slow(name) else _HEDGE_AFTER_COST_MULTIPLE
            expected_seconds = multiple * slowdown * self._tasks[key].cost_seconds
            return now - self._start_times[key][name] >= _HEDGE_AFTER_SECONDS + expected_seconds

        started_tasks = [
            (key, name, start_time)
            for key, start_times in self._start_times.items()
            if len(start_times) == 1 and self._missing_counts.get(key) == 0
            for name, start_time in start_times.items()
            if is_overdue(name, key)
        ]
        stall_times = {
            name: max(self._start_times[key][name] for key in worker.running)
            for name, worker in self._workers.items()
            if not worker.has_capacity and all(is_overdue(name, key) for key in worker.running)
        }
        if not stall_times:
            return started_tasks
        return started_tasks + [
            (key, names[0], stall_times[names[0]])
            for key, names in self._ready.items()
            if names and stall_times.keys() >= set(names)
        ]

    def complete_task(
        self, name: str, key: str, size: int | None, duration_seconds: float
    ) -> list[tuple[str, str]]:
        """Record a result, and return (worker, task key) pairs of large results that nothing needs.

        ``size`` is the result's size in bytes, or None if it has no arrays.
        """
        worker, end_time = self._workers[name], self._start_times[key][name] + duration_seconds
        worker.last_completion_time = max(worker.last_completion_time, end_time)
        self._stop_task(name, key)
        self._speeds.record_task(name, get_phase_name(key), self._tasks[key].cost_seconds, duration_seconds)
        is_inline = size is None or size <= MAX_INLINE_BYTES
        if key not in self._missing_counts:  # A hedged copy finished first.
            if key in self._holders:
                self.confirm_copies(name, [key])
                return []
            return [] if is_inline else [(name, key)]
        if duration_seconds:  # Otherwise the worker did not run the task.
            self._estimated_seconds += self._tasks[key].cost_seconds
            self._measured_seconds += duration_seconds
        self._remove_ready(key)
        if size is None:
            self._empty_keys.add(key)
        elif not is_inline:
            self._holders[key] = name
            self.confirm_copies(name, [key])
            self._result_sizes[key] = size
        releases, finished_keys = [], [key]
        while finished_keys:
            key = finished_keys.pop()
            was_pending = self._missing_counts.pop(key, None) is not None
            if key not in self._holders:
                self._inline_keys.add(key)
            for dependent in self._dependents[key]:
                if is_pending := dependent in self._missing_counts:
                    self._missing_counts[dependent] -= 1
                if dependent in self._empty_keys or self._is_available(dependent):
                    continue
                # A resumed run has tasks that become pending only after the loss of a worker.
                if self._tasks[dependent].condition_key in self._empty_keys:
                    self._empty_keys.add(dependent)
                    finished_keys.append(dependent)
                elif is_pending:
                    self._enqueue_if_ready(dependent)
            if was_pending:
                releases += self._release_unused_results(key)
        return releases

    def _is_available(self, key: str) -> bool:
        return key in self._inline_keys or key in self._holders

    def _release_unused_results(self, finished_key: str) -> list[tuple[str, str]]:
        dependencies = self._tasks[finished_key].dependencies
        self._consumer_counts.subtract(dependencies)
        releases = []
        for key in (*dependencies, finished_key):
            if self._consumer_counts[key] == 0 and key in self._holders:
                del self._holders[key], self._confirmed_copies[key]
                releases += [(name, key) for name in self._copies.pop(key) if name in self._workers]
        return releases

    def confirm_copies(self, name: str, keys: Iterable[str]) -> None:
        """Record that worker ``name`` has the large results ``keys``, so that it can replace their holder."""
        for key in self._holders.keys() & keys:
            self._copies[key].add(name)
            self._confirmed_copies[key].add(name)

    def fail_task(self, name: str, key: str) -> bool:
        """Record a failed attempt. Return whether the task is still needed, in which case it runs again."""
        self._stop_task(name, key)
        if key not in self._missing_counts:
            return False
        self._enqueue_if_ready(key)
        return True

    def add_worker(self, name: str, thread_count: int) -> None:
        self._workers[name] = _Worker(thread_count)
        self._plan_pending_tasks()

    def remove_worker(self, name: str) -> None:
        for key in self._workers[name].running | self._workers[name].light_keys:
            self._stop_task(name, key)
        del self._workers[name]
        for key, holder in list(self._holders.items()):
            (names := self._confirmed_copies[key]).discard(name)
            if not names:
                del self._holders[key]
            elif holder == name:
                self._holders[key] = min(names, key=lambda other: zlib.crc32(f"{other}/{key}".encode()))
        self._plan_pending_tasks()

    def _plan_pending_tasks(self) -> None:
        self._missing_counts: dict[str, int] = {}  # Per pending task, its unavailable dependencies.
        self._consumer_counts: Counter[str] = Counter()  # Per task, its pending dependents.
        self._ready: dict[str, list[str]] = {}  # Per ready task, the workers whose queues hold it.
        self._light_queue.clear()
        for worker in self._workers.values():
            worker.queue, worker.backlog_seconds = [], 0.0
        stack = [self._final_key]
        while stack:
            key = stack.pop()
            if key not in self._missing_counts:
                dependencies = self._tasks[key].dependencies
                missing = list(filterfalse(self._is_available, dependencies))
                self._missing_counts[key] = len(missing)
                self._consumer_counts.update(dependencies)
                stack += missing
        for key in self._missing_counts:
            self._enqueue_if_ready(key)

    def _enqueue_if_ready(self, key: str) -> None:
        if (
            self._missing_counts[key]
            or key == self._final_key
            or key in self._start_times
            or key in self._ready
        ):
            return
        task = self._tasks[key]
        for chunk in chain(task.chunks, task.unlikely_chunks) if self._blocked_keys else ():
            if chunk.identity in self._blocked_keys:
                self._blocked_keys[chunk.identity].add(key)
                return
        if task.is_light:
            self._ready[key] = []
            self._light_queue.append(key)
            return
        names = self._ready[key] = self._list_nearest_workers(key)
        for name in names:
            heapq.heappush(self._workers[name].queue, (-task.priority, key))
            self._workers[name].backlog_seconds += task.cost_seconds / len(names)

    def _list_nearest_workers(self, key: str) -> list[str]:
        """Return every worker that has about as much of the task's input as any other."""
        transfer_seconds, cost_seconds = self._estimate_transfer_seconds(key), self._tasks[key].cost_seconds
        tolerance = min(max(_MIN_TASK_SECONDS, cost_seconds / 2), _MAX_OPTIONAL_TRANSFER_SECONDS)
        limit = min(transfer_seconds.values()) + tolerance
        return [name for name, seconds in transfer_seconds.items() if seconds <= limit]

    def _remove_ready(self, key: str) -> None:
        names = self._ready.pop(key, [])
        for name in names:
            self._workers[name].backlog_seconds -= self._tasks[key].cost_seconds / len(names)

    def _choose_runner(self, name: str, key: str) -> str:
        """Give a long task that ``name`` found in its queue to the worker that would finish it first.

        A slow worker passes a short one to an idle worker that also has its input.
        """
        cost_seconds = self._tasks[key].cost_seconds
        if name not in self._ready[key]:
            return name
        if cost_seconds < _LONG_TASK_SECONDS:
            idle_names = (n for n in (name, *self._ready[key]) if n == name or self._workers[n].is_idle)
            return next(filterfalse(self._speeds.is_slow, idle_names), name)
        transfer_seconds = self._estimate_transfer_seconds(key)

        def estimate_end_seconds(candidate: str) -> float:
            worker, queuers = self._workers[candidate], self._ready[key]
            queued_seconds = cost_seconds / len(queuers) if candidate in queuers else 0
            added_seconds = (cost_seconds - queued_seconds) / worker.thread_count
            factor = self._speeds.get_factor(candidate)
            return factor * (worker.load_seconds + added_seconds) + transfer_seconds[candidate]

        limit = transfer_seconds[name] + self._get_transfer_limit(key)
        names = (
            n for n, worker in self._workers.items() if worker.has_capacity and transfer_seconds[n] <= limit
        )
        runner = min(names, key=estimate_end_seconds)
        self._workers[runner].transfer_seconds[key] = transfer_seconds[runner]
        return runner

    def _peek_queue(self, worker: _Worker) -> str | None:
        while worker.queue and worker.queue[0][1] not in self._ready:
            heapq.heappop(worker.queue)
        return worker.queue[0][1] if worker.queue else None

    def _find_task_to_steal(self, name: str) -> str | None:
        """Take from the longest queue, if worker ``name`` would finish before that queue does."""
        busiest = max(self._workers.values(), key=lambda worker: worker.backlog_seconds / worker.thread_count)
        key = self._peek_queue(busiest)
        if key is None or busiest.has_capacity:
            return None
        transfer_seconds = self._estimate_transfer_seconds(key, is_alone=True)
        if transfer_seconds[name] > min(transfer_seconds.values()) + self._get_transfer_limit(key):
            return None
        # A worker's tasks share one link, so each transfer that it already runs slows the next.
        wait_seconds = transfer_seconds[name] * (2 + len(self._workers[name].running))
        return key if wait_seconds < busiest.backlog_seconds / busiest.thread_count else None

    def _get_transfer_limit(self, key: str) -> float:
        """Serving a transfer occupies a core of the holder, so a longer one would not relieve it."""
        return max(self._tasks[key].cost_seconds, _MAX_OPTIONAL_TRANSFER_SECONDS)

    def _estimate_transfer_seconds(self, key: str, is_alone: bool = False) -> dict[str, float]:
        """With ``is_alone``, the other readers of the task's dependencies stay on their workers."""
        task = self._tasks[key]
        group = self._locations.get_group(key, task.chunks)
        total_bytes, local_bytes = float(group.total_bytes), defaultdict[str, float](float, group.local_bytes)
        for dependency in task.dependencies:
            if dependency in self._holders:
                # One fetch serves all of a worker's tasks that read the result.
                reader_count = 1 if is_alone else max(1, self._consumer_counts[dependency])
                size = self._result_sizes[dependency] / reader_count
                total_bytes += size
                for name in self._copies[dependency]:
                    local_bytes[name] += size
        return {name: (total_bytes - local_bytes[name]) / _NETWORK_BYTES_PER_SECOND for name in self._workers}

    def _start_task(self, name: str, key: str, now: float) -> None:
        task, worker = self._tasks[key], self._workers[name]
        if task.is_light:
            worker.light_keys.add(key)
        else:
            worker.running.add(key)
            worker.running_seconds += max(_MIN_TASK_SECONDS, task.cost_seconds)
        self._start_times[key][name] = now
        if not task.has_sparse_reads:
            self._locations.open_group(self._locations.get_group(key, task.chunks), name)
        for dependency in task.dependencies:
            if dependency in self._holders:
                self._copies[dependency].add(name)

    def _stop_task(self, name: str, key: str) -> None:
        worker = self._workers[name]
        if self._tasks[key].is_light:
            worker.light_keys.remove(key)
        else:
            worker.running.remove(key)
            worker.running_seconds -= max(_MIN_TASK_SECONDS, self._tasks[key].cost_seconds)
        worker.transfer_seconds.pop(key, None)
        del self._start_times[key][name]
        if not self._start_times[key]:
            del self._start_times[key]
