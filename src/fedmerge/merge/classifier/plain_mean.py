"""The plain importance-weighted mean of a fitted classifier, with which the guard compares it.

Its parts each average a block of rows where the inputs' weights are stored; see ``relays.py``.
"""

from functools import partial

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX, WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component, ComponentPart
from fedmerge.merge.averaging.diagonal import UNIT_SCALE, DiagonalLayer, average_tensor, read_fisher_scales
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.layer_factors import LayerFactors
from fedmerge.merge.classifier.trained_rows import list_part_rows
from fedmerge.merge.graph import Arrays, MergePlan, TensorReference
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.kernels.averaging import WeightedMatrix, create_permuted_matrix
from fedmerge.merge.rare_changes import hide_rare_changes

_IMPORTANCE_PART = "importance"
_ROW_PART_PREFIX = "mean-"


def list_mean_parts(
    plan: MergePlan, component: Component, reads: tuple[TensorReference, ...]
) -> list[ComponentPart]:
    """``reads`` are those of the component's own task."""
    layer = component.layers[0]
    row_reads = tuple(read for read in reads if read.key.startswith((WEIGHT_PREFIX, FISHER_PREFIX)))
    row_parts = [
        ComponentPart(
            f"{_ROW_PART_PREFIX}{rows.start}",
            row_reads,
            partial(_average_rows, layer, rows),
            (_IMPORTANCE_PART,),
        )
        for rows in list_part_rows(plan, component)
    ]
    return [ComponentPart(_IMPORTANCE_PART, reads, partial(_summarize_importance, layer)), *row_parts]


def assemble_mean(inputs: AlignedInputs, layer: LayerSpec) -> Arrays:
    parts = inputs.read_parts(_ROW_PART_PREFIX)
    tensors = {str(layer.weight): np.concatenate([part["rows"] for part in parts])}
    if layer.bias:
        tensors[layer.bias] = _average_tensor(inputs, layer, layer.bias, slice(0, 1))["rows"][0]
    return tensors


def _summarize_importance(layer: LayerSpec, inputs: AlignedInputs) -> Arrays:
    """Return what a block of rows needs to know about the whole layer's importance."""
    if not has_kronecker_factors(inputs.plan, layer):
        return {"scales": read_fisher_scales(inputs, layer)}
    factors = LayerFactors(inputs, layer, layer.bias is not None, inputs.parameters)
    return {"rows": factors.row_weights.astype(np.float32), "columns": factors.column_weights}


def _average_rows(layer: LayerSpec, rows: slice, inputs: AlignedInputs) -> Arrays:
    name = str(layer.weight)
    return _average_tensor(hide_rare_changes(inputs, [name], rows), layer, name, rows)


def _average_tensor(inputs: AlignedInputs, layer: LayerSpec, name: str, rows: slice) -> Arrays:
    (importance,) = inputs.read_parts(_IMPORTANCE_PART)

    def read_member(index: int, block: slice) -> WeightedMatrix:
        if "scales" in importance:
            damping = inputs.parameters.diagonal_damping
            return DiagonalLayer(inputs, layer, damping, importance["scales"]).read_member(name, index, block)
        row_weights, column_weights = importance["rows"][index], importance["columns"][index]
        if name == layer.bias:  # A vector is read as one row.
            row_weights, column_weights = column_weights[-1:], row_weights
        values = inputs.read_matrix(index, name, block)
        columns = create_permuted_matrix(column_weights[None, : values.column_count])
        return WeightedMatrix(values, UNIT_SCALE, columns, row_weights[block].astype(np.float64), 0.0)

    dtype = NUMPY_DTYPES[inputs.get_tensor_spec(name).dtype]
    return {"rows": average_tensor(inputs, name, read_member, dtype, rows)[0]}
