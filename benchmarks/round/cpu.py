"""CPU time of processes on this machine, and of their descendants."""

import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil

SAMPLE_INTERVAL_SECONDS = 0.2


class CpuSampler:
    """A context manager. It samples, because a node's task processes exit without being waited for."""

    def __init__(self, pids: Iterable[int]) -> None:
        self._pids = set(pids)
        self._latest_seconds: dict[int, float] = {}
        self._sample_processes(self._pids)
        self._initial_seconds = dict(self._latest_seconds)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self) -> "CpuSampler":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set()
        self._thread.join()
        self._sample_processes(self._pids)

    @property
    def own_seconds(self) -> float:
        return self._sum_seconds(self._latest_seconds.keys() & self._pids)

    @property
    def descendant_seconds(self) -> float:
        return self._sum_seconds(self._latest_seconds.keys() - self._pids)

    def _sum_seconds(self, pids: Iterable[int]) -> float:
        return sum(self._latest_seconds[pid] - self._initial_seconds.get(pid, 0) for pid in pids)

    def _sample_processes(self, pids: Iterable[int]) -> None:
        for pid in pids:
            with suppress(OSError, psutil.NoSuchProcess):
                self._latest_seconds[pid] = sum(psutil.Process(pid).cpu_times()[:2])
                self._sample_processes(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))

    def _sample_periodically(self) -> None:
        while not self._stopped.wait(SAMPLE_INTERVAL_SECONDS * max(1, len(self._pids) / 10)):
            self._sample_processes(self._pids)
