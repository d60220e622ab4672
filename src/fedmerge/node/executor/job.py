"""A merge job, and the location of each of its input tensors within stored chunks."""

from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple, Self

from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.layout import MAX_CHUNK_BYTES, plan_chunks
from fedmerge.formats.schema import Schema
from fedmerge.formats.settings import ALGORITHM_VERSION, MergeSettings
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import BASE_INDEX, InputSummary, MergePlan, get_canonical_sort_key
from fedmerge.storage.records import StoredObject


@dataclass(frozen=True)
class JobInput:
    digest: str
    sample_count: int
    entries: tuple[TensorEntry, ...]
    stored_object: StoredObject


@dataclass(frozen=True)
class MergeJob:
    """``inputs`` may be in any order. ``base`` is a stored model file."""

    spec: ModelSpec
    settings: MergeSettings
    inputs: tuple[JobInput, ...]
    base: StoredObject | None


class InputDocument(Schema):
    digest: str
    sample_count: int
    table_index: int
    stored_object: StoredObject


class JobDocument(Schema):
    """A job as workers receive it. Inputs with equal entries share one of ``tables``."""

    algorithm_version: int
    spec: ModelSpec
    settings: MergeSettings
    tables: tuple[tuple[TensorEntry, ...], ...]
    inputs: tuple[InputDocument, ...]
    base: StoredObject | None
    base_offsets: dict[str, int]

    @classmethod
    def from_job(cls, job: MergeJob, base_offsets: dict[str, int]) -> Self:
        """``base_offsets`` gives the offset of each tensor in the base's file."""
        table_indices: dict[tuple[TensorEntry, ...], int] = {}
        inputs = tuple(
            InputDocument(
                digest=item.digest,
                sample_count=item.sample_count,
                table_index=table_indices.setdefault(tuple(item.entries), len(table_indices)),
                stored_object=item.stored_object,
            )
            for item in job.inputs
        )
        return cls(
            algorithm_version=ALGORITHM_VERSION,
            spec=job.spec,
            settings=job.settings,
            tables=tuple(table_indices),
            inputs=inputs,
            base=job.base,
            base_offsets=base_offsets,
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
        tables = [_locate_update_tensors(job.spec, entries) for entries in job.tables]
        keys = [frozenset(table) for table in tables]
        inputs = sorted(
            (
                (InputSummary(item.digest, item.sample_count, keys[item.table_index]), item)
                for item in job.inputs
            ),
            key=lambda pair: get_canonical_sort_key(pair[0]),
        )
        self.plan = MergePlan(
            job.spec,
            job.settings,
            tuple(summary for summary, _ in inputs),
            job.base is not None,
            job.algorithm_version,
        )
        self.objects = {index: item.stored_object for index, (_, item) in enumerate(inputs)}
        self.locations = {index: tables[item.table_index] for index, (_, item) in enumerate(inputs)}
        if job.base is not None:
            self.objects[BASE_INDEX] = job.base
            self.locations[BASE_INDEX] = _locate_model_tensors(job.spec, job.base_offsets)

    def list_chunks(self, input_index: int, key: str) -> list[ChunkReference]:
        extents = self.locations[input_index][key].extents
        return [ChunkReference(input_index, extent.chunk_index) for extent in extents]

    def get_chunk_size(self, chunk: ChunkReference) -> int:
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
        position, extents = offsets[tensor.name], []
        end = position + entry.byte_count
        while position < end:
            chunk_index, offset = divmod(position, MAX_CHUNK_BYTES)
            extents.append(Extent(chunk_index, offset, min(end - position, MAX_CHUNK_BYTES - offset)))
            position += extents[-1].size
        locations[entry.key] = TensorLocation(entry, extents)
    return locations
