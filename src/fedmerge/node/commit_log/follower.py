"""Copies the store's commits to this node's log. The log always equals the store at some revision."""

import asyncio
import logging
import uuid
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from fedmerge.concurrency import BoundedThreadPool
from fedmerge.errors import IntegrityError, UnavailableError
from fedmerge.formats.files import write_file_durably
from fedmerge.metadata.batching import ReadBatcher
from fedmerge.metadata.commit_log import LogContent, LogWriter, delete_log, mark_incomplete, read_log
from fedmerge.metadata.etcd import INTERNAL_PREFIX
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch, Snapshot
from fedmerge.metadata.store import Entry, KeyUnchanged, MetadataStore, Put
from fedmerge.rounds.keys import DELETION_PREFIX
from fedmerge.storage.holds import HOLD_PREFIX, START_PREFIX

logger = logging.getLogger(__name__)

_DIVERGENCE_MARKER_NAME = "diverged"
_CLOSE_TIMEOUT_SECONDS = 1.0


def is_restorable(key: str) -> bool:
    """Whether ``key`` belongs in a commit log and in a backup."""
    return not key.startswith((INTERNAL_PREFIX, HOLD_PREFIX, START_PREFIX))


class LogFollower:
    """The log has every change up to ``revision``, and no value that a deletion up to there has erased.

    ``is_diverged`` means that the store lacks commits of the log, although no recovery has replaced them.
    The log may then be their only copy, so it stays unchanged. ``on_superseded`` gets the log of an earlier
    epoch before it is overwritten.
    """

    def __init__(
        self, store: MetadataStore, directory: Path, on_superseded: Callable[[LogContent], Awaitable[None]]
    ) -> None:
        self.revision = 0
        self.is_diverged = False
        self.last_append: tuple[Epoch, int] | None = None  # Of the last written record but the lease.
        self._epoch = Epoch()
        self._store = store
        self._directory = directory
        self._on_superseded = on_superseded
        self._writer: LogWriter | None = None
        self._is_following = False
        self._unwritten_lease: dict[str, Entry | None] = {}
        self._thread = BoundedThreadPool(1, "commit-log")
        self._batcher = ReadBatcher(self._copy_changes)

    async def catch_up(self, min_revision: int | None = None) -> None:
        """Log the commits up to ``min_revision`` or, without it, at least those that this node has seen."""
        if min_revision is None or min_revision > self.revision:
            await self._batcher.submit_request(min_revision)

    async def close(self) -> None:
        await self._batcher.close()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._thread.run_function(self._close_writer), _CLOSE_TIMEOUT_SECONDS)
        self._thread.close()

    async def _copy_changes(self, min_revisions: Sequence[int | None]) -> None:
        min_revision = max(revision or 0 for revision in min_revisions)
        if self.is_diverged or (None not in min_revisions and min_revision <= self.revision):
            return
        changes = await self._store.read_changes(self.revision, min_revision) if self._is_following else None
        if changes is None:
            await self._compare_with_store()
            return
        entries = self._unwritten_lease | {
            k: entry for k, entry in changes.entries.items() if is_restorable(k)
        }
        if entries.keys() <= {LEASE_PATH}:  # An idle cluster causes no disk writes.
            self._unwritten_lease, self.revision = entries, changes.revision
        else:
            await self._append_changes(entries, changes.revision)

    async def _compare_with_store(self) -> None:
        """Verify the log, and fetch the entries that it lacks. This needs no old revision of the store."""
        self._is_following = False
        epoch = self._epoch = await self._read_epoch()
        content = await self._thread.run_function(self._read_index)
        if content and content.snapshot.epoch.number < epoch.number:
            if content.snapshot.epoch.cluster_id == epoch.cluster_id and (
                content := await self._thread.run_function(partial(read_log, self._directory))
            ):
                await self._on_superseded(content)
            content = None
        logged = content.snapshot if content else Snapshot({}, 0, 0.0)
        listing = await self._store.list_all(logged.revision)
        stored = {entry.key: entry for entry in listing.entries if is_restorable(entry.key)}
        logged_revisions = {key: entry.revision for key, entry in logged.entries.items()}
        changed = {key: entry for key, entry in stored.items() if entry.revision != logged_revisions.get(key)}
        if content and (
            logged.epoch != epoch
            or listing.revision < logged.revision
            or any(entry.revision <= logged.revision for entry in changed.values())
            or (self._directory / _DIVERGENCE_MARKER_NAME).exists()
        ):
            is_same_cluster = logged.epoch.cluster_id == epoch.cluster_id
            await self._thread.run_function(partial(self._mark_diverged, is_same_cluster))
            return
        deleted: dict[str, Entry | None] = dict.fromkeys(logged.entries.keys() - stored.keys())
        await self._append_changes(deleted | changed, listing.revision, replaces_all=content is None)

    async def _read_epoch(self) -> Epoch:
        while (entry := await self._store.get_confirmed(EPOCH_KEY.path)) is None:
            value = EPOCH_KEY.encode_record(Epoch(cluster_id=uuid.uuid4().hex))
            await self._store.commit([KeyUnchanged(EPOCH_KEY.path, 0)], [Put(EPOCH_KEY.path, value)])
        return EPOCH_KEY.decode_record(entry.value)

    async def _append_changes(
        self, entries: dict[str, Entry | None], revision: int, replaces_all: bool = False
    ) -> None:
        # A deletion's record changes after its purge. A crash or an error can have preceded the erasure.
        erases = not self._is_following or any(key.startswith(DELETION_PREFIX) for key in entries)

        def write_changes() -> None:
            self._writer = self._writer or LogWriter(self._directory)
            if replaces_all:
                (self._directory / _DIVERGENCE_MARKER_NAME).unlink(missing_ok=True)
            self._writer.append_changes(entries, revision, replaces_all)
            if erases:
                self._writer.erase_old_values()

        self._is_following = False
        try:
            await self._thread.run_function(write_changes)
        except IntegrityError as error:  # The next comparison replaces the log.
            raise UnavailableError("commit_log_unavailable", error.message) from error
        self._is_following, self._unwritten_lease, self.revision = True, {}, revision
        # ``revision`` depends on when this node read the change. An entry's own is the same in every log.
        if revisions := [entry.revision for key, entry in entries.items() if entry and key != LEASE_PATH]:
            self.last_append = self._epoch, max(revisions)

    def _read_index(self) -> LogContent | None:
        self._close_writer()
        try:
            return read_log(self._directory, prefixes=())
        except IntegrityError as error:
            logger.warning("%s It is copied from the metadata store again", error.message)
            delete_log(self._directory)
            return None

    def _mark_diverged(self, is_same_cluster: bool) -> None:
        if is_same_cluster:  # The node will confirm commits of this cluster without logging them.
            mark_incomplete(self._directory)
        write_file_durably(self._directory / _DIVERGENCE_MARKER_NAME, b"")
        logger.error(
            "The metadata store lacks commits of %s. Run `fedmerge cluster restore`", self._directory
        )
        self.is_diverged, self.revision = True, 0

    def _close_writer(self) -> None:
        if self._writer is not None:
            self._writer.close()
            self._writer = None
