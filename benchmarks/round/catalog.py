"""The catalog of each round, and the classes that each member stocks."""

from dataclasses import dataclass

import numpy as np

from fedmerge.client import OperatorClient
from fedmerge.formats.dtypes import Array

_FIRST_BARCODE = 4 * 10**12


def create_class_names(rows: Array | range) -> tuple[str, ...]:
    """Return a barcode of 13 digits for each of the catalog's ``rows``."""
    return tuple(map(str, (_FIRST_BARCODE + np.asarray(rows, np.int64)).tolist()))


@dataclass(frozen=True)
class CatalogSchedule:
    """Before each later round, ``changed_count`` classes are added, and as many of the oldest are retired.

    With ``has_own_rows``, a member's classifier has only its stocked classes, and else the whole catalog.
    """

    initial_count: int
    changed_count: int
    stocked_fraction: float
    has_own_rows: bool

    def get_active_rows(self, round_number: int) -> range:
        start = (round_number - 1) * self.changed_count
        return range(start, start + self.initial_count)

    def select_stocked_rows(self, member_index: int, round_number: int, seed: int) -> Array:
        """A member keeps its classes until they are retired, and always stocks at least one."""
        active = self.get_active_rows(round_number)
        draws = np.random.default_rng([seed, member_index, 1]).random(active.stop)[active.start :]
        return active.start + np.flatnonzero(draws <= max(self.stocked_fraction, draws.min()))

    def change_catalog(self, operator: OperatorClient, round_number: int) -> None:
        if round_number > 1 and self.changed_count:
            previous, current = self.get_active_rows(round_number - 1), self.get_active_rows(round_number)
            operator.add_classes(create_class_names(range(previous.stop, current.stop)))
            operator.retire_classes(create_class_names(range(previous.start, current.start)))
