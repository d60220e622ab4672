"""The rows that a task has read most recently. On a node, each repeated read would copy and verify them."""

import threading
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.catalog import convert_to_slice
from fedmerge.merge.graph import TensorReference

MAX_CACHED_BYTES = 64 * 2**20
_MAX_ENTRY_COUNT = 64  # A read searches all entries.


class _Entry(NamedTuple):
    reference: TensorReference
    rows: Array
    values: Array


class RowCache:
    """Any thread may call its methods. ``rows`` are vectors of indices into a tensor's first axis."""

    def __init__(self) -> None:
        self._entries: list[_Entry] = []
        self._lock = threading.Lock()

    def find_rows(self, reference: TensorReference, rows: Array) -> Array | None:
        """Return the values of ``rows`` if one entry has them all. Consecutive ones are not copied."""
        if not rows.size:
            return None
        first_row, last_row = rows.min(), rows.max()
        for entry in self._entries:
            if entry.reference == reference and entry.rows[0] <= first_row and last_row <= entry.rows[-1]:
                if entry.rows[-1] - entry.rows[0] < entry.rows.size:
                    return entry.values[convert_to_slice(rows - entry.rows[0])]
                if np.array_equal(entry.rows[positions := entry.rows.searchsorted(rows)], rows):
                    return entry.values[convert_to_slice(positions)]
        return None

    def add_rows(self, reference: TensorReference, rows: Array, values: Array) -> None:
        """Keep ``values`` in place of the oldest entries, if their ``rows`` are ascending."""
        if not 0 < values.nbytes <= MAX_CACHED_BYTES or (np.diff(rows) <= 0).any():
            return
        with self._lock:
            entries = [_Entry(reference, rows.copy(), values), *self._entries[: _MAX_ENTRY_COUNT - 1]]
            byte_counts = np.cumsum([entry.values.nbytes for entry in entries])
            self._entries = entries[: np.count_nonzero(byte_counts <= MAX_CACHED_BYTES)]
