"""Ranges of a byte sequence that is held in several parts."""

from collections.abc import Iterable, Sequence

import numpy as np


def locate_range(part_sizes: Iterable[int], start: int, stop: int) -> list[tuple[int, slice]]:
    """Return the index of each part that overlaps [start, stop), and the overlap within that part."""
    overlaps = []
    for index, size in enumerate(part_sizes):
        if max(start, 0) < min(stop, size):
            overlaps.append((index, slice(max(start, 0), min(stop, size))))
        start, stop = start - size, stop - size
    return overlaps


def join_parts(parts: Sequence[memoryview]) -> memoryview:
    """Return the concatenation, or a single part itself. Unlike ``bytes.join``, this releases the GIL."""
    if len(parts) == 1:
        return parts[0]
    return np.concatenate([np.frombuffer(part, np.uint8) for part in parts or [memoryview(b"")]]).data


def read_range(parts: Sequence[memoryview], start: int, stop: int) -> memoryview:
    """Return the bytes in [start, stop) of the concatenated ``parts``."""
    return join_parts(
        [parts[index][overlap] for index, overlap in locate_range(map(len, parts), start, stop)]
    )
