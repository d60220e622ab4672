"""Distances between class means."""

import math
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.merge.classifier.row_operations import compute_squared_norms, map_class_blocks
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.kernels.averaging import add_scaled_rows
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, sum_rows
from fedmerge.merge.parallel import list_row_blocks, map_in_parallel, map_row_blocks

_MAX_EXACT_CLASS_COUNT, _MAX_EXACT_CANDIDATE_COUNT = 4096, 16384
_EXACT_BLOCK_SIZE = 1024
_CELL_COUNT_FACTOR = 2
"""The number of cells is this multiple of the square root of the number of candidates."""
_CELLS_PER_CLASS, _CELLS_PER_CANDIDATE = 8, 4


def compute_squared_distances(left: Array, right: Array, right_norms: Array | None = None) -> Array:
    """Return float32 (M, N) for the rows of ``left`` (M, D) and ``right`` (N, D).

    ``right_norms`` (N,) replaces the squared norms of the latter.
    """
    distances = multiply_matrices(-2 * left, right.T)
    distances += dot_rows(left, left).astype(np.float32)[:, None]
    distances += (dot_rows(right, right) if right_norms is None else right_norms).astype(np.float32)
    return distances.clip(min=0, out=distances)


def find_neighbors(means: Array, classes: Array, candidates: Array, count: int) -> Array:
    """Return the nearest other ``candidates`` of ``classes``, as (classes, min(count, candidates - 1)).

    With many of both, the search is approximate; see journal/design/neighbor-search.md.
    """
    count = max(min(count, candidates.size - 1), 0)
    if not (count and classes.size):
        return np.empty((classes.size, count), np.int64)
    if classes.size <= _MAX_EXACT_CLASS_COUNT or candidates.size <= _MAX_EXACT_CANDIDATE_COUNT:
        return _search_exactly(means, classes, candidates, count)
    neighbors, is_complete = _search_cells(means, classes, candidates, count)
    if not is_complete.all():
        neighbors[~is_complete] = _search_exactly(means, classes[~is_complete], candidates, count)
    return neighbors


def select_minima(values: Array, count: int) -> tuple[Array, Array]:
    """Return the columns and the values (M, ``count``) of each row's minima. ``values`` is overwritten."""
    rows, shape = np.arange(len(values)), (len(values), count)
    columns, minima = np.empty(shape, np.int64), np.empty(shape, np.float32)
    for rank in range(count):
        columns[:, rank] = values.argmin(axis=1)
        minima[:, rank] = values[rows, columns[:, rank]]
        values[rows, columns[:, rank]] = np.inf
    return columns, minima


def _search_exactly(means: Array, classes: Array, candidates: Array, count: int) -> Array:
    """Of equally distant candidates, the first is the nearest."""

    def search_block(rows: Array, queries: Array, columns: Array) -> tuple[Array, Array]:
        distances = compute_squared_distances(queries, means[columns])
        distances[rows[:, None] == columns] = np.inf
        indices, minima = select_minima(distances, count)
        return columns[indices], minima

    column_blocks = np.split(candidates, range(_EXACT_BLOCK_SIZE, candidates.size, _EXACT_BLOCK_SIZE))
    neighbors = []
    for rows in np.split(classes, range(_EXACT_BLOCK_SIZE, classes.size, _EXACT_BLOCK_SIZE)):
        search = partial(search_block, rows, means[rows])
        results = map_in_parallel(search, column_blocks, _EXACT_BLOCK_SIZE * means.shape[1])
        found, distances = map(np.hstack, zip(*results, strict=True))
        neighbors.append(np.take_along_axis(found, select_minima(distances, count)[0], 1))
    return np.concatenate(neighbors)


def _assign_cells(means: Array, classes: Array, pivots: Array, count: int) -> list[Array]:
    """Put each of ``classes`` in the cells of the ``count`` unit ``pivots`` with the largest cosines.

    Return each cell's ascending entries: an index into ``classes`` times ``count``, plus the cell's rank.
    """

    def select_cells(block: slice) -> Array:
        return select_minima(multiply_matrices(-means[classes[block]], pivots.T), count)[0]

    cells = np.concatenate(map_row_blocks(select_cells, (classes.size, max(pivots.shape)))).ravel()
    entries = np.argsort(cells, kind="stable")
    return np.split(entries, cells[entries].searchsorted(np.arange(1, len(pivots))))


def _search_cells(means: Array, classes: Array, candidates: Array, count: int) -> tuple[Array, Array]:
    """Return the nearest ``candidates`` that share a cell, and a mask of the ``classes`` with ``count``."""
    pivots = normalize_rows(
        means[sample_evenly(candidates, _CELL_COUNT_FACTOR * math.isqrt(candidates.size))]
    )
    class_cells = _assign_cells(means, classes, pivots, _CELLS_PER_CLASS)
    candidate_cells = _assign_cells(means, candidates, pivots, _CELLS_PER_CANDIDATE)
    squared_norms, shape = compute_squared_norms(means), (classes.size * _CELLS_PER_CLASS, count)
    found, distances = np.zeros(shape, np.int64), np.full(shape, np.inf, np.float32)

    def search_cell(cell: int) -> None:
        if not (members := candidates[candidate_cells[cell] // _CELLS_PER_CANDIDATE]).size:
            return
        member_means = means[members]
        for block in list_row_blocks(class_cells[cell].size, members.size, size_multiple=4):
            entries = class_cells[cell][block]
            rows = classes[entries // _CELLS_PER_CLASS]
            values = compute_squared_distances(means[rows], member_means, squared_norms[members])
            values[rows[:, None] == members] = np.inf
            columns, distances[entries] = select_minima(values, count)
            found[entries] = members[columns]

    map_in_parallel(search_cell, range(len(pivots)), means.size)
    found, distances = found.reshape(classes.size, -1), distances.reshape(classes.size, -1)
    neighbors, is_complete = np.empty((classes.size, count), np.int64), np.ones(classes.size, bool)
    for rank in range(count):
        columns, minima = select_minima(distances, 1)
        neighbors[:, rank] = np.take_along_axis(found, columns, 1)[:, 0]
        is_complete &= np.isfinite(minima[:, 0])
        distances[found == neighbors[:, rank, None]] = np.inf  # Several cells can hold one neighbour.
    return neighbors, is_complete


class Neighborhoods:
    """For each class without samples, the ``measured`` classes with the nearest ``estimates``.

    Weights are in proportion to 1 / distance⁴ to the neighbours' ``means``. The origin takes a part too:
    almost all for a class that was never described. Each of ``columns`` holds one neighbour and its weight
    for each of ``missing_classes``. ``known`` is ``ClassSubset.neighbors``.
    """

    def __init__(
        self, estimates: Array, means: Array, measured: Array, count: int, known: Array | None
    ) -> None:
        self.missing_classes = missing = np.setdiff1d(np.arange(len(means)), measured)
        if known is None:
            neighbors = find_neighbors(estimates, missing, measured, count)
        else:
            is_unknown = ~np.isin(known[missing], measured).all(axis=1)
            found = find_neighbors(estimates, missing[is_unknown], measured, count)
            neighbors = known[missing, : found.shape[1]]
            neighbors[is_unknown] = found

        def compute_distances(block: slice) -> Array:
            rows = estimates[self.missing_classes[block]]
            differences = (rows - means[column] for column in neighbors[block].T)
            return np.column_stack([*(dot_rows(item, item) for item in differences), dot_rows(rows, rows)])

        distances = np.empty((neighbors.shape[1] + 1, len(neighbors)))
        map_class_blocks(compute_distances, (len(neighbors), means.shape[1]), distances.T)
        weights = 1 / np.square(distances + np.finfo(np.float32).tiny)
        self.columns = list(zip(neighbors.T, weights[:-1] / sum_rows(weights), strict=True))

    def add_average(self, source: Array, target: Array, factor: float = 1.0) -> None:
        """Add ``factor`` times the neighbours' mean row of ``source`` to each missing row of ``target``."""

        def add_block(block: slice) -> None:  # No neighbour is missing, so ``source`` may be ``target``.
            for neighbors, weights in self.columns:
                scales = factor * weights[block]
                add_scaled_rows(source, scales, target, self.missing_classes[block], neighbors[block])

        map_row_blocks(add_block, (self.missing_classes.size, source.shape[1]))
