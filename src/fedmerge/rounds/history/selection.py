"""Selects the entries that leave the metadata store. No round, recovery or erasure depends on one of them."""

from collections.abc import Mapping
from typing import NamedTuple

from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.store import MAX_TRANSACTION_OPERATIONS, Entry
from fedmerge.protocol.operator_messages import AuditEntry
from fedmerge.rounds.history.pages import ROUTINE_ACTIONS
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import CleanupCursor, Federation, Upload, Version
from fedmerge.rounds.removal.kept_versions import find_kept_versions
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import Retention
from fedmerge.storage.object_index import build_tombstone_entry


class Selection(NamedTuple):
    """``entries`` belong to ``versions``, apart from the tombstones among them."""

    versions: tuple[int, ...]
    entries: list[Entry]
    audit_entries: list[Entry]


async def select_entries(
    repository: Repository,
    federation: Federation,
    retention: Retention,
    stop_version: int,
    tombstone_revisions: Mapping[str, int],
) -> Selection:
    """Return the entries of the versions before ``stop_version`` that ``retention`` does not require."""
    keys = FederationKeys(federation.name)
    versions = await repository.list_records(keys.version_prefix, Version)
    cursor = await repository.read_record(keys.cleanup_cursor) or CleanupCursor()
    kept_numbers = await find_kept_versions(repository, federation, retention)
    expired = {
        number: version
        for version in versions.values()
        if (number := version.manifest.version) < stop_version
        and number not in kept_numbers
        and version.manifest.round <= cursor.round
    }
    numbers = {str(number): number for number in expired}
    numbers_by_prefix = dict.fromkeys(
        (keys.evaluation_prefix, keys.public_evaluation_prefix, keys.review_prefix), numbers
    )
    if retention.keep_inputs != "all":  # Only an archive keeps these records of expired inputs.
        merges = [(item.request_digest, item.manifest) for item in expired.values() if item.request_digest]
        numbers_by_prefix[keys.get_request_key("").path] = {digest: item.version for digest, item in merges}
        numbers_by_prefix[keys.participation_prefix] = {str(item.round): item.version for _, item in merges}
    selected_numbers, entries = set(), []
    for prefix, known_numbers in numbers_by_prefix.items():
        for entry in (await repository.store.list_prefix(prefix)).entries:
            if (owner := known_numbers.get(entry.key.removeprefix(prefix).partition("/")[0])) is not None:
                selected_numbers.add(owner)
                entries.append(entry)
    boundary = versions[str(stop_version)].manifest
    object_ids = {object_id for version in expired.values() for object_id in version.object_ids.values()}
    object_ids |= await _find_upload_ids(repository, federation, list(tombstone_revisions), boundary.round)
    entries += [build_tombstone_entry(*item) for item in tombstone_revisions.items() if item[0] in object_ids]

    def is_routine(entry: Entry) -> bool:
        audited = AuditEntry.decode_stored(entry.value)
        is_old = audited.federation == federation.public_name and audited.time < boundary.published_at
        return is_old and audited.action in ROUTINE_ACTIONS

    audit_entries = list(filter(is_routine, (await repository.store.list_prefix(AUDIT_PREFIX)).entries))
    return Selection(tuple(sorted(selected_numbers)), entries, audit_entries)


async def _find_upload_ids(
    repository: Repository, federation: Federation, object_ids: list[str], stop_round: int
) -> set[str]:
    """Return the ``object_ids`` that are uploads before ``stop_round``, except those of erased members."""
    keys, upload_ids = FederationKeys(federation.name), set()
    for start in range(0, len(object_ids), MAX_TRANSACTION_OPERATIONS):
        batch = object_ids[start : start + MAX_TRANSACTION_OPERATIONS]
        for entry in filter(
            None, await repository.store.get_many([keys.upload_prefix + id_ for id_ in batch])
        ):
            upload = Upload.decode_stored(entry.value)
            if upload.round < stop_round and not federation.is_erased(upload.member, upload.round):
                upload_ids.add(upload.upload_id)
    return upload_ids
