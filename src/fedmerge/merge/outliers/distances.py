"""Compares each input's weights with those of its base, in one streaming pass."""

from dataclasses import replace

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.batch_norm import get_statistic_names
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape
from fedmerge.merge.graph import BASE_INDEX, MergePlan
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows, sum_squares_and_distance
from fedmerge.merge.omission import is_omitted
from fedmerge.merge.parallel import list_streaming_blocks, map_in_parallel
from fedmerge.merge.permutation import is_identity

NORM, BASE_NORM, DISTANCE, STORED_DISTANCE = range(4)
"""The columns of a measurement: the root mean squares of w, of its base b, of w - b in the nearer unit order,
and of w - b in the stored one. The last three are 0 for an input without a base."""

_MAX_SQUARE_SUM = 1e76


def list_base_indices(plan: MergePlan) -> list[int]:
    indices = {plan.get_base_index(index) for index in range(len(plan.inputs))}
    return sorted(
        {index for index in indices if index is not None} | ({BASE_INDEX} if plan.has_base else set())
    )


def measure_in_nearer_order(inputs: AlignedInputs, names: list[str]) -> Array:
    """Return the float64 measurements (K, 4) of the tensors ``names``, taken as one vector.

    Inputs are aligned to the first one. If that is broken, its units mislead the matching of the others.
    """
    aligned = stored = _measure_parameters(inputs, names)
    if not all(is_identity(order) for by_group in inputs.permutations for order in by_group.values()):
        stored = _measure_parameters(replace(inputs, permutations=[{}] * len(aligned)), names)
    is_nearer = aligned[:, DISTANCE] < stored[:, DISTANCE]
    return np.column_stack([np.where(is_nearer[:, None], aligned, stored), stored[:, DISTANCE]])


def _measure_parameters(inputs: AlignedInputs, names: list[str]) -> Array:
    """Return the first three columns, in the unit order of ``inputs``."""
    sums = np.zeros((len(inputs.indices), 3))
    for name in names:
        sums += _sum_squares(inputs, name)
    return np.sqrt(sums / sum(inputs.get_tensor_spec(name).element_count for name in names))


def _sum_squares(inputs: AlignedInputs, name: str) -> Array:
    plan, tensor = inputs.plan, inputs.get_tensor_spec(name)

    def read_base(index: int, rows: slice | Array) -> Array:
        with np.errstate(over="ignore"):
            return inputs.read_stored_rows(index, name, rows).astype(np.float32, copy=False)

    partial_indices = {
        index
        for index in inputs.indices
        if len(tensor.shape) > 1 and inputs.read_row_weights(index, name, slice(None)) is not None
    }

    def compare_held_rows(index: int, base: Array, base_squares: Array, rows: slice) -> tuple[float, float]:
        """Read only the classes that the input holds. The base's rows stand in for the others."""
        held = inputs.select_held_rows(index, name, np.arange(rows.start, rows.stop))
        absent_norm = sum_floats(np.delete(base_squares, held - rows.start))
        if not held.size:
            return absent_norm, 0.0
        values = inputs.read_aligned_rows(index, name, held).astype(np.float32, copy=False)
        norm, distance = sum_squares_and_distance(values, base[held - rows.start])
        return norm + absent_norm, distance

    def compare_block(rows: slice) -> Array:
        """Return ‖w‖² and ‖w - b‖² of each of ``indices``. For a base, or an input without one, b = w."""
        bases = {index: read_base(index, rows) for index in list_base_indices(plan)}
        base_squares = {index: dot_rows(base, base) for index, base in bases.items() if partial_indices}

        def compare_rows(index: int) -> tuple[float, float]:
            base_index = plan.get_base_index(index) if index >= 0 else None
            if base_index is not None and index in partial_indices:
                return compare_held_rows(index, bases[base_index], base_squares[base_index], rows)
            values = bases[index] if index < 0 else inputs.read_float32_matrix(index, name, rows)
            base = values if base_index is None else bases[base_index]
            if index >= 0 and (row_weights := inputs.read_row_weights(index, name, rows)) is not None:
                # The base's rows stand in for absent classes, but alignment has permuted them too.
                values = np.where(row_weights == 1, values, base)
            return sum_squares_and_distance(values, base)

        return np.array(map_in_parallel(compare_rows, indices, tensor.element_count))

    unchanged = {
        index: base_index
        for index in inputs.indices
        if is_omitted(plan, index, name)
        and not inputs.permutations[index]
        and (base_index := plan.get_base_index(index)) is not None
    }
    indices = [*(index for index in inputs.indices if index not in unchanged), *list_base_indices(plan)]
    totals = sum_rows(np.array(list(map(compare_block, list_streaming_blocks(*get_matrix_shape(tensor))))))
    sums = dict(zip(indices, np.where(totals < _MAX_SQUARE_SUM, totals, _MAX_SQUARE_SUM), strict=True))
    sums |= {index: np.array([sums[base_index][0], 0.0]) for index, base_index in unchanged.items()}
    result = np.zeros((len(plan.inputs), 3))
    for index, row in enumerate(result):
        row[NORM] = sums[index][0]
        if (base_index := plan.get_base_index(index)) is not None:
            row[DISTANCE], row[BASE_NORM] = sums[index][1], sums[base_index][0]
    return result


def measure_running_statistics(inputs: AlignedInputs, layer: LayerSpec) -> Array:
    """Return mean(μ²) and mean(var) of each input and of its base, as (2, K, 2)."""

    def measure_moments(index: int) -> Array:
        keys = (WEIGHT_PREFIX + name for name in get_statistic_names(layer))
        mean, variance = (inputs.context.read_tensor(index, key).astype(np.float64) for key in keys)
        sums = np.array([dot_all(mean, mean), sum_floats(variance)])
        return np.asarray(np.minimum(sums / mean.size, _MAX_SQUARE_SUM))

    plan = inputs.plan
    moments: dict[int | None, Array] = {None: np.zeros(2)}
    moments |= {index: measure_moments(index) for index in (*list_base_indices(plan), *inputs.indices)}
    pairs = [(moments[index], moments[plan.get_base_index(index)]) for index in inputs.indices]
    return np.array(pairs).transpose(2, 0, 1)
