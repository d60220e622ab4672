"""Distances between class means."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, sum_rows
from fedmerge.merge.parallel import map_row_blocks


def compute_squared_distances(left: Array, right: Array, right_norms: Array | None = None) -> Array:
    """Return float32 (M, N) for the rows of ``left`` (M, D) and ``right`` (N, D).

    ``right_norms`` (N,) replaces the squared norms of the latter.
    """
    distances = multiply_matrices(-2 * left, right.T)
    distances += dot_rows(left, left).astype(np.float32)[:, None]
    distances += (dot_rows(right, right) if right_norms is None else right_norms).astype(np.float32)
    return distances.clip(min=0, out=distances)


def find_neighbors(means: Array, classes: Array, candidates: Array, count: int) -> Array:
    """Return the nearest other ``candidates`` of ``classes``, as (classes, min(count, candidates - 1))."""
    squared_norms = np.full(len(means), np.inf)
    squared_norms[candidates] = dot_rows(means, means)[candidates]
    shape = (classes.size, min(count, candidates.size - 1))
    neighbors = np.empty(shape, np.int64)

    def search_rows(block: slice) -> None:
        distances = compute_squared_distances(means[classes[block]], means, squared_norms)
        rows, columns = np.arange(len(distances)), classes[block]
        for rank in range(shape[1]):
            distances[rows, columns] = np.inf
            neighbors[block, rank] = columns = distances.argmin(axis=1)

    map_row_blocks(search_rows, (classes.size, len(means)))
    return neighbors


class Neighborhoods:
    """For each class without samples, the ``measured`` classes with the nearest ``estimates``.

    Weights are in proportion to 1 / distance⁴ to the neighbours' ``means``. The origin takes a part too:
    almost all for a class that was never described. Each of ``columns`` holds one neighbour and its weight
    for each of ``missing_classes``.
    """

    def __init__(self, estimates: Array, means: Array, measured: Array, count: int) -> None:
        self.missing_classes = np.setdiff1d(np.arange(len(means)), measured)
        neighbors = find_neighbors(estimates, self.missing_classes, measured, count)
        rows = estimates[self.missing_classes]
        differences = (rows - means[column] for column in neighbors.T)
        distances = np.array([*(dot_rows(item, item) for item in differences), dot_rows(rows, rows)])
        weights = 1 / np.square(distances + np.finfo(np.float32).tiny)
        self.columns = list(zip(neighbors.T, weights[:-1] / sum_rows(weights), strict=True))

    def add_average(self, source: Array, target: Array, factor: float = 1.0) -> None:
        """Add ``factor`` times the neighbours' mean row of ``source`` to each missing row of ``target``."""
        for neighbors, weights in self.columns:
            add_scaled_rows(source, factor * weights, target, self.missing_classes, neighbors)
