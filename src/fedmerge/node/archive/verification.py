"""Reads the archive's files, in pages that each fit one request of the operator."""

import time
from contextlib import suppress
from itertools import takewhile

from fedmerge.archive import segments
from fedmerge.archive.files import Archive
from fedmerge.archive.records import ARCHIVE_KEY, PROGRESS_KEY, ArchiveRecord, read_archive_record
from fedmerge.errors import IntegrityError, NotFoundError, UnavailableError
from fedmerge.node.archive.transfer_window import TransferWindow
from fedmerge.node.context import NodeContext
from fedmerge.protocol.archive_messages import ArchiveVerification
from fedmerge.rounds.repository import Transaction
from fedmerge.storage.object_index import recall_object

_PAGE_SECONDS = 5.0
_MAX_STARTED_CHUNK_COUNT = 96  # A page ends only after the objects that it has started.


async def verify_page(node: NodeContext, after: str) -> ArchiveVerification:
    """Verify objects whose ids follow ``after``. The first page, with "", also verifies the metadata."""
    archive_id = (await read_archive_record(node.repository)).archive_id
    archive, record = await node.storage.archive_source.open_archive(archive_id)
    await archive.read_identity()
    problems = [] if after else await _verify_metadata(node, archive, record)
    object_index = await node.storage.refresh_object_index()
    chunk_counts = object_index.count_archived_chunks(archive_id)
    object_ids = sorted(key for key in chunk_counts if key > after)
    sizes: list[int] = []
    started_ids: list[str] = []
    lost_ids: list[str] = []

    async def verify_object(object_id: str) -> None:
        started_ids.append(object_id)
        with suppress(NotFoundError):  # The object was deleted.
            stored_object = await node.storage.get_object(object_id)
            outcomes = await node.archive_transfers.verify_object(archive_id, stored_object)
            await node.storage.get_object(object_id)
            problems.extend(str(outcome.problem) for outcome in outcomes)
            if all(outcome.is_intact for outcome in outcomes):
                sizes.append(stored_object.size)
            else:  # The nodes take back the intact chunks, and report the others as unavailable.
                await recall_object(node.repository.store, object_id)
                lost_ids.append(object_id)

    deadline = time.monotonic() + _PAGE_SECONDS
    page = takewhile(lambda _: not started_ids or time.monotonic() < deadline, object_ids)
    await TransferWindow(_MAX_STARTED_CHUNK_COUNT).run_for_each(verify_object, page, chunk_counts.__getitem__)
    return ArchiveVerification(
        verified_object_count=len(sizes),
        verified_bytes=sum(sizes),
        problems=tuple(problems),
        unrepaired_object_count=len(lost_ids),
        next_after=started_ids[-1] if len(started_ids) < len(object_ids) else None,
    )


async def _verify_metadata(node: NodeContext, archive: Archive, record: ArchiveRecord) -> list[str]:
    async def restart_archiver(transaction: Transaction) -> None:
        transaction.put_record(ARCHIVE_KEY, await read_archive_record(transaction))

    progress = await node.repository.read_record(PROGRESS_KEY)
    if not (progress and progress.complete_until) and not await segments.list_chain(archive):
        return [] if not record.is_paused else [f"The archive {record.settings.url} has no snapshot."]
    try:
        problem = (await segments.read_metadata(archive))[1]
        for snapshot in (await segments.list_chain(archive))[:1]:
            for name in snapshot.file_names:
                with suppress(NotFoundError):  # The archiver notices that itself.
                    await archive.read_file_or_detect_damage(name)
    except (IntegrityError, NotFoundError, UnavailableError) as error:
        await archive.read_identity()  # Raises during an outage, which is not damage.
        if isinstance(error, UnavailableError):  # No proof of damage, but a new snapshot replaces the file.
            await node.repository.run_transaction(restart_archiver)
            raise
        problem = error.message
    if problem:
        await node.repository.run_transaction(restart_archiver)
    return [problem] if problem else []
