"""Detects a change in bytes whose digest was verified, at more than ten times the speed of SHA-256.

Compute the checksums first and the digest second. A change at any time then fails either the digest or a
later comparison of the checksums.
"""

import os
from array import array
from collections.abc import Callable

import google_crc32c
import numpy as np

SEGMENT_BYTES = 2**18
_READ_BYTES = 2**20  # A copy of a whole chunk would leave the CPU's cache, and cost a page fault per 4 KiB.


class SegmentChecksums:
    """The CRC-32C of each 256 KiB segment of a payload, which is the concatenation of ``parts``."""

    def __init__(self, *parts: memoryview) -> None:
        self._values, self._size = array("I"), 0
        for part in parts:
            if remainder := part[: -self._size % SEGMENT_BYTES]:
                self._values[-1] = google_crc32c.extend(self._values[-1], np.frombuffer(remainder, np.uint8))
            self._values += _compute_values(part[len(remainder) :])
            self._size += len(part)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SegmentChecksums) and self._values == other._values

    def match_file(self, descriptor: int) -> bool:
        """Return whether the file starts with the payload."""

        def read_copy(offset: int, size: int) -> memoryview:
            return memoryview(os.pread(descriptor, size, offset))

        parts = (slice(start, start + _READ_BYTES) for start in range(0, self._size, _READ_BYTES))
        return all(self.read_verified(read_copy, part) is not None for part in parts)

    def read_verified(self, read_copy: Callable[[int, int], memoryview], part: slice) -> memoryview | None:
        """Return a copy of the bytes ``part`` of the payload, or None if their segments have changed.

        ``read_copy`` takes an offset and a size, and must return private memory.
        """
        start, stop, _ = part.indices(self._size)
        first_index, stop_index = start // SEGMENT_BYTES, -(-stop // SEGMENT_BYTES)
        offset = first_index * SEGMENT_BYTES
        size = min(stop_index * SEGMENT_BYTES, self._size) - offset
        segments = read_copy(offset, size)
        if len(segments) != size or _compute_values(segments) != self._values[first_index:stop_index]:
            return None
        return segments[start - offset : stop - offset]


def _compute_values(payload: memoryview) -> "array[int]":
    data = np.frombuffer(payload, np.uint8)  # google-crc32c 1.7 refuses a memoryview.
    starts = range(0, len(data), SEGMENT_BYTES)
    return array("I", [google_crc32c.value(data[start : start + SEGMENT_BYTES]) for start in starts])
