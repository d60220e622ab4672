"""Restores the mean and deviation of a hidden layer's outputs, which averaging shrinks."""

from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.factors import Moments
from fedmerge.merge.averaging.folding import FoldedLayer, divide_or_default
from fedmerge.merge.kernels.floats import sum_floats


@dataclass(frozen=True)
class ActivationTarget:
    """The members' pooled output mean and standard deviation (O,), and the pooled input moments."""

    mean: Array
    deviation: Array
    moments: Moments

    def match(self, matrix: Array, folded: FoldedLayer) -> Array:
        """Scale and shift each row so that its outputs under ``moments`` have the target statistics.

        A row with a nearly constant output is only shifted: its target is the scatter of the members' means.
        """
        mean, variance = self.moments.predict_outputs(matrix)
        scale = divide_or_default(self.deviation, np.sqrt(variance), 1.0)
        is_degenerate = folded.find_degenerate_rows(np.square(scale) * folded.compute_weight_norms(matrix))
        scale[is_degenerate & (scale > 1)] = 1
        matched: Array = matrix * scale.astype(np.float32)[:, None]
        if folded.has_free_bias:
            matched[:, -1] += self.mean - scale * mean
        return matched

    def compute_penalty(self, matrix: Array, folded: FoldedLayer, weight: float) -> float:
        """Return the squared errors that ``match`` removes, in the units of the normalised A.

        Without a free bias it cannot remove the mean's, which would then decide between the unit orders.
        """
        mean, variance = self.moments.predict_outputs(matrix)
        errors = folded.has_free_bias * np.square(mean - self.mean)
        errors += np.square(np.sqrt(variance) - self.deviation)
        scale = self.moments.second_moment.compute_inverse_mean()
        return weight * scale * sum_floats(errors)
