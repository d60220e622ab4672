"""An auction with candidate columns per row, in place of the loop over ``_run_auction``. It was slower."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.assignment import (
    _AUCTION_PHASE_COUNT,
    _EPSILON_DIVISOR,
    _INFINITY,
    _UNASSIGNED,
    _find_minimum,
)

_CANDIDATE_COUNT = 64


@compile_kernel
def _select_candidates(row_costs: Array, prices: Array, candidates: Array, seconds: Array) -> np.int32:
    """Write the best column of each residue class and its cost to ``candidates`` (2, class count).

    Return the least reduced cost of the other columns. Prices only rise, so that stays a lower bound.
    """
    count = seconds.size
    for lane in range(count):
        candidates[1, lane] = seconds[lane] = _INFINITY
    for start in range(0, prices.size, count):
        for lane in range(min(count, prices.size - start)):
            column = np.uint64(start + lane)  # An unsigned index spares Numba's check for negative ones.
            value, best = np.int32(row_costs[column] + prices[column]), candidates[1, lane]
            seconds[lane] = min(seconds[lane], max(best, value))
            candidates[0, lane] = np.int32(column) if value < best else candidates[0, lane]
            candidates[1, lane] = min(best, value)
    bound = _INFINITY
    for lane in range(count):
        candidates[1, lane] = row_costs[np.uint32(candidates[0, lane])]
        bound = min(bound, seconds[lane])
    return bound


@compile_kernel
def _find_best_candidates(candidates: Array, prices: Array) -> tuple[int, int, int]:
    """Return the lowest column of minimal reduced cost, that cost, and the second least one."""
    first = second = np.int64(_INFINITY) << 32
    for lane in range(candidates.shape[1]):
        column = np.uint32(candidates[0, lane])
        key = np.int64(candidates[1, lane] + prices[column]) << 32 | np.int64(column)
        first, second = min(first, key), min(second, max(first, key))
    return int(first & 0xFFFFFFFF), int(first >> 32), int(second >> 32)


@compile_kernel
def _run_auction(costs: Array, prices: Array, columns: Array, rows: Array, epsilon: int) -> None:
    """Assign every row to a column within a falling ``epsilon`` of its minimal reduced cost (Bertsekas).

    A row is scanned only if its candidates may no longer hold its two best columns.
    """
    size, count = prices.size, min(prices.size, _CANDIDATE_COUNT)
    candidates, seconds = np.zeros((size, 2, count), np.int32), np.empty(count, np.int32)
    bounds = np.full(size, -1)
    for _ in range(_AUCTION_PHASE_COUNT):
        epsilon = epsilon // _EPSILON_DIVISOR + 1
        rows[:] = _UNASSIGNED
        for first_row in range(size):
            row = first_row
            while row != _UNASSIGNED:
                best, minimum, second_minimum = _find_best_candidates(candidates[row], prices)
                if second_minimum >= bounds[row]:
                    bounds[row] = _select_candidates(costs[row], prices, candidates[row], seconds)
                    best, minimum, second_minimum = _find_best_candidates(candidates[row], prices)
                prices[best] += min(second_minimum, bounds[row]) - minimum + epsilon
                columns[row] = best
                row, rows[best] = rows[best], row
        lowest_price = _find_minimum(prices)[0]
        for index in range(size):
            prices[index] -= lowest_price
            bounds[index] -= lowest_price
