"""The transactions that advance a round. Any number of coordinators may run them at once."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Sequence

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds import lifecycle, screening, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, ReportedDelay, RoundOutcome, Upload, UploadReference, Version
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.storage.catalog import build_commit
from fedmerge.storage.records import StoredObject

_MAX_REJECTIONS_PER_TRANSACTION = 100


async def open_round(transaction: Transaction, federation_name: str) -> None:
    federation = await transaction.read_federation(federation_name)
    opened = lifecycle.open_round_if_allowed(federation, transaction.now)
    if opened is not federation:
        transaction.put_federation(federation, opened)


async def screen_and_seal_round(
    transaction: Transaction, repository: Repository, federation_name: str
) -> None:
    """If the round is ready, reject its outliers, or seal it if it has none.

    The guarded reads precede the count, so the seal fails if an upload was accepted or rejected since.
    """
    federation = await transaction.read_federation(federation_name)
    await transaction.read_entry(FederationKeys(federation_name).last_acceptance.path)
    participations = await repository.list_participations(federation_name, federation.round.number)
    accepted = [entry.accepted for entry in participations if entry.accepted]
    if not lifecycle.is_ready_to_seal(federation.round, participations, transaction.now):
        return
    inputs = await _read_inputs(repository, federation_name, accepted)
    outliers = screening.find_outliers(inputs)
    for upload_id, reason in list(outliers.items())[:_MAX_REJECTIONS_PER_TRANSACTION]:
        await uploads.revoke_upload(transaction, federation, upload_id, reason)
    if not outliers:
        transaction.put_federation(
            federation, lifecycle.seal_round(federation, uuid.uuid4().hex, len(inputs))
        )
        transaction.add_event(
            "round_sealed", federation_name, round=federation.round.number, input_count=len(inputs)
        )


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
    await uploads.revoke_upload(
        transaction, federation, upload_id, ErrorDetail(code="input_lost", message=message)
    )


async def reject_overflow_cause(
    transaction: Transaction, repository: Repository, federation_name: str, seal_id: str
) -> None:
    """Reject the input that made the merge of ``seal_id`` overflow, if the statistics identify one."""
    federation = await transaction.read_federation(federation_name)
    participations = await repository.list_participations(federation_name, federation.round.number)
    accepted = [entry.accepted for entry in participations if entry.accepted]
    if federation.round.seal_id != seal_id or not accepted:
        return
    if upload_id := screening.find_overflow_cause(await _read_inputs(repository, federation_name, accepted)):
        message = "The merge overflowed, and this update has the largest values of the round."
        await uploads.revoke_upload(
            transaction, federation, upload_id, ErrorDetail(code="merge_overflow", message=message)
        )


async def _read_inputs(
    repository: Repository, federation_name: str, references: Sequence[UploadReference]
) -> list[Upload]:
    return await asyncio.gather(
        *(uploads.read_upload(repository, federation_name, reference.upload_id) for reference in references)
    )


async def publish_version(
    transaction: Transaction,
    repository: Repository,
    federation_name: str,
    seal_id: str,
    store_model: Callable[[bool], Awaitable[tuple[StoredObject, str]]],
    merge_fields: dict[str, object],
) -> None:
    """Create the version, end the round and schedule the next, unless ``seal_id`` is no longer the seal.

    ``store_model(is_retry)`` returns the durable model and its digest.
    """
    keys = FederationKeys(federation_name)
    federation = await transaction.read_federation(federation_name)
    current = federation.round
    if current.seal_id != seal_id:
        return
    model, model_digest = await store_model(transaction.attempt_index > 0)
    participations = await repository.list_participations(federation_name, current.number)
    if sum(entry.accepted is not None for entry in participations) != current.sealed_input_count:
        return  # The seal was voided between the two reads.
    now = repository.get_time()
    if now < lifecycle.get_earliest_publication_time(federation):
        return
    input_fields = lifecycle.describe_inputs(federation, participations)
    manifest = lifecycle.create_manifest(federation, model_digest, now, **input_fields, **merge_fields)
    operations = build_commit(model)
    transaction.include_operations(operations.guards, operations.writes)
    transaction.put_record(
        keys.get_version_key(manifest.version), Version(manifest=manifest, object_id=model.object_id)
    )
    transaction.put_record(keys.get_outcome_key(current.number), RoundOutcome(version=manifest.version))
    transaction.add_event(
        "version_published",
        federation_name,
        round=current.number,
        version=manifest.version,
        model_digest=model_digest,
        missing_members=list(manifest.missing_members),
    )
    transaction.put_federation(federation, lifecycle.publish_round(federation, manifest, now))
