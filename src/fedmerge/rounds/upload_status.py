"""Reads uploads, and derives their status from the end of their round."""

from fedmerge.errors import NotFoundError
from fedmerge.protocol.messages import ErrorDetail, Receipt, UploadStatus
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Participation, Upload
from fedmerge.rounds.repository import Reader


async def read_upload(reader: Reader, federation_name: str, upload_id: str) -> Upload:
    upload = await reader.read_record(FederationKeys(federation_name).get_upload_key(upload_id))
    if upload is None:
        raise _create_not_found_error(upload_id)
    return upload


async def read_visible_upload(
    reader: Reader, federation: Federation, upload_id: str, viewer: str | None
) -> Upload:
    """Read an upload. One that ``viewer`` may not read is indistinguishable from an unknown one."""
    upload = await read_upload(reader, federation.name, upload_id)
    if not federation.is_visible_to(viewer, upload.member, upload.round):
        raise _create_not_found_error(upload_id)
    return upload


async def read_participation(
    reader: Reader, federation_name: str, round_number: int, member: str
) -> Participation:
    key = FederationKeys(federation_name).get_participation_key(round_number, member)
    return await reader.read_record(key) or Participation(member=member)


async def resolve_upload(reader: Reader, federation: Federation, upload: Upload) -> UploadStatus:
    """Combine an upload with the end of its round. ``upload`` must have been read after ``federation``.

    One transaction ends a round of any size, so it cannot rewrite the round's uploads.
    """
    status = UploadStatus(
        upload_id=upload.upload_id,
        member=upload.member,
        round=upload.round,
        digest=upload.digest,
        state=upload.state,
        reason=upload.reason,
    )
    if upload.state == "rejected":
        return status
    receipt = Receipt(upload_id=upload.upload_id, round=upload.round, digest=upload.digest)
    if upload.round >= federation.round.number:
        return status.model_copy(update={"receipt": receipt if upload.state == "accepted" else None})
    outcome = await reader.read_record(FederationKeys(federation.name).get_outcome_key(upload.round))
    assert outcome is not None
    if outcome.reason is not None or upload.state == "pending":
        reason = outcome.reason or describe_closed_round(upload.round)
        return status.model_copy(update={"state": "rejected", "reason": reason})
    discount = next((item for item in outcome.discounts if item.member == upload.member), None)
    withheld = next((item for item in outcome.withheld_changes if item.member == upload.member), None)
    fields = {"version": outcome.version, "discount": discount, "withheld_change": withheld}
    return status.model_copy(update={"state": "published", "receipt": receipt, **fields})


def _create_not_found_error(upload_id: str) -> NotFoundError:
    return NotFoundError("upload_not_found", f"Upload {upload_id!r} does not exist.")


def describe_closed_round(number: int) -> ErrorDetail:
    message = (
        f"Round {number} closed before the upload was complete. Send the update again for the next round."
    )
    return ErrorDetail(code="round_closed", message=message)
