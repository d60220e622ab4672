"""Handlers for uploads: in chunks, or as one file."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web

from fedmerge.errors import (
    ConflictError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    UnavailableError,
    UploadRejectedError,
)
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.update import Update, validate_row_names
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    WEIGHT_PREFIX,
    require_class_names,
    validate_descriptor,
)
from fedmerge.node.api import limits
from fedmerge.node.api.bodies import send_file, spool_tensor_file
from fedmerge.node.api.call import Call
from fedmerge.node.api.update_file import UpdateFile, read_tensor
from fedmerge.protocol.messages import ChunkTarget, ErrorDetail, Receipt, UploadStatus, WaitQuery
from fedmerge.rounds import administration, lifecycle, screening, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import UpdateStatistics, Upload
from fedmerge.rounds.repository import Transaction
from fedmerge.storage.records import StoredObject

# The chunk matched its digest, so sending it again cannot help. Any other error leaves the upload pending.
_VALUE_ERROR_CODES = (
    "non_finite_value",
    "negative_value",
    "unknown_class",
    "duplicate_class",
    "invalid_class_names",
)


async def start_upload(call: Call) -> UploadStatus:
    node, name = call.node, call.federation.name
    async with _record_refusal(call):
        max_bytes = limits.compute_descriptor_limit(await node.get_spec(name, call.federation.spec_digest))
        status, is_new = await _register_update(call, await call.read_document(UpdateDescriptor, max_bytes))
    if status.state != "pending":
        return status
    async with _explain_failure(call, status.upload_id):
        plan = await node.get_upload_plan(name, status.upload_id)
    stored_indices = set() if is_new else await node.storage.find_stored_chunks(plan)
    chunks = tuple(
        ChunkTarget(
            index=index,
            size=chunk.size,
            urls=node.list_node_urls([target]),
            is_stored=index in stored_indices,
        )
        for index, (chunk, target) in enumerate(
            zip(plan.chunks, node.storage.get_target_nodes(plan), strict=True)
        )
    )
    return status.model_copy(update={"chunks": chunks})


async def put_chunk(call: Call) -> None:
    upload_id, index = call.request.match_info["upload_id"], call.get_integer("index")
    if (await _advance_upload(call, upload_id)).state != "pending":
        return
    async with _explain_failure(call, upload_id):
        plan = await call.node.get_upload_plan(call.federation.name, upload_id)
        if index >= len(plan.chunks):
            raise InvalidInputError(
                "invalid_chunk", f"index is {index}; the upload has {len(plan.chunks)} chunks."
            )
        size, declared_size = plan.chunks[index].size, call.request.content_length
        if declared_size not in (None, size):
            raise InvalidInputError(
                "invalid_chunk", f"Chunk {index} has {size} bytes; Content-Length is {declared_size}."
            )
        await call.node.storage.receive_chunk(plan, index, call.request.content, owner=_get_owner(call))


async def commit_upload(call: Call) -> Receipt:
    return await _commit_upload(call, call.request.match_info["upload_id"])


async def upload_file(call: Call) -> Receipt:
    node, name, owner = call.node, call.federation.name, _get_owner(call)
    spec = await node.get_spec(name, call.federation.spec_digest)
    max_bytes = limits.compute_update_limit(spec)
    async with node.spool_budget.reserve_bytes(
        owner, min(call.request.content_length or max_bytes, max_bytes)
    ):
        async with (
            _record_refusal(call),
            spool_tensor_file(call.request, node.spool_directory, max_bytes) as path,
        ):
            update = await asyncio.to_thread(
                Update.load, path, "The request body"
            )  # The map outlives the path.
            await asyncio.to_thread(update.validate_class_names, spec)
            status, _ = await _register_update(call, await asyncio.to_thread(update.describe))
        if status.state == "pending":
            async with _explain_failure(call, status.upload_id):
                await node.storage.store_update(
                    await node.get_upload_plan(name, status.upload_id), update.arrays
                )
    try:
        return await _commit_upload(call, status.upload_id)
    except ConflictError as error:  # Nodes failed since the chunks were stored.
        raise UnavailableError(error.code, error.message) from error


async def get_upload(call: Call) -> UploadStatus:
    wait_seconds, repository = call.parse_query(WaitQuery).wait, call.node.repository
    while True:
        seen = call.federation
        upload = await uploads.read_visible_upload(
            repository, seen, call.request.match_info["upload_id"], call.member
        )
        status = await uploads.resolve_upload(repository, seen, upload)
        if status.state in ("published", "rejected") or call.get_remaining_seconds(wait_seconds) <= 0:
            return status
        await call.wait_until(partial(lifecycle.has_resolved_uploads, seen), wait_seconds)


async def download_update(call: Call) -> web.StreamResponse:
    node, name = call.node, call.federation.name
    upload = await uploads.read_visible_upload(
        node.repository, call.federation, call.request.match_info["upload_id"], call.member
    )
    status = await uploads.resolve_upload(node.repository, call.federation, upload)
    administration.check_not_erased(call.federation, upload.member, upload.round)
    if status.receipt is None:
        raise ConflictError("upload_not_accepted", f"Upload {upload.upload_id} is {status.state}.")
    # The operator exports a carried input, which a prune spares, with the versions that carried it.
    descriptor_path = FederationKeys(name).get_descriptor_key(upload.upload_id).path
    if status.version is not None and (call.member or not await node.repository.read_entry(descriptor_path)):
        administration.check_not_pruned(call.federation, status.version)
    update_file = UpdateFile(
        await node.get_upload_plan(name, upload.upload_id),
        await node.storage.get_object(upload.upload_id),
        node.storage,
    )
    return await send_file(call.request, update_file.size, upload.digest, update_file.iterate_range)


def _get_owner(call: Call) -> str:
    return f"{call.federation.name}/{call.get_member()}"


async def _register_update(call: Call, descriptor: UpdateDescriptor) -> tuple[UploadStatus, bool]:
    federation = call.federation
    spec = await call.node.get_spec(federation.name, federation.spec_digest)
    if spec.class_names is not None and CLASS_NAMES_KEY not in descriptor.tensors_by_key:
        # An update that was accepted before the classes had names still returns its receipt.
        receipt_key = FederationKeys(federation.name).get_receipt_key(call.get_member(), descriptor.digest)
        if await call.node.repository.read_record(receipt_key) is None:
            require_class_names(spec, descriptor.tensors_by_key)
    validate_descriptor(spec, federation.settings.importance, descriptor)
    status, is_new = await call.run_transaction(
        uploads.start_upload, call.get_member(), descriptor, spec.digest
    )
    return status.raise_if_rejected(), is_new


async def _advance_upload(call: Call, upload_id: str) -> UploadStatus:
    """Return the status of the caller's upload, or raise the reason for which it cannot count."""
    status = await call.run_transaction(uploads.advance_upload, upload_id, call.get_member())
    return status.raise_if_rejected()


async def _commit_upload(call: Call, upload_id: str) -> Receipt:
    node, name = call.node, call.federation.name

    async def confirm_chunks(_: Upload) -> tuple[StoredObject, UpdateStatistics]:
        plan = await node.get_upload_plan(name, upload_id)
        async with node.verification_permits:
            confirmed = await node.storage.confirm_replicas(plan)
            if CLASS_NAMES_KEY in plan.descriptor.tensors_by_key:
                names = await read_tensor(plan, confirmed.stored_object, node.storage, CLASS_NAMES_KEY)
                await asyncio.to_thread(validate_row_names, plan.spec, names, plan.descriptor)
            signature: tuple[float, ...] = ()
            if tensor := screening.find_signature_tensor(plan.spec):
                weight = await read_tensor(
                    plan, confirmed.stored_object, node.storage, WEIGHT_PREFIX + tensor.name
                )
                signature = screening.compute_signature(weight)
        sums_of_squares = screening.scale_to_catalog(plan.spec, plan.descriptor, confirmed.sums_of_squares)
        return confirmed.stored_object, screening.compute_statistics(plan.spec, sums_of_squares, signature)

    async def prepare_commit(transaction: Transaction) -> UploadStatus:
        if transaction.attempt_index > 0:  # The failed guard may have been that of a node.
            await node.membership.refresh()
        # This read becomes a guard, so a token that is revoked meanwhile commits nothing.
        if (await transaction.read_federation(name)).token_generation != call.federation.token_generation:
            await call.authenticate_caller()
        return await uploads.advance_upload(transaction, name, upload_id, call.get_member(), confirm_chunks)

    async with _explain_failure(call, upload_id):
        status = await node.repository.run_transaction(prepare_commit)
    receipt = status.raise_if_rejected().receipt
    assert receipt is not None
    return receipt


@asynccontextmanager
async def _record_refusal(call: Call) -> AsyncIterator[None]:
    try:
        yield
    except (InvalidInputError, LimitExceededError, UploadRejectedError) as error:
        if error.code != "incomplete_body":
            reason = ErrorDetail(code=error.code, message=error.message[:1000])
            await call.run_transaction(uploads.record_refusal, call.get_member(), reason)
        raise


@asynccontextmanager
async def _explain_failure(call: Call, upload_id: str) -> AsyncIterator[None]:
    """Reject the upload for invalid values. If its data is gone after a rejection, raise that reason."""
    try:
        yield
    except InvalidInputError as error:
        if error.code in _VALUE_ERROR_CODES:
            reason = ErrorDetail(code=error.code, message=error.message)
            await call.run_transaction(uploads.reject_pending_upload, upload_id, reason)
            raise UploadRejectedError(error.code, error.message) from None
        raise
    except (NotFoundError, ConflictError):
        await _advance_upload(call, upload_id)
        raise
