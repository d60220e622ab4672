"""Continues a hidden layer's merged change along the inputs that vary little.

Local training converges along inputs of high variance, and stops early along the others. The merge cancels
the members' noise, so it can go further there than any member could, unless too much noise remains. Members
that have converged agree, so the uploads leave no margin for that. See journal/design/extrapolation.md.
"""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.factors import InverseFactor, Moments
from fedmerge.merge.averaging.folding import FoldedLayer
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape
from fedmerge.merge.graph import BASE_INDEX
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.shares import get_size_class

_SAFETY_FACTOR = 0.95
"""Leaves a part of the margin for rounding, and for a solver that stopped early."""


def estimate_noise_share(inputs: AlignedInputs, layer: LayerSpec) -> float:
    """Return q in [0, 1]: the variance of the weight's mean change, over that change's squared norm.

    With many samples per weight, members differ by their classes and not by chance, so q is 0. That holds for
    a convolution too, which is fitted at every position. Only coarse sample counts may affect a model.
    """
    name, shares = str(layer.weight), inputs.shares
    shape, concentration = get_matrix_shape(inputs.get_tensor_spec(name)), math.fsum(n * n for n in shares)
    sample_count = sum(4 ** get_size_class(summary.sample_count) for summary in inputs.plan.inputs)
    is_scarce = sample_count < inputs.parameters.min_samples_per_weight * math.prod(shape)
    if layer.kind != "linear" or not is_scarce or concentration >= 1:
        return 0.0
    mean_square, squared_mean = 0.0, 0.0
    for rows in list_row_blocks(*shape):
        base = inputs.read_stored_rows(BASE_INDEX, name, rows).astype(np.float64)
        mean = np.zeros_like(base)
        for index, share in enumerate(shares):
            change = inputs.read_float32_matrix(index, name, rows) - base
            mean_square += share * dot_all(change, change)
            mean += share * change
        squared_mean += dot_all(mean, mean)
    variance = max(mean_square - squared_mean, 0.0) * concentration / (1 - concentration)
    return variance / squared_mean if variance < squared_mean else 1.0


def compute_extrapolation(folded: FoldedLayer, matrix: Array, moments: Moments, factor: float) -> Array:
    """Return ``factor`` (``matrix`` - W_base)(I + C)⁻¹, folded, with a bias that keeps the outputs' mean.

    C is the covariance of the pooled ``moments``, divided by its mean variance. For a ``factor`` up to 1, the
    whole change is less than twice the members' along every direction, so the rounds converge even if each
    member trains to convergence.
    """
    # Without a free bias, the inputs' mean must count as variance, since nothing can cancel its effect.
    moment = moments.covariance if folded.has_free_bias else moments.second_moment
    inverse = InverseFactor(moment.normalize().add_damping(1.0))
    step = inverse.multiply_right(folded.subtract_base_weight(matrix, moments.mean))
    step *= np.float32(factor)
    step[:, folded.input_count :] = 0
    # A row that weight decay shrank would otherwise cancel, or return with the opposite sign.
    is_decayed = 2 * dot_rows(step, matrix) < -folded.compute_weight_norms(matrix)
    step[is_decayed | folded.fixed_rows | folded.fixed_biases] = 0
    if folded.has_free_bias:
        step[:, -1] = -multiply_vector(step, moments.mean)
    return step


def compute_admissible_fraction(curvature: float, slope: float, margin: float) -> float:
    """Return nearly the largest t in [0, 1] with t² ``curvature`` - 2 t ``slope`` ≤ ``margin``."""
    if not curvature > 0:
        return 1.0
    root = (slope + math.sqrt(slope * slope + curvature * max(margin, 0.0))) / curvature
    return min(_SAFETY_FACTOR * root, 1.0)
