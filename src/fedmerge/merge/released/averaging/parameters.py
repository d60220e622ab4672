"""The constants of averaging. docs/internals/merge-method.md has the formulas in which they appear."""

from dataclasses import dataclass, replace
from typing import Self


@dataclass(frozen=True)
class AveragingParameters:
    """The defaults are those of the newest algorithm.

    journal/design/merge-accuracy.md has their measurements.
    """

    align: bool = True

    diagonal_damping: float = 0.01
    batch_norm_source_damping: float = 1.0
    input_mean_ridge: float = 0.001
    fill_absent_rows: bool = False
    """Overwrite the classifier rows that no input holds, instead of merging the base's rows for them."""

    input_damping: float = 0.6
    max_input_damping_without_base: float = 0.1
    output_damping: float = 0.15
    max_solver_step_count: int = 200
    solver_tolerance: float = 1e-6
    """The solver stops after a step that lowers J by less than this fraction."""
    quantize_products: bool = True
    """Run the solver's matrix products of a large layer in int16. See journal/design/int16-solver.md."""

    activation_scale: bool = True
    activation_penalty: float = 100.0
    """The weight of the activation term of J. It is large, so J's minimiser nearly matches the targets."""

    def adapt_to_missing_base(self) -> Self:
        """Without a base there is no drift over rounds to damp, and no row to stand in for an absent one."""
        return replace(
            self,
            input_damping=min(self.input_damping, self.max_input_damping_without_base),
            fill_absent_rows=True,
        )

    def adapt_to_shared_base(self, damping_factor: float) -> Self:
        """For a hidden layer; see journal/design/solver-step.md."""
        return replace(
            self,
            input_damping=self.input_damping * damping_factor,
            output_damping=self.output_damping * damping_factor,
        )

    def get_solver_limits(self, element_count: int) -> tuple[int, float]:
        """Return the solver's ``max_step_count`` and ``tolerance``."""
        return self.max_solver_step_count, self.solver_tolerance
