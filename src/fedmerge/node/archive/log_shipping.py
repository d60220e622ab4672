"""Writes the metadata's changes to the archive, and replaces them by a snapshot before they outgrow one."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.archive.segments import Segment
from fedmerge.errors import IntegrityError, NotFoundError, UnavailableError
from fedmerge.metadata.store import Changes, Entry, MetadataStore
from fedmerge.node.archive.succession import check_succession, read_current_state
from fedmerge.node.commit_log.follower import is_restorable
from fedmerge.rounds.recovery.ancestry import VOLATILE_PATHS

_MAX_CHAIN_LENGTH = 900  # One page of an S3 listing has 1,000 names.
_MIN_COMPACTED_BYTES = 2**20
_CHAIN_CHECK_INTERVAL_SECONDS = 30.0


def _is_archived(key: str) -> bool:
    return is_restorable(key) and key not in VOLATILE_PATHS


class LogShipper:
    """The archive has every change before the time ``shipped_until``.

    Nothing else may read changes from ``store``. ``prepare_entries`` gets entries before they are written.
    They are also logged before that, so a complete recovery continues the archive. Nothing may change the
    archive until ``is_successor``.
    """

    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        record: ArchiveRecord,
        epoch_number: int,
        get_time: Callable[[], float],
        prepare_entries: Callable[[Iterable[Entry]], Awaitable[None]],
        wait_until_logged: Callable[[int], Awaitable[None]],
    ) -> None:
        self.shipped_until = 0.0
        self.is_successor = False
        self._store = store
        self._archive = archive
        self._identity = record.identity
        self._epoch_number = epoch_number
        self._abandoned_epoch_number = record.abandoned_epoch_number
        self._get_time = get_time
        self._wait_until_logged = wait_until_logged
        self._superseded_names: set[str] = set()
        self._prepare_entries = prepare_entries
        self._revision = 0
        self._chain: list[Segment] = []
        self._remaining_bytes = 0  # Until the next snapshot.
        self._chain_check_time = -math.inf
        self._lock = asyncio.Lock()

    async def ship_changes(self, erases_old_values: bool = False) -> None:
        """With ``erases_old_values``, supersede each value that the store no longer has."""
        async with self._lock:
            now = self._get_time()
            await self._store.get_confirmed(ARCHIVE_KEY.path)  # The following reads then reach the present.
            await self._archive.check_identity(self._identity)
            has_space = self._remaining_bytes > 0 and len(self._chain) < _MAX_CHAIN_LENGTH
            if erases_old_values or not has_space or not await self._append_segment(now):
                await self._write_snapshot(now)
            self.shipped_until = now

    async def delete_superseded_files(self) -> None:
        """Raise if a file is left that the last snapshot has superseded."""
        async with self._lock:
            await self._delete_superseded_files()

    async def _delete_superseded_files(self) -> None:
        if not self._superseded_names:
            return
        await self._archive.check_identity(self._identity)
        errors = []
        for name in sorted(self._superseded_names):
            try:
                await self._archive.delete_file(name)
                self._superseded_names.remove(name)
            except UnavailableError as error:
                errors.append(error)
                await self._archive.check_identity(self._identity)  # An outage ends the loop.
        if errors:
            raise errors[0]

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
            if not await self._is_chain_intact():
                self._remaining_bytes = 0
                return False
            self._chain_check_time = time.monotonic()
        return True

    async def _is_chain_intact(self) -> bool:
        """A former coordinator can have written a snapshot, which deletes this one's segments.

        A listing can lag, so it only selects the files to read or to delete again.
        """
        listed_names, chain_names = await segments.list_file_names(self._archive), self._list_chain_names()
        superseded_names = self._select_superseded_names(listed_names)
        if listed_names - chain_names - superseded_names:
            return False
        self._superseded_names |= superseded_names
        try:
            for name in chain_names - listed_names:
                await self._archive.read_file(name)
        except (IntegrityError, NotFoundError):
            return False
        return True

    def _list_chain_names(self) -> set[str]:
        return {name for segment in self._chain for name in segment.file_names}

    def _select_superseded_names(self, names: set[str]) -> set[str]:
        return segments.select_superseded_names(names, self._chain[0], self._abandoned_epoch_number or 0)

    async def _write_snapshot(self, now: float) -> None:
        self._remaining_bytes = 0
        latest = await segments.find_latest_segment(self._archive)
        state = await read_current_state(self._store)
        await check_succession(self._archive, latest, state, self._abandoned_epoch_number)
        self.is_successor = True
        segment = Segment(self._epoch_number, 0, state.revision)
        entries: dict[str, Entry | None] = {k: entry for k, entry in state.entries.items() if _is_archived(k)}
        byte_count = await self._write_segment(segment, entries, now)
        await self._archive.read_file(segment.name)  # The files that it supersedes are about to be deleted.
        names = await segments.list_file_names(self._archive) | self._list_chain_names()
        self._chain, self._revision = [segment], state.revision
        self._remaining_bytes = max(byte_count, _MIN_COMPACTED_BYTES)
        self._superseded_names |= self._select_superseded_names(names)
        with suppress(UnavailableError):  # ``delete_superseded_files`` repeats and reports it.
            await self._delete_superseded_files()

    async def _write_segment(self, segment: Segment, entries: dict[str, Entry | None], now: float) -> int:
        await self._wait_until_logged(segment.stop_revision)
        await self._prepare_entries(filter(None, entries.values()))
        return await segments.write_segment(
            self._archive, segment, Changes(entries, segment.stop_revision), now
        )
