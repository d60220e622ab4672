"""Exclusive use of a directory by one process."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedmerge.errors import ConflictError
from fedmerge.formats.file_locks import lock_descriptor


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """The kernel releases the lock when the process ends, so a crash leaves no stale lock."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            lock_descriptor(descriptor, directory, blocking=False)
        except BlockingIOError:
            raise ConflictError("directory_in_use", f"Another process is using {directory}.") from None
        yield
    finally:
        os.close(descriptor)
