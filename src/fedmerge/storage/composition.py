"""Presents a file whose bytes lie in several objects as one object. Pure functions."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import accumulate
from typing import NamedTuple

from fedmerge.formats.byte_ranges import locate_range, read_range
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.storage.records import ChunkDescriptor, FileExtent, FileLayout, StoredObject
from fedmerge.storage.replica_file import describe_chunk


class ObjectRange(NamedTuple):
    object_id: str
    offset: int
    size: int


class ChunkPart(NamedTuple):
    """The bytes ``part`` of a stored chunk."""

    source_index: int
    chunk_index: int
    part: slice


def describe_file(parts: Sequence[memoryview]) -> list[ChunkDescriptor]:
    offsets = range(0, sum(map(len, parts)), MAX_CHUNK_BYTES)
    payloads = (read_range(parts, offset, offset + MAX_CHUNK_BYTES) for offset in offsets)
    return [describe_chunk(payload, (len(payload),)) for payload in payloads]


def list_own_parts(layout: FileLayout, content: memoryview) -> list[memoryview]:
    """Return the parts of the file ``content`` whose concatenation is the first source of ``layout``."""
    stops = accumulate(extent.size for extent in layout.extents)
    pairs = zip(layout.extents, stops, strict=True)
    return [content[stop - extent.size : stop] for extent, stop in pairs if extent.source_index == 0]


def build_layout(ranges: Iterable[ObjectRange], chunks: Sequence[ChunkDescriptor]) -> FileLayout:
    """Return the layout of the concatenated ``ranges``, with adjacent ones joined."""
    source_indices: dict[str, int] = {}
    extents: list[FileExtent] = []
    for object_id, offset, size in ranges:
        index = source_indices.setdefault(object_id, len(source_indices))
        if extents and extents[-1].source_index == index and extents[-1].offset + extents[-1].size == offset:
            extents[-1] = extents[-1]._replace(size=extents[-1].size + size)
        elif size:
            extents.append(FileExtent(index, offset, size))
    return FileLayout(source_ids=tuple(source_indices), extents=tuple(extents), chunks=tuple(chunks))


def compose_object(layout: FileLayout, sources: Sequence[StoredObject]) -> StoredObject:
    """``sources`` are the records of ``layout.source_ids``. A chunk has the nodes of most of its bytes."""
    composed = StoredObject(
        object_id=f"{layout.source_ids[0]}-composed",
        chunks=layout.chunks,
        replicas=(),
        disk_ids={name: disk_id for source in sources for name, disk_id in source.disk_ids.items()},
        sources=tuple(sources),
        extents=layout.extents,
    )
    largest = (list_source_chunks(composed, index)[0] for index in range(len(layout.chunks)))
    return composed.model_copy(update={"replicas": tuple(source.replicas[i] for source, i in largest)})


def resolve_range(stored_object: StoredObject, offset: int, size: int) -> list[ObjectRange]:
    """Return where a range of an object is stored. No result names a composed object."""
    if not stored_object.sources:
        return [ObjectRange(stored_object.object_id, offset, size)]
    return [
        ObjectRange(stored_object.sources[extent.source_index].object_id, extent.offset, extent.size)
        for extent in _slice_extents(stored_object.extents, offset, size)
    ]


def list_chunk_parts(composed: StoredObject, index: int) -> list[ChunkPart]:
    """Return the parts whose concatenation is chunk ``index``."""
    return [
        ChunkPart(source_index, *overlap)
        for source_index, offset, size in _slice_extents(
            composed.extents, index * MAX_CHUNK_BYTES, MAX_CHUNK_BYTES
        )
        for overlap in locate_range(
            (chunk.size for chunk in composed.sources[source_index].chunks), offset, offset + size
        )
    ]


def list_source_chunks(composed: StoredObject, index: int) -> list[tuple[StoredObject, int]]:
    """Return the stored chunks that chunk ``index`` needs, by descending count of the bytes they supply."""
    sizes: Counter[tuple[int, int]] = Counter()
    for source_index, chunk_index, part in list_chunk_parts(composed, index):
        sizes[source_index, chunk_index] += part.stop - part.start
    return [(composed.sources[key[0]], key[1]) for key, _ in sizes.most_common()]


def list_required_chunks(stored_object: StoredObject) -> set[tuple[str, int]]:
    """Return the stored chunks that a read of the whole object needs, as (object id, index) pairs."""
    indices = range(len(stored_object.chunks))
    if not stored_object.sources:
        return {(stored_object.object_id, index) for index in indices}
    return {
        (source.object_id, source_index)
        for index in indices
        for source, source_index in list_source_chunks(stored_object, index)
    }


def needs_any_chunk(stored_object: StoredObject, chunks: Mapping[str, Set[int]]) -> bool:
    """Return whether a read of the whole object needs one of ``chunks``: indices, by object id."""
    return any(index in chunks.get(key, ()) for key, index in list_required_chunks(stored_object))


def _slice_extents(extents: Sequence[FileExtent], offset: int, size: int) -> list[FileExtent]:
    return [
        FileExtent(extents[index].source_index, extents[index].offset + part.start, part.stop - part.start)
        for index, part in locate_range((extent.size for extent in extents), offset, offset + size)
    ]
