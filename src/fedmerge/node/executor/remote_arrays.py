"""Describes the arrays of results that stay on their workers."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, cast

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.merge.api import MergeResult
from fedmerge.merge.graph import Arrays
from fedmerge.node.executor.messages import ArrayTable, ResultRange

ByteSource = ResultRange | memoryview


@dataclass(frozen=True)
class RemoteArray:
    """Replaces an array where only its dtype and shape are read. Its bytes are ``parts``, concatenated."""

    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    parts: tuple["ResultRange | Array", ...]

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize


def describe_remote_result(key: str, holder: str, table: ArrayTable) -> Arrays:
    arrays = {}
    for name, dtype_name, shape in table:
        size = math.prod(shape) * (dtype := np.dtype(dtype_name)).itemsize
        arrays[name] = RemoteArray(dtype, shape, (ResultRange(key, holder, name, 0, size),))
    return cast(Arrays, arrays)


def join_remote_results(results: Sequence[Arrays]) -> Arrays:
    """Like ``graph.join_parts``, for results that may be remote."""
    joined = {}
    for name, first in results[0].items():
        arrays = [result[name] for result in results]
        shape = (sum(array.shape[0] for array in arrays), *first.shape[1:])
        joined[name] = RemoteArray(first.dtype, shape, tuple(p for a in arrays for p in _list_parts(a)))
    return cast(Arrays, joined)


def list_byte_sources(arrays: Mapping[str, Array], names: Sequence[str]) -> list[ByteSource]:
    parts = (part for name in names for part in _list_parts(arrays[name]))
    return [part if isinstance(part, ResultRange) else get_array_bytes(part) for part in parts]


def has_remote_arrays(result: MergeResult) -> bool:
    return any(isinstance(array, RemoteArray) for file in result.files.values() for array in file.values())


def _list_parts(array: Array | RemoteArray) -> Sequence[ResultRange | Array]:
    return array.parts if isinstance(array, RemoteArray) else [array]
