"""The node's end of a tunnel, which looks like a TLS transport to aiohttp.

The Unix socket is blocking, with a timeout. The event loop uses it with ``MSG_DONTWAIT``, and leaves a large
buffer to a thread, which moves it in one system call, and so without the GIL.
"""

import asyncio
import socket
import struct
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from typing import Any

MIN_THREADED_BYTES = 2**17

_THREAD_COUNT = 256  # They mostly wait for a link. Without an idle one, the event loop makes the call.
_CALL_TIMEOUT = struct.pack("ll", 0, 250_000)  # A timeval. The call then returns its partial byte count.
_MIN_READ_BYTES, _MAX_READ_BYTES = 2**15, 2**18
_MAX_BUFFERED_BYTES = 2**17
_MAX_SENT_BUFFER_COUNT = 64
_ZERO_LINGER = struct.pack("ii", 1, 0)

_SocketCall = Callable[[int], int]  # Takes flags, and returns a byte count.


class CopyThreads:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "relay-copy")
        self._call_count = 0

    def start_call(self, call: _SocketCall, byte_count: int, on_result: Callable[[int | None], None]) -> None:
        """``on_result`` runs on the event loop, possibly at once, with the result of ``_run_call``."""
        if byte_count < MIN_THREADED_BYTES or self._call_count >= _THREAD_COUNT:
            on_result(_run_call(call, socket.MSG_DONTWAIT))
            return
        loop = asyncio.get_running_loop()

        def finish_call(result: int | None) -> None:
            self._call_count -= 1
            on_result(result)

        self._call_count += 1
        self._executor.submit(
            lambda: loop.call_soon_threadsafe(finish_call, _run_call(call, socket.MSG_WAITALL))
        )


def _run_call(call: _SocketCall, flags: int) -> int | None:
    """Return 0 if the connection has ended, and None if no byte could be moved yet."""
    try:
        return call(flags)
    except BlockingIOError:
        return None
    except OSError:
        return 0


class RelayedTransport(asyncio.Transport):
    """It owns ``local``. ``extra["socket"]`` is the TCP socket, which the relay shares, so its options apply.

    As with a TLS transport, a written buffer must not change, and the end of either direction ends both.
    """

    def __init__(
        self,
        local: socket.socket,
        protocol: asyncio.Protocol,
        extra: dict[str, Any],
        threads: CopyThreads,
        on_close: Callable[[], None],
    ) -> None:
        super().__init__(extra)
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            local.setsockopt(socket.SOL_SOCKET, option, _CALL_TIMEOUT)
        self._local = local
        self._protocol = protocol
        self._threads = threads
        self._on_close = on_close
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[memoryview] = deque()
        self._unsent_byte_count = self.sent_byte_count = 0
        self._read_size = _MIN_READ_BYTES
        self._has_reader = self._has_writer = False  # Whether the event loop polls the socket.
        self._is_sending = self._is_receiving = False  # Whether a call is in progress.
        self._is_reading_paused = self._is_writing_paused = self._is_bypassed = False
        self._is_closing = self._is_ended = False
        protocol.connection_made(self)
        self._update_polling()

    def get_protocol(self) -> asyncio.Protocol:
        return self._protocol

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if not data or self._is_closing:
            return
        self._read_size = _MIN_READ_BYTES  # The next bytes probably start a message.
        self._unsent.append(memoryview(data).cast("B"))
        self._unsent_byte_count += len(self._unsent[-1])
        if len(self._unsent) == 1:
            self._start_send()
        if self._unsent_byte_count > _MAX_BUFFERED_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def get_write_buffer_size(self) -> int:
        return self._unsent_byte_count

    def pause_reading(self) -> None:
        self._is_reading_paused = True
        self._update_polling()

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        self._update_polling()

    def is_reading(self) -> bool:
        return not (self._is_reading_paused or self._is_closing)

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        self._is_closing = True
        self._update_polling()
        if not self._unsent:
            self._end_connection()

    def abort(self) -> None:
        """The relay still sends what it has, as the kernel does, unless ``SO_LINGER`` asks for a reset."""
        remote = self.get_extra_info("socket")
        with suppress(OSError):  # The connection has ended already.
            if remote.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, len(_ZERO_LINGER)) == _ZERO_LINGER:
                remote.shutdown(socket.SHUT_RDWR)
        self._end_connection()

    @contextmanager
    def bypass_protocol(self) -> Iterator[None]:
        """Within the block, only ``receive_into`` reads. An exception loses bytes, and so the connection."""
        self._is_bypassed = True
        self._update_polling()
        try:
            yield
        except BaseException:
            self.abort()
            raise
        finally:
            self._is_bypassed = False
            self._update_polling()

    async def receive_into(self, buffer: memoryview) -> int:
        """Return the number of bytes that arrive within the call's timeout, which can be 0."""
        result: asyncio.Future[int] = self._loop.create_future()

        def finish_receive(byte_count: int | None) -> None:
            self._is_receiving = False
            self._release_socket()
            if not result.cancelled():
                result.set_result(byte_count or 0)

        self._is_receiving = True
        self._threads.start_call(
            partial(self._local.recv_into, buffer, len(buffer)), len(buffer), finish_receive
        )
        return await result

    def _update_polling(self) -> None:
        must_read = self.is_reading() and not self._is_bypassed
        if must_read and not self._has_reader:
            self._loop.add_reader(self._local.fileno(), self._deliver_bytes)
        elif self._has_reader and not must_read:
            self._loop.remove_reader(self._local.fileno())
        must_write = bool(self._unsent) and not self._is_sending
        if must_write and not self._has_writer:
            self._loop.add_writer(self._local.fileno(), self._start_send)
        elif self._has_writer and not must_write:
            self._loop.remove_writer(self._local.fileno())
        if must_read > self._has_reader or must_write > self._has_writer:
            self._local.setblocking(True)  # libuv sets O_NONBLOCK on each descriptor that it starts to poll.
        self._has_reader, self._has_writer = must_read, must_write

    def _deliver_bytes(self) -> None:
        try:
            data = self._local.recv(self._read_size, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self._protocol.eof_received()
            self._end_connection()
            return
        if len(data) == self._read_size:
            self._read_size = min(2 * self._read_size, _MAX_READ_BYTES)
        try:
            self._protocol.data_received(data)
        except Exception:
            self.abort()
            raise

    def _start_send(self) -> None:
        self._is_sending = True
        buffers = list(islice(self._unsent, _MAX_SENT_BUFFER_COUNT))
        call = partial(self._local.sendmsg, buffers, ())
        self._threads.start_call(call, self._unsent_byte_count, self._finish_send)
        self._update_polling()

    def _finish_send(self, byte_count: int | None) -> None:
        self._is_sending = False
        if self._is_ended:
            self._release_socket()
            return
        self.sent_byte_count += byte_count or 0
        self._remove_unsent(byte_count or 0)
        if byte_count == 0 or (self._is_closing and not self._unsent):
            self._end_connection()
            return
        self._update_polling()
        if self._is_writing_paused and self._unsent_byte_count <= _MAX_BUFFERED_BYTES:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _remove_unsent(self, byte_count: int) -> None:
        self._unsent_byte_count -= byte_count
        while byte_count:
            buffer = self._unsent.popleft()
            if byte_count < len(buffer):
                self._unsent.appendleft(buffer[byte_count:])
            byte_count -= min(byte_count, len(buffer))

    def _end_connection(self) -> None:
        if self._is_ended:
            return
        self._is_closing = self._is_ended = True
        self._remove_unsent(self._unsent_byte_count)
        self._update_polling()
        self._local.shutdown(socket.SHUT_RDWR)  # Ends the threads' calls.
        self._release_socket()
        self._loop.call_soon(self._report_end)

    def _release_socket(self) -> None:
        """Not during a thread's call, which could otherwise use another file with the same descriptor."""
        if self._is_ended and not (self._is_sending or self._is_receiving):
            self._local.close()

    def _report_end(self) -> None:
        self._on_close()
        self._protocol.connection_lost(None)
