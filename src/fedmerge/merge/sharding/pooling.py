"""The tasks that run where the inputs' class statistics are stored, and the format of their results.

A matrix of ``ClassMeans`` is stored as the ``rows`` with samples, their ``counts``, and bfloat16 ``means``.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.layer import PooledStatistics, group_statistics, pool_statistics
from fedmerge.merge.classifier.neighbors import compute_squared_distances, select_minima
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, InputStatistics, select_classes
from fedmerge.merge.classifier.prediction import FeatureMove
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.averaging import add_scaled_rows

UNFITTED_KEY = "is_unfitted"
"""It replaces the result of each task that prepares the discriminant, if the inputs determine none."""

_COORDINATES_PREFIX = "coordinates/"
_SHIFTS_NAME = "shifts"


def summarize_statistics(layer: LayerSpec, parameters: ClassifierParameters, inputs: AlignedInputs) -> Arrays:
    """Pool a sample of the classes. Return the shared values, and the result of ``select_coordinates``.

    ``holdings`` (groups, C) marks the classes of each group of inputs. ``anchors`` are a few of the first
    group's, and ``anchor_means`` their whitened means.
    """
    if not (groups := group_statistics(inputs, layer, parameters)):
        return {UNFITTED_KEY: np.array(True)}
    holder_counts = np.zeros((len(groups), inputs.plan.spec.class_count), int)
    for counts, group in zip(holder_counts, groups, strict=True):
        for member in group:
            counts[member.statistics.classes] += 1
    measured, size = np.flatnonzero(holder_counts[0]), parameters.large_sample_size
    anchors = sample_evenly(measured, parameters.anchor_count)
    samples = [anchors, sample_evenly(measured, size // 2)]
    samples.append(sample_evenly(np.flatnonzero(holder_counts[0] > 1), size))  # These give the offsets.
    own_count = -(-size // (4 * len(groups[0])))  # The covariance needs a class of every member.
    samples += [sample_evenly(member.statistics.classes, own_count) for member in groups[0]]
    classes, shared = np.unique(np.concatenate(samples)), SharedValues()
    pooled = _pool_classes(inputs, layer, groups, classes, shared, parameters)
    means, move = pooled.means, pooled.move
    coordinates = {"center": means.center, "ages": np.array(means.ages), **means.whitening._asdict()}
    if move is not None:
        coordinates |= {f"move/{name}": array for name, array in move.whitening._asdict().items()}
        coordinates |= {"move/matrix": move.root, "move/center": move.center}
        coordinates["move/is_measured"] = np.array(move.is_measured)
        coordinates["move/unexplained_variance"] = np.array(pooled.unexplained_variance)
    return {
        **shared.arrays,
        **{_COORDINATES_PREFIX + name: array for name, array in coordinates.items()},
        "holdings": holder_counts > 0,
        "anchors": anchors,
        "anchor_means": means.groups[0].means[classes.searchsorted(anchors)],
    }


def _pool_classes(
    inputs: AlignedInputs,
    layer: LayerSpec,
    groups: Sequence[Sequence[InputStatistics]],
    classes: Array,
    shared: SharedValues,
    parameters: ClassifierParameters,
) -> PooledStatistics:
    selected = [[select_classes(member, classes) for member in group] for group in groups]
    return pool_statistics(inputs, layer, selected, classes.size, shared, parameters)


def pool_block(
    layer: LayerSpec, parameters: ClassifierParameters, rows: slice, inputs: AlignedInputs, summary: Arrays
) -> Arrays:
    """Return the matrices of the classes ``rows``, and those of them that are nearest to each anchor."""
    groups, classes = group_statistics(inputs, layer, parameters), np.arange(rows.start, rows.stop)
    pooled = _pool_classes(inputs, layer, groups, classes, SharedValues(summary), parameters)
    counts, means = pooled.means.groups[0]
    distances = compute_squared_distances(summary["anchor_means"], means)
    distances[(counts == 0) | (classes == summary["anchors"][:, None])] = np.inf
    columns, minima = select_minima(distances, parameters.neighbor_count)
    result = {"nearest_classes": classes[columns], "nearest_distances": minima}
    matrices = {str(index): group for index, group in enumerate(pooled.means.groups)}
    for name, matrix in (matrices | ({_SHIFTS_NAME: pooled.move.shifts} if pooled.move else {})).items():
        result |= _encode_matrix(name, matrix, classes)
    return result


def _encode_matrix(name: str, matrix: ClassMeans, classes: Array) -> Arrays:
    rows = np.flatnonzero(matrix.counts)
    means = np.empty((rows.size, matrix.means.shape[1]), NUMPY_DTYPES["BF16"])
    map_class_blocks(lambda block: matrix.means[rows[block]], means.shape, means)
    return {f"{name}/rows": classes[rows], f"{name}/counts": matrix.counts[rows], f"{name}/means": means}


def gather_means(row_indices: Array, blocks: Sequence[Arrays]) -> Arrays:
    """Return a subset's matrices from the results of ``pool_block``.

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


def select_coordinates(summary: Arrays) -> Arrays:
    """Return the part of the result of ``summarize_statistics`` that the two functions below need."""
    return {name: array for name, array in summary.items() if name.startswith(_COORDINATES_PREFIX)}


def decode_whitening(coordinates: Arrays, prefix: str = "") -> Whitening:
    return Whitening(*(coordinates[_COORDINATES_PREFIX + prefix + name] for name in Whitening._fields))


def decode_statistics(coordinates: Arrays, gathered: Arrays, row_count: int) -> PooledStatistics:
    """``gathered`` is the result of ``gather_means`` for a subset of ``row_count`` classes."""

    def get_array(name: str) -> Array:
        return coordinates[_COORDINATES_PREFIX + name]

    def decode_matrix(name: str) -> ClassMeans:
        rows, means = gathered[f"{name}/rows"], gathered[f"{name}/means"]
        matrix = ClassMeans(np.zeros(row_count), np.zeros((row_count, means.shape[1]), np.float32))
        matrix.counts[rows] = gathered[f"{name}/counts"]
        add_scaled_rows(means, np.ones(rows.size), matrix.means, rows)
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
