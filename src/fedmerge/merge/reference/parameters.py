"""The constants of the measurement. docs/internals/reference-inputs.md has the formulas."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ReferenceParameters:
    ridge: float = 0.02
    """Relative to the mean variance of a regression's sources."""
    independent_ridge: float = 0.005
    """Replaces ``ridge`` in a merge without a base."""
    shrinks_toward_base: bool = True
    residual_variance_weight: float = 0.5
    probe_count: int = 7
    """The number of inputs whose own class means test the reference."""
    min_explained_variance: float = 0.05
    min_fine_tuned_cosine: float = 0.9
    """Without a base, the reference is tested if the aligned weights have this mean cosine; inf for never."""
    min_class_cosine: float = 0.4
    """In that test, between the predicted and the uploaded means of the classes that two inputs share."""
    exact_residual_fraction: float = 0.05
    """A regression whose residuals have at most this fraction of the variance passes that test."""
    max_noise_variance: float = 0.25
    """With more blinding noise, the feature maps do not predict the merged features."""
    min_distinct_sample_count: int = 16
    """An operator's file with fewer is not used for a regression; 0 for no test."""
    min_packed_cost: float = 1e9
    """A backbone with this cost per sample runs with int16 matrices. For a cheaper one, that saves little."""

    reliable_explained_variance: float = 0.5
    """With a lower score, the step is checked, although the regression may be used."""
    checked_sample_count: int = 256
    """The number of reference inputs that check a prediction; 0 for no check."""
    max_input_sample_total: int = 1024
    min_checked_sample_count: int = 16
    """If nodes run every input of a large backbone, these limit the samples of all inputs and of each."""
    safe_separation: float = 0.8
    """A full step that retains this part of the base's separation is always taken."""
    safe_error: float = 0.25
    """So is one with this mean squared error of the prediction, relative to the variance within classes."""
    error_per_squared_odds: float = 16.0
    """Any other may have this multiple of the base's squared odds of a misclassification."""
    max_full_step_error: float = 8.0
    max_short_step_error: float = 0.02
    max_halving_count: int = 8
