"""The transactions that advance a round. Any number of coordinators may run them at once."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Mapping, Sequence

from fedmerge.formats.manifest import RARE_CHANGE_CODE
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS, FileKind
from fedmerge.merge.graph import InputReport
from fedmerge.protocol.messages import Discount, ErrorDetail, WithheldChange
from fedmerge.rounds import lifecycle, merge_requests, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import (
    Federation,
    PendingRejections,
    ReportedDelay,
    RoundOutcome,
    Upload,
    UploadReference,
    Version,
)
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.storage.object_index import build_commit
from fedmerge.storage.records import StoredFile

_MAX_REJECTIONS_PER_TRANSACTION = 100
_MAX_WITHHELD_NAME_COUNT = 2048  # Of all members together. It bounds the size of a round's outcome.
_MIN_UNREPORTED_WEIGHT_FACTOR = 0.5


async def open_round(transaction: Transaction, federation_name: str) -> None:
    federation = await transaction.read_federation(federation_name)
    opened = lifecycle.open_round_if_allowed(federation, transaction.now)
    if opened is not federation:
        transaction.put_federation(federation, opened)


async def seal_round(
    transaction: Transaction, repository: Repository, federation_name: str, algorithm_version: int
) -> None:
    """Seal the round if it is ready.

    The guarded reads precede the count, so the seal fails if an upload was accepted or rejected since.
    """
    federation, has_pending_rejections, _ = await asyncio.gather(
        transaction.read_federation(federation_name),
        _has_pending_rejections(transaction, federation_name),
        transaction.read_entry(FederationKeys(federation_name).last_acceptance.path),
    )
    if has_pending_rejections:
        return
    participations = await repository.list_participations(federation_name, federation.round.number)
    accepted = [entry.accepted for entry in participations if entry.accepted]
    if not lifecycle.is_ready_to_seal(federation.round, participations, transaction.now):
        return
    inputs = await _read_inputs(repository, federation_name, accepted)
    sealed = lifecycle.seal_round(federation, uuid.uuid4().hex, len(inputs))
    request = await merge_requests.create_request(repository, sealed, inputs, algorithm_version)
    _put_request(transaction, sealed, request)
    transaction.add_event(
        "round_sealed", federation_name, round=federation.round.number, input_count=len(inputs)
    )


async def write_request(
    transaction: Transaction, repository: Repository, federation_name: str, algorithm_version: int
) -> None:
    """Give a replaced seal its merge request."""
    federation = await transaction.read_federation(federation_name)
    if await _has_pending_rejections(transaction, federation_name):
        return
    if federation.round.seal_id is not None and federation.round.request_digest is None:
        inputs = await merge_requests.read_accepted_uploads(
            repository, federation_name, federation.round.number
        )
        request = await merge_requests.create_request(repository, federation, inputs, algorithm_version)
        _put_request(transaction, federation, request)


def _put_request(transaction: Transaction, sealed: Federation, request: MergeRequest) -> None:
    transaction.put_record(FederationKeys(sealed.name).get_request_key(request.digest), request)
    transaction.put_federation(sealed, lifecycle.attach_request(sealed, request.digest))


async def exclude_digests(
    transaction: Transaction, federation_name: str, seal_id: str, digests: Sequence[str], reason: str
) -> None:
    """Replace the seal ``seal_id`` by one without the old bases or other data of ``digests``."""
    federation = await transaction.read_federation(federation_name)
    if federation.round.seal_id == seal_id:
        transaction.put_federation(federation, lifecycle.replace_seal(federation, uuid.uuid4().hex, digests))
        transaction.add_audit_entry(
            "merge_data_omitted",
            federation_name,
            round=federation.round.number,
            digests=[*digests],
            reason=reason,
        )


async def reject_reported_inputs(
    transaction: Transaction,
    federation_name: str,
    seal_id: str,
    request: MergeRequest,
    reports: Mapping[str, InputReport],
) -> None:
    """Reject the uploads that the merge of ``seal_id`` rejected."""
    reasons = {
        digest: ErrorDetail(
            code=report.rejection_code, message=report.message or "The merge rejected the update."
        )
        for digest, report in reports.items()
        if report.rejection_code is not None
    }
    rejections = [
        (str(item.upload_id), reasons[item.digest])
        for item in request.list_inputs("current")
        if item.digest in reasons
    ]
    federation = await transaction.read_federation(federation_name)
    if rejections and federation.round.seal_id == seal_id:
        await _reject_first_page(transaction, federation, rejections)


async def reject_pending_inputs(transaction: Transaction, federation_name: str) -> None:
    """Continue ``reject_reported_inputs``, also after a change of the coordinator."""
    federation = await transaction.read_federation(federation_name)
    if pending := await transaction.read_record(FederationKeys(federation_name).pending_rejections):
        await _reject_first_page(transaction, federation, list(pending.reasons_by_upload_id.items()))


async def _reject_first_page(
    transaction: Transaction, federation: Federation, rejections: Sequence[tuple[str, ErrorDetail]]
) -> None:
    """Store the other ``rejections``: a merge of the remaining inputs could judge them differently."""
    key = FederationKeys(federation.name).pending_rejections
    for upload_id, reason in rejections[:_MAX_REJECTIONS_PER_TRANSACTION]:
        if await uploads.reject_accepted_upload(transaction, federation, upload_id, reason):
            federation = lifecycle.remove_input(
                federation, upload_id
            )  # The next rejection builds on this one.
    if remaining := dict(rejections[_MAX_REJECTIONS_PER_TRANSACTION:]):
        transaction.put_record(key, PendingRejections(reasons_by_upload_id=remaining))
    else:
        transaction.delete_record(key)


async def _has_pending_rejections(transaction: Transaction, federation_name: str) -> bool:
    return await transaction.read_entry(FederationKeys(federation_name).pending_rejections.path) is not None


async def report_delay(
    transaction: Transaction, federation: Federation, missing_members: tuple[str, ...]
) -> None:
    """Add the ``round_delayed`` event once per deadline, whichever coordinators see the delay."""
    current, key = federation.round, FederationKeys(federation.name).reported_delay
    delay = ReportedDelay(round=current.number, deadline=current.deadline)
    if (
        await transaction.read_record(key) != delay
        and (await transaction.read_federation(federation.name)).round == current
    ):
        transaction.put_record(key, delay)
        transaction.add_event(
            "round_delayed",
            federation.name,
            round=current.number,
            quorum=current.quorum,
            missing_members=[*missing_members],
        )


async def reject_lost_input(transaction: Transaction, federation_name: str, upload_id: str) -> None:
    federation = await transaction.read_federation(federation_name)
    message = "The operator declared the nodes that stored the upload lost. Send the update again."
    await uploads.reject_accepted_upload(
        transaction, federation, upload_id, ErrorDetail(code="input_lost", message=message)
    )


async def _read_inputs(
    repository: Repository, federation_name: str, references: Sequence[UploadReference]
) -> list[Upload]:
    return await asyncio.gather(
        *(uploads.read_upload(repository, federation_name, reference.upload_id) for reference in references)
    )


def format_early_activity_id(round_number: int) -> str:
    """Return the id of the round's merge before its seal."""
    return f"early-{round_number}"


async def publish_version(
    transaction: Transaction,
    repository: Repository,
    federation_name: str,
    seal_id: str,
    request: MergeRequest,
    store_files: Callable[[bool], Awaitable[Mapping[FileKind, StoredFile]]],
    merge_fields: dict[str, object],
    reports: Mapping[str, InputReport],
    unchanged_mask: str | None = None,
) -> None:
    """Create the version, end the round and schedule the next, unless ``seal_id`` is no longer the seal.

    ``request`` is the seal's. ``store_files(is_retry)`` returns the durable model and side outputs.
    """
    keys = FederationKeys(federation_name)
    federation = await transaction.read_federation(federation_name)
    current = federation.round
    if current.seal_id != seal_id:
        return
    files = await store_files(transaction.attempt_index > 0)
    model, side_files = files["model"], {kind: files[kind] for kind in SIDE_OUTPUT_KINDS if kind in files}
    participations = await repository.list_participations(federation_name, current.number)
    if sum(entry.accepted is not None for entry in participations) != current.sealed_input_count:
        return  # The seal was voided between the two reads.
    now = repository.get_time()
    if now < lifecycle.get_earliest_publication_time(federation):
        return
    input_fields = (
        lifecycle.describe_participation(federation, participations) | request.describe_manifest_fields()
    )
    manifest = lifecycle.create_manifest(
        federation,
        model.digest,
        now,
        **{f"{kind}_digest": file.digest for kind, file in side_files.items()},
        **input_fields,
        **merge_fields,
    )
    for file in files.values():
        operations = build_commit(file.stored_object)
        transaction.include_operations(operations.guards, operations.writes)
    transaction.put_record(
        keys.get_version_key(manifest.version),
        Version(
            manifest=manifest,
            object_id=model.stored_object.object_id,
            request_digest=request.digest,
            unchanged_mask=unchanged_mask,
            model_layout=model.layout,
            rejected_digests=lifecycle.collect_rejected_digests(participations),
            **{f"{kind}_object_id": file.stored_object.object_id for kind, file in side_files.items()},
        ),
    )
    for activity_id in (seal_id, format_early_activity_id(current.number)):
        transaction.delete_record(keys.get_attempts_key(activity_id))
    discounts = _list_discounts(request, reports, current.number)
    withheld = _list_withheld_changes(request, reports)
    outcome = RoundOutcome(version=manifest.version, discounts=discounts, withheld_changes=withheld)
    transaction.put_record(keys.get_outcome_key(current.number), outcome)
    transaction.add_event(
        "version_published",
        federation_name,
        round=current.number,
        version=manifest.version,
        model_digest=model.digest,
        missing_members=list(manifest.missing_members),
    )
    acceptance_time = await uploads.read_last_acceptance_time(transaction, federation)
    published = lifecycle.publish_round(federation, manifest, acceptance_time or now, now)
    transaction.put_federation(federation, published.model_copy(update={"discounts": discounts}))


def _list_withheld_changes(
    request: MergeRequest, reports: Mapping[str, InputReport]
) -> tuple[WithheldChange, ...]:
    names = {
        item.member: report.withheld_names
        for item in request.inputs
        if (report := reports.get(item.digest)) and report.withheld_names
    }
    return tuple(
        WithheldChange(
            member=member,
            code=RARE_CHANGE_CODE,
            tensor_count=len(items),
            tensor_names=items[: _MAX_WITHHELD_NAME_COUNT // len(names)],
        )
        for member, items in sorted(names.items())
    )


def _list_discounts(
    request: MergeRequest, reports: Mapping[str, InputReport], round_number: int
) -> tuple[Discount, ...]:
    return tuple(
        Discount(
            member=item.member,
            round=round_number,
            weight_factor=report.weight_factor,
            message=report.message or "",
        )
        for item in request.inputs
        if (report := reports.get(item.digest)) and report.weight_factor < _MIN_UNREPORTED_WEIGHT_FACTOR
    )
