"""Deletion of data that the records show to be abandoned, cancelled or pruned. Every step can be repeated."""

from functools import partial

from fedmerge.rounds import uploads
from fedmerge.rounds.keys import STAGED_MODEL_PREFIX, FederationKeys, get_staged_model_key
from fedmerge.rounds.records import CleanupCursor, Federation
from fedmerge.rounds.removal.expiry import apply_retention
from fedmerge.rounds.removal.pruning import delete_pruned_inputs, delete_pruned_records
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.storage.object_index import build_deletion

STAGED_MODEL_LIFETIME_SECONDS = 86400


async def clean_up_federation(repository: Repository, name: str) -> None:
    """Suspended members mean that a recovery may have lost the commits that made this data necessary."""
    if (federation := await repository.find_federation(name)) is None or federation.suspended_members:
        return
    await apply_retention(repository, name)
    federation = await repository.read_federation(name)
    cursor = await repository.read_record(FederationKeys(name).cleanup_cursor) or CleanupCursor()
    for number in range(cursor.round + 1, federation.round.number):
        await _clean_up_round(repository, federation, number)
        cursor = await _save_cursor(repository, name, cursor.model_copy(update={"round": number}))
    if (advanced := await delete_pruned_inputs(repository, federation, cursor)) != cursor:
        cursor = await _save_cursor(repository, name, advanced)
    if (advanced := await delete_pruned_records(repository, federation, cursor)) != cursor:
        await _save_cursor(repository, name, advanced)


async def delete_expired_models(repository: Repository) -> None:
    await delete_staged_models(repository, repository.get_time() - STAGED_MODEL_LIFETIME_SECONDS)


async def delete_staged_models(
    repository: Repository, staged_before: float, model_digest: str | None = None
) -> None:
    """Delete the models that no federation has adopted, or with ``model_digest`` only the copies of one."""

    async def delete_if_selected(transaction: Transaction, model_id: str) -> None:
        key = get_staged_model_key(model_id)
        staged = await transaction.read_record(key)
        if staged and staged.staged_at < staged_before and model_digest in (None, staged.model_digest):
            operations = build_deletion(model_id)
            transaction.include_operations(operations.guards, operations.writes)
            transaction.delete_record(key)

    for entry in (await repository.store.list_prefix(STAGED_MODEL_PREFIX)).entries:
        await repository.run_transaction(
            partial(delete_if_selected, model_id=entry.key.removeprefix(STAGED_MODEL_PREFIX))
        )


async def list_upload_ids(repository: Repository) -> set[str]:
    """Return the uploads of all federations, in any state."""
    prefixes = [FederationKeys(name).upload_prefix for name in await repository.list_federation_names()]
    return {
        entry.key.removeprefix(prefix)
        for prefix in prefixes
        for entry in (await repository.store.list_prefix(prefix)).entries
    }


async def _clean_up_round(repository: Repository, federation: Federation, number: int) -> None:
    """Write the rejections that the end of round ``number`` implies, which deletes their chunks."""

    async def delete_if_rejected(transaction: Transaction, upload_id: str) -> None:
        upload = await uploads.read_upload(transaction, federation.name, upload_id)
        status = await uploads.resolve_upload(transaction, federation, upload)
        if upload.state != "rejected" and status.reason is not None:
            uploads.write_rejection(transaction, federation.name, upload, status.reason)

    outcome = await repository.read_record(FederationKeys(federation.name).get_outcome_key(number))
    assert outcome is not None
    for participation in await repository.list_participations(federation.name, number):
        for reference in (*participation.pending, participation.accepted if outcome.reason else None):
            if reference is not None:
                await repository.run_transaction(partial(delete_if_rejected, upload_id=reference.upload_id))


async def _save_cursor(repository: Repository, name: str, cursor: CleanupCursor) -> CleanupCursor:
    async def write_cursor(transaction: Transaction) -> None:
        await transaction.read_federation(name)  # No write may follow its deletion.
        transaction.put_record(FederationKeys(name).cleanup_cursor, cursor)

    await repository.run_transaction(write_cursor)
    return cursor
