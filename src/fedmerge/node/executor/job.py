"""A merge job, and the location of each of its input tensors within stored chunks."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from statistics import fmean
from typing import NamedTuple, Self

from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.layout import MAX_CHUNK_BYTES, plan_chunks
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.reference import INPUTS_KEY
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import REFERENCE_INDEX, InputSummary, get_canonical_sort_key
from fedmerge.merge.request import create_plan, get_models_by_index
from fedmerge.node.capacity import compute_rank_factor
from fedmerge.node.executor.stripes import (
    MAX_STRIPED_UPDATE_BYTES,
    MIN_STRIPED_INPUT_COUNT,
    STRIPE_INDEX,
    InputStripes,
    StripeLayout,
)
from fedmerge.storage.records import StoredObject

_MIN_SHARING_ALGORITHM_VERSION = 4  # A node without this algorithm ignores ``shared_indices``.
_MIN_STRIPING_ALGORITHM_VERSION = 5  # A node without this algorithm neither reads nor serves stripes.


@dataclass(frozen=True)
class JobInput:
    """With ``is_pending``, the upload's chunks are still arriving, and its replicas are predictions.

    ``block_digests`` concatenates the binary digests of the blocks of ``entries``. Stripes need it.
    """

    sample_count: int
    entries: tuple[TensorEntry, ...]
    order_digest: str
    stored_object: StoredObject
    is_pending: bool = False
    block_digests: bytes = b""


@dataclass(frozen=True)
class MergeJob:
    """A request and its data: ``specs`` by digest, ``inputs`` in its order, and ``models`` by version.

    ``models[REFERENCE_INDEX]`` is the file of reference inputs, if the request names one.
    """

    request: MergeRequest
    specs: dict[str, ModelSpec]
    inputs: tuple[JobInput, ...]
    models: dict[int, StoredObject]
    model_offsets: dict[int, dict[str, int]] = field(default_factory=dict)


class InputDocument(Schema):
    sample_count: int
    order_digest: str
    table_index: int
    stored_object: StoredObject
    is_pending: bool = False


class EntryTable(Schema):
    """The table has ``entries``, and those of the job's first table at ``shared_indices``."""

    spec_digest: str
    entries: tuple[TensorEntry, ...]
    shared_indices: tuple[int, ...] = ()


class JobDocument(Schema):
    """A job as workers receive it. Inputs with equal entries share one of ``tables``.

    The inputs at ``striped_positions`` are read through stripes, in that order.
    """

    request: MergeRequest
    specs: dict[str, ModelSpec]
    tables: tuple[EntryTable, ...]
    inputs: tuple[InputDocument, ...]
    models: dict[int, StoredObject]
    model_offsets: dict[int, dict[str, int]]
    striped_positions: tuple[int, ...] = ()
    stripe_digests: tuple[str, ...] = ()

    @classmethod
    def from_job(
        cls, job: MergeJob, model_offsets: dict[int, dict[str, int]], held_positions: Iterable[int] = ()
    ) -> Self:
        """``model_offsets[version]`` gives the offset of each tensor in that model's file.

        Live nodes hold the inputs at ``held_positions``. The archive returns only whole chunks.
        """
        table_indices: dict[tuple[TensorEntry, ...], int] = {}
        # Equal inputs usually share their entries, so each distinct object is hashed once.
        keys = [id(item.entries) for item in job.inputs]
        indices_by_key = {
            key: table_indices.setdefault(item.entries, len(table_indices))
            for key, item in dict(zip(keys, job.inputs, strict=True)).items()
        }
        inputs = tuple(
            InputDocument(
                sample_count=item.sample_count,
                order_digest=item.order_digest,
                table_index=indices_by_key[key],
                stored_object=item.stored_object,
                is_pending=item.is_pending,
            )
            for key, item in zip(keys, job.inputs, strict=True)
        )
        tables = [
            EntryTable(spec_digest=job.request.spec_digest, entries=entries) for entries in table_indices
        ]
        if job.request.algorithm_version >= _MIN_SHARING_ALGORITHM_VERSION:
            tables[1:] = [_share_entries(table, tables[0]) for table in tables[1:]]
        shared_entries = list(table_indices)
        striped = {
            i: shared_entries[inputs[i].table_index] for i in _select_striped_positions(job, held_positions)
        }
        layout = StripeLayout(job.specs[job.request.spec_digest], striped)
        return cls(
            request=job.request,
            specs=job.specs,
            tables=tuple(tables),
            inputs=inputs,
            models=job.models,
            model_offsets=model_offsets,
            striped_positions=tuple(striped),
            stripe_digests=tuple(layout.compute_digests({i: job.inputs[i].block_digests for i in striped})),
        )


def _select_striped_positions(job: MergeJob, held_positions: Iterable[int]) -> list[int]:
    """Return the small accepted inputs, in the order in which tasks read them."""

    def is_eligible(position: int) -> bool:
        item = job.inputs[position]
        is_small = item.stored_object.size <= MAX_STRIPED_UPDATE_BYTES
        return is_small and bool(item.block_digests) and not item.is_pending

    def get_sort_key(position: int) -> tuple[int, str, str]:
        item, digest = job.inputs[position], job.request.inputs[position].digest
        summary = InputSummary(digest, item.sample_count, frozenset(), order_digest=item.order_digest)
        return get_canonical_sort_key(summary)

    positions = sorted(filter(is_eligible, held_positions), key=get_sort_key)
    is_supported = job.request.algorithm_version >= _MIN_STRIPING_ALGORITHM_VERSION
    return positions if is_supported and len(positions) >= MIN_STRIPED_INPUT_COUNT else []


def _share_entries(table: EntryTable, first_table: EntryTable) -> EntryTable:
    """Members stock different classes, so their tables differ in a few of several hundred entries."""
    indices = {id(entry): index for index, entry in enumerate(first_table.entries)}
    return EntryTable(
        spec_digest=table.spec_digest,
        entries=tuple(entry for entry in table.entries if id(entry) not in indices),
        shared_indices=tuple(indices[id(entry)] for entry in table.entries if id(entry) in indices),
    )


class ChunkReference(NamedTuple):
    input_index: int
    chunk_index: int


class Extent(NamedTuple):
    """``size`` bytes at ``offset`` in a chunk."""

    chunk_index: int
    offset: int
    size: int


class TensorLocation(NamedTuple):
    """The tensor's bytes are its extents, concatenated."""

    entry: TensorEntry
    extents: list[Extent]


class InputCatalog:
    """The plan of a job, with ``objects`` and ``locations`` keyed by the plan's input indices."""

    def __init__(self, job: JobDocument) -> None:
        request = job.request
        entry_lists = [
            (*table.entries, *(job.tables[0].entries[index] for index in table.shared_indices))
            for table in job.tables
        ]
        tables = [
            _locate_update_tensors(job.specs[table.spec_digest], entries)
            for table, entries in zip(job.tables, entry_lists, strict=True)
        ]
        shared_keys: dict[frozenset[str], frozenset[str]] = {}  # An identical set compares in constant time.
        keys = [shared_keys.setdefault(item, item) for item in map(frozenset, tables)]
        summaries = [
            InputSummary(
                requested.digest, item.sample_count, keys[item.table_index], order_digest=item.order_digest
            )
            for requested, item in zip(request.inputs, job.inputs, strict=True)
        ]
        base_specs = {index: job.specs[m.spec_digest] for index, m in get_models_by_index(request).items()}
        self.plan, order = create_plan(request, job.specs[request.spec_digest], summaries, base_specs)
        inputs = [job.inputs[position] for position in order]
        rank_factors = list(map(compute_rank_factor, entry_lists))
        self.rank_factor = fmean([rank_factors[item.table_index] for item in inputs] or [1.0])
        self.objects = {index: item.stored_object for index, item in enumerate(inputs)}
        self.pending_indices = frozenset(index for index, item in enumerate(inputs) if item.is_pending)
        self.locations = {index: tables[item.table_index] for index, item in enumerate(inputs)}
        indices = {position: index for index, position in enumerate(order)}
        striped = {indices[i]: entry_lists[job.inputs[i].table_index] for i in job.striped_positions}
        layout = StripeLayout(job.specs[request.spec_digest], striped)
        self.stripes = InputStripes(layout, job.stripe_digests, self.locations)
        for index, model in get_models_by_index(request).items():
            self.objects[index] = job.models[model.version]
            self.locations[index] = _locate_model_tensors(base_specs[index], job.model_offsets[model.version])
        if (file := request.reference_inputs) and (backbone := self.plan.spec.backbone):
            shape = (file.sample_count, *backbone.input_shape[1:])
            entry = TensorEntry(key=INPUTS_KEY, dtype=file.dtype, shape=shape)
            offset = job.model_offsets[REFERENCE_INDEX][INPUTS_KEY]
            self.objects[REFERENCE_INDEX] = job.models[REFERENCE_INDEX]
            self.locations[REFERENCE_INDEX] = {INPUTS_KEY: _locate_file_tensor(entry, offset)}

    def get_chunk_size(self, chunk: ChunkReference) -> int:
        if chunk.input_index == STRIPE_INDEX:
            return self.stripes.layout.stripes[chunk.chunk_index].size
        return self.objects[chunk.input_index].chunks[chunk.chunk_index].size


def _locate_update_tensors(spec: ModelSpec, entries: tuple[TensorEntry, ...]) -> dict[str, TensorLocation]:
    extents = defaultdict(list)
    for chunk_index, chunk in enumerate(plan_chunks(spec, entries)):
        for block in chunk.blocks:  # The blocks of a tensor are in consecutive chunks.
            extents[block.key].append(Extent(chunk_index, block.offset, block.size))
    return {entry.key: TensorLocation(entry, extents[entry.key]) for entry in entries}


def _locate_model_tensors(spec: ModelSpec, offsets: dict[str, int]) -> dict[str, TensorLocation]:
    locations = {}
    for tensor in spec.tensors:
        entry = TensorEntry(key=WEIGHT_PREFIX + tensor.name, dtype=tensor.dtype, shape=tensor.shape)
        locations[entry.key] = _locate_file_tensor(entry, offsets[tensor.name])
    return locations


def _locate_file_tensor(entry: TensorEntry, position: int) -> TensorLocation:
    extents, end = [], position + entry.byte_count
    while position < end:
        chunk_index, offset = divmod(position, MAX_CHUNK_BYTES)
        extents.append(Extent(chunk_index, offset, min(end - position, MAX_CHUNK_BYTES - offset)))
        position += extents[-1].size
    return TensorLocation(entry, extents)
