"""Makes a request take effect at most once, and never over a later one.

See journal/bugs/k53-late-requests.md.

Each caller has a log of its last requests, which is written in the transaction of their effects. A request id
names the last entry at the time of its creation. So the entries after that one hold every attempt of the
request that has committed, and every request that has overtaken it.
"""

import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from pydantic import JsonValue

from fedmerge.errors import REFUSAL_TYPES, ConflictError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key
from fedmerge.metadata.store import MetadataStore
from fedmerge.metadata.transactions import StoreTransaction
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.request_ids import EXPIRED_CODE, SUPERSEDED_CODE, RequestId
from fedmerge.protocol.routes import ROUTES

JsonResult = TypeVar("JsonResult", bound=JsonValue)

MAX_OPERATOR_ENTRY_COUNT = 512
MAX_MEMBER_ENTRY_COUNT = 64
_COMMUTATIVE_ROUTE_NAMES = {name for name, route in ROUTES.items() if route.is_commutative}


class Refusal(ErrorDetail):
    http_status: int


class LoggedRequest(StoredRecord):
    """``digest`` covers the request's id and content. ``subjects`` are as in ``protocol.routes.Route``."""

    digest: str
    route: str
    subjects: tuple[str, ...]
    result: JsonValue = None
    refusal: Refusal | None = None

    def has_conflict(self, other: "LoggedRequest") -> bool:
        if self.route == other.route and self.route in _COMMUTATIVE_ROUTE_NAMES:
            return False
        return any(_has_overlap(first, second) for first in self.subjects for second in other.subjects)


def _has_overlap(first_subject: str, second_subject: str) -> bool:
    segment_pairs = zip(first_subject.split("/"), second_subject.split("/"), strict=False)
    return all({*first.split(",")} & {*second.split(",")} for first, second in segment_pairs)


class RequestLog(StoredRecord):
    """``start_digest`` is the position before the first of ``entries``, which are in commit order."""

    start_digest: str = "0"
    entries: tuple[LoggedRequest, ...] = ()

    def list_positions(self) -> list[str]:
        return [self.start_digest, *(entry.digest for entry in self.entries)]

    def list_entries_after(self, position: str) -> tuple[LoggedRequest, ...]:
        positions = self.list_positions()
        if position not in positions:
            raise ConflictError(
                EXPIRED_CODE,
                "The request id is older than the caller's request log. This attempt changed nothing, but an "
                "earlier one may have. Check the present state before you send a new request.",
            )
        return self.entries[positions.index(position) :]

    def append_entry(self, entry: LoggedRequest, max_entry_count: int) -> "RequestLog":
        start = max(len(self.entries) + 1 - max_entry_count, 0)
        return self.model_copy(
            update={"start_digest": self.list_positions()[start], "entries": (*self.entries[start:], entry)}
        )


OPERATOR_LOG_KEY = Key("operator-requests", RequestLog, is_compressed=True)


async def create_request_id(store: MetadataStore, log_key: Key[RequestLog]) -> RequestId:
    listing = await store.list_prefix(log_key.path)
    log = log_key.decode_record(listing.entries[0].value) if listing.entries else RequestLog()
    return RequestId(
        store.get_history_id(), log.list_positions()[-1], listing.revision, secrets.token_hex(16)
    )


@dataclass(frozen=True)
class Command:
    """A request that was created at ``position`` of the log at ``log_key``."""

    log_key: Key[RequestLog]
    max_entry_count: int
    position: str
    request: LoggedRequest

    async def prepare_once(
        self,
        transaction: StoreTransaction,
        prepare: Callable[[], Awaitable[JsonValue]],
        review_writes: Callable[[], Awaitable[Refusal | None]] | None = None,
    ) -> LoggedRequest:
        """Return the request with its outcome. Keep the writes of ``prepare`` only if they may still apply.

        A refusal and a request without an effect are logged too, so that no delayed attempt overrides them.
        ``review_writes`` runs only if the writes would apply. It can replace them, and refuse the request.
        """
        outcome = await self._prepare_outcome(transaction, prepare)
        # Read last, so that unrelated requests during a slow ``prepare`` do not fail the guard.
        log = await transaction.read_record(self.log_key) or RequestLog()
        later_entries = log.list_entries_after(self.position)
        for entry in later_entries:
            if entry.digest == outcome.digest:
                transaction.discard_writes()
                return entry
        if transaction.writes and (other := next(filter(outcome.has_conflict, later_entries), None)):
            # ``prepare`` may have read before that commit, which can have left it nothing to do.
            transaction.discard_writes()
            outcome = await self._prepare_outcome(transaction, prepare)
            if transaction.writes:
                raise ConflictError(
                    SUPERSEDED_CODE,
                    f"The request changed nothing, because another one on the same subject ({other.route}) "
                    "completed after it began. Check the present state before you send a new request.",
                )
        if transaction.writes and review_writes and (refusal := await review_writes()):
            outcome = self.request.model_copy(update={"refusal": refusal})
        transaction.put_record(self.log_key, log.append_entry(outcome, self.max_entry_count))
        return outcome

    async def _prepare_outcome(
        self, transaction: StoreTransaction, prepare: Callable[[], Awaitable[JsonValue]]
    ) -> LoggedRequest:
        try:
            return self.request.model_copy(update={"result": await prepare()})
        except tuple(REFUSAL_TYPES.values()) as error:
            transaction.discard_writes()
            refusal = Refusal(code=error.code, message=error.message, http_status=error.http_status)
            return self.request.model_copy(update={"refusal": refusal})
