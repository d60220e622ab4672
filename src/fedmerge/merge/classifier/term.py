"""The term of J in algorithm 4 of a classifier W = [weight, bias] with class statistics:

    ‖W - V‖ / (‖W‖ + ‖V‖) + error_weight · e(W)

V is the discriminant of the inputs. The distance covers every class and the logits' scale. The predicted
error e does not depend on V, so the guard replaces a V that separates the classes worse than the plain mean.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.head_rows import normalize_rows
from fedmerge.formats.spec import LayerSpec, ModelSpec
from fedmerge.merge.averaging.folding import divide_or_default
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.gaussians import GaussianClasses
from fedmerge.merge.classifier.margins import find_pairs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows, multiply_vector, sum_floats, sum_rows
from fedmerge.merge.parallel import map_row_blocks


def read_head_rows(spec: ModelSpec, tensors: Arrays, rows: slice | Array) -> Array:
    """Return float32 ``rows`` of [weight, bias]."""
    head = spec.classifier_head
    weight = tensors[head.weight][rows].astype(np.float32, copy=False)
    if spec.has_unit_rows:
        weight = normalize_rows(weight)
    bias = tensors[head.bias][rows] if head.bias else np.zeros(len(weight))
    return np.column_stack([weight, bias.astype(np.float32)])


def sum_squares(spec: ModelSpec, tensors: Arrays, discriminant: Arrays) -> Array:
    """Return ‖W - V‖², ‖W‖² and ‖V‖² as float64 (3,). These add over blocks of rows."""

    def sum_block(rows: slice) -> list[float]:
        own, fitted = read_head_rows(spec, tensors, rows), read_head_rows(spec, discriminant, rows)
        return [dot_all(matrix, matrix) for matrix in (own - fitted, own, fitted)]

    return sum_rows(np.array(map_row_blocks(sum_block, discriminant[spec.classifier_head.weight].shape)))


def compute_distance(squares: Array) -> float:
    """Return the first part of the term from the result of ``sum_squares``."""
    distance, *norms = map(math.sqrt, squares)
    return distance / (sum(norms) or 1.0)


class ErrorModel(NamedTuple):
    """The catalog's ``classes`` of P pairs of neighbours, first ones first, and their ``means`` (2 P, D).

    ``root`` and ``center`` are those of the means' whitened coordinates.
    """

    classes: Array
    means: Array
    root: Array
    center: Array
    weight: Array

    @classmethod
    def from_classes(cls, classes: GaussianClasses, parameters: ClassifierParameters) -> Self:
        rows = find_pairs(classes, parameters.small_sample_size).ravel()
        return cls(
            classes.subset.classes[rows],
            classes.means[rows],
            classes.whitening.root,
            classes.center,
            np.array(classes.error_weight),
        )

    def predict_error(self, rows: Array) -> float:
        """Return the mean of (1 - m / √(m² + s²)) / 2, for the head ``rows`` (2 P, D + 1) of ``classes``.

        Within a class, its logit exceeds the other one's by the mean m, with the standard deviation s.
        """
        differences = np.subtract(*np.split(rows, 2))
        weight = np.ascontiguousarray(differences[:, :-1])
        offsets = multiply_vector(weight, self.center) + differences[:, -1]
        whitened = multiply_matrices(weight, self.root.T)
        first, second = (dot_rows(whitened, means) + offsets for means in np.split(self.means, 2))
        margins = np.array([first, -second])
        ratios = divide_or_default(margins, np.sqrt(np.square(margins) + dot_rows(whitened, whitened)), 0.0)
        return float(self.weight) * (1 - sum_floats(ratios) / ratios.size) / 2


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
        self._inputs, self._layer, self._discriminant = inputs, layer, discriminant
        self._model = ErrorModel.from_classes(classes, parameters)

    def compute_solution(self) -> Arrays:
        return self._discriminant

    def compute_mean(self) -> Arrays:
        return assemble_mean(self._inputs, self._layer)

    def compute_spread(self) -> float:
        return self.evaluate(self._discriminant)

    def evaluate(self, tensors: Arrays) -> float:
        spec, error_weight = self._inputs.plan.spec, self._inputs.parameters.classifier_error_weight
        error = self._model.predict_error(read_head_rows(spec, tensors, self._model.classes))
        return compute_distance(sum_squares(spec, tensors, self._discriminant)) + error_weight * error
