"""Uploads of updates, which resume, and of initial models. Both send the caller's memory without a copy."""

import mmap
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, partial
from pathlib import Path

import numpy as np

from fedmerge.client.connection import Endpoint
from fedmerge.client.first_hops import FirstHopSelector
from fedmerge.client.packet_loss import LossLimitedError
from fedmerge.client.transfer import (
    SLICE_BYTES,
    PartAttempt,
    ProgressCallback,
    create_transfer_timer,
    interleave_by_node,
    is_distant,
    needs_small_parts,
    transfer_parts,
)
from fedmerge.client.transport import Transport, logger, parse_response
from fedmerge.errors import ConflictError, FedmergeError
from fedmerge.formats.initial_model import serialize_initial_model
from fedmerge.formats.layout import plan_chunks
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.statements import SignedStatement
from fedmerge.formats.tensor_file import parse_header_size, serialize_tensors
from fedmerge.formats.update import Update, build_update_metadata
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.protocol.messages import (
    INCLUDING_VERSION_HEADER,
    SIGNED_RECEIPT_HEADER,
    ChunkTarget,
    Receipt,
    UploadStatus,
)
from fedmerge.protocol.node_messages import REPAIR_SPEC_KEY, FileRepair
from fedmerge.protocol.operator_messages import StagedModel

_MAX_RESTART_COUNT = 20
_MAX_STREAM_COUNT = 8
# A chunk with a failed part needs a restart. Later restarts send whole chunks, which are retried at once.
_MAX_SPLIT_RESTART_COUNT = 3


def _create_binary_headers(byte_count: int) -> dict[str, str]:
    return {"Content-Type": "application/octet-stream", "Content-Length": str(byte_count)}


def _iterate_slices(
    buffers: Iterable[memoryview], report_amount: Callable[[int], None]
) -> Iterator[memoryview]:
    """Yield a request body in slices, and report the byte count up to the end of each."""
    byte_count = 0
    for buffer in buffers:
        for offset in range(0, len(buffer), SLICE_BYTES):
            body_slice = buffer[offset : offset + SLICE_BYTES]
            byte_count += len(body_slice)
            report_amount(byte_count)
            yield body_slice


def _warn_if_published(version: int | str | None) -> None:
    if version is not None:
        logger.warning(
            "Version %s already includes this update; it does not count in the current round.", version
        )


def _send_file(
    transport: Transport,
    route_name: str,
    path_parameters: Mapping[str, str],
    parts: Sequence[memoryview],
    on_progress: ProgressCallback | None,
    query: Mapping[str, str] | None = None,
    added_headers: Mapping[str, str] | None = None,
    before_send: Callable[[], object] = lambda: None,
) -> tuple[bytes, Mapping[str, str]]:
    """Send the concatenated ``parts`` in one request, and return the response's body and headers."""
    byte_count = sum(map(len, parts))
    timer, transfer_timeout = transport.create_timer(), create_transfer_timer(transport).timeout_seconds
    responses = []

    def send_body(id_headers: Mapping[str, str], report_amount: Callable[[int], None]) -> None:
        def report_progress(sent_bytes: int) -> None:
            report_amount(sent_bytes)
            timer.timeout_seconds = transfer_timeout

        headers = {**_create_binary_headers(byte_count), **id_headers, **(added_headers or {})}
        body = _iterate_slices(parts, report_progress)
        with transport.open_response(
            route_name, path_parameters, timer, query=query, headers=headers, body=body
        ) as response:
            responses.append((response.read(), response.headers))

    def send_attempts(id_headers: Mapping[str, str]) -> None:
        before_send()
        try:
            transfer_parts(
                [partial(send_body, id_headers)], timer, on_progress, 0, byte_count, max_stream_count=1
            )
        finally:
            timer.is_cancelled = False  # A refusal cancels it, and the request for the next id uses it too.

    transport.call_with_request_id(route_name, path_parameters, timer, send_attempts)
    return responses[-1]


def upload_small_update(
    transport: Transport,
    federation: str,
    update: Update,
    on_progress: ProgressCallback | None,
    added_headers: Mapping[str, str],
    before_send: Callable[[], object],
) -> tuple[Receipt, SignedStatement]:
    """Use one request and one connection. ``before_send`` is called once a node has answered."""
    body = memoryview(b"".join(serialize_tensors(update.arrays, build_update_metadata(update))))
    content, headers = _send_file(
        transport,
        "upload_file",
        {"federation": federation},
        [body],
        on_progress,
        {"digest": update.digest},
        added_headers,
        before_send,
    )
    _warn_if_published(headers.get(INCLUDING_VERSION_HEADER))
    signed = parse_response(headers.get(SIGNED_RECEIPT_HEADER, "").encode(), SignedStatement)
    return parse_response(content, Receipt), signed


def upload_update(
    transport: Transport,
    federation: str,
    get_spec: Callable[[], ModelSpec],
    update: Update,
    on_progress: ProgressCallback | None,
    before_commit: Callable[[], object] = lambda: None,
) -> Receipt:
    """Send the chunks that the cluster lacks and commit. An accepted update returns its receipt at once."""
    get_spec = cache(get_spec)  # Each call is a request. The chunk layout does not depend on the catalog.
    if CLASS_NAMES_KEY in update.arrays:  # The cluster can check the names only after the transfer.
        update.validate_class_names(get_spec())
    timer = None
    restart_count = 0
    while True:
        status = transport.fetch_document(
            "start_upload", UploadStatus, update.describe(), timer=timer, federation=federation
        )
        status.raise_if_rejected()
        if status.receipt is not None:
            _warn_if_published(status.version)
            return status.receipt
        try:
            may_split = restart_count <= _MAX_SPLIT_RESTART_COUNT and not transport.is_balanced
            _send_chunks(transport, federation, get_spec(), update, status, on_progress, may_split)
            before_commit()
            return transport.fetch_document(
                "commit_upload",
                Receipt,
                timer=create_transfer_timer(transport),
                federation=federation,
                upload_id=status.upload_id,
            )
        except LossLimitedError:
            transport.loss_limit_time, timer = time.monotonic(), create_transfer_timer(transport)
        except ConflictError as error:
            # A node that held chunks was lost. Stored chunks are not sent again.
            restart_count += 1
            if error.code != "chunks_missing" or restart_count > _MAX_RESTART_COUNT:
                raise
            timer = create_transfer_timer(transport)


def _send_chunks(
    transport: Transport,
    federation: str,
    spec: ModelSpec,
    update: Update,
    status: UploadStatus,
    on_progress: ProgressCallback | None,
    may_split: bool,
) -> None:
    layouts = plan_chunks(spec, update.describe().entries)
    if [layout.size for layout in layouts] != [chunk.size for chunk in status.chunks]:
        raise FedmergeError(
            "unexpected_response", "The cluster's chunk layout differs from this SDK's; upgrade fedmerge."
        )
    timer, first_hops = create_transfer_timer(transport), FirstHopSelector()

    endpoints: dict[int, Endpoint] = {}  # By chunk index. All parts of a chunk need the same node.
    failed_indices: set[int] = set()

    def send_range(
        route_name: str,
        chunk: ChunkTarget,
        span: range,
        report_amount: Callable[[int], None],
        endpoint: Endpoint | None = None,
        **parameters: int,
    ) -> None:
        buffers = (
            block.get_bytes(update.arrays)[max(span.start - block.offset, 0) : span.stop - block.offset]
            for block in layouts[chunk.index].blocks
            if span.start < block.offset + block.size and block.offset < span.stop
        )
        with transport.open_response(
            route_name,
            {"federation": federation, "upload_id": status.upload_id, "index": chunk.index, **parameters},
            timer,
            headers=_create_binary_headers(len(span)),
            body=_iterate_slices(buffers, report_amount),
            preferred_urls=first_hops.order_urls(chunk),
            endpoint=endpoint,
        ) as response:
            response.read()
            first_hops.record_response(response.headers)

    def send_part(
        chunk: ChunkTarget, size: int, part_index: int, report_amount: Callable[[int], None]
    ) -> None:
        """After a failure the chunk's other parts are skipped. The commit then reports it as missing."""
        if chunk.index in failed_indices:
            return
        if chunk.index not in endpoints:
            endpoints.setdefault(chunk.index, transport.select_endpoint(first_hops.order_urls(chunk), timer))
        span = range(chunk.size)[part_index * size : (part_index + 1) * size]
        try:
            send_range("put_chunk_part", chunk, span, report_amount, endpoints[chunk.index], part=part_index)
        except FedmergeError:
            failed_indices.add(chunk.index)
            raise

    def list_attempts(chunk: ChunkTarget) -> list[PartAttempt]:
        if part_size is None or chunk.size <= part_size:
            return [partial(send_range, "put_chunk", chunk, range(chunk.size))]
        return [partial(send_part, chunk, part_size, index) for index in range(-(-chunk.size // part_size))]

    # The last chunks hold the classifier, whose merge takes longest.
    missing_chunks = interleave_by_node(chunk for chunk in reversed(status.chunks) if not chunk.is_stored)
    offered_size = status.chunks[0].part_size if may_split and is_distant(transport) else None
    part_size = offered_size if needs_small_parts(transport) else None
    transfer_parts(
        [attempt for chunk in missing_chunks for attempt in list_attempts(chunk)],
        timer,
        on_progress,
        completed_amount=sum(chunk.size for chunk in status.chunks if chunk.is_stored),
        total_amount=sum(chunk.size for chunk in status.chunks),
        max_stream_count=_MAX_STREAM_COUNT,
        has_small_parts=part_size is not None,
        can_split=part_size != offered_size,
    )


def upload_repair_file(transport: Transport, path: Path, on_progress: ProgressCallback | None) -> FileRepair:
    """Send a copy of a model, a side output, an update or a spec, from which the cluster restores chunks."""
    if path.suffix == ".json":
        parts = [*serialize_tensors({REPAIR_SPEC_KEY: np.frombuffer(ModelSpec.load(path).content, np.uint8)})]
    else:
        with path.open("rb") as file:
            parse_header_size(file.read(9), f"The file {path}")
            parts = [memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))]
    return parse_response(_send_file(transport, "repair_from_file", {}, parts, on_progress)[0], FileRepair)


def upload_initial_model(
    transport: Transport, spec: ModelSpec, path: Path, on_progress: ProgressCallback | None
) -> str:
    """Send a model file in one request, and return the id under which a new federation can adopt it."""
    # The cluster validates the tensors too, but only after the whole transfer.
    content, _ = _send_file(transport, "stage_model", {}, serialize_initial_model(spec, path), on_progress)
    return parse_response(content, StagedModel).model_id


def stage_reference_inputs(transport: Transport, path: Path, on_progress: ProgressCallback | None) -> str:
    """Return the id under which a federation can adopt the file."""
    content, _ = _send_file(transport, "stage_model", {}, [_map_file(path)], on_progress)
    return parse_response(content, StagedModel).model_id


def _map_file(path: Path) -> memoryview:
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
