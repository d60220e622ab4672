"""The constants of the classifier. docs/internals/merge-method.md has the formulas in which they appear."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class ClassifierParameters:
    merge_classifier: Callable[..., Any] | None = None
    estimate_first_classes: Callable[..., Any] | None = None
    measure_coverage: Callable[..., Any] | None = None
    """A released algorithm's replacements of the functions with these names."""

    scores_stored_rows: bool = True
    """Whether the guard scores a head's rows after their magnitudes are rounded."""
    pools_during_reference_pass: bool = True
    """It changes no result, but adds a task, which the nodes of algorithm 4's release do not have."""

    max_sample_count: float = 64.0
    """One input's mean of a class counts as at most so many samples."""
    offset_ridge: float = 4.0
    scatter_weight: float = 4.0
    pivot_damping: float = 0.1
    """The covariance's damping, relative to its median Cholesky pivot."""
    min_covariance_damping: float = 0.002
    covariance_damping: float = 0.03
    """The limits of that damping, relative to the mean variance."""
    independent_damping: float = 0.005
    """Replaces ``covariance_damping`` for independent starts whose merged backbone was measured."""

    transport_ridges: tuple[float, ...] = (0.25, 2.0, 16.0)
    """Up to ``small_sample_size`` classes use the one with the least leave-one-out error; more, the first."""
    neighbor_count: int = 4
    uncertainty_bias: float = 0.2
    absence_error_weight: float = 2.0
    """The error that a class without samples gains, per variance that the feature maps leave unexplained."""
    max_absence_count: float = 3.0
    """The errors of at most so many rounds without samples add up."""

    transport_error_limits: tuple[float, float] = (0.2, 0.8)
    """As the relative error of the transported means grows through this range, the weight of the discriminant
    in the rows of classes without samples falls from 1 to 0."""
    reliable_class_count: int = 8
    """That weight falls in proportion if the regression has fewer classes than 2 plus this."""
    gain_limits: tuple[float, float] = (0.06, 0.2)
    """As the discriminant's gain in accuracy grows through this range, its least weight in the rows of the
    measured classes grows from 0 to 1."""
    loss_limits: tuple[float, float] = (0.03, 0.06)
    """As its loss grows through this range, all of its weights fall to 0."""
    absent_share_limits: tuple[float, float] = (0.01, 0.05)
    """Classes without samples take at most the base's share of the simulated samples, or the first value.
    They take at least the base's share, or the second value."""
    max_reliable_share: float = 0.1
    absent_margin_fraction: float = 0.5
    margin_share: float = 0.08
    """At the step 1 of a trained backbone, unit rows without samples gain the first fraction of the shift at
    which they would take the second fraction of their share of the catalog, or 1% of the samples."""
    row_map_damping: float = 0.03
    rival_count: int = 8
    rival_weight: float = 0.3
    origin_weight: float = 0.3
    """The deviations of the two directions in a new class's row, relative to that between its rivals."""
    origin_damping: float = 3.0
    """That of the second direction, relative to the mean variance."""
    new_class_recalls: tuple[float, float] = (0.7, 0.9)
    max_recall_per_confidence: float = 2.2
    """Limits a new class's recall, relative to the base's mean largest probability on its samples."""
    min_unit_row_recall: float = 0.65
    """The least value of that limit in a cosine head, whose scale can bound its confidence."""
    origin_probe_scale: float = 0.1
    min_new_class_recall: float = 0.15
    """A new class is not predicted at that multiple of its mean, unless its recall would be below this."""

    few_class_step_factor: float = 1 / 4
    """Multiplies a step that a coverage below 0.4 has lowered, if the round has fewer classes than features.
    Training then discards features that only the other classes need."""

    max_stable_squared_move: float = 0.1
    """Features are stable if training moves the class means by at most this fraction of their variance."""
    late_majority_step: float = 1 / 2
    """The step of a round in which late inputs dominate the shares or classes, without stable features."""
    unmapped_step: float = 1 / 16
    """The step of a round that fits no classifier because its late inputs' statistics cannot be mapped."""

    residual_weight: float = 0.5
    residual_variance_weight: float = 2.0
    holder_regression_weight: float = 0.5
    """The weight of its holders' own regressions in a class's move, up to ``small_sample_size`` classes."""

    scarce_confidence_factor: float = 0.6
    initial_scale: float = 0.6
    measured_scale: float = 0.85
    max_row_norm: float = 0.25
    max_slow_row_norm: float = 2.0
    slow_relative_change: float = 0.2
    """Rows may have ``max_slow_row_norm`` while a round moves the class means by at most this fraction of the
    features' norm."""
    max_row_excess: float = 16.0
    """Beside any member that does not scale its logits, rows exceed their limit by at most this factor."""

    max_frozen_turning_loss: float = 0.02
    """The simulated accuracy that a cosine head on a frozen backbone may lose for its confidence. A trained
    backbone has no limit, because it learns faster against confident logits."""
    turning_sample_count: int = 1024

    small_sample_size: int = 128
    """The number of classes in a member's scatter, in the offsets' basis and in a margin."""
    large_sample_size: int = 4096
    """The number of classes in a regression or a covariance."""
    simulated_sample_count: int = 2048

    searches_rivals: bool = True
    anchor_count: int = 256
    """The sample of a sharded catalog includes the neighbours of so many measured classes."""
    sketch_size: int = 256
    """The number of dimensions in which a sharded catalog is searched for neighbours."""
