"""Copies the recorded objects to the archive, and deletes those that have a tombstone.

An object without a record stays, because a restore can have lost that record. Only an erasure deletes it: it
may be a copy of the erased data.
"""

import logging
import math
import time
from contextlib import suppress

from fedmerge.archive import segments
from fedmerge.archive.files import OBJECT_DIRECTORY, Archive, Identity, is_object_id
from fedmerge.concurrency import run_for_each
from fedmerge.errors import FedmergeError, NotFoundError, UnavailableError
from fedmerge.metadata.store import Guard, MetadataStore
from fedmerge.node.archive.held_changes import is_pending, list_pending_indices
from fedmerge.node.archive.log_shipping import LogShipper
from fedmerge.node.archive.object_copier import ObjectCopier
from fedmerge.node.archive.succession import ArchiveAheadError
from fedmerge.node.context import NodeContext
from fedmerge.rounds.keys import DELETION_PREFIX
from fedmerge.rounds.records import Deletion
from fedmerge.storage.health import list_indices_without_holder
from fedmerge.storage.object_index import ObjectIndex, change_object, read_entry, recall_object
from fedmerge.storage.records import StoredObject

logger = logging.getLogger(__name__)

_LISTING_INTERVAL_SECONDS = 600.0
_DELETION_RETRY_SECONDS = 5.0
_DELETION_CONCURRENCY = 24


class ObjectSynchronizer:
    """The archive has each object that was committed before the time ``complete_until``, or 0 if unknown.

    It holds nothing that was deleted up to ``erased_revision``. ``guard`` fails after a new configuration.
    """

    def __init__(
        self,
        node: NodeContext,
        store: MetadataStore,
        archive: Archive,
        identity: Identity,
        guard: Guard,
        complete_until: float,
        erased_revision: int,
    ) -> None:
        self.erased_revision = erased_revision
        self.object_index = ObjectIndex(store)
        self.copier = ObjectCopier(self._copy_object)
        self._node = node
        self._store = store
        self._archive = archive
        self._identity = identity
        self._archive_id = identity.archive_id
        self._guard = guard
        self._present_ids: set[str] = set()  # The objects of which the archive may have a file.
        # For each object that the archive lacks, a time at which it had not been committed yet.
        self._pending_times: dict[str, float] = {}
        self._refresh_time = complete_until
        self._listing_time = -math.inf
        self._listed_revision = erased_revision  # A listing has followed the erasures up to it.
        self._searched_ids: set[str] = set()  # Unrecorded objects that have no tombstone in a history page.
        self._deletion_error: FedmergeError | None = None
        self._deletion_retry_time = -math.inf

    @property
    def complete_until(self) -> float:
        return min([self._refresh_time, *self._pending_times.values()])

    def list_pending_objects(self) -> list[StoredObject]:
        """Return them in the order of their commits, which is the one in which the metadata needs them."""
        entries = sorted(
            filter(None, map(self.object_index.entries.get, self._pending_times)),
            key=lambda entry: (self._pending_times[entry.stored_object.object_id], entry.revision),
        )
        return [entry.stored_object for entry in entries]

    async def run_first_listing(self) -> bool:
        """Mark the absent objects as pending, so that a snapshot waits for them. Return whether one can be.

        A failure delays no snapshot. ``synchronize_objects`` then repeats the listing and reports the error.
        """
        if self._listing_time > -math.inf:
            return False
        with suppress(FedmergeError):
            return await self._list_present_objects()
        return True

    async def synchronize_objects(self, shipper: LogShipper) -> None:
        """A failed deletion delays no copy, and is raised after their start."""
        if time.monotonic() >= self._deletion_retry_time:
            try:
                await self._apply_deletions(shipper)
                self._deletion_error = None
            except ArchiveAheadError:
                raise
            except FedmergeError as error:
                self._deletion_error = error
                self._deletion_retry_time = time.monotonic() + _DELETION_RETRY_SECONDS
        await self._find_pending_objects()  # The status must count them during an outage too.
        if shipper.is_successor:
            await self._start_copies()
        if first_error := self._deletion_error or self.copier.get_error():
            raise first_error.with_traceback(None)

    async def _find_pending_objects(self) -> None:
        now, is_listed = self._node.clock.get_time(), self._listing_time > -math.inf
        self.copier.remove_finished_tasks()
        await self.object_index.refresh()
        self._pending_times = {
            object_id: self._pending_times.get(object_id, self._refresh_time)
            for object_id, entry in self.object_index.entries.items()
            if is_pending(entry.stored_object, self._archive_id)
        }
        if is_listed:
            self._refresh_time = now

    async def _start_copies(self) -> None:
        if self._pending_times:
            try:
                await self._archive.check_identity(self._identity)
            except FedmergeError:
                self.copier.clear_failures()  # An outage makes no object uncopyable.
                raise
        self.copier.start_copies(self.list_pending_objects())

    async def _copy_object(self, stored_object: StoredObject) -> None:
        object_id = stored_object.object_id
        self._present_ids.add(object_id)
        with suppress(NotFoundError):  # The object was deleted.
            indices = list_pending_indices(stored_object, self._archive_id)
            await self._node.archive_transfers.copy_chunks(self._archive_id, stored_object, indices)
            unarchived = tuple(
                i for i in stored_object.missing_indices if not stored_object.is_archived(self._archive_id, i)
            )
            await change_object(
                self._store,
                object_id,
                [self._guard],
                archive_id=self._archive_id,
                unarchived_indices=unarchived,
            )

    async def _apply_deletions(self, shipper: LogShipper) -> None:
        deletions = await self._store.list_prefix(DELETION_PREFIX, after_revision=self.erased_revision)
        revisions = [
            e.revision for e in deletions.entries if Deletion.decode_stored(e.value).state == "collecting"
        ]
        needs_snapshot = max(revisions, default=0) > shipper.snapshot_revision
        was_listing_due = self._is_listing_due()
        if needs_snapshot or was_listing_due:
            await shipper.ship_changes(needs_snapshot)  # It raises if the archive has later metadata.
        erasure_revision = max((item for item in revisions if item <= shipper.snapshot_revision), default=0)
        # ``ship_changes`` can have run the first listing.
        if erasure_revision > self._listed_revision or (was_listing_due and self._is_listing_due()):
            await self._list_present_objects()
            self._listed_revision = max(self._listed_revision, erasure_revision)
        present_ids, index = self._present_ids.copy(), self.object_index
        if erasure_revision:  # The refresh must include the record of each listed object.
            await self._store.get_confirmed(DELETION_PREFIX)
        await index.refresh()
        tombstones = {
            key: index.tombstone_revisions[key] for key in present_ids & index.tombstone_revisions.keys()
        }
        unrecorded_ids = index.select_unrecorded_ids(present_ids)
        erased_ids = unrecorded_ids if erasure_revision else set()
        if tombstones or erased_ids:
            await shipper.ship_changes()
            # The archived metadata must not name a deleted object.
            shipped_ids = {
                key for key, revision in tombstones.items() if revision <= shipper.shipped_revision
            }
            await self._delete_objects(shipped_ids | erased_ids)
        if erasure_revision:
            await shipper.delete_superseded_files()
            await self._erase_old_versions()
            self.erased_revision = erasure_revision
        elif unrecorded_ids - self._searched_ids:
            await self._node.history.restore_tombstones(unrecorded_ids)
            self._searched_ids = unrecorded_ids

    def _is_listing_due(self) -> bool:
        return time.monotonic() >= self._listing_time + _LISTING_INTERVAL_SECONDS

    async def _delete_objects(self, object_ids: set[str]) -> None:
        """Raise the first error after all attempts."""
        deleted_ids, errors = set(), []

        async def delete_object(object_id: str) -> None:
            try:
                await self._archive.delete_object(object_id)
                deleted_ids.add(object_id)
            except UnavailableError as error:
                errors.append(error)
                await self._archive.check_identity(self._identity)  # An outage ends the attempts.

        await self.copier.wait_for_copies(object_ids)  # A later copy finds the tombstone before it writes.
        await run_for_each(delete_object, object_ids, _DELETION_CONCURRENCY)
        await self._archive.check_identity(self._identity)  # An unmounted directory appears empty.
        self._present_ids -= deleted_ids
        if errors:
            raise errors[0]

    async def _erase_old_versions(self) -> None:
        """An old version of a recorded object stays, because it can be the only copy after a mistake."""
        kept_ids = self.object_index.entries.keys() | self.object_index.offloaded.keys()
        await segments.erase_old_versions(self._archive)
        await self._archive.erase_old_versions(
            OBJECT_DIRECTORY, lambda name: is_object_id(name) and name not in kept_ids
        )

    async def _list_present_objects(self) -> bool:
        """Find what a paused node wrote after a deletion, and which archived objects are absent.

        The first listing checks each chunk, because the storage can have been reverted since the previous
        archiver's last check. Later ones check only each directory. Return whether a chunk is absent.
        """
        await self.object_index.refresh()
        chunk_counts = self.object_index.count_archived_chunks(self._archive_id)
        listed_ids = await self._archive.list_object_ids()
        absent = {key: tuple(range(chunk_counts[key])) for key in chunk_counts.keys() - listed_ids}
        if not self._refresh_time or self._listing_time == -math.inf:
            try:
                listing = await self._archive.list_chunks()
            except UnavailableError as error:
                if not self._refresh_time:
                    raise
                # One unreadable directory must not stop the erasures after each failover.
                logger.warning("Listing the archived chunks failed. Run `cluster archive verify`: %s", error)
            else:
                absent = {key: listing.list_absent_indices(key, count) for key, count in chunk_counts.items()}
        await self._archive.check_identity(self._identity)
        self._present_ids |= listed_ids
        for object_id in filter(absent.get, absent):
            with suppress(NotFoundError):
                stored_object = (await read_entry(self._store, object_id)).stored_object
                nodes, changes = self._node.membership.get_nodes_by_name(), dict[str, object]()
                if unheld := list_indices_without_holder(stored_object, nodes):
                    await recall_object(
                        self._store, object_id
                    )  # Repair reports it, and keeps looking for it.
                    indices = (
                        set(absent[object_id]).difference(unheld).union(stored_object.unarchived_indices)
                    )
                    changes["unarchived_indices"] = tuple(sorted(indices))
                else:
                    changes = {"archive_id": None, "unarchived_indices": ()}
                await change_object(self._store, object_id, [self._guard], **changes)
        self._listing_time = time.monotonic()
        return any(absent.values())
