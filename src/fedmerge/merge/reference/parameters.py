"""The constants of the measurement. docs/internals/reference-inputs.md has the formulas."""

from dataclasses import dataclass


@dataclass(frozen=True)
class ReferenceParameters:
    ridge: float = 0.02
    """Relative to the mean variance of a regression's sources."""
    independent_ridge: float = 0.005
    """Replaces ``ridge`` in a merge without a base."""
    residual_variance_weight: float = 0.5
    probe_count: int = 7
    """The number of inputs whose own class means test the reference."""
    min_explained_variance: float = 0.05
    max_noise_variance: float = 0.25
    """With more blinding noise, the feature maps do not predict the merged features."""
