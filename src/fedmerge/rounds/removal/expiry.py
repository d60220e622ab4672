"""Applies a federation's retention policy. Every step can be repeated. See journal/design/retention.md."""

from functools import partial

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.rounds.administration.retention import prune_inputs
from fedmerge.rounds.removal.kept_versions import find_kept_versions, list_merges
from fedmerge.rounds.removal.version_files import delete_version_file
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.required_objects import find_required_objects
from fedmerge.rounds.retention import Retention, get_retention_key, read_retention
from fedmerge.rounds.version_state import RemovedVersions
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone


async def apply_retention(repository: Repository, name: str) -> None:
    if await repository.read_record(get_retention_key(name)) is None:
        return
    await repository.run_transaction(partial(_expire_inputs, name=name))
    await repository.run_transaction(partial(_expire_versions, repository=repository, name=name))
    if (retention := await read_retention(repository, name)).has_undeleted_files:
        await _delete_files(repository, name, retention)


async def _expire_inputs(transaction: Transaction, name: str) -> None:
    if await transaction.read_entry(ARCHIVE_KEY.path):  # See node/archive/offloading.py.
        return
    federation, retention = await transaction.read_federation(name), await read_retention(transaction, name)
    if retention.keep_inputs != "all" and (expired := list_merges(federation)[: -retention.keep_inputs]):
        await prune_inputs(transaction, name, expired[-1])


async def _expire_versions(transaction: Transaction, repository: Repository, name: str) -> None:
    """A rollback or an approval changes the federation's record, which makes this transaction start again."""
    federation, retention = await transaction.read_federation(name), await read_retention(transaction, name)
    stored = {n for n in federation.list_version_numbers() if not retention.is_removed(n)}
    # An earlier release writes no ``removed_versions``, without which the kept versions would be wrong.
    is_current = federation.removed_versions == _copy_removed_versions(retention)
    may_remove = is_current and not await transaction.read_entry(ARCHIVE_KEY.path)
    if may_remove and (expired := stored - await find_kept_versions(repository, federation, retention)):
        oldest = retention.find_oldest_recent_version(federation)
        spared = tuple(sorted(number for number in stored - expired if number < oldest))
        changes = {"oldest_kept_version": oldest, "spared_versions": spared, "has_undeleted_files": True}
        retention = retention.model_copy(update=changes)
        transaction.put_record(get_retention_key(name), retention)
        transaction.add_audit_entry("versions_removed", name, versions=[*sorted(expired)])
    if (removed := _copy_removed_versions(retention)) != federation.removed_versions:
        transaction.put_federation(federation, federation.model_copy(update={"removed_versions": removed}))


async def spare_version(transaction: Transaction, name: str, number: int) -> None:
    """Revert the removal of version ``number``. The caller restores the records of its objects."""
    federation, retention = await transaction.read_federation(name), await read_retention(transaction, name)
    spared = tuple(sorted({*retention.spared_versions, number}))
    retention = retention.model_copy(update={"spared_versions": spared})
    transaction.put_record(get_retention_key(name), retention)
    changes = {"removed_versions": _copy_removed_versions(retention)}
    transaction.put_federation(federation, federation.model_copy(update=changes))


def _copy_removed_versions(retention: Retention) -> RemovedVersions:
    return RemovedVersions(
        oldest_kept_version=retention.oldest_kept_version, spared_versions=retention.spared_versions
    )


async def _delete_files(repository: Repository, name: str, retention: Retention) -> None:
    required = await find_required_objects(repository, name)
    kept_ids = required.list_file_ids()

    async def delete_file(transaction: Transaction, object_id: str) -> None:
        entry = await transaction.read_entry(OBJECT_PREFIX + object_id)
        # Without an entry, a history page has the tombstone. Its record precedes the entry's deletion.
        if not is_tombstone(entry) and (entry or not await repository.history.list_pages(name)):
            await delete_version_file(transaction, object_id, kept_ids)

    async def finish_deletion(transaction: Transaction) -> None:
        await transaction.read_federation(name)  # No write may follow its deletion.
        if await read_retention(transaction, name) == retention:
            transaction.put_record(
                get_retention_key(name), retention.model_copy(update={"has_undeleted_files": False})
            )

    for object_id in required.removed_ids:
        await repository.run_transaction(partial(delete_file, object_id=object_id))
    await repository.run_transaction(finish_deletion)
