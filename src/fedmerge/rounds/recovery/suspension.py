"""Suspends the tokens after a recovery that may have lost a revocation, until that is known.

It is known once the operator confirms the members, or once the nodes whose commit logs the recovery lacked
have started with them.
"""

from collections.abc import Iterable
from functools import partial

from fedmerge.formats.schema import StoredRecord
from fedmerge.membership.records import NODE_PREFIX, NodeRecord, read_node_records
from fedmerge.metadata.commit_log import LogContent
from fedmerge.metadata.keys import Key
from fedmerge.metadata.snapshots import Position, Snapshot
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.current_round import bound_acceptance_time, describe_action
from fedmerge.rounds.administration.members import read_token_table
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, RoundOutcome
from fedmerge.rounds.recovery.continuation import get_highest_number
from fedmerge.rounds.removal.kept_versions import keep_deployable_origins
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.review import version_status


class Suspension(StoredRecord):
    """The commits after ``position`` may be lost, and ``counted_round_count`` rounds are counted for them.

    Each of those commits is in at least ``required_log_count`` logs of the nodes ``missing_logs``. If that
    count is 0, no log can prove anything. Nor can a log of the recovery's ``epoch_number`` or a later one.
    ``unused_range`` has the skipped version numbers, until one of those logs shows that one was used.
    """

    position: Position
    epoch_number: int
    missing_logs: frozenset[str]
    required_log_count: int
    counted_round_count: int = 1
    unused_range: tuple[int, int] | None = None

    @property
    def is_resolved(self) -> bool:
        """Whether the logs that were counted have every commit that may be lost."""
        return len(self.missing_logs) < self.required_log_count

    def count_log(self, node_name: str, log: LogContent, added_names: set[str]) -> "Suspension":
        """``added_names`` are the nodes that ``log`` lists and the store does not."""
        missing_logs, required_count = self.missing_logs, self.required_log_count
        if log.snapshot.position > self.position:
            missing_logs |= added_names
        if log.is_original:
            missing_logs -= {node_name}
        if self.position[0] < log.superseding_epoch != self.epoch_number:
            required_count = min(required_count, 1)  # A node may have served alone after that recovery.
        return self.model_copy(update={"missing_logs": missing_logs, "required_log_count": required_count})


async def find_added_nodes(repository: Repository, log: LogContent) -> set[str]:
    logged_names = {
        node.name for node in log.snapshot.list_records(NODE_PREFIX, NodeRecord) if node.is_member
    }
    return logged_names.difference(node.name for node in await read_node_records(repository.store))


def _get_suspension_key(name: str) -> Key[Suspension]:
    return Key(FederationKeys(name).data_prefix + "suspension", Suspension)


async def suspend_members(
    transaction: Transaction, name: str, suspension: Suspension, keeps_approvals: bool
) -> None:
    """Also count one lost publication. The caller ends the current round, which counts that round."""
    federation, key = await transaction.read_federation(name), _get_suspension_key(name)
    suspension = suspension.model_copy(
        update={"unused_range": max(federation.lost_version_ranges, default=None)}
    )
    if await transaction.read_record(key):  # The earlier loss is unresolved.
        suspension = suspension.model_copy(update={"required_log_count": 0})
    changed = lifecycle.open_round_if_allowed(federation, transaction.now)  # As the lost commits may have.
    changed = lifecycle.count_lost_publication(changed, transaction.now)
    if not keeps_approvals:
        changed = _remove_approvals(transaction, keep_deployable_origins(changed), changed.version_statuses)
    transaction.put_federation(
        federation, changed.model_copy(update={"suspended_members": federation.members})
    )
    transaction.put_record(key, suspension)
    transaction.add_audit_entry("tokens_suspended", name)


async def confirm_members(transaction: Transaction, name: str, lost_round_count: int) -> Federation:
    """End the suspension, if there is one. ``lost_round_count`` rounds had uploads in the lost commits."""
    federation, key = await transaction.read_federation(name), _get_suspension_key(name)
    if suspension := await transaction.read_record(key):
        transaction.add_audit_entry("members_confirmed", name, lost_round_count=lost_round_count)
        changed = _count_rounds(
            federation, lost_round_count - suspension.counted_round_count, transaction.now
        )
        await _end_suspension(transaction, federation, changed)
    return federation


async def apply_late_log(repository: Repository, node_name: str, log: LogContent) -> None:
    """Use a commit log from before the last recovery, which that recovery may not have read."""
    added_names = await find_added_nodes(repository, log)

    async def apply_log(transaction: Transaction, name: str) -> None:
        key, federation = _get_suspension_key(name), await transaction.find_federation(name)
        if federation is None or (suspension := await transaction.read_record(key)) is None:
            return
        if log.snapshot.epoch.number >= suspension.epoch_number:
            return
        changed, suspension = federation, suspension.count_log(node_name, log, added_names)
        round_count, unused_range = suspension.counted_round_count, suspension.unused_range
        if log.snapshot.position > suspension.position:
            changed, lost_count = await _repeat_revocations(transaction, federation, log.snapshot)
            changed = _count_rounds(changed, lost_count - round_count, transaction.now)
            round_count = max(round_count, lost_count)
            if unused_range and _may_have_version(log.snapshot, federation, unused_range[0]):
                unused_range = None
        if suspension.is_resolved:
            transaction.add_audit_entry("members_confirmed", name, node=node_name)
            if unused_range:
                unused_ranges = (*changed.unused_version_ranges, unused_range)
                changed = changed.model_copy(update={"unused_version_ranges": unused_ranges})
            await _end_suspension(transaction, federation, changed)
        else:
            changes = {"counted_round_count": round_count, "unused_range": unused_range}
            transaction.put_record(key, suspension.model_copy(update=changes))
            transaction.put_federation(federation, changed)

    for name in await repository.list_federation_names():
        await repository.run_transaction(partial(apply_log, name=name))


def _may_have_version(later: Snapshot, federation: Federation, min_number: int) -> bool:
    """Whether ``later`` has used or skipped a number from ``min_number`` on, or no longer shows that."""
    logged = later.get_record(FederationKeys(federation.name).federation)
    if logged is None or logged.is_deleted or logged.id != federation.id:
        return True
    return get_highest_number(logged) >= min_number


async def _repeat_revocations(
    transaction: Transaction, federation: Federation, later: Snapshot
) -> tuple[Federation, int]:
    """Revoke the tokens and approvals that ``later`` lacks. Also return its number of lost rounds."""
    name, keys = federation.name, FederationKeys(federation.name)
    table, later_table = await read_token_table(transaction, name), later.get_record(keys.tokens)
    later_owners = later_table.members_by_token_hash | later_table.read_only_owners if later_table else {}
    later_federation = later.get_record(keys.federation)
    if later_federation is None or later_federation.is_deleted or later_federation.id != federation.id:
        later_federation, later_owners = federation, {}
    tables = {field: dict(getattr(table, field)) for field in ("members_by_token_hash", "read_only_owners")}
    revoked_members = set()
    for owners in tables.values():
        for token_hash, member in list(owners.items()):
            if member in federation.suspended_members and token_hash not in later_owners:
                revoked_members.add(owners.pop(token_hash))
    if revoked_members:
        table = table.model_copy(update={"generation": table.generation + 1, **tables})
        transaction.put_record(keys.tokens, table)
        transaction.add_audit_entry("tokens_revoked", name, members=[*sorted(revoked_members)])
    withdrawn = [
        origin for origin, status in later_federation.version_statuses.items() if status == "withdrawn"
    ]
    changed = _remove_approvals(transaction, federation, withdrawn)
    lost_times = set(later_federation.publication_times).difference(federation.publication_times)
    # The round that was open at the end of the log counts too.
    return changed.model_copy(update={"token_generation": table.generation}), len(lost_times) + 1


def _remove_approvals(transaction: Transaction, federation: Federation, origins: Iterable[int]) -> Federation:
    approved = sorted(origin for origin in origins if federation.version_statuses.get(origin) == "approved")
    if approved:
        transaction.add_audit_entry("approvals_removed", federation.name, versions=[*approved])
    return version_status.assign_status(federation, approved, "unreviewed")


def _count_rounds(federation: Federation, round_count: int, now: float) -> Federation:
    """Count further lost rounds toward the weekly limit, as of the recovery."""
    for _ in range(min(round_count, federation.max_rounds_per_week)):
        time = federation.open_times[-1] if federation.open_times else now
        federation = lifecycle.count_lost_publication(federation, time)
        federation = federation.model_copy(update={"open_times": (*federation.open_times, time)})
    return federation


async def _end_suspension(transaction: Transaction, stored: Federation, changed: Federation) -> None:
    """Write ``changed`` without its suspension, and cancel its round if that exceeds the weekly limit."""
    changed = changed.model_copy(update={"suspended_members": ()})
    transaction.delete_record(_get_suspension_key(stored.name))
    earliest_time = lifecycle.get_earliest_time(changed.open_times[:-1], changed.max_rounds_per_week)
    if not changed.round.is_scheduled and transaction.now < earliest_time:
        number, comment = stored.round.number, "The lost rounds have used the weekly limit."
        reason = describe_action("round_cancelled", f"Round {number} was cancelled.", comment)
        transaction.put_record(
            FederationKeys(stored.name).get_outcome_key(number), RoundOutcome(reason=reason)
        )
        transaction.add_audit_entry("round_cancelled", stored.name, round=number, reason=comment)
        changed = lifecycle.end_round(
            changed, await bound_acceptance_time(transaction, stored), transaction.now
        )
    transaction.put_federation(stored, changed)
