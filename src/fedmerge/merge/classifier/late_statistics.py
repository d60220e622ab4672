"""Chooses the step of a round with late inputs, and whether their class statistics count as current.

Features are *stable* if training hardly moves them. Otherwise late changes overlap with those that the base
already has, and only the reference inputs or enough current inputs can map the late statistics. Without
either, the version stays near its base, whose discriminant is far more accurate than the rebased rows.
journal/design/late-statistics.md compares the alternatives.
"""

import math
import statistics
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.averaging.components import list_components
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.layer import can_fit_classes, list_discriminant_reads, supports_discriminant
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.pooling import InputStatistics, read_statistics
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.graph import Arrays, MergePlan, Task, TaskContext
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_all, sum_rows
from fedmerge.merge.outliers.exclusive_classes import agrees_with_base
from fedmerge.merge.preparation import STABLE_FEATURES_KEY, read_accepted_inputs
from fedmerge.merge.reference.regression import read_feature_map
from fedmerge.merge.reference.tasks import Measurement
from fedmerge.merge.rules import MergeRules


def build_late_tasks(
    plan: MergePlan, outliers: Task, measurement: Measurement | None, rules: MergeRules
) -> list[Task]:
    """Return a task with the result of ``outliers``, the final ``step`` and ``STABLE_FEATURES_KEY``.

    Return none without a late input.
    """
    classifiers = [item for item in list_components(plan.spec) if supports_discriminant(plan, item)]
    if not (plan.has_base and classifiers and any(summary.age for summary in plan.inputs)):
        return []
    layer, decision_key = classifiers[0].layers[0], measurement.decision_key if measurement else None
    reads = (*list_classifier_reads(plan, layer), *list_discriminant_reads(plan, layer))
    task = Task(
        "late-statistics",
        partial(_decide_on_statistics, plan, layer, outliers.key, measurement, rules),
        reads,
        (outliers.key, *filter(None, [decision_key])),
        likely_result={**(outliers.likely_result or {}), STABLE_FEATURES_KEY: np.array(False)},
        unlikely_reads=frozenset(read for read in reads if read.key.startswith(WEIGHT_PREFIX)),
    )
    return [task]


def _decide_on_statistics(
    plan: MergePlan,
    layer: LayerSpec,
    outlier_key: str,
    measurement: Measurement | None,
    rules: MergeRules,
    context: TaskContext,
) -> Arrays:
    result = context.get_result(outlier_key) | {STABLE_FEATURES_KEY: np.array(False)}
    inputs = read_accepted_inputs(plan, rules.parameters, result, context)
    parameters = rules.classifier_parameters
    members = read_statistics(inputs, layer, parameters)
    if not (late_share := math.fsum(member.share for member in members if member.age)):
        return result
    has_current_classes = can_fit_classes(members)
    if has_current_classes and late_share < 1 / 2:
        return result
    is_mapped = has_current_classes or (measurement and measurement.is_accepted(context))
    if _has_stable_features(inputs, layer, members, parameters):
        return result | {STABLE_FEATURES_KEY: np.array(not is_mapped)}
    step = parameters.late_majority_step if is_mapped else parameters.unmapped_step
    return result | {"step": np.array(min(float(result["step"]), step))}


def _has_stable_features(
    inputs: AlignedInputs, layer: LayerSpec, members: list[InputStatistics], parameters: ClassifierParameters
) -> bool:
    """A late input shows only how far its own training moved, so the base must also recognise its means."""
    has_backbone = len(inputs.plan.spec.layers) > 1
    if has_backbone and not all(member.has_feature_map for member in members):
        return False
    moves, agreements = [], []
    for member in (item for item in members if item.has_feature_map):
        rows = sample_evenly(np.arange(member.statistics.classes.size), parameters.small_sample_size)
        means = member.statistics.read_means(rows)
        moves.append(_measure_squared_move(inputs, member, means))
        if member.age:
            agreements += agrees_with_base(inputs, layer, member.statistics.classes[rows], means).tolist()
    is_recognized = not has_backbone or 2 * sum(agreements) > len(agreements)
    return is_recognized and statistics.median_high(moves or [0]) <= parameters.max_stable_squared_move


def _measure_squared_move(inputs: AlignedInputs, member: InputStatistics, means: Array) -> float:
    """Return the squared move of ``means`` (N, D) under the member's map, over its features' variance."""
    read_tensor = partial(inputs.context.read_tensor, member.input_index)
    matrix, offset = read_feature_map(read_tensor)
    unchanged = means.take(read_tensor(FEATURE_MAP_KEYS.base_units), 1)
    moves = multiply_matrices(means, matrix) + offset - unchanged
    centered = means - sum_rows(means) / len(means)
    variance = dot_all(centered, centered) + len(means) * member.statistics.covariance.compute_trace()
    return dot_all(moves, moves) / (variance or 1.0)
