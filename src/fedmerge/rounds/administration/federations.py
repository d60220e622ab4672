"""Creates a federation and changes its settings."""

from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.manifest import compute_document_digest
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.protocol.operator_messages import (
    ChangeFederation,
    CreateFederation,
    check_quorum_size,
)
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.reference_inputs import put_reference_file
from fedmerge.rounds.administration.retention import change_policy
from fedmerge.rounds.administration.training_configs import StoredChange, add_revision, change_training_config
from fedmerge.rounds.keys import FederationKeys, get_staged_model_key
from fedmerge.rounds.records import (
    Federation,
    Round,
    StagedModelRecord,
    TokenTable,
    Version,
    qualify_name,
)
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.rounds.specs import SpecAccess
from fedmerge.rounds.versions import read_version


async def _adopt_staged_file(transaction: Transaction, field: str, file_id: str) -> StagedModelRecord:
    key, message = get_staged_model_key(file_id), f"{field} {file_id!r} is unknown, expired or already used."
    staged = await transaction.require_record(key, "model_not_found", message)
    transaction.delete_record(key)
    return staged


async def _is_created_by(reader: Reader, federation: Federation, request: CreateFederation) -> bool:
    """A repeated call stages its files again, so any copy of them matches."""
    if request.initial_model_id is not None and federation.has_initial_model:
        staged = await reader.read_record(get_staged_model_key(request.initial_model_id))
        initial = await read_version(reader, federation.name, 0)
        if staged is not None and staged.model_digest == initial.manifest.model_digest:
            request = request.model_copy(update={"initial_model_id": initial.object_id})
    if request.reference_inputs_id is not None:
        staged = await reader.read_record(get_staged_model_key(request.reference_inputs_id))
        keys = FederationKeys(federation.name)
        if staged and (file := await reader.read_record(keys.get_reference_key(staged.model_digest))):
            request = request.model_copy(update={"reference_inputs_id": file.object_id})
    return federation.creation_digest == compute_document_digest(request)


async def create_federation(
    transaction: Transaction,
    request: CreateFederation,
    specs: SpecAccess,
    reference_inputs: ReferenceInputs | None = None,
    training: StoredChange | None = None,
) -> Federation:
    """``reference_inputs`` describes the staged file ``request.reference_inputs_id``."""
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
        reference_inputs=reference_inputs,
    )
    if request.initial_model_id is not None:
        staged = await _adopt_staged_file(transaction, "initial_model_id", request.initial_model_id)
        manifest = lifecycle.create_manifest(
            federation, staged.model_digest, transaction.now, version=0, round=0
        )
        federation = lifecycle.append_version(federation, manifest)
        transaction.put_record(
            keys.get_version_key(0), Version(manifest=manifest, object_id=request.initial_model_id)
        )
    if (file_id := request.reference_inputs_id) is not None:
        staged = await _adopt_staged_file(transaction, "reference_inputs_id", file_id)
        await put_reference_file(transaction, name, staged.model_digest, file_id)
    if training is not None:
        federation = await add_revision(transaction, federation, training, first_round=1)
    federation = lifecycle.open_round_if_allowed(federation, transaction.now)
    await specs.put_spec(transaction, federation, request.spec, None)
    transaction.put_record(keys.tokens, TokenTable(generation=0, members_by_token_hash=members_by_token_hash))
    transaction.add_audit_entry(
        "federation_created", request.name, member_count=len(members), quorum=request.quorum
    )
    if request.retention is not None:
        await change_policy(transaction, name, request.retention)
    transaction.put_federation(None, federation)
    return federation


async def change_federation(
    transaction: Transaction,
    name: str,
    request: ChangeFederation,
    reference_inputs: ReferenceInputs | None = None,
    training: StoredChange | None = None,
) -> Federation:
    """``reference_inputs`` describes the staged file ``request.reference_inputs_id``."""
    check_quorum_size(request)
    federation = await transaction.read_federation(name)
    limits = request.model_dump(include={"quorum", "deadline_seconds"}, exclude_none=True)
    changed = federation.model_copy(update=limits)
    lifecycle.validate_membership(changed.members, changed.quorum)
    if changed != federation:
        transaction.add_audit_entry("federation_changed", name, **limits)
    if (file_id := request.reference_inputs_id) is not None:
        staged = await _adopt_staged_file(transaction, "reference_inputs_id", file_id)
        await put_reference_file(transaction, name, staged.model_digest, file_id)
        changed = changed.model_copy(update={"reference_inputs": reference_inputs})
        transaction.add_audit_entry("federation_changed", name, reference_inputs_digest=staged.model_digest)
    if training is not None:
        changed = await change_training_config(transaction, changed, training)
    if request.retention is not None:
        await change_policy(transaction, name, request.retention)
    if changed != federation:
        transaction.put_federation(federation, changed)
    return changed
