"""Adds the classes that only an input with a label conflict describes.

Unfamiliar images and wrong labels cause the same conflict. Wrong labels also tend to put a class at another
class's mean, or to contradict the base. A mean that does neither displaces no class that the model has.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier.estimation import MIN_RELATIVE_SQUARED_NORM
from fedmerge.merge.classifier.gaussians import GaussianClasses
from fedmerge.merge.classifier.neighbors import compute_squared_distances, find_neighbors
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import InputStatistics, sample_evenly
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.parallel import map_row_blocks

_MIN_RELATIVE_SQUARED_DISTANCE = 0.5
"""For a new class and its nearest known class, over the median between neighbouring measured classes."""


def add_exclusive_classes(
    classes: GaussianClasses, members: Sequence[InputStatistics], parameters: ClassifierParameters
) -> GaussianClasses:
    """Return ``classes``, whose arrays are overwritten, with the consistent means of untrusted ``members``.

    A member contributes only unmeasured classes, and only if most of those are consistent.
    """
    for member in members:
        rows = np.flatnonzero(~np.isin(member.statistics.classes, classes.measured_classes))
        if member.age or not rows.size:
            continue
        labels = member.statistics.classes[rows]
        means = classes.whitening.whiten_features(member.statistics.read_means(rows) - classes.center)
        is_consistent = _find_consistent_means(classes, labels, means, parameters)
        if 2 * np.count_nonzero(is_consistent) > rows.size:
            rows, labels = rows[is_consistent], labels[is_consistent]
            classes.means[labels] = means[is_consistent]
            classes.errors[labels] = means.shape[1] / member.counts[rows]
            classes = classes._replace(measured_classes=np.union1d(classes.measured_classes, labels))
    return classes


def _find_consistent_means(
    classes: GaussianClasses, labels: Array, means: Array, parameters: ClassifierParameters
) -> Array:
    """Return a mask (N,) for the whitened ``means`` (N, D) of the classes ``labels``.

    A class is known if it is measured or the base encodes it. The nearest known class of a known label's mean
    must be that label. The mean of any other label must be far from every known class.
    """
    measured, squared_norms = classes.measured_classes, dot_rows(classes.means, classes.means)
    is_known = squared_norms >= MIN_RELATIVE_SQUARED_NORM * np.median(squared_norms[measured])
    is_known[measured] = True
    squared_norms[~is_known] = np.inf
    sample = sample_evenly(measured, parameters.small_sample_size)
    differences = (
        classes.means[sample] - classes.means[find_neighbors(classes.means, sample, measured, 1)[:, 0]]
    )
    min_squared_distance = _MIN_RELATIVE_SQUARED_DISTANCE * np.median(dot_rows(differences, differences))

    def check_rows(rows: slice) -> Array:
        distances = compute_squared_distances(means[rows], classes.means, squared_norms)
        is_distant = distances.min(axis=1).astype(np.float64) > min_squared_distance
        mask: Array = np.where(is_known[labels[rows]], distances.argmin(axis=1) == labels[rows], is_distant)
        return mask

    return np.concatenate(map_row_blocks(check_rows, (labels.size, len(classes.means))))
