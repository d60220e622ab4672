"""The term of J of a classifier W = [weight, bias] with class statistics:

    ‖W - V‖ / (‖W‖ + ‖V‖) + error_weight · e(W)

V is the discriminant of the inputs. The distance covers every class and the logits' scale. The predicted
error e does not depend on V, so the guard replaces a V that separates the classes worse than the plain mean.
"""

import math

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.gaussians import GaussianClasses
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean
from fedmerge.merge.classifier.pooling import sample_evenly
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.parallel import map_row_blocks


class FittedClassifier:
    """``classes`` are in the merged model's features, and ``discriminant`` was fitted to them."""

    def __init__(
        self,
        inputs: AlignedInputs,
        layer: LayerSpec,
        discriminant: Arrays,
        classes: GaussianClasses,
        parameters: ClassifierParameters,
    ) -> None:
        self._inputs, self._layer, self._discriminant, self._classes = inputs, layer, discriminant, classes
        self._sample = sample_evenly(classes.measured_classes, parameters.small_sample_size)
        self._neighbors = find_neighbors(classes.means, self._sample, classes.measured_classes, 1)[:, 0]

    def compute_solution(self) -> Arrays:
        return self._discriminant

    def compute_mean(self) -> Arrays:
        return assemble_mean(self._inputs, self._layer)

    def evaluate(self, tensors: Arrays) -> float:
        error_weight = self._inputs.parameters.classifier_error_weight
        return self._measure_distance(tensors) + error_weight * self._predict_error(tensors)

    def _read_rows(self, tensors: Arrays, rows: slice | Array) -> Array:
        """Return float32 ``rows`` of [weight, bias]."""
        weight = tensors[str(self._layer.weight)][rows].astype(np.float32, copy=False)
        if self._inputs.plan.spec.has_unit_rows:
            weight = normalize_rows(weight)
        bias = tensors[self._layer.bias][rows] if self._layer.bias else np.zeros(len(weight))
        return np.column_stack([weight, bias.astype(np.float32)])

    def _measure_distance(self, tensors: Arrays) -> float:
        def sum_squares(rows: slice) -> list[float]:
            own, fitted = self._read_rows(tensors, rows), self._read_rows(self._discriminant, rows)
            return [dot_all(matrix, matrix) for matrix in (own - fitted, own, fitted)]

        squares = sum_rows(np.array(map_row_blocks(sum_squares, self._classes.means.shape)))
        distance, *norms = map(math.sqrt, squares)
        return distance / (sum(norms) or 1.0)

    def _predict_error(self, tensors: Arrays) -> float:
        """Return the mean of (1 - m / √(m² + s²)) / 2 over both classes of each pair of neighbours.

        Within a class, its logit exceeds the other one's by the mean m, with the standard deviation s.
        """
        classes = self._classes
        differences = self._read_rows(tensors, self._sample) - self._read_rows(tensors, self._neighbors)
        weight = np.ascontiguousarray(differences[:, :-1])
        offsets = multiply_vector(weight, classes.center) + differences[:, -1]
        whitened = classes.whitening.whiten_weight(weight)
        first, second = (
            dot_rows(whitened, classes.means[i]) + offsets for i in (self._sample, self._neighbors)
        )
        margins = np.array([first, -second])
        ratios = divide_or_default(margins, np.sqrt(np.square(margins) + dot_rows(whitened, whitened)), 0.0)
        return (1 - sum_floats(ratios) / ratios.size) / 2
