"""Guesses from the base's rows which classes it has learned, for the step."""

from fedmerge.formats.dtypes import Array
from fedmerge.merge.classifier import coverage
from fedmerge.merge.classifier.estimation import find_encoded_classes
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.graph import MergePlan, TaskContext


def measure_coverage(
    plan: MergePlan, is_described: Array, parameters: ClassifierParameters, context: TaskContext
) -> float:
    if not plan.base_version:
        return 1.0
    return coverage.measure_coverage(
        plan,
        is_described,
        parameters,
        context,
        lambda plan, context, classes, rows: find_encoded_classes(rows),
    )
