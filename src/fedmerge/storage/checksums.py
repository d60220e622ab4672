"""Detects a change in bytes whose digest was verified, at more than ten times the speed of SHA-256.

Compute the checksums first and the digest second. A change at any time then fails either the digest or a
later comparison of the checksums.
"""

from array import array

import google_crc32c
import numpy as np

SEGMENT_BYTES = 2**18


class SegmentChecksums:
    """The CRC-32C of each 256 KiB segment of a payload."""

    def __init__(self, payload: memoryview) -> None:
        self._values = _compute_values(payload)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SegmentChecksums) and self._values == other._values

    def append_payload(self, payload: memoryview) -> None:
        """The size of the payload so far must be a multiple of ``SEGMENT_BYTES``."""
        self._values += _compute_values(payload)

    def is_unchanged(self, payload: memoryview, offset: int, size: int) -> bool:
        """Compare the segments that overlap ``payload[offset : offset + size]``."""
        start, stop = offset // SEGMENT_BYTES, -(-(offset + size) // SEGMENT_BYTES)
        values = _compute_values(payload[start * SEGMENT_BYTES : stop * SEGMENT_BYTES])
        return values == self._values[start:stop]

    def matches_segments(self, segments: memoryview, offset: int) -> bool:
        """Compare a copy of the whole segments that start at byte ``offset`` of the payload."""
        values, start = _compute_values(segments), offset // SEGMENT_BYTES
        return values == self._values[start : start + len(values)]


def _compute_values(payload: memoryview) -> "array[int]":
    data = np.frombuffer(payload, np.uint8)  # google-crc32c 1.7 refuses a memoryview.
    starts = range(0, len(data), SEGMENT_BYTES)
    return array("I", [google_crc32c.value(data[start : start + SEGMENT_BYTES]) for start in starts])
