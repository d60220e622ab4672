"""Single HTTPS requests to one node, and the translation of their failures to ``fedmerge.errors``.

A fixed read timeout cannot tell a paused node from one that is slow to fsync, so there is none. A socket
that makes no progress calls the request's ``check_stall`` periodically, which raises to abort the request.
"""

import io
import math
import socket
import ssl
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar, cast

import urllib3
from pydantic import ValidationError

from fedmerge import errors
from fedmerge.client.packet_loss import register_connection
from fedmerge.client.proxy import create_proxy_headers, find_proxy
from fedmerge.client.tcp_state import read_tcp_state
from fedmerge.formats.credentials import SYSTEM_CA
from fedmerge.protocol.messages import HEARTBEATS_HEADER, NODE_FAILURE_HEADER, DeferredResponse, ErrorResponse
from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS, limit_retransmission_interval

Result = TypeVar("Result")
Body = bytes | Iterable[bytes | memoryview] | None
StallCheck = Callable[[float], None]

POLL_SECONDS = 0.25
_POOL_SIZE = 40  # Above the largest stream count of a transfer.
_HANDSHAKE_TIMEOUT_FACTOR = 2  # On the connect timeout. A proxy can spend one on a node that is down.
_SUSPECT_STALL_SECONDS = 2.0  # For a connection that may lead to a failed node.
_MIN_BULK_READ_BYTES = 2**18  # Above io.DEFAULT_BUFFER_SIZE, which is 128 KiB from Python 3.14 on.
_INITIAL_RECEIVE_WINDOW_BYTES = 2 * 2**20
_MAX_IDLE_SECONDS = 25.0  # A node closes a connection after 30 s.
_MAX_RETRANSMISSION_SECONDS = 5.0
_MAX_ERROR_BYTES = 2**16
_MAX_RETRY_AFTER_SECONDS = 30
_TRANSIENT_STATUSES = (408, 429, 502, 503, 504, 507)
# After a link drops, a node can answer new connections while an old one is dead. TCP then fails the old
# one after this time, unless it carries an upload.
_USER_TIMEOUT_SECONDS = 20
# Options that the platform lacks are omitted.
_TCP_OPTIONS = {
    "TCP_NODELAY": 1,
    "TCP_KEEPIDLE": 5,
    "TCP_KEEPINTVL": 3,
    "TCP_KEEPCNT": 5,
    "TCP_USER_TIMEOUT": 1000 * _USER_TIMEOUT_SECONDS,
}


_stall_check: ContextVar[StallCheck] = ContextVar("stall_check", default=lambda _: None)
_handshake_timeout_seconds: ContextVar[float] = ContextVar("handshake_timeout_seconds", default=math.inf)
_is_upload: ContextVar[bool] = ContextVar("is_upload", default=False)


class ConnectionFailedError(errors.UnavailableError):
    """No complete response arrived, so the request may or may not have taken effect."""


def _enlarge_receive_buffer(connection: socket.socket) -> None:
    """With large segments and OpenSSL's small reads, Linux's autotuning can keep a window of 80 KiB.

    Linux grows the buffer to hold ``SO_RCVLOWAT`` bytes, and keeps that size. ``SO_RCVBUF`` would instead
    disable the autotuning, and is capped by ``net.core.rmem_max``. See journal/design/chunk-parts.md.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            for byte_count in (_INITIAL_RECEIVE_WINDOW_BYTES, 1):
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)


class _MonitoredSocket(ssl.SSLSocket):
    """OpenSSL permits repeating a read, a write or a handshake after a timeout, with the same arguments."""

    _user_timeout_seconds = _USER_TIMEOUT_SECONDS

    def _run_monitored(
        self, operation: Callable[..., Result], *arguments: Any, timeout_seconds: float = math.inf
    ) -> Result:
        if self.gettimeout() != POLL_SECONDS:
            self.settimeout(POLL_SECONDS)
        stalled_seconds = 0.0
        while True:
            _stall_check.get()(
                stalled_seconds
            )  # Also before a stall, so that a slow request can be cancelled.
            try:
                return operation(*arguments)
            except TimeoutError as error:
                if error.errno is not None:  # ETIMEDOUT from the kernel: the connection is closed.
                    raise
            stalled_seconds += POLL_SECONDS
            if stalled_seconds >= timeout_seconds:
                raise ConnectionAbortedError(f"no TLS handshake for {stalled_seconds:g} s")

    def do_handshake(self, block: bool = False) -> None:
        limit_retransmission_interval(self)
        _enlarge_receive_buffer(self)
        try:
            self._run_monitored(super().do_handshake, block, timeout_seconds=_handshake_timeout_seconds.get())
        except BaseException:  # wrap_socket can leave the socket open after a cancellation.
            self.close()
            raise

    def read(self, len: int = 1024, buffer: Any = None) -> bytes:
        return self._run_monitored(super().read, len, buffer)

    def recv_into(self, buffer: Any, nbytes: int | None = None, flags: int = 0) -> int:
        """Fill a large buffer in one loop: OpenSSL returns one 16 KiB record per call.

        A buffered reader passes such a buffer only when its caller waits for all of it.
        """
        byte_count = super().recv_into(buffer, nbytes, flags)
        if nbytes is None and len(buffer) >= _MIN_BULK_READ_BYTES:
            view, read_record, deadline = memoryview(buffer), super().read, time.monotonic() + POLL_SECONDS
            with suppress(TimeoutError):  # The next call monitors the stall.
                while (
                    0 < byte_count < len(view)
                    and time.monotonic() < deadline
                    and (size := read_record(len(view) - byte_count, view[byte_count:]))
                ):
                    byte_count += cast(int, size)
        return byte_count

    def send(self, data: Any, flags: int = 0) -> int:
        register_connection(self)
        seconds = UPLOAD_STALL_TIMEOUT_SECONDS if _is_upload.get() else _USER_TIMEOUT_SECONDS
        if seconds != self._user_timeout_seconds and hasattr(socket, "TCP_USER_TIMEOUT"):
            self.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * seconds)
            self._user_timeout_seconds = seconds
        return self._run_monitored(super().send, data, flags)


def create_tls_context(ca_certificate: str, tls_ca: str | None = None) -> ssl.SSLContext:
    """Return a context that checks host names, and trusts only these two fields of the credentials."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.sslsocket_class = _MonitoredSocket
    certificates = {"ca_certificate": ca_certificate}
    if tls_ca == SYSTEM_CA:
        context.load_default_certs()
    elif tls_ca is not None:
        certificates["tls_ca"] = tls_ca
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # A company's issuing CA is rarely a root.
    for field, text in certificates.items():
        try:
            context.load_verify_locations(cadata=text)
        except (ssl.SSLError, TypeError, ValueError):
            raise errors.InvalidInputError(
                "invalid_credentials", f"{field} in the credentials file is not a PEM certificate."
            ) from None
    return context


class _PooledConnection(urllib3.connection.HTTPSConnection):
    @property
    def is_connected(self) -> bool:
        """The pool replaces a connection that the node is about to close, or that has outlasted an outage.

        TCP can take the outage for a round trip, and then waits a minute before it repeats a lost packet.
        """
        state = read_tcp_state(self.sock)
        is_stale = state is not None and (
            state.idle_seconds >= _MAX_IDLE_SECONDS
            or state.retransmission_seconds >= _MAX_RETRANSMISSION_SECONDS
        )
        return not is_stale and super().is_connected


def _create_pool(
    url: str, context: ssl.SSLContext, proxy: urllib3.util.Url | None
) -> urllib3.HTTPConnectionPool:
    options: dict[str, Any] = {
        "ssl_context": context,
        "maxsize": _POOL_SIZE,
        "retries": False,
        "socket_options": [
            (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
            *(
                (socket.IPPROTO_TCP, getattr(socket, name), value)
                for name, value in _TCP_OPTIONS.items()
                if hasattr(socket, name)
            ),
        ],
    }
    if proxy is None:
        manager = urllib3.PoolManager(**options)
    else:
        if (
            proxy.scheme == "https"
        ):  # The node's TLS runs inside the proxy's, whose socket is the one to monitor.
            proxy_context = options["proxy_ssl_context"] = ssl.create_default_context()
            proxy_context.sslsocket_class = _MonitoredSocket
        manager = urllib3.ProxyManager(
            f"{proxy.scheme}://{proxy.netloc}", proxy_headers=create_proxy_headers(proxy), **options
        )
    pool = manager.connection_from_url(url)
    if isinstance(pool, urllib3.HTTPSConnectionPool):
        pool.ConnectionCls = _PooledConnection
    return pool


class Endpoint:
    """The connections to one node, or with ``is_balanced`` to a proxy that selects a node for each one.

    There, health probes cannot tell which node has failed, and only a new connection reaches another one.
    """

    def __init__(self, url: str, context: ssl.SSLContext, is_balanced: bool = False) -> None:
        self.url = url.rstrip("/")
        self._is_balanced = is_balanced
        self._node_failure_time = -math.inf
        try:
            proxy = find_proxy(urllib3.util.parse_url(self.url))
            self._create_pool = partial(_create_pool, self.url, context, proxy)
            self._pool, self._pool_creation_time = self._create_pool(), time.monotonic()
        except urllib3.exceptions.LocationValueError:
            message = f"endpoints in the credentials file holds the invalid URL {url!r}."
            raise errors.InvalidInputError("invalid_credentials", message) from None
        self._route = self.url + (
            f" through the proxy {proxy.netloc} (HTTPS_PROXY, NO_PROXY)" if proxy else ""
        )
        self.last_response_time = -float("inf")
        self.round_trip_seconds = 0.0

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: Body,
        connect_timeout_seconds: float,
        check_stall: StallCheck,
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        """Send one request and yield a successful response whose body is still unread."""
        pool_creation_time, pool = self._pool_creation_time, self._pool

        def check_connection(stalled_seconds: float) -> None:
            if stalled_seconds >= _SUSPECT_STALL_SECONDS and pool_creation_time < self._node_failure_time:
                raise ConnectionAbortedError("a node behind it has failed")
            check_stall(stalled_seconds)

        context_token = _stall_check.set(check_connection)
        upload_token = _is_upload.set(not isinstance(body, bytes | None))
        timeout_token = _handshake_timeout_seconds.set(
            _HANDSHAKE_TIMEOUT_FACTOR * connect_timeout_seconds if self._is_balanced else math.inf
        )
        try:
            response = pool.urlopen(
                method,
                path,
                body=body,  # type: ignore[arg-type]  # The socket accepts any buffer.
                headers=headers,
                redirect=False,
                preload_content=False,
                timeout=urllib3.Timeout(connect=connect_timeout_seconds, read=POLL_SECONDS),
            )
            if state := read_tcp_state(getattr(response.connection, "sock", None)):
                self.round_trip_seconds = state.min_round_trip_seconds
            if HEARTBEATS_HEADER in response.headers:
                response = self._read_deferred_response(response)
            self.last_response_time = time.monotonic()
            self._record_node_failure(response.headers.get(NODE_FAILURE_HEADER, ""))
            try:
                if response.status >= 300:
                    if response.status >= 500:
                        self._abandon_pool(pool)
                    raise self._parse_error(response)
                yield response
            finally:
                # A body that was read to its end has already returned the connection to the pool.
                response.close()
                response.release_conn()
        except urllib3.exceptions.HTTPError as error:
            self._abandon_pool(pool)
            raise self._translate_error(error) from None
        finally:
            _handshake_timeout_seconds.reset(timeout_token)
            _is_upload.reset(upload_token)
            _stall_check.reset(context_token)

    def close(self) -> None:
        self._pool.close()

    def _read_deferred_response(self, stream: urllib3.BaseHTTPResponse) -> urllib3.BaseHTTPResponse:
        """Each heartbeat is progress on the socket, so a request that receives them starts no probe."""
        self.last_response_time = time.monotonic()
        try:
            deferred = DeferredResponse.model_validate_json(stream.read(), extra="ignore")
        except ValidationError:  # A proxy can end a truncated body as if it were complete.
            raise urllib3.exceptions.ProtocolError("no response followed the heartbeats") from None
        finally:
            stream.close()
            stream.release_conn()
        body = io.BytesIO(deferred.body.encode())
        return urllib3.HTTPResponse(body, deferred.headers, deferred.status, preload_content=False)

    def _abandon_pool(self, pool: urllib3.HTTPConnectionPool) -> None:
        """Other threads may still use ``pool``. urllib3 closes its connections when the last has finished."""
        if self._is_balanced and self._pool is pool:
            self._pool, self._pool_creation_time = self._create_pool(), time.monotonic()

    def _record_node_failure(self, age_milliseconds: str) -> None:
        """Each connection from before the failure may lead to that node, and a paused one closes none."""
        if self._is_balanced and age_milliseconds.isdecimal():
            failure_time = time.monotonic() - float(age_milliseconds) / 1000
            self._node_failure_time = max(self._node_failure_time, failure_time)
            if self._pool_creation_time < failure_time:
                self._abandon_pool(self._pool)

    def _parse_error(self, response: urllib3.BaseHTTPResponse) -> errors.FedmergeError:
        try:
            detail = ErrorResponse.model_validate_json(response.read(_MAX_ERROR_BYTES), extra="ignore").error
            code, message = detail.code, detail.message
        except ValidationError:
            code, message = "unexpected_response", f"{self.url} answered with HTTP status {response.status}."
            if response.status == errors.LimitExceededError.http_status:
                return errors.LimitExceededError(
                    "proxy_body_limit",
                    f"{message} A proxy in front of the nodes limits the size of request bodies. The "
                    "operator must raise that limit above the 16 MiB of a chunk, and above the size of an "
                    "initial model.",
                )
        # Without an error document, the answer is a proxy's, and says nothing about the request.
        if response.status in _TRANSIENT_STATUSES or code == "unexpected_response":
            retry_after = response.headers.get("Retry-After", "")
            seconds = min(int(retry_after), _MAX_RETRY_AFTER_SECONDS) if retry_after.isdecimal() else 1
            is_throttled = response.status == errors.RateLimitedError.http_status
            error_type = errors.RateLimitedError if is_throttled else errors.UnavailableError
            return error_type(code, message, seconds)
        return errors.REFUSAL_TYPES.get(response.status, errors.FedmergeError)(code, message)

    def _translate_error(self, error: urllib3.exceptions.HTTPError) -> ConnectionFailedError:
        cause = error.__cause__ or error.args[-1]
        if isinstance(cause, ssl.SSLCertVerificationError) and not isinstance(
            error, urllib3.exceptions.ProxyError
        ):
            return ConnectionFailedError(
                "untrusted_certificate",
                f"The certificate of {self._route} does not verify against ca_certificate in the credentials "
                f"file, or against its tls_ca for a proxy that terminates TLS: {cause.verify_message}.",
            )
        reason = getattr(cause, "strerror", None) or cause
        return ConnectionFailedError(
            "cluster_unreachable", f"The connection to {self._route} failed: {reason}."
        )
