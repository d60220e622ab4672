"""Connects coordinators to this node's runs, and serves their results to other workers."""

import asyncio
import ctypes
import gc
import threading
from contextlib import suppress
from pathlib import Path

from aiohttp import ClientError, StreamReader, web

from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.view import Membership
from fedmerge.merge.graph import Arrays, TaskGraph
from fedmerge.node.capacity import compute_task_budget
from fedmerge.node.executor import channel, messages
from fedmerge.node.executor.job import InputCatalog
from fedmerge.node.executor.output_chunks import OutputChunks
from fedmerge.node.executor.process_pool import ForkServer
from fedmerge.node.executor.result_files import ResultSpiller, verify_results
from fedmerge.node.executor.worker_run import ResultUnavailableError, WorkerResources, WorkerRun
from fedmerge.relay.bodies import HttpBody
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.service import StorageService

_COORDINATOR_TIMEOUT_SECONDS = 20.0
# Above a lease's timeout, an election among slow voters, and the backoff of 2 minutes after lost nodes.
_SUCCESSOR_TIMEOUT_SECONDS = 180.0
_DETACHED_POLL_SECONDS = 0.1
_RELEASE_DELAY_SECONDS = 10.0  # Until the publication and the first downloads are over.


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
        self.fork_server = ForkServer()
        task_memory = MemoryBudget(self._get_task_memory_bytes(), None, shared_fraction=1)
        self._resources = WorkerResources(
            storage, thread_count, spill_directory, task_memory, self.fork_server, self.fetch_result
        )
        self.output_chunks = OutputChunks(membership, peers, storage, self._get_run)
        self._runs: dict[str, WorkerRun] = {}
        self._latest_attempts: dict[str, tuple[int, int]] = {}  # For each run.
        self._expirations: dict[str, asyncio.Task[None]] = {}  # For the runs without a channel.
        self._command_streams: set[StreamReader] = set()
        self._memory_release: asyncio.TimerHandle | None = None

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(channel.CHANNEL_PATH, self._handle_channel)
        internal_app.router.add_get(channel.RESULT_PATH, self._handle_result)
        self.output_chunks.add_routes(internal_app)

    def close_channels(self) -> None:
        for stream in self._command_streams:
            stream.set_exception(EOFError("the node is stopping"))
        for run_id in list(self._expirations):
            self._close_run(run_id)

    async def wait_for_graph(self, run_id: str) -> tuple[InputCatalog, TaskGraph, ResultSpiller]:
        """The coordinator uses the graph and the spiller of its own worker."""
        run = self._get_run(run_id)
        return *await run.wait_for_graph(), run.spiller

    async def fetch_result(self, run_id: str, holder: str, key: str) -> Arrays:
        try:
            if holder == self._membership.local_node.name:
                return await self._read_local_result(run_id, key)
            node = self._membership.get_node(holder)
            if node is None:
                raise ResultUnavailableError(holder, key, "it is not in this node's view")
            if self._peers.transfers.is_slow(holder):
                raise ResultUnavailableError(holder, key, "its link is slow")
            path = channel.RESULT_PATH.format(run_id=run_id)
            async with self._peers.request(
                node,
                "GET",
                path,
                params={"key": key},
                read_timeout_seconds=channel.READ_TIMEOUT_SECONDS,
                is_transfer=True,
            ) as response:
                return (await channel.read_message(HttpBody(response)))[1]
        except (FedmergeError, EOFError) as error:
            raise ResultUnavailableError(holder, key, error) from error

    def _get_run(self, run_id: str) -> WorkerRun:
        if run_id not in self._runs:
            raise UnavailableError("run_closed", f"Run {run_id} has ended.")
        return self._runs[run_id]

    async def _read_local_result(self, run_id: str, key: str) -> Arrays:
        """The verification also reads a result's files into the page cache, off the event loop."""
        await verify_results(result := self._get_run(run_id).get_result(key))
        return result

    async def _handle_result(self, request: web.Request) -> web.StreamResponse:
        if "name" in request.query:  # An earlier release requests a range, and then sends the chunk itself.
            raise web.HTTPNotFound
        key = request.query["key"]
        arrays = await self._read_local_result(request.match_info["run_id"], key)
        return await channel.send_message(request, messages.TaskResult(key), arrays)

    async def _handle_channel(self, request: web.Request) -> web.StreamResponse:
        """The end of the request's body ends the run. After a lost connection, it awaits a successor."""
        run_id, response, run = request.match_info["run_id"], web.StreamResponse(), None
        is_connection_lost = is_silent = False
        reason = "a later attempt has taken the merge over"
        self._command_streams.add(request.content)
        try:
            with channel.ChannelReader(request.content, _COORDINATOR_TIMEOUT_SECONDS) as reader:
                command, _ = await reader.read_message()
                assert isinstance(command, messages.StartJob)
                await response.prepare(request)
                if command.attempt >= self._latest_attempts.get(run_id, command.attempt):
                    run = self._open_run(run_id, command)
                    await _relay_commands(reader, run, response)
        except (ConnectionError, ClientError):
            is_connection_lost = True
        except EOFError as error:
            reason, is_silent = str(error), isinstance(error, channel.SilentChannelError)
        finally:
            self._command_streams.remove(request.content)
            if run is not None and run.response is response:
                run.response = None
                if is_connection_lost or is_silent:  # A destroyed machine closes no connection.
                    self._expirations[run_id] = asyncio.create_task(self._expire_run(run_id))
                else:
                    self._close_run(run_id)
        if not is_connection_lost:
            with suppress(ConnectionError):
                await response.prepare(request)
                await response.write(b"".join(channel.encode_message(messages.ChannelClosed(reason))))
                if request.content.exception():  # aiohttp would read the rest, and log that exception.
                    await response.write_eof()
                    request.protocol.force_close()
        return response

    def _open_run(self, run_id: str, command: messages.StartJob) -> WorkerRun:
        """Other runs without a channel end here, so that they take no memory from this one."""
        for other_id in self._expirations.keys() - {run_id}:
            self._close_run(other_id)
        if run_id in self._runs and not command.may_resume:
            self._close_run(run_id)
        if expiration := self._expirations.pop(run_id, None):
            expiration.cancel()
        if run_id not in self._runs:
            self._resources.task_memory.capacity_bytes = self._get_task_memory_bytes()
            self._runs[run_id] = WorkerRun(
                self._resources, run_id, command.document, self._membership.get_memory_share()
            )
        self._latest_attempts[run_id] = command.attempt
        return self._runs[run_id]

    def _get_task_memory_bytes(self) -> int:
        """The result changes when a node joins or leaves this node's machine."""
        return compute_task_budget(self._membership.get_memory_share())

    async def _expire_run(self, run_id: str) -> None:
        """No successor uses a worker with a slow link, whose tasks would keep that link saturated."""
        run, name = self._runs[run_id], self._membership.local_node.name
        with suppress(TimeoutError):
            async with asyncio.timeout(_SUCCESSOR_TIMEOUT_SECONDS):
                while not (run.has_deleted_input or self._membership.is_link_slow(name)):
                    await asyncio.sleep(_DETACHED_POLL_SECONDS)
        self._close_run(run_id)

    def _close_run(self, run_id: str) -> None:
        if expiration := self._expirations.pop(run_id, None):
            expiration.cancel()
        self._runs.pop(run_id).close()
        del self._latest_attempts[run_id]
        if self._memory_release is not None:  # A collection blocks the event loop, so runs share one.
            self._memory_release.cancel()
        loop = asyncio.get_running_loop()
        self._memory_release = loop.call_later(_RELEASE_DELAY_SECONDS, _start_memory_release)


def _start_memory_release() -> None:
    """Return a merge's freed arrays to the system. glibc keeps them in the arenas of threads that ended."""
    gc.collect()
    if trim_heap := getattr(ctypes.CDLL(None), "malloc_trim", None):
        threading.Thread(target=trim_heap, args=(0,), daemon=True).start()


async def _relay_commands(
    reader: channel.ChannelReader, run: WorkerRun, response: web.StreamResponse
) -> None:
    """Return once another channel has taken ``run`` over."""
    await run.attach_channel(response)
    while run.response is response:
        command, arrays = await reader.read_message()
        if not isinstance(command, messages.Keepalive):
            # Commands wait in the stream meanwhile, so that the slowest node does not delay the others.
            await run.wait_for_graph()
            if run.response is response:
                run.handle_command(command, arrays)
