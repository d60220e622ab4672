"""Chooses the inputs and the classifier rows of algorithm 2's mean step u.

The model and u are two equations in the inputs, so u needs one input more than a model does. For the same
reason, the inputs that the model has and u lacks must not be few enough for a subtraction to isolate them.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import quantize_change
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.merge.graph import Arrays, MergePlan
from fedmerge.merge.released.averaging.components import Component
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.catalog import read_row_weights
from fedmerge.merge.released.mean_step import list_mean_step_tensors, sum_changes

MIN_AVERAGED_COUNT = 4
MIN_OMITTED_COUNT = 3


def _is_private(averaged_count: int | Array, omitted_count: int | Array) -> Array:
    is_remainder_private = (omitted_count == 0) | (omitted_count >= MIN_OMITTED_COUNT)
    return np.asarray((averaged_count >= MIN_AVERAGED_COUNT) & is_remainder_private)


def select_averaged_inputs(plan: MergePlan) -> list[int]:
    """Return the indices of the inputs that the mean step averages; none if there is no mean step.

    The corrections of the averaged inputs sum to 0, so an input without one biases the others toward itself.
    Such inputs, and late or carried ones, are therefore omitted whenever privacy permits it.
    """
    corrected = [index for index, summary in enumerate(plan.inputs) if DRIFT_CORRECTED_KEY in summary.keys]
    if not plan.has_base or len(corrected) < MIN_AVERAGED_COUNT:
        return []
    current = [i for i in corrected if plan.inputs[i].age == 0 and not plan.inputs[i].is_carried]
    is_private = _is_private(len(current), len(plan.inputs) - len(current))
    return current if is_private else list(range(len(plan.inputs)))


def compute_mean_step(inputs: AlignedInputs, component: Component) -> Arrays:
    """Return the tensors of the mean step's file for the parameters of ``component``."""
    arrays: Arrays = {}
    if indices := select_averaged_inputs(inputs.plan):
        for name in list_mean_step_tensors(inputs.plan, component):
            arrays |= quantize_change(name, _average_changes(inputs, indices, name))
    return arrays


def _average_changes(inputs: AlignedInputs, indices: Sequence[int], name: str) -> Array:
    """A classifier row is averaged over the inputs that hold it, and is 0 unless that is private too."""
    tensor = inputs.get_tensor_spec(name)
    total = sum_changes(inputs, indices, name)
    row_count = tensor.shape[0] if tensor.shape else 1
    share_sums, (averaged_counts, omitted_counts) = np.zeros(row_count), np.zeros((2, row_count), np.int64)
    for index in inputs.indices:
        row_weights = read_row_weights(inputs.context, inputs.plan, index, name)
        is_held = True if row_weights is None else row_weights == 1
        if index in indices:
            share_sums += inputs.shares[index] * is_held
            averaged_counts += is_held
        else:
            omitted_counts += is_held
    rows, is_private = total.reshape(row_count, -1), _is_private(averaged_counts, omitted_counts)
    rows /= np.where(is_private, share_sums, 1).astype(np.float32)[:, None]
    rows[~is_private] = 0
    return total.reshape(tensor.shape)
