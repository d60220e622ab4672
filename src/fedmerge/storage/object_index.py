"""The object records in the metadata store.

``objects/<id>`` is absent while an object is written, holds its ``StoredObject`` once it is committed, and
holds a tombstone once it is deleted. A commit requires the key to be absent, and nodes delete an object with
a record only on seeing its tombstone. So a commit and a clean-up cannot both succeed. A tombstone leaves the
store only for a history page, once the end of its round refuses every commit of the object.

etcd reads every value of a range before it filters by revision, and ``objects/`` is large. So each write
also overwrites the marker of its *shard*, the first characters of its id, and nodes poll the markers.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from fedmerge.errors import NotFoundError, UnavailableError
from fedmerge.membership.records import require_active_node
from fedmerge.metadata.store import (
    Delete,
    Entry,
    Guard,
    KeyUnchanged,
    MetadataStore,
    PrefixUnchanged,
    Put,
    Write,
)
from fedmerge.storage.records import StoredObject

OBJECT_PREFIX = "objects/"
# Marks an object that a node writes by itself. Unlike an upload, no other record would lead to its deletion.
UNCOMMITTED_PREFIX = "uncommitted-objects/"
# Each write of this key makes every node delete its orphans: objects whose records a restore has lost.
ORPHAN_DELETION_KEY = "orphan-deletion"
# Exists from an incomplete recovery until the operator has accepted its loss. Nodes keep orphans meanwhile,
# and the objects that were uncommitted then: the lost commits can have published them.
RECOVERY_HOLD_KEY = "recovery-hold"
_TOMBSTONE = b"deleted"
_SHARD_MARKER_PREFIX = "object-shards/"
_SHARD_NAME_LENGTH = 2
# Accompanies the removal of tombstones. A listing of changes omits deleted keys, so nodes read all again.
TOMBSTONE_REMOVAL_MARKER = Put(_SHARD_MARKER_PREFIX + "~removal", b"1")
_MIN_JOINED_SHARD_COUNT = 4
_MAX_CHANGE_ATTEMPT_COUNT = 4


class TransactionPart(NamedTuple):
    guards: list[Guard]
    writes: list[Write]


class ObjectEntry(NamedTuple):
    stored_object: StoredObject
    revision: int


class OffloadedEntry(NamedTuple):
    archive_id: str | None
    chunk_count: int
    revision: int


def build_commit(stored_object: StoredObject) -> TransactionPart:
    """Record the object, if it is neither recorded nor deleted and all its nodes are still active."""
    key = OBJECT_PREFIX + stored_object.object_id
    return TransactionPart(
        [KeyUnchanged(key, 0), *(require_active_node(*item) for item in stored_object.disk_ids.items())],
        [*build_object_writes(stored_object), Delete(UNCOMMITTED_PREFIX + stored_object.object_id)],
    )


def build_object_writes(stored_object: StoredObject) -> list[Write]:
    return _build_writes(stored_object.object_id, stored_object.model_dump_json().encode())


def build_deletion(object_id: str) -> TransactionPart:
    """Write the tombstone, whether or not the object is committed. The caller's guards decide if it may.

    Parts for several objects may write the same marker, so a caller that joins them keeps one write per key.
    """
    return TransactionPart([], _build_writes(object_id, _TOMBSTONE))


def build_tombstone_entry(object_id: str, revision: int) -> Entry:
    return Entry(OBJECT_PREFIX + object_id, _TOMBSTONE, revision)


def _build_writes(object_id: str, value: bytes) -> list[Write]:
    marker_key = _SHARD_MARKER_PREFIX + object_id[:_SHARD_NAME_LENGTH]
    return [Put(OBJECT_PREFIX + object_id, value), Put(marker_key, b"1")]


async def read_entry(store: MetadataStore, object_id: str) -> ObjectEntry:
    entry = await store.get(OBJECT_PREFIX + object_id)
    if entry is None:
        raise NotFoundError("object_not_found", f"Object {object_id} is not recorded.")
    if entry.value == _TOMBSTONE:
        raise NotFoundError("object_deleted", f"Object {object_id} was deleted.")
    return _parse_entry(entry)


async def change_object(
    store: MetadataStore, object_id: str, guards: Sequence[Guard], **changes: object
) -> None:
    """Set fields of an object's record. Raise ``NotFoundError`` if the object was deleted."""
    await _replace_object(store, object_id, guards, lambda record: record.model_copy(update=changes))


async def offload_object(
    store: MetadataStore, verified: StoredObject, guard: Guard, writes: Sequence[Write] = ()
) -> None:
    """Make the nodes delete their replicas of an object that its archive has intact.

    ``verified`` may add a descriptor chunk to the record. ``writes`` are part of the same commit.
    """

    def remove_replicas(record: StoredObject) -> StoredObject:
        if len(record.chunks) > len(verified.chunks):  # ``verified`` precedes another coordinator's commit.
            return record
        return StoredObject(
            object_id=record.object_id,
            chunks=verified.chunks,
            replicas=((),) * len(verified.chunks),
            disk_ids={},
            replacement_id=record.replacement_id,
            archive_id=verified.archive_id,
            is_offloaded=True,
            has_descriptor_chunk=verified.has_descriptor_chunk,
        )

    await _replace_object(store, verified.object_id, [guard], remove_replicas, writes)


async def recall_object(store: MetadataStore, object_id: str) -> None:
    """Undo ``offload_object``. The object then lacks its replicas, which repair fetches from the archive."""
    await change_object(store, object_id, [], is_offloaded=False)


async def mark_unarchived(store: MetadataStore, object_id: str, indices: Sequence[int]) -> None:
    """Make the archiver copy the chunks ``indices`` again."""
    await _replace_object(store, object_id, [], lambda record: record.add_unarchived_indices(indices))


async def _replace_object(
    store: MetadataStore,
    object_id: str,
    guards: Sequence[Guard],
    change: Callable[[StoredObject], StoredObject],
    writes: Sequence[Write] = (),
) -> None:
    for _ in range(_MAX_CHANGE_ATTEMPT_COUNT):
        record, revision = await read_entry(store, object_id)
        unchanged = KeyUnchanged(OBJECT_PREFIX + object_id, revision)
        changed = change(record)
        if changed == record or await store.commit(
            [unchanged, *guards], [*build_object_writes(changed), *writes]
        ):
            return
    raise UnavailableError("transaction_conflict", f"The record of object {object_id} keeps changing.")


def is_tombstone(entry: Entry | None) -> bool:
    return entry is not None and entry.value == _TOMBSTONE


def find_replacement_id(entry: Entry | None) -> str | None:
    """Return the ``replacement_id`` of an object's record, unless that is absent or a tombstone."""
    return _parse_entry(entry).stored_object.replacement_id if entry and entry.value != _TOMBSTONE else None


def _parse_entry(entry: Entry) -> ObjectEntry:
    return ObjectEntry(StoredObject.decode_stored(entry.value), entry.revision)


def _join_shards(shards: list[str]) -> list[str]:
    """Return prefixes that cover ``shards``. After a burst, a request per shard costs more than its bytes."""
    counts = Counter(shard[0] for shard in shards)
    return sorted({shard[0] if counts[shard[0]] >= _MIN_JOINED_SHARD_COUNT else shard for shard in shards})


class ObjectIndex:
    """A node's copy of all object records. A refresh reads only the shards that changed.

    ``entries`` has the objects that belong on the nodes, and ``offloaded`` those that only the archive keeps.
    """

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self.revision = 0
        self._lock = asyncio.Lock()  # Concurrent refreshes could apply an older listing last.
        self.entries: dict[str, ObjectEntry] = {}
        self.offloaded: dict[str, OffloadedEntry] = {}
        self.tombstone_revisions: dict[str, int] = {}

    def count_archived_chunks(self, archive_id: str) -> dict[str, int]:
        """Return the number of chunks of each object that is recorded as archived, by object id."""
        records = (entry.stored_object for entry in self.entries.values())
        return {item.object_id: len(item.chunks) for item in records if item.archive_id == archive_id} | {
            key: entry.chunk_count for key, entry in self.offloaded.items() if entry.archive_id == archive_id
        }

    def select_unrecorded_ids(self, object_ids: set[str]) -> set[str]:
        return object_ids - self.entries.keys() - self.offloaded.keys() - self.tombstone_revisions.keys()

    def build_unchanged_guard(self) -> Guard:
        """Return a guard that fails once any object's record is later than the last refresh."""
        return PrefixUnchanged(_SHARD_MARKER_PREFIX, self.revision)

    async def refresh(self) -> None:
        async with self._lock:
            markers = await self._store.list_prefix(_SHARD_MARKER_PREFIX, after_revision=self.revision)
            shards = [entry.key.removeprefix(_SHARD_MARKER_PREFIX) for entry in markers.entries]
            if not self.revision or any(item.key == TOMBSTONE_REMOVAL_MARKER.key for item in markers.entries):
                await self._read_all_records()
            else:
                for shard in _join_shards(shards):
                    listing = await self._store.list_prefix(
                        OBJECT_PREFIX + shard, after_revision=self.revision
                    )
                    self._apply_entries(listing.entries)
            self.revision = markers.revision

    async def _read_all_records(self) -> None:
        listing = await self._store.list_prefix(OBJECT_PREFIX)
        listed_ids = {entry.key.removeprefix(OBJECT_PREFIX) for entry in listing.entries}
        for records in (self.entries, self.offloaded, self.tombstone_revisions):
            for object_id in records.keys() - listed_ids:
                del records[object_id]
        self._apply_entries(entry for entry in listing.entries if entry.revision > self.revision)

    def _apply_entries(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            object_id = entry.key.removeprefix(OBJECT_PREFIX)
            self.offloaded.pop(object_id, None)
            if entry.value == _TOMBSTONE:
                self.entries.pop(object_id, None)
                self.tombstone_revisions[object_id] = entry.revision
            elif (parsed := _parse_entry(entry)).stored_object.is_offloaded:
                self.entries.pop(object_id, None)
                archive_id, chunk_count = parsed.stored_object.archive_id, len(parsed.stored_object.chunks)
                self.offloaded[object_id] = OffloadedEntry(archive_id, chunk_count, entry.revision)
            else:
                self.entries[object_id] = parsed
