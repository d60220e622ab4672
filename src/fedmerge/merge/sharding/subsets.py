"""Chooses the classes of the sample and of each block, with the neighbours that their formulas need."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.blocks import MAX_NEIGHBOR_RATIO
from fedmerge.merge.classifier.estimation import compute_decoding_matrix
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.layer import compute_effective_rows
from fedmerge.merge.classifier.neighbors import find_neighbors, select_minima
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooled_arrays import decode_whitening
from fedmerge.merge.classifier.row_operations import compute_squared_norms, map_class_blocks
from fedmerge.merge.classifier.subset import ClassSubset, sample_evenly
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import sum_floats, sum_rows

_SKETCH_DAMPING = 0.001
_MIN_RELATIVE_SQUARED_NORM = 0.001
"""A shorter centred row is the mean row, with which every new class starts. It identifies no neighbour."""


class Selection(NamedTuple):
    """The fields of a ``ClassSubset`` that a task's result holds."""

    classes: Array
    weights: Array
    is_anchor: Array


def search_catalog(
    layer: LayerSpec, parameters: ClassifierParameters, inputs: AlignedInputs, summary: Arrays
) -> Arrays:
    """Find neighbours by the means that the base's rows encode. -1 stands for none.

    ``neighbors`` has the nearest classes of the first group of inputs, for each of the ascending ``queries``,
    which that group lacks. ``competitors`` are the nearest classes of each anchor, with and without samples.
    """
    sketch = _sketch_base(inputs, str(layer.weight), decode_whitening(summary), parameters)
    squared_norms, count = compute_squared_norms(sketch), parameters.neighbor_count
    is_encoded = squared_norms > _MIN_RELATIVE_SQUARED_NORM * sum_floats(squared_norms) / len(sketch)
    is_current, is_missing = summary["holdings"][0], np.asarray(~summary["holdings"].any(axis=0))

    def search_classes(classes: Array, is_candidate: Array) -> Array:
        found = find_neighbors(sketch, classes, np.flatnonzero(is_candidate & is_encoded), count)
        return np.pad(found, ((0, 0), (0, count - found.shape[1])), constant_values=-1).astype(np.int32)

    queries = np.flatnonzero(~is_current & is_encoded)
    anchors = summary["anchors"]
    return {
        "queries": queries.astype(np.int32),
        "neighbors": search_classes(queries, is_current),
        "competitors": np.hstack([search_classes(anchors, mask) for mask in (~is_missing, is_missing)]),
    }


def _sketch_base(
    inputs: AlignedInputs, name: str, whitening: Whitening, parameters: ClassifierParameters
) -> Array:
    """Return the centred, decoded rows as float32 (C, S), in an orthonormal basis of S of them."""

    def read_rows(rows: slice | Array) -> Array:
        stored = inputs.read_stored_rows(BASE_INDEX, name, rows)
        return compute_effective_rows(inputs, stored.astype(np.float32, copy=False))

    shape, decoder = inputs.get_tensor_spec(name).shape, compute_decoding_matrix(whitening, parameters)
    sample = read_rows(sample_evenly(np.arange(shape[0]), parameters.sketch_size))
    origin = (sum_rows(sample) / len(sample)).astype(np.float32)
    decoded = multiply_matrices(sample - origin, decoder).T
    basis = Whitening.from_covariance(multiply_by_transpose(decoded), _SKETCH_DAMPING).whiten_features(
        decoded
    )
    projection, sketch = multiply_matrices(decoder, basis), np.empty((shape[0], len(sample)), np.float32)
    map_class_blocks(lambda rows: multiply_matrices(read_rows(rows) - origin, projection), shape, sketch)
    sketch -= (sum_rows(sketch) / len(sketch)).astype(np.float32)
    return sketch


def _list_neighbors(search: Arrays, classes: Array, count: int | None = None) -> Array:
    """Return the ``count`` nearest neighbours of each of ``classes`` that are not among them, ascending."""
    neighbors = search["neighbors"][np.isin(search["queries"], classes), :count]
    return np.setdiff1d(neighbors, np.append(classes, -1))


def select_sample(
    parameters: ClassifierParameters, search: Arrays, summary: Arrays, blocks: Sequence[Arrays]
) -> Selection:
    """``blocks`` are the results of ``pool_block``, whose neighbours do not need a trained base."""
    candidates, distances = (
        np.hstack([block[name] for block in blocks]) for name in ("nearest_classes", "nearest_distances")
    )
    nearest = np.take_along_axis(candidates, select_minima(distances, parameters.neighbor_count)[0], 1)
    complete = np.setdiff1d(np.concatenate([summary["anchors"], search["competitors"], nearest], None), -1)

    holdings, size = summary["holdings"], parameters.large_sample_size
    measured, missing = np.flatnonzero(holdings.any(axis=0)), np.flatnonzero(~holdings.any(axis=0))
    # A late group's means are mapped by a regression on the classes that it shares with the first group.
    samples = [
        sample_evenly(np.flatnonzero(row & holdings[0]), size // len(holdings)) for row in holdings[1:]
    ]
    measured_sample = np.unique(np.concatenate([sample_evenly(measured, size // len(holdings)), *samples]))
    missing_count = -(-missing.size * measured_sample.size // measured.size)
    weights = np.zeros(holdings.shape[1])
    weights[measured_sample] = measured.size / measured_sample.size
    if missing.size:
        missing_sample = sample_evenly(missing, min(missing_count, size))
        weights[missing_sample] = missing.size / missing_sample.size
    classes = np.unique(
        np.concatenate([np.flatnonzero(weights), complete, _list_neighbors(search, complete)])
    )
    return Selection(classes, weights[classes], np.isin(classes, summary["anchors"]))


def select_block(rows: slice, search: Arrays) -> Selection:
    """A block computes no statistics, so it has neither weights nor anchors."""
    own = np.arange(rows.start, rows.stop)
    # If nearly all classes of a block lack samples, they share fewer neighbours, which bounds its memory.
    candidates = (_list_neighbors(search, own, count) for count in range(search["neighbors"].shape[1], 0, -1))
    classes = np.append(own, next(item for item in candidates if item.size <= MAX_NEIGHBOR_RATIO * own.size))
    return Selection(classes, np.zeros(classes.size), np.zeros(classes.size, bool))


def index_classes(classes: Array, class_count: int) -> Array:
    """Return each class's index in ``classes``, or -1. The further last entry maps -1 to itself."""
    indices = np.full(class_count + 1, -1)
    indices[classes] = np.arange(classes.size)
    return indices


def create_subset(selection: Selection, search: Arrays, class_count: int, output_count: int) -> ClassSubset:
    indices = index_classes(selection.classes, class_count)
    neighbors, rows = (
        np.full((selection.classes.size, search["neighbors"].shape[1]), -1),
        indices[search["queries"]],
    )
    rows, first = np.unique(rows, return_index=True)  # A new class has several rows of rivals.
    neighbors[rows[rows >= 0]] = indices[search["neighbors"][first[rows >= 0]]]
    return ClassSubset(*selection, neighbors, output_count)
