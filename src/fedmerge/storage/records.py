"""The documents that describe an object: an immutable sequence of chunks that is stored and deleted whole."""

import operator
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated, NamedTuple, Self

from pydantic import ConfigDict, Field, NonNegativeInt, StringConstraints

from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.schema import Digest, Schema, StoredRecord

ObjectId = Annotated[str, StringConstraints(pattern=r"^[A-Za-z0-9_-]{1,128}$")]


class ChunkDescriptor(StoredRecord):
    """A chunk is the concatenation of its blocks. ``digest`` is the SHA-256 of the blocks' digests."""

    digest: Digest
    block_sizes: tuple[NonNegativeInt, ...]

    @cached_property
    def size(self) -> int:
        return sum(self.block_sizes)


class FileExtent(NamedTuple):
    """``size`` bytes at ``offset`` in one of a file's source objects."""

    source_index: int
    offset: int
    size: int


class FileLayout(StoredRecord):
    """A file that is its ``extents``, concatenated. ``chunks`` describes it as if it were stored whole."""

    source_ids: tuple[ObjectId, ...]
    extents: tuple[FileExtent, ...]
    chunks: tuple[ChunkDescriptor, ...]


class StoredObject(StoredRecord):
    """The recorded locations of an object.

    ``replicas[i]`` names the nodes that hold ``chunks[i]``, and ``disk_ids`` gives the disk that each of
    those nodes had when it confirmed its replicas. ``missing_indices`` lists the chunks that the last
    repair found nowhere, although all their recorded nodes answered. ``displaced_chunks`` pairs the index
    of a chunk with its primary node, if that does not hold it yet. ``generations`` has the nodes' nonzero
    ``NodeRecord.generation``, which tells a retired node from a later one with its name.
    ``replaced_disk_indices`` lists the chunks that were found nowhere, but can be on a holder's earlier disk.
    ``replacement_id`` names an object with the whole file whose ``FileLayout`` starts in this one.
    With ``is_declared_lost``, the operator has continued without the missing chunks, which can still return.
    ``archive_id`` names the off-site archive that has all chunks, except its ``unarchived_indices``.
    With ``is_offloaded``, no node keeps them.
    With ``has_descriptor_chunk``, the last chunk is the upload's descriptor, which the metadata store lacks.

    An object with ``sources`` and ``extents`` is *composed* from a ``FileLayout``. It has neither a record
    nor replicas of its own, and a read assembles its chunks from those of the sources.
    """

    object_id: ObjectId
    chunks: tuple[ChunkDescriptor, ...]
    replicas: tuple[tuple[str, ...], ...]
    disk_ids: dict[str, str]
    missing_indices: tuple[int, ...] = ()
    replaced_disk_indices: tuple[int, ...] = Field(default=(), exclude_if=operator.not_)
    displaced_chunks: tuple[tuple[int, str], ...] = Field(default=(), exclude_if=operator.not_)
    generations: dict[str, int] = Field(default={}, exclude_if=operator.not_)
    replacement_id: ObjectId | None = Field(default=None, exclude_if=operator.not_)
    is_declared_lost: bool = Field(default=False, exclude_if=operator.not_)
    archive_id: str | None = Field(default=None, exclude_if=operator.not_)
    unarchived_indices: tuple[int, ...] = Field(default=(), exclude_if=operator.not_)
    is_offloaded: bool = Field(default=False, exclude_if=operator.not_)
    has_descriptor_chunk: bool = Field(default=False, exclude_if=operator.not_)
    sources: tuple["StoredObject", ...] = Field(default=(), exclude_if=operator.not_)
    extents: tuple[FileExtent, ...] = Field(default=(), exclude_if=operator.not_)

    @cached_property
    def size(self) -> int:
        return sum(chunk.size for chunk in self.chunks)

    def is_archived(self, archive_id: str | None, index: int) -> bool:
        """Whether chunk ``index`` is recorded as copied to the archive ``archive_id``."""
        return (
            archive_id is not None and self.archive_id == archive_id and index not in self.unarchived_indices
        )

    def add_unarchived_indices(self, indices: Iterable[int]) -> Self:
        unarchived = tuple(sorted({*self.unarchived_indices, *indices}))
        return self.model_copy(update={"unarchived_indices": unarchived}) if self.archive_id else self

    @cached_property
    def is_version_file(self) -> bool:
        """Whether the object is a file that is cut at fixed offsets. An update is cut at its tensors."""
        sizes = [size for chunk in self.chunks for size in chunk.block_sizes]
        return all(size == MAX_CHUNK_BYTES for size in sizes[:-1])


class ChunkHeader(Schema):
    """What a replica stores beside its bytes."""

    model_config = ConfigDict(extra="ignore")  # The replicas of earlier releases have ``sums_of_squares``.

    object_id: ObjectId
    index: NonNegativeInt
    chunk: ChunkDescriptor


class StoredFile(NamedTuple):
    """``digest`` is the SHA-256 of the file. With a ``layout``, the object holds only a part of it."""

    stored_object: StoredObject
    digest: str
    layout: FileLayout | None = None
