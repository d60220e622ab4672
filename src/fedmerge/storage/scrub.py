"""Hashes a node's replicas. A corrupt one is quarantined, and the next disk check then finds it missing.

The file ``verified`` has the start of the last complete pass as its modification time. Each replica that has
not changed since was hashed in that pass or an earlier one, also if the node has restarted.
"""

import asyncio
import os
import random
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from fedmerge.concurrency import run_for_each
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.settings import StorageSettings

_VERIFICATION_CONCURRENCY = 2


class Scrubber:
    def __init__(
        self, directory: Path, chunk_store: ChunkStore, access: ReplicaAccess, settings: StorageSettings
    ) -> None:
        self._marker_path = directory / "verified"
        self._chunk_store = chunk_store
        self._access = access
        self._settings = settings

    async def scrub_replicas(self) -> None:
        """Hash every replica, in a fraction of one thread's time."""
        await self._run_pass(0, 1, self.throttle_reads)

    async def verify_changed_replicas(self) -> None:
        """Hash the replicas that were written or changed since the last complete pass began."""
        verified_time = await self._access.run_disk_read(self._read_verified_time)
        await self._run_pass(verified_time, _VERIFICATION_CONCURRENCY, None)

    async def throttle_reads(self, read_seconds: float) -> None:
        """The delay has a limit, because ``read_seconds`` can include a stall or a pause of the process."""
        delay = read_seconds / self._settings.scrub_time_fraction - read_seconds
        await asyncio.sleep(min(delay, self._settings.min_scrub_interval_seconds))

    async def _run_pass(
        self, min_change_time: int, concurrency: int, throttle: Callable[[float], Awaitable[None]] | None
    ) -> None:
        run_disk_read, store = self._access.run_disk_read, self._chunk_store
        pass_time = await run_disk_read(self._read_disk_time)
        replicas = await run_disk_read(store.list_changed_replicas, min_change_time)
        random.shuffle(replicas)  # Restarts then starve no replica, with no stored cursor.
        failed: set[tuple[str, int]] = set()

        async def hash_replica(replica: tuple[str, int]) -> None:
            start_time = time.monotonic()
            if not await run_disk_read(store.scrub_replica, *replica):
                failed.add(replica)  # No delay: the next may be damaged too, and its chunk then has one copy.
            elif throttle:
                await throttle(time.monotonic() - start_time)

        await run_for_each(hash_replica, replicas, concurrency)
        # A file whose read has stalled, or whose quarantine has failed, is still there and not verified.
        if not failed or failed.isdisjoint(await run_disk_read(store.list_changed_replicas, 0)):
            await run_disk_read(self._write_verified_time, pass_time)

    def _read_disk_time(self) -> int:
        """Return the file system's own time in nanoseconds, or 0 if it is not writable."""
        with suppress(OSError), tempfile.TemporaryFile(dir=self._chunk_store.directories.temporary) as file:
            return os.fstat(file.fileno()).st_ctime_ns
        return 0

    def _read_verified_time(self) -> int:
        """Return 0 without a marker, and if the clock has been set back behind it."""
        with suppress(FileNotFoundError):
            if (verified_time := self._marker_path.stat().st_mtime_ns) <= self._read_disk_time():
                return verified_time
        return 0

    def _write_verified_time(self, pass_time: int) -> None:
        if pass_time > self._read_verified_time():
            with (
                suppress(OSError),
                tempfile.NamedTemporaryFile(
                    dir=self._chunk_store.directories.temporary, delete=False
                ) as file,
            ):
                os.utime(file.name, ns=(pass_time, pass_time))
                os.replace(file.name, self._marker_path)
