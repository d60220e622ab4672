"""Hashes and syncs a file while it is still written, so that little of either remains after its last byte."""

import hashlib
import math
import os
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from fedmerge.client.transfer import SLICE_BYTES


def hash_range(update_digest: Callable[[bytes], None], descriptor: int, offset: int, size: int) -> None:
    for start in range(offset, offset + size, SLICE_BYTES):
        update_digest(os.pread(descriptor, min(SLICE_BYTES, offset + size - start), start))


def write_bytes(descriptor: int, content: memoryview, offset: int) -> None:
    while content:
        written_count = os.pwrite(descriptor, content, offset)
        content, offset = content[written_count:], offset + written_count


class FileFinisher:
    """A context manager. After its exit, ``digest`` is the SHA-256 of the ranges up to the first gap."""

    def __init__(self, descriptor: int, should_sync: bool = True) -> None:
        self._descriptor = descriptor
        self._should_sync = should_sync
        self._hash = hashlib.sha256()
        self._hashed_size = 0
        self._unhashed_sizes: dict[int, int] = {}  # By offset.
        self._sync_start_time = -math.inf
        self._hash_thread = ThreadPoolExecutor(1, "fedmerge-hash")
        self._sync_thread = ThreadPoolExecutor(1, "fedmerge-sync")
        self._futures: list[Future[None]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._hash_thread.shutdown()
        self._sync_thread.shutdown()
        for future in self._futures:  # The kernel reports a failed write to only one fsync of a descriptor.
            future.result()

    @property
    def digest(self) -> str:
        return self._hash.hexdigest()

    def add_range(self, offset: int, size: int) -> None:
        """Any thread may call this, for bytes that it will not write again."""
        self._futures.append(self._hash_thread.submit(self._hash_ranges, offset, size))
        if self._should_sync:
            self._futures.append(self._sync_thread.submit(self._sync_file, time.monotonic()))

    def _hash_ranges(self, offset: int, size: int) -> None:
        self._unhashed_sizes[offset] = size
        while size := self._unhashed_sizes.pop(self._hashed_size, 0):
            hash_range(self._hash.update, self._descriptor, self._hashed_size, size)
            self._hashed_size += size

    def _sync_file(self, completion_time: float) -> None:
        """An fsync that started after ``completion_time``, a monotonic time, has covered the range."""
        if completion_time >= self._sync_start_time:
            self._sync_start_time = time.monotonic()
            try:
                os.fsync(self._descriptor)
            except OSError:  # A resumed download would accept cached pages that the disk lacks.
                os.ftruncate(self._descriptor, 0)
                raise
