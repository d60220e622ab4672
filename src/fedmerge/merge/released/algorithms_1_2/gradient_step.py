"""The gradient step that algorithm 1 adds to each hidden layer."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import get_base_gradient_key
from fedmerge.merge.graph import MergePlan, TensorReference
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, dot_rows
from fedmerge.merge.released.algorithms_1_2.outliers import compute_discounts
from fedmerge.merge.released.averaging.factors import Factor, InverseFactor
from fedmerge.merge.released.averaging.folding import FoldedLayer
from fedmerge.merge.released.averaging.inputs import AlignedInputs


def list_gradient_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    """Return the base gradients of the inputs that have one. They are in the base's unit order.

    Alignment gives the merged model that order only if the plan has a base.
    """
    key = get_base_gradient_key(layer.name)
    if not plan.has_base or layer.name == plan.spec.classifier:
        return []
    return [TensorReference(index, key) for index, summary in enumerate(plan.inputs) if key in summary.keys]


def compute_descent_direction(
    inputs: AlignedInputs, layer: LayerSpec, folded: FoldedLayer, output_factor: Factor, input_factor: Factor
) -> Array | None:
    """Return a positive multiple of -Ḡ⁻¹ (Σ n_k g_k) Ā⁻¹ as a folded matrix, or None without gradients.

    g_k is the gradient of member k's loss at the base. Each member's weights have moved toward its own
    optimum, and their merge is biased by that; the sum of the gradients is that of the pooled loss.
    """
    reads = list_gradient_reads(inputs.plan, layer)
    if not reads:
        return None
    row_count, column_count = output_factor.diagonal.size, input_factor.diagonal.size
    gradients = [inputs.context.read_tensor(*read).astype(np.float32) for read in reads]
    lefts = [gradient[:, :row_count] for gradient in gradients]
    rights = [gradient[:, row_count : row_count + column_count] for gradient in gradients]
    energies = [dot_all(dot_rows(u, u), dot_rows(v, v)) for u, v in zip(lefts, rights, strict=True)]
    weights = np.array([inputs.shares[read.input_index] for read in reads]) * compute_discounts(energies)
    # Only the direction matters; this scale keeps any loss scale within the float32 range.
    scale = np.sqrt(dot_all(weights, np.array(energies)))
    if not scale > 0:
        return None
    weighted = [
        (left * (-weight / scale)).astype(np.float32) for left, weight in zip(lefts, weights, strict=True)
    ]
    descent = multiply_matrices(np.concatenate(weighted).T, np.concatenate(rights))
    direction = InverseFactor(output_factor).multiply_left(
        InverseFactor(input_factor).multiply_right(descent)
    )
    direction[:, folded.free_column_count :] = 0
    return direction
