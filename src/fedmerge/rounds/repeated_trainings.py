"""Counts each training once, in whichever form it arrives. See journal/design/training-identity.md.

Every record that is read here belongs to the uploading member, or is a public manifest.
"""

from fedmerge.errors import UploadRejectedError
from fedmerge.formats.merge_request import MergeRequest, RequestInput
from fedmerge.protocol.messages import (
    ALREADY_CANCELLED_CODE,
    ALREADY_REJECTED_CODE,
    ErrorDetail,
    UploadOrigin,
    UploadStatus,
)
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.upload_status import read_participation, read_upload, resolve_upload
from fedmerge.rounds.versions import read_version

_MAX_SEARCHED_VERSION_COUNT = 256  # Each read adds a guard to the transaction.


async def find_counted_upload(
    reader: Reader, federation: Federation, member: str, digest: str, origin: UploadOrigin
) -> UploadStatus | None:
    """Return the upload by which the update ``digest`` counts already, with or without noise.

    Raise if another update of its training counts, or if that training was rejected.
    """
    for identifier in filter(None, (digest, origin.source_digest)):
        status = await _find_accepted_upload(reader, federation, member, identifier)
        if status is not None and status.receipt is not None:
            return status
        if status is not None and status.reason is not None and status.reason.code == "duplicate_update":
            upload = await read_upload(reader, federation.name, status.upload_id)
            if upload.digest in await _list_merged_digests(reader, federation, upload.base_version):
                raise UploadRejectedError(status.reason.code, status.reason.message)
    if origin.training is None:
        return None
    if reason := await find_training_refusal(reader, federation, member, origin.training.id):
        raise UploadRejectedError(reason.code, reason.message)
    await _refuse_overlapping_training(reader, federation, member, origin.training.start_version)
    return None


async def find_training_refusal(
    reader: Reader, federation: Federation, member: str, training_id: str
) -> ErrorDetail | None:
    """Return a reason if an update of the training counts, or was accepted and then rejected.

    A seeded program can repeat a rejected update's bytes in a new training, so only the id refuses.
    """
    if (status := await _find_accepted_upload(reader, federation, member, training_id)) is None:
        return None
    if status.reason is None:
        error = _create_duplicate_error(status.round)
        return ErrorDetail(code=error.code, message=error.message)
    if status.reason.code == "duplicate_update" or await _is_lost(reader, federation, status):
        return None
    return ErrorDetail(
        code=ALREADY_CANCELLED_CODE if status.reason.code == "round_cancelled" else ALREADY_REJECTED_CODE,
        message=f"Round {status.round} accepted this training and then rejected it with "
        f"{status.reason.code}: {status.reason.message}",
    )


async def find_copies(reader: Reader, federation: Federation, request: MergeRequest) -> list[RequestInput]:
    """Return the inputs with the digest of an earlier input, of ``request`` or of a published version.

    A copy would fill the quorum, and count as a second input that hides a third.
    """
    late_bases = [item.base_version for item in request.inputs if item.age]
    digests = await _list_merged_digests(reader, federation, min(late_bases)) if late_bases else set()
    copies = []
    for item in request.inputs:
        if item.digest in digests:
            copies.append(item)
        digests.add(item.digest)
    return copies


async def _list_merged_digests(reader: Reader, federation: Federation, base_version: int) -> set[str]:
    """Return the input digests of the versions that can include an update of ``base_version``."""
    numbers = [number for number in federation.list_version_numbers() if number > base_version]
    digests: set[str] = set()
    for number in numbers[-_MAX_SEARCHED_VERSION_COUNT:]:
        manifest = (await read_version(reader, federation.name, number)).manifest
        digests.update(item.digest for item in manifest.inputs)
    return digests


async def _find_accepted_upload(
    reader: Reader, federation: Federation, member: str, identifier: str
) -> UploadStatus | None:
    reference = await reader.read_record(FederationKeys(federation.name).get_receipt_key(member, identifier))
    if reference is None:
        return None
    upload = await read_upload(reader, federation.name, reference.upload_id)
    is_own = federation.is_own_round(member, upload.round)
    return await resolve_upload(reader, federation, upload) if is_own else None


async def _is_lost(reader: Reader, federation: Federation, status: UploadStatus) -> bool:
    """Whether a fault of the cluster or a recovery caused the rejection."""
    assert status.reason is not None
    if status.reason.code != "round_cancelled":
        return status.reason.code == "input_lost"
    outcome = await reader.read_record(FederationKeys(federation.name).get_outcome_key(status.round))
    if outcome is None or outcome.version is None:
        return False
    return bool((await read_version(reader, federation.name, outcome.version)).manifest.first_lost_version)


async def _refuse_overlapping_training(
    reader: Reader, federation: Federation, member: str, start_version: int
) -> None:
    """A training starts after the member's last update is merged, so a later input is another job's."""
    numbers = [number for number in federation.list_version_numbers() if number > start_version]
    for number in numbers[-_MAX_SEARCHED_VERSION_COUNT:]:
        manifest = (await read_version(reader, federation.name, number)).manifest
        if federation.is_own_round(member, manifest.round) and any(
            item.member == member for item in manifest.inputs
        ):
            accepted = (await read_participation(reader, federation.name, manifest.round, member)).accepted
            upload = await read_upload(reader, federation.name, accepted.upload_id) if accepted else None
            if upload is None or upload.state != "rejected":  # A recovery rejects a lost version's inputs.
                raise _create_duplicate_error(manifest.round)


def _create_duplicate_error(round_number: int) -> UploadRejectedError:
    return UploadRejectedError(
        "already_uploaded",
        f"Round {round_number} accepted another update of the member since this training started, and that "
        "update stands. Train from the latest version.",
    )
