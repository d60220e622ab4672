"""Holds the metadata's changes back until the archive has the objects that they record.

A record that names an object is committed with or after that object's own record, and the tombstone follows
the last such record. So the records under ``objects/`` show which states the archive can restore.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from fedmerge.metadata.snapshots import EPOCH_KEY
from fedmerge.metadata.store import Changes, Entry
from fedmerge.node.operators.records import OPERATORS_KEY
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone
from fedmerge.storage.records import StoredObject

_MAX_BATCH_COUNT = 600  # Further changes join the last batch.


def is_pending(stored_object: StoredObject, archive_id: str) -> bool:
    """A lost chunk is never pending, because it would hide the lag of the others."""
    if stored_object.is_offloaded:
        return False
    if stored_object.archive_id != archive_id and not stored_object.missing_indices:
        return True
    return bool(list_pending_indices(stored_object, archive_id))


def list_pending_indices(stored_object: StoredObject, archive_id: str) -> list[int]:
    """Later versions can share the intact chunks of an object that has lost others."""
    return [
        index
        for index in range(len(stored_object.chunks))
        if not stored_object.is_archived(archive_id, index) and index not in stored_object.missing_indices
    ]


def _may_revoke(key: str) -> bool:
    """Whether ``apply_late_log`` reads ``key``, for a member or for an operator."""
    if key in (EPOCH_KEY.path, OPERATORS_KEY.path) or key.startswith(FEDERATION_PREFIX):
        return True
    return key.count("/") == 2 and key == FederationKeys(key.split("/")[1]).tokens.path


@dataclass
class Batch:
    """The changes up to ``revision``, which include each one before the Unix time ``time``.

    With ``is_snapshot``, ``entries`` are the whole state. The archive lacks the objects ``pending_ids``, and
    no copy is due for ``settled_ids``. ``revocations`` are the entries for which ``_may_revoke`` holds.
    """

    entries: dict[str, Entry | None]
    revision: int
    time: float
    is_snapshot: bool
    pending_ids: set[str]
    settled_ids: set[str]
    deleted_ids: set[str]
    revocations: dict[str, Entry | None]

    @classmethod
    def from_changes(cls, changes: Changes, time: float, is_snapshot: bool, archive_id: str) -> Self:
        batch = cls(changes.entries, changes.revision, time, is_snapshot, set(), set(), set(), {})
        for key, entry in changes.entries.items():
            if _may_revoke(key):
                batch.revocations[key] = entry
            elif key.startswith(OBJECT_PREFIX):
                if entry is None or is_tombstone(entry):
                    object_ids = batch.deleted_ids
                elif is_pending(StoredObject.decode_stored(entry.value), archive_id):
                    object_ids = batch.pending_ids
                else:
                    object_ids = batch.settled_ids
                object_ids.add(key.removeprefix(OBJECT_PREFIX))
        return batch

    def append_batch(self, later: "Batch") -> None:
        """``later`` is no snapshot."""
        self.entries.update(later.entries)
        self.revocations.update(later.revocations)
        for key, entry in later.entries.items():
            if entry is None and self.is_snapshot:  # The key itself can name an erased update.
                del self.entries[key]
        self.revision, self.time = later.revision, later.time
        self.pending_ids -= later.deleted_ids
        self.pending_ids |= later.pending_ids
        self.deleted_ids |= later.deleted_ids


class HeldChanges:
    """A queue of batches. Nothing waits for an object that ``is_uncopyable``, by its id."""

    def __init__(self, is_uncopyable: Callable[[str], bool]) -> None:
        self.batches: list[Batch] = []
        self._is_uncopyable = is_uncopyable

    @property
    def has_snapshot(self) -> bool:
        return any(batch.is_snapshot for batch in self.batches)

    def add_batch(self, batch: Batch) -> None:
        for earlier in self.batches:
            earlier.pending_ids -= batch.settled_ids
        is_joined = not batch.entries or len(self.batches) >= _MAX_BATCH_COUNT
        if self.batches and is_joined and not batch.is_snapshot:
            self.batches[-1].append_batch(batch)
        else:
            self.batches.append(batch)

    def collect_revocations(self) -> dict[str, Entry | None]:
        """Return those of all batches, without a value that a later one has deleted."""
        revocations: dict[str, Entry | None] = {}
        for batch in self.batches:
            if batch.is_snapshot:
                revocations.clear()
            revocations.update(batch.revocations)
        return revocations

    def join_ready_batches(self) -> Batch | None:
        """Replace the longest prefix whose final state has no pending object by one batch, and return that.

        An object that is deleted before its copy holds the prefix until that includes its tombstone.
        """
        start_index, ready_range = 0, range(0)
        missing_ids: set[str] = set()
        for index, batch in enumerate(self.batches):
            if batch.is_snapshot:
                start_index, missing_ids = index, set()
            missing_ids -= batch.deleted_ids
            missing_ids.update(key for key in batch.pending_ids if not self._is_uncopyable(key))
            if not missing_ids:
                ready_range = range(start_index, index + 1)
        if not ready_range:
            return None
        joined = self.batches[ready_range[0]]
        for index in ready_range[1:]:
            joined.append_batch(self.batches[index])
        self.batches[: ready_range.stop] = [joined]
        return joined
