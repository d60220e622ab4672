"""What a member learns from running the base model beside its own, on the same samples."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY

BASE_FEATURE_WEIGHT = 0.8
_CORRELATION_ROW_COUNT = 256
_MIN_ORDER_Z_SCORE = 3.0


class FeatureMixer:
    """Estimates the merged model's features [N, D] as 0.8 h_base + 0.2 h_member, in the member's unit order.

    The first samples tell whether the member reordered its units: the order counts as kept if units of
    equal index correlate significantly more than arbitrary pairs do.
    """

    def __init__(self, member_features: Array, base_features: Array) -> None:
        step = -(-len(member_features) // _CORRELATION_ROW_COUNT)
        centered = [rows[::step] - rows[::step].mean(axis=0) for rows in (member_features, base_features)]
        member, base = (rows / np.maximum(np.linalg.norm(rows, axis=0), 1e-30) for rows in centered)
        correlations = member.T @ base
        excess = correlations.diagonal().mean() - correlations.mean()
        self._base_units: Array | slice = slice(None)
        if excess < _MIN_ORDER_Z_SCORE * correlations.std() / np.sqrt(len(correlations)):
            from scipy.optimize import linear_sum_assignment  # Rarely needed, and large for 1,000 processes.

            self._base_units = linear_sum_assignment(correlations, maximize=True)[1]

    def mix_features(self, member_features: Array, base_features: Array) -> Array:
        base_features = base_features[:, self._base_units]
        return BASE_FEATURE_WEIGHT * base_features + (1 - BASE_FEATURE_WEIGHT) * member_features


def compute_accuracy_gain(
    member_predictions: Array, base_predictions: Array, labels: Array
) -> dict[str, Array]:
    """Return the ``training/accuracy_gain`` array of an update, from predicted classes [N].

    The member's model predicts as it was trained, with its log prior, and the base without one.
    """
    gain = np.mean(member_predictions == labels) - np.mean(base_predictions == labels)
    return {ACCURACY_GAIN_KEY: np.array(gain, np.float32)}
