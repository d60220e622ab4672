"""The transactions of an upload: pending -> accepted -> rejected, or pending -> rejected.

Each one reads the federation record first and so guards on it: it commits only in the round that it saw.
"""

import asyncio
import uuid
from collections.abc import Awaitable, Callable

from fedmerge.errors import ConflictError, UploadRejectedError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.protocol.messages import ErrorDetail, UploadOrigin, UploadStatus
from fedmerge.rounds import lifecycle
from fedmerge.rounds.bases import identify_base
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Acceptance, Federation, Participation, Upload, UploadReference
from fedmerge.rounds.repeated_merges import check_unblinded_upload
from fedmerge.rounds.repeated_trainings import find_counted_upload, find_training_refusal
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.rounds.upload_status import describe_closed_round
from fedmerge.rounds.upload_status import read_participation as read_participation
from fedmerge.rounds.upload_status import read_upload as read_upload
from fedmerge.rounds.upload_status import read_visible_upload as read_visible_upload
from fedmerge.rounds.upload_status import resolve_upload as resolve_upload
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.records import StoredObject

# These bound the disk space and the records that one member can occupy in a round.
MAX_PENDING_UPLOAD_COUNT = 3
MAX_UPLOAD_COUNT = 1000
_UNKNOWN_ORIGIN = UploadOrigin()

ConfirmChunks = Callable[[Upload], Awaitable[StoredObject]]


async def read_last_acceptance_time(transaction: Transaction, federation: Federation) -> float | None:
    """Return None if the round never accepted an upload. A concurrent commit aborts ``transaction``."""
    keys = FederationKeys(federation.name)
    if (last := await transaction.read_record(keys.last_acceptance)) is None:
        return None
    upload = await transaction.read_record(keys.get_upload_key(last.upload_id))
    if upload is not None and upload.round != federation.round.number:
        return None
    return last.time or transaction.now


async def start_upload(
    transaction: Transaction,
    federation_name: str,
    member: str,
    descriptor: UpdateDescriptor,
    spec_digest: str,
    is_blinded: bool = False,
    origin: UploadOrigin = _UNKNOWN_ORIGIN,
) -> tuple[UploadStatus, bool]:
    """Return the upload of an update that fits the spec ``spec_digest``, and whether it is new."""
    keys = FederationKeys(federation_name)
    federation = await transaction.read_federation(federation_name)
    current = federation.round
    if counted := await find_counted_upload(transaction, federation, member, descriptor.digest, origin):
        return counted, False
    participation = await read_participation(transaction, federation_name, current.number, member)
    lifecycle.check_round_open(federation)
    if member not in current.members:
        raise ConflictError(
            "round_not_open",
            f"Member {member!r} was added during round {current.number} and joins the next one.",
        )
    if participation.accepted is not None:
        if participation.accepted.digest != descriptor.digest:
            reason = _describe_second_update(current.number, participation.accepted)
            raise UploadRejectedError(reason.code, reason.message)
        known_uploads: tuple[UploadReference, ...] = (participation.accepted,)
    else:
        known_uploads = participation.pending
    for reference in known_uploads:
        if reference.digest == descriptor.digest:
            upload = await read_upload(transaction, federation_name, reference.upload_id)
            return await resolve_upload(transaction, federation, upload), False
    base_version = await identify_base(transaction, federation, descriptor, transaction.now)
    if not is_blinded:
        await check_unblinded_upload(transaction, federation, member)
    if participation.upload_count >= MAX_UPLOAD_COUNT:
        raise ConflictError(
            "too_many_uploads",
            f"Member {member!r} started {MAX_UPLOAD_COUNT} uploads in round {current.number}.",
        )
    if len(participation.pending) >= MAX_PENDING_UPLOAD_COUNT:
        oldest = await read_upload(transaction, federation_name, participation.pending[0].upload_id)
        message = f"The member started {MAX_PENDING_UPLOAD_COUNT} later uploads before it finished this one."
        reason = ErrorDetail(code="upload_superseded", message=message)
        participation = _reject_upload(transaction, federation, oldest, participation, reason)
    upload = Upload(
        upload_id=uuid.uuid4().hex,
        member=member,
        member_index=current.members.index(member),
        round=current.number,
        digest=descriptor.digest,
        base_version=base_version,
        spec_digest=spec_digest,
        origin_identifiers=origin.identifiers,
        training_id=origin.training.id if origin.training else None,
    )
    pending = (*participation.pending, UploadReference(upload_id=upload.upload_id, digest=upload.digest))
    transaction.put_record(keys.get_upload_key(upload.upload_id), upload)
    transaction.put_record(keys.get_descriptor_key(upload.upload_id), descriptor)
    transaction.put_record(
        keys.get_participation_key(current.number, member),
        participation.model_copy(update={"pending": pending, "upload_count": participation.upload_count + 1}),
    )
    return await resolve_upload(transaction, federation, upload), True


async def advance_upload(
    transaction: Transaction,
    federation_name: str,
    upload_id: str,
    member: str,
    confirm_chunks: ConfirmChunks | None = None,
) -> UploadStatus:
    """Reject a pending upload that can no longer count. Otherwise commit it, if ``confirm_chunks`` is given.

    The rejection is written, not derived from the seal, so that it stays true if the round is reopened.
    """
    keys = FederationKeys(federation_name)
    federation = await transaction.read_federation(federation_name)
    upload = await read_visible_upload(transaction, federation, upload_id, member)
    if upload.state != "pending" or upload.round != federation.round.number:
        return await resolve_upload(transaction, federation, upload)
    participation = await read_participation(transaction, federation_name, upload.round, member)
    if reason := await _find_commit_refusal(transaction, federation, upload, participation):
        _reject_upload(transaction, federation, upload, participation, reason)
        upload = upload.model_copy(update={"state": "rejected", "reason": reason})
    elif confirm_chunks is not None:
        stored_object = await confirm_chunks(upload)
        upload = upload.model_copy(update={"state": "accepted", "was_accepted": True})
        reference = UploadReference(upload_id=upload_id, digest=upload.digest)
        changes = {"accepted": reference, "pending": _remove_upload(participation, upload_id)}
        operations = build_commit(stored_object)
        transaction.include_operations(operations.guards, operations.writes)
        transaction.put_record(keys.get_upload_key(upload_id), upload)
        transaction.put_record(
            keys.get_participation_key(upload.round, member), participation.model_copy(update=changes)
        )
        for identifier in (upload.digest, *upload.origin_identifiers):
            transaction.put_record(keys.get_receipt_key(member, identifier), reference)
        transaction.put_record(
            keys.last_acceptance, Acceptance(upload_id=upload_id, digest=upload.digest, time=transaction.now)
        )
        transaction.add_event(
            "upload_accepted", federation_name, round=upload.round, member=member, size=stored_object.size
        )
    return await resolve_upload(transaction, federation, upload)


async def may_commit_upload(reader: Reader, federation: Federation, upload_id: str, member: str) -> bool:
    """Return whether ``advance_upload`` would find the upload pending, and would not reject it."""
    number = federation.round.number
    upload, participation = await asyncio.gather(
        read_visible_upload(reader, federation, upload_id, member),
        read_participation(reader, federation.name, number, member),
    )
    is_current = upload.state == "pending" and upload.round == number
    return is_current and await _find_commit_refusal(reader, federation, upload, participation) is None


async def reject_pending_upload(
    transaction: Transaction, federation_name: str, upload_id: str, reason: ErrorDetail
) -> None:
    federation = await transaction.read_federation(federation_name)
    upload = await read_upload(transaction, federation_name, upload_id)
    if upload.state == "pending" and upload.round == federation.round.number:
        participation = await read_participation(transaction, federation_name, upload.round, upload.member)
        _reject_upload(transaction, federation, upload, participation, reason)


async def reject_accepted_upload(
    transaction: Transaction, federation: Federation, upload_id: str, reason: ErrorDetail
) -> bool:
    """Reject an accepted upload of the unpublished round and void the seal. Return whether it was one.

    ``federation`` must have been read by ``transaction``.
    """
    upload = await read_upload(transaction, federation.name, upload_id)
    if upload.state != "accepted" or upload.round != federation.round.number:
        return False
    changed = lifecycle.remove_input(federation, uuid.uuid4().hex)
    participation = await read_participation(transaction, federation.name, upload.round, upload.member)
    _reject_upload(transaction, changed, upload, participation.model_copy(update={"accepted": None}), reason)
    transaction.put_federation(federation, changed)
    return True


async def record_refusal(
    transaction: Transaction, federation_name: str, member: str, reason: ErrorDetail, start_revision: int
) -> None:
    """Record that an update was refused before it became an upload, so that the status shows why.

    The request began at ``start_revision``. A later round records nothing, because it can be a repetition.
    """
    federation = await transaction.read_federation(federation_name)
    current = federation.round
    if not current.is_open or member not in current.members:
        return
    outcome_key = FederationKeys(federation_name).get_outcome_key(current.number - 1)
    if (outcome := await transaction.read_entry(outcome_key.path)) and outcome.revision > start_revision:
        return
    participation = await read_participation(transaction, federation_name, current.number, member)
    if participation.has_rejection(reason):
        _add_rejection_event(transaction, federation, member, reason)
    else:
        _add_rejection(transaction, federation, participation, reason)


def delete_upload_data(transaction: Transaction, federation_name: str, upload_id: str) -> None:
    operations = build_deletion(upload_id)
    transaction.include_operations(operations.guards, operations.writes)
    transaction.delete_record(FederationKeys(federation_name).get_descriptor_key(upload_id))


def write_rejection(
    transaction: Transaction, federation_name: str, upload: Upload, reason: ErrorDetail
) -> None:
    rejected = upload.model_copy(update={"state": "rejected", "reason": reason})
    transaction.put_record(FederationKeys(federation_name).get_upload_key(upload.upload_id), rejected)
    delete_upload_data(transaction, federation_name, upload.upload_id)


def _reject_upload(
    transaction: Transaction,
    federation: Federation,
    upload: Upload,
    participation: Participation,
    reason: ErrorDetail,
) -> Participation:
    """Reject an upload of the current round, and return the participation that is written with it."""
    write_rejection(transaction, federation.name, upload, reason)
    participation = participation.model_copy(
        update={"pending": _remove_upload(participation, upload.upload_id)}
    )
    accepted_digest = upload.digest if upload.state == "accepted" else None
    return _add_rejection(transaction, federation, participation, reason, accepted_digest)


def _add_rejection(
    transaction: Transaction,
    federation: Federation,
    participation: Participation,
    reason: ErrorDetail,
    accepted_digest: str | None = None,
) -> Participation:
    number = federation.round.number
    participation = participation.add_rejection(reason, accepted_digest)
    key = FederationKeys(federation.name).get_participation_key(number, participation.member)
    transaction.put_record(key, participation)
    _add_rejection_event(transaction, federation, participation.member, reason)
    return participation


def _add_rejection_event(
    transaction: Transaction, federation: Federation, member: str, reason: ErrorDetail
) -> None:
    transaction.add_event(
        "upload_rejected", federation.name, round=federation.round.number, member=member, code=reason.code
    )


def _remove_upload(participation: Participation, upload_id: str) -> tuple[UploadReference, ...]:
    return tuple(reference for reference in participation.pending if reference.upload_id != upload_id)


async def _find_commit_refusal(
    reader: Reader, federation: Federation, upload: Upload, participation: Participation
) -> ErrorDetail | None:
    if participation.accepted is not None:
        # If a concurrent request committed this same upload, the guard on the upload forces another attempt.
        return _describe_second_update(upload.round, participation.accepted)
    if not federation.round.is_open:
        return describe_closed_round(upload.round)
    if upload.base_version < federation.oldest_base_version:
        message = f"A rollback followed base_version {upload.base_version}. Train from the latest version."
        return ErrorDetail(code="base_version_too_old", message=message)
    if upload.training_id and participation.rejections:  # Another job of the training can have committed.
        return await find_training_refusal(reader, federation, upload.member, upload.training_id)
    return None


def _describe_second_update(number: int, accepted: UploadReference) -> ErrorDetail:
    message = (
        f"Round {number} already has the member's update {accepted.digest}, and the first update stands. "
        "To replace it, ask the operator to reject it."
    )
    return ErrorDetail(code="already_uploaded", message=message)
