"""The coordinator's archiving. Each step has its own loop, so a failing one stops no other."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing, closing
from functools import partial

from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, PROGRESS_KEY, ArchiveProgress
from fedmerge.concurrency import TaskSet, repeat_step
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch
from fedmerge.metadata.store import Delete, Entry, KeyUnchanged, MetadataStore, Put
from fedmerge.node.archive.grouping_store import GroupingStore
from fedmerge.node.archive.log_shipping import LogShipper
from fedmerge.node.archive.object_sync import ObjectSynchronizer
from fedmerge.node.archive.offloading import Offloader
from fedmerge.node.archive.succession import ArchiveAheadError
from fedmerge.node.context import NodeContext

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 1.0
_REPORT_INTERVAL_SECONDS = 5.0  # For a report in which only the time has changed.


async def maintain_archive(node: NodeContext) -> None:
    """Run until cancelled."""
    store = node.repository.store

    async def run_archiver(entry: Entry) -> None:
        epoch = await node.repository.read_record(EPOCH_KEY) or Epoch()
        progress = await node.repository.read_record(PROGRESS_KEY) or ArchiveProgress()
        with closing(Archive(ARCHIVE_KEY.decode_record(entry.value).settings)) as archive:
            # Only one reader may follow the changes of a store object, and the commit log follows ``store``.
            async with GroupingStore(node.config.create_store()) as own_store:
                await own_store.bind_to_history()
                if own_store.get_history_id() == store.get_history_id():
                    await _Archiver(node, own_store, archive, entry, epoch, progress).run_loops()

    async def start_archiver() -> None:
        entry = await store.get(ARCHIVE_KEY.path)
        is_active = entry and not ARCHIVE_KEY.decode_record(entry.value).is_paused
        entries = {str(entry.revision): entry} if entry and is_active else {}
        tasks.reconcile_tasks(entries, lambda key: run_archiver(entries[key]))

    async with TaskSet() as tasks:
        await node.activity.repeat_poll(start_archiver, _POLL_INTERVAL_SECONDS)


class _Archiver:
    """Its commits have no effect once the archive's record has changed, and it is about to be replaced."""

    def __init__(
        self,
        node: NodeContext,
        store: MetadataStore,
        archive: Archive,
        entry: Entry,
        epoch: Epoch,
        progress: ArchiveProgress,
    ) -> None:
        self._store = store
        self._get_time = node.clock.get_time
        self._record = record = ARCHIVE_KEY.decode_record(entry.value)
        self._guard = guard = KeyUnchanged(entry.key, entry.revision)
        self._epoch_number = epoch.number
        complete_until = progress.complete_until or 0.0
        erased_revision = progress.erased_revision if progress.epoch_number == epoch.number else 0
        self._objects = objects = ObjectSynchronizer(
            node, store, archive, record.identity, guard, complete_until, erased_revision
        )
        self._shipper = LogShipper(
            store,
            archive,
            record,
            epoch.number,
            self._get_time,
            objects.copier.is_uncopyable,
            node.commit_log.wait_until_logged,
            self._check_objects,
        )
        self._shipper.shipped_until = complete_until
        self._offloader = Offloader(node, store, objects.object_index, record.archive_id, guard)
        self._errors: dict[object, str] = {}  # By step.
        self._reported, self._report_time = progress, -math.inf

    async def run_loops(self) -> None:
        steps = (
            self._shipper.ship_changes,
            self._shipper.delete_superseded_files,
            partial(self._objects.synchronize_objects, self._shipper),
            self._offloader.recall_objects,
            self._offload_objects,
        )
        async with aclosing(self._objects.copier), aclosing(self._offloader), asyncio.TaskGroup() as group:
            for step in steps:
                group.create_task(self._repeat_and_record(step))
            group.create_task(repeat_step(self._report_progress, _POLL_INTERVAL_SECONDS))

    async def _check_objects(self, has_lost_file: bool) -> bool:
        """Storage that has lost a segment can have lost any chunk, and can hold erased data again.

        So archiving restarts without its progress, as after a move. That also cancels the running copies.
        """
        if not has_lost_file:
            return await self._objects.run_first_listing()
        restart = Put(ARCHIVE_KEY.path, ARCHIVE_KEY.encode_record(self._record))
        await self._store.commit([self._guard], [restart, Delete(PROGRESS_KEY.path)])
        message = f"The archive {self._record.settings.url} has lost metadata files. Listing all its chunks."
        raise UnavailableError("archive_unavailable", message)

    async def _offload_objects(self) -> None:
        if self._shipper.is_successor:
            await self._offloader.offload_objects()

    async def _repeat_and_record(self, step: Callable[[], Awaitable[None]]) -> None:
        async def run_step() -> None:
            try:
                await step()
            except ArchiveAheadError as error:
                logger.error("%s Archiving is paused", error.message)
                value = ARCHIVE_KEY.encode_record(self._record.mark_paused(self._get_time()))
                await self._store.commit([self._guard], [Put(ARCHIVE_KEY.path, value)])
            except FedmergeError as error:
                if not self._errors:
                    logger.warning("Archiving failed: %s", error)
                self._errors[step] = error.message
            else:
                self._errors.pop(step, None)

        await repeat_step(run_step, _POLL_INTERVAL_SECONDS)

    async def _report_progress(self) -> None:
        if not self._objects.object_index.revision:
            await self._objects.object_index.refresh()
        pending = self._objects.list_pending_objects()
        progress = ArchiveProgress(
            complete_until=min(self._shipper.shipped_until, self._objects.complete_until) or None,
            epoch_number=self._epoch_number,
            erased_revision=self._objects.erased_revision,
            pending_object_count=len(pending),
            pending_bytes=sum(stored_object.size for stored_object in pending),
            offloaded_object_count=len(self._objects.object_index.offloaded),
            error=next(iter(self._errors.values()), None),
        )
        is_changed = self._reported.model_copy(update={"complete_until": progress.complete_until}) != progress
        if is_changed or time.monotonic() >= self._report_time + _REPORT_INTERVAL_SECONDS:
            await self._store.commit(
                [self._guard], [Put(PROGRESS_KEY.path, PROGRESS_KEY.encode_record(progress))]
            )
            self._reported, self._report_time = progress, time.monotonic()
