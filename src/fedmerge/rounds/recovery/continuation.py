"""Continues a recovered federation, before any node serves.

If the recovered state may lack commits, members may have seen versions that it does not know. So the
federation skips every number that those can have had, and publishes its latest model again. That ends the
current round, which may have been published already. Updates from the restored model stay valid.
"""

import math
from collections.abc import Sequence
from datetime import UTC, datetime
from functools import partial
from typing import Literal, NamedTuple, get_args

from fedmerge.errors import ConflictError
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.store import Delete
from fedmerge.protocol.operator_messages import AuditEntry, Rollback
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.current_round import cancel_round
from fedmerge.rounds.administration.rollback import roll_back
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.storage.object_index import RECOVERY_HOLD_KEY

RecoveryAction = Literal["metadata_restored", "quorum_forced"]

_REASON = "The cluster lost its latest data, and continues from an earlier state."


class Observation(NamedTuple):
    """A federation's record in a commit log or a backup, which was current at the Unix time ``time``."""

    federation: Federation
    time: float


class UsedNumber(NamedTuple):
    """A federation had used or skipped ``number`` when the clock of a node or a restore showed ``time``."""

    number: int
    time: float


def get_highest_number(federation: Federation) -> int:
    """Return the number of the latest version, or the first one after a later range of skipped numbers."""
    return max(federation.latest_version.number if federation.latest_version else 0, federation.get_epoch())


async def has_lost_metadata(repository: Repository) -> bool:
    entries = await repository.list_records(AUDIT_PREFIX, AuditEntry)
    return any(entry.action in get_args(RecoveryAction) for entry in entries.values())


async def release_recovery_hold(repository: Repository) -> bool:
    """End the hold once no federation has suspended members. Return whether none is in effect."""
    if await repository.store.get(RECOVERY_HOLD_KEY):
        federations = (await repository.list_records(FEDERATION_PREFIX, Federation)).values()
        if any(item.suspended_members and not item.is_deleted for item in federations):
            return False
        await repository.store.commit([], [Delete(RECOVERY_HOLD_KEY)])
    return True


async def skip_lost_versions(
    repository: Repository, name: str, observations: Sequence[Observation], used_numbers: Sequence[UsedNumber]
) -> None:
    """Assume at most one version per second, since the federation's creation and since each observation."""
    federation, now = await repository.read_federation(name), repository.get_time()
    entries = (await repository.list_records(AUDIT_PREFIX, AuditEntry)).values()
    creation = ("federation_created", federation.public_name)
    creation_time = max(entry.time for entry in entries if (entry.action, entry.federation) == creation)
    # Only the clock is certain to survive. A later recovery gets a higher number, even from the same backup.
    used_number = federation.max_rounds_per_week + math.ceil(now - creation_time.timestamp())
    for observed, time in observations:
        used_number = max(used_number, get_highest_number(observed) + math.ceil(abs(now - time)))
    for earlier in used_numbers:  # Either clock can be wrong, so the difference can hide a week's versions.
        margin = federation.max_rounds_per_week + math.ceil(abs(now - earlier.time))
        used_number = max(used_number, earlier.number + margin)

    async def skip_versions(transaction: Transaction) -> None:
        current = await transaction.read_federation(name)
        if (changed := lifecycle.skip_versions(current, used_number + 1)) != current:
            first, stop = changed.lost_version_ranges[-1]
            transaction.put_federation(current, changed)
            transaction.add_audit_entry("versions_skipped", name, first_version=first, last_version=stop - 1)

    await repository.run_transaction(skip_versions)


async def check_clock(repository: Repository, federation: Federation) -> None:
    """Refuse a clock that precedes the audit log. Call it if only the clock bounds the version numbers."""
    entries = (await repository.list_records(AUDIT_PREFIX, AuditEntry)).values()
    now, latest_time = repository.get_time(), max(entry.time for entry in entries)
    if now < latest_time.timestamp():
        raise ConflictError(
            "clock_behind",
            f"The clock shows {datetime.fromtimestamp(now, UTC):%F %T} UTC, but the backup has an audit "
            f"entry of {latest_time:%F %T} UTC, so versions of {federation.public_name!r} could recur. "
            "Correct the clock or wait until that time, and run the command again.",
        )


async def restart_from_version(
    repository: Repository, federation: Federation, number: int | None, observations: Sequence[Observation]
) -> None:
    """End the current round, and publish the model of version ``number`` again, if there is one."""
    name, round_number = federation.name, federation.round.number
    if number is None:
        await repository.run_transaction(
            partial(cancel_round, name=name, number=round_number, comment=_REASON)
        )
        return
    # A lost rollback has invalidated the bases before it.
    oldest_number = max((item.federation.oldest_base_version for item in observations), default=0)
    request = Rollback(version=number, round=round_number, reason=_REASON)
    await repository.run_transaction(
        partial(roll_back, name=name, request=request, approves=False, oldest_base_version=oldest_number)
    )
