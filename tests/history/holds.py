"""A hold keeps one round of a federation in one phase, so that a fault is certain to occur in that phase.

The federation's name carries the phase and the time of the release. A node therefore needs no connection to
the test, and holds work on separate machines too. On one machine, a file releases all holds earlier,
and ``install`` holds any round of any federation.
"""

import math
import re
import time
from dataclasses import dataclass
from pathlib import Path

PHASES = ("burst", "seal", "merge", "publication")
HOLD_ROUND = 2
PAGE_PHASES = ("page_commit", "page_deletion")
PAGE_HOLD_NAME = "history-pages"  # Its hold, in round 0, applies to the history pages of all federations.

_NAME_PATTERN = re.compile(rf".*-({'|'.join(PHASES)})-([0-9]+)")
# Read once, so that a later change of the wall clock does not move a release.
_CLOCK_OFFSET = time.time() - time.monotonic()


@dataclass(frozen=True)
class Hold:
    federation: str
    phase: str
    release_time: float
    control_directory: Path
    round_number: int = HOLD_ROUND

    @classmethod
    def create(cls, prefix, phase, release_time, control_directory):
        return cls.parse_name(f"{prefix}-{phase}-{round(release_time * 1000)}", control_directory)

    @classmethod
    def parse_name(cls, federation, control_directory):
        match = _NAME_PATTERN.fullmatch(federation)
        return match and cls(federation, match[1], int(match[2]) / 1000, control_directory)

    @classmethod
    def install(cls, federation, phase, round_number, control_directory):
        """Replace the federation's hold with one that lasts until ``release``."""
        (path := control_directory / f"{federation}.new-hold").write_text(f"{phase} {round_number}")
        path.replace(control_directory / f"{federation}.hold")
        return cls.find(federation, control_directory)

    @classmethod
    def find(cls, federation, control_directory):
        if not (path := control_directory / f"{federation}.hold").exists():
            return cls.parse_name(federation, control_directory)
        phase, round_number = path.read_text().split()
        return cls(federation, phase, math.inf, control_directory, int(round_number))

    def enter(self):
        """Append the time to the hold's file, as evidence of the phase that a fault occurred in."""
        if not self.is_released():
            with self._get_path("entered").open("a") as file:
                print(time.monotonic() + _CLOCK_OFFSET, file=file)

    def is_entered(self):
        return self._get_path("entered").exists()

    def release(self):
        self._get_path("released").touch()

    def is_released(self):
        return time.monotonic() + _CLOCK_OFFSET >= self.release_time or self._get_path("released").exists()

    def _get_path(self, suffix):
        return self.control_directory / f"{self.federation}.{self.round_number}.{suffix}"
