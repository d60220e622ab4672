"""The pooled classifier of algorithm 2: a linear discriminant with shrunk class means.

All estimation happens in whitened coordinates, in which the within-class covariance is the identity. A matrix
with a row per class can have hundreds of megabytes, so such matrices are changed in place, by blocks of rows.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor, invert_damped_factor
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.kernels.transposition import read_contiguous_rows
from fedmerge.merge.parallel import map_in_parallel, map_row_blocks
from fedmerge.merge.released.algorithms_1_2.class_pooling import (
    ClassMeans,
    divide_sums,
    get_relative_shares,
    pool_class_means,
    pool_covariance,
    round_counts,
)
from fedmerge.merge.released.algorithms_1_2.classifier import compute_midpoint_biases
from fedmerge.merge.released.algorithms_1_2.classifier_blend import (
    choose_weight,
    compute_tolerance,
    draw_whitened_samples,
)
from fedmerge.merge.released.algorithms_1_2.outliers import compute_discounts
from fedmerge.merge.released.algorithms_1_2.parameters import get_parameters
from fedmerge.merge.released.algorithms_1_2.stale_classes import compute_stale_biases, update_class_means
from fedmerge.merge.released.averaging.class_statistics import list_classifier_reads, read_class_statistics
from fedmerge.merge.released.averaging.factors import Factor, InverseFactor
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.shares import compute_size_weights

_MAX_DENSE_SIZE = 4096
_MAX_PRIOR_CLASS_COUNT = 8192
_MAX_FEATURES_PER_CLASS = 1.5
_SPAN_DAMPING = 1e-5


def compute_discriminant_target(
    inputs: AlignedInputs, layer: LayerSpec, merged: Array, input_means: Array
) -> tuple[Array, float] | None:
    """Return the float32 target V of the classifier and its weight; None without statistics of two classes.

    ``merged`` (C, D) or (C, D + 1) is the plain solution, and ``input_means`` (K, D) has each input's own
    mean feature. The class means are shifted together, so that their features have that mean on average.
    V is scaled to the centred norm of ``merged`` and given its mean row, which the softmax ignores. A class
    without statistics keeps its row of ``merged``.
    """
    groups = _group_inputs_by_age(inputs, layer)
    if not groups:
        return None
    newest = pool_class_means(inputs, layer, groups[0])
    covariance, feature_mean = pool_covariance(inputs, layer, groups[0], newest)
    if not (newest.classes.size and covariance.compute_trace() > 0):
        return None
    covariance = covariance.add_damping(
        get_parameters(inputs).classifier_damping / covariance.compute_inverse_mean()
    )
    stale: Iterable[ClassMeans] = (pool_class_means(inputs, layer, factors) for factors in groups[1:])
    if covariance.diagonal.size <= _MAX_DENSE_SIZE:
        whitening = covariance.invert_cholesky_factor()
    else:
        stale = list(stale)
        whitening = _compute_whitening(covariance, [newest, *stale], feature_mean)
    classes, counts, means = newest
    errors = np.zeros(classes.size)
    if groups[1:]:
        (classes, counts, means), errors = _add_stale_means(newest, stale, whitening, len(merged))
    del newest, stale
    if classes.size < 2:
        return None

    center = sum_rows(means) / len(means)
    means -= center.astype(np.float32)
    shrunk = multiply_matrices(means, whitening.T)
    _shrink_means(shrunk, round_counts(counts), get_parameters(inputs).class_mean_noise)
    center += (
        sum_rows(get_relative_shares(inputs, groups[0])[:, None] * input_means[[*groups[0]]]) - feature_mean
    )
    biases = compute_stale_biases(shrunk, errors, get_parameters(inputs).stale_margin_ratio)
    biases -= 0.5 * dot_rows(shrunk, shrunk)
    labels, samples = draw_whitened_samples(shrunk, errors)
    rows = multiply_matrices(shrunk, whitening)
    del shrunk
    rows -= (sum_rows(rows) / len(rows)).astype(np.float32)
    biases -= multiply_vector(rows, center)
    biases -= sum_floats(biases) / len(biases)
    if merged.shape[1] > rows.shape[1]:
        rows = np.column_stack([rows, biases.astype(np.float32)])
    else:
        _absorb_biases(rows, biases, covariance, center)
    origin = center.astype(np.float32)
    samples = multiply_matrices(samples, covariance.multiply_right(whitening)) + origin
    means += origin
    weight = _blend_classifiers(inputs, merged[classes], rows, means, samples, labels)
    if weight is None:
        return None
    if classes.size == len(merged):
        return rows, weight
    target = merged.copy()
    target[classes] = rows
    return target, weight


def _group_inputs_by_age(inputs: AlignedInputs, layer: LayerSpec) -> list[dict[int, float]]:
    """Return, from the newest age to the oldest, the factor in (0, 1] of each input with class statistics."""
    indices = sorted({read.input_index for read in list_classifier_reads(inputs.plan, layer)})

    def measure_input(index: int) -> float:
        member = read_class_statistics(inputs, layer, index)
        return member.compute_energy() if member.classes.size else 0.0

    element_count = inputs.get_tensor_spec(str(layer.weight)).element_count
    energies = dict(zip(indices, map_in_parallel(measure_input, indices, element_count), strict=True))
    energies = {index: energy for index, energy in energies.items() if energy > 0}
    if not energies:
        return []
    # The ratio of a share to its size weight is the input's discount in this layer.
    ratios = np.array(inputs.shares) / compute_size_weights(inputs.plan)
    groups: dict[int, dict[int, float]] = defaultdict(dict)
    for index, discount in zip(energies, compute_discounts([*energies.values()]), strict=True):
        summary = inputs.plan.inputs[index]
        groups[max(summary.age, summary.is_carried)][index] = discount * ratios[index] / ratios.max()
    return [groups[age] for age in sorted(groups)]


def _compute_whitening(covariance: Factor, groups: Sequence[ClassMeans], origin: Array) -> Array:
    """Return float32 P (M, D) with Pᵀ P = S⁻¹, for S = ``covariance``.

    With very many features and fewer means, that holds only on the span of the means around ``origin``,
    which is all that a discriminant needs, and no (D, D) matrix is formed.
    """
    size = covariance.diagonal.size
    if size <= sum(len(group.means) for group in groups):
        return covariance.invert_cholesky_factor()
    offsets = np.concatenate([group.means for group in groups]) - origin.astype(np.float32)
    solved = InverseFactor(covariance).multiply_right(offsets).astype(np.float64)
    gram = multiply_matrices(solved, offsets.T)
    damping = _SPAN_DAMPING * sum_floats(gram.diagonal()) / len(gram) or 1.0
    gram[np.diag_indices(len(gram))] += damping
    return multiply_matrices(invert_cholesky_factor(gram, damping), solved).astype(np.float32)


def _add_stale_means(
    newest: ClassMeans, stale: Iterable[ClassMeans], whitening: Array, class_count: int
) -> tuple[ClassMeans, Array]:
    """Return the means of all ages in the newest features, and the squared whitened error that ages add."""
    counts, errors = np.zeros((2, class_count))
    sums = np.zeros((class_count, newest.means.shape[1]), np.float32)

    def add_group(group: ClassMeans, error: float) -> None:
        def add_rows(rows: slice) -> None:
            sums[group.classes[rows]] += group.counts[rows, None].astype(np.float32) * group.means[rows]

        map_row_blocks(add_rows, group.means.shape)
        counts[group.classes] += group.counts
        errors[group.classes] += error * np.square(group.counts)

    add_group(newest, 0.0)
    for group in stale:
        add_group(*update_class_means(group, newest, whitening))
    pooled = divide_sums(counts, sums)
    return pooled, errors[pooled.classes] / np.square(pooled.counts)


def _shrink_means(means: Array, counts: Array, excess_noise: float) -> None:
    """Replace each centred, whitened mean m by m B (B + λ I)⁻¹, with λ about 1 / its count.

    B is the covariance between classes. This is the posterior mean under the prior N(0, B): it removes the
    part of a mean's sampling noise that lies in directions in which classes do not differ. Unless there are
    many more classes than features, B holds much of that very noise, so λ grows with their ratio.
    """
    noise_variances = (1 + excess_noise * min(means.shape[1] / len(means), _MAX_FEATURES_PER_CLASS)) / counts
    sample = means[:: -(-len(means) // _MAX_PRIOR_CLASS_COUNT)]
    between = multiply_by_transpose(np.ascontiguousarray(sample)) / np.float32(len(sample))
    variances = np.unique(noise_variances).tolist()

    def shrink_rows(
        indices: Array, variance: float, root: Array, transposed_root: Array, rows: slice
    ) -> None:
        block = means[indices[rows]]
        block -= np.float32(variance) * multiply_matrices(multiply_matrices(block, transposed_root), root)
        means[indices[rows]] = block

    roots = map_in_parallel(partial(invert_damped_factor, between), variances, between.size)
    for variance, root in zip(variances, roots, strict=True):
        indices, transposed_root = (
            np.flatnonzero(noise_variances == variance),
            read_contiguous_rows(root.T, slice(None)),
        )
        map_row_blocks(
            partial(shrink_rows, indices, variance, root, transposed_root), (indices.size, len(root))
        )


def _absorb_biases(rows: Array, biases: Array, covariance: Factor, center: Array) -> None:
    """Without a bias, add to ``rows`` multiples of the linear function of the inputs that is closest to 1."""
    direction = InverseFactor(covariance).multiply_right(center[None].astype(np.float32))
    response = multiply_vector(direction, center)[0]
    if response > 0:
        multiply_matrices((biases[:, None] / response).astype(np.float32), direction, add_to=rows)


def _blend_classifiers(
    inputs: AlignedInputs, merged: Array, rows: Array, means: Array, samples: Array, labels: Array
) -> float | None:
    """Turn ``rows`` into those of the target, and return its weight. ``merged`` is overwritten.

    With a base, the target's biases also move those of ``merged`` midway between the means, in the blend.
    Without one, the means are those of different networks' features, and the weight is a small constant.
    """
    input_count, parameters = means.shape[1], get_parameters(inputs)
    mean_row = (sum_rows(merged) / len(merged)).astype(np.float32)
    centered = np.subtract(merged, mean_row, out=merged)
    weights = centered[:, :input_count]
    squared_norm = _compute_squared_norm(rows[:, :input_count])
    if not squared_norm > 0:
        return None
    scale = np.sqrt(_compute_squared_norm(weights) / squared_norm)
    rows *= np.float32(scale)
    if not inputs.plan.has_base:
        rows += mean_row
        return parameters.classifier_weight
    bias_changes = np.zeros(len(rows))
    if merged.shape[1] > input_count:
        bias_changes = compute_midpoint_biases(weights, means) - centered[:, -1]
        centered[:, -1] += bias_changes
    weight = choose_weight(centered, rows, samples, labels, compute_tolerance(inputs, weights.size))
    rows[:, -1] += bias_changes / weight
    rows += mean_row
    return weight


def _compute_squared_norm(matrix: Array) -> float:
    """``matrix`` may be strided; only a block of it is copied at a time."""

    def sum_squares(rows: slice) -> float:
        block = np.ascontiguousarray(matrix[rows])
        return dot_all(block, block)

    return sum_floats(np.array(map_row_blocks(sum_squares, matrix.shape)))
