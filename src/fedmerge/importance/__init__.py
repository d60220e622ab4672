"""The parts of importance estimation that do not depend on a training framework."""

from fedmerge.importance.base_comparison import OverconfidenceCurve, compute_accuracy_gain
from fedmerge.importance.class_statistics import CLASS_SAMPLE_COUNT, ClassStatistics
from fedmerge.importance.factors import KroneckerFactors, MomentSketch
from fedmerge.importance.probe import (
    IMPORTANCE_SAMPLE_COUNT,
    compute_log_prior,
    compute_probe,
    select_sample_indices,
)

__all__ = [
    "CLASS_SAMPLE_COUNT",
    "IMPORTANCE_SAMPLE_COUNT",
    "ClassStatistics",
    "KroneckerFactors",
    "MomentSketch",
    "OverconfidenceCurve",
    "compute_accuracy_gain",
    "compute_log_prior",
    "compute_probe",
    "select_sample_indices",
]
