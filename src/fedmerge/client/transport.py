"""Authenticated API calls that are retried across nodes. All attempts of a call share one request id."""

import logging
import math
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import CancelledError
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TypeVar
from urllib.parse import urlencode

from pydantic import ValidationError
from urllib3 import BaseHTTPResponse

from fedmerge.client.connection import Body, Endpoint, Result, create_tls_context
from fedmerge.client.failover import EndpointSelector
from fedmerge.errors import ConflictError, FedmergeError, PreconditionRequiredError, UnavailableError
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.schema import Schema
from fedmerge.protocol.messages import (
    DISCOUNT_HEADER,
    HEARTBEATS_HEADER,
    MAX_WAIT_SECONDS,
    MISSED_ROUND_HEADER,
)
from fedmerge.protocol.request_ids import EXPIRED_CODE, REQUEST_ID_HEADER, SUPERSEDED_CODE, NewRequestId
from fedmerge.protocol.routes import ROUTES, Route
from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS

Document = TypeVar("Document", bound=Schema)
Query = Mapping[str, float | str]

DEFAULT_RETRY_TIMEOUT_SECONDS = 60.0
LONG_POLL_SECONDS = MAX_WAIT_SECONDS / 2
_STALL_TIMEOUT_SECONDS = UPLOAD_STALL_TIMEOUT_SECONDS  # For a node that answers probes but not the request.
_FIRST_WARNING_SECONDS = 10.0
_MAX_WARNING_INTERVAL_SECONDS = 3600.0
_MIN_UNANSWERED_SECONDS = 3.0  # Exceeds the probe interval, so a short retry timeout ends no long poll.
_MAX_SERVER_ERROR_COUNT = 3
_THROTTLING_CODES = ("rate_limited", "too_many_requests")  # The node did not execute the request.
_MIN_FAILOVER_SECONDS = 5.0  # Exceeds the time in which health probes detect a paused node.

_wait_deadline: ContextVar[float | None] = ContextVar("wait_deadline", default=None)

logger = logging.getLogger("fedmerge")


class RetryTimer:
    """Limits the time since the first failure that no progress followed. There is no total timeout.

    The timer does not expire before the ``time.monotonic()`` value ``earliest_expiry_time``.
    """

    def __init__(self, timeout_seconds: float, earliest_expiry_time: float = -math.inf) -> None:
        self.timeout_seconds = timeout_seconds
        self.earliest_expiry_time = earliest_expiry_time
        self.is_cancelled = False
        self.has_unknown_outcome = False  # Whether a failed attempt may have taken effect.
        self._first_failure_time: float | None = None
        self._next_warning_seconds = _FIRST_WARNING_SECONDS

    def record_progress(self) -> None:
        self._first_failure_time, self._next_warning_seconds = None, _FIRST_WARNING_SECONDS

    def check_cancelled(self) -> None:
        if self.is_cancelled:
            raise CancelledError

    def start(self, elapsed_seconds: float = 0) -> float:
        """Start the timer at ``elapsed_seconds``, unless it is running. Return its start time."""
        start_time = self._first_failure_time = self._first_failure_time or time.monotonic() - elapsed_seconds
        return start_time

    def record_failure(self, error: UnavailableError) -> None:
        self.check_cancelled()
        start_time = self.start()
        timeout_seconds = max(self.timeout_seconds, round(self.earliest_expiry_time - start_time, 1))
        if (seconds := time.monotonic() - start_time) >= timeout_seconds:
            message = f"No node completed the request within {timeout_seconds:g} s. {error}"
            raise RetryTimeoutError(error.code, message)
        # With a shorter timeout, the error itself soon names the cause.
        if seconds >= self._next_warning_seconds and timeout_seconds > DEFAULT_RETRY_TIMEOUT_SECONDS:
            self._next_warning_seconds = seconds + min(seconds, _MAX_WARNING_INTERVAL_SECONDS)
            logger.warning(
                "No node has served the request for %.0f s; retrying. %s [%s]", seconds, error, error.code
            )

    def retry(self, attempt: Callable[[], Result]) -> Result:
        """Repeat ``attempt`` after transient failures, and a few times after an internal server error."""
        server_error_count = 0
        while True:
            try:
                return attempt()
            except RetryTimeoutError:
                raise
            except UnavailableError as error:
                self.record_failure(error)
            except FedmergeError as error:
                server_error_count += 1
                if error.http_status != 500 or server_error_count == _MAX_SERVER_ERROR_COUNT:
                    raise


class RetryTimeoutError(UnavailableError):
    """The cluster stayed unavailable for the whole retry timeout."""


def wait_for_result(poll: Callable[[float], Result | None], timeout: float | None, subject: str) -> Result:
    """Call ``poll`` with the wait's ``time.monotonic()`` deadline until it returns a result.

    Every request that ``poll`` sends is retried until that deadline, and long enough to reach another node.
    """
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    if (outer_deadline := _wait_deadline.get()) is not None and outer_deadline < deadline:
        deadline, timeout = outer_deadline, round(max(outer_deadline - time.monotonic(), 0), 1)
    token = _wait_deadline.set(deadline)
    try:
        while (result := poll(deadline)) is None:
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    "wait_timeout", f"Timed out after {timeout:g} s waiting for {subject}."
                )
        return result
    finally:
        _wait_deadline.reset(token)


_added_headers: ContextVar[tuple[tuple[str, str], ...]] = ContextVar("added_headers", default=())


@contextmanager
def add_request_headers(headers: Mapping[str, str]) -> Iterator[None]:
    """Add ``headers`` to the requests that this thread sends within the block."""
    token = _added_headers.set(tuple(headers.items()))
    try:
        yield
    finally:
        _added_headers.reset(token)


class Transport:
    """Thread-safe access to the endpoints in ``credentials``. Only they and a proxy are contacted."""

    def __init__(
        self, credentials: Credentials, retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS
    ) -> None:
        self._context = create_tls_context(credentials.ca_certificate, credentials.tls_ca)
        self._urls = credentials.endpoints
        self.is_balanced = len(self._urls) == 1  # A cluster has at least two nodes.
        self.retry_timeout_seconds = retry_timeout_seconds
        self.loss_limit_time = -math.inf  # The time.monotonic() of the last LossLimitedError.
        self._create_selector()
        self._is_member = credentials.member is not None
        self._authorization = f"Bearer {credentials.token}"
        self._reported_warnings: set[str] = set()

    def fetch_document(
        self,
        route_name: str,
        response_type: type[Document],
        request: Schema | None = None,
        *,
        query: Query | Callable[[], Query] | None = None,
        timer: RetryTimer | None = None,
        **path_parameters: str | int,
    ) -> Document:
        """Call a route and parse its JSON response."""
        content = self.send_request(route_name, request, query=query, timer=timer, **path_parameters)
        return parse_response(content, response_type)

    def send_request(
        self,
        route_name: str,
        request: Schema | None = None,
        *,
        query: Query | Callable[[], Query] | None = None,
        timer: RetryTimer | None = None,
        **path_parameters: str | int,
    ) -> bytes:
        """Call a route with an optional JSON body, and return the response body.

        A callable ``query`` is evaluated for each attempt.
        """
        retry_timer = timer or self.create_timer()
        body = None if request is None else request.model_dump_json().encode()
        headers = {} if request is None else {"Content-Type": "application/json"}

        def attempt(id_headers: Mapping[str, str]) -> bytes:
            with self.open_response(
                route_name,
                path_parameters,
                retry_timer,
                query=query() if callable(query) else query,
                headers={**headers, **id_headers},
                body=body,
            ) as response:
                return response.read()

        return self.call_with_request_id(
            route_name,
            path_parameters,
            retry_timer,
            lambda id_headers: retry_timer.retry(lambda: attempt(id_headers)),
        )

    def call_with_request_id(
        self,
        route_name: str,
        path_parameters: Mapping[str, str | int],
        timer: RetryTimer,
        send_attempts: Callable[[Mapping[str, str]], Result],
    ) -> Result:
        """Call ``send_attempts`` with the headers that each attempt of one request must have."""
        route = ROUTES[route_name]
        expiry: ConflictError | None = None
        while True:
            has_id = route.subjects and expiry is None
            headers = self._fetch_id_headers(route, path_parameters, timer) if has_id else {}
            timer.has_unknown_outcome = False
            try:
                return send_attempts(headers)
            except PreconditionRequiredError as error:
                raise expiry or error from None
            except ConflictError as error:
                if not (route.is_renewable and error.code in (SUPERSEDED_CODE, EXPIRED_CODE)):
                    raise
                # A new id could undo the rejection of an earlier attempt. The cluster refuses a request
                # without an id in that case.
                if error.code == EXPIRED_CODE and timer.has_unknown_outcome:
                    expiry = error

    def _fetch_id_headers(
        self, route: Route, path_parameters: Mapping[str, str | int], timer: RetryTimer
    ) -> dict[str, str]:
        is_member_route = self._is_member and "{federation}" in route.path
        route_name = "get_member_request_id" if is_member_route else "get_operator_request_id"
        content = self.send_request(route_name, None, query=None, timer=timer, **path_parameters)
        return {REQUEST_ID_HEADER: parse_response(content, NewRequestId).request_id}

    def select_endpoint(self, preferred_urls: Collection[str], timer: RetryTimer) -> Endpoint:
        """Return the best usable endpoint, and wait while there is none."""
        if self._process_id != os.getpid():  # Either process could read an inherited connection's response.
            self._create_selector()
        return self._selector.select_endpoint(preferred_urls, timer.record_failure)

    @contextmanager
    def open_response(
        self,
        route_name: str,
        path_parameters: Mapping[str, str | int],
        timer: RetryTimer,
        *,
        query: Query | None = None,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        preferred_urls: Collection[str] = (),
        endpoint: Endpoint | None = None,
    ) -> Iterator[BaseHTTPResponse]:
        """Make one attempt on ``endpoint`` or the best node. An error in the block counts against it."""
        route = ROUTES[route_name]
        path = route.format_path(**path_parameters) + (f"?{urlencode(query)}" if query else "")
        endpoint = endpoint or self.select_endpoint(preferred_urls, timer)
        selector = self._selector

        def check_stall(stalled_seconds: float) -> None:
            timer.check_cancelled()
            unanswered_seconds = min(stalled_seconds, time.monotonic() - endpoint.last_response_time)
            selector.check_responsive(endpoint, stalled_seconds)
            if stalled_seconds >= _STALL_TIMEOUT_SECONDS or unanswered_seconds >= max(
                timer.timeout_seconds, timer.earliest_expiry_time - time.monotonic(), _MIN_UNANSWERED_SECONDS
            ):
                timer.start(unanswered_seconds)
                raise ConnectionAbortedError(f"no response for {stalled_seconds:g} s")

        all_headers = {"Authorization": self._authorization, "User-Agent": "fedmerge", **(headers or {})}
        all_headers.update(_added_headers.get())
        if query and query.get("wait"):
            all_headers[HEARTBEATS_HEADER] = "1"
        try:
            with endpoint.open_response(
                route.method, path, all_headers, body, selector.get_connect_timeout(endpoint), check_stall
            ) as response:
                self._report_warnings(response.headers)
                yield response
        except UnavailableError as error:
            timer.has_unknown_outcome |= error.code not in _THROTTLING_CODES
            selector.record_failure(endpoint, error)
            raise
        except FedmergeError as error:
            if error.http_status == 500:
                timer.has_unknown_outcome = True
                selector.record_failure(endpoint, UnavailableError(error.code, error.message, 0))
            raise
        selector.record_success(endpoint)

    def get_round_trip_seconds(self) -> float:
        """Return the longest among the endpoints that have answered, or 0 if none is known."""
        return max(endpoint.round_trip_seconds for endpoint in self._endpoints)

    def close(self) -> None:
        self._selector.close()

    def create_timer(self, timer_type: type[RetryTimer] = RetryTimer, factor: float = 1) -> RetryTimer:
        """Within a wait, its deadline replaces ``factor`` times ``retry_timeout_seconds``."""
        if (deadline := _wait_deadline.get()) is None:
            return timer_type(factor * self.retry_timeout_seconds)
        return timer_type(_MIN_FAILOVER_SECONDS, deadline)

    def _create_selector(self) -> None:
        self._endpoints = [Endpoint(url, self._context, self.is_balanced) for url in self._urls]
        self._selector = EndpointSelector(self._endpoints)
        self._process_id = os.getpid()

    def _report_warnings(self, headers: Mapping[str, str]) -> None:
        """Log what the last published round did with the member's update, once."""
        warnings = []
        if round_number := headers.get(MISSED_ROUND_HEADER):
            warnings.append(f"Round {round_number} was published without an update from this member.")
        if discount := headers.get(DISCOUNT_HEADER):
            round_number, _, factor = discount.partition(" ")
            warnings.append(
                f"Round {round_number} merged this member's update with {factor} of its weight, because it "
                "looks faulty. `fedmerge status` shows the reason."
            )
        for warning in warnings:
            if warning not in self._reported_warnings:
                self._reported_warnings.add(warning)
                logger.warning("%s", warning)


def parse_response(content: bytes, response_type: type[Document]) -> Document:
    """Unknown fields are no error, so that the nodes can be upgraded before the members."""
    try:
        return response_type.decode_stored(content)
    except ValidationError as error:
        for problem in error.errors():
            if problem["type"] == "literal_error":  # A format_version or a state of a later release.
                raise ConflictError(
                    "sdk_too_old",
                    f"The cluster answered with {'.'.join(map(str, problem['loc']))} = "
                    f"{problem['input']!r:.40}, which this release does not know. Upgrade fedmerge.",
                ) from None
        problem = error.errors()[0]
        message = f"The response is not a valid {response_type.__name__}: {problem['loc']}: {problem['msg']}"
        raise UnavailableError("unexpected_response", message) from None  # A proxy can answer with 200.
