"""Handlers for federations, their members and their current round."""

import asyncio
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from itertools import accumulate

from aiohttp import web

from fedmerge.concurrency import run_for_each
from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.model_file import ModelArrays, build_model_metadata
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.reference_file import load_reference_inputs
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import MAX_TOTAL_ATTACHMENT_BYTES
from fedmerge.formats.values import validate_model
from fedmerge.node import queries
from fedmerge.node.api import limits
from fedmerge.node.api.bodies import spool_tensor_file
from fedmerge.node.api.call import Call
from fedmerge.node.api.training_configs import store_attachments
from fedmerge.node.capacity import check_merge_fits
from fedmerge.node.context import NodeContext
from fedmerge.protocol.messages import FederationInfo, RoundStatus, SpecQuery, StatusQuery
from fedmerge.protocol.operator_messages import (
    CancelRound,
    ChangeFederation,
    ChangeLimits,
    ConfirmMembers,
    CreateFederation,
    FederationList,
    FederationOptions,
    NewMember,
    RejectInput,
    ReplaceToken,
    StagedModel,
)
from fedmerge.rounds.administration import current_round, federations, members
from fedmerge.rounds.keys import get_staged_model_key
from fedmerge.rounds.previous_rejection import read_previous_rejection
from fedmerge.rounds.records import Federation, StagedModelRecord, get_public_name
from fedmerge.rounds.recovery import suspension
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.status import describe_federation
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.object_index import UNCOMMITTED_PREFIX, build_commit

_CHUNK_CONCURRENCY = 4


async def list_federations(call: Call) -> FederationList:
    names = await call.node.repository.list_federation_names()
    return FederationList(federations=tuple(map(get_public_name, names)))


async def get_federation(call: Call) -> FederationInfo:
    return describe_federation(call.federation)


async def get_spec(call: Call) -> web.Response:
    digest = call.parse_query(SpecQuery).digest or call.federation.spec_digest
    return web.json_response(body=(await call.node.get_spec(call.federation.name, digest)).content)


async def get_status(call: Call) -> RoundStatus:
    def accepts_uploads(federation: Federation) -> bool:
        return federation.round.is_open and (call.member is None or call.member in federation.round.members)

    await call.wait_until(accepts_uploads, call.parse_query(StatusQuery).wait)
    node, federation = call.node, call.federation
    status = await queries.read_round_status(node, federation, call.member)
    if call.member is None:
        return status
    number = status.latest_version
    latest = await node.get_version_overview(federation.name, number) if number else None
    rejection = await read_previous_rejection(node.repository, federation, latest, call.member)
    return status.model_copy(update={"previous_rejection": rejection})


async def stage_model(call: Call) -> StagedModel:
    node = call.node

    async def record_model(transaction: Transaction) -> str:
        transaction.include_operations(*build_commit(model))
        record = StagedModelRecord(model_digest=call.body_digest, staged_at=transaction.now)
        transaction.put_record(get_staged_model_key(model.object_id), record)
        return model.object_id

    async with spool_tensor_file(call.request, node.spool_directory, limits.MAX_MODEL_BYTES) as path:
        await asyncio.to_thread(ModelArrays.load, path, "The initial model")
        model, call.body_digest = await asyncio.gather(
            node.storage.store_file(path), asyncio.to_thread(compute_file_digest, path)
        )
    try:
        return StagedModel(model_id=await call.run_command(record_model), model_digest=call.body_digest)
    finally:  # Another attempt may have recorded its own copy.
        await delete_uncommitted_object(node.repository.store, UNCOMMITTED_PREFIX + model.object_id)


async def create_federation(call: Call) -> FederationInfo:
    repository = call.node.repository
    request = await call.read_document(CreateFederation, limits.MAX_FEDERATION_REQUEST_BYTES)
    if request.spec.normalize_class_names() is not request.spec:
        raise InvalidInputError("invalid_class_names", "The spec's class_names are not in Unicode NFC.")
    model_id = request.initial_model_id
    # Without the record, the transaction either recognises a repeated request or reports the unknown id.
    if model_id is not None and await repository.read_record(get_staged_model_key(model_id)):
        async with _spool_staged_file(call.node, model_id) as path:
            await asyncio.to_thread(_validate_initial_model, request.spec, path)
    reference_inputs = await _describe_reference_inputs(call.node, request.spec, request.reference_inputs_id)

    async def write_federation(transaction: Transaction) -> str:
        await _require_supported_options(call, transaction, request)
        check_merge_fits(
            call.node.membership,
            request.spec,
            request.settings.importance,
            len(request.members),
            has_base=model_id is not None,
        )
        federation = await federations.create_federation(
            transaction, request, call.node.specs, reference_inputs, training
        )
        return federation.name

    async with store_attachments(call.node, request.training) as training:
        name = await call.run_command(write_federation)
    return describe_federation(await repository.read_federation(name))


async def change_federation(call: Call) -> FederationInfo:
    request = await call.read_document(ChangeFederation, 2 * MAX_TOTAL_ATTACHMENT_BYTES)
    reference_inputs = None
    if request.reference_inputs_id is not None:
        spec = await call.node.get_spec(call.federation.name, call.federation.spec_digest)
        reference_inputs = await _describe_reference_inputs(call.node, spec, request.reference_inputs_id)

    async def write_change(transaction: Transaction, name: str) -> Federation:
        await _require_supported_options(call, transaction, request)
        if request.retention and (await read_retention(transaction, name)).keep_versions != "all":
            # A coordinator of feature version 1 removes versions when a limit rises.
            await call.require_upgraded(transaction, "a change of a retention policy", feature_version=2)
        return await federations.change_federation(transaction, name, request, reference_inputs, training)

    async with store_attachments(call.node, request.training) as training:
        return await _apply_change(call, write_change)


async def _require_supported_options(
    call: Call, transaction: Transaction, options: FederationOptions
) -> None:
    features = {
        "a training configuration": options.training,
        "a retention policy": options.retention,
        "reference inputs": options.reference_inputs_id,
    }
    if names := [name for name, value in features.items() if value is not None]:
        await call.require_upgraded(transaction, " or ".join(names))


async def add_member(call: Call) -> FederationInfo:
    node, federation, member = call.node, call.federation, await call.read_document(NewMember)

    async def write_member(transaction: Transaction, name: str) -> Federation:
        if member.name not in federation.members:  # A repeated request must still succeed.
            spec = await node.get_spec(name, federation.spec_digest)
            check_merge_fits(
                node.membership,
                spec,
                federation.settings.importance,
                len(federation.members) + 1,
                has_base=federation.has_model,
            )
        return await members.add_member(transaction, name, member)

    return await _apply_change(call, write_member)


async def remove_member(call: Call) -> FederationInfo:
    member = call.request.match_info["member"]
    return await _apply_change(
        call, partial(members.remove_member, member=member, repository=call.node.repository)
    )


async def replace_token(call: Call) -> None:
    request = await call.read_document(ReplaceToken)
    await call.run_federation_command(
        members.replace_token, call.request.match_info["member"], request.token_hash
    )


async def add_read_only_token(call: Call) -> None:
    request, member = await call.read_document(ReplaceToken), call.request.match_info["member"]

    async def write_token(transaction: Transaction, name: str) -> None:
        await call.require_upgraded(transaction, "read-only tokens")
        await members.add_read_only_token(transaction, name, member, request.token_hash)

    await call.run_federation_command(write_token)


async def remove_read_only_tokens(call: Call) -> None:
    await call.run_federation_command(members.remove_read_only_tokens, call.request.match_info["member"])


async def confirm_members(call: Call) -> FederationInfo:
    request = await call.read_document(ConfirmMembers)
    return await _apply_change(
        call, partial(suspension.confirm_members, lost_round_count=request.lost_round_count)
    )


async def change_round(call: Call) -> RoundStatus:
    request = await call.read_document(ChangeLimits)
    await call.run_federation_command(current_round.change_round, call.get_integer("round"), request)
    return await _read_new_status(call)


async def cancel_round(call: Call) -> RoundStatus:
    request = await call.read_document(CancelRound)
    await call.run_federation_command(current_round.cancel_round, call.get_integer("round"), request.reason)
    return await _read_new_status(call)


async def reject_input(call: Call) -> RoundStatus:
    request = await call.read_document(RejectInput)
    number = call.get_integer("round")

    async def reject_upload(transaction: Transaction, name: str) -> None:
        await current_round.reject_input(
            transaction,
            name,
            number,
            request.member,
            request.reason,
            max_upload_revision=call.request_id.revision,
        )

    await call.run_federation_command(reject_upload)
    return await _read_new_status(call)


async def _apply_change(
    call: Call, change: Callable[[Transaction, str], Awaitable[Federation]]
) -> FederationInfo:
    """Return the federation's present state. Its record is too large for the request log."""

    async def write_change(transaction: Transaction, name: str) -> None:
        await change(transaction, name)

    await call.run_federation_command(write_change)
    return describe_federation(await call.node.repository.read_federation(call.federation.name))


async def _read_new_status(call: Call) -> RoundStatus:
    federation = await call.node.repository.read_federation(call.federation.name)
    return await queries.read_round_status(call.node, federation, None)


async def _describe_reference_inputs(
    node: NodeContext, spec: ModelSpec, file_id: str | None
) -> ReferenceInputs | None:
    """Validate a staged file. Return None for an unknown ``file_id``, which the transaction reports."""
    if file_id is None or not await node.repository.read_record(get_staged_model_key(file_id)):
        return None
    async with _spool_staged_file(node, file_id) as path:
        description, _ = await asyncio.to_thread(load_reference_inputs, spec, path)
    return description


def _validate_initial_model(spec: ModelSpec, path: str) -> None:
    arrays = ModelArrays.load(path, "The initial model")
    validate_model(spec, arrays)
    if arrays.metadata != build_model_metadata(spec):
        raise InvalidInputError(
            "invalid_class_names",
            "The initial model's metadata class_names and class_tensors do not match the spec. "
            "`fedmerge federation create` writes them.",
        )


@asynccontextmanager
async def _spool_staged_file(node: NodeContext, model_id: str) -> AsyncIterator[str]:
    """Yield the path of a temporary copy."""
    model = await node.storage.get_object(model_id)
    offsets = list(accumulate((chunk.size for chunk in model.chunks), initial=0))

    def write_chunk(index: int, payload: memoryview) -> None:
        # Its own descriptor, because the thread can outlive a cancelled request.
        with open(file.name, "r+b") as output:
            output.seek(offsets[index])
            output.write(payload)

    async def copy_chunk(index: int) -> None:
        await asyncio.to_thread(write_chunk, index, await node.storage.open_chunk(model, index))

    with tempfile.NamedTemporaryFile(dir=node.spool_directory) as file:
        await run_for_each(copy_chunk, range(len(model.chunks)), _CHUNK_CONCURRENCY)
        yield file.name
