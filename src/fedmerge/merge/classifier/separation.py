"""Predicts how well the new version's discriminant separates the classes, relative to one of the base."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.damping import whiten_covariance
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import read_statistics, select_classes
from fedmerge.merge.classifier.prediction import predict_moments, read_unexplained_variance, widen_covariance
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.classifier.whitened_means import pool_whitened_means
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows

_MAX_CLASS_COUNT = 2048


class PredictedClasses(NamedTuple):
    """What the feature maps predict for a sample of the classes: ``means`` (C, D) and ``covariance`` (D, D).

    ``base_distances`` (C,) are the whitened distances from the nearest other class in the base's features.
    The scalar ``variance`` is that of the predicted features within classes.
    """

    means: Array
    covariance: Array
    base_distances: Array
    variance: Array

    def measure_separation(self, errors: Array, parameters: ClassifierParameters) -> float:
        """Return the median class's distance over that in the base, for ``predict_move``'s ``errors``."""
        whitening = whiten_covariance(widen_covariance(self.covariance, errors), parameters)
        distances, is_defined = (
            _measure_nearest_distances(whitening.whiten_features(self.means)),
            self.base_distances > 0,
        )
        return float(np.median(distances[is_defined] / self.base_distances[is_defined]))


def predict_classes(
    inputs: AlignedInputs, layer: LayerSpec, parameters: ClassifierParameters
) -> PredictedClasses | None:
    """Return None unless current inputs separate two classes."""
    members = [m for m in read_statistics(inputs, layer, parameters) if m.has_feature_map and not m.age]
    classes = np.unique(np.concatenate([np.zeros(0, int), *(item.statistics.classes for item in members)]))
    if (classes := sample_evenly(classes, _MAX_CLASS_COUNT)).size < 2:
        return None
    members = [item for member in members if (item := select_classes(member, classes)).counts.size]
    weight, shared = inputs.get_tensor_spec(str(layer.weight)), SharedValues()
    base = pool_whitened_means([members], (classes.size, weight.shape[1]), shared, parameters)
    if not ((distances := _measure_nearest_distances(base.groups[0].means)) > 0).any():
        return None
    shifts, fit_moments = predict_moments(inputs, weight, members, base, parameters)
    root, _, covariance = fit_moments()
    means = multiply_matrices(base.groups[0].means, root, add_to=shifts.means)
    variance = parameters.residual_variance_weight * read_unexplained_variance(inputs, members)
    return PredictedClasses(means, covariance, distances, np.array(variance + dot_all(root, root)))


def _measure_nearest_distances(means: Array) -> Array:
    classes = np.arange(len(means))
    differences = means - means[find_neighbors(means, classes, classes, 1)[:, 0]]
    distances: Array = np.sqrt(dot_rows(differences, differences))
    return distances
