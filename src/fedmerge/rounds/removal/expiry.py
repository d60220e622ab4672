"""Applies a federation's retention policy. Every step can be repeated. See journal/design/retention.md."""

from functools import partial

from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.rounds import merge_requests, uploads
from fedmerge.rounds.administration.retention import prune_inputs
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Version
from fedmerge.rounds.removal.version_files import delete_version_file
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.retention import Retention, get_retention_key, list_base_versions, read_retention
from fedmerge.rounds.review.refits import find_refitting_version
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import OBJECT_PREFIX, is_tombstone

_KEPT_APPROVAL_COUNT = 2  # The withdrawal of the deployed version deploys the previous one.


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
    if await transaction.read_entry(ARCHIVE_KEY.path):
        return
    federation, retention = await transaction.read_federation(name), await read_retention(transaction, name)
    oldest = retention.find_oldest_recent_version(federation)
    candidates = {n for n in federation.list_version_numbers() if n < oldest and not retention.is_removed(n)}
    if retention.keep_versions == "all" or not candidates:
        return
    required = await find_required_versions(repository, federation, retention)
    if candidates - required:
        spared = tuple(sorted(candidates & required))
        changes = {"oldest_kept_version": oldest, "spared_versions": spared, "has_undeleted_files": True}
        transaction.put_record(get_retention_key(name), retention.model_copy(update=changes))
        transaction.add_audit_entry("versions_removed", name, versions=[*sorted(candidates - required)])


async def find_required_versions(
    repository: Repository, federation: Federation, retention: Retention
) -> set[int]:
    """Return the versions that members deploy, or that a withdrawal, the round's merge or a replay needs."""
    name, numbers = federation.name, federation.list_version_numbers()
    approved = [n for n in numbers[::-1] if federation.get_version_status(n) == "approved"]
    origins = [*dict.fromkeys(map(federation.get_origin, approved)), 0][:_KEPT_APPROVAL_COUNT]
    if (best := federation.get_best_number()) is not None:
        origins.append(federation.get_origin(best))
    required = {number for number in numbers if federation.get_origin(number) in origins}
    for number in required.intersection(approved):
        required.add(
            await find_refitting_version(partial(read_version, repository), federation, number) or number
        )
    for participation in await repository.list_participations(name, federation.round.number):
        for reference in filter(None, (*participation.pending, participation.accepted)):
            required.add((await uploads.read_upload(repository, name, reference.upload_id)).base_version)
    # A member needs the base of its update to compare that with the latest version.
    merge_count = 1 if retention.keep_inputs == "all" else retention.keep_inputs
    for number in list_merges(federation)[-merge_count:]:
        request = await merge_requests.read_version_request(repository, federation, number)
        required.update(list_base_versions(request), [number])
    return required


async def _delete_files(repository: Repository, name: str, retention: Retention) -> None:
    """A later version shares objects only with a version that is not removed, so this listing suffices."""
    versions = await repository.list_records(FederationKeys(name).version_prefix, Version)
    removed_ids, kept_ids = set[str](), set[str]()
    for version in versions.values():
        object_ids = removed_ids if retention.is_removed(version.manifest.version) else kept_ids
        object_ids.update(
            version.object_ids.values(), version.model_layout.source_ids if version.model_layout else ()
        )

    has_pages = bool(await repository.history.list_pages(name))

    async def delete_file(transaction: Transaction, object_id: str) -> None:
        entry = await transaction.read_entry(OBJECT_PREFIX + object_id)
        # Without an entry, a history page has the tombstone.
        if not is_tombstone(entry) and (entry or not has_pages):
            await delete_version_file(transaction, object_id, kept_ids)

    async def finish_deletion(transaction: Transaction) -> None:
        await transaction.read_federation(name)  # No write may follow its deletion.
        if await read_retention(transaction, name) == retention:
            transaction.put_record(
                get_retention_key(name), retention.model_copy(update={"has_undeleted_files": False})
            )

    for object_id in removed_ids - kept_ids:
        await repository.run_transaction(partial(delete_file, object_id=object_id))
    await repository.run_transaction(finish_deletion)


def list_merges(federation: Federation) -> list[int]:
    return [n for n in federation.list_version_numbers() if n and federation.get_origin(n) == n]
