"""Lowers the step of a round whose inputs describe only a part of the classes that the base has learned.

No input's importance protects the features of the other classes, and no feature map is fitted on them.
journal/design/absent-classes.md compares the alternatives.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import (
    CLASS_STATISTIC_KEYS,
    WEIGHT_PREFIX,
    can_fit_classifier,
)
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.classifier.learned_classes import find_placeholders, has_trained_structure
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, Task, TaskContext, TensorReference
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose

_FULL_STEP_COVERAGE = 0.8
"""With a smaller fraction of the learned classes in the inputs, the step falls in proportion."""
_MIN_STEP = 0.125
_MAX_FEW_CLASS_STEP = 0.25
"""A coverage of 0.4 or more is that of ordinary absences, whose rounds must keep learning."""
_DAMPING = 0.01
_COVARIANCE_READS = (
    TensorReference(0, CLASS_STATISTIC_KEYS.covariance_basis),
    TensorReference(0, CLASS_STATISTIC_KEYS.covariance_diagonal),
)


def build_coverage_tasks(plan: MergePlan, outliers: Task, parameters: ClassifierParameters) -> list[Task]:
    """Return a task with the result of ``outliers`` and the final ``step``."""
    has_statistics = all(CLASS_STATISTIC_KEYS.classes in summary.keys for summary in plan.inputs)
    if not (plan.has_base and has_statistics and can_fit_classifier(plan.spec)):
        return []
    base_weight = TensorReference(BASE_INDEX, WEIGHT_PREFIX + plan.spec.classifier_head.weight)
    classes = (TensorReference(index, CLASS_STATISTIC_KEYS.classes) for index in range(len(plan.inputs)))
    task = Task(
        "coverage",
        partial(_limit_step, plan, outliers.key, parameters),
        (*classes, base_weight, *_COVARIANCE_READS),
        (outliers.key,),
        likely_result=outliers.likely_result,
        unlikely_reads=frozenset([base_weight, *_COVARIANCE_READS]),
    )
    return [task]


def _limit_step(
    plan: MergePlan, outlier_key: str, parameters: ClassifierParameters, context: TaskContext
) -> Arrays:
    result, is_described = context.get_result(outlier_key), np.zeros(plan.spec.class_count, bool)
    for index in np.flatnonzero(result["weight_factors"]).tolist():
        classes = context.read_tensor(index, CLASS_STATISTIC_KEYS.classes)
        is_described[classes[classes >= 0]] = True
    step, measure = 1.0, parameters.measure_coverage or measure_coverage
    coverage = measure(plan, is_described, parameters, context)
    while step * _FULL_STEP_COVERAGE > coverage and step > _MIN_STEP:
        step /= 2
    if step <= _MAX_FEW_CLASS_STEP and np.count_nonzero(is_described) < plan.spec.feature_count:
        step *= parameters.few_class_step_factor
    return result | {"step": np.array(min(float(result["step"]), step))}


def _find_trained_rows(plan: MergePlan, context: TaskContext, classes: Array, rows: Array) -> Array:
    """Return a mask of the ``classes`` that the base has learned. An initial model can be untrained."""
    is_learned = ~find_placeholders(plan, classes, rows)
    if plan.base_version:
        return is_learned
    basis, diagonal = (context.read_tensor(*read).astype(np.float32) for read in _COVARIANCE_READS)
    whitening = Whitening.from_covariance(multiply_by_transpose(basis) + np.diag(diagonal), _DAMPING)
    return is_learned & has_trained_structure(rows[is_learned], whitening)


def measure_coverage(
    plan: MergePlan,
    is_described: Array,
    parameters: ClassifierParameters,
    context: TaskContext,
    find_classes: Callable[[MergePlan, TaskContext, Array, Array], Array] = _find_trained_rows,
) -> float:
    """Return the described fraction of the active classes that are described or that the base has learned."""
    active = np.setdiff1d(np.arange(plan.spec.class_count), plan.spec.retired_rows)
    described_count, missing = np.count_nonzero(is_described[active]), active[~is_described[active]]
    if described_count >= _FULL_STEP_COVERAGE * active.size:
        return 1.0
    sample = sample_evenly(missing, parameters.large_sample_size)
    classes = np.union1d(sample, sample_evenly(active, parameters.large_sample_size))
    rows = context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + plan.spec.classifier_head.weight, classes)
    is_learned = find_classes(plan, context, classes, rows.astype(np.float32))[classes.searchsorted(sample)]
    missing_count = missing.size * np.count_nonzero(is_learned) / sample.size
    return float(described_count / ((described_count + missing_count) or 1))
