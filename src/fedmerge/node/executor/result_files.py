"""Keeps the results of a merge that exceeds a node's memory in files. See journal/design/result-files.md.

An array in a file is a read-only memory map, so its users need no other code path. A disk can change it,
so each user calls ``verify_arrays``.
"""

import asyncio
import logging
import mmap
import shutil
import tempfile
import threading
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import cache, partial
from itertools import accumulate
from pathlib import Path
from queue import SimpleQueue
from weakref import WeakValueDictionary

import numpy as np

from fedmerge.concurrency import BoundedThreadPool
from fedmerge.errors import UnavailableError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.merge.graph import Arrays
from fedmerge.merge.memory import CONCURRENT_RESULT_COUNT, MIN_RESULT_FILE_BYTES
from fedmerge.node.executor.inputs import MIN_FREE_DISK_BYTES
from fedmerge.storage.checksums import SegmentChecksums

logger = logging.getLogger(__name__)

_WRITE_TIMEOUT_SECONDS = 10.0
_MIN_WRITE_BYTES_PER_SECOND = 10e6


class CorruptResultError(UnavailableError):
    def __init__(self) -> None:
        super().__init__("merge_failed", "A temporary file of the merge does not match its checksums.")


class _ResultFile(mmap.mmap):
    """The map of an unlinked file, which is deleted with the last array that views it."""

    checksums: SegmentChecksums

    def __del__(self) -> None:
        """Deleting gigabytes of files would block the event loop, so a thread drops the last reference."""
        _released_files.put(self)


_released_files: SimpleQueue[_ResultFile] = SimpleQueue()


@cache
def _start_release_thread() -> None:
    def release_files() -> None:
        while True:
            _released_files.get()

    threading.Thread(target=release_files, name="release-results", daemon=True).start()


def _find_file(array: Array) -> _ResultFile | None:
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    return owner if isinstance(owner, _ResultFile) else None


def verify_arrays(results: Iterable[Arrays]) -> None:
    """Raise ``CorruptResultError`` if the file of an array in ``results`` has changed."""
    for file in {_find_file(array) for result in results for array in result.values()}:
        if file is not None and SegmentChecksums(memoryview(file)) != file.checksums:
            raise CorruptResultError


async def verify_results(*results: Arrays) -> None:
    """Like ``verify_arrays``, on a thread if any array has a file."""
    if any(_find_file(array) is not None for result in results for array in result.values()):
        await asyncio.to_thread(verify_arrays, results)


class ResultSpiller:
    """Moves the large arrays of one run to ``directory``. Without ``is_enabled``, it changes nothing."""

    def __init__(self, directory: Path, pool: BoundedThreadPool, is_enabled: bool) -> None:
        self._directory = directory
        self._pool = pool
        self.is_enabled = is_enabled
        self._fetch_slots = asyncio.Semaphore(CONCURRENT_RESULT_COUNT)
        self._unspilled_arrays: WeakValueDictionary[int, Array] = WeakValueDictionary()  # By id.
        self._has_logged_full_disk = False
        self._has_disk_failed = False

    @property
    def unspilled_byte_count(self) -> int:
        """The size of the live arrays that stayed in memory because their write failed."""
        return sum(array.nbytes for array in self._unspilled_arrays.values())

    async def fetch_result(self, fetch: Callable[[], Awaitable[Arrays]]) -> Arrays:
        """A result is in memory until it is written, so only a few are fetched at once."""
        if not self.is_enabled:
            return await fetch()
        async with self._fetch_slots:
            return await self.spill_result(await fetch())

    async def spill_result(self, result: Arrays) -> Arrays:
        """Return equal arrays. An array whose write fails stays in memory."""
        spilled = dict(result)
        for name, array in result.items():
            if _find_file(array) is None and self._needs_file(array.nbytes):
                if (mapped := await self._spill_parts([array])) is None:
                    self._unspilled_arrays[id(array)] = array
                else:
                    spilled[name] = mapped
        return spilled

    async def retry_writes(self, results: dict[str, Arrays]) -> None:
        """Move the unspilled arrays of ``results`` to files, until a write fails."""
        if not self._unspilled_arrays:
            return
        for array_id in {id(array) for result in results.values() for array in result.values()}:
            if (array := self._unspilled_arrays.get(array_id)) is None:
                continue
            if (mapped := await self._spill_parts([array])) is None:
                return
            for key, result in results.items():  # A selection shares the arrays of its dependency.
                if any(item is array for item in result.values()):
                    results[key] = {name: mapped if item is array else item for name, item in result.items()}

    async def join_results(self, parts: Sequence[Arrays]) -> Arrays:
        """Return the result of ``graph.join_parts``. The caller must verify ``parts`` afterwards."""
        return {name: await self._join_arrays([part[name] for part in parts]) for name in parts[0]}

    async def _join_arrays(self, parts: Sequence[Array]) -> Array:
        if (mapped := await self._spill_parts(parts)) is not None:
            return mapped
        offsets = list(accumulate(map(len, parts)))
        joined = np.empty((offsets[-1], *parts[0].shape[1:]), parts[0].dtype)
        pairs = zip(np.split(joined, offsets[:-1]), parts, strict=True)
        await asyncio.gather(*(asyncio.to_thread(np.copyto, target, part) for target, part in pairs))
        return joined

    async def _spill_parts(self, parts: Sequence[Array]) -> Array | None:
        """Return the concatenation of ``parts`` in a file, or None if it belongs in memory."""
        if self._has_disk_failed or not self._needs_file(size := sum(part.nbytes for part in parts)):
            return None
        try:
            async with asyncio.timeout(_WRITE_TIMEOUT_SECONDS + size / _MIN_WRITE_BYTES_PER_SECOND):
                mapped = await self._pool.run_function(partial(self._write_parts, parts, size))
        except OSError as error:
            logger.warning("The merge keeps its further results in memory: %r", error)
            self._has_disk_failed = True  # Each retry could take the whole timeout.
            return None
        if mapped is None and not self._has_logged_full_disk:
            logger.warning("The merge keeps results in memory until %s has free space", self._directory)
            self._has_logged_full_disk = True
        return mapped

    def _needs_file(self, size: int) -> bool:
        return self.is_enabled and size >= MIN_RESULT_FILE_BYTES

    def _write_parts(self, parts: Sequence[Array], size: int) -> Array | None:
        """Return None without free space. An exception would keep ``parts`` in a reference cycle."""
        if shutil.disk_usage(self._directory).free < MIN_FREE_DISK_BYTES + size:
            return None
        _start_release_thread()
        payloads = list(map(get_array_bytes, parts))
        with tempfile.TemporaryFile(dir=self._directory) as file:
            file.writelines(payloads)
            file.flush()
            mapping = _ResultFile(file.fileno(), 0, access=mmap.ACCESS_READ)
        mapping.checksums = SegmentChecksums(*payloads)
        return np.ndarray((sum(map(len, parts)), *parts[0].shape[1:]), parts[0].dtype, mapping)
