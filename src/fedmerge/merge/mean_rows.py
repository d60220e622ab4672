"""The mean row of a base's classifier, which a view needs for a retired or a new class."""

import threading

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import TaskContext
from fedmerge.merge.kernels.floats import sum_rows

_BLOCK_ROW_COUNT = 2048


class MeanRows:
    """One view's means. They are a function of the plan, so all tasks of a process share them."""

    def __init__(self) -> None:
        self._means: dict[tuple[int, str], Array] = {}
        self._lock = threading.Lock()

    def get_mean(self, context: TaskContext, index: int, key: str, rows: Array) -> Array:
        """Return the float64 mean of ``rows`` of a model's tensor. They must be the same in every call."""
        with self._lock:
            if (index, key) not in self._means:
                blocks = np.split(rows, range(_BLOCK_ROW_COUNT, rows.size, _BLOCK_ROW_COUNT))
                sums = [sum_rows(context.read_tensor(index, key, block)) for block in blocks]
                self._means[index, key] = sum_rows(np.array(sums)) / rows.size
            return self._means[index, key]
