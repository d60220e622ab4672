"""Runs the tasks that a coordinator sends, and serves their results to other workers."""

import asyncio
import ctypes
import gc
import logging
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from aiohttp import ClientError, StreamReader, web

from fedmerge.errors import FedmergeError, NotFoundError, UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.graph import Arrays, Rows, Task, TaskGraph
from fedmerge.merge.parallel import TaskPool
from fedmerge.node.capacity import TASK_MEMORY_FRACTION
from fedmerge.node.executor import channel, messages
from fedmerge.node.executor.inputs import OpenChunks, TensorReader
from fedmerge.node.executor.job import InputCatalog, JobDocument
from fedmerge.node.executor.scheduler import MAX_INLINE_BYTES
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.service import StorageService
from fedmerge.system import get_memory_limit

logger = logging.getLogger(__name__)

_COORDINATOR_TIMEOUT_SECONDS = 20.0
_RELEASE_DELAY_SECONDS = 10.0  # Until the publication and the first downloads are over.


class ResultUnavailableError(UnavailableError):
    def __init__(self, holder: str, key: str, cause: object) -> None:
        super().__init__("result_unavailable", f"Node {holder} did not return the result of {key}: {cause}")
        self.holder = holder


@dataclass(frozen=True)
class _Context:
    read_tensor: Callable[..., Array]
    get_result: Callable[[str], Arrays]


class Worker:
    def __init__(
        self,
        membership: Membership,
        peers: PeerClient,
        storage: StorageService,
        thread_count: int,
        spill_directory: Path,
    ) -> None:
        self._membership = membership
        self._peers = peers
        self._storage = storage
        self._spill_directory = spill_directory
        self._thread_count = thread_count
        self.task_memory = MemoryBudget(
            int(get_memory_limit() * TASK_MEMORY_FRACTION), None, shared_fraction=1
        )
        self._runs: dict[str, _Run] = {}
        self._preparations: dict[str, asyncio.Task[tuple[InputCatalog, TaskGraph]]] = {}
        self._command_streams: set[StreamReader] = set()

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(channel.CHANNEL_PATH, self._handle_channel)
        internal_app.router.add_get(channel.RESULT_PATH, self._handle_result)
        internal_app.router.add_post(channel.STORE_PATH, self._handle_store)

    def close_channels(self) -> None:
        for stream in self._command_streams:
            stream.set_exception(EOFError("The node is stopping."))

    async def prepare_job(
        self, run_id: str, get_document: Callable[[], JobDocument]
    ) -> tuple[InputCatalog, TaskGraph]:
        """Build the run's graph once for this worker and, on its own node, the coordinator."""

        def build_graph() -> tuple[InputCatalog, TaskGraph]:
            catalog = InputCatalog(get_document())
            return catalog, build_task_graph(catalog.plan)

        if run_id not in self._preparations:
            self._preparations[run_id] = asyncio.create_task(asyncio.to_thread(build_graph))
        return await asyncio.shield(self._preparations[run_id])

    def release_job(self, run_id: str) -> None:
        self._preparations.pop(run_id, None)

    async def fetch_result(self, run_id: str, holder: str, key: str) -> Arrays:
        try:
            if holder == self._membership.local_node.name:
                return self._get_local_result(run_id, key)
            node = self._membership.get_node(holder)
            if node is None:
                raise ResultUnavailableError(holder, key, "it is not in this node's view")
            path = channel.RESULT_PATH.format(run_id=run_id)
            async with self._peers.request(node, "GET", path, params={"key": key}) as response:
                return (await channel.read_message(response.content))[1]
        except (FedmergeError, EOFError) as error:
            raise ResultUnavailableError(holder, key, error) from error

    def _get_local_result(self, run_id: str, key: str) -> Arrays:
        try:
            return self._runs[run_id].results[key]
        except KeyError:
            raise NotFoundError("result_not_found", f"Run {run_id} has no result {key}.") from None

    async def _handle_result(self, request: web.Request) -> web.StreamResponse:
        key = request.query["key"]
        arrays = self._get_local_result(request.match_info["run_id"], key)
        response = web.StreamResponse()
        with suppress(ConnectionError):
            await response.prepare(request)
            for part in channel.encode_message(messages.TaskResult(key), arrays):
                await response.write(part)
        return response

    async def _handle_store(self, request: web.Request) -> web.Response:
        command, run_id = (
            messages.StoreChunk.decode_stored(await request.text()),
            request.match_info["run_id"],
        )
        sources = {item.key: item.holder for item in command.ranges}
        fetches = (self.fetch_result(run_id, holder, key) for key, holder in sources.items())
        results = dict(zip(sources, await asyncio.gather(*fetches), strict=True))
        parts = [
            get_array_bytes(results[item.key][item.name])[item.start : item.stop] for item in command.ranges
        ]
        holders = await self._storage.store_chunk(command.header, parts, command.position)
        return web.json_response(text=messages.ChunkStored(holders=holders).model_dump_json())

    async def _handle_channel(self, request: web.Request) -> web.StreamResponse:
        """A run's results live exactly as long as this request."""
        run_id = request.match_info["run_id"]
        response = web.StreamResponse()
        with suppress(EOFError, ConnectionError, ClientError, TimeoutError):
            command, _ = await _read_command(request.content)
            assert isinstance(command, messages.StartJob)
            try:
                catalog, graph = await self.prepare_job(
                    run_id, partial(JobDocument.decode_stored, command.document)
                )
            finally:
                self.release_job(run_id)
            await response.prepare(request)
            run = self._runs[run_id] = _Run(
                self,
                run_id,
                graph,
                OpenChunks(catalog, self._storage, self._spill_directory),
                self._thread_count,
                response,
            )
            self._command_streams.add(request.content)
            try:
                await run.send_message(messages.WorkerReady(self._thread_count))
                while True:
                    run.handle_command(*await _read_command(request.content))
            finally:
                self._command_streams.remove(request.content)
                del self._runs[run_id]
                run.close()
                asyncio.get_running_loop().call_later(_RELEASE_DELAY_SECONDS, _start_memory_release)
        return response


def _start_memory_release() -> None:
    """Return a merge's freed arrays to the system. glibc keeps them in the arenas of threads that ended."""
    gc.collect()
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        threading.Thread(target=trim_heap, args=(0,), daemon=True).start()


async def _read_command(stream: StreamReader) -> tuple[messages.Message, Arrays]:
    async with asyncio.timeout(_COORDINATOR_TIMEOUT_SECONDS):
        return await channel.read_message(stream)


class _Run:
    """One job on one worker."""

    def __init__(
        self,
        worker: Worker,
        run_id: str,
        graph: TaskGraph,
        open_chunks: OpenChunks,
        thread_count: int,
        response: web.StreamResponse,
    ) -> None:
        self.results: dict[str, Arrays] = {}
        self._worker = worker
        self._run_id = run_id
        self._graph = graph
        self._open_chunks = open_chunks
        self._response = response
        self._loop = asyncio.get_running_loop()
        # The extra thread computes while another waits for the network.
        self._pool = TaskPool(thread_count, extra_task_count=1)
        self._executions: set[asyncio.Task[None]] = set()
        self._fetches: dict[str, asyncio.Task[Arrays]] = {}
        self._is_closed = False

    def handle_command(self, command: messages.Message, arrays: Arrays) -> None:
        match command:
            case messages.RunTask(key, holders):
                execution = asyncio.create_task(self._execute_task(self._graph.tasks[key], holders))
                self._executions.add(execution)
                execution.add_done_callback(self._executions.discard)
            case messages.TaskResult(key):
                self.results[key] = arrays
            case messages.ReleaseResult(key):
                self.results.pop(key, None)

    async def send_message(self, report: messages.Report, arrays: Arrays | None = None) -> None:
        # One write per message, so that concurrent messages cannot interleave.
        await self._response.write(b"".join(channel.encode_message(report, arrays)))

    def close(self) -> None:
        self._is_closed = True
        for task in (*self._executions, *self._fetches.values()):
            task.cancel()
        self._pool.shutdown(wait=False)
        self.results.clear()
        self._open_chunks.close()

    async def _execute_task(self, task: Task, holders: dict[str, str]) -> None:
        report: messages.Report
        inline_result = None
        try:
            async with self._worker.task_memory.reserve_bytes(self._run_id, task.memory_bytes):
                result, seconds = await asyncio.wrap_future(
                    self._pool.submit(self._compute_result, task, holders)
                )
        except MemoryError:
            report = messages.JobRefused("insufficient_memory", f"Task {task.key} ran out of memory.")
        except Exception as error:
            if not isinstance(error, FedmergeError):
                logger.exception("Task %s failed", task.key)
            holder = error.holder if isinstance(error, ResultUnavailableError) else None
            report = messages.TaskFailed(task.key, holder, f"{type(error).__name__}: {error}")
            if isinstance(error, FedmergeError) and error.code == "merge_overflow":
                # Tasks are deterministic, so every other node would fail in the same way.
                report = messages.JobRefused(error.code, error.message)
        else:
            self.results[task.key] = result
            size = sum(array.nbytes for array in result.values()) if result else None
            inline_result = result if size is None or size <= MAX_INLINE_BYTES else None
            report = messages.TaskCompleted(task.key, size, seconds)
        with suppress(ConnectionError):
            await self.send_message(report, inline_result)

    def _compute_result(self, task: Task, holders: dict[str, str]) -> tuple[Arrays, float]:
        reader = TensorReader(self._open_chunks, task)

        def read_tensor(input_index: int, key: str, rows: Rows = None) -> Array:
            self._check_open()
            return reader.read_tensor(input_index, key, rows)

        def get_result(key: str) -> Arrays:
            if (result := self.results.get(key)) is not None:
                return result
            self._check_open()
            return asyncio.run_coroutine_threadsafe(
                self._wait_for_fetch(key, holders[key]), self._loop
            ).result()

        start_time = time.perf_counter()
        try:
            result = reader.detach_result(task.function(_Context(read_tensor, get_result)))
        finally:  # Also after an error: an overflow from corrupt bytes must not reject a member's upload.
            reader.verify_reads()
        return result, time.perf_counter() - start_time

    def _check_open(self) -> None:
        if self._is_closed:
            raise UnavailableError("run_closed", f"Run {self._run_id} has ended.")

    async def _wait_for_fetch(self, key: str, holder: str) -> Arrays:
        if key in self.results:
            return self.results[key]
        if key not in self._fetches:
            self._fetches[key] = asyncio.create_task(self._fetch_result(key, holder))
        return await self._fetches[key]

    async def _fetch_result(self, key: str, holder: str) -> Arrays:
        try:
            result = self.results[key] = await self._worker.fetch_result(self._run_id, holder, key)
            return result
        finally:
            del self._fetches[key]
