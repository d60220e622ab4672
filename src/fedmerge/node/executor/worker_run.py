"""One job on one worker: its graph, its task processes and its results."""

import asyncio
import gc
import logging
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, aclosing, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from aiohttp import web

from fedmerge.errors import FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.graph import Arrays, Rows, Task, TaskGraph
from fedmerge.merge.outliers.tasks import ALL_REJECTED_CODE
from fedmerge.merge.parallel import run_with_default_floats
from fedmerge.node.capacity import needs_result_files
from fedmerge.node.executor import channel, messages
from fedmerge.node.executor.inputs import ChunkPrefetcher, OpenChunks, list_task_chunks
from fedmerge.node.executor.job import ChunkReference, InputCatalog, JobDocument
from fedmerge.node.executor.process_pool import ForkServer, ProcessPool
from fedmerge.node.executor.result_files import ResultSpiller, verify_arrays
from fedmerge.node.executor.scheduler import MAX_INLINE_BYTES
from fedmerge.node.executor.speculation import add_speculative_tasks
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.service import StorageService

logger = logging.getLogger(__name__)

_LIGHT_THREAD_COUNT = 4  # Some may wait for a fetch.
_SPILL_RETRY_INTERVAL_SECONDS = 1.0


class ResultUnavailableError(UnavailableError):
    def __init__(self, holder: str, key: str, cause: object) -> None:
        super().__init__("result_unavailable", f"Node {holder} did not return the result of {key}: {cause}")
        self.holder = holder


@dataclass(frozen=True)
class ResultContext:
    """The context of a task without reads."""

    get_result: Callable[[str], Arrays]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        raise KeyError(f"The task does not list ({input_index}, {key!r}) in its reads.")


@dataclass(frozen=True)
class WorkerResources:
    """What all runs of a worker share. ``fetch_result`` takes a run id, a node name and a task key."""

    storage: StorageService
    thread_count: int
    spill_directory: Path
    task_memory: MemoryBudget
    fork_server: ForkServer
    fetch_result: Callable[[str, str, str], Awaitable[Arrays]]


def _build_graph(document: str) -> tuple[InputCatalog, TaskGraph]:
    gc.disable()  # Building a graph creates many objects, and no garbage.
    try:
        catalog = InputCatalog(JobDocument.decode_stored(document))
        return catalog, add_speculative_tasks(build_task_graph(catalog.plan))
    finally:
        gc.enable()


def is_light_task(task: Task) -> bool:
    """Such a task only selects or stacks results, so it never waits behind others."""
    return not (task.cost_seconds or task.memory_bytes or task.reads)


def _describe_completion(key: str, result: Arrays, seconds: float) -> messages.TaskCompleted:
    size = sum(array.nbytes for array in result.values()) if result else None
    table = channel.describe_arrays(result) if (size or 0) > MAX_INLINE_BYTES else ()
    return messages.TaskCompleted(key, size, seconds, table)


class WorkerRun:
    """It reports to ``response``, the channel of its latest coordinator. Tasks continue without one."""

    def __init__(self, resources: WorkerResources, run_id: str, document: str, memory_bytes: int) -> None:
        self.spiller: ResultSpiller  # Set once ``wait_for_graph`` returns.
        self.results: dict[str, Arrays] = {}
        self.response: web.StreamResponse | None = None
        self._resources = resources
        self._run_id = run_id
        self._loop = asyncio.get_running_loop()
        self._processes = ProcessPool(resources.fork_server, resources.thread_count)
        # The extra task computes while another waits for the network.
        self._threads = ThreadPoolExecutor(resources.thread_count + 1, "merge")
        self._light_threads = ThreadPoolExecutor(_LIGHT_THREAD_COUNT, "merge-light")
        self._job_transfer = self._threads.submit(self._processes.send_job, document)
        self._preparation = asyncio.create_task(self._prepare_run(document, memory_bytes))
        self._cleanup = ExitStack()
        self._object_ids: list[str] = []
        self._background_tasks: set[asyncio.Task[None]] = set()
        self._fetches: dict[str, asyncio.Task[Arrays]] = {}
        self._released_fetch_keys: set[str] = set()  # Released during their fetch, so no release follows.
        self._running_keys: set[str] = set()
        self._completions: dict[str, messages.TaskCompleted] = {}
        self._arrived_chunks: list[ChunkReference] = []
        self._is_closed = False
        self._start_background_task(self._send_keepalives())

    @property
    def has_deleted_input(self) -> bool:
        return any(map(self._resources.storage.is_deleted_locally, self._object_ids))

    def get_result(self, key: str) -> Arrays:
        if key not in self.results:
            raise NotFoundError("result_not_found", f"Run {self._run_id} has no result {key}.")
        return self.results[key]

    async def wait_for_graph(self) -> tuple[InputCatalog, TaskGraph]:
        return await asyncio.shield(self._preparation)

    async def attach_channel(self, response: web.StreamResponse) -> None:
        """Report the run's state in one write, which every later report follows."""
        if self._is_closed:
            return
        self.response = response
        reports: list[messages.Report] = [*self._completions.values()]
        if self._arrived_chunks:
            reports.append(messages.ChunksArrived(tuple(self._arrived_chunks)))
        task_keys = tuple(self._running_keys.union(self._completions))
        await self._write_reports(*reports, messages.WorkerReady(self._resources.thread_count, task_keys))

    def handle_command(self, command: messages.Message, arrays: Arrays) -> None:
        """Call this after ``wait_for_graph``."""
        match command:
            case messages.RunTask(key, holders):
                self._completions.pop(key, None)
                self._running_keys.add(key)
                self._start_background_task(self._execute_task(self._graph.tasks[key], holders))
            case messages.TaskResult(key):
                self._add_copy(key, arrays)
            case messages.ReleaseResult(key):
                self._completions.pop(key, None)
                self.results.pop(key, None)
                if key in self._fetches:
                    self._released_fetch_keys.add(key)
            case messages.PrefetchBase(key):
                for chunk in list_task_chunks(self._open_chunks.catalog, self._graph.tasks[key]):
                    if chunk.input_index < 0:
                        self._open_chunks.request_chunk(chunk)

    def close(self) -> None:
        def close_pools() -> None:
            self._light_threads.shutdown(wait=False, cancel_futures=True)
            self._threads.shutdown(cancel_futures=True)
            self._processes.close()

        self._is_closed, self.response = True, None
        for task in (*self._background_tasks, *self._fetches.values()):
            task.cancel()
        self.results.clear()
        self._cleanup.close()
        self._processes.stop_processes()
        threading.Thread(target=close_pools, daemon=True).start()

    async def _prepare_run(self, document: str, memory_bytes: int) -> tuple[InputCatalog, TaskGraph]:
        catalog, self._graph = await asyncio.to_thread(_build_graph, document)
        uses_files = await asyncio.to_thread(
            needs_result_files, catalog.plan, catalog.rank_factor, memory_bytes
        )
        self.spiller = ResultSpiller(
            self._resources.spill_directory, self._resources.storage.spill_pool, uses_files
        )
        await asyncio.wait([asyncio.wrap_future(self._job_transfer)])
        self._object_ids = [stored_object.object_id for stored_object in catalog.objects.values()]
        self._open_chunks = OpenChunks(
            catalog, self._resources.storage, self._resources.spill_directory, memory_bytes
        )
        self._cleanup.callback(self._open_chunks.close)
        if catalog.pending_indices and not self._is_closed:
            self._start_background_task(self._report_arrivals(catalog))
        if uses_files and not self._is_closed:
            self._start_background_task(self._retry_spills())
        return catalog, self._graph

    async def _retry_spills(self) -> None:
        while True:
            await asyncio.sleep(_SPILL_RETRY_INTERVAL_SECONDS)
            await self.spiller.retry_writes(self.results)

    async def _report_arrivals(self, catalog: InputCatalog) -> None:
        input_indices = {catalog.objects[index].object_id: index for index in catalog.pending_indices}
        async with aclosing(self._resources.storage.watch_local_chunks(input_indices.keys())) as batches:
            async for batch in batches:
                chunks = tuple(ChunkReference(input_indices[object_id], index) for object_id, index in batch)
                self._arrived_chunks += chunks
                await self._write_reports(messages.ChunksArrived(chunks))

    async def _send_keepalives(self) -> None:
        while True:
            await asyncio.sleep(channel.KEEPALIVE_INTERVAL_SECONDS)
            await self._write_reports(messages.Keepalive())

    def _start_background_task(self, coroutine: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def _write_reports(self, *reports: messages.Report) -> None:
        """One write, so that concurrent messages cannot interleave."""
        parts: list[bytes | memoryview] = []
        for report in reports:
            inline_result = None
            if isinstance(report, messages.TaskCompleted) and (report.size or 0) <= MAX_INLINE_BYTES:
                inline_result = self.results[report.key]
            parts += channel.encode_message(report, inline_result)
        if self.response is not None:
            with suppress(ConnectionError):
                await self.response.write(b"".join(parts))

    async def _execute_task(self, task: Task, holders: dict[str, str]) -> None:
        report: messages.Report
        memory_bytes = self._compute_reservation_bytes(task)
        if task.prefetches_results:
            self._start_fetches(holders)
        try:
            compute_result = partial(self._compute_result, task, holders)
            if is_light_task(task):
                result, seconds = await asyncio.wrap_future(self._light_threads.submit(compute_result))
            else:
                async with self._resources.task_memory.reserve_bytes(self._run_id, memory_bytes):
                    result, seconds = await asyncio.wrap_future(self._threads.submit(compute_result))
        except MemoryError:
            message = f"Task {task.key} ran out of memory."
            report = messages.TaskFailed(task.key, None, message, "insufficient_memory")
        except Exception as error:
            if not isinstance(error, FedmergeError):
                logger.exception("Task %s failed", task.key)
            holder = error.holder if isinstance(error, ResultUnavailableError) else None
            report = messages.TaskFailed(
                task.key,
                holder,
                f"{type(error).__name__}: {error}",
                error.code if isinstance(error, FedmergeError) else None,
            )
            if isinstance(error, FedmergeError) and error.code in ("merge_overflow", ALL_REJECTED_CODE):
                # Tasks are deterministic, so every other node would fail in the same way.
                report = messages.JobRefused(error.code, error.message)
        else:
            self.results[task.key] = result
            completion = self._completions[task.key] = _describe_completion(task.key, result, seconds)
            report = replace(completion, copied_keys=tuple(holders.keys() & self.results.keys()))
        self._running_keys.discard(task.key)
        await self._write_reports(report)

    def _compute_reservation_bytes(self, task: Task) -> int:
        """Scale the estimate, so that concurrent tasks share the budget minus the unspilled results."""
        capacity_bytes = self._resources.task_memory.capacity_bytes
        remaining_bytes = max(capacity_bytes - self.spiller.unspilled_byte_count, 1)
        task_bytes = task.memory_bytes * self._open_chunks.catalog.rank_factor
        return int(task_bytes * capacity_bytes / remaining_bytes)

    def _compute_result(self, task: Task, holders: dict[str, str]) -> tuple[Arrays, float]:
        """A task without reads or memory only selects or stacks results, so it runs here, without copies."""

        read_results: dict[int, Arrays] = {}  # By id.

        def get_result(key: str) -> Arrays:
            if (result := self.results.get(key)) is None:
                self._check_open()
                fetch = self._wait_for_fetch(key, holders)
                result = asyncio.run_coroutine_threadsafe(fetch, self._loop).result()
            read_results[id(result)] = result
            return result

        def run_in_process() -> Arrays:
            open_batch = ChunkPrefetcher(self._open_chunks, task).open_batch
            return self._processes.run_task(task.key, open_batch, get_result)

        def run_task() -> Arrays:
            if not (task.reads or task.memory_bytes):
                return run_with_default_floats(task.function, ResultContext(get_result))
            try:
                return run_in_process()
            except FedmergeError as error:
                if error.code not in ("chunk_unavailable", "merge_crashed"):  # A media error is a SIGBUS.
                    raise
                self._check_open()
                logger.warning("Task %s is repeated with verified inputs: %s", task.key, error)
                self._open_chunks.invalidate_chunks(
                    list_task_chunks(self._open_chunks.catalog, task, include_unlikely=True)
                )
                return run_in_process()

        start_time = time.perf_counter()
        try:
            result = run_task()
        finally:  # A changed file can also cause an error that would refuse the job.
            verify_arrays(read_results.values())
        if self.spiller.is_enabled:  # The thread waits, which bounds the results that are not written yet.
            self._check_open()
            result = asyncio.run_coroutine_threadsafe(self.spiller.spill_result(result), self._loop).result()
        return result, time.perf_counter() - start_time

    def _check_open(self) -> None:
        if self._is_closed:
            raise UnavailableError("run_closed", f"Run {self._run_id} has ended.")

    async def _wait_for_fetch(self, key: str, holders: dict[str, str]) -> Arrays:
        """A task that reads one remote result usually reads all of ``holders``, so all are fetched."""
        self._check_open()
        if key in self.results:
            return self.results[key]
        self._start_fetches(holders)
        return await self._fetches[key]

    def _start_fetches(self, holders: dict[str, str]) -> None:
        for other_key in holders.keys() - self._fetches.keys():
            if other_key not in self.results:
                fetch = asyncio.create_task(self._fetch_result(other_key, holders[other_key]))
                fetch.add_done_callback(
                    lambda task: task.cancelled() or task.exception()
                )  # It may be unread.
                self._fetches[other_key] = fetch

    async def _fetch_result(self, key: str, holder: str) -> Arrays:
        try:
            fetch = partial(self._resources.fetch_result, self._run_id, holder, key)
            result = await self.spiller.fetch_result(fetch)
            if key not in self._released_fetch_keys:
                self._add_copy(key, result)
            return result
        finally:
            self._released_fetch_keys.discard(key)
            del self._fetches[key]

    def _add_copy(self, key: str, result: Arrays) -> None:
        """A successor of the coordinator also uses the results that this worker only received."""
        self.results[key] = result
        if key not in self._running_keys:
            self._completions[key] = _describe_completion(key, result, seconds=0.0)
