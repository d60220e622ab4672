"""Requests between nodes, over mutual TLS. A ``FedmergeError`` of a handler is raised again in the caller."""

import asyncio
import logging
import ssl
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, nullcontext
from typing import Any

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.connector import RelayedConnector, ResettingConnector
from fedmerge.membership.disk_errors import convert_disk_error
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.transfers import Transfer, TransferTracker
from fedmerge.relay.bodies import BulkPayload
from fedmerge.relay.pool import RelayPool

logger = logging.getLogger(__name__)

_CONNECT_TIMEOUT_SECONDS = 5.0
_READ_BUFFER_BYTES = 2**20
_TRANSFER_ABORT_SECONDS = 0.5
_ERROR_TYPE_HEADER = "Fedmerge-Error-Type"
_ERROR_TYPES = {error_type.__name__: error_type for error_type in FedmergeError.__subclasses__()}


class PeerUnreachableError(UnavailableError):
    """No complete response arrived. The peer may or may not have handled the request."""

    def __init__(self, node_name: str, cause: Exception) -> None:
        super().__init__("peer_unreachable", f"Node {node_name} is unreachable: {str(cause) or 'timeout'}")


class UnknownRouteError(UnavailableError):
    """The peer runs a release without the requested route."""


@web.middleware
async def encode_peer_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """The middleware of the internal application."""
    try:
        return await handler(request)
    except FedmergeError as error:
        return _encode_error(error)
    except (ConnectionError, web.RequestPayloadError):
        # Callers routinely cancel hedged requests. aiohttp would log each one as an error.
        return web.Response(status=400)
    except OSError as error:
        if (disk_error := convert_disk_error(error)) is None:
            raise
        logger.exception("%s %s failed", request.method, request.rel_url.raw_path)
        return _encode_error(disk_error)


def _encode_error(error: FedmergeError) -> web.Response:
    type_name = next((name for name, base in _ERROR_TYPES.items() if isinstance(error, base)), "")
    body: dict[str, object] = {"code": error.code, "message": error.message}
    if isinstance(error, UnavailableError):
        body["retry_after_seconds"] = error.retry_after_seconds
    return web.json_response(body, status=error.http_status, headers={_ERROR_TYPE_HEADER: type_name})


class PeerClient:
    """A connection pool to all nodes. Create it inside the event loop.

    Once ``relays`` have started, transfers use separate connections through them.
    """

    def __init__(self, ssl_context: ssl.SSLContext, relays: RelayPool | None = None) -> None:
        self._session = _create_session(ResettingConnector(ssl=ssl_context, limit=0))
        self._relayed_session = _create_session(RelayedConnector(relays)) if relays else self._session
        self._relays = relays
        # Per node, whether each pending request is a transfer.
        self._pending_timeouts: defaultdict[str, dict[asyncio.Timeout, bool]] = defaultdict(dict)
        self.response_counts: Counter[str] = Counter()
        self.transfers = TransferTracker()
        self._aborted_until: dict[str, float] = {}

    @asynccontextmanager
    async def request(
        self,
        node: NodeRecord,
        method: str,
        path: str,
        *,
        timeout_seconds: float | None = None,
        read_timeout_seconds: float | None = None,
        is_transfer: bool = False,
        **options: Any,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Yield a successful response. ``options`` are aiohttp's, such as ``data`` and ``json``.

        Without ``timeout_seconds``, the request runs for as long as ``node`` answers heartbeats. Transport
        failures, also while the caller reads the body, become ``PeerUnreachableError``.
        ``read_timeout_seconds`` limits each wait for the response's next byte. With ``is_transfer``, the
        request counts in ``transfers``.
        """
        options["timeout"] = aiohttp.ClientTimeout(
            sock_connect=_CONNECT_TIMEOUT_SECONDS, sock_read=read_timeout_seconds
        )
        if is_transfer and time.monotonic() < self._aborted_until.get(node.name, 0.0):
            raise PeerUnreachableError(node.name, TimeoutError())
        payload = options["data"] if isinstance(options.get("data"), BulkPayload) else None
        is_relayed = (is_transfer or payload) and self._relays and self._relays.is_started
        session = self._relayed_session if is_relayed else self._session
        tracking = (
            self.transfers.track_transfer(node.name) if is_transfer else nullcontext(Transfer(node.name))
        )
        try:
            with tracking as transfer:
                transfer.request_body = payload
                async with asyncio.timeout(timeout_seconds) as timeout:
                    self._pending_timeouts[node.name][timeout] = is_transfer
                    try:
                        async with session.request(method, node.peer_url + path, **options) as response:
                            self.response_counts[node.name] += 1
                            if not response.ok:
                                raise await _decode_error(node, response)
                            if self._relays:
                                self._relays.record_body(response.content_length or transfer.byte_count)
                            transfer.response_body = response.content
                            yield response
                    finally:
                        del self._pending_timeouts[node.name][timeout]
        # The resolver raises UnicodeError for a host name with an empty or overlong label.
        except (aiohttp.ClientError, ssl.SSLError, TimeoutError, UnicodeError) as error:
            raise PeerUnreachableError(node.name, error) from error

    async def request_bytes(self, node: NodeRecord, method: str, path: str, **options: Any) -> bytes:
        async with self.request(node, method, path, **options) as response:
            return await response.read()

    def abort_requests(self, node_name: str) -> None:
        """Fail the pending requests to a node. A paused or partitioned node never closes its connections."""
        _expire_timeouts(self._pending_timeouts[node_name])

    def abort_transfers(self, node_name: str) -> None:
        """Fail the pending transfers with a node, and those that were queued behind them."""
        self._aborted_until[node_name] = time.monotonic() + _TRANSFER_ABORT_SECONDS
        timeouts = self._pending_timeouts[node_name]
        _expire_timeouts(timeout for timeout, is_transfer in timeouts.items() if is_transfer)

    async def close(self) -> None:
        await self._session.close()
        await self._relayed_session.close()


def _create_session(connector: aiohttp.BaseConnector) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=connector, read_bufsize=_READ_BUFFER_BYTES, cookie_jar=aiohttp.DummyCookieJar()
    )


def _expire_timeouts(timeouts: Iterable[asyncio.Timeout]) -> None:
    now = asyncio.get_running_loop().time()
    for timeout in timeouts:
        if not timeout.expired():
            timeout.reschedule(now)


async def _decode_error(node: NodeRecord, response: aiohttp.ClientResponse) -> FedmergeError:
    type_name = response.headers.get(_ERROR_TYPE_HEADER)
    if type_name is None:
        message = f"Node {node.name} answered {response.url.path} with HTTP status {response.status}."
        return (UnknownRouteError if response.status == 404 else UnavailableError)("peer_failed", message)
    return _ERROR_TYPES.get(type_name, FedmergeError)(**await response.json())
