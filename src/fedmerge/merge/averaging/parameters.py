"""The constants of averaging. docs/internals/merge-method.md has the formulas in which they appear."""

from dataclasses import dataclass, replace
from typing import Self


@dataclass(frozen=True)
class AveragingParameters:
    """journal/design/merge-accuracy.md has their measurements."""

    align: bool = True
    scores_uploads: bool = True
    """Whether J holds no output of the merge, and the guard accepts a solution that is not above the plain
    mean. Otherwise, as in algorithm 4, the solution is J's target, and the guard minimises J."""

    diagonal_damping: float = 0.01
    batch_norm_source_damping: float = 1.0
    input_mean_ridge: float = 0.001
    rescales_grouped_statistics: bool = True
    """Whether a BatchNorm's statistics are predicted for the merged filters of a grouped convolution."""

    input_damping: float = 0.6
    max_input_damping_without_base: float = 0.1
    output_damping: float = 0.15
    max_solver_step_count: int = 200
    solver_tolerance: float = 1e-6
    """The solver stops after a step that lowers J by less than this fraction."""
    min_large_layer_size: int = 256
    """A layer with this many rows and columns is large. With as many factor rows, its solver multiplies in
    int16; see journal/design/int16-solver.md."""
    large_layer_step_count: int = 4

    max_offset_ratio: float = 2.0
    """The trust falls if the solution's squared distance from the plain mean exceeds this multiple of the
    inputs' variance. At 2, that is the mean squared distance between two inputs."""
    extrapolation_factor: float = 1.0
    limits_extrapolation: bool = True
    """Whether the extrapolation ends where the layer is as far from the uploads as their plain mean."""
    min_samples_per_weight: int = 16
    """With fewer, the disagreement between inputs counts as noise, and shortens the first layer's change."""

    activation_scale: bool = True
    activation_penalty: float = 100.0
    """The weight of the activation term of J. It is large, so J's minimiser nearly matches the targets."""
    classifier_error_weight: float = 4.0
    """The weight of the predicted error in a fitted classifier's term, beside a distance of at most 1."""

    min_mean_step_change_count: int = 4
    """A row of the mean step is 0 unless this many inputs without a strong discount changed it."""
    ignores_weight_decay: bool = True
    """Whether a row that an input changed only by weight decay counts as unchanged."""
    dithers_exposed_rows: bool = True
    """Whether a rare change that plain rounding hardly alters is rounded with a dither."""

    def adapt_to_missing_base(self) -> Self:
        """Without a base there is no drift over rounds to damp."""
        return replace(
            self,
            input_damping=min(self.input_damping, self.max_input_damping_without_base),
        )

    def adapt_to_shared_base(self, damping_factor: float) -> Self:
        """For a hidden layer; see journal/design/solver-step.md."""
        return replace(
            self,
            input_damping=self.input_damping * damping_factor,
            output_damping=self.output_damping * damping_factor,
        )
