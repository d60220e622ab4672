"""Carries class means that were measured on an older base over to the features of the newest one."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows
from fedmerge.merge.kernels.transposition import read_contiguous_rows
from fedmerge.merge.parallel import map_row_blocks
from fedmerge.merge.released.algorithms_1_2.class_pooling import ClassMeans

_MAX_SHARED_CLASS_COUNT = 2048
_BLOCK_CLASS_COUNT = 256
MIN_STALE_ERROR = 4.0
_MAX_SHARED_WEIGHT = 10.0  # Beyond this count, the error of an affine map exceeds the sampling noise.


def update_class_means(stale: ClassMeans, newest: ClassMeans, whitening: Array) -> tuple[ClassMeans, float]:
    """Return ``stale`` in the newest features, and the squared error of one such mean after ``whitening``.

    The classes that both hold show how the features have moved. A ridge regression on them, in its kernel
    form, predicts that movement as an affine function of the stale mean. Its leave-one-out error, less the
    sampling noise, lowers the returned counts. ``stale.means`` is overwritten.
    """
    _, stale_rows, newest_rows = np.intersect1d(stale.classes, newest.classes, True, return_indices=True)
    if not stale_rows.size:
        return stale, 0.0
    weights = 1 / (1 / stale.counts[stale_rows] + 1 / newest.counts[newest_rows])
    shared = np.argsort(-weights, kind="stable")[:_MAX_SHARED_CLASS_COUNT]
    stale_rows, newest_rows, weights = stale_rows[shared], newest_rows[shared], weights[shared]
    noise_variances = len(whitening) / weights
    weights = np.minimum(weights, _MAX_SHARED_WEIGHT)

    center = (sum_rows(stale.means) / len(stale.means)).astype(np.float32)
    features = np.empty((len(stale.means), len(whitening) + 1), np.float32)
    transposed_whitening = read_contiguous_rows(whitening.T, slice(None))

    def whiten_rows(rows: slice) -> float:
        features[rows, :-1] = whitened = multiply_matrices(stale.means[rows] - center, transposed_whitening)
        return dot_all(whitened, whitened)

    squared_norm = sum_floats(np.array(map_row_blocks(whiten_rows, stale.means.shape)))
    features[:, -1] = np.sqrt(squared_norm / len(features) + len(whitening))
    shared_features = features[stale_rows].astype(np.float64)
    kernel = multiply_matrices(shared_features, shared_features.T)
    ridges = len(whitening) / weights
    kernel[np.diag_indices(len(kernel))] += ridges
    root = invert_cholesky_factor(kernel, float(ridges.min()))
    movements = newest.means[newest_rows] - stale.means[stale_rows]
    coefficients = multiply_matrices(root.T, multiply_matrices(root, movements))

    residuals = multiply_matrices(coefficients / sum_rows(np.square(root))[:, None], whitening.T)
    excess = dot_rows(residuals, residuals) - noise_variances
    error = max(dot_all(weights, excess) / sum_floats(weights), 0.0)
    basis, coefficients = (
        read_contiguous_rows(features[stale_rows].T, slice(None)),
        coefficients.astype(np.float32),
    )

    def move_rows(rows: slice) -> None:
        multiply_matrices(multiply_matrices(features[rows], basis), coefficients, add_to=stale.means[rows])

    map_row_blocks(move_rows, stale.means.shape)
    return stale._replace(counts=1 / (1 / stale.counts + error / len(whitening))), error


def compute_stale_biases(means: Array, errors: Array, margin_ratio: float) -> Array:
    """Return what to add to each class's bias, for whitened ``means`` (C, M) with squared ``errors`` (C,).

    A class's samples are further from a mean with an error than from an exact one, so it loses them to its
    neighbours. Adding half of the error would offset that, but the error is only an estimate. So the bias
    stops where the boundary comes as close to another class's mean as is usual between nearest neighbours.
    """
    biases = np.zeros(len(means))
    is_stale = errors > MIN_STALE_ERROR
    if not is_stale.any() or np.count_nonzero(~is_stale) < 2:
        return biases
    fresh = means[~is_stale]
    norms = dot_rows(fresh, fresh)

    def compute_distances(rows: Array) -> Array:
        squares = dot_rows(rows, rows)[:, None] + norms - 2 * multiply_matrices(rows, fresh.T)
        distances: Array = np.sqrt(np.maximum(squares, 0))
        return distances

    sample = fresh[:: -(-len(fresh) // _BLOCK_CLASS_COUNT)]
    margin = margin_ratio * np.median(np.partition(compute_distances(sample), 1, axis=1)[:, 1]) / 2
    stale_rows = np.flatnonzero(is_stale)
    for start in range(0, stale_rows.size, _BLOCK_CLASS_COUNT):
        rows = stale_rows[start : start + _BLOCK_CLASS_COUNT]
        nearest = compute_distances(means[rows]).min(axis=1)
        biases[rows] = np.clip(nearest * (nearest / 2 - margin), 0, errors[rows] / 2)
    return biases
