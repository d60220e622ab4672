"""Digests. That of an update depends on neither its file layout nor its chunks."""

import hashlib
import os
from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache
from operator import itemgetter
from typing import Literal, NamedTuple, Self

from pydantic import Field, model_validator
from pydantic_core import from_json

from fedmerge.formats.entries import MAX_TENSOR_COUNT, DtypeName, TensorEntry
from fedmerge.formats.schema import Digest, Schema, encode_canonical_json

BLOCK_BYTES = 16 * 2**20
MAX_SAMPLE_COUNT = 10**12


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


class DescriptorSummary(NamedTuple):
    """What a merge needs of an ``UpdateDescriptor``. ``block_digests`` is keyed by tensor key."""

    sample_count: int
    entries: tuple[TensorEntry, ...]
    block_digests: dict[str, Sequence[str]]

    @classmethod
    def from_descriptor(cls, descriptor: UpdateDescriptor) -> Self:
        digests: dict[str, Sequence[str]] = {item.key: item.block_digests for item in descriptor.tensors}
        return cls(descriptor.sample_count, descriptor.entries, digests)

    @classmethod
    def decode_stored(cls, content: bytes) -> Self:
        """Read a descriptor that was validated before it was stored. A second validation is far slower."""
        document = from_json(content)
        tensors = sorted(document["tensors"], key=itemgetter("key"))
        return cls(
            document["sample_count"],
            tuple([_get_shared_entry(item["key"], item["dtype"], tuple(item["shape"])) for item in tensors]),
            {item["key"]: item["block_digests"] for item in tensors},
        )

    def join_block_digests(self) -> bytes:
        """Return the binary digests of all blocks, in the order of ``entries``."""
        return bytes.fromhex("".join([digest for e in self.entries for digest in self.block_digests[e.key]]))


def compute_file_digest(path: str | os.PathLike[str]) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
