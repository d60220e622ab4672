"""Changes or cancels the current round, and rejects its inputs."""

import math

from fedmerge.errors import ConflictError, NotFoundError
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import (
    ChangeLimits,
    check_quorum_size,
)
from fedmerge.rounds import lifecycle, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import (
    Federation,
    RoundOutcome,
)
from fedmerge.rounds.repository import Transaction


async def change_round(transaction: Transaction, name: str, number: int, request: ChangeLimits) -> None:
    check_quorum_size(request)
    federation = await transaction.read_federation(name)
    change_key = FederationKeys(name).get_round_change_key(number)
    is_open = federation.round.number == number and federation.round.is_open
    if not is_open and await transaction.read_record(change_key) == request:
        return  # A lower quorum lets the round seal at once, so a repeated request can find it closed.
    lifecycle.check_current_round(federation, number)
    changed = lifecycle.change_round(federation, request.quorum, request.deadline_seconds, transaction.now)
    if changed == federation:
        return
    transaction.put_federation(federation, changed)
    transaction.put_record(change_key, request)
    transaction.add_audit_entry("round_changed", name, round=number, **request.model_dump(exclude_none=True))


async def reject_input(
    transaction: Transaction,
    name: str,
    number: int,
    member: str,
    comment: str,
    *,
    max_upload_revision: float = math.inf,
) -> None:
    """Spare an upload that was accepted after ``max_upload_revision``, which the caller cannot have meant."""
    federation = await transaction.read_federation(name)
    participation = await uploads.read_participation(transaction, name, number, member)
    reason = describe_action("rejected_by_operator", "The operator rejected the upload.", comment)
    if participation.accepted is None:
        if participation.has_rejection(reason):
            return
        raise NotFoundError(
            "upload_not_found", f"Member {member!r} has no accepted upload in round {number}."
        )
    lifecycle.check_current_round(federation, number)
    upload_key = FederationKeys(name).get_upload_key(participation.accepted.upload_id)
    upload_entry = await transaction.read_entry(upload_key.path)
    if upload_entry is not None and upload_entry.revision > max_upload_revision:
        message = f"The upload of member {member!r} was accepted after the request began, so it was kept."
        raise ConflictError("upload_replaced", message)
    if await uploads.reject_accepted_upload(
        transaction, federation, participation.accepted.upload_id, reason
    ):
        transaction.add_audit_entry("input_rejected", name, round=number, member=member, reason=comment)


async def cancel_round(transaction: Transaction, name: str, number: int, comment: str) -> None:
    federation, outcome_key = (
        await transaction.read_federation(name),
        FederationKeys(name).get_outcome_key(number),
    )
    outcome = await transaction.read_record(outcome_key)
    reason = describe_action("round_cancelled", f"The operator cancelled round {number}.", comment)
    if outcome is not None and outcome.reason == reason:
        return
    lifecycle.check_current_round(federation, number)
    transaction.put_record(outcome_key, RoundOutcome(reason=reason))
    transaction.add_audit_entry("round_cancelled", name, round=number, reason=comment)
    acceptance_time = await bound_acceptance_time(transaction, federation)
    transaction.put_federation(federation, lifecycle.end_round(federation, acceptance_time, transaction.now))


async def bound_acceptance_time(transaction: Transaction, federation: Federation) -> float | None:
    """In a recovery, the lost metadata can have held the current round's uploads."""
    if lifecycle.is_recovering(federation):
        return transaction.now
    return await uploads.read_last_acceptance_time(transaction, federation)


def describe_action(code: str, message: str, comment: str) -> ErrorDetail:
    return ErrorDetail(code=code, message=f"{message} Reason: {comment}" if comment else message)
