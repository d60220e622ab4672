"""Estimates every class's mean in the base's features, also of classes that no input describes."""

import math
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.boundaries import fit_boundaries
from fedmerge.merge.classifier.damping import estimate_damping
from fedmerge.merge.classifier.gaussians import MIN_RELATIVE_VARIANCE, GaussianClasses, Head, Whitening
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import ClassMeans, round_counts, sample_classes
from fedmerge.merge.classifier.row_operations import compute_squared_norms, map_class_blocks
from fedmerge.merge.classifier.subset import ClassSubset
from fedmerge.merge.classifier.transport import transport_vectors
from fedmerge.merge.classifier.whitened_means import WhitenedMeans
from fedmerge.merge.kernels.cholesky import invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.parallel import iterate_in_parallel, map_row_blocks

_EPSILON = float(np.finfo(np.float32).eps)
_MIN_RELATIVE_SQUARED_NORM = 0.2
_FULL_BIAS_COVERAGE = 0.5
MIN_SHARED_CLASS_COUNT = 8
"""Fewer shared classes determine neither the map from older features nor its error. A late mean then
describes only a class that the base's rows do not encode, or a shared one."""


def estimate_classes(
    whitened: WhitenedMeans,
    base: Head,
    is_learned: Array,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> tuple[GaussianClasses, float]:
    """Return the classes, and the reliability in [0, 1] of the means that no input describes.

    The rows of a discriminant encode the class means, so the ``base`` gives a prior for each class with
    ``is_learned``. The inputs' samples then correct it, as far as their number allows. Any other class
    without samples gets the mean 0. The groups of ``whitened`` are overwritten.
    """
    whitening, center, (pooled, *late_groups), ages = whitened
    for late, age in zip(late_groups, ages[1:], strict=True):
        shared_count = subset.shared.get_float(partial(subset.count_classes, pooled.counts * late.counts > 0))
        if age and shared_count < MIN_SHARED_CLASS_COUNT:
            late.counts[(pooled.counts == 0) & is_learned] = 0
        add_late_means(pooled, late, subset, parameters)
    errors, fitted_counts = shrink_means(pooled, subset, parameters), pooled.counts * is_learned
    fitted_count, learned_count = subset.shared.get_floats(
        lambda: [subset.select_representatives(mask).sum() for mask in (fitted_counts > 0, is_learned)]
    )
    means, reliability = pooled.means, 0.0
    if fitted_count >= 2:
        rows = multiply_matrices(base[0], compute_decoding_matrix(whitening, parameters))
        means = transport_vectors(rows, pooled.means, fitted_counts, subset, parameters)
        error = correct_prior(means, pooled, fitted_counts, errors, True, subset, parameters)
        low, high = parameters.transport_error_limits
        reliability = min(max((high - error) / (high - low), 0), 1)
        reliability *= min((fitted_count - 2) / parameters.reliable_class_count, 1)
    elif learned_count >= 2:
        rows, bias = whitening.whiten_weight(base[0]), base[1] + multiply_vector(base[0], center)
        means = rescale_rows(rows, bias, pooled, is_learned, subset, parameters)
    unlearned = np.flatnonzero(~is_learned & (pooled.counts == 0))
    means[unlearned] = 0
    measured = np.flatnonzero(pooled.counts)
    return GaussianClasses(whitening, center, means, errors, measured, subset, unlearned), reliability


def estimate_first_classes(
    whitened: WhitenedMeans, weight: Array, bias: Array, subset: ClassSubset, parameters: ClassifierParameters
) -> GaussianClasses:
    """``weight`` and ``bias`` are the inputs' mean head, which has learned only the classes with samples."""
    return estimate_classes(whitened, (weight, bias), whitened.groups[0].counts > 0, subset, parameters)[0]


def compute_decoding_matrix(whitening: Whitening, parameters: ClassifierParameters) -> Array:
    """Return the map (D, D) from a version's rows to multiples of the whitened means that they encode.

    That version's covariance was damped twice: in its base's features, and in its own. Ignoring the second
    damping would shrink the directions of low variance in every round in which a class has no samples.
    """
    root, damping = whitening.root, np.float32(estimate_damping(whitening, parameters))
    return np.asarray(root + damping * whitening.inverse_root).T


def add_late_means(
    pooled: ClassMeans, late: ClassMeans, subset: ClassSubset, parameters: ClassifierParameters
) -> None:
    """Add means from older features to ``pooled``. The error of their transport lowers their counts."""
    shared = np.flatnonzero(pooled.counts * late.counts)
    shared_counts = np.zeros(len(late.counts))
    shared_counts[shared] = 1 / (1 / pooled.counts[shared] + 1 / late.counts[shared])
    means = transport_vectors(late.means, pooled.means, shared_counts, subset, parameters)

    def measure_error() -> float:
        residuals = means[shared] - pooled.means[shared]
        # Sampling noise alone would add 1 for each shared class to this sum.
        excess = dot_all(shared_counts[shared], dot_rows(residuals, residuals)) / means.shape[1] - shared.size
        return max(excess, 0) / (sum_floats(shared_counts) or 1)

    error = subset.shared.get_float(measure_error)
    classes = np.flatnonzero(late.counts)
    counts = 1 / (1 / late.counts[classes] + error)
    pooled.counts[classes] += counts
    fractions = (counts / pooled.counts[classes]).astype(np.float32)
    pooled.means[classes] += fractions[:, None] * (means[classes] - pooled.means[classes])


def shrink_means(pooled: ClassMeans, subset: ClassSubset, parameters: ClassifierParameters) -> Array:
    """Replace each mean z of n samples by z B (B + I / n)⁻¹, and return the expected squared errors (C,).

    B is the covariance between classes. This removes the noise in directions in which classes do not differ.
    """
    classes, means = np.flatnonzero(pooled.counts), pooled.means
    sample, weights = sample_classes(pooled.counts, subset, parameters)
    between = subset.shared.get_array(
        lambda: multiply_by_transpose(np.sqrt(weights)[:, None] * means[sample])
    )
    min_variance = MIN_RELATIVE_VARIANCE * sum_floats(between.diagonal())
    variances = np.maximum(1 / round_counts(pooled.counts[classes]), min_variance)

    def shrink_rows(indices: Array, matrix: Array, rows: slice) -> None:
        means[indices[rows]] = multiply_matrices(means[indices[rows]], matrix)

    def compute_shrinkage(variance: float) -> Array:
        root = invert_damped_factor(between, variance)
        matrix = np.eye(len(root), dtype=np.float32)
        matrix -= np.float32(variance) * multiply_by_transpose(root, is_triangular=True)
        return matrix

    errors, levels = np.zeros(len(means)), np.unique(variances).tolist()
    for variance, matrix in zip(
        levels, iterate_in_parallel(compute_shrinkage, levels, between.size), strict=True
    ):
        indices = classes[variances == variance]
        errors[indices] = variance * max(sum_floats(matrix.diagonal()), 0)
        map_row_blocks(partial(shrink_rows, indices, matrix), (indices.size, len(matrix)))
    return errors


def _compute_mean_row(rows: Array) -> Array:
    return (sum_rows(rows) / len(rows)).astype(np.float32)


def find_encoded_classes(rows: Array, subset: ClassSubset | None = None) -> Array:
    """Return a mask (C,) without the new classes, whose whitened ``rows`` are near the mean row."""
    subset = subset or ClassSubset.from_catalog(len(rows))
    center = subset.shared.get_array(lambda: _compute_mean_row(subset.select_representatives(rows)))
    squared_norms = map_class_blocks(
        lambda block: compute_squared_norms(rows[block] - center), rows.shape, np.empty(len(rows))
    )
    sample = subset.select_representatives(squared_norms)
    minimum = subset.shared.get_float(lambda: _MIN_RELATIVE_SQUARED_NORM * sum_floats(sample) / len(sample))
    return squared_norms >= minimum


def rescale_rows(
    rows: Array,
    biases: Array,
    pooled: ClassMeans,
    is_encoded: Array,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> Array:
    """Return the means (C, D) if too few measured classes have ``rows`` to fit a regression on.

    The encoded classes get the centre and the variance of the measured ones. A few measured classes give
    both poorly, so the boundaries between the others correct them.
    """
    shared, is_measured = subset.shared, pooled.counts > 0
    means: Array = rows - shared.get_array(lambda: _compute_mean_row(subset.select_representatives(rows)))
    measured = pooled.means[is_measured]

    def compute_scale() -> float:
        row_variance = dot_all(means, means) / np.count_nonzero(is_encoded)
        return math.sqrt(dot_all(measured, measured) / (len(measured) - 1) / row_variance)

    means *= np.float32(shared.get_float(compute_scale))
    classes = subset.select_sample(np.flatnonzero(is_encoded & ~is_measured), parameters.large_sample_size)
    if fit := shared.get_arrays(
        lambda: fit_boundaries(means, rows, biases, classes) if classes.size > 1 else ()
    ):
        center, scale, shift = fit
        means += scale * (means - center) + shift
    means[is_measured] = measured
    return means


def correct_prior(
    means: Array,
    pooled: ClassMeans,
    fitted_counts: Array,
    errors: Array,
    is_trained: bool,
    subset: ClassSubset,
    parameters: ClassifierParameters,
) -> float:
    """Average the prior ``means`` with ``pooled`` by their inverse errors, in place. Complete ``errors``.

    A prior's error is the mean squared difference of the two, or more where the class's own difference
    exceeds it, as for a new product. Priors that explain none of the variance between classes get no weight.
    The base may have been fitted to the same samples, so the average keeps the error of the measured mean.
    ``fitted_counts`` (C,) weights the classes in the mean squared difference and in the variances.
    Return the priors' error, less that of the measured means, as a fraction of the variance between classes.
    """
    sample, weights = sample_classes(fitted_counts, subset, parameters)

    def compute_variance(rows: Array) -> float:
        return subset.shared.get_float(
            lambda: dot_all(weights.astype(np.float64), compute_squared_norms(rows[sample]))
        )

    variance = compute_variance(pooled.means) + _EPSILON
    differences = map_class_blocks(lambda rows: pooled.means[rows] - means[rows], means.shape, pooled.means)
    is_measured, squared_differences = pooled.counts > 0, compute_squared_norms(differences)
    prior_error = compute_variance(differences)
    prior_errors = np.maximum(squared_differences - errors, prior_error) + _EPSILON
    fractions = is_measured * prior_errors / (prior_errors + errors * max(1 - prior_error / variance, 0))
    # The bias of an uncertain class costs its measured neighbours the more, the fewer of them there are.
    coverage = subset.shared.get_float(
        lambda: subset.count_classes(is_measured) / subset.count_classes(slice(None))
    )
    errors[~is_measured] = prior_error * math.sqrt(min(coverage / _FULL_BIAS_COVERAGE, 1))
    # A regression shortens the means. The resulting rise of their biases would identify an absent
    # member's classes, so they regain the part of the variance that the priors of measured classes lack.
    # A mean that is as long as the measured ones has regained it in an earlier round.
    deficits = variance / (compute_squared_norms(means) + _EPSILON) - 1
    deficits = np.minimum(deficits, 1 - compute_variance(means) / variance)
    scales = np.sqrt(1 + ~is_measured * np.maximum(deficits, 0))
    if not is_trained and prior_error >= variance:  # A random row would put its class beside a measured one.
        scales[~is_measured] = 0

    def correct_rows(rows: slice) -> None:
        means[rows] *= scales[rows, None].astype(np.float32)
        means[rows] += fractions[rows, None].astype(np.float32) * differences[rows]

    map_row_blocks(correct_rows, means.shape)
    noise = subset.shared.get_float(lambda: dot_all(weights.astype(np.float64), errors[sample]))
    return (prior_error - noise) / variance
