"""Bounds the accuracy that classes without samples cost the measured ones.

The mean of such a class is only an estimate from the base's row, and can coincide with a measured class. The
bound lowers biases only, so the rows still encode every mean for later rounds. See
journal/design/plain-mean-bound.md.
"""

from collections.abc import Callable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.merge.classifier.gaussians import GaussianClasses, Head
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, multiply_vector
from fedmerge.merge.parallel import map_row_blocks

_MISSING_CLASS_COST = 0.05
_RELIABLE_CLASS_COUNT = 16
_SIMULATED_LEAD_FRACTION = 0.25


class _SimulatedSamples:
    """``sample_count`` Gaussian samples, whose labels are spread evenly over the anchors in ``labels``."""

    def __init__(self, classes: GaussianClasses, labels: Array, sample_count: int) -> None:
        labels = classes.subset.select_anchors(labels)
        self._labels, self._center = (
            labels[np.arange(sample_count) * labels.size // sample_count],
            classes.center,
        )
        noise = create_synthetic_batch((sample_count, len(classes.center)), 0)
        self._offsets = multiply_matrices(classes.means[self._labels] + noise, classes.whitening.root)

    def compute_margins(self, head: Head, competitors: Array) -> Array:
        """Return each sample's logit of its label, less the largest other one among ``competitors``."""
        weight, bias = head
        bias = bias + multiply_vector(weight, self._center)

        def find_max_logits(block: slice) -> Array:
            rows = competitors[block]
            logits = multiply_matrices(self._offsets, weight[rows].T) + bias[rows]
            return np.asarray(np.where(rows == self._labels[:, None], -np.inf, logits).max(axis=1))

        maxima = np.max(map_row_blocks(find_max_logits, (competitors.size, self._labels.size)), axis=0)
        return np.asarray(dot_rows(self._offsets, weight[self._labels]) + bias[self._labels] - maxima)


def lower_missing_biases(
    discriminant: Head,
    read_mean: Callable[[], Head],
    classes: GaussianClasses,
    is_encoded: Array,
    parameters: ClassifierParameters,
) -> None:
    """Subtract one constant from the biases of all classes without samples, in place.

    It is the least with which those classes cost simulated samples of the measured ones at most
    ``_MISSING_CLASS_COST``, plus ``_SIMULATED_LEAD_FRACTION`` of the accuracy by which the measured classes
    alone exceed the head ``read_mean()``. ``is_encoded`` (C,) marks the classes that the base has learned.
    """
    missing = np.setdiff1d(np.arange(len(classes.means)), classes.measured_classes)
    discriminant[1][missing] -= classes.subset.shared.get_float(
        lambda: _compute_shift(discriminant, read_mean, classes, missing, is_encoded, parameters)
    )


def _compute_shift(
    discriminant: Head,
    read_mean: Callable[[], Head],
    classes: GaussianClasses,
    missing: Array,
    is_encoded: Array,
    parameters: ClassifierParameters,
) -> float:
    all_classes, measured = np.arange(len(classes.means)), classes.measured_classes
    # A round of mostly new classes would displace all that the base has learned.
    is_new_round = 2 * np.count_nonzero(is_encoded[measured]) <= measured.size
    if is_new_round or not missing.size:
        return 0.0
    samples = _SimulatedSamples(classes, measured, parameters.simulated_sample_count)
    margins = samples.compute_margins(discriminant, missing)
    reliability = min(classes.subset.count_classes(measured) / _RELIABLE_CLASS_COUNT, 1)
    max_loss_count = int(reliability * _MISSING_CLASS_COST * margins.size)
    if np.count_nonzero(margins < 0) <= max_loss_count:  # The other products are usually far larger.
        return 0.0
    is_correct = samples.compute_margins(discriminant, measured) > 0
    shifts = np.sort(-margins[is_correct & (margins < 0)])
    if shifts.size <= max_loss_count:  # The plain mean's errors could only raise this limit.
        return 0.0
    lead = np.count_nonzero(is_correct) - np.count_nonzero(
        samples.compute_margins(read_mean(), all_classes) > 0
    )
    max_loss_count += int(_SIMULATED_LEAD_FRACTION * max(int(lead), 0))
    return float(shifts[: max(shifts.size - max_loss_count, 0)].max(initial=0))
