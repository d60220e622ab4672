"""Records which objects an archive has. The restored nodes read them there, until repair has fetched them."""

import time
from dataclasses import replace

from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.errors import InvalidInputError
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.metadata.store import Entry
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone
from fedmerge.storage.records import StoredObject


async def attach_archive(snapshot: Snapshot, archive: Archive, archived: ArchiveRecord) -> Snapshot:
    """Return ``snapshot`` with the settings of ``archive``, and its id in each object that it has.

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
    listing = await archive.list_chunks()
    for key, entry in snapshot.entries.items():
        if key.startswith(OBJECT_PREFIX) and not is_tombstone(entry):
            stored_object = StoredObject.decode_stored(entry.value)
            absent = listing.list_absent_indices(stored_object.object_id, len(stored_object.chunks))
            changes: dict[str, object] = {"archive_id": record.archive_id, "unarchived_indices": absent}
            if absent and stored_object.is_offloaded:  # Repair then reports the chunks, and keeps looking.
                changes["is_offloaded"] = False
            elif absent and len(absent) == len(stored_object.chunks):
                changes = {"archive_id": None, "unarchived_indices": ()}
            changed = stored_object.model_copy(update=changes)
            entries[key] = replace(entry, value=changed.model_dump_json().encode())
    return replace(snapshot, entries=entries)
