"""Memory maps of files, and writable copies of their arrays that take memory only where they are written."""

import mmap
import os
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import BinaryIO, Self

import numpy as np

from fedmerge.formats.dtypes import Array


class FileMap(mmap.mmap):
    """A read-only map of a whole file."""

    path: str
    _status: os.stat_result

    @classmethod
    def from_file(cls, file: BinaryIO) -> Self:
        result = cls(file.fileno(), 0, access=mmap.ACCESS_READ)
        result.path, result._status = os.path.abspath(file.name), os.fstat(file.fileno())
        return result

    def map_copy_on_write(self) -> mmap.mmap | None:
        """Return a private map of the same file, or None if it was deleted, replaced or cannot be mapped."""
        with suppress(OSError, ValueError), open(self.path, "rb") as file:
            if os.path.samestat(self._status, os.fstat(file.fileno())):  # This map keeps the inode in use.
                return mmap.mmap(file.fileno(), len(self), access=mmap.ACCESS_COPY)
        return None


def _find_file_map(array: Array) -> FileMap | None:
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    return owner if isinstance(owner, FileMap) else None


def find_mapped_path(arrays: Mapping[str, Array]) -> Path | None:
    """Return the file of the first of ``arrays`` that is a part of a ``FileMap``, if any."""
    file_maps = (item for item in map(_find_file_map, arrays.values()) if item is not None)
    return next((Path(item.path) for item in file_maps), None)


def map_writable_copies(arrays: Mapping[str, Array]) -> dict[str, Array]:
    """Return copy-on-write copies of those ``arrays`` that are contiguous parts of a ``FileMap``.

    Each file is mapped once, because a map holds a file descriptor.
    """
    map_file, copies, offsets = cache(FileMap.map_copy_on_write), {}, set()
    for name, array in arrays.items():
        source = _find_file_map(array)
        if source is None or not (array.size and array.flags.c_contiguous):
            continue
        offset = array.ctypes.data - np.frombuffer(source, np.uint8).ctypes.data
        if (source, offset) not in offsets and (buffer := map_file(source)) is not None:
            offsets.add((source, offset))  # A second copy of one array must not share its memory.
            copies[name] = np.ndarray(array.shape, array.dtype, buffer, offset)
    return copies
