"""One attempt at a job on its coordinator: connects the scheduler to the workers' channels."""

import asyncio
import logging
import math
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Mapping, Set
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, TypeVar

from pydantic import ValidationError

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, InvalidInputError, UnavailableError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.merge.graph import Arrays, Task, TaskGraph
from fedmerge.merge.local_executor import ProgressCallback, compute_priorities
from fedmerge.node.executor import channel, messages
from fedmerge.node.executor.arrivals import ChunkArrivals
from fedmerge.node.executor.chunk_locations import Chunk
from fedmerge.node.executor.collector import ResultCollector
from fedmerge.node.executor.inputs import list_task_chunks
from fedmerge.node.executor.job import InputCatalog
from fedmerge.node.executor.remote_arrays import describe_remote_result, join_remote_results
from fedmerge.node.executor.result_files import ResultSpiller
from fedmerge.node.executor.scheduler import Scheduler, TaskInfo
from fedmerge.node.executor.speculation import is_refuted
from fedmerge.node.executor.timeline import Timeline
from fedmerge.node.executor.worker import Worker
from fedmerge.node.executor.worker_run import ResultUnavailableError, is_light_task
from fedmerge.storage.records import StoredObject

logger = logging.getLogger(__name__)

_FINAL_KEY = "collect"
_JOIN_TIMEOUT_SECONDS = 3.0  # How much later than the coordinator's own worker another may be ready.
_CLOSE_TIMEOUT_SECONDS = 0.1
_MAX_CONNECTION_COUNT = 4  # Per worker and run.

_Value = TypeVar("_Value")


class TaskInputError(UnavailableError):
    """A running merge could not read an input, possibly because it exhausted the holders' memory."""


def _create_run_error(node_name: str, reason: str, code: str | None = None) -> FedmergeError:
    """Return the error of a run that ends with the failure of a worker, whose task had the error ``code``."""
    message = f"The merge failed on node {node_name}: {reason}"
    match code:
        case "chunk_unavailable":
            return TaskInputError(code, message)
        case "insufficient_memory":
            return InvalidInputError(code, message)
        case "merge_crashed":
            return UnavailableError(code, message)
    return UnavailableError("merge_failed", message)


@dataclass(frozen=True)
class _TimerFired:
    pass


@dataclass(frozen=True)
class _InputsAccepted:
    records: Mapping[str, StoredObject]


_Event = messages.Message | _TimerFired | _InputsAccepted


@dataclass
class _TaskChunks:
    """A task's chunks, listed on first use: from a shared start, nine tasks in ten are skipped."""

    catalog: InputCatalog
    task: Task
    include_unlikely: bool = False

    @cached_property
    def _chunks(self) -> list[Chunk]:
        return [
            Chunk(item, self.catalog.get_chunk_size(item))
            for item in list_task_chunks(self.catalog, self.task, self.include_unlikely)
        ]

    def __iter__(self) -> Iterator[Chunk]:
        return iter(self._chunks)


def _describe_tasks(catalog: InputCatalog, graph: TaskGraph) -> dict[str, TaskInfo]:
    priorities = compute_priorities(graph)
    tasks = {
        key: TaskInfo(
            tuple(dict.fromkeys(task.dependencies)),
            _TaskChunks(catalog, task),
            task.cost_seconds,
            priorities[key],
            task.condition_key,
            task.has_sparse_reads,
            _TaskChunks(catalog, task, include_unlikely=True) if task.unlikely_reads else (),
            is_light_task(task),
        )
        for key, task in graph.tasks.items()
    }
    tasks[_FINAL_KEY] = TaskInfo(graph.result_keys, (), 0, 0)
    return tasks


class _Connection:
    """The sending half of a worker's channel. Messages of one event loop iteration share a write."""

    def __init__(self, job_message: bytes) -> None:
        self.inline_keys: set[str] = set()
        self._parts: list[bytes | memoryview] = [job_message]
        self._is_ended = False
        self._has_parts = asyncio.Event()
        self._has_parts.set()

    def send_message(self, command: messages.Command, arrays: Arrays | None = None) -> None:
        self.send_parts(channel.encode_message(command, arrays))

    def send_parts(self, parts: Iterable[bytes | memoryview]) -> None:
        self._parts += parts
        self._has_parts.set()

    def end_body(self) -> None:
        self._is_ended = True
        self._has_parts.set()

    async def iterate_body(self) -> AsyncIterator[bytes]:
        while not self._is_ended:
            await self._has_parts.wait()
            self._has_parts.clear()
            data, self._parts = b"".join(self._parts), []
            yield data


class CoordinatedRun:
    """One attempt at a job.

    Every failure removes one worker, which may be the coordinator's own, so a run cannot retry forever. The
    failure of the last worker ends it. While uploads arrive, a removed node still receives its layers, so it
    may join again.
    """

    def __init__(
        self,
        run_id: str,
        node_name: str,
        membership: Membership,
        peers: PeerClient,
        worker: Worker,
        on_progress: ProgressCallback | None,
        timeline: Timeline,
    ) -> None:
        self.run_id = run_id
        self._node_name = node_name
        self._membership = membership
        self._peers = peers
        self._worker = worker
        self._on_progress = on_progress
        self._connections: dict[str, _Connection] = {}
        self._late_connections: dict[str, _Connection] = {}  # Until their workers are ready.
        self._connection_counts: Counter[str] = Counter()
        self._receivers: dict[str, asyncio.Task[None]] = {}
        self._events: asyncio.Queue[tuple[str, _Event, Arrays]] = asyncio.Queue()
        self._deferred_events: deque[tuple[str, _Event, Arrays]] = deque()  # Until the scheduler exists.
        self._results: dict[str, Arrays] = {}
        self._encoded_results: dict[str, tuple[Arrays, list[bytes | memoryview]]] = {}
        self._tables: dict[str, messages.ArrayTable] = {}  # Of the large results.
        self._collector = ResultCollector(partial(worker.fetch_result, run_id), self._find_inline_result)
        self._timeline = timeline
        self._timer = asyncio.create_task(self._send_keepalives())

    def connect_workers(self, command: messages.StartJob) -> None:
        self._document, job_message = command.document, b"".join(channel.encode_message(command))
        for node in self._membership.list_live_nodes():
            # The coordinator needs its own worker's graph.
            if node.name == self._node_name or not self._peers.transfers.is_slow(node.name):
                self._connections[node.name] = self._open_connection(node, job_message)

    def _open_connection(self, node: NodeRecord, job_message: bytes) -> _Connection:
        connection = _Connection(job_message)
        self._connection_counts[node.name] += 1
        self._receivers[node.name] = asyncio.create_task(self._receive_messages(node, connection))
        return connection

    def _connect_late_workers(self) -> None:
        """Such a worker starts without results. No event of its earlier channel may be queued."""
        for node in self._membership.list_live_nodes():
            is_connected = node.name in self._connections or node.name in self._late_connections
            may_connect = not is_connected and not self._peers.transfers.is_slow(node.name)
            if may_connect and self._connection_counts[node.name] < _MAX_CONNECTION_COUNT:
                job_message = b"".join(channel.encode_message(messages.StartJob(self._document)))
                self._late_connections[node.name] = self._open_connection(node, job_message)

    def confirm_inputs(self, records: Mapping[str, StoredObject]) -> None:
        """Stop waiting for reports of chunks: every upload is accepted. ``records`` is by object id."""
        self._events.put_nowait((self._node_name, _InputsAccepted(records), {}))

    async def close(self, keep_results: bool) -> None:
        """With ``keep_results``, the workers see a lost connection, as after a crash of this node."""
        try:
            if not keep_results and self._receivers:
                for connection in self._connections.values():
                    connection.end_body()
                await asyncio.wait(self._receivers.values(), timeout=_CLOSE_TIMEOUT_SECONDS)
        finally:
            await cancel_tasks([self._timer, *self._receivers.values(), *self._collector.list_transfers()])

    @property
    def worker_names(self) -> Set[str]:
        return self._connections.keys()

    async def start_tasks(
        self,
        catalog: InputCatalog,
        graph: TaskGraph,
        spiller: ResultSpiller,
        chunk_holders: dict[Any, list[str]],
        pending_indices: set[int],
        collects_early: bool,
    ) -> None:
        """Call this after ``wait_for_workers``. ``collects_early`` fetches each final result at once."""
        self._collects_early = collects_early
        tasks = await asyncio.to_thread(_describe_tasks, catalog, graph)
        self._graph, self._tasks, self._catalog = graph, tasks, catalog
        self._collector.set_graph(graph, spiller)
        absent_chunks = {
            chunk: names for chunk, names in chunk_holders.items() if chunk.input_index in pending_indices
        }
        self._arrivals = ChunkArrivals(absent_chunks, self._connections.keys())
        thread_counts = {name: report.thread_count for name, report in self._ready_reports.items()}
        self._scheduler = await asyncio.to_thread(
            Scheduler, tasks, _FINAL_KEY, thread_counts, chunk_holders, absent_chunks
        )
        started = [(name, key) for name, report in self._ready_reports.items() for key in report.task_keys]
        if started:
            logger.info("The merge resumes with %d finished or running tasks", len(started))
        with self._scheduler.resume_tasks(started, time.monotonic()):
            while self._deferred_events:
                self._handle_event(*self._deferred_events.popleft())
        for name, key in self._scheduler.predict_blocked_assignments():
            self._connections[name].send_message(messages.PrefetchBase(key))
        self._timeline.record_stage("scheduler")

    async def collect_results(self) -> dict[str, Arrays]:
        """Return the results of ``graph.result_keys``."""
        await self._fetch_results(self._graph.result_keys)
        return {key: self._get_local_result(key) for key in self._graph.result_keys}

    async def describe_results(self) -> dict[str, Arrays]:
        """Like ``collect_results``, with a ``RemoteArray`` for each array of a large output."""
        graph = self._graph

        def is_described(key: str) -> bool:
            return bool(key != graph.summary_key and self._scheduler.get_holder(key) and self._tables[key])

        await self._fetch_results(graph.result_keys, is_described)
        results = {
            key: describe_remote_result(key, str(self._scheduler.get_holder(key)), self._tables[key])
            if is_described(key)
            else self._get_local_result(key)
            for key in graph.result_keys
        }
        splits = graph.list_split_results(results)
        return results | {key: join_remote_results(parts) for key, parts in splits.items()}

    async def use_results(self, use: Callable[[dict[str, Arrays]], Awaitable[_Value]]) -> _Value:
        """Return ``use(describe_results())``. Repeat it without each holder that fails."""
        while True:
            try:
                return await self.wait_for(use(await self.describe_results()))
            except ResultUnavailableError as error:
                self._remove_worker(error.holder, error.message)

    async def wait_for(self, awaitable: Awaitable[_Value]) -> _Value:
        """Handle the workers' events meanwhile, so that a lost result is computed again at once."""
        task = asyncio.ensure_future(awaitable)
        task.add_done_callback(lambda _: self._events.put_nowait((self._node_name, _TimerFired(), {})))
        try:
            while not task.done():
                await self._advance_tasks()
            return task.result()
        finally:
            await cancel_tasks([task])

    def log_tasks(self) -> None:
        path = self._timeline.format_critical_path(lambda key: self._tasks[key].dependencies)
        summary, fields = self._timeline.format_summary(), {"task_end_times": self._timeline.task_end_times}
        logger.info("Merged in %s. Critical path: %s", summary, path, extra={"fields": fields})

    async def _advance_tasks(self) -> None:
        self._dispatch_tasks(self._scheduler.assign_tasks(time.monotonic()))
        self._handle_event(*await self._events.get())
        while not self._events.empty():
            self._handle_event(*self._events.get_nowait())
        if self._on_progress:
            self._on_progress(len(self._tasks) - 1 - self._scheduler.pending_count, len(self._tasks) - 1)

    def _get_local_result(self, key: str) -> Arrays:
        return self._collector.results.get(key) or self._get_result(key)

    def _get_result(self, key: str) -> Arrays:
        """Return an inline result. No worker reports that of a task with an empty condition."""
        return {} if self._scheduler.is_result_empty(key) else self._results[key]

    def _find_inline_result(self, key: str) -> Arrays | None:
        return {} if self._scheduler.is_result_empty(key) else self._results.get(key)

    async def wait_for_workers(self) -> None:
        if self._node_name not in self._connections:
            raise UnavailableError("merge_failed", f"Node {self._node_name} is not a live member.")
        reports: dict[str, messages.WorkerReady] = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                while self._connections.keys() - reports.keys():
                    name, event, arrays = await self._events.get()
                    if isinstance(event, messages.ChannelClosed):
                        if name == self._node_name:
                            raise _create_run_error(name, event.reason)
                        self._disconnect_worker(name, event.reason)
                    elif isinstance(event, messages.WorkerReady):
                        reports[name] = event
                        if name == self._node_name:
                            timeout.reschedule(asyncio.get_running_loop().time() + _JOIN_TIMEOUT_SECONDS)
                    elif not isinstance(event, _TimerFired):
                        self._deferred_events.append((name, event, arrays))
        for name in self._connections.keys() - reports.keys():
            self._disconnect_worker(name, f"not ready within {_JOIN_TIMEOUT_SECONDS} s of the coordinator")
        self._ready_reports = {name: reports[name] for name in self._connections}

    def _handle_event(self, name: str, event: _Event, arrays: Arrays) -> None:
        if name not in self._connections and not isinstance(event, _TimerFired | _InputsAccepted):
            connection = self._late_connections.pop(name, None)
            if connection is not None and isinstance(event, messages.WorkerReady):
                logger.info("Node %s joins the running merge", name)
                self._connections[name] = connection
                self._scheduler.add_worker(name, event.thread_count)
            return
        match event:
            case messages.TaskCompleted(key, size, seconds, table, copied_keys):
                self._scheduler.confirm_copies(name, copied_keys)
                self._timeline.record_task(name, key, seconds)
                self._tables[key] = table or self._tables.get(key, ())
                if arrays:
                    self._results[key] = arrays
                    self._connections[name].inline_keys.add(key)
                for holder_name, released_key in self._scheduler.complete_task(name, key, size, seconds):
                    self._connections[holder_name].send_message(messages.ReleaseResult(released_key))
                if self._collects_early:
                    self._collector.add_result(key, name if self._scheduler.get_holder(key) == name else None)
            case messages.ChunksArrived(chunks):
                self._scheduler.add_chunks(self._arrivals.add_report(name, chunks))
            case _InputsAccepted(records):
                holders = {
                    index: records[item.object_id].replicas
                    for index, item in self._catalog.objects.items()
                    if item.object_id in records
                }
                self._scheduler.add_chunks(self._arrivals.accept_remaining_chunks(holders))
            case messages.TaskFailed(key, holder, reason, code):
                if self._scheduler.fail_task(name, key):
                    if name == self._node_name and code == "chunk_unavailable":
                        raise _create_run_error(name, reason, code)
                    # A fetch failure removes the holder, unless that is the coordinator's working one.
                    is_own_worker = holder == self._node_name and holder in self._connections
                    is_holder_working = is_own_worker and not self._peers.transfers.is_slow(self._node_name)
                    self._remove_worker(name if holder is None or is_holder_working else holder, reason, code)
            case messages.JobRefused(code, reason):
                raise InvalidInputError(code, reason)
            case messages.ChannelClosed(reason):
                self._remove_worker(name, reason)
            case _TimerFired():
                for slow_name in list(filter(self._peers.transfers.is_slow, self._connections)):
                    if len(self._connections) > 1:
                        self._remove_worker(slow_name, "its link is slow")
                self._dispatch_tasks(self._scheduler.hedge_tasks(time.monotonic()))
                if self._scheduler.has_absent_chunks and self._events.empty():
                    self._connect_late_workers()

    def _dispatch_tasks(self, assignments: list[tuple[str, str]]) -> None:
        for name, key in assignments:
            if is_refuted(self._graph, key, self._results):
                self._events.put_nowait((name, messages.TaskCompleted(key, None, 0.0), {}))
                continue
            connection, holders = self._connections[name], {}
            for dependency in self._tasks[key].dependencies:
                if holder := self._scheduler.get_holder(dependency):
                    holders[dependency] = holder
                elif dependency not in connection.inline_keys:
                    connection.inline_keys.add(dependency)
                    connection.send_parts(self._encode_result(dependency))
            connection.send_message(messages.RunTask(key, holders))

    def _encode_result(self, key: str) -> list[bytes | memoryview]:
        """Encode each result once: with 1,000 inputs, every worker needs hundreds of them at one time."""
        result, cached = self._get_result(key), self._encoded_results.get(key)
        if cached is None or cached[0] is not result:
            parts = list(channel.encode_message(messages.TaskResult(key), result))
            cached = self._encoded_results[key] = (result, parts)
        return cached[1]

    async def _fetch_results(
        self, keys: Iterable[str], is_excluded: Callable[[str], bool] = lambda key: False
    ) -> None:
        """Finish all tasks, and wait for the large results of ``keys``. Remove each holder that fails."""
        while True:
            while not self._scheduler.is_final_task_ready:
                await self._advance_tasks()
                self._timeline.record_stage("tasks")
            holders = {
                k: name for k in keys if (name := self._scheduler.get_holder(k)) and not is_excluded(k)
            }
            for key, holder in holders.items():
                self._collector.request_result(key, holder)
            failures = {
                holder: reason
                for key, holder in holders.items()
                if (reason := await self._collector.wait_for_result(key))
            }
            if not failures:
                return
            for holder, reason in failures.items():
                self._remove_worker(holder, reason)

    def _remove_worker(self, name: str, reason: str, code: str | None = None) -> None:
        if self._connections.keys() == {name}:
            raise _create_run_error(name, reason, code)
        if name in self._connections:
            self._disconnect_worker(name, reason)
            self._scheduler.remove_worker(name)
            self._scheduler.add_chunks(self._arrivals.list_arrived_chunks())

    def _disconnect_worker(self, name: str, reason: str) -> None:
        logger.warning("The merge continues without node %s: %s", name, reason)
        del self._connections[name]
        self._receivers[name].cancel()

    async def _receive_messages(self, node: NodeRecord, connection: _Connection) -> None:
        path, body = channel.CHANNEL_PATH.format(run_id=self.run_id), connection.iterate_body()
        # No network lies between this node and its own worker, so that one is only silent under load.
        timeout_seconds = math.inf if node.name == self._node_name else channel.READ_TIMEOUT_SECONDS
        try:
            async with self._peers.request(node, "POST", path, data=body) as response:
                with channel.ChannelReader(response.content, timeout_seconds) as reader:
                    while True:
                        report, arrays = await reader.read_message()
                        if not isinstance(report, messages.Keepalive):
                            self._events.put_nowait((node.name, report, arrays))
                        if isinstance(report, messages.ChannelClosed):
                            return
        except (FedmergeError, EOFError, OSError, ValidationError) as error:
            self._events.put_nowait((node.name, messages.ChannelClosed(str(error)), {}))

    async def _send_keepalives(self) -> None:
        while True:
            await asyncio.sleep(channel.KEEPALIVE_INTERVAL_SECONDS)
            for connection in (*self._connections.values(), *self._late_connections.values()):
                connection.send_message(messages.Keepalive())
            self._events.put_nowait((self._node_name, _TimerFired(), {}))
