"""Handlers for uploads: in chunks, or as one file."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from aiohttp import web

from fedmerge.concurrency import run_computation, run_paced_computation
from fedmerge.errors import (
    ConflictError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    UnavailableError,
    UploadRejectedError,
)
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import MAX_UPDATE_HEADER_BYTES
from fedmerge.formats.update import Update, validate_row_names
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    depends_on_base,
    require_class_names,
    validate_descriptor,
)
from fedmerge.membership.features import is_upgraded
from fedmerge.membership.view import Membership
from fedmerge.merge.algorithms import get_algorithm
from fedmerge.node.api import limits
from fedmerge.node.api.bodies import ChunkBody, send_file, spool_tensor_file
from fedmerge.node.api.call import Call
from fedmerge.node.api.signatures import sign_receipt
from fedmerge.node.api.update_file import UpdateFile, read_tensor
from fedmerge.node.capacity import check_merge_fits, compute_rank_factor
from fedmerge.protocol.messages import (
    ALREADY_CANCELLED_CODE,
    ALREADY_REJECTED_CODE,
    BACKLOGS_ADAPTER,
    BACKLOGS_HEADER,
    BLINDED_HEADER,
    INCLUDING_VERSION_HEADER,
    MIN_BACKLOG_BYTES,
    ORIGIN_HEADER,
    SIGNED_RECEIPT_HEADER,
    ChunkTarget,
    ErrorDetail,
    Receipt,
    UploadFileQuery,
    UploadOrigin,
    UploadStatus,
    WaitQuery,
)
from fedmerge.rounds import lifecycle, update_reads, uploads
from fedmerge.rounds.delayed_uploads import describe_delay_conflict
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.merge_requests import select_algorithm_version
from fedmerge.rounds.records import Upload
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.versions import check_not_erased, check_not_pruned
from fedmerge.storage.chunk_parts import PART_BYTES, list_part_sizes
from fedmerge.storage.records import StoredObject

_MAX_BACKLOG_COUNT = 32  # A proxy limits the size of the response headers.
# These concern only the transfer, or repeat a rejection that is recorded already.
_UNRECORDED_CODES = ("incomplete_body", "digest_mismatch", ALREADY_CANCELLED_CODE, ALREADY_REJECTED_CODE)
# The chunk matched its digest, so sending it again cannot help. Any other error leaves the upload pending.
_VALUE_ERROR_CODES = (
    "non_finite_value",
    "negative_value",
    "invalid_labels",
    "invalid_file",
    "unknown_class",
    "duplicate_class",
    "invalid_class_names",
)


async def start_upload(call: Call) -> UploadStatus:
    node, name = call.node, call.federation.name
    async with _record_refusal(call):
        max_bytes = limits.compute_descriptor_limit(await node.get_spec(name, call.federation.spec_digest))
        status, is_new = await _register_update(call, await call.read_document(UpdateDescriptor, max_bytes))
    if status.raise_if_rejected().state != "pending":
        return status
    async with _explain_failure(call, status.upload_id):
        plan = await node.get_upload_plan(name, status.upload_id)
    stored_indices = set() if is_new else await node.storage.find_stored_chunks(plan)
    part_size = PART_BYTES if is_upgraded(node.membership.list_nodes()) else None
    chunks = tuple(
        ChunkTarget(
            index=index,
            size=chunk.size,
            urls=node.list_node_urls(holders),
            is_stored=index in stored_indices,
            part_size=part_size,
        )
        for index, (chunk, holders) in enumerate(
            zip(plan.chunks, node.storage.list_likely_holders(plan), strict=True)
        )
    )
    return status.model_copy(update={"chunks": chunks})


async def put_chunk(call: Call) -> web.Response:
    await _receive_chunk(call, None)
    return _report_backlogs(call.node.membership)


async def put_chunk_part(call: Call) -> web.Response:
    await _receive_chunk(call, call.get_integer("part"))
    return _report_backlogs(call.node.membership)


def _report_backlogs(membership: Membership) -> web.Response:
    backlogs = Counter(
        {
            node.url: heartbeat.backlog_bytes
            for node in membership.list_live_nodes()
            if (heartbeat := membership.get_heartbeat(node.name))
            and heartbeat.backlog_bytes >= MIN_BACKLOG_BYTES
        }
    )
    document = BACKLOGS_ADAPTER.dump_json(dict(backlogs.most_common(_MAX_BACKLOG_COUNT))).decode()
    return web.Response(status=204, headers={BACKLOGS_HEADER: document})


async def _receive_chunk(call: Call, part_index: int | None) -> None:
    upload_id, index = call.request.match_info["upload_id"], call.get_integer("index")
    if not await _is_upload_pending(call, upload_id):
        return
    async with _explain_failure(call, upload_id):
        plan = await call.node.get_upload_plan(call.federation.name, upload_id)
        if index >= len(plan.chunks):
            raise InvalidInputError(
                "invalid_chunk", f"index is {index}; the upload has {len(plan.chunks)} chunks."
            )
        size, storage, owner = plan.chunks[index].size, call.node.storage, _get_owner(call)
        if part_index is None:
            await storage.receive_chunk(plan, index, _open_body(call, size, f"Chunk {index}"), owner=owner)
            return
        if part_index >= len(part_sizes := list_part_sizes(size)):
            raise InvalidInputError(
                "invalid_chunk", f"part is {part_index}; chunk {index} has {len(part_sizes)} parts."
            )
        body = _open_body(call, part_sizes[part_index], f"Part {part_index} of chunk {index}")
        await storage.receive_part(plan, index, part_index, body, owner=owner)


def _open_body(call: Call, size: int, label: str) -> ChunkBody:
    if (declared_size := call.request.content_length) not in (None, size):
        raise InvalidInputError(
            "invalid_chunk", f"{label} has {size} bytes; Content-Length is {declared_size}."
        )
    return ChunkBody(call.request, size)


async def commit_upload(call: Call) -> Receipt:
    return _get_receipt(await _commit_upload(call, call.request.match_info["upload_id"]))


async def upload_file(call: Call) -> web.Response:
    node, name, owner = call.node, call.federation.name, _get_owner(call)
    spec = await node.get_spec(name, call.federation.spec_digest)
    expected_digest = call.parse_query(UploadFileQuery).digest
    max_bytes, written = limits.compute_update_limit(spec), None
    async with node.spool_budget.reserve_bytes(
        owner, min(call.request.content_length or max_bytes, max_bytes)
    ):
        async with (
            _record_refusal(call),
            spool_tensor_file(call.request, node.spool_directory, max_bytes, MAX_UPDATE_HEADER_BYTES) as path,
        ):
            arrays, descriptor = await run_computation(
                partial(_load_update, path, spec, expected_digest), path.stat().st_size
            )
            status, _ = await _register_update(call, descriptor)
        if status.state == "pending":
            async with _explain_failure(call, status.upload_id):
                written = await node.storage.store_update(
                    await node.get_upload_plan(name, status.upload_id), arrays
                )
    try:
        status = await _commit_upload(call, status.upload_id, written)
    except ConflictError as error:  # Nodes failed since the chunks were stored.
        raise UnavailableError(error.code, error.message) from error
    headers = {SIGNED_RECEIPT_HEADER: sign_receipt(call, status).model_dump_json()}
    if status.version is not None:
        headers[INCLUDING_VERSION_HEADER] = str(status.version)
    return web.json_response(text=_get_receipt(status).model_dump_json(), headers=headers)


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
    check_not_erased(call.federation, upload.member, upload.round)
    if status.receipt is None:
        raise ConflictError("upload_not_accepted", f"Upload {upload.upload_id} is {status.state}.")
    # The operator exports a carried input, which a prune spares, with the versions that carried it.
    if status.version is not None and call.member:
        check_not_pruned(call.federation, status.version)
    try:
        plan = await node.get_upload_plan(name, upload.upload_id)
        update_file = UpdateFile(plan, await node.storage.get_object(upload.upload_id), node.storage)
    except NotFoundError:
        federation = await node.repository.read_federation(name)  # The deletion can be newer than the call.
        check_not_erased(federation, upload.member, upload.round)
        if status.version is not None:
            check_not_pruned(federation, status.version)
        raise
    await call.run_transaction(update_reads.record_read, upload, call.is_operator)
    return await send_file(call.request, update_file.size, upload.digest, update_file.iterate_range)


def _get_owner(call: Call) -> str:
    return f"{call.federation.name}/{call.get_member()}"


def _get_receipt(status: UploadStatus) -> Receipt:
    assert status.receipt is not None
    return status.receipt


def _load_update(
    path: Path, spec: ModelSpec, expected_digest: str | None
) -> tuple[Mapping[str, Array], UpdateDescriptor]:
    """The arrays are memory maps, which outlive ``path``."""
    update = Update.load(path, "The request body")
    if expected_digest not in (None, update.digest):
        raise InvalidInputError(
            "digest_mismatch",
            f"The request body has the update digest {update.digest}, expected {expected_digest}.",
        )
    update.validate_class_names(spec)
    return update.arrays, update.describe()


async def _register_update(call: Call, descriptor: UpdateDescriptor) -> tuple[UploadStatus, bool]:
    """A repeated request can return a rejected upload. Raising here would record that rejection again."""
    federation, header = call.federation, call.request.headers.get(ORIGIN_HEADER, "{}")
    origin = UploadOrigin.parse_document(
        header.encode(errors="replace"), "invalid_request", f"The header {ORIGIN_HEADER}", is_stored=True
    )
    spec = await call.node.get_spec(federation.name, federation.spec_digest)
    if spec.class_names is not None and CLASS_NAMES_KEY not in descriptor.tensors_by_key:
        # An update that was accepted before the classes had names still returns its receipt.
        receipt_key = FederationKeys(federation.name).get_receipt_key(call.get_member(), descriptor.digest)
        if await call.node.repository.read_record(receipt_key) is None:
            require_class_names(spec, descriptor.tensors_by_key)
    await run_paced_computation(
        partial(validate_descriptor, spec, federation.settings.importance, descriptor)
    )
    if depends_on_base(descriptor.tensors_by_key):
        version = select_algorithm_version(call.node.membership.list_nodes())
        if not get_algorithm(version).accepts_keys(descriptor.tensors_by_key):
            raise ConflictError(
                "unsupported_algorithm_version",
                f"The update omits tensors or holds changes, but a node has algorithm_version {version}. "
                "Send it again once the operator has upgraded every node.",
            )
    if (rank_factor := compute_rank_factor(descriptor.entries)) > 1:
        importance, member_count = federation.settings.importance, len(federation.members)
        check_merge_fits(
            call.node.membership,
            spec,
            importance,
            member_count,
            rank_factor=rank_factor,
            has_base=federation.has_model,
        )
    call.body_digest = await run_paced_computation(lambda: descriptor.digest)
    results: dict[str, tuple[UploadStatus, bool]] = {}

    async def write_upload(transaction: Transaction, name: str) -> str:
        conflict = None
        if not call.has_client_request_id:
            conflict = await describe_delay_conflict(transaction, name, call.get_member(), descriptor.digest)
        status, is_new = await uploads.start_upload(
            transaction,
            name,
            call.get_member(),
            descriptor,
            spec.digest,
            BLINDED_HEADER in call.request.headers,
            origin,
        )
        if is_new and conflict:
            call.require_client_request_id(conflict)
        results[status.upload_id] = status.raise_if_rejected(), is_new
        return status.upload_id

    # A repeated request continues the upload of its first attempt, even if that was rejected since.
    upload_id = await call.run_federation_command(write_upload)
    if upload_id in results:
        return results[upload_id]
    return await call.run_transaction(uploads.advance_upload, upload_id, call.get_member()), False


async def _advance_upload(call: Call, upload_id: str) -> UploadStatus:
    """Return the status of the caller's upload, or raise the reason for which it cannot count."""
    status = await call.run_transaction(uploads.advance_upload, upload_id, call.get_member())
    return status.raise_if_rejected()


async def _is_upload_pending(call: Call, upload_id: str) -> bool:
    """Like ``_advance_upload``. The usual answer takes one round trip to the metadata store, not four."""
    return (
        await uploads.may_commit_upload(call.node.repository, call.federation, upload_id, call.get_member())
        or (await _advance_upload(call, upload_id)).state == "pending"
    )


async def _commit_upload(call: Call, upload_id: str, written: StoredObject | None = None) -> UploadStatus:
    """``written`` has the replicas that this request stored, so the first attempt asks no node for them."""
    node, name = call.node, call.federation.name

    async def confirm_chunks(_: Upload) -> StoredObject:
        plan = await node.get_upload_plan(name, upload_id)
        async with node.verification_permits:
            stored_object = written or await node.storage.confirm_replicas(plan)
            if CLASS_NAMES_KEY in plan.descriptor.tensors_by_key:
                names = await read_tensor(plan, stored_object, node.storage, CLASS_NAMES_KEY)
                await asyncio.to_thread(validate_row_names, plan.spec, names, plan.descriptor)
        return stored_object

    async def prepare_commit(transaction: Transaction) -> UploadStatus:
        nonlocal written
        if transaction.attempt_index > 0:  # The failed guard may have been that of a node.
            written = None
            await node.membership.refresh()
        await call.guard_token(transaction)
        return await uploads.advance_upload(transaction, name, upload_id, call.get_member(), confirm_chunks)

    async with _explain_failure(call, upload_id):
        status = await node.repository.run_transaction(prepare_commit, is_groupable=True)
    return status.raise_if_rejected()


@asynccontextmanager
async def _record_refusal(call: Call) -> AsyncIterator[None]:
    try:
        yield
    except (InvalidInputError, LimitExceededError, UploadRejectedError) as error:
        if error.code not in _UNRECORDED_CODES:
            reason = ErrorDetail(code=error.code, message=error.message[:1000])
            await call.run_transaction(
                uploads.record_refusal, call.get_member(), reason, call.request_id.revision
            )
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
