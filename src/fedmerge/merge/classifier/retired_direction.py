"""Chooses the row of the retired classes in a frozen cosine head without a bias.

The head normalises each row, so the mean of the active rows has a logit outside their range. A fitted head
turns that mean away from the features. A frozen one cannot, so the row is the negated mean of the features.
That requires non-negative features: with centred ones, it points at the classes that the round lacks.
"""

from functools import partial

import numpy as np

from fedmerge.formats.head_rows import compute_row_norms, normalize_rows
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import (
    list_classifier_reads,
    read_class_statistics,
    read_feature_mean,
)
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TaskGraph, TensorReference
from fedmerge.merge.kernels.floats import dot_all, sum_rows
from fedmerge.merge.preparation import read_accepted_inputs
from fedmerge.merge.rules import MergeRules

_COMPARED_ROW_COUNT = 16
_MAX_NEGATIVE_FRACTION = 0.01
"""Of the feature mean's squared norm, in its negative components. Centred features have about 0.5."""


def build_direction_tasks(plan: MergePlan, graph: TaskGraph, rules: MergeRules) -> list[Task]:
    """Return a task whose result has that row (D,) under the weight's name, and is empty unless it is frozen.

    The result is also empty if the mean of the features has significant negative components.
    Return no task if ``plan`` has no retired class, another head, no base or no class statistics.
    """
    spec = plan.spec
    if not (rules.turns_retired_rows and spec.retired_rows and spec.has_unit_rows and plan.has_base):
        return []
    head, reads = spec.classifier_head, list_classifier_reads(plan, spec.layers_by_name[str(spec.classifier)])
    if head.bias or not reads:
        return []
    rows_key = graph.list_parts(graph.output_keys[head.weight])[0]
    function = partial(_compute_direction, plan, rules, graph.summary_key, rows_key)
    reads.append(TensorReference(BASE_INDEX, WEIGHT_PREFIX + head.weight))
    return [Task("retirement/direction", function, tuple(reads), (graph.summary_key, rows_key))]


def _compute_direction(
    plan: MergePlan, rules: MergeRules, summary_key: str, rows_key: str, context: TaskContext
) -> Arrays:
    """The head is frozen if its first active rows equal the base's. The result has their median norm."""
    name, layer = plan.spec.classifier_head.weight, plan.spec.layers_by_name[str(plan.spec.classifier)]
    rows = context.get_result(rows_key)[name]
    classes = np.arange(min(len(rows), plan.base_class_counts.get(BASE_INDEX, len(rows))))
    base_retired = np.flatnonzero(plan.retirement_masks.get(BASE_INDEX, ()))
    classes = np.setdiff1d(classes, [*plan.spec.retired_rows, *base_retired])[:_COMPARED_ROW_COUNT]
    if not classes.size or not np.array_equal(
        rows[classes], context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name, classes)
    ):
        return {}
    inputs = read_accepted_inputs(plan, rules.parameters, context.get_result(summary_key), context)
    terms = [
        inputs.shares[i] * read_feature_mean(inputs, layer, i, read_class_statistics(inputs, layer, i))
        for i in sorted({read.input_index for read in list_classifier_reads(inputs.plan, layer)})
    ]
    if not (terms and (center := sum_rows(np.array(terms)).astype(np.float32)).any()):
        return {}
    negative_part = np.minimum(center, 0)
    if dot_all(negative_part, negative_part) > _MAX_NEGATIVE_FRACTION * dot_all(center, center):
        return {}
    norm = np.median(compute_row_norms(rows[classes].astype(np.float32)))
    return {name: normalize_rows(-center[None], norm)[0]}
