"""What a member learns from the base model's predictions on its own samples."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.row_blocks import list_row_slices
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY, LOGIT_SCALES, OVERCONFIDENCE_KEY

_MAX_ADDED_LOGIT_COUNT = 2**28
_MIN_EXPONENT = -80.0  # Lower ones give subnormal numbers, which are slow.


def compute_accuracy_gain(
    member_predictions: Array, base_predictions: Array, labels: Array
) -> dict[str, Array]:
    """Return the ``training/accuracy_gain`` array of an update, from predicted classes [N].

    The member's model predicts as it was trained, with its log prior, and the base without one.
    """
    gain = np.mean(member_predictions == labels) - np.mean(base_predictions == labels)
    return {ACCURACY_GAIN_KEY: np.array(gain, np.float32)}


class OverconfidenceCurve:
    """The base's mean top-1 confidence less its accuracy, at each of ``LOGIT_SCALES``, balanced by class."""

    def __init__(self, class_count: int) -> None:
        self.counts = np.zeros(class_count, np.int64)
        self._sums = np.zeros((class_count, len(LOGIT_SCALES)))
        self._weights = np.ones(class_count)

    def limit_added_classes(self, is_stocked: Array) -> None:
        """Let a random subset stand for the stocked classes without a sample, if their logits are too many.

        Each costs a logit of every class. The subset's weights are the inverse of its share.
        """
        classes = np.flatnonzero(is_stocked & (self.counts == 0))
        if (limit := max(_MAX_ADDED_LOGIT_COUNT // len(self.counts), 1)) < len(classes):
            self._weights[classes] = 0
            self._weights[np.random.default_rng(0).choice(classes, limit, replace=False)] = (
                len(classes) / limit
            )

    def select_missing_samples(self, labels: Array) -> Array:
        """Return the index of one of ``labels`` for each class that the curve still needs."""
        classes, indices = np.unique(labels, return_index=True)
        selected: Array = indices[(self.counts[classes] == 0) & (self._weights[classes] > 0)]
        return selected

    def add_samples(self, base_logits: Array, labels: Array) -> None:
        """Add float32 ``base_logits`` [N, C], without a log prior, and integer ``labels`` [N]."""
        for rows in list_row_slices(base_logits.shape):
            offsets = base_logits[rows] - base_logits[rows].max(axis=1, keepdims=True)
            confidences = np.column_stack(
                [1 / np.exp(np.maximum(scale * offsets, _MIN_EXPONENT)).sum(axis=1) for scale in LOGIT_SCALES]
            )
            is_correct = base_logits[rows].argmax(axis=1) == labels[rows]
            np.add.at(self._sums, labels[rows], confidences - is_correct[:, None])
        np.add.at(self.counts, labels, 1)

    def compute_arrays(self) -> dict[str, Array]:
        """Return the ``training/base_overconfidence`` array of an update.

        It counts one more error, as in Laplace's rule. Without any error, no scale would be overconfident,
        and the logits would grow in every round.
        """
        classes = np.flatnonzero(self.counts)
        counts, weights = self.counts[classes], self._weights[classes]
        effective_count = weights.sum() / np.average(weights / counts, weights=weights)
        curve = np.average(self._sums[classes] / counts[:, None], 0, weights) + 1 / (effective_count + 2)
        return {OVERCONFIDENCE_KEY: curve.astype(np.float32)}
