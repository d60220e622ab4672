"""The inputs' importance, normalised per layer."""

import math
from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FISHER_PREFIX, get_kronecker_keys
from fedmerge.merge.graph import MergePlan, TaskContext, TensorReference
from fedmerge.merge.kernels.floats import sum_floats, sum_rows


@dataclass(frozen=True)
class DenseImportance:
    """F̂ = scale · fisher. ``fisher`` has the tensor's shape and its stored dtype, bfloat16 or float32.

    ``scale`` can exceed the float32 range, so multiply in float64.
    """

    fisher: Array
    scale: float


@dataclass(frozen=True)
class FactoredImportance:
    """F̂.reshape(O, -1)[o, d] = row_factor[o] · column_factor[d], in float64. A bias has one column."""

    row_factor: Array
    column_factor: Array


TensorImportance = DenseImportance | FactoredImportance


def has_kronecker_factors(plan: MergePlan, layer: LayerSpec) -> bool:
    return plan.settings.importance == "kronecker" and layer.supports_kronecker


def list_parameter_names(plan: MergePlan, layer: LayerSpec) -> list[str]:
    """Return the names of the layer's tensors that have importance."""
    return [name for name in layer.tensor_names if plan.spec.tensors_by_name[name].has_importance]


def list_importance_reads(plan: MergePlan, input_index: int, layer: LayerSpec) -> list[TensorReference]:
    """Return the tensors that ``read_layer_importance`` reads."""
    if has_kronecker_factors(plan, layer):
        keys = list(get_kronecker_keys(layer.name))
    else:
        keys = [FISHER_PREFIX + name for name in list_parameter_names(plan, layer)]
    return [TensorReference(input_index, key) for key in keys]


def compute_inverse_mean(total: float, count: int) -> float:
    """Return the scale that brings the mean of ``count`` values to 1, or 0 if their ``total`` is 0."""
    return count / total if total > 0 else 0.0


def compute_factor_diagonal(basis: Array, diagonal: Array) -> Array:
    """Return diag(basisᵀ basis) + diagonal in float64, for basis (r, D) and diagonal (D,)."""
    return sum_rows(np.square(basis, dtype=np.float64)) + diagonal.astype(np.float64)


def read_fisher_scale(context: TaskContext, plan: MergePlan, input_index: int, layer: LayerSpec) -> float:
    """Return 1 / mean(F) over the weight and bias of a layer with a diagonal Fisher, or 0 if F is 0."""
    arrays = [context.read_tensor(*read) for read in list_importance_reads(plan, input_index, layer)]
    total = math.fsum(sum_floats(fisher) for fisher in arrays)
    return compute_inverse_mean(total, sum(fisher.size for fisher in arrays))


def read_layer_importance(
    context: TaskContext, plan: MergePlan, input_index: int, layer: LayerSpec
) -> dict[str, TensorImportance]:
    """Return F̂ = F / mean(F) by tensor name, undamped and in the input's own unit order.

    The mean covers the layer's weight and bias together, and F̂ = 0 if it is 0. With Kronecker factors,
    F = diag(G) ⊗ diag(A), where A is the second moment of the inputs and of the bias's constant 1.
    """
    arrays = [context.read_tensor(*read) for read in list_importance_reads(plan, input_index, layer)]
    if not has_kronecker_factors(plan, layer):
        scale = read_fisher_scale(context, plan, input_index, layer)
        names = list_parameter_names(plan, layer)
        return {name: DenseImportance(fisher, scale) for name, fisher in zip(names, arrays, strict=True)}
    input_mean, input_basis, input_diagonal, output_basis, output_diagonal = arrays
    rows = compute_factor_diagonal(output_basis, output_diagonal)
    rows *= compute_inverse_mean(sum_floats(rows), rows.size)
    columns = compute_factor_diagonal(input_basis, input_diagonal) + np.square(input_mean, dtype=np.float64)
    bias_count = int(layer.bias is not None)
    scale = compute_inverse_mean(sum_floats(columns) + bias_count, columns.size + bias_count)
    factors = ((layer.weight, columns * scale), (layer.bias, np.array([scale])))
    return {name: FactoredImportance(rows, column_factor) for name, column_factor in factors if name}
