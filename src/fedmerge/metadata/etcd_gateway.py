"""Calls to etcd's JSON gateway, hedged across the voters.

A request to a paused or partitioned member, or one that was forwarded to a dead leader, hangs until etcd's
own timeout of 7 s. So a call starts another attempt on the next voter while the earlier ones are pending.
"""

import asyncio
import base64
import itertools
import json
import logging
import random
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext, suppress
from functools import partial
from typing import Any, Self

import aiohttp
from yarl import URL

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, IntegrityError, UnavailableError
from fedmerge.metadata.checksums import verify_checksum

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 6.0
_HEDGE_DELAY_SECONDS = 0.4
_RETRY_DELAY_SECONDS = 0.1
# Each concurrent call needs a connection, and a burst of TLS handshakes would block the event loop.
MAX_CONCURRENT_CALLS = 32
# Per voter. Slow handshakes cause more attempts, whose own handshakes would slow all of them further.
MAX_CONCURRENT_HANDSHAKES = 4
# If all voters are slow, a hedge for each call would multiply their load.
_MAX_CONCURRENT_HEDGES = 4
_HEDGE_POLL_SECONDS = 0.05
# Makes a member without a leader refuse at once.
_HEADERS = {"Content-Type": "application/json", "Grpc-Metadata-hasleader": "true"}
# The gRPC codes INVALID_ARGUMENT, NOT_FOUND, FAILED_PRECONDITION and OUT_OF_RANGE: every member would refuse.
_PERMANENT_CODES = frozenset({3, 5, 9, 11})
_NO_SPACE_MESSAGE = "etcdserver: mvcc: database space exceeded"


class EtcdRefusedError(FedmergeError):
    def __init__(self, grpc_code: int, message: str) -> None:
        super().__init__("metadata_refused", f"etcd refused the request: {message}")
        self.grpc_code = grpc_code


class EtcdUnavailableError(UnavailableError):
    """``was_sent`` is false only if no attempt can have reached a member."""

    def __init__(self, message: str, was_sent: bool) -> None:
        super().__init__("metadata_unavailable", message)
        self.was_sent = was_sent


class EtcdFullError(EtcdUnavailableError):
    """Every member refuses at once. etcd may have applied the write that exceeded the quota."""

    def __init__(self) -> None:
        message = "etcd's database is at its quota. If this lasts, follow the runbook of metadata_filling."
        super().__init__(message, was_sent=True)


def derive_member_name(client_url: str) -> str:
    return URL(client_url).authority


def _derive_member_url(name: str) -> str:
    """A name has no brackets around an IPv6 address."""
    host, _, port = name.rpartition(":")
    return f"https://[{host}]:{port}" if ":" in host else f"https://{name}"


def _verify_record(item: dict[str, Any]) -> dict[str, Any]:
    """Raise if ``item`` is one of etcd's key-value objects, and does not match its checksum."""
    if "mod_revision" in item:
        verify_checksum(base64.b64decode(item["key"]).decode(), base64.b64decode(item.get("value", "")))
    return item


class _HandshakeQueue:
    """Limits the concurrent handshakes with one voter."""

    def __init__(self) -> None:
        self._permits = asyncio.Semaphore(MAX_CONCURRENT_HANDSHAKES)
        self._queued_timeouts: list[asyncio.Timeout | None] = []

    async def acquire_permit(self, stack: AsyncExitStack, timeout: asyncio.Timeout | None) -> None:
        self._queued_timeouts.append(timeout)
        try:
            await stack.enter_async_context(self._permits)
        finally:
            self._queued_timeouts.remove(timeout)

    def restart_timeouts(self) -> None:
        """Call this after a successful handshake, so that no call times out in a queue that advances."""
        for timeout in filter(None, self._queued_timeouts):
            with suppress(RuntimeError):  # The call has timed out, or another attempt has answered it.
                timeout.reschedule(asyncio.get_running_loop().time() + _CALL_TIMEOUT_SECONDS)


def _create_handshake_hooks() -> aiohttp.TraceConfig:
    """While a request opens a connection, its context's ``stack`` holds a permit of its ``queue``."""

    async def acquire_permit(session: object, context: Any, parameters: object) -> None:
        request = context.trace_request_ctx
        await request["queue"].acquire_permit(request["stack"], request["timeout"])

    async def release_permit(session: object, context: Any, parameters: object) -> None:
        context.trace_request_ctx["queue"].restart_timeouts()
        await context.trace_request_ctx["stack"].aclose()

    hooks = aiohttp.TraceConfig()
    hooks.on_connection_create_start.append(acquire_permit)
    hooks.on_connection_create_end.append(release_permit)
    return hooks


class EtcdGateway:
    def __init__(
        self, ssl_context: ssl.SSLContext, get_urls: Callable[[], Sequence[str]], first_url: str | None = None
    ) -> None:
        """``get_urls`` returns the current voters. It is called only when the preferred one is slow."""
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=ssl_context, limit=0),
            headers=_HEADERS,
            timeout=aiohttp.ClientTimeout(),
            trace_configs=[_create_handshake_hooks()],
        )
        self._handshake_queues: defaultdict[str, _HandshakeQueue] = defaultdict(_HandshakeQueue)
        self._get_urls = get_urls
        self._preferred_url = first_url or random.choice(get_urls())  # Spreads the other nodes' load.
        # The start time and the voter of the last attempt that was answered.
        self._last_answer = (time.monotonic(), self._preferred_url)
        self._call_permits = asyncio.Semaphore(MAX_CONCURRENT_CALLS)
        self._hedge_permits = asyncio.Semaphore(_MAX_CONCURRENT_HEDGES)
        self._detached_attempts: set[asyncio.Task[Any]] = set()
        self._last_timeout_error: EtcdUnavailableError | None = None

    async def call(self, path: str, request: dict[str, Any]) -> Any:
        """Return the first answer of any voter. ``request`` must be safe to execute several times."""
        async with self.reserve_call() as call:
            return await call(path, request)

    @asynccontextmanager
    async def reserve_call(self) -> AsyncIterator[Callable[[str, dict[str, Any]], Awaitable[Any]]]:
        """Wait for a permit, and yield a function like ``call``. Its timeout excludes this wait."""
        earlier_error = self._last_timeout_error
        async with self._call_permits:
            # Without this, each queued call would spend its own timeout on the same outage.
            if self._last_timeout_error and self._last_timeout_error is not earlier_error:
                raise EtcdUnavailableError(self._last_timeout_error.message, was_sent=False)
            yield self._call_with_hedging

    async def _call_with_hedging(self, path: str, request: dict[str, Any]) -> Any:
        body = json.dumps(request).encode()
        attempts: dict[asyncio.Task[Any], str] = {}
        last_error, was_sent = "timeout", False
        url = self._preferred_url
        try:
            async with asyncio.timeout(_CALL_TIMEOUT_SECONDS) as timeout:
                for attempt_index in itertools.count():
                    # If each attempt could restart the timeout, a call without a quorum might never end.
                    restartable_timeout = timeout if attempt_index == 0 else None
                    finished = await self._add_attempt(attempts, url, path, body, restartable_timeout)
                    for attempt in finished:
                        attempt_url = attempts.pop(attempt)
                        try:
                            response = attempt.result()
                        except EtcdFullError:
                            raise
                        except EtcdUnavailableError as error:
                            last_error, was_sent = error.message, was_sent or error.was_sent
                        else:
                            self._preferred_url = attempt_url
                            while attempts:
                                self._detach_attempt(attempts.popitem()[0])
                            return response
                    urls = self._get_urls()
                    url = urls[(urls.index(url) + 1) % len(urls)] if url in urls else urls[0]
                    if finished and attempt_index + 1 >= len(urls):
                        await asyncio.sleep(_RETRY_DELAY_SECONDS)
        except TimeoutError:
            message = f"No quorum of etcd voters answered within {_CALL_TIMEOUT_SECONDS:g} s: {last_error}"
            self._last_timeout_error = EtcdUnavailableError(message, was_sent or bool(attempts))
            raise self._last_timeout_error from None
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled():
                    attempt.exception()  # Marks it as retrieved, so that asyncio does not log it.

    async def _add_attempt(
        self,
        attempts: dict[asyncio.Task[Any], str],
        url: str,
        path: str,
        body: bytes,
        timeout: asyncio.Timeout | None,
    ) -> set[asyncio.Task[Any]]:
        """Start an attempt, unless a pending one finishes first. Return the finished ones."""
        wait_for_attempts = partial(asyncio.wait, attempts, return_when=asyncio.FIRST_COMPLETED)
        wait_start_time = time.monotonic()
        while attempts and self._hedge_permits.locked():
            if finished := (await wait_for_attempts(timeout=_HEDGE_POLL_SECONDS))[0]:
                return finished
        # Without this, each queued call would occupy a permit with an attempt on the same failed voter.
        answered_start_time, answered_url = self._last_answer
        if answered_start_time > wait_start_time:
            url = answered_url
        async with self._hedge_permits if attempts else nullcontext():
            attempts[asyncio.create_task(self._post_attempt(url, path, body, timeout))] = url
            return (await wait_for_attempts(timeout=_HEDGE_DELAY_SECONDS))[0]

    async def _post_attempt(self, url: str, path: str, body: bytes, timeout: asyncio.Timeout | None) -> Any:
        start_time = time.monotonic()
        response = await self._post_request(url, path, body, timeout)
        self._last_answer = (start_time, url)
        return response

    def _detach_attempt(self, attempt: asyncio.Task[Any]) -> None:
        """Let ``attempt`` finish. Cancelling it closes its connection, and costs a slow voter a handshake."""
        timer = asyncio.get_running_loop().call_later(_CALL_TIMEOUT_SECONDS, attempt.cancel)

        def discard_attempt(_: object) -> None:
            timer.cancel()
            self._detached_attempts.discard(attempt)
            if not attempt.cancelled():
                attempt.exception()

        self._detached_attempts.add(attempt)
        attempt.add_done_callback(discard_attempt)

    async def call_member(
        self, url: str, path: str, request: dict[str, Any], timeout_seconds: float = _CALL_TIMEOUT_SECONDS
    ) -> Any:
        """Send ``request`` once, to the member at ``url``."""
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._post_request(url, path, json.dumps(request).encode())
        except TimeoutError:
            raise EtcdUnavailableError(f"{url}: timeout", was_sent=True) from None

    async def open_stream(self, path: str, request: dict[str, Any]) -> aiohttp.ClientResponse:
        """Send ``request`` once, to the voter that answered last. The caller closes the response."""
        url = self._preferred_url
        async with AsyncExitStack() as stack:
            context = {"stack": stack, "queue": self._handshake_queues[url], "timeout": None}
            return await self._session.post(
                url + path, json=request, trace_request_ctx=context, raise_for_status=True
            )

    async def confirm_current(self, url: str) -> None:
        """Make a linearizable read, which succeeds only on a voter that has applied every committed entry."""
        await self.call_member(url, "/v3/kv/range", {"key": "AA=="})

    async def find_current_members(self, urls: Sequence[str]) -> list[str]:
        errors = await asyncio.gather(*map(self.confirm_current, urls), return_exceptions=True)
        return [url for url, error in zip(urls, errors, strict=True) if error is None]

    async def transfer_leadership(self, url: str, successor_url: str, status_url: str | None = None) -> None:
        """If the member at ``url`` leads, ask it to hand over. That spares the others an election.

        The member at ``status_url``, by default the successor, says who leads.
        """
        status = await self.call_member(status_url or successor_url, "/v3/maintenance/status", {})
        listing = await self.call_member(status_url or successor_url, "/v3/cluster/member/list", {})
        member_ids = {item.get("name"): item["ID"] for item in listing["members"]}
        successor_id = member_ids.get(derive_member_name(successor_url))
        if successor_id and status.get("leader", "") == member_ids.get(derive_member_name(url)):
            with suppress(FedmergeError):
                request = {"targetID": successor_id}
                await self.call_member(url, "/v3/maintenance/transfer-leadership", request)

    async def list_member_urls(self, excluded_urls: Iterable[str]) -> list[str]:
        """A first voter that never ran has a name, but no client URL. A new learner has neither."""
        members = (await self.call("/v3/cluster/member/list", {}))["members"]
        names = {member["name"] for member in members if member.get("name")}
        return sorted(map(_derive_member_url, names - set(map(derive_member_name, excluded_urls))))

    async def close(self) -> None:
        await cancel_tasks(list(self._detached_attempts))
        await self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _post_request(
        self, url: str, path: str, body: bytes, timeout: asyncio.Timeout | None = None
    ) -> Any:
        try:
            async with (
                AsyncExitStack() as stack,
                self._session.post(
                    url + path,
                    data=body,
                    trace_request_ctx={
                        "stack": stack,
                        "queue": self._handshake_queues[url],
                        "timeout": timeout,
                    },
                ) as response,
            ):
                document = json.loads(await response.read(), object_hook=_verify_record)
        except IntegrityError as error:  # The call continues with the other voters' copies.
            logger.error("The etcd database of %s is damaged. %s", url, error)
            raise EtcdUnavailableError(f"{url}: {error}", was_sent=True) from error
        except (aiohttp.ClientError, OSError, ValueError) as error:
            was_sent = not isinstance(error, aiohttp.ClientConnectorError)
            raise EtcdUnavailableError(f"{url}: {error}", was_sent) from error
        if response.ok:
            return document
        if document.get("message") == _NO_SPACE_MESSAGE:
            raise EtcdFullError
        if document.get("code") in _PERMANENT_CODES:
            raise EtcdRefusedError(document["code"], document["message"])
        raise EtcdUnavailableError(f"{url}: {document.get('message')}", was_sent=True)
