"""Typed reads and optimistic transactions on the metadata store, with their events and audit entries."""

import asyncio
import random
import uuid
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Mapping, Sequence
from datetime import UTC, datetime
from functools import lru_cache
from typing import Generic, NamedTuple, TypeVar

from pydantic import JsonValue

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.metadata.batching import ReadBatcher
from fedmerge.metadata.events import OUTBOX_KINDS, Event, EventBus
from fedmerge.metadata.group_commit import GroupCommitter
from fedmerge.metadata.keys import Key, Record, get_audit_key, get_outbox_key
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

Result = TypeVar("Result")

_MAX_ATTEMPT_COUNT = 20
# A burst of uploads waits here and not in the store, where it would delay the renewal of the lease.
_MAX_CONCURRENT_COMMIT_COUNT = 16
_CACHED_PREFIX_COUNT = 64


class Actor(NamedTuple):
    """Who causes a transaction, and from which host. ``AuditEntry`` lists the forms of ``name``."""

    name: str
    address: str | None


_LOCAL_ACTOR = Actor("local", None)


class StoreReader(ABC):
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


class StoreTransaction(StoreReader):
    """Collects writes, which apply only if nothing that the transaction read has changed."""

    def __init__(self, reader: StoreReader, now: float, attempt_index: int) -> None:
        self.now = now
        self.actor = _LOCAL_ACTOR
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
        if key.is_immutable:
            self.guards.append(KeyUnchanged(key.path, 0))
        self.writes[key.path] = Put(key.path, key.encode_record(record))

    def delete_record(self, key: Key[Record]) -> None:
        self.writes[key.path] = Delete(key.path)

    def discard_writes(self) -> None:
        self.writes.clear()
        self.events.clear()

    def include_operations(self, guards: Sequence[Guard], writes: Sequence[Write]) -> None:
        self.guards.extend(guards)
        self.writes.update((write.key, write) for write in writes)

    def add_event(self, kind: str, federation: str | None, **details: JsonValue) -> None:
        self.events.append(Event(kind, federation, details))
        if kind in OUTBOX_KINDS:
            time = datetime.fromtimestamp(self.now, UTC)
            event = WebhookEvent(
                id=uuid.uuid4().hex, event=kind, time=time, federation=federation, details=details
            )
            self.put_record(get_outbox_key(event, len(self.events)), event)

    def add_audit_entry(self, action: str, federation: str | None, **details: JsonValue) -> None:
        self.put_audit_entry(uuid.uuid4().hex, action, federation, details)

    def put_audit_entry(
        self, entry_id: str, action: str, federation: str | None, details: dict[str, JsonValue]
    ) -> None:
        time = datetime.fromtimestamp(self.now, UTC)
        actor, address = self.actor
        entry = AuditEntry(
            time=time, actor=actor, address=address, action=action, federation=federation, details=details
        )
        self.put_record(get_audit_key(entry_id), entry)
        self.add_event(action, federation, **details)


TransactionType = TypeVar("TransactionType", bound=StoreTransaction)


class TransactionRunner(StoreReader, Generic[TransactionType]):
    def __init__(
        self,
        store: MetadataStore,
        get_time: Callable[[], float],
        create_transaction: Callable[[StoreReader, float, int], TransactionType],
    ) -> None:
        self._create_transaction = create_transaction
        self.store = store
        self.actor = _LOCAL_ACTOR  # That of each transaction for which no caller is named.
        self.events = EventBus()
        self.on_commit: Callable[[], None] = lambda: None  # Also called if the outcome is unknown.
        self.get_time = get_time
        self._commit_permits = asyncio.Semaphore(_MAX_CONCURRENT_COMMIT_COUNT)
        self._committer = GroupCommitter(store)
        self._get_view = lru_cache(_CACHED_PREFIX_COUNT)(
            lambda prefix, record_type, _: _PrefixView(store, prefix, record_type)
        )

    async def read_entry(self, path: str) -> Entry | None:
        return await self.store.get(path)

    async def list_records(
        self, prefix: str, record_type: type[Record], generation: int = 0
    ) -> Mapping[str, Record]:
        """Return the records, sorted by the rest of their keys, as of one revision.

        The result can also have deleted records that an earlier call with the same ``generation`` returned.
        """
        view: _PrefixView[Record] = self._get_view(prefix, record_type, generation)
        return await view.batcher.submit_request(None)

    async def run_transaction(
        self,
        prepare: Callable[[TransactionType], Awaitable[Result]],
        *,
        is_groupable: bool = False,
        actor: Actor | None = None,
    ) -> Result:
        """Call ``prepare`` until its writes commit, and return its last result.

        An attempt whose outcome is unknown may have committed, so ``prepare`` must recognise its own effect
        and then write nothing. With ``is_groupable``, the first attempt may share its revision with others.
        """
        for attempt_index in range(_MAX_ATTEMPT_COUNT):
            transaction = self._create_transaction(self, self.get_time(), attempt_index)
            transaction.actor = actor or self.actor
            result = await prepare(transaction)
            if not (writes := list(transaction.writes.values())):
                return result
            try:
                if is_groupable and attempt_index == 0:
                    revision = await self._committer.commit_in_group(transaction.guards, writes)
                else:
                    async with self._commit_permits:
                        revision = await self.store.commit(transaction.guards, writes)
            except OutcomeUnknownError:
                if attempt_index > 0:
                    raise
                continue
            finally:
                self.on_commit()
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
