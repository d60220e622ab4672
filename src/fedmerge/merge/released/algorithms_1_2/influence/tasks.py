"""The tasks that yield the weight factors, and the view of an input with a low factor.

align/*  ->  influence/<layer>  ->  influence
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import (
    CLASS_STATISTIC_KEYS,
    CLASSIFIER_KEYS,
    FISHER_PREFIX,
    KRONECKER_PREFIX,
    WEIGHT_PREFIX,
)
from fedmerge.merge.graph import Arrays, InputReport, MergePlan, Rows, Task, TaskContext, TensorReference
from fedmerge.merge.released.algorithms_1_2.influence.labels import classify_class_means
from fedmerge.merge.released.algorithms_1_2.influence.weight_factors import (
    Measurements,
    compute_input_factors,
    create_report,
)
from fedmerge.merge.released.alignment import Alignment
from fedmerge.merge.released.averaging.batch_norm import has_statistics
from fedmerge.merge.released.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.released.averaging.components import Component
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.averaging.parameters import AveragingParameters
from fedmerge.merge.released.importance import list_parameter_names
from fedmerge.merge.released.outliers.distances import (
    list_base_indices,
    measure_in_nearer_order,
    measure_running_statistics,
)
from fedmerge.merge.released.permutation import get_tensor_groups
from fedmerge.merge.released.views import ContextView

INFLUENCE_KEY = "influence"
"""The task whose result has ``weight_factors`` and ``faults``, each with one entry per input."""

MAX_UNTRUSTED_WEIGHT_FACTOR = 1 / 4
"""Up to this factor, an input's class statistics are ignored and its importance is uniform. A small share
alone dilutes neither the mean of a class with one holder nor a direction of very high importance."""

_SECONDS_PER_ELEMENT = 1e-9


def build_influence_tasks(
    plan: MergePlan,
    parameters: AveragingParameters,
    alignment: Alignment | None,
    components: Sequence[Component],
) -> list[Task]:
    """Return one task per component with layers, and the task ``INFLUENCE_KEY`` last."""
    base_indices = list_base_indices(plan)
    # Without a base only norms are compared, which no permutation changes, so nothing waits for alignment.
    alignment = alignment if base_indices else None
    tasks = []
    for component in (component for component in components if component.layers):
        tensors = [plan.spec.tensors_by_name[n] for layer in component.layers for n in layer.tensor_names]
        groups = get_tensor_groups(tensors)
        indices = (*base_indices, *range(len(plan.inputs)))
        reads = [TensorReference(index, WEIGHT_PREFIX + t.name) for t in tensors for index in indices]
        if base_indices:
            reads += list_classifier_reads(plan, component.layers[0])
        task = Task(
            f"{INFLUENCE_KEY}/{component.name}",
            partial(_measure_layers, plan, parameters, alignment, groups, component.layers),
            tuple(reads),
            alignment.get_dependencies(groups) if alignment else (),
            _SECONDS_PER_ELEMENT * len(indices) * sum(tensor.element_count for tensor in tensors),
        )
        tasks.append(task)
    keys = tuple(task.key for task in tasks)
    return [*tasks, Task(INFLUENCE_KEY, partial(_compute_weight_factors, plan, keys), dependencies=keys)]


def _accept_all_inputs(plan: MergePlan) -> Arrays:
    """Return the result of ``INFLUENCE_KEY`` that discounts nothing."""
    return {"weight_factors": np.ones(len(plan.inputs)), "faults": np.zeros(len(plan.inputs), np.int8)}


def read_input_reports(plan: MergePlan, result: Arrays) -> dict[str, InputReport]:
    """Return the reports in a result of ``INFLUENCE_KEY``, by digest."""
    entries = zip(plan.inputs, result["weight_factors"].tolist(), result["faults"].tolist(), strict=True)
    return {summary.digest: create_report(factor, fault) for summary, factor, fault in entries}


def remove_untrusted_statistics(plan: MergePlan, weight_factors: Sequence[float]) -> MergePlan:
    inputs = []
    for summary, factor in zip(plan.inputs, weight_factors, strict=True):
        if factor <= MAX_UNTRUSTED_WEIGHT_FACTOR:
            summary = replace(summary, keys=summary.keys.difference(CLASSIFIER_KEYS, CLASS_STATISTIC_KEYS))
        inputs.append(summary)
    return replace(plan, inputs=tuple(inputs))


@dataclass(frozen=True)
class UniformImportanceContext(ContextView):
    """Reads the importance of each untrusted input as uniform."""

    weight_factors: Sequence[float]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.context.read_tensor(input_index, key, rows)
        if input_index < 0 or self.weight_factors[input_index] > MAX_UNTRUSTED_WEIGHT_FACTOR:
            return array
        factor_name = key.rpartition("/")[2] if key.startswith(KRONECKER_PREFIX) else None
        if key.startswith(FISHER_PREFIX) or factor_name == "output_diagonal":
            return np.ones_like(array)
        return np.zeros_like(array) if factor_name == "output_basis" else array


def _measure_layers(
    plan: MergePlan,
    parameters: AveragingParameters,
    alignment: Alignment | None,
    groups: Sequence[str],
    layers: Sequence[LayerSpec],
    context: TaskContext,
) -> Arrays:
    """Return ``measurements`` (n, K, 4), the ``sizes`` (n,) and ``ranks`` (n,) of what was measured, and
    perhaps ``label_outcomes``. A rank is the largest number of axes; running statistics have -1."""
    input_count = len(plan.inputs)
    permutations = [
        alignment.read_permutations(context, index, groups) if alignment else {}
        for index in range(input_count)
    ]
    inputs = AlignedInputs(context, plan, parameters, [1 / input_count] * input_count, permutations)
    measurements, sizes, ranks = [], [], []
    result: Arrays = {}
    for layer in layers:
        tensors = [inputs.get_tensor_spec(name) for name in list_parameter_names(plan, layer)]
        if tensors := [tensor for tensor in tensors if tensor.element_count]:
            measurement, ordered_inputs = measure_in_nearer_order(inputs, [tensor.name for tensor in tensors])
            measurements.append(measurement)
            sizes.append(sum(tensor.element_count for tensor in tensors))
            ranks.append(max(len(tensor.shape) for tensor in tensors))
            if list_base_indices(plan) and list_classifier_reads(plan, layer):
                result["label_outcomes"] = classify_class_means(ordered_inputs, layer)
        if has_statistics(plan.spec, layer) and inputs.get_tensor_spec(layer.tensor_names[0]).element_count:
            measurements.append(measure_running_statistics(inputs, layer))
            sizes.append(1)
            ranks.append(-1)
    return result | {
        "measurements": np.array(measurements).reshape(-1, input_count, 4),
        "sizes": np.array(sizes, np.int64),
        "ranks": np.array(ranks, np.int64),
    }


def _compute_weight_factors(plan: MergePlan, keys: Sequence[str], context: TaskContext) -> Arrays:
    results, input_count = [context.get_result(key) for key in keys], len(plan.inputs)
    if not any((result["ranks"] >= 0).any() for result in results):
        return _accept_all_inputs(plan)
    measurements, sizes, ranks = (
        np.concatenate([result[name] for result in results]) for name in ("measurements", "sizes", "ranks")
    )
    outcomes = (result["label_outcomes"] for result in results if "label_outcomes" in result)
    is_matrix = ranks >= min(ranks.max(), 2)
    measured = Measurements(
        measurements,
        measurements[is_matrix],
        sizes[is_matrix],
        next(outcomes, np.zeros((input_count, 0), np.int8)),
    )
    factors, faults = compute_input_factors(plan, measured)
    if not factors.any():
        raise InvalidInputError("merge_overflow", "Every update has exploded values or is otherwise faulty.")
    return {"weight_factors": factors, "faults": faults}
