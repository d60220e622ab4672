"""Streaming of request and response bodies in bounded memory."""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager
from functools import partial
from pathlib import Path

from aiohttp import web

from fedmerge.concurrency import run_computation
from fedmerge.errors import FedmergeError, InvalidInputError, LimitExceededError, UnavailableError
from fedmerge.formats.tensor_file import MAX_HEADER_BYTES, parse_header_size
from fedmerge.node.listener import limit_send_stall
from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS
from fedmerge.relay.bodies import HttpBody
from fedmerge.storage.directories import require_free_space
from fedmerge.storage.settings import StorageSettings

STALL_TIMEOUT_SECONDS = 30.0
_HEADER_PREFIX_BYTES = 9
_WRITE_BYTES = 2**20
_MAX_PIECE_COUNT = 1024  # Bounds the memory of a body that arrives in tiny pieces.
# A node whose replicas have reached the reserve still forwards smaller updates.
_RESERVED_DISK_BYTES = StorageSettings.reserved_disk_bytes // 2

IterateRange = Callable[[int, int], AsyncIterator[memoryview]]


class ChunkBody(HttpBody):
    """A ``ByteStream`` that refuses a body of more than ``size`` bytes before it returns the last piece."""

    def __init__(self, request: web.Request, size: int) -> None:
        super().__init__(request)
        self._max_size = size
        self._offset = 0

    async def read(self, n: int, /) -> bytes:
        piece = await super().read(n)
        self._offset += len(piece)
        if self._offset >= self._max_size and await super().read(1):
            raise InvalidInputError(
                "invalid_chunk", f"The chunk has {self._max_size} bytes; the body has more."
            )
        return piece


async def iterate_body(
    request: web.Request, max_bytes: int, stall_timeout_seconds: float = STALL_TIMEOUT_SECONDS
) -> AsyncIterator[bytes]:
    """Yield the body. One that declares more than ``max_bytes`` is refused before it is read."""
    size = 0
    while max(size, request.content_length or 0) <= max_bytes:
        try:
            async with asyncio.timeout(stall_timeout_seconds):
                piece = await request.content.readany()
        except TimeoutError:
            raise UnavailableError(
                "request_stalled", f"No byte arrived for {stall_timeout_seconds:g} s."
            ) from None
        except (ConnectionError, web.RequestPayloadError) as error:
            raise InvalidInputError("incomplete_body", f"The request body is incomplete: {error}") from None
        if not piece:
            return
        size += len(piece)
        if size <= max_bytes:
            yield piece
    raise LimitExceededError("body_too_large", f"The request body is above the limit of {max_bytes} bytes.")


@asynccontextmanager
async def spool_tensor_file(
    request: web.Request, directory: Path, max_bytes: int, max_header_bytes: int = MAX_HEADER_BYTES
) -> AsyncIterator[Path]:
    """Write a safetensors body to a temporary file. Any other body is refused after its first bytes."""

    def write_pieces(pieces: list[bytes]) -> None:
        require_free_space(directory, sum(map(len, pieces)), _RESERVED_DISK_BYTES)
        file.writelines(pieces)

    with ExitStack() as resources:
        try:
            temporary_directory = resources.enter_context(
                tempfile.TemporaryDirectory(dir=directory, ignore_cleanup_errors=True)
            )
            path, prefix = Path(temporary_directory) / "body", b""
            with path.open("wb") as file:
                pieces: list[bytes] = []
                buffered_bytes = 0
                async for piece in iterate_body(request, max_bytes, UPLOAD_STALL_TIMEOUT_SECONDS):
                    prefix += piece[: _HEADER_PREFIX_BYTES - len(prefix)]
                    if len(prefix) == _HEADER_PREFIX_BYTES:
                        parse_header_size(prefix, "The request body", max_header_bytes)
                    pieces.append(piece)
                    buffered_bytes += len(piece)
                    if buffered_bytes >= _WRITE_BYTES or len(pieces) >= _MAX_PIECE_COUNT:
                        await asyncio.to_thread(write_pieces, pieces)
                        pieces, buffered_bytes = [], 0
                await run_computation(partial(write_pieces, pieces), buffered_bytes)
        except OSError as error:
            raise UnavailableError(
                "disk_full", f"Writing the request body failed: {error.strerror}.", 5
            ) from error
        yield path


async def send_file(
    request: web.Request, size: int, etag: str, iterate_range: IterateRange
) -> web.StreamResponse:
    """Answer with an immutable file of ``size`` bytes, or with the one range that the request names."""
    # With another validator in If-Range, the client's earlier bytes are those of another file.
    is_partial = "Range" in request.headers and request.headers.get("If-Range") in (None, f'"{etag}"')
    try:
        start, stop, _ = (request.http_range if is_partial else slice(None)).indices(size)
    except ValueError:
        start = stop = 0
    if start >= stop:
        raise web.HTTPRequestRangeNotSatisfiable(headers={"Content-Range": f"bytes */{size}"})
    response = web.StreamResponse(
        headers={"Accept-Ranges": "bytes", "Content-Type": "application/octet-stream"}
    )
    response.content_length, response.etag = stop - start, etag
    if is_partial:
        response.set_status(206)
        response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
    try:
        # A write waits until megabytes of the socket's buffer are free, so only the kernel sees progress.
        with limit_send_stall(request, STALL_TIMEOUT_SECONDS):
            async for piece in iterate_range(start, stop):
                await response.prepare(request)  # Only now, so that an unavailable first chunk gets a 503.
                for offset in range(0, len(piece), _WRITE_BYTES):
                    await response.write(piece[offset : offset + _WRITE_BYTES])
    except (FedmergeError, ConnectionError, TimeoutError):
        if not response.prepared:
            raise
        if request.transport is not None:  # The status is sent. A short body tells the client to resume.
            request.transport.abort()
    return response
