"""Peak memory of processes on this machine, apart from the page cache."""

import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.1


def read_anonymous_bytes(pid: int) -> int:
    """Resident memory of a process and its descendants, without mapped files. 0 once it has exited."""
    byte_count = 0
    with suppress(OSError):
        for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines():
            if line.startswith("Pss_Anon:"):  # Forked processes share pages, which this counts once.
                byte_count += int(line.split()[1]) * 1024
        child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        byte_count += sum(map(read_anonymous_bytes, map(int, child_pids)))
    return byte_count


class MemorySampler:
    """A context manager that records each process's initial and peak memory."""

    def __init__(self, pids: Iterable[int]) -> None:
        self.initial_bytes = {pid: read_anonymous_bytes(pid) for pid in pids}
        self.peak_bytes = dict(self.initial_bytes)
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self) -> "MemorySampler":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stopped.set()
        self._thread.join()

    def _sample_periodically(self) -> None:
        # Reading /proc for 1,000 members ten times a second would itself load the machine.
        while not self._stopped.wait(SAMPLE_INTERVAL_SECONDS * max(1, len(self.peak_bytes) / 50)):
            for pid, peak in self.peak_bytes.items():
                self.peak_bytes[pid] = max(peak, read_anonymous_bytes(pid))
