"""Measures how a classifier separates the classes that are hardest to tell apart."""

from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.gaussians import GaussianClasses
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.kernels.floats import dot_rows, sum_floats

_MAX_RELATIVE_DISTANCE = 4.0
"""Limits a pair's distance, relative to the median one, so that distant classes do not dominate the mean."""


class Margin(NamedTuple):
    """The difference of a pair's logits has the standard ``deviation`` within a class. It differs by
    ``separation`` times that between the two classes' means."""

    deviation: float
    separation: float


def find_pairs(classes: GaussianClasses, max_count: int) -> Array:
    """Return at most ``max_count`` measured classes, and the nearest other one of each, as (2, P)."""
    first = sample_evenly(classes.subset.select_anchors(classes.measured_classes), max_count)
    return np.array([first, find_neighbors(classes.means, first, classes.measured_classes, 1)[:, 0]])


class NeighborPairs:
    """Measures the result of ``find_pairs``, which it calls on first use. Margins are shared values."""

    def __init__(self, classes: GaussianClasses, max_count: int) -> None:
        self._classes, self._max_count = classes, max_count

    @cached_property
    def _pairs(self) -> Array:
        return find_pairs(self._classes, self._max_count)

    @cached_property
    def _mean_differences(self) -> Array:
        differences = self._subtract_rows(self._classes.means)
        distances = np.sqrt(dot_rows(differences, differences))
        limit = _MAX_RELATIVE_DISTANCE * max(float(np.median(distances)), 1.0)
        factors = (limit / np.maximum(distances, limit)).astype(np.float32)
        return np.asarray(factors[:, None] * differences)

    def measure_margin(self, weight: Array) -> Margin:
        """Return the margin of the classifier with the float32 ``weight`` (C, D).

        Its deviation is a median, because a pair with a class that the classifier lacks has a far larger one.
        """
        return self._share_margin(lambda: self._classes.whitening.whiten_weight(self._subtract_rows(weight)))

    def measure_whitened_margin(self, rows: Array) -> Margin:
        return self._share_margin(lambda: self._subtract_rows(rows))

    def measure_discriminant(self) -> Margin:
        return self._share_margin(lambda: self._mean_differences)

    def _subtract_rows(self, matrix: Array) -> Array:
        return np.asarray(matrix[self._pairs[0]] - matrix[self._pairs[1]])

    def _share_margin(self, compute_differences: Callable[[], Array]) -> Margin:
        shared = self._classes.subset.shared
        return Margin(*shared.get_floats(lambda: self._measure_rows(compute_differences())))

    def _measure_rows(self, differences: Array) -> Margin:
        deviations = np.sqrt(dot_rows(differences, differences))
        separations = dot_rows(differences, self._mean_differences) / np.where(deviations > 0, deviations, 1)
        return Margin(float(np.median(deviations)), max(sum_floats(separations) / separations.size, 0.0))
