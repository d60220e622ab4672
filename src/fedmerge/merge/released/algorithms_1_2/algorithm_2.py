"""Algorithm 2: influence bounds, adaptation to the accuracy gain, and a blend with a shrunk discriminant."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays, InputReport, MergePlan, Task, TaskContext, TaskGraph
from fedmerge.merge.released.algorithms_1_2.adaptation import (
    adapt_parameters,
    build_adaptation_tasks,
    build_momentum_task,
)
from fedmerge.merge.released.algorithms_1_2.influence.tasks import (
    UniformImportanceContext,
    build_influence_tasks,
    read_input_reports,
    remove_untrusted_statistics,
)
from fedmerge.merge.released.algorithms_1_2.kronecker import Algorithm2Layer
from fedmerge.merge.released.algorithms_1_2.mean_step import compute_mean_step
from fedmerge.merge.released.algorithms_1_2.outliers import exclude_exploded_buffers
from fedmerge.merge.released.algorithms_1_2.parameters import ReleasedParameters, create_alignment_parameters
from fedmerge.merge.released.alignment import Alignment
from fedmerge.merge.released.alignment.parameters import AlignmentParameters
from fedmerge.merge.released.averaging.buffers import is_discrete
from fedmerge.merge.released.averaging.components import Component
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.rules import MergeRules


@dataclass(frozen=True)
class Algorithm2Rules(MergeRules):
    parameters: ReleasedParameters = field(default_factory=ReleasedParameters)
    alignment_parameters: AlignmentParameters = field(default_factory=create_alignment_parameters)

    kronecker_layer_type = Algorithm2Layer

    def build_outlier_tasks(self, plan: MergePlan, alignment: Alignment | None) -> list[Task]:
        return build_influence_tasks(plan, self.parameters, alignment, self.list_components(plan.spec))

    def build_round_tasks(self, plan: MergePlan) -> list[Task]:
        return build_adaptation_tasks(plan)

    def complete_graph(self, plan: MergePlan, graph: TaskGraph) -> TaskGraph:
        if graph.mean_step_keys and build_adaptation_tasks(plan):
            task = build_momentum_task(self.parameters)
            keys = (*graph.mean_step_keys, task.key)
            graph = replace(graph, tasks={**graph.tasks, task.key: task}, mean_step_keys=keys)
        return super().complete_graph(plan, graph)

    def read_reports(self, plan: MergePlan, summary: Arrays) -> dict[str, InputReport]:
        return read_input_reports(plan, summary)

    def read_parameters(self, plan: MergePlan, context: TaskContext) -> ReleasedParameters:
        return adapt_parameters(self.parameters, context) if build_adaptation_tasks(plan) else self.parameters

    def prepare_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        context = UniformImportanceContext(inputs.context, weight_factors)
        plan = remove_untrusted_statistics(inputs.plan, weight_factors)
        return super().prepare_inputs(replace(inputs, context=context, plan=plan), component, weight_factors)

    def merge_buffer(self, inputs: AlignedInputs, name: str) -> Array:
        if not is_discrete(inputs.get_tensor_spec(name)):
            inputs = exclude_exploded_buffers(inputs, name)
        return super().merge_buffer(inputs, name)

    def compute_mean_step(self, inputs: AlignedInputs, component: Component) -> Arrays:
        return compute_mean_step(inputs, component)
