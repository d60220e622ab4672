"""Continues the federations after the metadata store lost its latest writes, before any node serves.

Members may have seen versions that the store no longer knows. So each federation skips every number that
those can have had, and rolls back to its latest known version. The rollback ends the current round, which may
have been published already, and refuses every update that was trained before it.
"""

import math
from functools import partial

from pydantic import JsonValue

from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.protocol.operator_messages import AuditEntry, Rollback
from fedmerge.rounds import administration, lifecycle
from fedmerge.rounds.records import get_public_name
from fedmerge.rounds.repository import Repository, Transaction

_REASON = "The cluster lost its latest metadata, and continues from an earlier state."


async def recover_federations(repository: Repository, action: str, **details: JsonValue) -> None:
    """``action`` and ``details`` describe the cause in the audit log. An interrupted call can be repeated."""

    async def add_audit_entry(transaction: Transaction) -> None:
        transaction.add_audit_entry(action, None, **details)

    await repository.run_transaction(add_audit_entry)
    entries = (await repository.list_records(AUDIT_PREFIX, AuditEntry)).values()
    for name in await repository.list_federation_names():
        creation = ("federation_created", get_public_name(name))
        creation_time = max(entry.time for entry in entries if (entry.action, entry.federation) == creation)
        await _recover_federation(repository, name, creation_time.timestamp())


async def _recover_federation(repository: Repository, name: str, creation_time: float) -> None:
    federation = await repository.read_federation(name)
    latest, round_number = federation.latest_version, federation.round.number
    # The clock is the only state that survives. The weekly limit keeps the count of versions below this
    # number, and a later recovery gets a higher one, even from the same backup.
    next_number = federation.max_rounds_per_week + math.ceil(repository.get_time() - creation_time) + 1

    async def skip_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        changed = lifecycle.skip_versions(current, next_number)
        if changed != current:
            first, stop = changed.lost_version_ranges[-1]
            transaction.put_federation(current, changed)
            transaction.add_audit_entry("versions_skipped", name, first_version=first, last_version=stop - 1)

    await repository.run_transaction(skip_versions)
    if latest is None:
        await repository.run_transaction(
            partial(administration.cancel_round, name=name, number=round_number, comment=_REASON)
        )
    else:
        request = Rollback(version=latest.number, round=round_number, reason=_REASON)
        await repository.run_transaction(
            partial(administration.roll_back, name=name, request=request, approves=False)
        )
