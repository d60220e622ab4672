"""The linear assignment problem on int32 costs, solved exactly and with a fixed tie-break.

The solver keeps a price per column. The reduced cost of (row, column) is cost + price, and the invariant of
the exact phases is that every assigned row has a column of minimal reduced cost. A complete assignment with
that property is optimal.
"""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.kernels import compile_kernel
from fedmerge.merge.kernels.prefetching import prefetch_bytes

MAX_COST = 2**26
"""Costs lie in [0, MAX_COST]. Prices and path lengths stay within a few times that, far from overflow."""

_INFINITY = np.int32(2**31 - 1)
_UNASSIGNED = -1
_SCANS_PER_ROW = 1
"""Shortest augmenting paths take O(n) row scans each on hard instances; past this budget, bid first."""

_EPSILON_DIVISOR = 5
_AUCTION_PHASE_COUNT = 7


@compile_kernel
def _find_minimum(values: Array) -> tuple[np.int32, np.int32]:
    """Return the minimum and its lowest index. Two reductions vectorise; a single argmin loop does not."""
    minimum = _INFINITY
    for index in range(values.size):
        minimum = min(minimum, values[index])
    first_index = _INFINITY
    for index in range(values.size):
        first_index = min(first_index, np.int32(index) if values[index] == minimum else _INFINITY)
    return minimum, first_index


@compile_kernel
def _find_best_column(row_costs: Array, prices: Array, reduced: Array) -> tuple[np.int32, np.int32]:
    """Fill ``reduced`` with the row's reduced costs; return their minimum and its column."""
    for column in range(prices.size):
        reduced[column] = row_costs[column] + prices[column]
    return _find_minimum(reduced)


@compile_kernel
def _assign_tight_rows(costs: Array, prices: Array, columns: Array, rows: Array) -> None:
    """Establish the invariant: keep the pairs of minimal reduced cost, and fill free columns greedily."""
    reduced = np.empty_like(prices)
    rows[:] = _UNASSIGNED
    best_columns = np.empty_like(prices)
    for row in range(prices.size):
        minimum, best_columns[row] = _find_best_column(costs[row], prices, reduced)
        if reduced[columns[row]] == minimum:
            rows[columns[row]] = row
        else:
            columns[row] = _UNASSIGNED
    for row in range(prices.size):
        if columns[row] == _UNASSIGNED and rows[best_columns[row]] == _UNASSIGNED:
            columns[row] = best_columns[row]
            rows[best_columns[row]] = row


@compile_kernel
def _augment_rows(costs: Array, prices: Array, columns: Array, rows: Array, scan_budget: int) -> bool:
    """Assign each free row along its shortest augmenting path (Jonker and Volgenant).

    Return False, with the assignment incomplete, once more than ``scan_budget`` rows have been scanned.
    """
    size = prices.size
    # keys = 2 · distance + (1 if assigned), so that among ties a free column ends the search at once.
    keys = np.empty_like(prices)
    biases = np.empty_like(prices)
    predecessors = np.empty_like(prices)
    scanned_columns = np.empty_like(prices)
    scanned_distances = np.empty_like(prices)
    for free_row in range(size):
        if columns[free_row] != _UNASSIGNED:
            continue
        if scan_budget < 0:
            return False
        for column in range(size):
            keys[column] = _INFINITY
            biases[column] = 2 * prices[column] + (rows[column] != _UNASSIGNED)
        row, offset, scanned_count = free_row, 0, 0
        while True:
            row_costs = costs[row]
            for column in range(size):
                key = np.int32(2 * (row_costs[column] + offset) + biases[column])
                is_shorter = (key < keys[column]) & (biases[column] >= 0)
                keys[column] = key if is_shorter else keys[column]
                predecessors[column] = np.int32(row) if is_shorter else predecessors[column]
            nearest_key, nearest = _find_minimum(keys)
            distance = nearest_key >> 1
            if rows[nearest] == _UNASSIGNED:
                break
            scanned_columns[scanned_count], scanned_distances[scanned_count] = nearest, distance
            scanned_count += 1
            keys[nearest], biases[nearest] = _INFINITY, -1
            row = rows[nearest]
            offset = distance - costs[row, nearest] - prices[nearest]
        scan_budget -= scanned_count + 1
        for index in range(scanned_count):
            prices[scanned_columns[index]] += distance - scanned_distances[index]
        while nearest != _UNASSIGNED:
            row = predecessors[nearest]
            rows[nearest] = row
            nearest, columns[row] = columns[row], nearest
    return True


@compile_kernel
def _run_auction(costs: Array, prices: Array, columns: Array, rows: Array, epsilon: int) -> None:
    """Assign every row to a column within ``epsilon`` of its minimal reduced cost (Bertsekas)."""
    size = prices.size
    reduced = np.empty_like(prices)
    rows[:] = _UNASSIGNED
    for first_row in range(size):
        row = first_row
        while row != _UNASSIGNED:
            minimum, best = _find_best_column(costs[row], prices, reduced)
            next_row = first_row + 1 if rows[best] == _UNASSIGNED else rows[best]
            prefetch_bytes(costs, next_row * costs.strides[0], costs.strides[0])
            reduced[best] = _INFINITY
            second_minimum = _INFINITY
            for column in range(size):
                second_minimum = min(second_minimum, reduced[column])
            prices[best] += second_minimum - minimum + epsilon
            columns[row] = best
            row, rows[best] = rows[best], row
    lowest_price = _find_minimum(prices)[0]
    for column in range(size):
        prices[column] -= lowest_price


@compile_kernel
def _level_columns(costs: Array, prices: Array) -> None:
    """Set prices that equalise the columns' mean costs, which spares a long bidding war for cheap columns."""
    totals = np.zeros(prices.size, np.int64)
    for row in range(prices.size):
        for column in range(prices.size):
            totals[column] += costs[row, column]
    highest_total = 0
    for column in range(prices.size):
        highest_total = max(highest_total, totals[column])
    for column in range(prices.size):
        prices[column] = (highest_total - totals[column]) // prices.size


@compile_kernel
def _compute_mean_slack(costs: Array, prices: Array, columns: Array) -> int:
    """Return the mean excess, over the row minimum, of the reduced costs of a complete assignment."""
    reduced = np.empty_like(prices)
    total = 0
    for row in range(prices.size):
        minimum = _find_best_column(costs[row], prices, reduced)[0]
        total += reduced[columns[row]] - minimum
    return int(total // prices.size)


@compile_kernel
def _revert_tied_cycles(costs: Array, columns: Array, current: Array) -> None:
    """Undo each cycle of ``columns`` relative to ``current`` that does not lower the cost strictly."""
    current_rows = np.empty_like(current)
    for row in range(current.size):
        current_rows[current[row]] = row
    is_visited = np.zeros(current.size, np.bool_)
    for start in range(current.size):
        gain, row = 0, start
        while not is_visited[row]:
            is_visited[row] = True
            gain += costs[row, current[row]] - costs[row, columns[row]]
            row = current_rows[columns[row]]
            if row == start and gain <= 0:
                while columns[row] != current[row]:
                    next_row = current_rows[columns[row]]
                    columns[row] = current[row]
                    row = next_row


@compile_kernel
def solve_assignment(costs: Array, current: Array) -> Array:
    """Return int32 ``columns`` (n,) that minimises Σ costs[row, columns[row]].

    ``costs`` is C-contiguous int32 (n, n) in [0, MAX_COST]. ``current`` is a complete int32 assignment;
    rows leave it only in cycles that lower the cost strictly.
    """
    size = current.size
    prices, rows, columns = np.zeros(size, np.int32), np.empty(size, np.int32), current.copy()
    _assign_tight_rows(costs, prices, columns, rows)
    if not _augment_rows(costs, prices, columns, rows, _SCANS_PER_ROW * size):
        _level_columns(costs, prices)
        epsilon = _compute_mean_slack(costs, prices, current)
        for _ in range(_AUCTION_PHASE_COUNT):
            epsilon = epsilon // _EPSILON_DIVISOR + 1
            _run_auction(costs, prices, columns, rows, epsilon)
        _assign_tight_rows(costs, prices, columns, rows)
        _augment_rows(costs, prices, columns, rows, size * size)
    _revert_tied_cycles(costs, columns, current)
    return columns
