"""Algorithm 1, of release 0.1.0: shares by sample count, a gradient step and a pooled classifier."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.graph import Arrays, MergePlan, TensorReference
from fedmerge.merge.released.algorithms_1_2.gradient_step import list_gradient_reads
from fedmerge.merge.released.algorithms_1_2.kronecker import Algorithm1Layer
from fedmerge.merge.released.algorithms_1_2.parameters import ReleasedParameters, create_alignment_parameters
from fedmerge.merge.released.alignment.parameters import AlignmentParameters
from fedmerge.merge.released.averaging.components import (
    Component,
    list_components,
)
from fedmerge.merge.released.averaging.diagonal import merge_buffer
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.memory import KroneckerBytes
from fedmerge.merge.released.rules import MergeRules

SAMPLE_COUNT_CAP = 3
"""A sample count is capped at this multiple of the median."""


@dataclass(frozen=True)
class Algorithm1Rules(MergeRules):
    parameters: ReleasedParameters = field(default_factory=ReleasedParameters)
    alignment_parameters: AlignmentParameters = field(
        default_factory=lambda: create_alignment_parameters(align_equal_units=False)
    )

    kronecker_layer_type = Algorithm1Layer
    # It holds whole projections, and each input's means of about half of the classes.
    kronecker_bytes = KroneckerBytes(52, 1400, 1400, 4)

    def list_components(self, spec: ModelSpec) -> list[Component]:
        """The vectors of a spectral norm are ordinary buffers."""
        return list_components(spec.model_copy(update={"spectral_norms": ()}))

    def list_reads(self, plan: MergePlan, component: Component) -> Sequence[TensorReference]:
        gradient_reads = (read for layer in component.layers for read in list_gradient_reads(plan, layer))
        return [*super().list_reads(plan, component), *gradient_reads]

    def list_mean_step_reads(self, plan: MergePlan, component: Component) -> Sequence[TensorReference]:
        return []

    def compute_size_weights(self, plan: MergePlan) -> list[float]:
        counts = [summary.sample_count for summary in plan.inputs]
        cap = SAMPLE_COUNT_CAP * statistics.median(counts)
        return [min(count, cap) for count in counts]

    def prepare_inputs(
        self, inputs: AlignedInputs, component: Component, weight_factors: Sequence[float]
    ) -> AlignedInputs:
        return inputs

    def merge_buffer(self, inputs: AlignedInputs, name: str) -> Array:
        return merge_buffer(inputs, name)

    def compute_mean_step(self, inputs: AlignedInputs, component: Component) -> Arrays:
        return {}
