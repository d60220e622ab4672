"""The plain importance-weighted mean of a fitted classifier, with which the guard compares it.

Its parts each average a block of rows where the inputs' weights are stored; see ``relays.py``.
"""

from functools import partial

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX, WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component, ComponentPart
from fedmerge.merge.averaging.diagonal import UNIT_SCALE, DiagonalLayer, average_tensor, read_fisher_scales
from fedmerge.merge.averaging.inputs import AlignedInputs, round_to_dtype
from fedmerge.merge.averaging.layer_factors import read_mean_weights
from fedmerge.merge.classifier.row_operations import map_class_blocks
from fedmerge.merge.classifier.trained_rows import list_part_rows
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.importance import has_kronecker_factors
from fedmerge.merge.kernels.averaging import WeightedMatrix, add_scaled_rows, create_permuted_matrix
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.rare_changes import hide_rare_changes

MEAN_PART_PREFIX = "mean-"
BIAS_PART = "bias"
_IMPORTANCE_PART = "importance"


def list_mean_parts(
    plan: MergePlan, component: Component, reads: tuple[TensorReference, ...]
) -> list[ComponentPart]:
    """``reads`` are those of the component's own task."""
    layer = component.layers[0]
    row_reads = tuple(read for read in reads if read.key.startswith((WEIGHT_PREFIX, FISHER_PREFIX)))
    row_parts = [
        ComponentPart(
            f"{MEAN_PART_PREFIX}{rows.start}",
            row_reads,
            partial(_average_rows, layer, rows),
            (_IMPORTANCE_PART,),
        )
        for rows in list_part_rows(plan, component)
    ]
    return [
        ComponentPart(_IMPORTANCE_PART, reads, partial(_summarize_importance, layer)),
        ComponentPart(BIAS_PART, reads, partial(_average_bias, layer), (_IMPORTANCE_PART,)),
        *row_parts,
    ]


def assemble_mean(inputs: AlignedInputs, layer: LayerSpec) -> Arrays:
    weight = np.concatenate([part["rows"] for part in inputs.read_parts(MEAN_PART_PREFIX)])
    bias = {layer.bias: inputs.read_parts(BIAS_PART)[0]["bias"].copy()} if layer.bias else {}
    return {str(layer.weight): weight} | bias


def _average_bias(layer: LayerSpec, inputs: AlignedInputs) -> Arrays:
    """The ``bias`` of a layer without one is empty."""
    return {
        "bias": _average_tensor(inputs, layer, layer.bias, slice(0, 1))["rows"][0]
        if layer.bias
        else np.empty(0)
    }


def _summarize_importance(layer: LayerSpec, inputs: AlignedInputs) -> Arrays:
    """Return what a block of rows needs to know about the whole layer's importance."""
    if not has_kronecker_factors(inputs.plan, layer):
        return {"scales": read_fisher_scales(inputs, layer)}
    row_weights, column_weights = read_mean_weights(inputs, layer)
    return {"rows": row_weights.astype(np.float32), "columns": column_weights}


def _average_rows(layer: LayerSpec, rows: slice, inputs: AlignedInputs) -> Arrays:
    name = str(layer.weight)
    inputs, classes = hide_rare_changes(inputs, [name], rows), np.arange(inputs.plan.spec.class_count)
    held_count = sum(inputs.select_held_rows(index, name, classes).size for index in inputs.indices)
    is_sparse = inputs.plan.has_base and 2 * held_count < len(inputs.indices) * classes.size
    if (
        is_sparse
        and has_kronecker_factors(inputs.plan, layer)
        and inputs.get_tensor_spec(name).dtype != "F64"
    ):
        return {"rows": _average_held_rows(inputs, name, classes[rows])}
    return _average_tensor(inputs, layer, name, rows)


def _average_held_rows(inputs: AlignedInputs, name: str, classes: Array) -> Array:
    """Return base + Σ h_k (w_k - base) / Σ h_k for consecutive ``classes``, over the inputs that hold each.

    The sums are float32, which is precise enough because they hold changes.
    """
    (importance,), tensor = inputs.read_parts(_IMPORTANCE_PART), inputs.get_tensor_spec(name)
    column_weights = importance["columns"][:, : tensor.shape[1]].astype(np.float32)

    def average_block(block: slice) -> Array:
        start, stop = int(classes[block][0]), int(classes[block][-1]) + 1
        base = inputs.read_stored_rows(BASE_INDEX, name, slice(start, stop)).astype(np.float32)
        total, row_weights = np.zeros_like(base), importance["rows"][:, start:stop]
        for index in inputs.indices:
            if (held := inputs.select_held_rows(index, name, classes[block])).size:
                changes = inputs.read_aligned_rows(index, name, held) - base[held - start]
                changes *= column_weights[index]
                add_scaled_rows(changes, row_weights[index, held - start], total, held - start)
        total /= np.maximum(multiply_matrices(row_weights.T, column_weights), np.finfo(np.float32).tiny)
        return round_to_dtype(np.where(total == 0, base, base + total), tensor)

    mean = np.empty((classes.size, tensor.shape[1]), NUMPY_DTYPES[tensor.dtype])
    return map_class_blocks(average_block, mean.shape, mean)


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
