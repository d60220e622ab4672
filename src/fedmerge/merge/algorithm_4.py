"""Algorithm 4: the classifier is a calibrated discriminant, and the base gets a refitted one."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.alignment import Alignment
from fedmerge.merge.averaging.batch_norm import compute_pooled_norm_ratios
from fedmerge.merge.averaging.components import Component, ComponentPart, needs_equal_shares
from fedmerge.merge.averaging.extrapolation import ExtrapolatedLayer, list_extrapolation_reads
from fedmerge.merge.averaging.importance_sources import assign_importance_sources, list_comparison_reads
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.late_inputs import rebase_late_inputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.averaging.substituted_rows import SubstitutedRowContext
from fedmerge.merge.blinding import BlindingParameters, blind_changes, list_blinding_reads
from fedmerge.merge.classifier.layer import (
    correct_classifier,
    group_statistics,
    list_discriminant_reads,
    merge_classifier,
    supports_discriminant,
)
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.classifier.trained_rows import list_row_parts
from fedmerge.merge.graph import Arrays, InputReport, MergePlan, Task, TaskGraph, TensorReference
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.outliers.tasks import build_outlier_tasks, read_input_reports
from fedmerge.merge.permutation import find_common_permutations
from fedmerge.merge.relays import relay_class_vectors, relay_weight_prefixes
from fedmerge.merge.rules import REFIT_PREFIX, MergeRules
from fedmerge.merge.shares import normalize_weights
from fedmerge.merge.step import list_step_reads, scale_changes


@dataclass(frozen=True)
class Algorithm4Rules(MergeRules):
    parameters: AveragingParameters = field(default_factory=AveragingParameters)
    classifier_parameters: ClassifierParameters = field(default_factory=ClassifierParameters)
    outlier_parameters: OutlierParameters = field(default_factory=OutlierParameters)
    blinding_parameters: BlindingParameters = field(default_factory=BlindingParameters)

    kronecker_bytes = MergeRules.kronecker_bytes._replace(per_feature_pair=56)
    kronecker_layer_type = ExtrapolatedLayer
    unaligned_needs_alignment = True

    def build_outlier_tasks(self, plan: MergePlan, alignment: Alignment | None) -> list[Task]:
        return build_outlier_tasks(plan, alignment, self.outlier_parameters)

    def complete_graph(self, plan: MergePlan, graph: TaskGraph) -> TaskGraph:
        """Prefixes are relayed in the catalog's order. The catalog itself reads the relayed class names."""
        return relay_class_vectors(plan, super().complete_graph(plan, relay_weight_prefixes(plan, graph)))

    def read_reports(self, plan: MergePlan, summary: Arrays) -> dict[str, InputReport]:
        return read_input_reports(plan, summary)

    def list_reads(self, plan: MergePlan, component: Component) -> Sequence[TensorReference]:
        reads = [*super().list_reads(plan, component), *list_extrapolation_reads(plan, component)]
        reads += [*list_comparison_reads(plan, component), *list_step_reads(plan, component)]
        if supports_discriminant(plan, component):
            return [*reads, *list_discriminant_reads(plan, component.layers[0])]
        return [*reads, *list_blinding_reads(plan, component)]

    def list_parts(self, plan: MergePlan, component: Component) -> Sequence[ComponentPart]:
        has_row_parts = plan.has_base and supports_discriminant(plan, component)
        return list_row_parts(plan, component) if has_row_parts else []

    def can_refit(self, plan: MergePlan, component: Component) -> bool:
        return supports_discriminant(plan, component)

    def prepare_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        return self._blind_inputs(_define_objective(inputs, component, weight_factors), component)

    def prepare_unaligned_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        """Take the aligned candidate's objective, and apply one permutation to all inputs.

        That matches no input to another. It restores the base's unit order if most inputs share another one.
        """
        prepared = _define_objective(inputs, component, weight_factors)
        if any(inputs.permutations):
            common = find_common_permutations(inputs.permutations) if inputs.plan.has_base else {}
            prepared = replace(prepared, context=inputs.context, permutations=[common] * len(inputs.shares))
            prepared = _resolve_bases(prepared, component, weight_factors)
        return self._blind_inputs(prepared, component)

    def _blind_inputs(self, inputs: AlignedInputs, component: Component) -> AlignedInputs:
        """A discriminant comes from the class statistics, and publishes no input's rows."""
        if supports_discriminant(inputs.plan, component):
            return inputs
        return blind_changes(inputs, component, self.blinding_parameters)

    def merge_component(self, inputs: AlignedInputs, component: Component) -> tuple[Arrays, float]:
        """The classifier's term of J is its squared distance from the candidate's discriminant: 0."""
        layers, parameters = component.layers, self.classifier_parameters
        if not supports_discriminant(inputs.plan, component):
            return self._average_component(inputs, component)
        if not (groups := group_statistics(inputs, layers[0], parameters)):
            blinded = blind_changes(inputs, component, self.blinding_parameters)
            return self._average_component(blinded, component)
        if not inputs.plan.has_base:
            merged, _ = super().merge_component(inputs, component)
            return correct_classifier(inputs, layers[0], groups, merged, parameters), 0.0
        tensors, refitted = merge_classifier(inputs, layers[0], groups, parameters)
        return tensors | {REFIT_PREFIX + name: array for name, array in refitted.items()}, 0.0

    def _average_component(self, inputs: AlignedInputs, component: Component) -> tuple[Arrays, float]:
        """A tensor that is equal in all inputs is copied from a view, which may widen it to float32."""
        tensors, objective = super().merge_component(inputs, component)
        dtypes = {name: NUMPY_DTYPES[inputs.get_tensor_spec(name).dtype] for name in tensors}
        return {name: array.astype(dtypes[name], copy=False) for name, array in tensors.items()}, objective

    def compute_norm_ratios(self, inputs: AlignedInputs, merged_norms: Array, norms: Array) -> Array:
        return compute_pooled_norm_ratios(inputs, merged_norms, norms)

    def merge_buffer(self, inputs: AlignedInputs, name: str) -> Array:
        """A voted zero is +0.0, because the vote's sort orders 0.0 and -0.0 differently on each CPU type."""
        merged = super().merge_buffer(inputs, name)
        return merged if inputs.is_frozen(name) else np.where(merged == 0, np.zeros_like(merged), merged)


def _resolve_bases(
    inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
) -> AlignedInputs:
    """Add the views that combine an input with a base's values, and so depend on its permutations."""
    if any(inputs.permutations) and not inputs.parameters.fill_absent_rows:
        inputs = replace(
            inputs, context=SubstitutedRowContext(inputs.context, inputs.plan, inputs.permutations)
        )
    return scale_changes(rebase_late_inputs(inputs, component), component, weight_factors)


def _define_objective(
    inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
) -> AlignedInputs:
    """Decide, on the matched ``inputs``, every property of J that depends on which tensors are equal."""
    inputs = _resolve_bases(inputs, component, weight_factors)
    if needs_equal_shares(inputs, component):
        inputs = replace(inputs, shares=normalize_weights(weight_factors))
    if component.layers and (weight := component.layers[0].weight):
        inputs = replace(inputs, has_frozen_weight=inputs.is_frozen(weight))
    return assign_importance_sources(inputs, component)
