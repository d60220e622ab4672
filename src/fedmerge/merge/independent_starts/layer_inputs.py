"""Finds the matrix products of a backbone's layers, and records the rows that they multiply."""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedmerge.formats.backbone import Backbone, Operation, Shape
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec, ModelSpec
from fedmerge.merge.reference.interpreter import Interpreter


class RecordedValue(NamedTuple):
    """One batch's result (``row_count``, ``column_count``) of the operation ``operation_index``."""

    operation_index: int
    row_count: int
    column_count: int


class LayerProduct(NamedTuple):
    """``layer`` multiplies the rows of ``operand`` by its weight, after the reordering ``views``."""

    layer: LayerSpec
    operand: RecordedValue
    output: RecordedValue
    views: tuple[Operation, ...]

    def compute_column_order(self, weight_shape: Sequence[int]) -> Array:
        """Return the operand's column for each column of the flattened weight."""
        indices = np.arange(math.prod(weight_shape), dtype=np.int32).reshape(weight_shape)
        for operator, _, attributes in self.views:
            indices = indices.reshape(attributes) if operator == "reshape" else indices.transpose(attributes)
        return np.argsort(indices[:, 0])


def _keeps_rows(weight_shape: Shape, views: Sequence[Operation]) -> bool:
    """Return whether ``views`` reorder all rows of a weight alike, and then transpose it."""
    if not views or views[-1][::2] != ("permute", (1, 0)):
        return False
    return all(
        attributes[0] == (weight_shape[0] if operator == "reshape" else 0)
        for operator, _, attributes in views[:-1]
    )


def list_layer_products(spec: ModelSpec) -> list[LayerProduct]:
    """Return, in execution order, the layers whose weight enters one matrix product and nothing else."""
    assert spec.backbone is not None
    backbone, shapes = spec.backbone, spec.backbone.infer_shapes(spec.backbone_shapes)
    layers = {layer.weight: layer for layer in spec.layers if layer.supports_kronecker}
    reader_counts = Counter(operand for _, operands, _ in backbone.operations for operand in operands)
    dependents, products = backbone.find_dependents(0), []
    for output_index, (operator, operands, _) in enumerate(backbone.operations):
        if operator != "matmul" or operands[0] not in dependents or len(shapes[operands[0]]) != 2:
            continue
        index, views = operands[1], list[Operation]()
        while reader_counts[index] == 1 and backbone.operations[index][0] in ("reshape", "permute"):
            views.insert(0, backbone.operations[index])
            index = views[0][1][0]
        source_operator, _, attributes = backbone.operations[index]
        if source_operator == "tensor" and reader_counts[index] == 1:
            layer = layers.get(backbone.tensor_names[attributes[0]])
            if layer and _keeps_rows(shapes[index], views):
                operand, output = (RecordedValue(item, *shapes[item]) for item in (operands[0], output_index))
                products.append(LayerProduct(layer, operand, output, tuple(views)))
    return products


def _select_row_step(value: RecordedValue, max_row_count: int) -> int:
    """The step is coprime to the row count, so the rows cover all positions of a sample."""
    step = min(-(-value.row_count // max_row_count), value.row_count)
    while math.gcd(step, value.row_count) > 1 and step < value.row_count:
        step += 1
    return step


class RowRecorder:
    """Runs models on ``batches``, which are values of the operation ``source``."""

    def __init__(self, backbone: Backbone, source: int, batches: Sequence[Array], max_row_count: int) -> None:
        self._backbone, self._source, self._batches = backbone, source, batches
        self._max_row_count = -(-max_row_count // len(batches))

    def iterate_rows(
        self, read_tensor: Callable[[str], Array], values: Sequence[RecordedValue]
    ) -> Iterator[list[Array]]:
        """Yield, for each batch, evenly spaced float32 rows of each of ``values``."""
        operations = list(self._backbone.operations[: max(value.operation_index for value in values) + 1])
        sizes, results = [], []
        for value in values:
            step = _select_row_step(value, self._max_row_count)
            sizes.append(len(range(0, value.row_count, step)) * value.column_count)
            operations.append(("slice", (value.operation_index,), (0, 0, value.row_count, step)))
            operations.append(("reshape", (len(operations) - 1,), (sizes[-1],)))
            results.append(len(operations) - 1)
        backbone = Backbone(
            input_shape=self._backbone.input_shape,
            tensor_names=self._backbone.tensor_names,
            constants=self._backbone.constants,
            operations=(*operations, ("concatenate", tuple(results), (0,))),
        )
        interpreter = Interpreter(backbone, read_tensor, self._source)
        for batch in self._batches:
            parts = np.split(interpreter.compute_features(batch), np.cumsum(sizes[:-1], dtype=np.int64))
            yield [part.reshape(-1, value.column_count) for part, value in zip(parts, values, strict=True)]
