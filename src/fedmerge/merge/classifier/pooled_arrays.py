"""``PooledStatistics`` as the result of a task.

Its *coordinates* are the arrays without a class axis. A matrix of ``ClassMeans`` is stored as the ``rows``
with samples, their ``counts`` and their ``means``.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.entries import DtypeName
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.layer import PooledStatistics
from fedmerge.merge.classifier.pooling import ClassMeans
from fedmerge.merge.classifier.prediction import FeatureMove
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.graph import Arrays
from fedmerge.merge.parallel import map_row_blocks

UNFITTED_KEY = "is_unfitted"
"""It replaces the result of each task that prepares the discriminant, if the inputs determine none."""

_COORDINATES_PREFIX = "coordinates/"
_SHIFTS_NAME = "shifts"


def encode_coordinates(pooled: PooledStatistics) -> Arrays:
    means, move = pooled.means, pooled.move
    coordinates = {"center": means.center, "ages": np.array(means.ages), **means.whitening._asdict()}
    if move is not None:
        coordinates |= {f"move/{name}": array for name, array in move.whitening._asdict().items()}
        coordinates |= {"move/matrix": move.root, "move/center": move.center}
        coordinates["move/is_measured"] = np.array(move.is_measured)
        coordinates["move/unexplained_variance"] = np.array(pooled.unexplained_variance)
    return {_COORDINATES_PREFIX + name: array for name, array in coordinates.items()}


def encode_matrices(pooled: PooledStatistics, classes: Array, dtype: DtypeName) -> Arrays:
    """``classes`` has the number under which each row is stored."""

    def encode_matrix(name: str, matrix: ClassMeans) -> Arrays:
        rows = np.flatnonzero(matrix.counts)
        means = np.empty((rows.size, matrix.means.shape[1]), NUMPY_DTYPES[dtype])
        map_class_blocks(lambda block: matrix.means[rows[block]], means.shape, means)
        return {f"{name}/rows": classes[rows], f"{name}/counts": matrix.counts[rows], f"{name}/means": means}

    result = encode_matrix(_SHIFTS_NAME, pooled.move.shifts) if pooled.move else {}
    for index, group in enumerate(pooled.means.groups):
        result |= encode_matrix(str(index), group)
    return result


def gather_means(row_indices: Array, blocks: Sequence[Arrays]) -> Arrays:
    """Return a subset's matrices from several results of ``encode_matrices``.

    ``row_indices`` (C,) has the subset's row of each class, or -1.
    """
    result = {}
    for name in (key.removesuffix("/rows") for key in blocks[0] if key.endswith("/rows")):
        selections = [np.flatnonzero(row_indices[block[f"{name}/rows"]] >= 0) for block in blocks]
        for key in (f"{name}/rows", f"{name}/counts", f"{name}/means"):
            parts = (block[key].take(rows, 0) for block, rows in zip(blocks, selections, strict=True))
            result[key] = np.concatenate(list(parts))
        result[f"{name}/rows"] = row_indices[result[f"{name}/rows"]]
    return result


def select_coordinates(result: Arrays) -> Arrays:
    return {name: array for name, array in result.items() if name.startswith(_COORDINATES_PREFIX)}


def decode_whitening(coordinates: Arrays, prefix: str = "") -> Whitening:
    return Whitening(*(coordinates[_COORDINATES_PREFIX + prefix + name] for name in Whitening._fields))


def decode_center(coordinates: Arrays) -> Array:
    return coordinates[_COORDINATES_PREFIX + "center"]


def decode_statistics(coordinates: Arrays, gathered: Arrays, row_count: int) -> PooledStatistics:
    """``gathered`` has the matrices of ``row_count`` classes. The move estimates no errors."""

    def get_array(name: str) -> Array:
        return coordinates[_COORDINATES_PREFIX + name]

    def decode_matrix(name: str) -> ClassMeans:
        rows, means = gathered[f"{name}/rows"], gathered[f"{name}/means"]
        matrix = ClassMeans(np.zeros(row_count), np.zeros((row_count, means.shape[1]), np.float32))
        matrix.counts[rows] = gathered[f"{name}/counts"]

        def copy_rows(block: slice) -> None:
            matrix.means[rows[block]] = means[block].astype(np.float32, copy=False)

        map_row_blocks(copy_rows, means.shape)
        return matrix

    ages = get_array("ages").tolist()
    groups = [decode_matrix(str(index)) for index in range(len(ages))]
    means = WhitenedMeans(decode_whitening(coordinates), get_array("center"), groups, ages)
    if f"{_SHIFTS_NAME}/rows" not in gathered:
        return PooledStatistics(means, None, 0.0)
    move = FeatureMove(
        get_array("move/matrix"),
        get_array("move/center"),
        decode_whitening(coordinates, "move/"),
        decode_matrix(_SHIFTS_NAME),
        bool(get_array("move/is_measured")),
    )
    return PooledStatistics(means, move, float(get_array("move/unexplained_variance")))
