"""Publishes the model of an earlier version again."""

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import (
    Rollback,
)
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.current_round import bound_acceptance_time, describe_action
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import (
    Federation,
    RoundOutcome,
    Version,
)
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.review import version_status
from fedmerge.rounds.versions import read_version


async def roll_back(
    transaction: Transaction,
    name: str,
    request: Rollback,
    approves: bool = True,
    oldest_base_version: int | None = None,
) -> int:
    """Return the number of the new version. With ``approves``, the restored model becomes approved.

    ``oldest_base_version`` is as in ``lifecycle.restore_version``.
    """
    federation = await transaction.read_federation(name)
    outcome = await transaction.read_record(FederationKeys(name).get_outcome_key(request.round))
    message = f"The operator cancelled round {request.round} and restored version {request.version}."
    reason = describe_action("round_cancelled", message, request.reason)
    if outcome is not None and outcome.version is not None and outcome.reason == reason:
        return outcome.version
    lifecycle.check_current_round(federation, request.round)
    changed = await restore_version(
        transaction,
        federation,
        request.version,
        reason,
        request.reason,
        oldest_base_version=oldest_base_version,
    )
    if approves:
        changed = await version_status.approve_restored_version(
            transaction, changed, request.version, request.reason
        )
    version_status.add_status_events(transaction, federation, changed, reason.message)
    transaction.put_federation(federation, changed)
    assert changed.latest_version is not None
    return changed.latest_version.number


async def restore_version(
    transaction: Transaction,
    federation: Federation,
    number: int,
    reason: ErrorDetail,
    comment: str,
    keeps_unused_round: bool = False,
    oldest_base_version: int | None = None,
) -> Federation:
    """Cancel the round for ``reason``, and publish the model of version ``number`` again.

    The caller writes the returned record. ``comment`` is for the audit log. With ``keeps_unused_round``, a
    round that has accepted no upload continues instead, and the rollback belongs to the round before it.
    """
    name, round_number, keys = federation.name, federation.round.number, FederationKeys(federation.name)
    acceptance_time = await bound_acceptance_time(transaction, federation)
    if keeps_round := keeps_unused_round and acceptance_time is None:
        round_number -= 1
    restored = await read_version(transaction, name, number)
    (await read_retention(transaction, name)).check_not_removed(number)
    manifest = lifecycle.create_manifest(
        federation,
        restored.manifest.model_digest,
        transaction.now,
        round=round_number,
        restores_version=number,
        spec_digest=restored.manifest.spec_digest,
        algorithm_version=restored.manifest.algorithm_version,
    )
    transaction.put_record(
        keys.get_version_key(manifest.version),
        Version(
            manifest=manifest,
            object_id=restored.object_id,
            model_layout=restored.model_layout,
            rollback_reason=reason.message,
        ),
    )
    transaction.add_audit_entry(
        "rolled_back", name, round=round_number, restores_version=number, reason=comment
    )
    transaction.add_event(
        "version_published",
        name,
        round=round_number,
        version=manifest.version,
        model_digest=manifest.model_digest,
    )
    changed = lifecycle.restore_version(federation, manifest, oldest_base_version)
    if keeps_round:
        changed = lifecycle.restart_deadline(changed, transaction.now)
    else:
        transaction.put_record(
            keys.get_outcome_key(round_number), RoundOutcome(version=manifest.version, reason=reason)
        )
        changed = lifecycle.end_round(changed, acceptance_time, transaction.now)
    return version_status.apply_rollback(changed, manifest.version, number)
