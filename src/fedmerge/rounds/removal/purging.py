"""Carries out the ``Deletion`` records. Every step can be repeated, by any number of coordinators.

A record that names an object is deleted with or after the write of the object's tombstone, so a crash
leaves no chunk without a record.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Literal, TypeVar

from fedmerge.archive.records import is_erasure_pending
from fedmerge.membership.view import Membership
from fedmerge.metadata.store import MAX_TRANSACTION_OPERATIONS, Delete, Entry, Put
from fedmerge.protocol.deletion_messages import DeletionStatus
from fedmerge.rounds import uploads
from fedmerge.rounds.configuration_files import find_configuration_object_id
from fedmerge.rounds.keys import DELETION_PREFIX, FederationKeys, get_deletion_key
from fedmerge.rounds.records import Deletion, Upload, get_public_name
from fedmerge.rounds.recovery.continuation import has_lost_metadata
from fedmerge.rounds.removal import cleanup
from fedmerge.rounds.removal.confirmations import get_cleared_key, read_confirmations
from fedmerge.rounds.removal.version_files import delete_version_file
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.required_objects import find_required_objects
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.holds import find_oldest_hold
from fedmerge.storage.object_index import ORPHAN_DELETION_KEY, UNCOMMITTED_PREFIX, build_deletion

Item = TypeVar("Item")

_BATCH_OPERATION_COUNT = MAX_TRANSACTION_OPERATIONS // 2  # The batch's last item can exceed this.


async def advance_deletions(repository: Repository, membership: Membership) -> None:
    """Advance each deletion, and then raise the first error, so that a failing one blocks no other."""

    async def advance_deletion(deletion_id: str, deletion: Deletion) -> None:
        if deletion.state == "purging":
            await (_purge_member if deletion.member else _purge_federation)(repository, deletion)
            await _purge_unrecorded_objects(repository, deletion_id)
        elif deletion.state == "complete" or not await _record_confirmations(
            repository, membership, deletion_id
        ):
            return
        await repository.run_transaction(partial(_leave_state, deletion_id=deletion_id, state=deletion.state))

    errors = []
    for deletion_id, deletion in (await repository.list_records(DELETION_PREFIX, Deletion)).items():
        try:
            await advance_deletion(deletion_id, deletion)
        except Exception as error:
            errors.append(error)
    if errors:
        raise errors[0]


async def read_deletion_status(
    repository: Repository, membership: Membership, deletion_id: str
) -> DeletionStatus:
    """The state ``collecting`` is written after all tombstones, so its revision bounds theirs."""
    key = get_deletion_key(deletion_id)
    entry = await repository.read_entry(key.path)
    assert entry is not None
    deletion = key.decode_record(entry.value)
    status = DeletionStatus(
        id=deletion_id,
        federation=get_public_name(deletion.federation),
        member=deletion.member,
        state=deletion.state,
    )
    if deletion.state != "collecting":
        return status
    pending, absent, _ = await read_confirmations(repository, membership, deletion_id, entry.revision)
    state = "held" if await find_oldest_hold(repository.store) < entry.revision else "collecting"
    changes = {"state": state, "pending_nodes": pending, "absent_volume_nodes": absent}
    is_archive_pending = await is_erasure_pending(repository, entry.revision)
    return status.model_copy(update=changes | {"is_archive_pending": is_archive_pending})


async def _record_confirmations(repository: Repository, membership: Membership, deletion_id: str) -> bool:
    """Return whether all nodes, volumes and the archive have confirmed the deletion."""
    entry, key = await repository.read_entry(get_deletion_key(deletion_id).path), get_cleared_key(deletion_id)
    assert entry is not None
    pending, _, cleared = await read_confirmations(repository, membership, deletion_id, entry.revision)
    if pending and cleared.volume_ids and cleared != await repository.read_record(key):
        await repository.store.commit([], [Put(key.path, cleared.model_dump_json().encode())])
    return not pending and not await is_erasure_pending(repository, entry.revision)


async def _leave_state(
    transaction: Transaction, deletion_id: str, state: Literal["purging", "collecting"]
) -> None:
    key = get_deletion_key(deletion_id)
    deletion = await transaction.read_record(key)
    if deletion is not None and deletion.state == state:
        next_state = "collecting" if state == "purging" else "complete"
        transaction.put_record(key, deletion.model_copy(update={"state": next_state}))
        if next_state == "complete":
            transaction.delete_record(get_cleared_key(deletion_id))
            transaction.add_audit_entry("deletion_completed", deletion.federation, deletion_id=deletion_id)


async def _purge_unrecorded_objects(repository: Repository, deletion_id: str) -> None:
    """Delete the deletion's unpublished models, and after a recovery all orphans, whose owners are unknown.

    A store that was never recovered can be an empty one that awaits its restore, so it deletes no orphans.
    """
    for marker in (await repository.store.list_prefix(UNCOMMITTED_PREFIX)).entries:
        if marker.value.decode() == get_deletion_key(deletion_id).path:
            await delete_uncommitted_object(repository.store, marker.key)
    if await has_lost_metadata(repository):
        await repository.store.commit([], [Put(ORPHAN_DELETION_KEY, deletion_id.encode())])


async def _purge_federation(repository: Repository, deletion: Deletion) -> None:
    keys = FederationKeys(deletion.federation)

    async def delete_entry(transaction: Transaction, entry: Entry) -> None:
        if entry.key.startswith(keys.upload_prefix):
            uploads.delete_upload_data(
                transaction, deletion.federation, entry.key.removeprefix(keys.upload_prefix)
            )
        elif object_id := find_configuration_object_id(entry):
            transaction.include_operations(*build_deletion(object_id))
        transaction.include_operations([], [Delete(entry.key)])

    if initial_version := await repository.read_record(keys.get_version_key(0)):
        await cleanup.delete_staged_models(
            repository, deletion.requested_at, initial_version.manifest.model_digest
        )
    required = await find_required_objects(repository, deletion.federation)
    file_ids = sorted(required.list_file_ids() | required.removed_ids)
    await _apply_in_batches(repository, delete_version_file, file_ids)
    # The uploads are first, so that the last listing does not load their descriptors.
    for prefix in (keys.upload_prefix, keys.replay_prefix, keys.data_prefix):
        await _apply_in_batches(
            repository, delete_entry, (await repository.store.list_prefix(prefix)).entries
        )


async def _purge_member(repository: Repository, deletion: Deletion) -> None:
    keys = FederationKeys(deletion.federation)

    async def erase_upload(transaction: Transaction, upload_id: str) -> None:
        key = keys.get_upload_key(upload_id)
        if upload := await transaction.read_record(key):  # The federation may have been deleted since.
            transaction.put_record(key, upload.model_copy(update={"statistics": None}))
            uploads.delete_upload_data(transaction, deletion.federation, upload_id)

    listing = await repository.store.list_prefix(keys.upload_prefix)
    stored = await asyncio.to_thread(lambda: [Upload.decode_stored(entry.value) for entry in listing.entries])
    upload_ids = [
        u.upload_id for u in stored if u.member == deletion.member and u.round < deletion.stop_round
    ]
    await _apply_in_batches(repository, erase_upload, upload_ids)


async def _apply_in_batches(
    repository: Repository, apply: Callable[[Transaction, Item], Awaitable[None]], items: Sequence[Item]
) -> None:
    async def apply_batch(transaction: Transaction, index: int) -> int:
        """Apply items from ``index`` on, and return the index of the next batch."""
        while (
            index < len(items) and len(transaction.guards) + len(transaction.writes) < _BATCH_OPERATION_COUNT
        ):
            await apply(transaction, items[index])
            index += 1
        return index

    next_index = 0
    while next_index < len(items):
        next_index = await repository.run_transaction(partial(apply_batch, index=next_index))
