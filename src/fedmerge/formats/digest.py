"""Digests. That of an update depends on neither its file layout nor its chunks."""

import hashlib
import os
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate, chain, starmap
from operator import attrgetter, itemgetter
from typing import Any, Literal, NamedTuple, Self

from pydantic import Field, model_validator
from pydantic_core import from_json

from fedmerge.formats.entries import MAX_TENSOR_COUNT, DtypeName, TensorEntry
from fedmerge.formats.schema import Digest, Schema, encode_canonical_json

BLOCK_BYTES = 16 * 2**20
MAX_SAMPLE_COUNT = 10**12
DIGEST_BYTES = 32
_MAX_SHARED_TABLE_COUNT = 64


def get_block_offsets(byte_count: int) -> range:
    """Return the offset of each block of a tensor. An empty tensor has one empty block."""
    return range(0, max(byte_count, 1), BLOCK_BYTES)


def compute_chunk_digest(block_digests: Iterable[str]) -> str:
    """Return the SHA-256 of the blocks' concatenated binary digests."""
    return hashlib.sha256(bytes.fromhex("".join(block_digests))).hexdigest()


@lru_cache(8 * MAX_TENSOR_COUNT)
def _get_shared_entry(key: str, dtype: DtypeName, shape: tuple[int, ...]) -> TensorEntry:
    """Updates share their equal entries, whose memory would otherwise grow with members x tensors."""
    return TensorEntry(key=key, dtype=dtype, shape=shape)


class TensorDescriptor(TensorEntry):
    """A tensor entry with the SHA-256 of each of its blocks."""

    block_digests: tuple[Digest, ...] = Field(fail_fast=True)

    @model_validator(mode="after")
    def _check_block_count(self) -> Self:
        if len(self.block_digests) != max(1, -(-self.byte_count // BLOCK_BYTES)):
            raise ValueError(f"tensor {self.key!r} needs one digest for each {BLOCK_BYTES} bytes")
        return self


class UpdateDescriptor(Schema):
    """Everything about an update except its tensors' values.

    ``base_digest`` is the model digest of ``base_version``. If it is None, it is not serialised or hashed.
    ``is_base_omitted`` says that ``base_version`` is 0 only by default. It is not hashed.
    """

    format_version: Literal[1] = 1
    sample_count: int = Field(strict=True, gt=0, le=MAX_SAMPLE_COUNT)
    base_version: int = Field(strict=True, ge=0, lt=2**31)
    base_digest: Digest | None = Field(default=None, exclude_if=lambda value: value is None)
    is_base_omitted: bool = Field(default=False, exclude_if=lambda value: not value)
    # A layer without a bias that is sent as a change has seven entries, and the classifier has further ones.
    tensors: tuple[TensorDescriptor, ...] = Field(max_length=8 * MAX_TENSOR_COUNT, fail_fast=True)

    @cached_property
    def tensors_by_key(self) -> dict[str, TensorDescriptor]:
        return {tensor.key: tensor for tensor in self.tensors}

    @cached_property
    def entries(self) -> tuple[TensorEntry, ...]:
        """The tensor entries, sorted by key. Updates of one federation usually have equal entries."""
        return tuple(
            _get_shared_entry(tensor.key, tensor.dtype, tensor.shape)
            for tensor in sorted(self.tensors, key=lambda tensor: tensor.key)
        )

    @cached_property
    def digest(self) -> str:
        """The SHA-256 of this document as compact ASCII JSON, with fields and tensors sorted by key."""
        tensors = tuple(sorted(self.tensors, key=lambda tensor: tensor.key))
        hashed = self.model_copy(update={"tensors": tensors, "is_base_omitted": False})
        return hashlib.sha256(encode_canonical_json(hashed)).hexdigest()


class _EntryTable(NamedTuple):
    """``entries`` are sorted by key. The digests of entry i start at ``digest_offsets[i]``."""

    entries: tuple[TensorEntry, ...]
    digest_offsets: Sequence[int]


@lru_cache(_MAX_SHARED_TABLE_COUNT)
def _get_shared_table(fields: tuple[tuple[str, DtypeName, tuple[int, ...]], ...]) -> _EntryTable:
    entries = tuple(starmap(_get_shared_entry, fields))
    sizes = (DIGEST_BYTES * len(get_block_offsets(entry.byte_count)) for entry in entries)
    return _EntryTable(entries, array("Q", accumulate(sizes, initial=0)))


class DescriptorSummary(NamedTuple):
    """What a merge needs of an ``UpdateDescriptor``. Equal updates usually share one ``table``.

    ``block_digests`` concatenates the binary digests of all blocks, in the order of ``entries``.
    """

    sample_count: int
    table: _EntryTable
    block_digests: bytes

    @property
    def entries(self) -> tuple[TensorEntry, ...]:
        return self.table.entries

    @classmethod
    def from_descriptor(cls, descriptor: UpdateDescriptor) -> Self:
        return cls._from_tensors(descriptor.sample_count, map(vars, descriptor.tensors))

    @classmethod
    def decode_stored(cls, content: bytes) -> Self:
        """Read a descriptor that was validated before it was stored. A second validation is far slower."""
        document = from_json(content, cache_strings="keys")
        return cls._from_tensors(document["sample_count"], document["tensors"])

    @classmethod
    def _from_tensors(cls, sample_count: int, tensors: Iterable[Mapping[str, Any]]) -> Self:
        tensors = sorted(tensors, key=itemgetter("key"))
        table = _get_shared_table(
            tuple([(item["key"], item["dtype"], tuple(item["shape"])) for item in tensors])
        )
        digests = chain.from_iterable(map(itemgetter("block_digests"), tensors))
        return cls(sample_count, table, bytes.fromhex("".join(digests)))

    def compute_subset_digest(self, keys: Iterable[str]) -> str:
        """Return ``compute_chunk_digest`` of the blocks of those of ``keys`` that the update has."""
        (entries, offsets), digest = self.table, hashlib.sha256()
        for key in keys:
            index = bisect_left(entries, key, key=attrgetter("key"))
            if index < len(entries) and entries[index].key == key:
                digest.update(self.block_digests[offsets[index] : offsets[index + 1]])
        return digest.hexdigest()


def compute_file_digest(path: str | os.PathLike[str]) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
