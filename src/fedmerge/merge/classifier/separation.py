"""Predicts how well the new version's discriminant separates the classes, relative to one of the base."""

from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import read_statistics, select_classes
from fedmerge.merge.classifier.prediction import predict_move, read_unexplained_variance
from fedmerge.merge.classifier.subset import SharedValues, sample_evenly
from fedmerge.merge.classifier.whitened_means import pool_whitened_means
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows

_MAX_CLASS_COUNT = 2048


class PredictedSeparation(NamedTuple):
    """``ratio`` is the median class's whitened distance from the nearest other one, over that in the base.

    ``variance`` is that of the features within classes, as the feature maps predict it.
    """

    ratio: float
    variance: float


def predict_separation(
    inputs: AlignedInputs, layer: LayerSpec, errors: Array, parameters: ClassifierParameters
) -> PredictedSeparation | None:
    """``errors`` are those of ``predict_move``. Return None unless current inputs separate two classes."""
    members = [m for m in read_statistics(inputs, layer, parameters) if m.has_feature_map and not m.age]
    classes = np.unique(np.concatenate([np.zeros(0, int), *(item.statistics.classes for item in members)]))
    if (classes := sample_evenly(classes, _MAX_CLASS_COUNT)).size < 2:
        return None
    members = [item for member in members if (item := select_classes(member, classes)).counts.size]
    weight, shared = inputs.get_tensor_spec(str(layer.weight)), SharedValues()
    base = pool_whitened_means([members], (classes.size, weight.shape[1]), shared, parameters)
    move = predict_move(inputs, weight, members, base, errors, shared, parameters)
    means = base.groups[0].means
    moved = move.whitening.whiten_features(multiply_matrices(means, move.root, add_to=move.shifts.means))
    distances, moved_distances = map(_measure_nearest_distances, (means, moved))
    if not (is_defined := distances > 0).any():
        return None
    ratio = float(np.median(moved_distances[is_defined] / distances[is_defined]))
    variance = parameters.residual_variance_weight * read_unexplained_variance(inputs, members)
    return PredictedSeparation(ratio, variance + dot_all(move.root, move.root))


def _measure_nearest_distances(means: Array) -> Array:
    classes = np.arange(len(means))
    differences = means - means[find_neighbors(means, classes, classes, 1)[:, 0]]
    distances: Array = np.sqrt(dot_rows(differences, differences))
    return distances
