"""Heartbeats on held requests, which replace health probes. See journal/design/waiting-members.md."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from aiohttp import web
from aiohttp.typedefs import Handler

from fedmerge.protocol.messages import HEARTBEATS_HEADER, DeferredResponse

# Below the 1 s of silence after which the SDK sends a health probe.
_INTERVAL_SECONDS = 0.75

_STREAM_KEY = web.RequestKey("heartbeat_stream", web.StreamResponse)


class HeartbeatSender:
    """One timer serves all requests. ``add_headers`` completes a response that is sent inside a stream."""

    def __init__(self, add_headers: Callable[[web.Request, web.StreamResponse], Awaitable[None]]) -> None:
        self._add_headers = add_headers
        self._requests: dict[int, web.Request] = {}  # By id, because a request compares as a mapping.
        self._timer: asyncio.Task[None] | None = None

    @web.middleware
    async def defer_response(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A heartbeat sends the status line, so the handler's response then ends the stream's body."""
        if HEARTBEATS_HEADER in request.headers:
            request[_SENDER_KEY] = self
        response = await handler(request)
        stream: web.StreamResponse | None = request.get(_STREAM_KEY)
        if stream is None:
            return response
        assert isinstance(response, web.Response)
        await self._add_headers(request, response)
        deferred = DeferredResponse(
            status=response.status, headers=dict(response.headers), body=response.text or ""
        )
        with suppress(ConnectionError):
            await stream.write_eof(deferred.model_dump_json().encode())
        return stream

    def add_request(self, request: web.Request) -> None:
        self._requests[id(request)] = request
        if self._timer is None or self._timer.done():
            self._timer = asyncio.create_task(self._send_heartbeats())

    def remove_request(self, request: web.Request) -> None:
        del self._requests[id(request)]

    async def _send_heartbeats(self) -> None:
        """No write suspends, because a request's heartbeats stay far below the send buffer's limit."""
        while self._requests:
            await asyncio.sleep(_INTERVAL_SECONDS)
            for request in list(self._requests.values()):
                with suppress(ConnectionError):
                    if _STREAM_KEY not in request:
                        headers = {HEARTBEATS_HEADER: "1", "Content-Type": "application/json"}
                        request[_STREAM_KEY] = web.StreamResponse(headers=headers)
                        await request[_STREAM_KEY].prepare(request)
                    await request[_STREAM_KEY].write(b"\n")


_SENDER_KEY = web.RequestKey("heartbeat_sender", HeartbeatSender)


@contextmanager
def send_heartbeats(request: web.Request) -> Iterator[None]:
    """Send heartbeats within the block, if ``request`` has ``HEARTBEATS_HEADER``."""
    if (sender := request.get(_SENDER_KEY)) is None:
        yield
        return
    sender.add_request(request)
    try:
        yield
    finally:
        sender.remove_request(request)
