"""The reads and writes that the transactions of federations share."""

from collections.abc import Callable
from functools import lru_cache

from pydantic import JsonValue

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.metadata.keys import Key, Record
from fedmerge.metadata.store import Entry, MetadataStore
from fedmerge.metadata.transactions import StoreReader, StoreTransaction, TransactionRunner
from fedmerge.rounds.history.reader import HistoryReader
from fedmerge.rounds.invariants import check_transition
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys
from fedmerge.rounds.records import Federation, Participation, get_public_name

# Every request reads this record, which lists all members and rarely changes.
_decode_federation: Callable[[bytes], Federation] = lru_cache(32)(Federation.decode_stored)


def _decode_live_federation(entry: Entry | None) -> Federation | None:
    federation = None if entry is None else _decode_federation(entry.value)
    return None if federation is None or federation.is_deleted else federation


def _stores_current_time(previous: Federation | None, federation: Federation) -> bool:
    """Whether the change sets a deadline, a time of the weekly limit, or a manifest's ``published_at``."""
    return (
        previous is None
        or federation.round.deadline not in (None, previous.round.deadline)
        or federation.open_times != previous.open_times
        or federation.latest_version != previous.latest_version
    )


class Reader(StoreReader):
    history: HistoryReader

    async def read_version_record(self, name: str, number: int, key: Key[Record]) -> Record | None:
        """Read a report, an aggregate, the review or the merge request of version ``number``."""
        return await self.history.read_record(self, name, number, key)

    async def read_federation(self, name: str) -> Federation:
        federation = await self.find_federation(name)
        if federation is None:
            raise NotFoundError(
                "federation_not_found", f"Federation {get_public_name(name)!r} does not exist."
            )
        return federation

    async def find_federation(self, name: str) -> Federation | None:
        """``name`` is the internal name, so the successor of a deleted federation does not match."""
        federation = _decode_live_federation(await self.read_entry(FEDERATION_PREFIX + get_public_name(name)))
        return federation if federation is not None and federation.name == name else None


class Transaction(StoreTransaction, Reader):
    def __init__(
        self, reader: StoreReader, now: float, attempt_index: int, is_clock_confirmed: bool = True
    ) -> None:
        super().__init__(reader, now, attempt_index)
        self.is_clock_confirmed = is_clock_confirmed

    def add_event(self, kind: str, federation: str | None, **details: JsonValue) -> None:
        super().add_event(kind, federation and get_public_name(federation), **details)

    def add_audit_entry(self, action: str, federation: str | None, **details: JsonValue) -> None:
        super().add_audit_entry(action, federation and get_public_name(federation), **details)

    def require_confirmed_clock(self) -> None:
        """Call this before ``now`` is stored where a later decision depends on it."""
        if not self.is_clock_confirmed:
            raise UnavailableError(
                "clock_unconfirmed",
                "The request stores the current time, but this node has seen no peer and no coordinator "
                "since its start, so its clock is unconfirmed. Start a second node, or use another node.",
            )

    def put_federation(self, previous: Federation | None, federation: Federation) -> None:
        check_transition(previous, federation)
        if _stores_current_time(previous, federation):
            self.require_confirmed_clock()
        self.put_record(FederationKeys(federation.name).federation, federation)
        current = federation.round
        if current.is_open and (
            previous is None or previous.round.is_scheduled or previous.round.number != current.number
        ):
            self.add_event("round_opened", federation.name, round=current.number)


class Repository(TransactionRunner[Transaction], Reader):
    def __init__(
        self,
        store: MetadataStore,
        get_time: Callable[[], float],
        is_clock_confirmed: Callable[[], bool] = lambda: True,
    ) -> None:
        def create_transaction(reader: StoreReader, now: float, attempt_index: int) -> Transaction:
            transaction = Transaction(reader, now, attempt_index, is_clock_confirmed())
            transaction.history = self.history
            return transaction

        super().__init__(store, get_time, create_transaction)
        self.history = HistoryReader(self)

    async def find_confirmed_federation(self, public_name: str) -> Federation | None:
        """Neither the result nor any later read misses a commit that completed before the call."""
        return _decode_live_federation(await self.store.get_confirmed(FEDERATION_PREFIX + public_name))

    async def list_federation_names(self) -> list[str]:
        """Return the internal names, sorted by public name."""
        records = await self.list_records(FEDERATION_PREFIX, Federation)
        return [federation.name for federation in records.values() if not federation.is_deleted]

    async def list_participations(self, federation_name: str, round_number: int) -> tuple[Participation, ...]:
        """Return the round's records, sorted by member, as they were at one revision."""
        prefix = FederationKeys(federation_name).get_participation_prefix(round_number)
        return tuple((await self.list_records(prefix, Participation)).values())
