"""Drives a job: connects the scheduler to the workers' channels, and collects the merged model."""

import asyncio
import fcntl
import gc
import logging
import threading
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from aiohttp import web
from pydantic import ValidationError

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, InvalidInputError, UnavailableError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership
from fedmerge.merge import compilation
from fedmerge.merge.api import MergeResult, create_merge_result
from fedmerge.merge.graph import Arrays, Task, TaskGraph
from fedmerge.merge.local_executor import ProgressCallback, compute_priorities
from fedmerge.node.executor import channel, messages, outputs
from fedmerge.node.executor.inputs import list_task_chunks, read_model_offsets
from fedmerge.node.executor.job import ChunkReference, InputCatalog, JobDocument, MergeJob
from fedmerge.node.executor.scheduler import Chunk, Scheduler, TaskInfo
from fedmerge.node.executor.timeline import Timeline
from fedmerge.node.executor.worker import ResultUnavailableError, Worker
from fedmerge.storage.records import StoredFile
from fedmerge.storage.service import StorageService

logger = logging.getLogger(__name__)

_FINAL_KEY = "collect"
_JOIN_TIMEOUT_SECONDS = 3.0  # How much later than the coordinator's own worker another may be ready.
_STORE_TIMEOUT_SECONDS = 8.0  # The coordinator then writes the chunk itself.


@dataclass(frozen=True)
class _ChannelClosed:
    reason: str


@dataclass(frozen=True)
class _TimerFired:
    pass


_Event = messages.Message | _ChannelClosed | _TimerFired


class MergeOutput(NamedTuple):
    """``files`` are the stored model and, if there is one, the mean step; None if they are not stored."""

    result: MergeResult
    files: list[StoredFile] | None


class ClusterExecutor:
    """Every node has one. It works for any coordinator, and coordinates the jobs given to ``run_merge``."""

    def __init__(
        self,
        node_name: str,
        membership: Membership,
        peers: PeerClient,
        storage: StorageService,
        thread_count: int,
        spill_directory: Path,
    ) -> None:
        self._node_name = node_name
        self._membership = membership
        self._peers = peers
        self._storage = storage
        self._worker = Worker(membership, peers, storage, thread_count, spill_directory)

    def add_routes(self, internal_app: web.Application) -> None:
        self._worker.add_routes(internal_app)

    async def start(self) -> None:
        """Load the kernels in the background, so that the first merge does not wait for the compiler."""
        threading.Thread(target=_load_kernels, name="compile", daemon=True).start()

    async def close(self) -> None:
        """End this node's share of all runs, which would otherwise delay the server's shutdown."""
        self._worker.close_channels()

    async def run_merge(
        self, job: MergeJob, on_progress: ProgressCallback | None = None, store_files: bool = False
    ) -> MergeOutput:
        """Merge on all live nodes. Raise ``UnavailableError`` if the job cannot finish now."""
        offsets = await asyncio.gather(*(read_model_offsets(self._storage, m) for m in job.models.values()))
        model_offsets = dict(zip(job.models, offsets, strict=True))
        document = await asyncio.to_thread(JobDocument.from_job, job, model_offsets)
        job_message = b"".join(channel.encode_message(messages.StartJob(document.model_dump_json())))
        run = _CoordinatedRun(self._node_name, self._peers, self._worker, on_progress)
        try:
            for node in self._membership.list_live_nodes():
                run.connect_worker(node, job_message)
            catalog, graph = await self._worker.prepare_job(run.run_id, lambda: document)
            tasks = await asyncio.to_thread(_describe_tasks, catalog, graph)
            results = await run.execute_tasks(tasks, self._locate_chunks(catalog))
            result, files = await asyncio.to_thread(create_merge_result, graph, results), None
            if store_files and not any(report.rejection_code for report in result.input_reports.values()):
                files = await self._store_files(run, graph, results, result)
        finally:
            self._worker.release_job(run.run_id)
            await run.close()
        return MergeOutput(result, files)

    async def _store_files(
        self, run: "_CoordinatedRun", graph: TaskGraph, results: dict[str, Arrays], result: MergeResult
    ) -> list[StoredFile] | None:
        def store_file(arrays: Arrays, keys: Mapping[str, str]) -> Awaitable[StoredFile]:
            delegate = outputs.create_delegate(arrays, run.locate_results(keys), run.store_chunk)
            return outputs.store_file(self._storage, arrays, delegate)

        writes = [store_file(result.tensors, graph.output_keys)]
        if result.mean_step:
            step_keys = {name: key for key in graph.mean_step_keys for name in results[key]}
            writes.append(store_file(result.mean_step, step_keys))
        try:
            return await asyncio.gather(*writes)
        except FedmergeError as error:  # The result is still good, and the caller retries only the storing.
            logger.warning("The merged files are not stored yet: %s", error)
            return None

    def _locate_chunks(self, catalog: InputCatalog) -> dict[Any, list[str]]:
        holders = {}
        for input_index, stored_object in catalog.objects.items():
            for index in range(len(stored_object.chunks)):
                names = self._storage.get_chunk_nodes(stored_object, index)
                if not names:
                    message = f"No live node has chunk {index} of object {stored_object.object_id}."
                    raise UnavailableError("chunk_unavailable", message)
                holders[ChunkReference(input_index, index)] = list(names)
        return holders


def _load_kernels() -> None:
    # Nodes on one machine share Numba's cache: the first compiles, and the others then load its output.
    with open(compilation.__file__, "rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        compilation.compile_kernels()
    gc.collect()
    gc.freeze()  # Later collections skip the compiler's objects, and stall the event loop less.


@dataclass
class _TaskChunks:
    """A task's chunks, listed on first use: from a shared start, nine tasks in ten are skipped."""

    catalog: InputCatalog
    task: Task

    @cached_property
    def _chunks(self) -> list[Chunk]:
        return [
            Chunk(item, self.catalog.get_chunk_size(item))
            for item in list_task_chunks(self.catalog, self.task)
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
        self._has_parts = asyncio.Event()
        self._has_parts.set()

    def send_message(self, command: messages.Command, arrays: Arrays | None = None) -> None:
        self._parts += channel.encode_message(command, arrays)
        self._has_parts.set()

    async def iterate_body(self) -> AsyncIterator[bytes]:
        while True:
            await self._has_parts.wait()
            self._has_parts.clear()
            data, self._parts = b"".join(self._parts), []
            yield data


class _CoordinatedRun:
    """One attempt at a job.

    Every failure removes one worker for the rest of the run, so a run cannot retry forever. The failure of
    the coordinator's own worker ends it.
    """

    def __init__(
        self, node_name: str, peers: PeerClient, worker: Worker, on_progress: ProgressCallback | None
    ) -> None:
        self.run_id = uuid.uuid4().hex
        self._node_name = node_name
        self._peers = peers
        self._worker = worker
        self._on_progress = on_progress
        self._connections: dict[str, _Connection] = {}
        self._receivers: dict[str, asyncio.Task[None]] = {}
        self._events: asyncio.Queue[tuple[str, _Event, Arrays]] = asyncio.Queue()
        self._results: dict[str, Arrays] = {}
        self._producers: dict[str, str] = {}
        self._nodes: dict[str, NodeRecord] = {}
        self._collections: dict[str, asyncio.Task[str | None]] = {}
        self._timeline = Timeline()
        self._timer = asyncio.create_task(self._send_keepalives())

    def connect_worker(self, node: NodeRecord, job_message: bytes) -> None:
        self._nodes[node.name] = node
        self._connections[node.name] = _Connection(job_message)
        self._receivers[node.name] = asyncio.create_task(self._receive_messages(node))

    async def close(self) -> None:
        await cancel_tasks([self._timer, *self._receivers.values(), *self._collections.values()])

    def locate_results(self, keys: Mapping[str, str]) -> dict[str, outputs.ResultSource]:
        """Return the source of each array, given the task key of each."""
        return {
            name: outputs.ResultSource(key, self._scheduler.get_holder(key) or self._producers[key])
            for name, key in keys.items()
        }

    async def store_chunk(self, name: str, command: messages.StoreChunk) -> list[NodeRecord]:
        """Return the chunk's holders, or none if a worker with a part of it has left the run."""
        if not all(item.holder in self._connections for item in command.ranges):
            return []
        body = await self._peers.request_bytes(
            self._nodes[name],
            "POST",
            channel.STORE_PATH.format(run_id=self.run_id),
            data=command.model_dump_json(),
            timeout_seconds=_STORE_TIMEOUT_SECONDS,
        )
        return messages.ChunkStored.decode_stored(body).holders

    async def execute_tasks(
        self, tasks: dict[str, TaskInfo], chunk_holders: dict[Any, list[str]]
    ) -> dict[str, Arrays]:
        """Return the results of the final task's dependencies."""
        self._tasks, self._final_keys = tasks, frozenset(tasks[_FINAL_KEY].dependencies)
        self._scheduler = Scheduler(tasks, _FINAL_KEY, await self._wait_for_workers(), chunk_holders)
        while True:
            while not self._scheduler.is_final_task_ready:
                self._dispatch_tasks(self._scheduler.assign_tasks(time.monotonic()))
                self._handle_event(*await self._events.get())
                while not self._events.empty():
                    self._handle_event(*self._events.get_nowait())
                if self._on_progress:
                    self._on_progress(len(tasks) - 1 - self._scheduler.pending_count, len(tasks) - 1)
            if await self._collect_results():
                logger.info("Merged in %s", self._timeline.format_summary())
                return self._results

    async def _wait_for_workers(self) -> dict[str, int]:
        if self._node_name not in self._connections:
            raise UnavailableError("merge_failed", f"Node {self._node_name} is not a live member.")
        thread_counts: dict[str, int] = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                while self._connections.keys() - thread_counts.keys():
                    name, event, _ = await self._events.get()
                    if isinstance(event, _ChannelClosed):
                        self._disconnect_worker(name, event.reason)
                    elif isinstance(event, messages.WorkerReady):
                        thread_counts[name] = event.thread_count
                        if name == self._node_name:
                            timeout.reschedule(asyncio.get_running_loop().time() + _JOIN_TIMEOUT_SECONDS)
        for name in self._connections.keys() - thread_counts.keys():
            self._disconnect_worker(name, f"not ready within {_JOIN_TIMEOUT_SECONDS} s of the coordinator")
        return {name: thread_counts[name] for name in self._connections}

    def _handle_event(self, name: str, event: _Event, arrays: Arrays) -> None:
        if name not in self._connections:
            return
        match event:
            case messages.TaskCompleted(key, size, seconds):
                self._timeline.record_task(name, key, seconds)
                self._producers[key] = name
                if arrays:
                    self._results[key] = arrays
                    self._connections[name].inline_keys.add(key)
                for holder_name, released_key in self._scheduler.complete_task(name, key, size, seconds):
                    self._connections[holder_name].send_message(messages.ReleaseResult(released_key))
                if key in self._final_keys and self._scheduler.get_holder(key) == name:
                    self._start_collection(key, name)
            case messages.TaskFailed(key, holder, reason):
                if self._scheduler.fail_task(name, key):
                    # A fetch failure removes the holder, unless that is the coordinator's own worker.
                    self._remove_worker(
                        name if holder is None or holder == self._node_name else holder, reason
                    )
            case messages.JobRefused(code, reason):
                raise InvalidInputError(code, reason)
            case _ChannelClosed(reason):
                self._remove_worker(name, reason)
            case _TimerFired():
                self._dispatch_tasks(self._scheduler.hedge_tasks(time.monotonic()))

    def _dispatch_tasks(self, assignments: list[tuple[str, str]]) -> None:
        for name, key in assignments:
            connection, holders = self._connections[name], {}
            for dependency in self._tasks[key].dependencies:
                if holder := self._scheduler.get_holder(dependency):
                    holders[dependency] = holder
                elif dependency not in connection.inline_keys:
                    connection.inline_keys.add(dependency)
                    connection.send_message(messages.TaskResult(dependency), self._results.get(dependency))
            connection.send_message(messages.RunTask(key, holders))

    def _start_collection(self, key: str, holder: str) -> None:
        """Fetch a large final result while other tasks still run. The task returns its error's message."""

        async def collect_result() -> str | None:
            try:
                if key not in self._results:
                    self._results[key] = await self._worker.fetch_result(self.run_id, holder, key)
            except ResultUnavailableError as error:
                return error.message
            return None

        if superseded := self._collections.get(key):
            superseded.cancel()
        self._collections[key] = asyncio.create_task(collect_result())

    async def _collect_results(self) -> bool:
        """Wait for the large final results. Return False if a holder failed, after removing it."""
        failures: dict[str, str] = {}
        for key in self._tasks[_FINAL_KEY].dependencies:
            if (holder := self._scheduler.get_holder(key)) and (reason := await self._collections[key]):
                failures[holder] = reason
        for holder, reason in failures.items():
            self._remove_worker(holder, reason)
        return not failures

    def _remove_worker(self, name: str, reason: str) -> None:
        if name in self._connections:
            self._disconnect_worker(name, reason)
            self._scheduler.remove_worker(name)

    def _disconnect_worker(self, name: str, reason: str) -> None:
        if name == self._node_name:
            raise UnavailableError("merge_failed", f"The merge failed on node {name}: {reason}")
        logger.warning("The merge continues without node %s: %s", name, reason)
        del self._connections[name]
        self._receivers[name].cancel()

    async def _receive_messages(self, node: NodeRecord) -> None:
        path, body = (
            channel.CHANNEL_PATH.format(run_id=self.run_id),
            self._connections[node.name].iterate_body(),
        )
        try:
            async with self._peers.request(node, "POST", path, data=body) as response:
                while True:
                    self._events.put_nowait((node.name, *await channel.read_message(response.content)))
        except (FedmergeError, EOFError, OSError, ValidationError) as error:
            self._events.put_nowait((node.name, _ChannelClosed(str(error)), {}))

    async def _send_keepalives(self) -> None:
        while True:
            await asyncio.sleep(channel.KEEPALIVE_INTERVAL_SECONDS)
            for connection in self._connections.values():
                connection.send_message(messages.Keepalive())
            self._events.put_nowait((self._node_name, _TimerFired(), {}))
