"""What a member measures for its report on a version."""

import math
from typing import NamedTuple

from fedmerge.protocol.messages import MAX_SCORE


class Measurement(NamedTuple):
    """A ``score`` on ``sample_count`` held-out samples. ``messages.Evaluation`` describes the others."""

    score: float
    sample_count: int | None = None
    metric: str | None = None
    adjusted_score: float | None = None


def normalize_measurement(result: Measurement | float) -> Measurement:
    """Clamp the score to the range of a report, in which NaN is the lowest."""
    measurement = result if isinstance(result, Measurement) else Measurement(float(result))
    score = (
        -MAX_SCORE if math.isnan(measurement.score) else min(max(measurement.score, -MAX_SCORE), MAX_SCORE)
    )
    return measurement._replace(score=score)
