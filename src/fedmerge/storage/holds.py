"""Holds that keep the bytes of deleted objects on the disks while a backup copies them.

A hold covers every object whose tombstone is written after it. A node removes an expired hold before it
deletes what the hold covered, so a hold that still exists has protected its backup throughout.

Each backup also writes a *start record* at the revision of its hold, which outlives the hold's expiry.
Overlapping backups with one name are indistinguishable, so a release must be valid for the oldest of them.
"""

import hashlib
import logging
import math
import time
import uuid

from fedmerge.errors import ConflictError
from fedmerge.metadata.store import Delete, KeyUnchanged, MetadataStore, PrefixUnchanged, Put
from fedmerge.storage.object_index import TOMBSTONE_REMOVAL_MARKER, ObjectIndex
from fedmerge.system import MAX_CLOCK_SKEW_SECONDS

logger = logging.getLogger(__name__)

HOLD_PREFIX = "deletion-holds/"
START_PREFIX = "backup-starts/"
_ENFORCED = b"enforced"
_DURATION_SEPARATOR = "+"


async def create_hold(
    store: MetadataStore, name: str, duration_seconds: float, is_enforced: bool
) -> list[str]:
    """Add a hold to those of ``name``, and return the keys whose deletion cancels it.

    ``is_enforced`` is false if the nodes run a release that ignores holds.
    """
    suffix = f"{_hash_name(name)}/{uuid.uuid4().hex}{_DURATION_SEPARATOR}{duration_seconds:f}"
    writes = [
        Put(HOLD_PREFIX + suffix, b"%f" % (time.time() + duration_seconds)),
        Put(START_PREFIX + suffix, _ENFORCED if is_enforced else b"ignored"),
    ]
    await store.commit([], writes)
    return [write.key for write in writes]


async def release_hold(store: MetadataStore, name: str) -> None:
    """End one backup of ``name``, and with the last one all holds. Raise unless its chunks were kept."""
    start_prefix = START_PREFIX + _hash_name(name)
    while True:
        await store.get_confirmed(start_prefix)  # Makes the following reads current.
        listing = await store.list_prefix(start_prefix)
        starts = sorted(listing.entries, key=lambda entry: entry.revision)
        holds = (await store.list_prefix(HOLD_PREFIX + _hash_name(name))).entries
        problem = None
        if not holds:
            problem = "it has no hold, which has expired, was released, or has another path"
        elif starts and starts[0].value != _ENFORCED:
            if await _has_tombstone(store, starts[0].revision, math.inf):
                problem = "data was deleted after its start, and release 0.1.0 ignores holds"
        elif starts and await _has_tombstone(store, starts[0].revision, min(hold.revision for hold in holds)):
            problem = "an earlier backup to this path is unfinished, and its hold has expired"
        ended = starts[-1:]  # The oldest stays, because any later call may be that backup's.
        deletions = [Delete(entry.key) for entry in (*ended, *(holds if len(starts) <= 1 else ()))]
        guards = [KeyUnchanged(entry.key, entry.revision) for entry in (*ended, *holds)]
        if not deletions or await store.commit(
            [PrefixUnchanged(start_prefix, listing.revision), *guards], deletions
        ):
            break
    if problem:
        remedy = "repeat the backup"
        if other_count := len(starts[1:]):
            remedy = f"run finish-backup for each of the unfinished backups ({other_count}), then {remedy}"
        raise ConflictError("backup_not_held", f"The backup {name} may lack chunks: {problem}; {remedy}.")


async def _has_tombstone(store: MetadataStore, start_revision: int, stop_revision: float) -> bool:
    """A tombstone that has moved to a history page since ``start_revision`` can have had any revision."""
    if start_revision >= stop_revision:
        return False
    object_index = ObjectIndex(store)
    await object_index.refresh()
    if (removal := await store.get(TOMBSTONE_REMOVAL_MARKER.key)) and removal.revision > start_revision:
        return True
    return any(
        start_revision < revision < stop_revision for revision in object_index.tombstone_revisions.values()
    )


async def find_oldest_hold(store: MetadataStore) -> float:
    """Return the revision of the oldest hold, or infinity."""
    return min((entry.revision for entry in (await store.list_prefix(HOLD_PREFIX)).entries), default=math.inf)


class HoldExpirer:
    """Wall clocks can disagree, so a hold's duration must also pass on this node's monotonic clock.

    A restart resets that measurement, so it ends ``MAX_CLOCK_SKEW_SECONDS`` after the hold's expiry time.
    """

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._first_seen_times: dict[str, float] = {}

    async def remove_expired_holds(self) -> None:
        holds, now = (await self._store.list_prefix(HOLD_PREFIX)).entries, time.monotonic()
        self._first_seen_times = {hold.key: self._first_seen_times.get(hold.key, now) for hold in holds}
        for hold in holds:
            # The key of an earlier release has no duration.
            duration_seconds = float(hold.key.partition(_DURATION_SEPARATOR)[2] or 0)
            has_elapsed = now - self._first_seen_times[hold.key] >= duration_seconds
            is_expired = time.time() >= float(hold.value) + (0 if has_elapsed else MAX_CLOCK_SKEW_SECONDS)
            guard = KeyUnchanged(hold.key, hold.revision)
            if is_expired and await self._store.commit([guard], [Delete(hold.key)]):
                logger.warning("The hold of a backup expired before `fedmerge cluster finish-backup`")


def _hash_name(name: str) -> str:
    return hashlib.sha256(name.encode(errors="surrogateescape")).hexdigest()
