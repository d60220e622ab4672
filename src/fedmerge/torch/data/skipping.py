"""Counts the samples that the SDK skips. A few are faults of the data, and many of the program."""

import logging

logger = logging.getLogger("fedmerge")

_MAX_SKIPPED_COUNT = 8
_MAX_SKIPPED_FRACTION = 0.1


class SkipCounter:
    """``description`` completes "Skipped 1 of 100 ...", where 100 is ``total_count``."""

    def __init__(self, description: str, total_count: int = 0) -> None:
        self._description = description
        self.total_count, self.skipped_count = total_count, 0

    @property
    def is_excessive(self) -> bool:
        limit = max(_MAX_SKIPPED_COUNT, _MAX_SKIPPED_FRACTION * self.total_count)
        return self.skipped_count > limit or 0 < self.total_count <= self.skipped_count

    def format_counts(self) -> str:
        return f"{self.skipped_count} of {self.total_count} {self._description}"

    def log_counts(self, details: str = "") -> None:
        if self.skipped_count:
            logger.warning("Skipped %s.%s", self.format_counts(), details and f" {details}")
