"""Makes the store equal to a snapshot. No node serves until that has finished."""

import uuid
from collections.abc import Iterator, Sequence

from fedmerge.errors import ConflictError
from fedmerge.metadata.keys import AUDIT_PREFIX, OUTBOX_PREFIX
from fedmerge.metadata.snapshots import EPOCH_KEY, Snapshot
from fedmerge.metadata.store import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Delete,
    MetadataStore,
    PrefixUnchanged,
    Put,
    ValueEquals,
    Write,
    count_written_bytes,
)
from fedmerge.node.commit_log.follower import is_restorable
from fedmerge.node.monitoring.webhooks import build_position_resets

RESTORE_MARKER_KEY = "restore-in-progress"


async def read_snapshot(store: MetadataStore, now: float) -> Snapshot:
    listing = await store.list_prefix("")
    entries = {entry.key: entry for entry in listing.entries if is_restorable(entry.key)}
    return Snapshot(entries, listing.revision, now)


async def check_store_empty(store: MetadataStore) -> ValueEquals | PrefixUnchanged:
    """Raise if ``store`` holds anything but an interrupted recovery.

    The returned guard fails once another recovery has finished.
    """
    listing = await store.list_prefix("")
    values = {entry.key: entry.value for entry in listing.entries if is_restorable(entry.key)}
    if RESTORE_MARKER_KEY in values:
        return ValueEquals(RESTORE_MARKER_KEY, values[RESTORE_MARKER_KEY])
    if values:
        raise ConflictError(
            "store_not_empty",
            "The metadata store already holds records. Restore only into voters without etcd data.",
        )
    return PrefixUnchanged(EPOCH_KEY.path, listing.revision)


def _create_takeover_error() -> ConflictError:
    return ConflictError("store_not_empty", "Another recovery has taken over the metadata store.")


class StoreLoader:
    """A later loader takes over from an interrupted one, and loads from the start."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._marker = Put(RESTORE_MARKER_KEY, uuid.uuid4().hex.encode())

    async def load_snapshot(self, snapshot: Snapshot, requires_empty_store: bool) -> None:
        guards = [await check_store_empty(self._store)] if requires_empty_store else []
        if await self._store.commit(guards, [self._marker]) is None:
            raise _create_takeover_error()
        stored = (await read_snapshot(self._store, 0.0)).entries
        writes: list[Write] = [Delete(key) for key in stored.keys() - {*snapshot.entries, RESTORE_MARKER_KEY}]
        for entry in sorted(snapshot.entries.values(), key=lambda entry: (entry.revision, entry.key)):
            if entry.key not in stored or stored[entry.key].value != entry.value:
                writes.append(Put(entry.key, entry.value))
        await self.commit_writes(writes)
        await self.commit_writes(await build_position_resets(self._store))

    async def commit_writes(self, writes: Sequence[Write]) -> None:
        for batch in _split_batches(writes):
            if await self._store.commit([ValueEquals(self._marker.key, self._marker.value)], batch) is None:
                raise _create_takeover_error()

    async def finish_loading(self, writes: Sequence[Write]) -> None:
        await self.commit_writes([*writes, Delete(RESTORE_MARKER_KEY)])


def _split_batches(writes: Sequence[Write]) -> Iterator[list[Write]]:
    batch: list[Write] = []
    byte_count = 0
    for write in writes:
        byte_count += count_written_bytes([write])
        is_full = len(batch) == MAX_TRANSACTION_OPERATIONS or byte_count > MAX_TRANSACTION_BYTES
        # The audit log and the outbox are ordered by revision, so each of their entries needs its own.
        if batch and (is_full or write.key.startswith((AUDIT_PREFIX, OUTBOX_PREFIX))):
            yield batch
            batch, byte_count = [], count_written_bytes([write])
        batch.append(write)
    if batch:
        yield batch
