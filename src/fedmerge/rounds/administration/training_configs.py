"""The revisions of a federation's training configuration. Each stays stored, like its attachments."""

from bisect import bisect_right
from collections.abc import Mapping
from typing import NamedTuple

from fedmerge.errors import InvalidInputError
from fedmerge.formats.training_config import Attachment, TrainingConfig, check_attachments, normalize_config
from fedmerge.protocol.training_messages import ChangeTrainingConfig, TrainingConfigQuery
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, ReferenceFile
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.records import StoredObject


class StoredChange(NamedTuple):
    """A request whose attachments are stored as the uncommitted ``objects``, by digest."""

    request: ChangeTrainingConfig
    attachments: tuple[Attachment, ...]
    objects: Mapping[str, StoredObject]


async def add_revision(
    transaction: Transaction, federation: Federation, change: StoredChange, first_round: int
) -> Federation:
    """Return ``federation`` with a new revision, or as it is if ``change`` repeats the latest one.

    An attachment replaces an earlier copy with its digest, whose chunks may have been lost.
    """
    keys, request = FederationKeys(federation.name), change.request
    latest = await _read_revision(transaction, federation.name, federation.training_config_revision)
    attachments = {item.name: item for item in latest.attachments}
    for name in set(request.detached_names):
        del attachments[latest.get_attachment(name).name]
    attachments |= {item.name: item for item in change.attachments}
    check_attachments((item.name, item.size) for item in attachments.values())
    for digest, stored_object in change.objects.items():
        if (previous := await transaction.read_record(keys.get_attachment_key(digest))) is not None:
            transaction.include_operations(*build_deletion(previous.object_id))
        transaction.include_operations(*build_commit(stored_object))
        transaction.put_record(
            keys.get_attachment_key(digest), ReferenceFile(object_id=stored_object.object_id)
        )
    changed = latest.model_copy(
        update={
            "config": latest.config if request.config is None else normalize_config(request.config),
            "attachments": tuple(attachments[name] for name in sorted(attachments)),
        }
    )
    if changed.model_dump_json() == latest.model_dump_json():  # In Python, 1 equals 1.0 and True.
        return federation
    revision = latest.revision + 1
    first_round = max(first_round, latest.first_round)
    transaction.put_record(
        keys.get_training_config_key(revision),
        changed.model_copy(update={"revision": revision, "first_round": first_round}),
    )
    transaction.add_audit_entry(
        "training_config_changed", federation.name, revision=revision, first_round=first_round
    )
    return federation.model_copy(
        update={"training_config_rounds": (*federation.training_config_rounds, first_round)}
    )


async def change_training_config(
    transaction: Transaction, federation: Federation, change: StoredChange
) -> Federation:
    """Like ``add_revision``. A round that has accepted an upload keeps its own revision."""
    keys = FederationKeys(federation.name)
    acceptance = await transaction.read_record(keys.last_acceptance)
    upload = await transaction.read_record(keys.get_upload_key(acceptance.upload_id)) if acceptance else None
    has_upload = upload is not None and upload.round == federation.round.number
    return await add_revision(transaction, federation, change, federation.round.number + has_upload)


async def read_training_config(
    reader: Reader, federation: Federation, query: TrainingConfigQuery
) -> TrainingConfig:
    if len(query.model_dump(exclude_none=True)) > 1:
        raise InvalidInputError("invalid_request", "Pass at most one of revision, round and version.")
    if query.revision is not None:
        return await _read_revision(reader, federation.name, query.revision)
    if query.version is not None:
        version = await read_version(reader, federation.name, federation.get_origin(query.version))
        round_number = max(version.manifest.round, 1)  # The initial model has round 0.
    elif query.round is not None:
        round_number = query.round
    else:
        round_number = federation.round.number + (federation.round.seal_id is not None)
    revision = bisect_right(federation.training_config_rounds, round_number)
    return await _read_revision(reader, federation.name, revision)


async def _read_revision(reader: Reader, name: str, revision: int) -> TrainingConfig:
    if revision == 0:
        return TrainingConfig()
    key = FederationKeys(name).get_training_config_key(revision)
    message = f"The training configuration has no revision {revision}."
    return await reader.require_record(key, "revision_not_found", message)
