"""One-pass sums of a classifier's input by class, and its second moments."""

import numpy as np
from scipy import sparse

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array

# With fewer rows, a product costs less than adding it to the (D, D) sum.
_BUFFERED_ROW_COUNT = 1024


def validate_labels(labels: Array, row_count: int, class_count: int) -> None:
    if labels.shape != (row_count,) or labels.min() < 0 or labels.max() >= class_count:
        raise InvalidInputError(
            "invalid_labels", f"labels must hold one class index from 0 to {class_count - 1} per sample"
        )


class ClassMoments:
    """Accumulates rows [N, W] less ``origin`` [W], without which the moments would cancel in float32.

    ``square_sums`` [W] and ``products`` [``product_row_count``, W], the leading rows of Σ x xᵀ, are
    complete after ``flush_rows``.
    """

    def __init__(self, class_count: int, origin: Array, product_row_count: int) -> None:
        self.counts = np.zeros(class_count, np.int64)
        # A class gets the next free row with its first sample, so the pages of the other rows are never
        # touched. Scattered rows would touch every huge page. Row 0 is the sum of a class without samples.
        self._sums = np.zeros((class_count + 1, origin.size), np.float32)
        self._sum_rows = np.zeros(class_count, np.int64)
        self.square_sums = np.zeros(origin.size)
        self.products = np.zeros((product_row_count, origin.size))
        self._origin = origin
        self._buffer: list[Array] = []

    @property
    def degrees_of_freedom(self) -> int:
        return int(self.counts.sum() - np.count_nonzero(self.counts))

    def add_samples(self, rows: Array, labels: Array) -> None:
        validate_labels(labels, len(rows), len(self.counts))
        rows = rows - self._origin
        classes, indices, counts = np.unique(labels, return_inverse=True, return_counts=True)
        indicator = sparse.csr_array((np.ones(len(rows), np.float32), (indices, np.arange(len(rows)))))
        new_classes = classes[self.counts[classes] == 0]
        self._sum_rows[new_classes] = np.count_nonzero(self.counts) + 1 + np.arange(len(new_classes))
        self._sums[self._sum_rows[classes]] += indicator @ rows
        self.counts[classes] += counts
        self._buffer.append(rows)
        if sum(map(len, self._buffer)) >= _BUFFERED_ROW_COUNT:
            self.flush_rows()

    def get_sums(self, classes: Array) -> Array:
        """Return a float32 copy [K, W] of the sums of ``classes``, which are indices or a mask."""
        sums: Array = self._sums[self._sum_rows[classes]]
        return sums

    def flush_rows(self) -> None:
        if self._buffer:
            rows, self._buffer = np.concatenate(self._buffer), []
            self.square_sums += np.einsum("ij,ij->j", rows, rows)
            self.products += rows[:, : len(self.products)].T @ rows

    def compute_within_class_scatter(self) -> Array:
        """Return Σ (x - class mean)(x - class mean)ᵀ of the leading ``product_row_count`` columns."""
        size, classes = len(self.products), np.flatnonzero(self.counts)
        sums = self._sums[self._sum_rows[classes], :size] / np.sqrt(self.counts[classes, None])
        scatter: Array = self.products[:, :size] - sums.T @ sums
        return scatter
