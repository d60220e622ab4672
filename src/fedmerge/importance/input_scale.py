"""The scale and the mean of a member's inputs, which show a missing or repeated normalisation."""

import math
import statistics

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import INPUT_MEAN_KEY, INPUT_SCALE_KEY

MIN_VALUE_COUNT = 16  # The deviation of fewer values depends on the sample's class.


class InputStatistics:
    """The medians, over the samples, of the standard deviation and of the mean within one sample."""

    def __init__(self) -> None:
        self._deviations: list[float] = []
        self._means: list[float] = []

    def add_moments(self, deviations: list[float], means: list[float]) -> None:
        self._deviations += filter(math.isfinite, deviations)
        self._means += filter(math.isfinite, means)

    def add_array(self, inputs: Array) -> None:
        if inputs.dtype.kind not in "biu" and math.prod(inputs.shape[1:]) >= MIN_VALUE_COUNT:
            samples = inputs.reshape(len(inputs), -1).astype(np.float32)
            self.add_moments(samples.std(1, ddof=1).tolist(), samples.mean(1).tolist())

    def compute_scale(self) -> float | None:
        return statistics.median(self._deviations or [0.0]) or None

    def compute_arrays(self) -> dict[str, Array]:
        """Return an update's arrays. They omit a mean that is within the scale of 0."""
        if (scale := self.compute_scale()) is None:
            return {}
        mean = statistics.median(self._means or [0.0])
        values = {INPUT_SCALE_KEY: scale} | ({INPUT_MEAN_KEY: mean} if abs(mean) > scale else {})
        return {key: np.array(value, np.float32) for key, value in values.items()}
