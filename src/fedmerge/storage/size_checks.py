"""Finds truncated replicas by the sizes of their files."""

import os
import time
from contextlib import suppress
from pathlib import Path

# A disk check repeats size checks until it reaches both limits. Each ``stat`` may wait for the GIL.
_REPEATED_SIZE_CHECK_COUNT = 128
_REPEATED_SIZE_CHECK_SECONDS = 0.5


class SizeChecker:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._checked_sizes: dict[str, int] = {}  # By file name, with the oldest check first.

    def repeat_oldest_checks(self) -> None:
        deadline = time.monotonic() + _REPEATED_SIZE_CHECK_SECONDS
        for count, name in enumerate(list(self._checked_sizes)):
            if count >= _REPEATED_SIZE_CHECK_COUNT and time.monotonic() >= deadline:
                break
            if (size := self._checked_sizes.pop(name, None)) is not None:
                self.check_file(name, size)

    def check_file(self, name: str, chunk_size: int) -> bool:
        """Return whether the file was longer than ``chunk_size`` at its last check, or else is now."""
        if name in self._checked_sizes:
            return True
        with suppress(OSError):
            if os.stat(f"{self._directory}/{name}").st_size > chunk_size:
                self._checked_sizes[name] = chunk_size
                return True
        return False

    def forget_file(self, name: str) -> None:
        self._checked_sizes.pop(name, None)
