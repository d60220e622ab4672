"""The pooled classifier of algorithm 1: linear discriminant analysis on the members' class statistics."""

from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.parallel import map_in_parallel, map_row_blocks
from fedmerge.merge.released.algorithms_1_2.outliers import compute_discounts
from fedmerge.merge.released.algorithms_1_2.parameters import get_parameters
from fedmerge.merge.released.averaging.class_statistics import (
    ClassStatistics,
    list_classifier_reads,
    read_class_statistics,
)
from fedmerge.merge.released.averaging.factors import Factor, InverseFactor
from fedmerge.merge.released.averaging.inputs import AlignedInputs


def _pool_class_statistics(
    inputs: AlignedInputs, layer: LayerSpec, class_count: int
) -> tuple[Array, Array, Array, Factor] | None:
    """Return the classes, their frequencies, their float64 means and the covariance.

    The covariance includes the scatter of the members' class means around the pooled ones.
    """
    indices = sorted({read.input_index for read in list_classifier_reads(inputs.plan, layer)})
    read_member = partial(read_class_statistics, inputs, layer)
    assert layer.weight is not None
    element_count = inputs.get_tensor_spec(layer.weight).element_count
    members = dict(zip(indices, map_in_parallel(read_member, indices, element_count), strict=True))
    members = {index: member for index, member in members.items() if member.classes.size}
    if not members:
        return None
    discounts = compute_discounts(
        map_in_parallel(ClassStatistics.compute_energy, [*members.values()], element_count)
    )
    shares = [inputs.shares[index] * discount for index, discount in zip(members, discounts, strict=True)]
    class_shares = np.zeros(class_count)
    means = np.zeros((class_count, next(iter(members.values())).covariance.diagonal.size))
    for member, share in zip(members.values(), shares, strict=True):
        class_shares[member.classes] += share * member.frequencies

    def add_class_means(block: slice) -> None:
        for member, share in zip(members.values(), shares, strict=True):
            part = member.find_rows(block)
            means[member.classes[part]] += share * member.frequencies[part, None] * member.read_means(part)

    map_row_blocks(add_class_means, means.shape)
    classes = np.flatnonzero(class_shares)
    means[classes] /= class_shares[classes, None]

    def add_scatter(index: int) -> Factor:
        member = members[index]
        offsets = member.read_means(slice(None)) - means[member.classes]
        offsets *= np.sqrt(member.frequencies)[:, None]
        return member.covariance.add_outer_products(offsets)

    covariances = map_in_parallel(add_scatter, [*members], element_count)
    frequencies = class_shares[classes] / sum_floats(class_shares)
    return classes, frequencies, means[classes], Factor.average(covariances, shares)


def compute_midpoint_biases(rows: Array, means: Array) -> Array:
    """Return b_c = -w_c · (μ_c + μ) / 2 with mean 0, for ``rows`` w_c with mean 0 and class ``means`` μ_c.

    By least squares over all pairs of classes, this puts each decision boundary midway between their means.
    """
    center = sum_rows(means) / len(means)
    products = map_row_blocks(lambda block: dot_rows(rows[block], means[block] + center), rows.shape)
    biases: Array = -0.5 * np.concatenate(products)
    return biases - sum_floats(biases) / len(biases)


def compute_classifier_target(
    inputs: AlignedInputs, layer: LayerSpec, merged: Array, input_mean: Array
) -> Array | None:
    """Return the float32 target V of the classifier, or None without class statistics.

    The class means μ_c are shifted together, so that their pooled mean is the layer's ``input_mean``. With μ
    their plain mean and S the pooled covariance, the rows are v_c = S⁻¹ (μ_c - μ). V is scaled to the centred
    norm of ``merged`` and given its mean row, which the softmax ignores. With a base, its biases are such
    that the blend (merged + c V) / (1 + c) has the midpoint biases: with few members, those of ``merged`` are
    far off. A class without samples keeps its row of ``merged``.
    """
    statistics = _pool_class_statistics(inputs, layer, len(merged))
    if statistics is None or statistics[0].size < 2:
        return None
    classes, frequencies, means, covariance = statistics
    input_count = means.shape[1]
    means = means + (input_mean[:input_count] - sum_rows(frequencies[:, None] * means))
    covariance = covariance.scale(
        covariance.compute_inverse_mean(), covariance.basis
    )  # In place: it is large.
    inverse = InverseFactor(covariance.add_damping(get_parameters(inputs).classifier_damping))
    center = sum_rows(means) / len(means)
    rows = inverse.multiply_right((means - center).astype(np.float32)).astype(np.float64)
    biases = compute_midpoint_biases(rows, means)
    if merged.shape[1] > input_count:
        rows = np.column_stack([rows, biases])
    else:
        # Without a bias, the linear function of the inputs that is closest to 1 replaces it.
        direction = inverse.multiply_right(center[None].astype(np.float32)).astype(np.float64)
        response = multiply_vector(direction, center)[0]
        if response > 0:
            multiply_matrices(biases[:, None] / response, direction, add_to=rows)
    mean_row = sum_rows(merged[classes]) / len(classes)
    centered = (merged[classes] - mean_row)[:, :input_count]
    squared_norm = dot_all(rows[:, :input_count], rows[:, :input_count])
    if not squared_norm > 0:
        return None
    target = merged.copy()
    target[classes] = mean_row + rows * np.sqrt(dot_all(centered, centered) / squared_norm)
    if merged.shape[1] > input_count and inputs.plan.has_base:
        weight = get_parameters(inputs).classifier_weight
        blend = (merged[classes] + weight * target[classes]) / (1 + weight) - mean_row
        errors = compute_midpoint_biases(blend[:, :-1], means) - blend[:, -1]
        target[classes, -1] += errors * (1 + weight) / weight
    return target
