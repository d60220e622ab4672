"""The constants of averaging. docs/merge-method.md has the formulas in which they appear."""

from dataclasses import dataclass, replace

LARGE_LAYER_ELEMENT_COUNT = 1 << 20


@dataclass(frozen=True)
class AveragingParameters:
    """The defaults are algorithm version 1 and never change. ``algorithms.py`` has each version's values.

    ``activation_scale=False``, ``gradient_step=0`` and ``classifier_weight=0`` each remove one correction.
    journal/merge-accuracy.md has the measurements behind the Kronecker constants.
    """

    align: bool = True
    align_equal_units: bool = False
    """A frozen tensor pins only the units that it tells apart, instead of their whole group."""

    use_size_classes: bool = False
    """Shares depend on a sample count only through its size class, and lie within a factor of 4."""
    bound_influence: bool = False
    """Discount or reject an input that is implausible beside the base and the other inputs."""
    use_buffer_rules: bool = False
    """Apply ``buffers.py``, and give equal shares wherever the other inputs' values are public."""

    diagonal_damping: float = 0.01
    batch_norm_source_damping: float = 1.0
    input_mean_ridge: float = 0.001

    input_damping: float = 0.6
    output_damping: float = 0.15
    max_solver_step_count: int = 12
    max_large_layer_step_count: int = 8
    solver_tolerance: float = 0.001
    evaluate_incrementally: bool = False
    """J is expanded around the solver's result and summed by row blocks. Only its rounding differs."""

    activation_scale: bool = True
    gradient_step: float = 0.1
    gradient_damping: float = 0.03
    classifier_weight: float = 2.0
    classifier_damping: float = 0.1

    use_shrunk_discriminant: bool = False
    """The classifier's target comes from ``discriminant.py`` instead of ``classifier.py``."""
    class_mean_noise: float = 2.5
    classifier_tolerance: float = 0.05
    stale_margin_ratio: float = 0.2

    adapt_to_training: bool = False
    """``adaptation.py`` derives the corrections' strengths and the momentum from the inputs."""
    min_momentum: float = 0.35
    momentum_per_gain: float = 1.5

    rebase_stale_inputs: bool = False
    """``rebasing.py`` moves late and carried inputs to the newest base."""

    publish_mean_step: bool = False
    """``mean_step.py`` computes a second output, which does not affect the model."""

    max_input_damping_without_base: float = 0.1
    max_classifier_weight_without_base: float = 0.4

    def adapt_to_missing_base(self) -> "AveragingParameters":
        """Without a base there is no drift over rounds to damp, and class means predict the merge poorly."""
        return replace(
            self,
            input_damping=min(self.input_damping, self.max_input_damping_without_base),
            classifier_weight=min(self.classifier_weight, self.max_classifier_weight_without_base),
        )

    def get_max_solver_step_count(self, element_count: int) -> int:
        """Accuracy stops changing after about 6 steps, and the steps of large layers dominate a merge."""
        is_large = element_count >= LARGE_LAYER_ELEMENT_COUNT
        return self.max_large_layer_step_count if is_large else self.max_solver_step_count
