"""Finds the workers whose tasks take much longer than similar tasks on other workers. Pure."""

from collections import defaultdict
from dataclasses import dataclass

_TOLERATED_SLOWDOWN = 2.0  # Shared cores and fetches cause smaller differences.
_PRIOR_SECONDS = 2.0  # A worker starts as if it had run this long at the others' speed.


@dataclass
class _Totals:
    estimated_seconds: float = 0.0
    measured_seconds: float = 0.0
    task_count: int = 0


class WorkerSpeeds:
    """A task's estimate is wrong by a factor that depends on its phase, so phases are compared apart."""

    def __init__(self) -> None:
        self._phase_totals = defaultdict[str, _Totals](_Totals)
        self._worker_totals = defaultdict[str, defaultdict[str, _Totals]](lambda: defaultdict(_Totals))
        self._factors: dict[str, float] = {}

    def record_task(self, name: str, phase: str, estimated_seconds: float, measured_seconds: float) -> None:
        if estimated_seconds and measured_seconds:
            for totals in (self._phase_totals[phase], self._worker_totals[name][phase]):
                totals.estimated_seconds += estimated_seconds
                totals.measured_seconds += measured_seconds
                totals.task_count += 1
            self._factors.clear()

    def get_factor(self, name: str) -> float:
        """Return the multiple by which worker ``name`` exceeds the tolerated slowdown, or else 1."""
        if name not in self._factors:
            measured_seconds = expected_seconds = _PRIOR_SECONDS
            for phase, own in self._worker_totals[name].items():
                totals = self._phase_totals[phase]
                other_seconds = totals.estimated_seconds - own.estimated_seconds
                if totals.task_count > own.task_count and other_seconds > 0:
                    ratio = (totals.measured_seconds - own.measured_seconds) / other_seconds
                    measured_seconds += own.measured_seconds
                    expected_seconds += ratio * own.estimated_seconds
            self._factors[name] = max(1.0, measured_seconds / expected_seconds / _TOLERATED_SLOWDOWN)
        return self._factors[name]

    def is_slow(self, name: str) -> bool:
        return self.get_factor(name) > 1
