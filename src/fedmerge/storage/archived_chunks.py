"""Reads verified chunks from the off-site archive."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import partial

from async_lru import alru_cache

from fedmerge.archive.files import Archive, format_chunk_name, read_any_copy
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.concurrency import run_for_each
from fedmerge.errors import (
    ConflictError,
    FedmergeError,
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MetadataStore
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.composition import list_required_chunks
from fedmerge.storage.records import ChunkDescriptor, StoredObject
from fedmerge.storage.replica_file import verify_payload

_PROBE_TIMEOUT_SECONDS = 5.0
_PROBE_LIFETIME_SECONDS = 10.0
_LISTING_TIMEOUT_SECONDS = 30.0
_LISTING_CONCURRENCY = 16  # Below the archive's thread count, so the identity's probe has a thread.
_FETCH_BUFFER_BYTES = 128 * 2**20
_FETCH_QUEUE_TIMEOUT_SECONDS = 300.0


def list_live_holders(membership: Membership, stored_object: StoredObject, index: int) -> list[str]:
    """Return the recorded nodes of a chunk that are live and still have the recorded disk."""
    return [
        name
        for name in stored_object.replicas[index]
        if (heartbeat := membership.get_heartbeat(name)) and heartbeat.disk_id == stored_object.disk_ids[name]
    ]


async def read_archived_chunk(archive: Archive, stored_object: StoredObject, index: int) -> memoryview:
    """Read either file of the chunk."""
    names = (format_chunk_name(stored_object.object_id, index, is_copy) for is_copy in (False, True))
    return await read_any_copy(partial(read_chunk_file, archive, stored_object.chunks[index]), names)


async def read_chunk_file(archive: Archive, chunk: ChunkDescriptor, name: str) -> memoryview:
    """Raise ``NotFoundError`` for a missing file, and ``IntegrityError`` for a damaged one."""
    payload = memoryview(await archive.read_file_or_detect_damage(name))
    try:
        await asyncio.to_thread(verify_payload, payload, chunk, f"The file {name}")
    except InvalidInputError as error:
        raise IntegrityError("archive_corrupt", error.message) from None
    return payload


class ArchiveSource:
    """A node's connection to the configured archive."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._archive: Archive | None = None
        self._probed_archive: Archive | None = None  # Its threads do not wait behind transfers.
        self._fetch_budget = MemoryBudget(_FETCH_BUFFER_BYTES, _FETCH_QUEUE_TIMEOUT_SECONDS, 1.0)
        self._probe_archive = alru_cache(1, ttl=_PROBE_LIFETIME_SECONDS)(self._read_identity)

    def close(self) -> None:
        for archive in filter(None, (self._archive, self._probed_archive)):
            archive.close()

    async def find_archive_id(self) -> str | None:
        entry = await self._store.get(ARCHIVE_KEY.path)
        return ARCHIVE_KEY.decode_record(entry.value).archive_id if entry else None

    async def is_reachable(self) -> bool:
        """Return whether this node has recently read the identity of the configured archive."""
        entry = await self._store.get(ARCHIVE_KEY.path)
        return entry is not None and await self._probe_archive(entry.value)

    async def _read_identity(self, encoded_record: bytes) -> bool:
        record = ARCHIVE_KEY.decode_record(encoded_record)
        if self._probed_archive is None or self._probed_archive.settings != record.settings:
            self._probed_archive = Archive(record.settings)
        with suppress(FedmergeError, TimeoutError):
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                return (await self._probed_archive.read_identity()).archive_id == record.archive_id
        return False

    async def select_present_objects(self, chunk_counts: Mapping[str, int]) -> set[str]:
        """Return the object ids of ``chunk_counts`` for which the archive now lists every chunk.

        An object whose listing fails is omitted. A timeout or an outage omits the remaining ones too.
        """
        present_ids: set[str] = set()
        if not chunk_counts or not await self.is_reachable() or (archive := self._probed_archive) is None:
            return present_ids

        async def list_object(object_id: str) -> None:
            async with asyncio.timeout(_LISTING_TIMEOUT_SECONDS):
                try:
                    listing = await archive.list_object_chunks(object_id)
                except UnavailableError:
                    await archive.read_identity()
                    return
            if not listing.list_absent_indices(object_id, chunk_counts[object_id]):
                present_ids.add(object_id)

        with suppress(FedmergeError, TimeoutError):
            await run_for_each(list_object, chunk_counts, _LISTING_CONCURRENCY)
        return present_ids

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
        """Refuse a file that needs the archive, unless the first such chunk of each source is readable."""
        required = sorted(list_required_chunks(stored_object))
        for source in stored_object.sources or (stored_object,):
            indices = [i for key, i in required if key == source.object_id and not source.replicas[i]]
            if indices and source.archive_id:
                try:
                    await self.fetch_chunk(source, indices[0])
                except UnavailableError as error:
                    raise ConflictError("archive_unavailable", error.message) from None

    async def fetch_chunk(self, stored_object: StoredObject, index: int) -> memoryview:
        """Return a chunk of an object that has an ``archive_id``, or raise ``UnavailableError``."""
        try:
            archive, _ = await self.open_archive(stored_object.archive_id)
            async with self._fetch_budget.reserve_bytes("", stored_object.chunks[index].size):
                return await read_archived_chunk(archive, stored_object, index)
        except (IntegrityError, NotFoundError, UnavailableError) as error:
            # Members receive this message, so it omits the archive's URL.
            raise UnavailableError(
                "chunk_unavailable",
                f"Only the archive has chunk {index} of {stored_object.object_id}, and reading it failed "
                f"with {error.code}.",
            ) from error
