"""The framing of a message on a stream: a length, a JSON header, and the bytes of the named arrays."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import suppress
from typing import Self

import numpy as np
from aiohttp import StreamReader, web
from pydantic import TypeAdapter

from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor.messages import ArrayTable, Message
from fedmerge.relay.bodies import HttpBody, read_into

# Increment the number in a release that changes a task's key or result. Nodes with different task graphs then
# refuse each other's channels, and a merge runs on the nodes of its coordinator's release.
CHANNEL_PATH = "/internal/task-graphs/4/merges/{run_id}"
RESULT_PATH = CHANNEL_PATH + "/result"
OUTPUT_PATH = CHANNEL_PATH + "/output"
KEEPALIVE_INTERVAL_SECONDS = 0.25
READ_TIMEOUT_SECONDS = 10.0
"""A worker sends keepalives, and serves results from memory. So a longer silence is a stalled connection."""
_LENGTH_BYTES = 4
_WRITE_BYTES = 2**20


_Header = tuple[Message, ArrayTable]
_HEADER_ADAPTER = TypeAdapter[_Header](_Header)


def describe_arrays(arrays: Arrays) -> ArrayTable:
    return tuple((name, array.dtype.name, array.shape) for name, array in arrays.items())


def encode_message(message: Message, arrays: Arrays | None = None) -> Iterator[bytes | memoryview]:
    """Yield the message in parts that are small enough not to block the event loop."""
    arrays = {name: np.asarray(array) for name, array in (arrays or {}).items()}
    text = _HEADER_ADAPTER.dump_json((message, describe_arrays(arrays)))
    yield len(text).to_bytes(_LENGTH_BYTES, "little") + text
    for array in arrays.values():
        data = get_array_bytes(array)
        for start in range(0, len(data), _WRITE_BYTES):
            yield data[start : start + _WRITE_BYTES]


async def send_message(request: web.Request, message: Message, arrays: Arrays) -> web.StreamResponse:
    """Answer with one message. Its declared length lets the peer receive the arrays without a copy."""
    parts, response = list(encode_message(message, arrays)), web.StreamResponse()
    response.content_length = sum(map(len, parts))
    with suppress(ConnectionError):
        await response.prepare(request)
        for part in parts:
            await response.write(part)
    return response


async def read_message(stream: StreamReader | HttpBody) -> tuple[Message, Arrays]:
    """Raise ``EOFError`` if the stream ends first."""
    length = int.from_bytes(await stream.readexactly(_LENGTH_BYTES), "little")
    message, table = _HEADER_ADAPTER.validate_json(await stream.readexactly(length))
    arrays = {}
    for name, dtype, shape in table:
        array = np.empty(math.prod(shape), dtype)
        remaining = array.view(np.uint8).data
        while remaining:
            if not (byte_count := await read_into(stream, remaining, _WRITE_BYTES)):
                raise EOFError(f"The stream ended within array {name!r}.")
            remaining = remaining[byte_count:]
        arrays[name] = array.reshape(shape)
    return message, arrays


class SilentChannelError(EOFError):
    """The peer has sent nothing for the reader's timeout."""


class ChannelReader:
    """Reads messages from a peer that sends keepalives. Every end of the stream is an ``EOFError``.

    Silence is counted in timer steps, so that a pause or an overload of this process is one step.
    """

    def __init__(self, stream: StreamReader, timeout_seconds: float) -> None:
        self._stream = stream
        self._timeout_seconds = timeout_seconds
        self._is_reading = False

    def __enter__(self) -> Self:
        self._watchdog = asyncio.create_task(self._detect_silence())
        return self

    def __exit__(self, *_: object) -> None:
        self._watchdog.cancel()

    async def read_message(self) -> tuple[Message, Arrays]:
        self._is_reading = True
        try:
            return await read_message(self._stream)
        except asyncio.IncompleteReadError:
            raise EOFError("the channel has ended") from None
        finally:
            self._is_reading = False

    async def _detect_silence(self) -> None:
        silent_seconds = 0.0
        while silent_seconds < self._timeout_seconds:
            byte_count = self._stream.total_bytes
            await asyncio.sleep(KEEPALIVE_INTERVAL_SECONDS)
            is_silent = self._is_reading and self._stream.total_bytes == byte_count
            silent_seconds = silent_seconds + KEEPALIVE_INTERVAL_SECONDS if is_silent else 0.0
        self._stream.set_exception(
            SilentChannelError(f"the channel was silent for {self._timeout_seconds:g} s")
        )
