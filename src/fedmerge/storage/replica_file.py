"""A replica in memory, and the format of its file.

A replica is the file ``chunks/<object id>.<index>``: the chunk's bytes, its header as JSON, then the
header's length and CRC-32. The bytes come first, so that a memory map of them is page-aligned.
"""

import hashlib
import os
import re
import struct
import weakref
import zlib
from collections.abc import Iterable
from itertools import accumulate, pairwise
from typing import NamedTuple

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import compute_chunk_digest
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.records import ChunkDescriptor, ChunkHeader

_REPLICA_NAME = re.compile(r"(.+)\.(\d+)")
_FOOTER = struct.Struct("<II")
# A memory map holds a file descriptor, and a task may open the small chunks of 1,000 members at once.
MIN_MAPPED_BYTES = 1024 * 1024


class Replica(NamedTuple):
    """``checksums``, if any, were computed before the digest of ``payload`` was verified."""

    header: ChunkHeader
    payload: memoryview
    checksums: SegmentChecksums | None = None


class ChunkFile:
    """A file that starts with a chunk, if it matches ``checksums``. It owns a duplicate of ``descriptor``."""

    def __init__(self, descriptor: int, checksums: SegmentChecksums) -> None:
        self.descriptor = os.dup(descriptor)
        self.checksums = checksums
        weakref.finalize(self, os.close, self.descriptor)


def describe_chunk(payload: memoryview, block_sizes: tuple[int, ...]) -> ChunkDescriptor:
    offsets = pairwise(accumulate(block_sizes, initial=0))
    digest = compute_chunk_digest(hashlib.sha256(payload[start:stop]).hexdigest() for start, stop in offsets)
    return ChunkDescriptor(digest=digest, block_sizes=block_sizes)


def verify_payload(payload: memoryview, chunk: ChunkDescriptor, label: str) -> None:
    digest = describe_chunk(payload, chunk.block_sizes).digest
    if digest != chunk.digest:
        raise InvalidInputError("digest_mismatch", f"{label} has digest {digest}, expected {chunk.digest}.")


def format_replica_name(object_id: str, index: int) -> str:
    return f"{object_id}.{index}"


def parse_replica_names(names: Iterable[str]) -> list[tuple[str, int]]:
    return [(match[1], int(match[2])) for match in map(_REPLICA_NAME.fullmatch, names) if match]


def encode_trailer(header: ChunkHeader) -> bytes:
    """Return what follows the chunk's bytes in the file."""
    document = header.model_dump_json().encode()
    return document + _FOOTER.pack(len(document), zlib.crc32(document))


def read_header(name: str, descriptor: int) -> ChunkHeader | None:
    """Return None unless the file ends with the header of the replica ``name``."""
    footer_offset = os.fstat(descriptor).st_size - _FOOTER.size
    if footer_offset <= 0 or len(footer := os.pread(descriptor, _FOOTER.size, footer_offset)) < _FOOTER.size:
        return None
    length, checksum = _FOOTER.unpack(footer)
    if 0 < length <= footer_offset:
        document = os.pread(descriptor, length, footer_offset - length)
        if zlib.crc32(document) == checksum:
            header = ChunkHeader.model_validate_json(document)
            is_complete = header.chunk.size == footer_offset - length
            if is_complete and name == format_replica_name(header.object_id, header.index):
                return header
    return None
