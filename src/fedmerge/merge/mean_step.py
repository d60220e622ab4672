"""Computes the mean step u = Σ n_k (w_k - base), which members use for momentum and drift correction.

The model and u are two equations in the inputs, so each row of u needs one change more than a model's.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import (
    LOGIT_SCALE_KEY,
    SCALES_PREFIX,
    VALUES_PREFIX,
    quantize_change,
)
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY, WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import has_fitted_classifier
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan
from fedmerge.merge.kernels.averaging import BATCH_SIZE, add_differences, create_permuted_matrix
from fedmerge.merge.parallel import map_row_blocks
from fedmerge.merge.rare_changes import count_changes
from fedmerge.merge.shares import find_hiding_inputs

MIN_AVERAGED_COUNT = 4
_DRIFT_CORRECTED_DAMPING = 3.0


def adapt_to_drift_correction(plan: MergePlan, parameters: AveragingParameters) -> AveragingParameters:
    """Raise the damping of diagonal importance if most inputs correct their drift.

    Their corrections cancel in the mean with the weights n_k, but not in one that follows the Fishers.
    journal/design/classifier-heads.md has the measurements.
    """
    corrected_count = sum(DRIFT_CORRECTED_KEY in summary.keys for summary in plan.inputs)
    if plan.settings.importance != "diagonal" or 2 * corrected_count <= len(plan.inputs):
        return parameters
    damping = _DRIFT_CORRECTED_DAMPING
    return replace(parameters, diagonal_damping=damping, batch_norm_source_damping=damping)


def list_mean_step_tensors(plan: MergePlan, component: Component) -> list[str]:
    """Return the names of the parameters of ``component``; none if the plan has no mean step."""
    corrected_count = sum(DRIFT_CORRECTED_KEY in summary.keys for summary in plan.inputs)
    if not plan.has_base or corrected_count < MIN_AVERAGED_COUNT:
        return []
    tensors = (plan.spec.tensors_by_name[name] for name in component.tensor_names)
    return [tensor.name for tensor in tensors if tensor.has_importance and tensor.element_count]


def compute_mean_step(inputs: AlignedInputs, component: Component) -> Arrays:
    """Return the tensors of the mean step's file for ``component``.

    A fitted classifier holds no member's rows, so each of them has the scale 0, and no values.
    """
    plan, arrays = inputs.plan, Arrays()
    if sum(find_hiding_inputs(inputs.shares)) < MIN_AVERAGED_COUNT:
        return arrays
    is_fitted = has_fitted_classifier(plan) or plan.settings.importance == "kronecker"
    for name in list_mean_step_tensors(plan, component):
        shape = inputs.get_tensor_spec(name).shape
        if is_fitted and name in plan.spec.class_tensor_names:
            arrays[SCALES_PREFIX + name] = np.zeros(shape[:1], np.float32)
        else:
            change = sum_changes(inputs, inputs.indices, name).reshape(shape)
            if min_count := inputs.parameters.min_mean_step_change_count:
                np.atleast_1d(change)[count_changes(inputs, name, slice(None), min_count)[1] < min_count] = 0
            arrays |= quantize_change(name, change)
    return arrays


def select_mean_step(result: Arrays) -> Arrays:
    """Return the entries of a task's ``result`` that belong in the mean step's file."""
    arrays = {key: array for key, array in result.items() if key.startswith((VALUES_PREFIX, SCALES_PREFIX))}
    if arrays and WEIGHT_PREFIX + LOGIT_SCALE_KEY in result:
        arrays[LOGIT_SCALE_KEY] = result[WEIGHT_PREFIX + LOGIT_SCALE_KEY]
    return arrays


def sum_changes(inputs: AlignedInputs, indices: Sequence[int], name: str) -> Array:
    """Return Σ n_k (w_k - base) over the inputs ``indices``, as a float32 matrix, without ``inputs.step``."""
    total = np.zeros(get_matrix_shape(inputs.get_tensor_spec(name)), np.float32)

    def add_changes(rows: slice) -> None:
        base = create_permuted_matrix(inputs.read_stored_rows(BASE_INDEX, name, rows))
        for start in range(0, len(indices), BATCH_SIZE):  # A row that an input lacks reads as the base's.
            batch = indices[start : start + BATCH_SIZE]
            matrices = [inputs.read_matrix(index, name, rows) for index in batch]
            add_differences(matrices, base, [inputs.shares[i] / inputs.step for i in batch], total[rows])

    map_row_blocks(add_changes, total.shape)
    return total
