"""Holds that keep the bytes of deleted objects on the disks while a backup copies them.

A hold covers every object whose tombstone is written after it. A node removes an expired hold before it
deletes what the hold covered, so a hold that still exists has protected its backup throughout.
"""

import hashlib
import logging
import math
import time

from fedmerge.errors import ConflictError
from fedmerge.metadata.store import Delete, KeyUnchanged, MetadataStore, Put

logger = logging.getLogger(__name__)

HOLD_PREFIX = "deletion-holds/"


async def create_hold(store: MetadataStore, name: str, duration_seconds: float) -> None:
    """Replace any hold with the same ``name``."""
    await store.commit([], [Put(_get_key(name), b"%f" % (time.time() + duration_seconds))])


async def release_hold(store: MetadataStore, name: str) -> None:
    entry = await store.get_confirmed(_get_key(name))
    if entry is None or not await store.commit(
        [KeyUnchanged(entry.key, entry.revision)], [Delete(entry.key)]
    ):
        raise ConflictError(
            "backup_not_held",
            f"No hold exists for the backup {name}: it has expired, was released, or has another path. "
            "Chunks that were copied after its end may be incomplete; repeat the backup.",
        )


async def find_oldest_hold(store: MetadataStore) -> float:
    """Remove the expired holds. Return the revision of the oldest other one, or infinity."""
    revisions = [math.inf]
    for entry in (await store.list_prefix(HOLD_PREFIX)).entries:
        is_expired = float(entry.value) <= time.time()
        if is_expired and await store.commit([KeyUnchanged(entry.key, entry.revision)], [Delete(entry.key)]):
            logger.warning("The hold of a backup expired before `fedmerge cluster finish-backup`")
        else:
            revisions.append(entry.revision)
    return min(revisions)


def _get_key(name: str) -> str:
    return HOLD_PREFIX + hashlib.sha256(name.encode(errors="surrogateescape")).hexdigest()
