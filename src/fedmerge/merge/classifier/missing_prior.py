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

_MIN_REGRESSION_CLASS_COUNT = 8
"""Fewer measured classes determine neither the regression from the base's rows to the means nor its error."""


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

    It is the least with which simulated samples of the measured classes are at most ``missing_class_cost``
    less accurate than with the head ``read_mean()``, or than without those classes if that is lower.
    ``is_encoded`` (C,) marks the classes that the base has learned.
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
    if not classes.subset.select_anchors(missing).size:
        return 0.0
    samples = _SimulatedSamples(classes, measured, parameters.simulated_sample_count)
    margins = samples.compute_margins(discriminant, missing)
    max_loss_count = int(parameters.missing_class_cost * margins.size)
    if np.count_nonzero(margins < 0) <= max_loss_count:  # The other products are usually far larger.
        return 0.0
    is_correct = samples.compute_margins(discriminant, measured) > 0
    shifts = np.sort(-margins[is_correct & (margins < 0)])
    if shifts.size <= max_loss_count:  # The plain mean's errors could only raise this limit.
        return 0.0
    error_count = int(np.count_nonzero(~is_correct))
    mean_error_count = int(np.count_nonzero(samples.compute_margins(read_mean(), all_classes) <= 0))
    extra_count = max(mean_error_count - error_count, 0)
    # A round of only a few new classes is exempt, or it would displace all that the base has learned.
    encoded_count = int(np.count_nonzero(is_encoded[measured]))
    if is_undetermined := measured.size < min(_MIN_REGRESSION_CLASS_COUNT, 2 * encoded_count):
        # As many errors as the measured classes cause each other, but at most twice as many per competitor.
        extra_count = min(extra_count, int(error_count * min(2 * missing.size / (measured.size - 1), 1)))
    shifts = shifts[: max(shifts.size - max_loss_count - extra_count, 0)]
    if shifts.size and not is_undetermined:  # Samples of undetermined means would not show the cost.
        shifts = _select_shifts(discriminant, classes, missing, shifts, parameters)
    return float(shifts.max(initial=0))


def _select_shifts(
    head: Head, classes: GaussianClasses, missing: Array, shifts: Array, parameters: ClassifierParameters
) -> Array:
    """Return the ``shifts`` that cost the balanced accuracy at most ``missing_class_cost``.

    Each of the ascending ``shifts`` corrects one more sample of the measured classes.
    """
    measured, sample_count = classes.measured_classes, parameters.simulated_sample_count
    samples = _SimulatedSamples(classes, missing, sample_count)
    margins = samples.compute_margins(head, measured)
    margins = np.sort(margins[(margins > 0) & (samples.compute_margins(head, missing) > 0)])
    missing_count, measured_count = map(classes.subset.count_classes, (missing, measured))
    costs = margins.searchsorted(shifts) * missing_count - np.arange(shifts.size) * measured_count
    max_cost = parameters.missing_class_cost * sample_count * (missing_count + measured_count)
    return np.asarray(shifts[costs <= max_cost])
