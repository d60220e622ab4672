"""The special cases of rebasing: inputs without a base, tensors that all inputs share, and dead channels."""

from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.degenerate_rows import find_degenerate_rows
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape, round_to_tensor
from fedmerge.merge.averaging.rebasing import RebasedContext, list_rebasing_reads
from fedmerge.merge.graph import BASE_INDEX, TensorReference
from fedmerge.merge.kernels.floats import dot_rows, sum_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.permutation import compute_axis_index
from fedmerge.merge.views import OverridingContext


@dataclass(frozen=True)
class _LateInputContext(RebasedContext):
    kept_names: Collection[str]

    def _get_origin(self, input_index: int, name: str) -> tuple[int, float] | None:
        """Without its own base, an input is θ + s² (w - θ): that difference also undoes the newer rounds."""
        if name in self.kept_names:
            return None
        if self.plan.get_base_index(input_index) is None:
            return BASE_INDEX, 1 / (1 + self.plan.inputs[input_index].age) ** 2
        return super()._get_origin(input_index, name)


def rebase_late_inputs(inputs: AlignedInputs, component: Component) -> AlignedInputs:
    if not (reads := list_rebasing_reads(inputs.plan, component.tensor_names)):
        return inputs
    old_indices = inputs.plan.old_base_indices
    kept_names = set(filter(inputs.is_frozen, {key.removeprefix(WEIGHT_PREFIX) for _, key in reads}))
    if len(inputs.shares) == 1:  # Every tensor counts as frozen, also the trained ones.
        kept_names = set()
    elif len(old_indices) == len(inputs.shares):  # An old base's tensor must not replace the newer one.
        kept_names = {name for name in kept_names if not inputs.has_equal_tensor(0, old_indices[0], name)}
    context = _LateInputContext(inputs.context, inputs.plan, inputs.permutations, kept_names)
    rebased = replace(inputs, context=context)
    variances = {
        TensorReference(index, WEIGHT_PREFIX + name): _estimate_variance(
            inputs, rebased, (index, old_index), weight_name, name
        )
        for batch_norm in component.layers[1:]
        if (name := str(batch_norm.running_var)) not in kept_names
        and (weight_name := str(component.layers[0].weight)) not in kept_names
        for index, old_index in old_indices.items()
    }
    return replace(inputs, context=OverridingContext(context, variances))


def _compute_squared_row_norms(inputs: AlignedInputs, index: int, name: str) -> Array:
    slices = list_row_blocks(*get_matrix_shape(inputs.get_tensor_spec(name)))
    blocks = (inputs.read_aligned_rows(index, name, rows).astype(np.float64) for rows in slices)
    return np.concatenate([dot_rows(block, block) for block in blocks])


def _estimate_variance(
    stored: AlignedInputs, rebased: AlignedInputs, indices: tuple[int, int], weight_name: str, name: str
) -> Array:
    """Return a late input's running variance in its own unit order. ``indices`` is that input and its base.

    Rebasing gives a multiple of the base's variance, which is far too low if the base's row is dead and the
    rebased one is not. Such a row gets the variance per squared norm of the input and its two bases.
    """
    index, tensor, sources = indices[0], stored.get_tensor_spec(name), (*indices, BASE_INDEX)
    norms = np.array([_compute_squared_row_norms(stored, source, weight_name) for source in sources])
    variances = np.array([stored.read_aligned_rows(i, name, slice(None))[0] for i in sources], np.float64)
    rebased_norms, total_norms = _compute_squared_row_norms(rebased, index, weight_name), sum_rows(norms)
    rows = np.flatnonzero(find_degenerate_rows(rebased_norms, norms[-1:]) & (total_norms > 0))
    variance = rebased.read_stored_rows(index, name, None)[0].astype(np.float64)
    order = compute_axis_index(tensor, 0, stored.permutations[index])
    estimates = sum_rows(variances)[rows] * rebased_norms[rows] / total_norms[rows]
    variance[rows if order is None else order[rows]] = estimates
    return round_to_tensor(variance, tensor)
