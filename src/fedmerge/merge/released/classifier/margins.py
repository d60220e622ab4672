"""Measures how a classifier separates the classes that are hardest to tell apart."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels.floats import dot_rows, sum_floats
from fedmerge.merge.released.classifier.gaussians import GaussianClasses
from fedmerge.merge.released.classifier.neighbors import find_neighbors
from fedmerge.merge.released.classifier.pooling import sample_evenly

_MAX_RELATIVE_DISTANCE = 4.0
"""Limits a pair's distance, relative to the median one, so that distant classes do not dominate the mean."""


class Margin(NamedTuple):
    """The difference of a pair's logits has the standard ``deviation`` within a class. It differs by
    ``separation`` times that between the two classes' means."""

    deviation: float
    separation: float


class NeighborPairs:
    """Pairs each of at most ``max_count`` measured classes with the nearest other one."""

    def __init__(self, classes: GaussianClasses, max_count: int) -> None:
        means, measured = classes.means, classes.measured_classes
        self._whitening, self._first = classes.whitening, sample_evenly(measured, max_count)
        self._second = find_neighbors(means, self._first, measured, 1)[:, 0]
        differences = means[self._first] - means[self._second]
        distances = np.sqrt(dot_rows(differences, differences))
        limit = _MAX_RELATIVE_DISTANCE * max(float(np.median(distances)), 1.0)
        factors = (limit / np.maximum(distances, limit)).astype(np.float32)
        self._mean_differences = factors[:, None] * differences

    def measure_margin(self, weight: Array) -> Margin:
        """Return the margin of the classifier with the float32 ``weight`` (C, D).

        Its deviation is a median, because a pair with a class that the classifier lacks has a far larger one.
        """
        return self._measure_rows(self._whitening.whiten_weight(weight[self._first] - weight[self._second]))

    def measure_whitened_margin(self, rows: Array) -> Margin:
        return self._measure_rows(rows[self._first] - rows[self._second])

    def measure_discriminant(self) -> Margin:
        return self._measure_rows(self._mean_differences)

    def _measure_rows(self, differences: Array) -> Margin:
        deviations = np.sqrt(dot_rows(differences, differences))
        separations = dot_rows(differences, self._mean_differences) / np.where(deviations > 0, deviations, 1)
        return Margin(float(np.median(deviations)), max(sum_floats(separations) / separations.size, 0.0))
