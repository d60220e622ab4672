"""Predicts class means from other vectors per class: a classifier's rows, or the means in older features."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.gaussians import GaussianClasses
from fedmerge.merge.classifier.neighbors import Neighborhoods
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import sample_classes
from fedmerge.merge.classifier.row_operations import map_class_blocks, transform_rows
from fedmerge.merge.classifier.subset import ClassSubset
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector

_TINY = np.finfo(np.float32).tiny


class _RidgeFit(NamedTuple):
    """A regression's float32 ``matrix`` (D, D), and 1 minus the leverage of each fitted class."""

    matrix: Array
    complements: Array


def transport_vectors(
    sources: Array, means: Array, counts: Array, subset: ClassSubset, parameters: ClassifierParameters
) -> Array:
    """Return the prediction of ``means`` (C, D) from ``sources`` (C, D), which are overwritten; all float32.

    The prediction is a shift and a scale, plus a ridge regression of the rest, fitted on the classes with
    positive ``counts`` (C,). Each of those gets its leave-one-out prediction, so its error is like that of
    any other class. Look-alike classes move together, so the others also get their neighbours' residuals.
    """
    if not (
        regression := subset.shared.get_arrays(lambda: _fit_map(sources, means, counts, subset, parameters))
    ):
        return sources
    source_center, matrix, mean_center, fitted_classes, complements = regression
    predictions = transform_rows(
        lambda rows: multiply_matrices(rows - source_center, matrix) + mean_center, sources
    )
    neighborhoods = Neighborhoods(
        predictions, means, np.flatnonzero(counts), parameters.neighbor_count, subset.neighbors
    )
    neighborhoods.add_average(means, predictions)
    neighborhoods.add_average(predictions, predictions, factor=-1)

    _, rows, indices = np.intersect1d(subset.classes, fitted_classes, assume_unique=True, return_indices=True)
    predictions[rows] = means[rows] - (means[rows] - predictions[rows]) / complements[indices, None]
    return predictions


def _fit_map(
    sources: Array, means: Array, counts: Array, subset: ClassSubset, parameters: ClassifierParameters
) -> tuple[Array, ...]:
    """Return a, M and b of the prediction (x - a) M + b, the fitted classes, and 1 minus their leverages.

    Return nothing for fewer than two classes.
    """
    classes, weights = sample_classes(counts, subset, parameters)
    if classes.size < 2:
        return ()
    source_center, mean_center = (
        multiply_matrices(weights[None], rows[classes]) for rows in (sources, means)
    )
    roots = np.sqrt(weights)[:, None]
    design, targets = roots * (sources[classes] - source_center), roots * (means[classes] - mean_center)
    variance = dot_all(design, design) or 1.0
    scale = np.float32(max(dot_all(design, targets), 0) / variance)
    targets -= scale * design

    moment, ridges = multiply_by_transpose(design), parameters.transport_ridges

    def fit_ridge(ridge: float) -> _RidgeFit:
        root = invert_damped_factor(moment, ridge * variance / classes.size)
        whitened = multiply_matrices(design, root.T)
        complements = np.maximum(1 - weights - dot_rows(whitened, whitened), np.finfo(np.float16).eps)
        matrix = multiply_matrices(root.T, multiply_matrices(whitened.T, targets))
        return _RidgeFit(matrix, complements.astype(np.float32))

    def compute_error(fit: _RidgeFit) -> float:
        residuals = (targets - multiply_matrices(design, fit.matrix)) / fit.complements[:, None]
        return dot_all(residuals, residuals)

    has_few_classes = classes.size <= parameters.small_sample_size
    matrix, complements = (
        min(map(fit_ridge, ridges), key=compute_error) if has_few_classes else fit_ridge(ridges[0])
    )
    matrix[np.diag_indices(len(matrix))] += scale
    return source_center, matrix, mean_center, subset.classes[classes], complements


def infer_inherited_errors(
    classes: GaussianClasses,
    neighborhoods: Neighborhoods,
    base_weight: Array,
    base_bias: Array,
    parameters: ClassifierParameters,
) -> Array:
    """Return the errors that the base's bias accounts for, for each of ``neighborhoods.missing_classes``.

    The transport's residuals measure only this round's error. The errors of earlier rounds without samples
    show in the base: its boundary between such a class and a neighbour lies beyond their midpoint.
    """
    means, missing_count = classes.means, neighborhoods.missing_classes.size

    def sum_biases(block: slice) -> Array:
        missing = neighborhoods.missing_classes[block]
        total = np.zeros(missing.size)
        for all_neighbors, all_weights in neighborhoods.columns:
            neighbors, weights = all_neighbors[block], all_weights[block]
            rows, differences = (
                base_weight[missing] - base_weight[neighbors],
                means[missing] - means[neighbors],
            )
            logits = base_bias[missing] - base_bias[neighbors] + multiply_vector(rows, classes.center)
            rows = classes.whitening.whiten_weight(rows)
            slopes = dot_rows(rows, differences)
            logits += dot_rows(rows, means[missing]) - slopes / 2
            biases = logits * np.maximum(slopes, 0) / (dot_rows(rows, rows) + _TINY)
            # The base's boundary lies beyond the neighbour itself if that is a new class.
            total += weights * np.minimum(biases, dot_rows(differences, differences) / 2)
        return total

    biases = map_class_blocks(sum_biases, (missing_count, means.shape[1]), np.empty(missing_count))
    return np.maximum(biases, 0) / parameters.uncertainty_bias


def accumulate_errors(
    classes: GaussianClasses,
    missing: Array,
    inherited: Array,
    added_error: Array | float,
    parameters: ClassifierParameters,
) -> GaussianClasses:
    """Return ``classes`` with the ``inherited`` errors and ``added_error`` added to the classes ``missing``.

    The sum is limited, or a class that is out of season would take its neighbours' samples in the end.
    """
    errors, own = classes.errors.copy(), classes.errors[missing] + added_error
    errors[missing] = np.maximum(np.minimum(inherited + own, parameters.max_absence_count * own), inherited)
    return classes._replace(errors=errors)
