"""Typed reads and optimistic transactions on the metadata store."""

import asyncio
import random
import uuid
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Mapping, Sequence
from datetime import UTC, datetime
from functools import lru_cache, partial
from typing import Generic, TypeVar

from pydantic import JsonValue

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.metadata.batching import ReadBatcher
from fedmerge.metadata.store import (
    Delete,
    Entry,
    Guard,
    KeyUnchanged,
    MetadataStore,
    OutcomeUnknownError,
    Put,
    Write,
)
from fedmerge.protocol.monitoring_messages import WebhookEvent
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.events import OUTBOX_KINDS, Event, EventBus
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys, Key, Record, get_audit_key, get_outbox_key
from fedmerge.rounds.records import Federation, Participation

Result = TypeVar("Result")

_MAX_ATTEMPT_COUNT = 20
# A burst of uploads waits here and not in the store, where it would delay the renewal of the lease.
_MAX_CONCURRENT_COMMIT_COUNT = 16
_CACHED_PREFIX_COUNT = 64

# Every request reads this record, which lists all members and rarely changes.
_decode_federation: Callable[[bytes], Federation] = lru_cache(32)(Federation.decode_stored)


class Reader(ABC):
    """Linearizable reads. Two reads are not one snapshot: the later one can see a later revision."""

    @abstractmethod
    async def read_entry(self, path: str) -> Entry | None: ...

    async def read_record(self, key: Key[Record]) -> Record | None:
        entry = await self.read_entry(key.path)
        return None if entry is None else key.decode_record(entry.value)

    async def require_record(self, key: Key[Record], code: str, message: str) -> Record:
        record = await self.read_record(key)
        if record is None:
            raise NotFoundError(code, message)
        return record

    async def read_federation(self, name: str) -> Federation:
        federation = await self.find_federation(name)
        if federation is None:
            raise NotFoundError("federation_not_found", f"Federation {name!r} does not exist.")
        return federation

    async def find_federation(self, name: str) -> Federation | None:
        entry = await self.read_entry(FEDERATION_PREFIX + name)
        return None if entry is None else _decode_federation(entry.value)


class Transaction(Reader):
    """Collects writes, which apply only if nothing that the transaction read has changed."""

    def __init__(self, reader: Reader, now: float, attempt_index: int) -> None:
        self.now = now
        self.attempt_index = attempt_index
        self.guards: list[Guard] = []
        self.writes: dict[str, Write] = {}
        self.events: list[Event] = []
        self._reader = reader

    async def read_entry(self, path: str) -> Entry | None:
        entry = await self._reader.read_entry(path)
        self.guards.append(KeyUnchanged(path, entry.revision if entry else 0))
        return entry

    def put_record(self, key: Key[Record], record: Record) -> None:
        self.writes[key.path] = Put(key.path, key.encode_record(record))

    def delete_record(self, key: Key[Record]) -> None:
        self.writes[key.path] = Delete(key.path)

    def include_operations(self, guards: Sequence[Guard], writes: Sequence[Write]) -> None:
        self.guards.extend(guards)
        self.writes.update((write.key, write) for write in writes)

    def put_federation(self, previous: Federation | None, federation: Federation) -> None:
        self.put_record(FederationKeys(federation.name).federation, federation)
        current = federation.round
        if current.is_open and (
            previous is None or previous.round.is_scheduled or previous.round.number != current.number
        ):
            self.add_event("round_opened", federation.name, round=current.number)

    def add_event(self, kind: str, federation: str | None, **details: JsonValue) -> None:
        self.events.append(Event(kind, federation, details))
        if kind in OUTBOX_KINDS:
            time = datetime.fromtimestamp(self.now, UTC)
            event = WebhookEvent(
                id=uuid.uuid4().hex, event=kind, time=time, federation=federation, details=details
            )
            self.put_record(get_outbox_key(event), event)

    def add_audit_entry(self, action: str, federation: str | None, **details: JsonValue) -> None:
        time = datetime.fromtimestamp(self.now, UTC)
        entry = AuditEntry(time=time, action=action, federation=federation, details=details)
        self.put_record(get_audit_key(uuid.uuid4().hex), entry)
        self.add_event(action, federation, **details)


class Repository(Reader):
    def __init__(self, store: MetadataStore, get_time: Callable[[], float]) -> None:
        self.store = store
        self.events = EventBus()
        self.get_time = get_time
        self._commit_permits = asyncio.Semaphore(_MAX_CONCURRENT_COMMIT_COUNT)
        self._get_view = lru_cache(_CACHED_PREFIX_COUNT)(partial(_PrefixView, store))

    async def find_confirmed_federation(self, name: str) -> Federation | None:
        """Neither the result nor any later read misses a commit that completed before the call."""
        entry = await self.store.get_confirmed(FEDERATION_PREFIX + name)
        return None if entry is None else _decode_federation(entry.value)

    async def read_entry(self, path: str) -> Entry | None:
        return await self.store.get(path)

    async def list_records(self, prefix: str, record_type: type[Record]) -> Mapping[str, Record]:
        """Return records that are never deleted, sorted by the rest of their keys, as of one revision."""
        view: _PrefixView[Record] = self._get_view(prefix, record_type)
        return await view.batcher.submit_request(None)

    async def list_federation_names(self) -> list[str]:
        return list(await self.list_records(FEDERATION_PREFIX, Federation))

    async def list_participations(self, federation_name: str, round_number: int) -> tuple[Participation, ...]:
        """Return the round's records, sorted by member, as they were at one revision."""
        prefix = FederationKeys(federation_name).get_participation_prefix(round_number)
        return tuple((await self.list_records(prefix, Participation)).values())

    async def run_transaction(self, prepare: Callable[[Transaction], Awaitable[Result]]) -> Result:
        """Call ``prepare`` until its writes commit, and return its last result.

        An attempt whose outcome is unknown may have committed, so ``prepare`` must recognise its own effect
        and then write nothing.
        """
        for attempt_index in range(_MAX_ATTEMPT_COUNT):
            transaction = Transaction(self, self.get_time(), attempt_index)
            result = await prepare(transaction)
            if not transaction.writes:
                return result
            try:
                async with self._commit_permits:
                    revision = await self.store.commit(transaction.guards, list(transaction.writes.values()))
            except OutcomeUnknownError:
                if attempt_index > 0:
                    raise
                continue
            if revision is not None:
                for event in transaction.events:
                    self.events.emit_event(event)
                return result
            await asyncio.sleep(random.uniform(0, 0.005 * attempt_index))
        raise UnavailableError(
            "transaction_conflict", f"Concurrent changes aborted the transaction {_MAX_ATTEMPT_COUNT} times."
        )


class _PrefixView(Generic[Record]):
    """Fetches only the records written since the last read, so it suits only keys that are never deleted."""

    def __init__(self, store: MetadataStore, prefix: str, record_type: type[Record]) -> None:
        self.batcher = ReadBatcher(self._read_changes)
        self._store = store
        self._prefix = prefix
        self._record_type = record_type
        self._revision = 0
        self._records: dict[str, Record] = {}

    async def _read_changes(self, _: Sequence[None]) -> Mapping[str, Record]:
        listing = await self._store.list_prefix(self._prefix, after_revision=self._revision)
        self._revision = listing.revision
        if listing.entries:
            changes = {
                entry.key.removeprefix(self._prefix): self._record_type.decode_stored(entry.value)
                for entry in listing.entries
            }
            self._records = dict(sorted((self._records | changes).items()))
        return self._records
