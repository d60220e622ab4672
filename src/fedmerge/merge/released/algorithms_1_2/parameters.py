"""The parameters of algorithms 1 and 2. They repeat the inherited ones, whose defaults may change."""

from dataclasses import dataclass, replace
from typing import Self

from fedmerge.merge.released.alignment.parameters import AlignmentParameters
from fedmerge.merge.released.averaging.inputs import AlignedInputs
from fedmerge.merge.released.averaging.parameters import AveragingParameters

LARGE_LAYER_ELEMENT_COUNT = 1 << 20


def create_alignment_parameters(align_equal_units: bool = True) -> AlignmentParameters:
    return AlignmentParameters(
        fold_count=4,
        min_moved_fraction=0.25,
        align_equal_units=align_equal_units,
        align_reordered_tensors=False,
        replace_distant_references=False,
        match_all_to_base=False,
        defer_refinement=False,
    )


@dataclass(frozen=True)
class ReleasedParameters(AveragingParameters):
    """``activation_scale=False``, ``gradient_step=0`` and ``classifier_weight=0`` each remove a step."""

    diagonal_damping: float = 0.01
    batch_norm_source_damping: float = 1.0
    input_mean_ridge: float = 0.001
    fill_absent_rows: bool = True
    input_damping: float = 0.6
    max_input_damping_without_base: float = 0.1
    output_damping: float = 0.15
    max_solver_step_count: int = 12
    max_large_layer_step_count: int = 8
    solver_tolerance: float = 0.001
    quantize_products: bool = False
    activation_scale: bool = True
    activation_penalty: float = 100.0

    classifier_weight: float = 2.0
    max_classifier_weight_without_base: float = 0.4
    classifier_damping: float = 0.1

    # Algorithm 1 only.
    gradient_step: float = 0.1
    gradient_damping: float = 0.03

    # Algorithm 2 only.
    class_mean_noise: float = 2.5
    classifier_tolerance: float = 0.05
    stale_margin_ratio: float = 0.2
    min_momentum: float = 0.35
    momentum_per_gain: float = 1.5

    def adapt_to_missing_base(self) -> Self:
        """Without a base, class means predict the merged features poorly."""
        weight = min(self.classifier_weight, self.max_classifier_weight_without_base)
        return replace(super().adapt_to_missing_base(), classifier_weight=weight)

    def get_solver_limits(self, element_count: int) -> tuple[int, float]:
        is_large = element_count >= LARGE_LAYER_ELEMENT_COUNT
        step_count = self.max_large_layer_step_count if is_large else self.max_solver_step_count
        return step_count, self.solver_tolerance


def get_parameters(inputs: AlignedInputs) -> ReleasedParameters:
    assert isinstance(inputs.parameters, ReleasedParameters)
    return inputs.parameters
