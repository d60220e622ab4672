"""HTTP bodies that move between a relay and their buffers without the copies of aiohttp."""

import asyncio
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Protocol

from aiohttp import ClientResponse, Payload, web
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from fedmerge.relay.transport import MIN_THREADED_BYTES, RelayedTransport

_PLACEHOLDER = bytes(2**20)


class ByteStream(Protocol):
    async def read(self, n: int, /) -> bytes:
        """Return up to ``n`` bytes, and no bytes at the end of the stream."""


async def read_into(stream: ByteStream, buffer: memoryview, max_copied_bytes: int) -> int:
    """Fill the start of ``buffer``, and return the byte count, which is 0 at the end of the stream."""
    if isinstance(stream, HttpBody) and (byte_count := await stream.receive_directly(buffer)):
        return byte_count
    piece = await stream.read(min(len(buffer), max_copied_bytes))
    buffer[: len(piece)] = piece
    return len(piece)


class HttpBody:
    def __init__(self, message: web.Request | ClientResponse) -> None:
        self._content = message.content
        self._size = message.content_length or 0  # A chunked body has framing between its bytes.
        self._transport: asyncio.Transport | None
        if isinstance(message, ClientResponse):
            self._transport = message.connection.transport if message.connection else None
        else:
            self._transport = message.transport

    @property
    def is_relayed(self) -> bool:
        return self._size > 0 and isinstance(self._transport, RelayedTransport)

    async def read(self, n: int, /) -> bytes:
        return await self._content.read(n)

    async def readexactly(self, n: int, /) -> bytes:
        return await self._content.readexactly(n)

    async def receive_directly(self, buffer: memoryview) -> int:
        """Fill the start of ``buffer``, and return the byte count. After 0, the caller uses ``read``.

        aiohttp's parser gets as many placeholder bytes, so it finds the end of the body as usual.
        """
        content, transport = self._content, self._transport
        if not (self._size and isinstance(transport, RelayedTransport)):
            return 0
        if piece := content.read_nowait(len(buffer)):
            buffer[: len(piece)] = piece
            return len(piece)
        buffer = buffer[: self._size - content.total_bytes]
        if len(buffer) < MIN_THREADED_BYTES or not transport.is_reading():
            return 0
        with transport.bypass_protocol():
            byte_count = await transport.receive_into(buffer)
            for offset in range(0, byte_count, len(_PLACEHOLDER)):
                transport.get_protocol().data_received(_PLACEHOLDER[: byte_count - offset])
                await content.read(len(_PLACEHOLDER))
        return byte_count


async def _iterate_buffers(*buffers: memoryview) -> AsyncIterator[memoryview]:
    for buffer in buffers:
        yield buffer


class BulkPayload(Payload):
    """A request's body. ``iterate_pieces`` splits ``buffers`` if the event loop has to encrypt them."""

    _autoclose = True

    def __init__(
        self,
        buffers: Sequence[memoryview],
        iterate_pieces: Callable[..., AsyncIterator[memoryview]] = _iterate_buffers,
    ) -> None:
        super().__init__(buffers)
        self._size = sum(map(len, buffers))
        self._iterate_pieces = iterate_pieces
        self._sent_byte_count = 0
        self._transport: RelayedTransport | None = None

    @property
    def sent_byte_count(self) -> int:
        return self._sent_byte_count + (self._transport.sent_byte_count if self._transport else 0)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return b"".join(self._value).decode(encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        assert isinstance(writer, StreamWriter)
        if not isinstance(transport := writer.transport, RelayedTransport):
            async for piece in self._iterate_pieces(*self._value):
                self._sent_byte_count += len(piece)
                await writer.write(piece)
            return
        self._sent_byte_count, self._transport = -transport.sent_byte_count, transport
        try:
            for buffer in self._value:
                await writer.write(buffer)
        finally:
            self._sent_byte_count, self._transport = self.sent_byte_count, None
