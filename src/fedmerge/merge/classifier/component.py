"""The classifier as a component of the merge: its parts, and its term of the objective."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.component_term import AveragedComponent
from fedmerge.merge.averaging.components import Component, ComponentPart
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.blocks import has_large_catalog
from fedmerge.merge.classifier.estimated_error import ErrorEstimator, ScoredClassifier
from fedmerge.merge.classifier.layer import (
    PooledStatistics,
    add_feature_move,
    correct_classifier,
    fit_first_classifier,
    group_statistics,
    merge_classifier,
    pool_statistics,
    read_catalog_rows,
)
from fedmerge.merge.classifier.measurement import map_own_statistics, read_measured_inputs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.plain_mean import assemble_mean, list_mean_parts
from fedmerge.merge.classifier.pooled_arrays import (
    UNFITTED_KEY,
    decode_statistics,
    encode_coordinates,
    encode_matrices,
)
from fedmerge.merge.classifier.pooling import InputStatistics
from fedmerge.merge.classifier.subset import ClassSubset, SharedValues
from fedmerge.merge.classifier.term import FittedClassifier
from fedmerge.merge.classifier.trained_rows import list_row_parts
from fedmerge.merge.classifier.whitened_means import pool_whitened_means
from fedmerge.merge.graph import Arrays, MergePlan, TensorReference
from fedmerge.merge.rare_changes import hide_rare_changes
from fedmerge.merge.term import Term

REFIT_PREFIX = "refit/"
POOLED_PART = "pooled"
WHITENED_PART = "whitened"


def list_classifier_parts(
    plan: MergePlan,
    component: Component,
    reads: tuple[TensorReference, ...],
    regression_keys: Sequence[str],
    parameters: ClassifierParameters,
) -> list[ComponentPart]:
    """``reads`` are those of the component's own task.

    Pooling the statistics is most of the work, and need not wait for the parts that read the weights.
    """
    parts = [
        *(list_row_parts(plan, component) if plan.has_base else ()),
        *list_mean_parts(plan, component, reads),
    ]
    if (
        plan.has_base
        and plan.spec.class_count > parameters.large_sample_size
        and not has_large_catalog(plan.spec)
    ):
        keys = tuple(regression_keys)
        # The regressions map the statistics of a late input, so those cannot be pooled earlier.
        if keys and parameters.pools_during_reference_pass and not any(item.age for item in plan.inputs):
            function = partial(_whiten_catalog, component.layers[0], parameters)
            parts.append(ComponentPart(WHITENED_PART, reads, function))
            keys += (WHITENED_PART,)
        parts.append(
            ComponentPart(POOLED_PART, reads, partial(_pool_catalog, component.layers[0], parameters), keys)
        )
    return parts


def _whiten_catalog(layer: LayerSpec, parameters: ClassifierParameters, inputs: AlignedInputs) -> Arrays:
    """Return the part of ``_pool_catalog``'s result that does not depend on the merged features."""
    if not (groups := group_statistics(inputs, layer, parameters)):
        return {UNFITTED_KEY: np.array(True)}
    shape = (inputs.plan.spec.class_count, inputs.plan.spec.feature_count)
    pooled = PooledStatistics(pool_whitened_means(groups, shape, SharedValues(), parameters), None, 0.0)
    return encode_coordinates(pooled) | encode_matrices(pooled, np.arange(shape[0]), "F32")


def _pool_catalog(layer: LayerSpec, parameters: ClassifierParameters, inputs: AlignedInputs) -> Arrays:
    if not (groups := group_statistics(inputs, layer, parameters)):
        return {UNFITTED_KEY: np.array(True)}
    classes = np.arange(inputs.plan.spec.class_count)
    if parts := inputs.read_parts(WHITENED_PART):
        means = decode_statistics(parts[0], parts[0], classes.size).means
        pooled = add_feature_move(inputs, layer, groups[0], means, SharedValues(), parameters)
    else:
        pooled = pool_statistics(inputs, layer, groups, classes.size, SharedValues(), parameters)
    return encode_coordinates(pooled) | encode_matrices(pooled, classes, "F32")


def _read_pooled_statistics(
    inputs: AlignedInputs, layer: LayerSpec, parameters: ClassifierParameters
) -> PooledStatistics | None:
    """Return None if the inputs determine no discriminant."""
    class_count = inputs.plan.spec.class_count
    for part in inputs.read_parts(POOLED_PART):
        return None if UNFITTED_KEY in part else decode_statistics(part, part, class_count)
    groups = group_statistics(inputs, layer, parameters)
    return pool_statistics(inputs, layer, groups, class_count, SharedValues(), parameters) if groups else None


def _create_first_estimator(
    inputs: AlignedInputs, groups: list[list[InputStatistics]], parameters: ClassifierParameters
) -> ErrorEstimator | None:
    """Return the estimator of a merge without a base; None in algorithm 4."""
    if not inputs.parameters.scores_uploads:
        return None
    shape = (inputs.plan.spec.class_count, inputs.plan.spec.feature_count)
    pooled = PooledStatistics(pool_whitened_means(groups, shape, SharedValues(), parameters), None, 0.0)
    return ErrorEstimator.from_statistics(
        inputs, pooled, None, ClassSubset.from_catalog(shape[0]), parameters
    )


def create_classifier_term(
    inputs: AlignedInputs, component: Component, parameters: ClassifierParameters
) -> tuple[Term, Arrays]:
    """Return the term, and the tensors of the side outputs. Those for the base have ``REFIT_PREFIX``."""
    layer, estimator = component.layers[0], None
    if inputs.plan.has_base and (pooled := _read_pooled_statistics(inputs, layer, parameters)):
        subset, rows = (
            ClassSubset.from_catalog(inputs.plan.spec.class_count),
            read_catalog_rows(inputs, layer),
        )
        if inputs.parameters.scores_uploads:  # The fit overwrites ``pooled``.
            estimator = ErrorEstimator.from_statistics(inputs, pooled, rows, subset, parameters)
        merge = parameters.merge_classifier or merge_classifier
        tensors, refitted, classes = merge(inputs, layer, pooled, rows, subset, parameters)
    elif inputs.plan.has_base or not (groups := group_statistics(inputs, layer, parameters)):
        return AveragedComponent(hide_rare_changes(inputs, component.tensor_names), component), {}
    elif len(measured := read_measured_inputs(inputs, groups[0])) == len(groups[0]):
        members = [map_own_statistics(inputs, layer, item) for item in measured]
        estimator = _create_first_estimator(inputs, [members], parameters)
        weight, refitted = assemble_mean(inputs, layer)[str(layer.weight)], {}
        tensors, classes = fit_first_classifier(inputs, layer, measured, weight, parameters)
    else:
        estimator = _create_first_estimator(inputs, groups, parameters)
        averaged, refitted = AveragedComponent(inputs, component).compute_solution(), {}
        tensors, classes = correct_classifier(inputs, layer, groups, averaged, parameters)
    side_tensors = {name: array for name, array in tensors.items() if name not in component.tensor_names}
    side_tensors |= {REFIT_PREFIX + name: array for name, array in refitted.items()}
    if estimator:
        return ScoredClassifier(inputs, layer, tensors, estimator), side_tensors
    return FittedClassifier(inputs, layer, tensors, classes, parameters), side_tensors
