"""A task's reads as products of inputs and keys, whose size is their sum and not their product.

See journal/design/read-blocks.md.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple, Self

from fedmerge.merge.graph import TensorReference


class ReadBlock(NamedTuple):
    """Each of ``keys`` of each input, input by input."""

    input_indices: tuple[int, ...]
    keys: tuple[str, ...]


@dataclass(frozen=True)
class ReadBlocks(Collection[TensorReference]):
    """No block is empty. A read that is in two different blocks counts twice."""

    blocks: tuple[ReadBlock, ...]

    @classmethod
    def from_product(cls, input_indices: Iterable[int], keys: Iterable[str]) -> Self:
        block = ReadBlock(tuple(input_indices), tuple(dict.fromkeys(keys)))
        return cls((block,) if all(block) else ())

    def __iter__(self) -> Iterator[TensorReference]:
        return (TensorReference(i, key) for indices, keys in self.blocks for i in indices for key in keys)

    def __len__(self) -> int:
        return sum(len(indices) * len(keys) for indices, keys in self.blocks)

    def __contains__(self, read: object) -> bool:
        return isinstance(read, tuple) and any(
            read[1] in keys and read[0] in indices for indices, keys in self.blocks
        )


class DeferredReads(ReadBlocks):
    """Reads that are listed on first use, because most conditional tasks never run.

    They must not be empty. ``known_keys`` are some of their keys.
    """

    def __init__(
        self, list_reads: Callable[[], Iterable[TensorReference]], known_keys: Set[str] = frozenset()
    ) -> None:
        self._list_reads = list_reads
        self.known_keys = known_keys

    @cached_property
    def blocks(self) -> tuple[ReadBlock, ...]:
        return tuple(list_blocks(self._list_reads()))

    def __bool__(self) -> bool:
        return True


def list_blocks(reads: Iterable[TensorReference]) -> Iterable[ReadBlock]:
    if isinstance(reads, ReadBlocks):
        return reads.blocks
    runs = groupby(reads, itemgetter(0))
    return [ReadBlock((index,), tuple(key for _, key in run)) for index, run in runs]


def join_reads(*parts: Iterable[TensorReference]) -> Collection[TensorReference]:
    """Concatenate ``parts`` without equal blocks or, if none has blocks, without equal reads."""
    if not any(isinstance(part, ReadBlocks) for part in parts):
        return tuple(dict.fromkeys(read for part in parts for read in part))
    return ReadBlocks(tuple(dict.fromkeys(block for part in parts for block in list_blocks(part))))


def get_read_keys(reads: Iterable[TensorReference]) -> set[str]:
    if isinstance(reads, ReadBlocks):
        return {key for block in reads.blocks for key in block.keys}
    return set(map(itemgetter(1), reads))


def reads_only_keys(reads: Iterable[TensorReference], keys: Set[str]) -> bool:
    is_refuted = isinstance(reads, DeferredReads) and not reads.known_keys <= keys
    return not is_refuted and get_read_keys(reads) <= keys
