"""Records which objects an archive has. The restored nodes read them there, until repair has fetched them."""

import time
from dataclasses import replace

from fedmerge.archive.files import OBJECT_DIRECTORY, Archive
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.concurrency import run_for_each
from fedmerge.errors import InvalidInputError
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.metadata.store import Entry
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone
from fedmerge.storage.records import StoredObject

_LISTING_CONCURRENCY = 8


async def attach_archive(snapshot: Snapshot, archive: Archive, archived: ArchiveRecord) -> Snapshot:
    """Return ``snapshot`` with the settings of ``archive``, and an ``archive_id`` exactly where it is true.

    ``archived`` is the archive's own record. ``snapshot`` can come from a later commit log.
    """
    record = snapshot.get_record(ARCHIVE_KEY) or archived.mark_paused(time.time())
    if record.archive_id != archived.archive_id:
        message = (
            f"The commit logs show that {record.settings.url} has replaced this archive. Restore that one."
        )
        raise InvalidInputError("invalid_archive", message)
    value = ARCHIVE_KEY.encode_record(record.model_copy(update={"settings": archive.settings}))
    entries = snapshot.entries | {ARCHIVE_KEY.path: Entry(ARCHIVE_KEY.path, value, 0)}
    listed_ids = set(await archive.list_directory(OBJECT_DIRECTORY))

    async def check_object(entry: Entry) -> None:
        stored_object = StoredObject.decode_stored(entry.value)
        is_archived = stored_object.object_id in listed_ids
        if is_archived and not stored_object.is_offloaded:  # An offloaded object was verified.
            names = await archive.list_directory(f"{OBJECT_DIRECTORY}/{stored_object.object_id}")
            is_archived = set(names).issuperset(map(str, range(len(stored_object.chunks))))
        changes = {
            "archive_id": record.archive_id if is_archived else None,
            "is_offloaded": stored_object.is_offloaded and is_archived,
        }
        changed = stored_object.model_copy(update=changes)
        entries[entry.key] = replace(entry, value=changed.model_dump_json().encode())

    objects = [e for key, e in entries.items() if key.startswith(OBJECT_PREFIX) and not is_tombstone(e)]
    await run_for_each(check_object, objects, _LISTING_CONCURRENCY)
    return replace(snapshot, entries=entries)
