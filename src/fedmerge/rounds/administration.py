"""The operator's transactions. Each writes its audit entry atomically, and does nothing when repeated."""

import math

from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError
from fedmerge.formats.manifest import Manifest, compute_document_digest
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import (
    ChangeLimits,
    CreateFederation,
    NewMember,
    Rollback,
    check_quorum_size,
)
from fedmerge.rounds import lifecycle, uploads
from fedmerge.rounds.keys import FederationKeys, get_staged_model_key
from fedmerge.rounds.records import (
    Federation,
    Round,
    RoundOutcome,
    StagedModelRecord,
    TokenTable,
    Version,
    qualify_name,
)
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.rounds.review import version_status


async def read_version(reader: Reader, federation_name: str, number: int) -> Version:
    key = FederationKeys(federation_name).get_version_key(number)
    return await reader.require_record(key, "version_not_found", f"Version {number} does not exist.")


async def read_merged_version(reader: Reader, federation_name: str, number: int) -> Manifest:
    """Return the manifest of the merge that produced a version's bytes, if its inputs are still stored."""
    manifest = (await read_version(reader, federation_name, number)).manifest
    while manifest.restores_version is not None:
        manifest = (await read_version(reader, federation_name, manifest.restores_version)).manifest
    if not manifest.inputs:
        raise ConflictError("version_not_merged", f"Version {number} is the initial model and has no inputs.")
    federation = await reader.read_federation(federation_name)
    check_not_pruned(federation, manifest.version)
    for item in (*manifest.inputs, *manifest.carried_inputs):
        check_not_erased(federation, item.member, manifest.round)
    return manifest


def check_not_pruned(federation: Federation, version: int) -> None:
    if version <= federation.pruned_through_version:
        raise ConflictError("inputs_pruned", f"The operator pruned the inputs of version {version}.")


def check_not_erased(federation: Federation, member: str, round_number: int) -> None:
    if federation.is_erased(member, round_number):
        message = f"The operator erased the update of member {member!r} that round {round_number} used."
        raise ConflictError("inputs_erased", message)


async def read_token_table(reader: Reader, federation_name: str) -> TokenTable:
    key = FederationKeys(federation_name).tokens
    return await reader.require_record(key, "federation_not_found", "The federation was deleted.")


async def read_staged_model(reader: Reader, model_id: str) -> StagedModelRecord:
    message = f"initial_model_id {model_id!r} is unknown, expired or already used."
    return await reader.require_record(get_staged_model_key(model_id), "model_not_found", message)


async def _is_created_by(reader: Reader, federation: Federation, request: CreateFederation) -> bool:
    """A repeated call stages the initial model again, so any copy of that model matches."""
    if request.initial_model_id is not None and federation.has_initial_model:
        staged = await reader.read_record(get_staged_model_key(request.initial_model_id))
        initial = await read_version(reader, federation.name, 0)
        if staged is not None and staged.model_digest == initial.manifest.model_digest:
            request = request.model_copy(update={"initial_model_id": initial.object_id})
    return federation.creation_digest == compute_document_digest(request)


async def create_federation(transaction: Transaction, request: CreateFederation) -> Federation:
    existing = await transaction.read_record(FederationKeys(request.name).federation)
    if existing is not None and not existing.is_deleted:
        if not await _is_created_by(transaction, existing, request):
            raise ConflictError("federation_exists", f"Federation {request.name!r} already exists.")
        return existing
    check_quorum_size(request)
    members = tuple(sorted(member.name for member in request.members))
    lifecycle.validate_membership(members, request.quorum)
    members_by_token_hash = {member.token_hash: member.name for member in request.members}
    if len(members_by_token_hash) != len(members):
        raise InvalidInputError("duplicate_token", "Each member needs its own token_hash.")
    name = qualify_name(request.name, existing.generation + 1 if existing else 0)
    keys = FederationKeys(name)
    federation = Federation(
        name=name,
        creation_digest=compute_document_digest(request),
        spec_digest=request.spec.digest,
        settings=request.settings,
        max_rounds_per_week=request.max_rounds_per_week,
        members=members,
        quorum=request.quorum,
        deadline_seconds=request.deadline_seconds,
        round=Round(number=1),
        has_initial_model=request.initial_model_id is not None,
        has_labeled_credentials=True,
    )
    if request.initial_model_id is not None:
        staged = await read_staged_model(transaction, request.initial_model_id)
        manifest = lifecycle.create_manifest(
            federation, staged.model_digest, transaction.now, version=0, round=0
        )
        federation = lifecycle.append_version(federation, manifest)
        transaction.put_record(
            keys.get_version_key(0), Version(manifest=manifest, object_id=request.initial_model_id)
        )
        transaction.delete_record(get_staged_model_key(request.initial_model_id))
    federation = lifecycle.open_round_if_allowed(federation, transaction.now)
    transaction.put_record(keys.get_spec_key(request.spec.digest), request.spec)
    transaction.put_record(keys.tokens, TokenTable(generation=0, members_by_token_hash=members_by_token_hash))
    transaction.add_audit_entry(
        "federation_created", request.name, member_count=len(members), quorum=request.quorum
    )
    transaction.put_federation(None, federation)
    return federation


async def change_federation(transaction: Transaction, name: str, request: ChangeLimits) -> Federation:
    check_quorum_size(request)
    federation = await transaction.read_federation(name)
    changes = request.model_dump(exclude_none=True, exclude={"allow_small_quorum"})
    changed = federation.model_copy(update=changes)
    lifecycle.validate_membership(changed.members, changed.quorum)
    if changed != federation:
        transaction.put_federation(federation, changed)
        transaction.add_audit_entry("federation_changed", name, **changes)
    return changed


async def add_member(transaction: Transaction, name: str, member: NewMember) -> Federation:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    if table.members_by_token_hash.get(member.token_hash) == member.name:
        return await transaction.read_federation(name)
    if member.name in federation.members:
        raise ConflictError("duplicate_member", f"Member {member.name!r} already exists.")
    members = tuple(sorted([*federation.members, member.name]))
    lifecycle.validate_membership(members, federation.quorum)
    transaction.add_audit_entry("member_added", name, member=member.name)
    changed = federation
    if member.name in table.removed_members:
        # A round that release 0.1.0 opened can still list the removed member.
        changed = lifecycle.reuse_name(lifecycle.remove_member(federation, member.name), member.name)
    changed = changed.model_copy(update={"members": members})
    return _write_membership(transaction, changed, table, member.name, member.token_hash)


async def remove_member(transaction: Transaction, name: str, member: str) -> Federation:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    if member in table.removed_members and member not in federation.members:
        return federation
    _check_member_exists(federation, member)
    changed = lifecycle.remove_member(federation, member)
    if len(changed.members) < federation.quorum:
        raise ConflictError(
            "invalid_quorum",
            f"Without {member!r}, {len(changed.members)} members cannot reach the quorum of "
            f"{federation.quorum}. Lower the federation's quorum first. To revoke access now, "
            "rotate the member's token.",
        )
    current = changed.round
    if current.is_open and member in federation.round.members and len(current.members) < current.quorum:
        removed_upload_count = 0
        for former in {member, *table.removed_members, *federation.reused_names} - set(current.members):
            participation = await uploads.read_participation(transaction, name, current.number, former)
            removed_upload_count += participation.accepted is not None
        if len(current.members) + removed_upload_count < current.quorum:
            changed = lifecycle.make_quorum_reachable(changed, removed_upload_count)
            added = sorted(set(changed.round.members) - set(current.members))
            transaction.add_audit_entry(
                "round_changed",
                name,
                round=current.number,
                quorum=changed.round.quorum,
                added_members=[*added],
            )
    transaction.add_audit_entry("member_removed", name, member=member)
    return _write_membership(transaction, changed, table, member, None)


async def replace_token(transaction: Transaction, name: str, member: str, token_hash: str) -> None:
    federation, table = await transaction.read_federation(name), await read_token_table(transaction, name)
    _check_member_exists(federation, member)
    if table.members_by_token_hash.get(token_hash) != member:
        transaction.add_audit_entry("token_rotated", name, member=member)
        _write_membership(transaction, federation, table, member, token_hash)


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
    may_be_repetition: bool = False,
) -> None:
    """Spare an upload that was accepted after ``max_upload_revision``, which the caller cannot have meant.

    With ``may_be_repetition``, also spare one that follows a rejection with the same ``comment``.
    """
    federation = await transaction.read_federation(name)
    participation = await uploads.read_participation(transaction, name, number, member)
    reason = _describe_action("rejected_by_operator", "The operator rejected the upload.", comment)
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
    if may_be_repetition and participation.has_rejection(reason):
        raise ConflictError(
            "upload_replaced",
            f"Member {member!r} has uploaded again since a rejection with this reason. To reject that upload "
            "too, give another reason or send a request id.",
        )
    if await uploads.revoke_upload(transaction, federation, participation.accepted.upload_id, reason):
        transaction.add_audit_entry("input_rejected", name, round=number, member=member, reason=comment)


async def cancel_round(transaction: Transaction, name: str, number: int, comment: str) -> None:
    federation, outcome_key = (
        await transaction.read_federation(name),
        FederationKeys(name).get_outcome_key(number),
    )
    outcome = await transaction.read_record(outcome_key)
    reason = _describe_action("round_cancelled", f"The operator cancelled round {number}.", comment)
    if outcome is not None and outcome.reason == reason:
        return
    lifecycle.check_current_round(federation, number)
    transaction.put_record(outcome_key, RoundOutcome(reason=reason))
    transaction.add_audit_entry("round_cancelled", name, round=number, reason=comment)
    acceptance_time = await _bound_acceptance_time(transaction, federation)
    transaction.put_federation(federation, lifecycle.end_round(federation, acceptance_time, transaction.now))


async def roll_back(transaction: Transaction, name: str, request: Rollback, approves: bool = True) -> int:
    """Return the number of the new version. With ``approves``, the restored model becomes approved."""
    federation = await transaction.read_federation(name)
    outcome = await transaction.read_record(FederationKeys(name).get_outcome_key(request.round))
    message = f"The operator cancelled round {request.round} and restored version {request.version}."
    reason = _describe_action("round_cancelled", message, request.reason)
    if outcome is not None and outcome.version is not None and outcome.reason == reason:
        return outcome.version
    lifecycle.check_current_round(federation, request.round)
    changed = await restore_version(transaction, federation, request.version, reason, request.reason)
    if approves:
        changed = await version_status.approve_restored_version(
            transaction, changed, request.version, request.reason
        )
    version_status.add_status_events(transaction, federation, changed, reason.message)
    transaction.put_federation(federation, changed)
    assert changed.latest_version is not None
    return changed.latest_version.number


async def _bound_acceptance_time(transaction: Transaction, federation: Federation) -> float | None:
    """In a recovery, the lost metadata can have held the current round's uploads."""
    if lifecycle.is_recovering(federation):
        return transaction.now
    return await uploads.read_last_acceptance_time(transaction, federation)


async def restore_version(
    transaction: Transaction,
    federation: Federation,
    number: int,
    reason: ErrorDetail,
    comment: str,
    keeps_unused_round: bool = False,
) -> Federation:
    """Cancel the round for ``reason``, and publish the model of version ``number`` again.

    The caller writes the returned record. ``comment`` is for the audit log. With ``keeps_unused_round``, a
    round that has accepted no upload continues instead, and the rollback belongs to the round before it.
    """
    name, round_number, keys = federation.name, federation.round.number, FederationKeys(federation.name)
    acceptance_time = await _bound_acceptance_time(transaction, federation)
    if keeps_round := keeps_unused_round and acceptance_time is None:
        round_number -= 1
    restored = await read_version(transaction, name, number)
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
    changed = lifecycle.restore_version(federation, manifest)
    if keeps_round:
        changed = lifecycle.restart_deadline(changed, transaction.now)
    else:
        transaction.put_record(
            keys.get_outcome_key(round_number), RoundOutcome(version=manifest.version, reason=reason)
        )
        changed = lifecycle.end_round(changed, acceptance_time, transaction.now)
    return version_status.apply_rollback(changed, manifest.version, number)


async def prune_inputs(transaction: Transaction, name: str, through_version: int) -> int:
    """Mark the inputs for the coordinator's clean-up. Return the highest pruned version."""
    federation = await transaction.read_federation(name)
    if through_version <= federation.pruned_through_version:
        return federation.pruned_through_version
    await read_version(transaction, name, through_version)
    transaction.put_federation(
        federation, federation.model_copy(update={"pruned_through_version": through_version})
    )
    transaction.add_audit_entry("inputs_pruned", name, through_version=through_version)
    return through_version


def _describe_action(code: str, message: str, comment: str) -> ErrorDetail:
    return ErrorDetail(code=code, message=f"{message} Reason: {comment}" if comment else message)


def _check_member_exists(federation: Federation, member: str) -> None:
    if member not in federation.members:
        raise NotFoundError(
            "member_not_found", f"Federation {federation.public_name!r} has no member {member!r}."
        )


def _write_membership(
    transaction: Transaction,
    federation: Federation,
    table: TokenTable,
    member: str,
    token_hash: str | None,
) -> Federation:
    """Write ``federation``, and replace the token of ``member`` or, without ``token_hash``, revoke it."""
    tokens = {key: owner for key, owner in table.members_by_token_hash.items() if owner != member}
    if token_hash in tokens:
        raise InvalidInputError("duplicate_token", "token_hash belongs to another member.")
    if token_hash is not None:
        tokens[token_hash] = member
    generation = federation.token_generation + 1
    removed_members = tuple(sorted({*table.removed_members, member} - set(federation.members)))
    transaction.put_record(
        FederationKeys(federation.name).tokens,
        TokenTable(generation=generation, members_by_token_hash=tokens, removed_members=removed_members),
    )
    changed = federation.model_copy(update={"token_generation": generation})
    transaction.put_federation(federation, changed)
    return changed
