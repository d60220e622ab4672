"""Writes and reads the pages of ``rounds.history``, and applies the tombstones in them."""

import asyncio
from collections.abc import Sequence

from fedmerge.concurrency import repeat_step
from fedmerge.errors import NotFoundError
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.view import Membership
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch
from fedmerge.metadata.store import MAX_TRANSACTION_OPERATIONS, Delete, Entry, KeyUnchanged, Write
from fedmerge.rounds.history import pages
from fedmerge.rounds.history.reader import PageLostError
from fedmerge.rounds.history.selection import Selection, select_entries
from fedmerge.rounds.keys import get_deletion_key
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    TOMBSTONE_REMOVAL_MARKER,
    UNCOMMITTED_PREFIX,
    build_commit,
)
from fedmerge.storage.records import StoredObject
from fedmerge.storage.service import StorageService
from fedmerge.storage.version_files import set_object_owner

PAGE_VERSION_COUNT = 8  # Each page costs about 600 bytes of metadata.
_TOMBSTONE_INTERVAL_SECONDS = 30.0
_DELETION_BATCH_SIZE = MAX_TRANSACTION_OPERATIONS // 2


class HistoryService:
    def __init__(self, repository: Repository, storage: StorageService, membership: Membership) -> None:
        self._repository = repository
        self._storage = storage
        self._membership = membership
        self._searched_ids: dict[str, set[str]] = {}  # Unrecorded objects, by the page that lacks them.
        repository.history.read_object = self._read_object

    async def _read_object(self, object_id: str) -> bytes:
        try:
            stored_object = await self._storage.get_object(object_id)
        except NotFoundError:
            raise PageLostError(object_id) from None
        if stored_object.missing_indices:
            raise PageLostError(object_id)
        return await self._storage.read_object(stored_object)

    async def write_pages(self, name: str) -> None:
        """Move the old entries of a federation with ``keep_versions``, if a page of versions has expired."""
        repository = self._repository
        retention = await read_retention(repository, name)
        if retention.keep_versions == "all" or not is_upgraded(self._membership.list_nodes()):
            return
        if (federation := await repository.find_federation(name)) is None:
            return
        stop_version = retention.find_oldest_recent_version(federation)
        earlier_pages = await repository.history.list_pages(name)
        start_version = earlier_pages[-1].stop_version if earlier_pages else 0
        expired_count = sum(start_version <= n < stop_version for n in federation.list_version_numbers())
        if expired_count < PAGE_VERSION_COUNT:
            return
        tombstones = (await self._storage.refresh_object_index()).tombstone_revisions.copy()
        # Read again, so that it lists each erasure that has written one of ``tombstones``.
        if (federation := await repository.find_federation(name)) is None:
            return
        selection = await select_entries(repository, federation, retention, stop_version, tombstones)
        if await self._commit_pages(federation, selection, len(earlier_pages), stop_version):
            await self._delete_entries([*selection.entries, *selection.audit_entries])

    async def _commit_pages(
        self, federation: Federation, selection: Selection, index: int, stop_version: int
    ) -> bool:
        """Return false if another coordinator has written page ``index``, or the federation is deleted."""
        repository, key = self._repository, pages.get_version_page_key(federation.name, index)
        version_object = await self._store_page(federation, selection.entries, "version-page")
        audit_object = await self._store_page(federation, selection.audit_entries, "audit-page")

        async def write_records(transaction: Transaction) -> bool:
            written = await transaction.read_record(key)
            audit_pages = await repository.list_records(pages.AUDIT_PAGE_PREFIX, pages.AuditPage)
            if written is not None:
                written_ids = {written.object_id, *(page.object_id for page in audit_pages.values())}
                return {version_object.object_id, audit_object.object_id} <= written_ids
            if await transaction.find_federation(federation.name) is None:
                return False
            audit_page = pages.AuditPage(
                object_id=audit_object.object_id,
                epoch_number=(await transaction.read_record(EPOCH_KEY) or Epoch()).number,
                entry_count=len(selection.audit_entries),
                time=transaction.now,
            )
            version_page = pages.VersionPage(
                object_id=version_object.object_id, stop_version=stop_version, versions=selection.versions
            )
            transaction.put_record(pages.get_audit_page_key(len(audit_pages)), audit_page)
            transaction.put_record(key, version_page)
            for stored_object in (version_object, audit_object):
                transaction.include_operations(*build_commit(stored_object))
            return True

        return await repository.run_transaction(write_records)

    async def _store_page(self, federation: Federation, entries: Sequence[Entry], kind: str) -> StoredObject:
        content = await asyncio.to_thread(pages.encode_page, entries)
        with set_object_owner(get_deletion_key(federation.id).path):
            return await self._storage.store_parts([memoryview(content)], retry_key=kind)

    async def _delete_entries(self, entries: Sequence[Entry]) -> None:
        """A batch with an entry that was written since stays in the store, until the next page."""
        for start in range(0, len(entries), _DELETION_BATCH_SIZE):
            batch = entries[start : start + _DELETION_BATCH_SIZE]
            writes: list[Write] = [Delete(entry.key) for entry in batch]
            if any(entry.key.startswith(OBJECT_PREFIX) for entry in batch):
                writes.append(TOMBSTONE_REMOVAL_MARKER)
            await self._repository.store.commit([KeyUnchanged(e.key, e.revision) for e in batch], writes)

    async def apply_tombstones(self) -> None:
        """Until cancelled, delete the replicas whose tombstones moved while this disk was absent."""

        async def restore_local_tombstones() -> None:
            await self.restore_tombstones(await self._storage.list_unrecorded_ids())

        await repeat_step(restore_local_tombstones, _TOMBSTONE_INTERVAL_SECONDS)

    async def restore_tombstones(self, object_ids: set[str]) -> None:
        """Write those of the unrecorded ``object_ids`` again that a page has."""
        repository, searched_ids = self._repository, {}
        for name in await repository.list_federation_names() if object_ids else ():
            for page in await repository.history.list_pages(name):
                if not object_ids <= self._searched_ids.get(page.object_id, set()):
                    try:
                        entries = await repository.history.get_entries(page.object_id)
                    except PageLostError:
                        continue
                    for object_id in object_ids:
                        if OBJECT_PREFIX + object_id in entries:
                            await delete_uncommitted_object(repository.store, UNCOMMITTED_PREFIX + object_id)
                searched_ids[page.object_id] = object_ids
        self._searched_ids = searched_ids
