"""The steps in which merge algorithms differ. ``builder.py`` arranges them as a task graph."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import ClassVar

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.alignment import Alignment, build_alignment
from fedmerge.merge.alignment.parameters import AlignmentParameters
from fedmerge.merge.averaging.batch_norm import compute_input_norm_ratios
from fedmerge.merge.averaging.buffers import vote_on_buffer
from fedmerge.merge.averaging.class_statistics import has_fitted_classifier
from fedmerge.merge.averaging.components import (
    Component,
    ComponentPart,
    list_component_reads,
    list_components,
    merge_component,
    needs_equal_shares,
)
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.kronecker import KroneckerLayer
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.averaging.rebasing import RebasedContext, list_rebased_inputs
from fedmerge.merge.catalog import apply_catalog
from fedmerge.merge.graph import Arrays, InputReport, MergePlan, Task, TaskContext, TaskGraph, TensorReference
from fedmerge.merge.mean_step import compute_mean_step, list_mean_step_reads
from fedmerge.merge.memory import KroneckerBytes
from fedmerge.merge.retirement import restore_retired_rows, retire_output_rows
from fedmerge.merge.shares import compute_size_weights, normalize_weights

REFIT_PREFIX = "refit/"


@dataclass(frozen=True)
class MergeRules:
    """The methods hold what the algorithms share, and each algorithm overrides some of them.

    Released algorithms inherit them too, so new behaviour belongs in a subclass.
    """

    parameters: AveragingParameters
    alignment_parameters: AlignmentParameters = field(default_factory=AlignmentParameters, kw_only=True)

    kronecker_layer_type: ClassVar[type[KroneckerLayer]] = KroneckerLayer
    kronecker_bytes: ClassVar[KroneckerBytes] = KroneckerBytes(44, 500, 1900, 0)
    unaligned_needs_alignment: ClassVar[bool] = False

    # These methods shape the graph.

    def build_alignment(self, plan: MergePlan) -> Alignment:
        return build_alignment(
            plan, normalize_weights(self.compute_size_weights(plan)), self.alignment_parameters
        )

    def list_components(self, spec: ModelSpec) -> list[Component]:
        return list_components(spec)

    def build_outlier_tasks(self, plan: MergePlan, alignment: Alignment | None) -> list[Task]:
        """The result of the last task has ``weight_factors`` (K,), in which 0 rejects an input."""
        return []

    def build_round_tasks(self, plan: MergePlan) -> list[Task]:
        """Return further tasks whose results every component may read."""
        return []

    def list_reads(self, plan: MergePlan, component: Component) -> Sequence[TensorReference]:
        return list_component_reads(plan, component)

    def list_parts(self, plan: MergePlan, component: Component) -> Sequence[ComponentPart]:
        return []

    def list_mean_step_reads(self, plan: MergePlan, component: Component) -> Sequence[TensorReference]:
        """A component without such reads has no mean step."""
        return list_mean_step_reads(plan, component)

    def can_refit(self, plan: MergePlan, component: Component) -> bool:
        """Return whether ``merge_component`` may also return tensors for the base, under ``REFIT_PREFIX``."""
        return False

    def complete_graph(self, plan: MergePlan, graph: TaskGraph) -> TaskGraph:
        """Call this after adding tasks. A fitted classifier also covers the classes that no input holds."""
        fill_absent_rows = self.parameters.fill_absent_rows or not has_fitted_classifier(plan)
        graph = apply_catalog(plan, restore_retired_rows(plan, graph), fill_absent_rows)
        return retire_output_rows(plan.spec, graph)

    def read_reports(self, plan: MergePlan, summary: Arrays) -> dict[str, InputReport]:
        """``summary`` includes the result of the last outlier task."""
        return {item.digest: InputReport() for item in plan.inputs}

    # These methods run in the task of a component, in this order.

    def read_parameters(self, plan: MergePlan, context: TaskContext) -> AveragingParameters:
        """Return the parameters for this round, which may depend on the results of the round tasks."""
        return self.parameters

    def compute_size_weights(self, plan: MergePlan) -> list[float]:
        return compute_size_weights(plan)

    def prepare_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        """Rebase late inputs, and equalise the shares if the result would reveal them."""
        if list_rebased_inputs(inputs.plan):
            inputs = replace(inputs, context=RebasedContext(inputs.context, inputs.plan, inputs.permutations))
        if needs_equal_shares(replace(inputs, permutations=[{}] * len(inputs.shares)), component):
            inputs = replace(inputs, shares=normalize_weights(weight_factors))
        return inputs

    def prepare_unaligned_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        """``inputs`` has the alignment's permutations if ``unaligned_needs_alignment``, and else none."""
        return self.prepare_inputs(inputs, component, weight_factors)

    def merge_component(self, inputs: AlignedInputs, component: Component) -> tuple[Arrays, float]:
        """Return the component's tensors as they would be published, and their term of J."""
        return merge_component(
            inputs, component, self.kronecker_layer_type, self.merge_buffer, self.compute_norm_ratios
        )

    def compute_norm_ratios(self, inputs: AlignedInputs, merged_norms: Array, norms: Array) -> Array:
        return compute_input_norm_ratios(inputs, merged_norms, norms)

    def merge_buffer(self, inputs: AlignedInputs, name: str) -> Array:
        return vote_on_buffer(inputs, name)

    def compute_mean_step(self, inputs: AlignedInputs, component: Component) -> Arrays:
        return compute_mean_step(inputs, component)
