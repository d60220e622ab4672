"""The statistical test that approves or withdraws a version, as a pure function of the members' reports.

Each member compares two models on its own data, so skewed members need no common scale. Medians make the
result independent of the magnitude of any minority's reports.
journal/design/version-status.md has the error rates.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import fmean, median

from fedmerge.protocol.messages import VersionStatus

MIN_REPORT_COUNT = 3
_ROBUST_REPORT_COUNT = 5  # Three correct reports outvote two false ones.

# Relative decreases from the best approved version. Between the two, a version can stay unreviewed.
TOLERATED_DECREASE = 0.02
SIGNIFICANT_DECREASE = 0.05
_STANDARD_ERROR_FACTOR = 3.0
_DEFAULT_SAMPLE_COUNT = 100
_MAX_SPREAD = 0.2  # False reports widen the spread, which would otherwise hide a large decrease.
_NORMAL_MAD_FACTOR = 1.4826
_MEDIAN_ERROR_FACTOR = math.sqrt(math.pi / 2)


@dataclass(frozen=True)
class Comparison:
    """One member's scores of a version and of the reference.

    ``is_conclusive`` is False if a lower score can have another cause than a worse model.
    """

    score: float
    reference_score: float
    sample_count: int | None = None
    is_conclusive: bool = True

    @property
    def change(self) -> float:
        """(score - reference) / max(|score|, |reference|), which is in [-2, 2] for scores of any scale."""
        return (self.score - self.reference_score) / self._scale

    @property
    def has_proportions(self) -> bool:
        return 0 <= self.score <= 1 and 0 <= self.reference_score <= 1

    @property
    def proven_change(self) -> float:
        return self.change if self.is_conclusive else max(self.change, 0.0)

    @property
    def sampling_error(self) -> float:
        """The standard deviation of ``change`` for independent samples. Scores in [0, 1] are proportions."""
        scores, count = (self.score, self.reference_score), self.sample_count or _DEFAULT_SAMPLE_COUNT
        if not self.has_proportions:
            return math.sqrt(1 / count)
        proportions = [(score * count + 1) / (count + 2) for score in scores]  # 0 and 1 have a variance too.
        return math.sqrt(sum(value * (1 - value) for value in proportions) / count) / self._scale

    @property
    def _scale(self) -> float:
        return max(abs(self.score), abs(self.reference_score), 1e-12)


@dataclass(frozen=True)
class ComparisonResult:
    """``change`` is relative to the reference, and ``total_change`` to the best approved version."""

    status: VersionStatus
    change: float
    total_change: float
    standard_error: float


def get_required_report_count(active_count: int, is_round_over: bool) -> int:
    """Return the count at which a version is reviewed. It depends on no score, so its time reveals none.

    ``active_count`` members took part in the last merged round. While the round that trains from the version
    is open, more reports arrive, so a third must have reported. Afterwards a majority always suffices.
    """
    if is_round_over:
        return max(MIN_REPORT_COUNT, min(_ROBUST_REPORT_COUNT, active_count // 2 + 1))
    return max(MIN_REPORT_COUNT, min(_ROBUST_REPORT_COUNT, active_count), math.ceil(active_count / 3))


def compare_scores(comparisons: Sequence[Comparison], reference_change: float = 0.0) -> ComparisonResult:
    """``reference_change`` is the reference's own ``total_change``, so that small decreases accumulate."""
    changes = [item.change for item in comparisons]
    change = median(changes)
    spread = min(_NORMAL_MAD_FACTOR * median(abs(value - change) for value in changes), _MAX_SPREAD)
    deviation = max(spread, median(item.sampling_error for item in comparisons))
    standard_error = _MEDIAN_ERROR_FACTOR * deviation / math.sqrt(len(comparisons))
    total_change = min(reference_change + change, 0.0)
    proven_change = reference_change + median(item.proven_change for item in comparisons)
    status: VersionStatus = "unreviewed"
    if -total_change <= min(TOLERATED_DECREASE + standard_error, SIGNIFICANT_DECREASE):
        status = "approved"
    elif -proven_change > SIGNIFICANT_DECREASE + _STANDARD_ERROR_FACTOR * standard_error:
        status = "withdrawn"
    return ComparisonResult(status, change, total_change, standard_error)


def compute_absolute_change(comparisons: Sequence[Comparison]) -> float | None:
    """Return the median difference of the scores that are proportions, or None unless most are."""
    differences = [item.score - item.reference_score for item in comparisons if item.has_proportions]
    return median(differences) if 2 * len(differences) > len(comparisons) else None


def is_refit_harmful(comparisons: Sequence[Comparison]) -> bool:
    """Whether a version with its refitted classifier (``score``) would fail an approval against itself."""
    return bool(comparisons) and compare_scores(comparisons).status != "approved"


def is_refit_preferred(comparisons: Sequence[Comparison]) -> bool:
    """Whether version t with its refitted classifier (``score``) beats version t + 1 (the reference).

    The median ignores a loss on classes that few members stock, so the mean decides where most members would
    lose less than ``TOLERATED_DECREASE``. That also bounds the effect of false reports.
    """
    changes = [item.change for item in comparisons]
    return median(changes) > (-TOLERATED_DECREASE if fmean(changes) > 0 else 0)


def can_replace(comparisons: Sequence[Comparison]) -> bool:
    """Whether a newer model (``score``) replaces the deployed one (the reference).

    It has the newer catalog, so it wins within the noise, and without any comparison.
    """
    return not comparisons or -median(item.proven_change for item in comparisons) <= min(
        compare_scores(comparisons).standard_error, TOLERATED_DECREASE
    )
