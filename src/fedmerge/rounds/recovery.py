"""Continues the federations after the metadata store lost its latest writes, before any node serves.

Members may have seen versions that the store no longer knows. So each federation skips every number that
those can have had, and rolls back to its latest known version that was not withdrawn. The rollback ends the
current round, which may have been published already, and refuses every update that was trained before it.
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
from fedmerge.rounds import administration, lifecycle, version_status
from fedmerge.rounds.records import Federation, get_public_name
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.revocations import RECOVERED_STATUS_REASON
from fedmerge.rounds.snapshots import FederationSnapshot
from fedmerge.storage.catalog import ORPHAN_DELETION_KEY

RecoveryAction = Literal["metadata_restored", "quorum_forced"]

_REASON = "The cluster lost its latest metadata, and continues from an earlier state."


def select_recoveries(entries: Iterable[AuditEntry]) -> list[AuditEntry]:
    return [entry for entry in entries if entry.action in get_args(RecoveryAction)]


async def has_lost_metadata(repository: Repository) -> bool:
    entries = await repository.list_records(AUDIT_PREFIX, AuditEntry)
    return bool(select_recoveries(entries.values()))


async def recover_federations(
    repository: Repository,
    snapshots: Mapping[str, FederationSnapshot],
    min_numbers: Mapping[str, int],
    action: RecoveryAction,
    **details: JsonValue,
) -> None:
    """``snapshots`` and ``min_numbers``, the lower bounds of the next versions, are by federation id.

    ``action`` and ``details`` describe the cause in the audit log. An interrupted call can be repeated.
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
        snapshot = snapshots.get(federation.id)
        withdrawn_origins = snapshot.withdrawn_origins if snapshot else frozenset()
        # Only the clock is certain to survive. The weekly limit keeps the count of merges below this
        # number, and a later recovery gets a higher one, even from the same backup.
        age_seconds = math.ceil(repository.get_time() - creation_time.timestamp())
        next_number = max(federation.max_rounds_per_week + age_seconds + 1, min_numbers.get(federation.id, 0))
        await _recover_federation(repository, federation, next_number, withdrawn_origins)


async def _recover_federation(
    repository: Repository, federation: Federation, next_number: int, withdrawn_origins: frozenset[int]
) -> None:
    name, round_number = federation.name, federation.round.number

    async def skip_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        changed = lifecycle.skip_versions(current, next_number)
        if changed != current:
            first, stop = changed.lost_version_ranges[-1]
            transaction.put_federation(current, changed)
            transaction.add_audit_entry("versions_skipped", name, first_version=first, last_version=stop - 1)

    await repository.run_transaction(skip_versions)
    numbers = federation.list_version_numbers()
    if not numbers:
        await repository.run_transaction(
            partial(administration.cancel_round, name=name, number=round_number, comment=_REASON)
        )
        return
    origins = withdrawn_origins.intersection(numbers)
    get_status = version_status.assign_status(federation, origins, "withdrawn").get_version_status
    # Members need a model to train from, also if every one that survives was withdrawn.
    restored_number = max((n for n in numbers if get_status(n) != "withdrawn"), default=numbers[-1])
    request = Rollback(version=restored_number, round=round_number, reason=_REASON)
    await repository.run_transaction(
        partial(administration.roll_back, name=name, request=request, approves=False)
    )

    async def withdraw_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        changed = version_status.assign_status(
            current, origins - {current.get_origin(restored_number)}, "withdrawn"
        )
        version_status.add_status_events(transaction, current, changed, RECOVERED_STATUS_REASON)
        transaction.put_federation(current, changed)

    await repository.run_transaction(withdraw_versions)
