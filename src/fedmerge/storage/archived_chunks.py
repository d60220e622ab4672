"""Reads verified chunks from the off-site archive."""

import asyncio

from fedmerge.archive.files import Archive, format_chunk_name
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError, UnavailableError
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MetadataStore
from fedmerge.storage.records import StoredObject
from fedmerge.storage.replica_file import verify_payload


def list_live_holders(membership: Membership, stored_object: StoredObject, index: int) -> list[str]:
    """Return the recorded nodes of a chunk that are live and still have the recorded disk."""
    return [
        name
        for name in stored_object.replicas[index]
        if (heartbeat := membership.get_heartbeat(name)) and heartbeat.disk_id == stored_object.disk_ids[name]
    ]


async def read_archived_chunk(archive: Archive, stored_object: StoredObject, index: int) -> memoryview:
    """Raise ``NotFoundError`` for a missing file, and ``IntegrityError`` for a damaged one."""
    name = format_chunk_name(stored_object.object_id, index)
    payload = memoryview(await archive.read_file(name))
    try:
        await asyncio.to_thread(verify_payload, payload, stored_object.chunks[index], f"The file {name}")
    except InvalidInputError as error:
        raise IntegrityError("archive_corrupt", error.message) from None
    return payload


class ArchiveSource:
    """A node's connection to the configured archive."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._archive: Archive | None = None

    def close(self) -> None:
        if self._archive is not None:
            self._archive.close()

    async def open_archive(self, archive_id: str | None) -> tuple[Archive, ArchiveRecord]:
        entry = await self._store.get(ARCHIVE_KEY.path)
        if entry is None or (record := ARCHIVE_KEY.decode_record(entry.value)).archive_id != archive_id:
            raise UnavailableError(
                "archive_unavailable", f"The archive {archive_id} is no longer configured."
            )
        if self._archive is None or self._archive.settings != record.settings:
            self._archive = Archive(record.settings)  # The previous one's threads end with its last call.
        return self._archive, record

    async def require_readable(self, stored_object: StoredObject) -> None:
        """Refuse a file of which a part is offloaded, during an outage of the archive."""
        for source in stored_object.sources or (stored_object,):
            if source.is_offloaded:
                try:
                    await self.fetch_chunk(source, 0)
                except UnavailableError as error:
                    raise ConflictError("archive_unavailable", error.message) from None

    async def fetch_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        """Return a chunk of an object that has an ``archive_id``, or raise ``UnavailableError``."""
        try:
            archive, _ = await self.open_archive(stored_object.archive_id)
            return await read_archived_chunk(archive, stored_object, index)
        except (IntegrityError, NotFoundError, UnavailableError) as error:
            # Members receive this message, so it omits the archive's URL.
            raise UnavailableError(
                "chunk_unavailable",
                f"Only the archive has chunk {index} of {stored_object.object_id}, and reading it failed "
                f"with {error.code}.",
            ) from error
