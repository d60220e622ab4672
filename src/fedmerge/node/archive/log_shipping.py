"""Writes the metadata's changes to the archive, and replaces them by a snapshot before they outgrow one."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.archive.segments import Segment
from fedmerge.errors import IntegrityError, NotFoundError, UnavailableError
from fedmerge.metadata.store import Changes, Entry, MetadataStore
from fedmerge.node.archive.held_changes import Batch, HeldChanges
from fedmerge.node.archive.succession import check_succession, read_current_state
from fedmerge.node.commit_log.follower import is_restorable
from fedmerge.rounds.recovery.ancestry import VOLATILE_PATHS

_MAX_CHAIN_LENGTH = 900  # One page of an S3 listing has 1,000 names.
_MIN_COMPACTED_BYTES = 2**20
_CHAIN_CHECK_INTERVAL_SECONDS = 30.0


def _is_archived(key: str) -> bool:
    return is_restorable(key) and key not in VOLATILE_PATHS


class LogShipper:
    """The archive has every change before the time ``shipped_until``, and up to ``shipped_revision``.

    Nothing else may read changes from ``store``. A change is written after the objects that it records,
    unless ``is_uncopyable`` holds for their ids. It is also logged before that, so a complete recovery
    continues the archive. Nothing may change the archive until ``is_successor``.

    ``check_objects(has_lost_file)`` precedes each snapshot, and returns whether it has changed any record.
    """

    def __init__(
        self,
        store: MetadataStore,
        archive: Archive,
        record: ArchiveRecord,
        epoch_number: int,
        get_time: Callable[[], float],
        is_uncopyable: Callable[[str], bool],
        wait_until_logged: Callable[[int], Awaitable[None]],
        check_objects: Callable[[bool], Awaitable[bool]] | None = None,
    ) -> None:
        self.shipped_until = 0.0
        self.shipped_revision = 0
        self.is_successor = False
        self._store = store
        self._archive = archive
        self._identity = record.identity
        self._epoch_number = epoch_number
        self._abandoned_epoch_number = record.abandoned_epoch_number
        self._get_time = get_time
        self._wait_until_logged = wait_until_logged
        self._check_objects = check_objects
        self._superseded_names: set[str] = set()
        self._held = HeldChanges(is_uncopyable)
        self._revision = 0  # Of the last read, or 0 if only a snapshot can continue the archive.
        self._revocation_names: set[str] = set()
        self._revocations: dict[str, Entry | None] = {}  # The content of the last such file.
        self._chain: list[Segment] = []
        self._remaining_bytes = 0  # Until the next snapshot.
        self._chain_check_time = -math.inf
        self._lock = asyncio.Lock()

    @property
    def snapshot_revision(self) -> int:
        """This shipper has superseded each value that the store no longer had at this revision."""
        return self._chain[0].stop_revision if self._chain else 0

    async def ship_changes(self, erases_old_values: bool = False) -> None:
        """With ``erases_old_values``, read a snapshot, unless an earlier one still waits for its objects."""
        async with self._lock:
            now = self._get_time()
            await self._store.get_confirmed(ARCHIVE_KEY.path)  # The following reads then reach the present.
            await self._archive.check_identity(self._identity)
            file_count = len(self._chain) + len(self._revocation_names)
            has_space = self._remaining_bytes > 0 and file_count < _MAX_CHAIN_LENGTH
            await self._read_batch(now, (erases_old_values or not has_space) and not self._held.has_snapshot)
            if not await self._write_ready_batch():
                self._held.batches.clear()
                self._revision = 0
                await self._read_batch(now, needs_snapshot=True)
                await self._write_ready_batch()
            await self._write_revocations()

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

    async def _read_batch(self, now: float, needs_snapshot: bool) -> None:
        is_snapshot = needs_snapshot or not self._revision
        if is_snapshot or (changes := await self._store.read_changes(self._revision)) is None:
            changes, is_snapshot = await self._read_snapshot(), True
        if is_snapshot or ARCHIVE_KEY.path in changes.entries:
            self._check_record(changes.entries.get(ARCHIVE_KEY.path))
        changes = Changes(
            {k: entry for k, entry in changes.entries.items() if _is_archived(k)}, changes.revision
        )
        self._held.add_batch(
            await asyncio.to_thread(Batch.from_changes, changes, now, is_snapshot, self._identity.archive_id)
        )
        self._revision = changes.revision

    def _check_record(self, entry: Entry | None) -> None:
        """A restore needs the archive's own record, and the record of another one has that one's key."""
        record = ARCHIVE_KEY.decode_record(entry.value) if entry else None
        if record is None or (record.identity, record.settings) != (self._identity, self._archive.settings):
            message = f"The archive {self._archive.settings.url} was disabled or configured again."
            raise UnavailableError("archive_unavailable", message)

    async def _read_snapshot(self) -> Changes:
        latest = await segments.find_latest_segment(self._archive)
        state = await read_current_state(self._store)
        await check_succession(self._archive, latest, state, self._abandoned_epoch_number)
        self.is_successor = True
        if self._check_objects and await self._check_objects(await self._has_lost_file()):
            state = await read_current_state(self._store)
        return Changes(dict(state.entries), state.revision)

    async def _write_ready_batch(self) -> bool:
        """Return false if only a snapshot can bring the archive up to date."""
        if (batch := self._held.join_ready_batches()) is None:
            return True
        if batch.is_snapshot:
            await self._write_snapshot(batch)
        elif not await self._append_segment(batch):
            return False
        del self._held.batches[0]
        self.shipped_until, self.shipped_revision = batch.time, batch.revision
        return True

    async def _append_segment(self, batch: Batch) -> bool:
        """Return whether the chain is intact."""
        if batch.entries and batch.revision > self._chain[-1].stop_revision:
            segment = Segment(self._epoch_number, self._chain[-1].stop_revision, batch.revision)
            self._remaining_bytes -= await self._write_segment(segment, batch)
            self._chain.append(segment)
        if batch.entries or time.monotonic() >= self._chain_check_time + _CHAIN_CHECK_INTERVAL_SECONDS:
            if not await self._is_chain_intact():
                return False
            self._chain_check_time = time.monotonic()
        return True

    async def _write_revocations(self) -> None:
        """A restore of the chain applies these changes, so no revocation waits for an object."""
        batches, entries = self._held.batches, self._held.collect_revocations()
        if not entries.items() <= self._revocations.items():
            changes = Changes(entries, batches[-1].revision)
            await self._wait_until_logged(changes.revision)
            self._revocation_names.add(
                await segments.write_revocations(self._archive, self._epoch_number, changes, batches[-1].time)
            )
            self._revocations = entries

    async def _is_chain_intact(self) -> bool:
        """A former coordinator can have written a snapshot, which deletes this one's segments.

        A listing can lag, so it only selects the files to read or to delete again.
        """
        listed_names, chain_names = await segments.list_file_names(self._archive), self._list_chain_names()
        superseded_names = self._select_superseded_names(listed_names)
        if listed_names - chain_names - superseded_names:
            return False
        self._superseded_names |= superseded_names
        return await self._are_files_intact(chain_names - listed_names)

    async def _has_lost_file(self) -> bool:
        """Whether a file of the chain is missing, although no other coordinator's snapshot supersedes it."""
        if not self._chain:
            return False
        unlisted_names = self._list_chain_names() - await segments.list_file_names(self._archive)
        if await self._are_files_intact(unlisted_names):
            return False
        listed_chain = await segments.list_chain(self._archive)
        return not listed_chain or listed_chain[0].position <= self._chain[0].position

    async def _are_files_intact(self, names: set[str]) -> bool:
        try:
            for name in names:
                await self._archive.read_file(name)
        except (IntegrityError, NotFoundError):
            return False
        return True

    def _list_chain_names(self) -> set[str]:
        return {name for segment in self._chain for name in segment.file_names} | self._revocation_names

    def _select_superseded_names(self, names: set[str]) -> set[str]:
        return segments.select_superseded_names(names, self._chain[0], self._abandoned_epoch_number or 0)

    async def _write_snapshot(self, batch: Batch) -> None:
        segment = Segment(self._epoch_number, 0, batch.revision)
        byte_count = await self._write_segment(segment, batch)
        await self._archive.read_file(segment.name)  # The files that it supersedes are about to be deleted.
        names = await segments.list_file_names(self._archive) | self._list_chain_names()
        self._chain, self._remaining_bytes = [segment], max(byte_count, _MIN_COMPACTED_BYTES)
        self._superseded_names |= self._select_superseded_names(names)
        self._revocation_names -= self._superseded_names
        with suppress(UnavailableError):  # ``delete_superseded_files`` repeats and reports it.
            await self._delete_superseded_files()

    async def _write_segment(self, segment: Segment, batch: Batch) -> int:
        await self._wait_until_logged(segment.stop_revision)
        changes = Changes(batch.entries, batch.revision)
        return await segments.write_segment(self._archive, segment, changes, batch.time)
