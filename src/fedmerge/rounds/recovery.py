"""Continues the federations after the metadata store lost its latest writes, before any node serves.

Members may have seen versions that the store no longer knows. So each federation skips every number that
those can have had, and rolls back to its latest known version that was not withdrawn. The rollback ends the
current round, which may have been published already. Updates from the restored model stay valid.
"""

import math
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Literal, get_args

from pydantic import JsonValue

from fedmerge.metadata.etcd import HISTORY_KEY
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.store import Delete
from fedmerge.protocol.operator_messages import AuditEntry, Rollback
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.current_round import cancel_round
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.administration.rollback import roll_back
from fedmerge.rounds.keys import DELETION_PREFIX, FEDERATION_PREFIX, FederationKeys
from fedmerge.rounds.records import Deletion, Federation, RecoveryProgress, get_public_name
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.review import version_status
from fedmerge.rounds.revocations import RECOVERED_STATUS_REASON
from fedmerge.rounds.snapshots import FederationSnapshot, get_position
from fedmerge.storage.object_index import ORPHAN_DELETION_KEY

RecoveryAction = Literal["metadata_restored", "quorum_forced"]

_REASON = "The cluster lost its latest metadata, and continues from an earlier state."


def select_recoveries(entries: Iterable[AuditEntry]) -> list[AuditEntry]:
    return [entry for entry in entries if entry.action in get_args(RecoveryAction)]


async def has_lost_metadata(repository: Repository) -> bool:
    entries = await repository.list_records(AUDIT_PREFIX, AuditEntry)
    return bool(select_recoveries(entries.values()))


async def list_missing_federations(repository: Repository, expected: Iterable[Federation]) -> list[str]:
    """Return the public names of those of ``expected`` that the store has lost without a recovery.

    The store's reads must be at least as recent as ``expected``.
    """
    stored = (await repository.list_records(FEDERATION_PREFIX, Federation)).values()
    known_ids = {item.id for item in stored}.union(await repository.list_records(DELETION_PREFIX, Deletion))
    names = sorted({federation.public_name for federation in expected if federation.id not in known_ids})
    return [] if not names or await has_lost_metadata(repository) else names


async def begin_recovery(repository: Repository, recovery_id: str) -> None:
    """Call this before any change of a federation. A repeated ``recovery_id`` keeps the stored progress."""

    async def reset_progress(transaction: Transaction, name: str) -> None:
        key = FederationKeys(name).recovery_progress
        if (progress := await transaction.read_record(key)) is None or progress.recovery_id != recovery_id:
            position = get_position(await transaction.read_federation(name))
            transaction.put_record(key, RecoveryProgress(recovery_id=recovery_id, initial_position=position))

    for name in await repository.list_federation_names():
        await repository.run_transaction(partial(reset_progress, name=name))


async def recover_federations(
    repository: Repository,
    snapshots: Mapping[str, FederationSnapshot],
    min_numbers: Mapping[str, int],
    action: RecoveryAction,
    **details: JsonValue,
) -> None:
    """``snapshots`` and ``min_numbers``, the lower bounds of the next versions, are by federation id.

    ``action`` and ``details`` describe the cause in the audit log. ``begin_recovery`` must precede the call.
    A repeated call ends no round a second time.
    """

    async def add_audit_entry(transaction: Transaction) -> None:
        transaction.add_audit_entry(action, None, **details)
        # The new orphans stay until the next deletion, because a later backup can still name them.
        transaction.include_operations([], [Delete(ORPHAN_DELETION_KEY)])
        transaction.include_operations([], [Delete(HISTORY_KEY)])  # Running nodes then drop their caches.

    await repository.run_transaction(add_audit_entry)
    entries = (await repository.list_records(AUDIT_PREFIX, AuditEntry)).values()
    for name in await repository.list_federation_names():
        creation = ("federation_created", get_public_name(name))
        creation_time = max(entry.time for entry in entries if (entry.action, entry.federation) == creation)
        federation = await repository.read_federation(name)
        # Only the clock is certain to survive. The weekly limit keeps the count of merges below this
        # number, and a later recovery gets a higher one, even from the same backup.
        age_seconds = math.ceil(repository.get_time() - creation_time.timestamp())
        next_number = max(federation.max_rounds_per_week + age_seconds + 1, min_numbers.get(federation.id, 0))
        snapshot, undo_revocations = snapshots.get(federation.id), bool(details.get("undo_revocations"))
        await _recover_federation(repository, federation, next_number, snapshot, undo_revocations)


async def _recover_federation(
    repository: Repository,
    federation: Federation,
    next_number: int,
    snapshot: FederationSnapshot | None,
    undo_revocations: bool,
) -> None:
    name, round_number = federation.name, federation.round.number
    progress_key, numbers = FederationKeys(name).recovery_progress, federation.list_version_numbers()
    progress = await repository.read_record(progress_key)
    assert progress is not None
    origins: frozenset[int] = frozenset()
    known_position, known_round = progress.initial_position, federation.round
    if snapshot and get_position(snapshot.federation) >= progress.initial_position:
        origins = snapshot.withdrawn_origins.intersection(numbers)
        known_position, known_round = get_position(snapshot.federation), snapshot.federation.round
    get_status = version_status.assign_status(federation, origins, "withdrawn").get_version_status
    usable_numbers = [number for number in numbers if get_status(number) != "withdrawn"]

    async def skip_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        changed = lifecycle.skip_versions(current, next_number)
        if changed != current:
            first, stop = changed.lost_version_ranges[-1]
            transaction.put_federation(current, changed)
            transaction.add_audit_entry("versions_skipped", name, first_version=first, last_version=stop - 1)

    async def count_publication(transaction: Transaction) -> None:
        if (stored := await transaction.read_record(progress_key)) and stored.has_counted_publication:
            return
        current = await transaction.read_federation(name)
        transaction.put_federation(current, lifecycle.count_lost_publication(current, transaction.now))
        transaction.put_record(progress_key, progress.model_copy(update={"has_counted_publication": True}))

    async def end_round(transaction: Transaction) -> None:
        if not progress.has_ended_round:
            tokens = await read_token_table(transaction, name)
            changes = {
                "has_counted_publication": True,
                "has_ended_round": True,
                "known_position": known_position[:2],
                "token_hashes": frozenset(() if undo_revocations else tokens.members_by_token_hash),
            }
            transaction.put_record(progress_key, progress.model_copy(update=changes))
        if not numbers:
            await cancel_round(transaction, name, round_number, _REASON)
            return
        # Members need a model to train from, also if every one that survives was withdrawn.
        restored_number = max(usable_numbers or numbers)
        request = Rollback(version=restored_number, round=round_number, reason=_REASON)
        # A lost rollback still invalidates the bases before it.
        oldest_base_version = snapshot.federation.oldest_base_version if snapshot else 0
        await roll_back(transaction, name, request, approves=False, oldest_base_version=oldest_base_version)

    async def withdraw_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        restored_origin = current.get_origin(current.list_version_numbers()[-1])
        changed = version_status.assign_status(current, origins - {restored_origin}, "withdrawn")
        version_status.add_status_events(transaction, current, changed, RECOVERED_STATUS_REASON)
        transaction.put_federation(current, changed)

    # The nodes record a seal before its publication, but the publication only at their next poll.
    if known_round.seal_id:
        await repository.run_transaction(count_publication)
    # A repeated call can have more snapshots, which show a later recovery or withdraw the restored model.
    has_later_epoch = snapshot is not None and snapshot.federation.get_epoch() >= federation.get_epoch()
    is_latest_withdrawn = bool(usable_numbers) and usable_numbers[-1] != numbers[-1]
    if not progress.has_ended_round or has_later_epoch or is_latest_withdrawn:
        await repository.run_transaction(skip_versions)
        await repository.run_transaction(end_round)
    if numbers:
        await repository.run_transaction(withdraw_versions)
