"""Writes the metadata's changes to the archive, and replaces them by a snapshot before they outgrow one."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, PROGRESS_KEY, ArchiveRecord
from fedmerge.archive.segments import Segment
from fedmerge.errors import ConflictError
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.store import Changes, Entry, MetadataStore
from fedmerge.node.commit_log.follower import is_restorable

_MAX_CHAIN_LENGTH = 900  # One page of an S3 listing has 1,000 names.
_MIN_COMPACTED_BYTES = 2**20
_CHAIN_CHECK_INTERVAL_SECONDS = 30.0


class ArchiveAheadError(ConflictError):
    def __init__(self, url: str) -> None:
        super().__init__("archive_in_use", f"The archive {url} has later metadata than this cluster.")


def _is_archived(key: str) -> bool:
    return is_restorable(key) and key not in (LEASE_PATH, PROGRESS_KEY.path)


class LogShipper:
    """The archive has every change before the time ``shipped_until``.

    Nothing else may read changes from ``store``. ``prepare_entries`` gets entries before they are written.
    """

    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        record: ArchiveRecord,
        epoch_number: int,
        get_time: Callable[[], float],
        prepare_entries: Callable[[Iterable[Entry]], Awaitable[None]],
    ) -> None:
        self.shipped_until = 0.0
        self._store = store
        self._archive = archive
        self._identity = record.identity
        self._epoch_number = epoch_number
        self._get_time = get_time
        self._prepare_entries = prepare_entries
        self._revision = 0
        self._chain: list[Segment] = []
        self._remaining_bytes = 0  # Until the next snapshot.
        self._chain_check_time = -math.inf
        self._lock = asyncio.Lock()

    async def ship_changes(self, erases_old_values: bool = False) -> None:
        """With ``erases_old_values``, leave no value in the archive that the store no longer has."""
        async with self._lock:
            now = self._get_time()
            await self._store.get_confirmed(ARCHIVE_KEY.path)  # The following reads then reach the present.
            await self._archive.check_identity(self._identity)
            has_space = self._remaining_bytes > 0 and len(self._chain) < _MAX_CHAIN_LENGTH
            if erases_old_values or not has_space or not await self._append_segment(now):
                await self._write_snapshot(now)
            self.shipped_until = now

    async def _append_segment(self, now: float) -> bool:
        """Return false if only a snapshot can bring the archive up to date."""
        if (changes := await self._store.read_changes(self._revision)) is None:
            return False
        if entries := {key: entry for key, entry in changes.entries.items() if _is_archived(key)}:
            segment = Segment(self._epoch_number, self._chain[-1].stop_revision, changes.revision)
            self._remaining_bytes -= await self._write_segment(segment, entries, now)
            self._chain.append(segment)
        self._revision = changes.revision
        if entries or time.monotonic() >= self._chain_check_time + _CHAIN_CHECK_INTERVAL_SECONDS:
            # A former coordinator can have written a snapshot, which deletes this one's segments.
            if await segments.list_file_names(self._archive) != {segment.name for segment in self._chain}:
                self._remaining_bytes = 0
                return False
            self._chain_check_time = time.monotonic()
        return True

    async def _write_snapshot(self, now: float) -> None:
        self._remaining_bytes = 0
        chain = await segments.list_chain(self._archive)
        await self._store.get_confirmed(ARCHIVE_KEY.path)
        listing = await self._store.list_all(0)
        segment = Segment(self._epoch_number, 0, listing.revision)
        if chain and chain[-1].position > segment.position:
            raise ArchiveAheadError(self._archive.settings.url)
        entries: dict[str, Entry | None] = {
            entry.key: entry for entry in listing.entries if _is_archived(entry.key)
        }
        byte_count = await self._write_segment(segment, entries, now)
        await self._archive.read_file(segment.name)  # It is about to be the only copy.
        await segments.delete_superseded_segments(self._archive, segment)
        self._chain, self._revision = [segment], listing.revision
        self._remaining_bytes = max(byte_count, _MIN_COMPACTED_BYTES)

    async def _write_segment(self, segment: Segment, entries: dict[str, Entry | None], now: float) -> int:
        await self._prepare_entries(filter(None, entries.values()))
        return await segments.write_segment(
            self._archive, segment, Changes(entries, segment.stop_revision), now
        )
