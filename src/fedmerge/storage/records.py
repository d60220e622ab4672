"""The documents that describe an object: an immutable sequence of chunks that is stored and deleted whole."""

from functools import cached_property
from typing import Annotated, NamedTuple

from pydantic import Field, NonNegativeInt, StringConstraints

from fedmerge.formats.schema import Digest, Schema, StoredRecord

MIN_REPLICA_COUNT = 2

ObjectId = Annotated[str, StringConstraints(pattern=r"^[A-Za-z0-9_-]{1,128}$")]


class ChunkDescriptor(StoredRecord):
    """A chunk is the concatenation of its blocks. ``digest`` is the SHA-256 of the blocks' digests."""

    digest: Digest
    block_sizes: tuple[NonNegativeInt, ...]

    @cached_property
    def size(self) -> int:
        return sum(self.block_sizes)


class StoredObject(StoredRecord):
    """The recorded locations of an object.

    ``replicas[i]`` names the nodes that hold ``chunks[i]``, and ``disk_ids`` gives the disk that each of
    those nodes had when it confirmed its replicas. ``missing_indices`` lists the chunks that the last
    repair found nowhere, although all their recorded nodes answered.
    """

    object_id: ObjectId
    chunks: tuple[ChunkDescriptor, ...]
    replicas: tuple[tuple[str, ...], ...]
    disk_ids: dict[str, str]
    missing_indices: tuple[int, ...] = ()

    @cached_property
    def size(self) -> int:
        return sum(chunk.size for chunk in self.chunks)


class ChunkHeader(Schema):
    """What a replica stores beside its bytes. ``sums_of_squares`` has one entry per block of an update."""

    object_id: ObjectId
    index: NonNegativeInt
    chunk: ChunkDescriptor
    sums_of_squares: tuple[Annotated[float, Field(ge=0)], ...] = ()


class StoredFile(NamedTuple):
    """``digest`` is the SHA-256 of the object's bytes."""

    stored_object: StoredObject
    digest: str
