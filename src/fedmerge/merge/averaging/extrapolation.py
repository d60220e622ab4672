"""Continues a hidden layer's merged change along the inputs that vary little.

Local training converges along inputs of high variance, and stops early along the others. The merge cancels
the members' noise, so it can go further there than any member could. See journal/design/extrapolation.md.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.factors import InverseFactor, Moments
from fedmerge.merge.averaging.folding import FoldedLayer
from fedmerge.merge.kernels.floats import dot_rows, multiply_vector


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
