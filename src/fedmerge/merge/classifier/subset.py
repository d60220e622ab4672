"""The classes on which one task runs the classifier's formulas: all, a sample, or a block of the catalog.

Every formula is a function of one class, of its neighbours and of statistics of the catalog. A statistic must
be computed through ``SharedValues``, so that all blocks use the same one. See ``merge/sharding``.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from itertools import count, takewhile
from typing import Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.graph import Arrays
from fedmerge.merge.kernels.floats import sum_floats


def sample_evenly(items: Array, max_count: int) -> Array:
    return items[:: max(1, -(-len(items) // max_count))]


class SharedValues:
    """Records the results of functions in ``arrays`` or, given such a record, returns those instead.

    Values are identified by their order, so which ones a caller requests may depend only on earlier ones.
    """

    def __init__(self, recorded: Arrays | None = None) -> None:
        self.arrays = recorded or {}
        self._is_recorded = recorded is not None
        self._is_computing = False
        self._indices = count()

    def get_arrays(self, compute: Callable[[], Sequence[Array]]) -> Sequence[Array]:
        """The caller must not modify the result."""
        if self._is_computing:  # A record replaces the enclosing function too.
            return compute()
        prefix = f"shared/{next(self._indices)}/"
        if self._is_recorded:
            keys = takewhile(self.arrays.__contains__, (f"{prefix}{index}" for index in count()))
            return [self.arrays[key] for key in keys]
        self._is_computing = True
        arrays = compute()
        self._is_computing = False
        self.arrays |= {f"{prefix}{index}": array for index, array in enumerate(arrays)}
        return arrays

    def get_array(self, compute: Callable[[], Array]) -> Array:
        return self.get_arrays(lambda: [compute()])[0]

    def get_floats(self, compute: Callable[[], Sequence[float]]) -> list[float]:
        values: list[float] = self.get_array(lambda: np.array(compute(), np.float64)).tolist()
        return values

    def get_float(self, compute: Callable[[], float]) -> float:
        return self.get_floats(lambda: [compute()])[0]


@dataclass(frozen=True)
class ClassSubset:
    """Row i of a task's matrices belongs to the catalog's class ``classes[i]``. All arrays have N rows.

    A row represents ``weights`` classes in statistics; none if it is only another's neighbour. The subset
    includes the nearest classes of those with ``is_anchor``. ``neighbors`` (N, k) has the rows of the nearest
    measured classes, or -1 where they are not known yet. The task publishes the first ``output_count`` rows.
    """

    classes: Array
    weights: Array
    is_anchor: Array
    neighbors: Array | None
    output_count: int
    shared: SharedValues = field(default_factory=SharedValues)

    @classmethod
    def from_catalog(cls, class_count: int) -> Self:
        classes = np.arange(class_count)
        return cls(classes, np.ones(class_count), np.ones(class_count, bool), None, class_count)

    def select_sample(self, rows: Array, max_count: int) -> Array:
        """Return a representative sample of the indices ``rows``."""
        return sample_evenly(rows[self.weights[rows] > 0], max_count)

    def select_anchors(self, rows: Array) -> Array:
        anchors: Array = rows[self.is_anchor[rows]]
        return anchors

    def select_representatives(self, array: Array) -> Array:
        """Return the rows of ``array`` (N, ...) with a weight, without a copy if those are all."""
        return array if self.weights.all() else array[self.weights > 0]

    def count_classes(self, rows: Array | slice) -> int:
        """Return the number of the catalog's classes that ``rows`` represent."""
        return round(sum_floats(self.weights[rows]))

    def select_outputs(self) -> Self:
        rows = slice(self.output_count)
        arrays = {name: getattr(self, name)[rows] for name in ("classes", "weights", "is_anchor")}
        return replace(self, neighbors=None, **arrays)
