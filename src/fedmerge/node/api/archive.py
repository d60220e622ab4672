"""Handlers that configure, describe and verify the off-site archive."""

import hashlib
from contextlib import closing

from fedmerge.archive import records, segments
from fedmerge.archive.files import OBJECT_DIRECTORY, Archive, ChunkListing, Identity
from fedmerge.archive.records import ARCHIVE_KEY, PROGRESS_KEY, ArchiveRecord
from fedmerge.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError, UnavailableError
from fedmerge.membership.features import require_upgraded
from fedmerge.metadata.snapshots import EPOCH_KEY
from fedmerge.metadata.store import Guard
from fedmerge.node.api.call import Call
from fedmerge.node.archive.succession import check_succession, read_current_state
from fedmerge.node.archive.verification import verify_page
from fedmerge.node.context import NodeContext
from fedmerge.protocol.archive_messages import (
    ArchiveConfiguration,
    ArchiveDisabling,
    ArchiveSettings,
    ArchiveStatus,
    ArchiveVerification,
    ArchiveVerificationRequest,
)
from fedmerge.rounds.repository import Transaction
from fedmerge.storage.health import list_indices_without_holder

_NO_CHUNKS = ChunkListing(frozenset())


async def configure_archive(call: Call) -> None:
    request, node = await call.read_document(ArchiveConfiguration), call.node
    settings = ArchiveSettings(**{name: getattr(request, name) for name in ArchiveSettings.model_fields})
    await node.membership.refresh()
    require_upgraded(node.membership.list_nodes(), "an archive")  # Before the archive is claimed.
    new_id = hashlib.sha256(repr(call.request_id).encode()).hexdigest()[:32]  # The same in every attempt.
    with closing(Archive(settings)) as archive:
        try:
            stored_identity, identity, abandoned_number = await _check_archive(node, archive, new_id, request)
            current, copied = await node.repository.read_record(ARCHIVE_KEY), _NO_CHUNKS
            if not request.abandons_data:  # Tests the write access, and stops no cluster's writes.
                await archive.write_identity(stored_identity or identity)
            if current and current.archive_id == identity.archive_id and _is_moved(current, settings):
                copied = await archive.list_chunks()
        except (UnavailableError, IntegrityError) as error:
            if not error.code.startswith("archive_"):
                raise
            raise InvalidInputError("invalid_archive", f"Node {node.config.name}: {error.message}") from None

    async def write_record(transaction: Transaction) -> None:
        await call.require_upgraded(transaction, "an archive")
        previous, call.approval_action = await transaction.read_record(ARCHIVE_KEY), None
        if previous and (previous.archive_id != identity.archive_id or _is_moved(previous, settings)):
            transaction.include_operations([await _require_unneeded(node, previous, copied)], [])
            call.approval_action = (  # For ``previous``, this has the effect of ``disable_archive``.
                f"replace the archive {previous.settings.url} with "
                f"{' at '.join(map(str, filter(None, settings.location)))} "
                f"and abandons_data={bool(request.abandons_data)}"
            )
        if previous is None or previous.identity != identity or _is_moved(previous, settings):
            transaction.delete_record(PROGRESS_KEY)
        record = ArchiveRecord(
            settings=settings,
            identity=identity,
            configured_at=transaction.now,
            abandoned_epoch_number=abandoned_number,
        )
        transaction.put_record(ARCHIVE_KEY, record)
        transaction.add_audit_entry("archive_configured", None, url=settings.url, **details)

    details = {"abandons_data": True} if request.abandons_data else {}
    await call.run_command(write_record)
    # Only now is the record committed, with a second admin's approval if the cluster requires one.
    if request.abandons_data or stored_identity not in (None, identity):
        with closing(Archive(settings)) as archive:
            await archive.write_identity(identity)


def _is_moved(record: ArchiveRecord, settings: ArchiveSettings) -> bool:
    """A copy of an archive has its identity, but can lack any of its files."""
    return record.settings.location != settings.location


async def _check_archive(
    node: NodeContext, archive: Archive, new_id: str, request: ArchiveConfiguration
) -> tuple[Identity | None, Identity, int | None]:
    """Return the stored identity, the new one, and the number of the epoch that ``request`` gives up.

    The new identity has this cluster's epoch, so writing it stops any other cluster's writes.
    """
    await archive.prepare_location()
    stored, latest = await _find_identity(archive), await segments.find_latest_segment(archive)
    state = await read_current_state(node.repository.store)
    if (epoch := state.get_record(EPOCH_KEY)) is None:
        raise UnavailableError("commit_log_unavailable", "No node has started its commit log yet.")
    if stored and stored.epoch.cluster_id != epoch.cluster_id:
        message = f"{archive.settings.url} is the archive of another cluster. Choose an empty one."
        raise ConflictError("archive_in_use", message)
    abandoned_number = latest.epoch_number if latest and request.abandons_data else None
    await check_succession(archive, latest, state, abandoned_number)
    identity = Identity(archive_id=stored.archive_id if stored else new_id, epoch=epoch)
    previous = await node.repository.read_record(ARCHIVE_KEY)
    if previous and previous.archive_id != identity.archive_id:
        await _require_unneeded(node, previous)  # The directory can be its empty mount point.
    return stored, identity, abandoned_number


async def _find_identity(archive: Archive) -> Identity | None:
    """Return ``None`` for a new archive. The archived metadata replaces a missing or damaged file."""
    try:
        return await archive.read_identity()
    except (NotFoundError, IntegrityError) as error:
        if await segments.list_chain(archive):
            record = (await segments.read_metadata(archive))[0].get_record(ARCHIVE_KEY)
            return record.identity if record else None
        if isinstance(error, IntegrityError):
            raise
    if await archive.list_directory(OBJECT_DIRECTORY) or await segments.list_file_names(archive):
        message = f"{archive.settings.url} has other files under objects/ or log/. Choose an empty one."
        raise ConflictError("archive_in_use", message)
    return None


async def _require_unneeded(
    node: NodeContext, record: ArchiveRecord, copied: ChunkListing = _NO_CHUNKS
) -> Guard:
    """Raise if only this archive has an object, unless it is ``copied``. Return a guard for that result."""
    object_index, nodes = await node.storage.refresh_object_index(), node.membership.get_nodes_by_name()

    def is_needed(object_id: str, chunk_count: int) -> bool:
        indices = set(copied.list_absent_indices(object_id, chunk_count))
        if entry := object_index.entries.get(object_id):
            indices &= list_indices_without_holder(entry.stored_object, nodes)
            indices -= set(entry.stored_object.unarchived_indices)
        return bool(indices)

    count = sum(is_needed(*item) for item in object_index.count_archived_chunks(record.archive_id).items())
    if count:
        raise ConflictError(
            "archive_in_use",
            f"Only the archive {record.settings.url} has {count} of the inputs and versions. Copy its files "
            "to the new URL, or bring them back with `--keep-inputs all --keep-versions all`, or give "
            "them up with `cluster archive disable --abandon-data`.",
        )
    return object_index.build_unchanged_guard()


async def get_archive(call: Call) -> ArchiveStatus:
    repository = call.node.repository
    record = await records.read_archive_record(repository)
    return await records.read_archive_status(repository, record, repository.get_time())


async def disable_archive(call: Call) -> None:
    request = await call.read_document(ArchiveDisabling)

    async def delete_record(transaction: Transaction) -> None:
        record = await records.read_archive_record(transaction)
        if not request.abandons_data:
            transaction.include_operations([await _require_unneeded(call.node, record)], [])
        transaction.delete_record(ARCHIVE_KEY)
        transaction.delete_record(PROGRESS_KEY)
        transaction.add_audit_entry(
            "archive_disabled", None, url=record.settings.url, abandons_data=request.abandons_data
        )

    await call.run_command(delete_record)


async def verify_archive(call: Call) -> ArchiveVerification:
    return await verify_page(call.node, (await call.read_document(ArchiveVerificationRequest)).after)
