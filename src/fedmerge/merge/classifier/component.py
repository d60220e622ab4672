"""The classifier as a component of the merge: its parts, and its term of the objective."""

from fedmerge.merge.averaging.component_term import AveragedComponent
from fedmerge.merge.averaging.components import Component, ComponentPart
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.layer import (
    correct_classifier,
    fit_first_classifier,
    group_statistics,
    merge_classifier,
    pool_statistics,
    read_catalog_rows,
)
from fedmerge.merge.classifier.measurement import read_measured_inputs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean, list_mean_parts
from fedmerge.merge.classifier.subset import ClassSubset
from fedmerge.merge.classifier.term import FittedClassifier
from fedmerge.merge.classifier.trained_rows import list_row_parts
from fedmerge.merge.graph import Arrays, MergePlan, TensorReference
from fedmerge.merge.rare_changes import hide_rare_changes
from fedmerge.merge.term import Term

REFIT_PREFIX = "refit/"


def list_classifier_parts(
    plan: MergePlan, component: Component, reads: tuple[TensorReference, ...]
) -> list[ComponentPart]:
    """``reads`` are those of the component's own task."""
    return [
        *(list_row_parts(plan, component) if plan.has_base else ()),
        *list_mean_parts(plan, component, reads),
    ]


def create_classifier_term(
    inputs: AlignedInputs, component: Component, parameters: ClassifierParameters
) -> tuple[Term, Arrays]:
    """Return the term, and the tensors of the side outputs. Those for the base have ``REFIT_PREFIX``."""
    layer = component.layers[0]
    if not (groups := group_statistics(inputs, layer, parameters)):
        return AveragedComponent(hide_rare_changes(inputs, component.tensor_names), component), {}
    if inputs.plan.has_base:
        subset, rows = (
            ClassSubset.from_catalog(inputs.plan.spec.class_count),
            read_catalog_rows(inputs, layer),
        )
        pooled = pool_statistics(inputs, layer, groups, subset.output_count, subset.shared, parameters)
        tensors, refitted, classes = merge_classifier(inputs, layer, pooled, rows, subset, parameters)
    elif len(measured := read_measured_inputs(inputs, groups[0])) == len(groups[0]):
        weight, refitted = assemble_mean(inputs, layer)[str(layer.weight)], {}
        tensors, classes = fit_first_classifier(inputs, layer, measured, weight, parameters)
    else:
        averaged, refitted = AveragedComponent(inputs, component).compute_solution(), {}
        tensors, classes = correct_classifier(inputs, layer, groups, averaged, parameters)
    side_tensors = {name: array for name, array in tensors.items() if name not in component.tensor_names}
    side_tensors |= {REFIT_PREFIX + name: array for name, array in refitted.items()}
    return FittedClassifier(inputs, layer, tensors, classes, parameters), side_tensors
