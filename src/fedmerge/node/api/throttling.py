"""Limits on one member's requests and one address's invalid tokens. See journal/design/request-limits.md."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import lru_cache

from fedmerge.errors import AuthenticationError, PermissionDeniedError, RateLimitedError, UnavailableError
from fedmerge.protocol.routes import Route

logger = logging.getLogger(__name__)

MAX_MEMBER_REQUEST_COUNT = 64

_MAX_BUCKET_COUNT = 2**16
# A refusal costs almost as much as an answer. The delay slows a loop that ignores Retry-After.
_REFUSAL_DELAY_SECONDS = 0.5


@dataclass(frozen=True)
class RateLimit:
    subject: str
    requests_per_second: float
    burst_count: int


DOCUMENT_LIMIT = RateLimit("requests", 20, 200)
# A file takes one request per chunk or range, so this limit is above what a member's link carries.
TRANSFER_LIMIT = RateLimit("chunk and file requests", 200, 2000)
# One revoked token that polls at DOCUMENT_LIMIT does not exhaust the limit of its address.
INVALID_TOKEN_LIMIT = RateLimit("requests with an invalid token", 20, 400)
_LOG_LIMIT = RateLimit("log lines about an invalid token", 0.1, 5)


class _TokenBucket:
    def __init__(self, limit: RateLimit) -> None:
        self._limit = limit
        self._balance = float(limit.burst_count)
        self._update_time = time.monotonic()

    def is_empty(self) -> bool:
        limit, now = self._limit, time.monotonic()
        refill = (now - self._update_time) * limit.requests_per_second
        self._balance, self._update_time = min(self._balance + refill, limit.burst_count), now
        return self._balance < 1

    def try_charge(self) -> bool:
        if self.is_empty():
            return False
        self._balance -= 1
        return True


class _FailureLog:
    """Logs the failed token checks of one address. A line counts those that the rate limit omitted too."""

    def __init__(self, address: str | None) -> None:
        self._address, self._failure_count = address, 0
        self._bucket = _TokenBucket(_LOG_LIMIT)

    def record_failure(self, error: AuthenticationError | PermissionDeniedError) -> None:
        self._failure_count += 1
        if self._bucket.try_charge():
            details = {"address": self._address, "failure_count": self._failure_count}
            check = "authentication" if isinstance(error, AuthenticationError) else "authorization"
            extra = {"fields": {"event": f"{check}_failed", "details": details}}
            logger.warning("%s failed for %s: %s", check.capitalize(), self._address, error, extra=extra)


class MemberThrottle:
    def __init__(self) -> None:
        self._get_bucket = lru_cache(_MAX_BUCKET_COUNT)(lambda token_hash, limit: _TokenBucket(limit))
        self._request_counts: Counter[str] = Counter()

    @asynccontextmanager
    async def admit_request(self, token_hash: str, route: Route) -> AsyncIterator[None]:
        """The limits apply to a token, valid or not, so that a refusal needs no metadata read."""
        if self._request_counts[token_hash] >= MAX_MEMBER_REQUEST_COUNT:  # Each holds a read buffer.
            message = f"The member already has {MAX_MEMBER_REQUEST_COUNT} requests in progress on this node."
            raise UnavailableError("too_many_requests", message)
        self._request_counts[token_hash] += 1
        try:
            limit = TRANSFER_LIMIT if bytes in (route.request, route.response) else DOCUMENT_LIMIT
            if not self._get_bucket(token_hash, limit).try_charge():
                await asyncio.sleep(_REFUSAL_DELAY_SECONDS)
                raise RateLimitedError(
                    "rate_limited",
                    f"The token exceeds {limit.requests_per_second} {limit.subject} per second on this node. "
                    "To wait for a change, use the wait parameter instead of polling.",
                )
            yield
        finally:
            self._request_counts[token_hash] -= 1
            if not self._request_counts[token_hash]:
                del self._request_counts[token_hash]


class AuthenticationThrottle:
    """Limits the failed token checks of one address. It never refuses a valid token from that address."""

    def __init__(self) -> None:
        self._get_bucket = lru_cache(_MAX_BUCKET_COUNT)(lambda address: _TokenBucket(INVALID_TOKEN_LIMIT))
        self._get_failure_log = lru_cache(_MAX_BUCKET_COUNT)(_FailureLog)
        self._valid_hashes: set[str] = set()

    @asynccontextmanager
    async def admit_attempt(self, address: str | None, token_hash: str) -> AsyncIterator[None]:
        bucket = self._get_bucket(address)
        is_limited = token_hash not in self._valid_hashes and bucket.is_empty()
        if is_limited:  # All delayed checks resume at the same time, so their metadata reads are batched.
            await asyncio.sleep(_REFUSAL_DELAY_SECONDS - time.monotonic() % _REFUSAL_DELAY_SECONDS)
        try:
            yield
        except PermissionDeniedError as error:
            self._get_failure_log(address).record_failure(error)
            raise
        except AuthenticationError as error:
            self._valid_hashes.discard(token_hash)
            self._get_failure_log(address).record_failure(error)
            if bucket.try_charge() and not is_limited:
                raise
            limit = INVALID_TOKEN_LIMIT
            raise RateLimitedError(
                "rate_limited",
                f"{address} exceeds {limit.requests_per_second} {limit.subject} per second. {error.message}",
            ) from None
        self._valid_hashes.add(token_hash)
