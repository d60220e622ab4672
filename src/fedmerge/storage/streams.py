"""Moving chunk bytes between buffers and HTTP bodies."""

import asyncio
from collections.abc import AsyncIterator

import numpy as np

from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.relay.bodies import ByteStream, HttpBody, read_into

# TLS encrypts a whole write on the event loop, so larger pieces would delay other requests.
PIECE_BYTES = 512 * 1024
_PIECES_PER_ITERATION = 8


class StreamScheduler:
    """Lets its streams move a few pieces per iteration of the event loop, in turn.

    Otherwise an iteration would move megabytes for every stream, and with hundreds of streams take so long
    that heartbeats and TLS handshakes time out. A stream holds no turn while it waits for its socket.
    """

    def __init__(self, stall_timeout_seconds: float) -> None:
        self._stall_timeout_seconds = stall_timeout_seconds
        self._turns = asyncio.Semaphore(_PIECES_PER_ITERATION)

    async def read_payload(self, stream: ByteStream, size: int, label: str) -> memoryview:
        """Read exactly ``size`` bytes into a read-only buffer. A slow stream is fine; a silent one fails."""
        buffer = np.empty(size, np.uint8).data  # Unlike a bytearray, it is not filled with zeros first.
        offset = 0
        while offset < size:
            if offset >= PIECE_BYTES and not (isinstance(stream, HttpBody) and stream.is_relayed):
                await self.wait_for_turn()
            try:
                async with asyncio.timeout(self._stall_timeout_seconds):
                    byte_count = await read_into(stream, buffer[offset:], PIECE_BYTES)
            except TimeoutError:
                raise UnavailableError(
                    "stream_stalled",
                    f"{label} stalled for {self._stall_timeout_seconds} s after {offset} of {size} bytes.",
                ) from None
            if not byte_count:
                raise InvalidInputError(
                    "truncated_chunk", f"{label} ends after {offset} bytes, expected {size}."
                )
            offset += byte_count
        return buffer.toreadonly()

    async def iterate_pieces(self, *buffers: memoryview) -> AsyncIterator[memoryview]:
        for buffer in buffers:
            for offset in range(0, len(buffer), PIECE_BYTES):
                if len(buffer) >= PIECE_BYTES:
                    await self.wait_for_turn()
                yield buffer[offset : offset + PIECE_BYTES]

    async def wait_for_turn(self) -> None:
        async with self._turns:
            await asyncio.sleep(0)
