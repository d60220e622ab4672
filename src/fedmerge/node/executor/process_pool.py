"""The node's side of ``task_process.py``: it starts the processes, and answers their requests."""

import logging
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import numpy as np

from fedmerge.errors import UnavailableError
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor.inputs import MemoryChunkFile
from fedmerge.node.executor.job import ChunkReference
from fedmerge.node.executor.process_connection import (
    ChunkRequest,
    FileContent,
    ResultRequest,
    TaskOutcome,
    receive_object,
    send_object,
)
from fedmerge.storage.replica_file import ChunkFile

logger = logging.getLogger(__name__)

ChunkOpener = Callable[[ChunkReference], dict[ChunkReference, ChunkFile | memoryview]]

_FORK_TIMEOUT_SECONDS = 30.0
_SERVER_START_TIMEOUT_SECONDS = 600.0  # With an empty cache, the fork server first compiles the kernels.
_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",  # Only one thread survives a fork.
    # glibc would return each temporary array to the kernel, and take a page fault for the next one.
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**26),
}


class ProcessCrashError(UnavailableError):
    def __init__(self, key: str) -> None:
        super().__init__("merge_crashed", f"The process of task {key} was killed, probably for its memory.")


def _request_fork(parent: socket.socket, argument: object) -> socket.socket:
    """Return the connection to a new child of the process at the other end of ``parent``."""
    connection, child_connection = socket.socketpair()
    with child_connection, suppress(ConnectionError):  # The first use of ``connection`` then fails.
        send_object(parent, argument, [child_connection.fileno()])
    return connection


class ForkServer:
    """Its methods do not wait for the server, so the event loop may call them."""

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._connection: socket.socket
        self._deadlines: list[float] = []  # Of the unacknowledged start and forks, in ascending order.

    def start(self) -> None:
        """Start the server unless it is running. Replace one that has missed a deadline."""
        if self._process is not None and self._has_missed_deadline():
            logger.warning("The fork server with pid %d timed out, and is replaced", self._process.pid)
            self._connection.close()
            self._process.kill()
            # A process in uninterruptible sleep does not exit at once.
            threading.Thread(target=self._process.wait, daemon=True).start()
            self._process = None
        if self._process is None or self._process.poll() is not None:
            self.close()
            self._connection, child_connection = socket.socketpair()
            self._deadlines = [time.monotonic() + _SERVER_START_TIMEOUT_SECONDS]
            with child_connection:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", f"{__package__}.task_process"],
                    stdin=child_connection.fileno(),
                    env=os.environ | _ENVIRONMENT,
                )

    def fork_job_process(self, core_count: int) -> tuple[socket.socket, float]:
        """Return the connection to the process, and the ``time.monotonic`` deadline of its fork."""
        self.start()
        deadline = max([time.monotonic() + _FORK_TIMEOUT_SECONDS, *self._deadlines])
        self._deadlines.append(deadline)
        return _request_fork(self._connection, core_count), deadline

    def close(self) -> None:
        self._deadlines.clear()
        if self._process is not None:
            self._connection.close()
            self._process.kill()
            self._process.wait()

    def _has_missed_deadline(self) -> bool:
        if self._deadlines:
            with suppress(BlockingIOError, ConnectionError):
                acknowledgements = self._connection.recv(len(self._deadlines), socket.MSG_DONTWAIT)
                del self._deadlines[: len(acknowledgements)]
        return bool(self._deadlines) and time.monotonic() >= self._deadlines[0]


class ProcessPool:
    """The task processes of one job. Up to ``core_count + 1`` threads may call ``run_task`` at once."""

    def __init__(self, server: ForkServer, core_count: int) -> None:
        self._job_connection, self._fork_deadline = server.fork_job_process(core_count)
        self._lock = threading.Lock()
        self._connections: list[socket.socket] = []
        self._idle_indices = list(range(core_count, -1, -1))
        self._processes: dict[int, socket.socket] = {}

    def send_job(self, document: str) -> None:
        """Send the ``JobDocument`` before any task. A large one blocks until the kernels are loaded."""
        with suppress(OSError), self._apply_timeout(self._job_connection):  # The first task then fails.
            send_object(self._job_connection, document)

    def run_task(
        self,
        key: str,
        open_chunks: ChunkOpener,
        get_result: Callable[[str], Arrays],
    ) -> Arrays:
        index = self._idle_indices.pop()
        try:
            connection = self._processes.pop(index, None) or self._start_process(index)
            try:
                result = _serve_requests(connection, key, open_chunks, get_result)
            except Exception as error:
                _disconnect_process(connection)
                raise ProcessCrashError(key) if isinstance(error, ConnectionError) else error from None
            if isinstance(result, Exception):
                _disconnect_process(connection)  # Corrupt input may have damaged its memory.
                raise result
            self._processes[index] = connection
            return result
        finally:
            self._idle_indices.append(index)

    def stop_processes(self) -> None:
        """End all processes at once, and so every call of ``run_task``."""
        _disconnect_process(self._job_connection)
        with self._lock:
            for connection in self._connections:
                _disconnect_process(connection)

    def close(self) -> None:
        """Call this once no thread uses the pool, or it could write to a reused file descriptor."""
        for connection in (self._job_connection, *self._connections):
            connection.close()

    def _start_process(self, index: int) -> socket.socket:
        with self._lock:
            connection = _request_fork(self._job_connection, index)
            self._connections.append(connection)
        try:
            with self._apply_timeout(connection):
                receive_object(connection)
        except (ConnectionError, TimeoutError):
            raise UnavailableError("merge_failed", "A task process did not start.") from None
        return connection

    @contextmanager
    def _apply_timeout(self, connection: socket.socket) -> Iterator[None]:
        """Limit the block's waits on ``connection``. After a ``TimeoutError``, later starts fail at once."""
        connection.settimeout(max(self._fork_deadline - time.monotonic(), _FORK_TIMEOUT_SECONDS))
        try:
            yield
        except TimeoutError:
            _disconnect_process(connection)
            _disconnect_process(self._job_connection)
            raise
        finally:
            connection.settimeout(None)


def _serve_requests(
    connection: socket.socket,
    key: str,
    open_chunks: ChunkOpener,
    get_result: Callable[[str], Arrays],
) -> Arrays | Exception:
    send_object(connection, key)
    while True:
        match receive_object(connection)[0]:
            case TaskOutcome(result):
                return result
            case ResultRequest(dependency):
                send_object(connection, get_result(dependency))
            case ChunkRequest(chunk):
                sources = open_chunks(chunk)
                contents = {
                    item: FileContent(source.checksums, isinstance(source, MemoryChunkFile))
                    if isinstance(source, ChunkFile)
                    else np.frombuffer(source, np.uint8)
                    for item, source in sources.items()
                }
                descriptors = [item.descriptor for item in sources.values() if isinstance(item, ChunkFile)]
                send_object(connection, contents, descriptors)


def _disconnect_process(connection: socket.socket) -> None:
    with suppress(OSError):  # macOS refuses this if the process has exited.
        connection.shutdown(socket.SHUT_RDWR)
