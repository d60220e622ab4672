"""Computes the mean step u = Σ n_k (w_k - base), which members use for momentum and drift correction.

The model and u are two equations in the inputs, so u needs one input more than a model does. For the same
reason, the inputs that the model has and u lacks must not be few enough for a subtraction to isolate them.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import SCALES_PREFIX, VALUES_PREFIX, quantize_change
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY, WEIGHT_PREFIX
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.catalog import read_row_weights
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.kernels.averaging import add_difference, create_permuted_matrix
from fedmerge.merge.parallel import map_row_blocks

MIN_AVERAGED_COUNT = 4
MIN_OMITTED_COUNT = 3


def _is_private(averaged_count: int | Array, omitted_count: int | Array) -> Array:
    is_remainder_private = (omitted_count == 0) | (omitted_count >= MIN_OMITTED_COUNT)
    return np.asarray((averaged_count >= MIN_AVERAGED_COUNT) & is_remainder_private)


def select_averaged_inputs(plan: MergePlan, parameters: AveragingParameters) -> list[int]:
    """Return the indices of the inputs that the mean step averages; none if there is no mean step.

    The corrections of the averaged inputs sum to 0, so an input without one biases the others toward itself.
    Such inputs, and late or carried ones, are therefore omitted whenever privacy permits it.
    """
    corrected = [index for index, summary in enumerate(plan.inputs) if DRIFT_CORRECTED_KEY in summary.keys]
    if not (parameters.publish_mean_step and plan.has_base) or len(corrected) < MIN_AVERAGED_COUNT:
        return []
    current = [i for i in corrected if plan.inputs[i].age == 0 and not plan.inputs[i].is_carried]
    is_private = _is_private(len(current), len(plan.inputs) - len(current))
    return current if is_private else list(range(len(plan.inputs)))


def _list_parameter_names(plan: MergePlan, component: Component) -> list[str]:
    tensors = (plan.spec.tensors_by_name[name] for name in component.tensor_names)
    return [tensor.name for tensor in tensors if tensor.has_importance and tensor.element_count]


def list_mean_step_reads(
    plan: MergePlan, parameters: AveragingParameters, component: Component
) -> list[TensorReference]:
    """Return what ``compute_mean_step`` reads besides the inputs' weights."""
    names = _list_parameter_names(plan, component) if select_averaged_inputs(plan, parameters) else []
    return [TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in names]


def compute_mean_step(inputs: AlignedInputs, component: Component) -> Arrays:
    """Return the tensors of the mean step's file for the parameters of ``component``."""
    arrays: Arrays = {}
    if indices := select_averaged_inputs(inputs.plan, inputs.parameters):
        for name in _list_parameter_names(inputs.plan, component):
            arrays |= quantize_change(name, _average_changes(inputs, indices, name))
    return arrays


def select_mean_step(result: Arrays) -> Arrays:
    """Return the entries of a task's ``result`` that came from ``compute_mean_step``."""
    return {key: array for key, array in result.items() if key.startswith((VALUES_PREFIX, SCALES_PREFIX))}


def _average_changes(inputs: AlignedInputs, indices: Sequence[int], name: str) -> Array:
    """A classifier row is averaged over the inputs that hold it, and is 0 unless that is private too."""
    tensor = inputs.get_tensor_spec(name)
    total = np.zeros(get_matrix_shape(tensor), np.float32)

    def add_changes(rows: slice) -> None:
        base = create_permuted_matrix(inputs.read_stored_rows(BASE_INDEX, name, rows))
        for index in indices:  # A row that the input lacks reads as the base's, and adds 0.
            add_difference(inputs.read_matrix(index, name, rows), base, inputs.shares[index], total[rows])

    map_row_blocks(add_changes, total.shape)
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
