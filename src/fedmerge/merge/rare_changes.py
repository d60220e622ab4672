"""Hides the changes that a merge would not mix with two others. Every rule here is deterministic.

A hidden row that fewer than three inputs changed is *withheld*: every input reads as the base there. That
would erase a class that one member stocks, and a whole round of three inputs with one strong discount, so
those changes are rounded coarsely instead. See journal/design/privacy-without-server-noise.md.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedmerge.formats.decayed_rows import find_decayed_rows, is_batch_norm_source
from fedmerge.formats.dtypes import Array
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.batch_norm import hide_statistic
from fedmerge.merge.averaging.buffers import is_discrete
from fedmerge.merge.averaging.inputs import AlignedInputs, clip_to_dtype, round_to_dtype
from fedmerge.merge.catalog import convert_to_slice
from fedmerge.merge.graph import BASE_INDEX, Rows, TensorReference, select_rows
from fedmerge.merge.kernels.floats import dot_all, dot_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.permutation import compute_axis_index, compute_column_index, permute_tensor
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT, find_hiding_inputs
from fedmerge.merge.views import ContextView, OverridingContext
from fedmerge.merge.weight_decay import find_halved_rows, is_unit_weight

_MAX_EXPLAINED_SHARE = 16 / 17
"""What a fit recovers of a change if a third input has the least size weight."""


def hide_rare_changes(
    inputs: AlignedInputs, names: Sequence[str], rows: slice = slice(None)
) -> AlignedInputs:
    """Return the rebased ``inputs`` with a view that covers the aligned ``rows`` of the tensors ``names``.

    Fewer than three inputs need ``allow_small_quorum``, which waives the protection.
    """
    if not inputs.plan.has_base or len(inputs.indices) < MIN_CONTRIBUTOR_COUNT:
        return inputs
    withheld, rounded, buffers = {}, {}, dict[TensorReference, Array]()
    for tensor in map(inputs.get_tensor_spec, names):
        if is_discrete(tensor) or not tensor.element_count:
            continue
        if not tensor.has_importance:
            buffers |= _round_buffer(inputs, tensor.name)
            continue
        counts, hiding_counts = count_changes(inputs, tensor.name, rows, MIN_CONTRIBUTOR_COUNT)
        is_class_tensor = tensor.name in inputs.plan.spec.class_tensor_names
        # A hidden row without a change is withheld too, or the result would show that a row has one.
        is_exposed = (hiding_counts < MIN_CONTRIBUTOR_COUNT) & ((counts > 0) | (not is_class_tensor))
        is_class_bias = is_class_tensor and len(tensor.shape) < 2  # Rounding would leave one number as it is.
        if is_exposed.any() and not is_class_bias and not inputs.is_frozen(tensor.name):
            withheld[tensor.name] = is_exposed & (counts < MIN_CONTRIBUTOR_COUNT) & (not is_class_tensor)
            rounded[tensor.name] = is_exposed & ~withheld[tensor.name]
    context = _HidingContext(inputs.context, inputs, withheld, rounded) if withheld else inputs.context
    return replace(inputs, context=OverridingContext(context, buffers), withheld_rows=withheld)


def measure_withheld_mismatch(unaligned: AlignedInputs, stored: AlignedInputs) -> float:
    """Return Σ n_k ‖w_k - w'_k‖² over the withheld rows of ``unaligned``, between the two unit orders.

    ``stored`` has the aligned order and no view that hides rows. A frozen layer that one input reordered is
    withheld like a change, so without this constant the unaligned order would score as if it matched.
    """
    reordered, squares = replace(stored, permutations=unaligned.permutations), []
    for name, mask in unaligned.withheld_rows.items():
        for index in stored.indices if mask.any() else ():
            first, second = (item.read_aligned(index, name)[mask] for item in (stored, reordered))
            differences = first.astype(np.float64) - second
            squares.append(unaligned.shares[index] * dot_all(differences, differences))
    return math.fsum(squares)


def _read_rows(inputs: AlignedInputs, index: int, name: str, rows: Array) -> Array:
    """Return stored ``rows`` as a matrix. Each element of a vector is a row."""
    if len(inputs.get_tensor_spec(name).shape) < 2:
        return select_rows(inputs.read_stored_rows(index, name, None).T, rows)
    return inputs.read_stored_rows(index, name, convert_to_slice(rows))


def _order_columns(inputs: AlignedInputs, index: int, name: str, base_rows: Array) -> Array:
    """Return ``base_rows`` in the column order of the input ``index``."""
    columns = compute_column_index(inputs.get_tensor_spec(name), inputs.permutations[index])
    return base_rows if columns is None else base_rows.take(np.argsort(columns, kind="stable"), 1)


def count_changes(inputs: AlignedInputs, name: str, rows: slice, max_count: int) -> tuple[Array, Array]:
    """Return how many inputs changed each row, and how many without a strong discount, to ``max_count``.

    Weight decay hides nothing. It counts only where no input has another change: in all of ``rows``, or in a
    row that it halves, which the base would revive. It also counts before a BatchNorm, whose running
    statistics describe the decayed rows. The next layer depends on a unit that two inputs trained, so there
    it counts like a change with a strong discount, and the row is rounded instead of withheld.
    """
    tensor, is_hiding = inputs.get_tensor_spec(name), find_hiding_inputs(inputs.shares)
    counts, decay_counts = np.zeros((2, 2, math.prod(tensor.shape[:1])), int)
    (total_counts, hiding_counts), is_halved = counts, np.zeros(counts.shape[1], bool)
    ignores_decay = inputs.parameters.ignores_weight_decay and not is_batch_norm_source(
        inputs.plan.spec, name
    )
    selected = np.arange(total_counts.size)[rows]
    for block in list_row_blocks(selected.size, math.prod(tensor.shape[1:]), size_multiple=4):
        undecided = selected[block]
        base, first_row = _read_rows(inputs, BASE_INDEX, name, undecided), undecided[0]
        for index in inputs.indices:  # Usually the first inputs decide every row.
            order = compute_axis_index(tensor, 0, inputs.permutations[index])
            if not (held := inputs.select_held_rows(index, name, undecided)).size:
                continue
            values = _read_rows(inputs, index, name, held if order is None else order[held])
            base_rows = _order_columns(inputs, index, name, base[convert_to_slice(held - first_row)])
            is_changed = (values != base_rows).any(axis=1)
            if (
                ignores_decay
                and (is_decayed := find_decayed_rows(values, base_rows, is_changed, dot_rows)).any()
            ):
                is_changed &= ~is_decayed
                decay_counts[: 1 + is_hiding[index], held[is_decayed]] += 1
                is_halved[held[is_decayed]] |= find_halved_rows(values[is_decayed], base_rows[is_decayed])
            total_counts[held] += is_changed
            hiding_counts[held] += is_changed & is_hiding[index]
            if not (undecided := undecided[hiding_counts[undecided] < max_count]).size:
                break
    if is_unit_weight(inputs.plan.spec, name):
        total_counts += decay_counts[0] * (total_counts == MIN_CONTRIBUTOR_COUNT - 1)
    counts += decay_counts * ((is_halved & (total_counts == 0)) | (not total_counts.any()))
    return total_counts, hiding_counts


def round_changes(changes: Array, is_vector: bool) -> Array:
    """Round float64 ``changes`` (M, N) to multiples of each row's root mean square, or of the vector's.

    The error is about 1/12 of the squared norm, more than the 1/16 that a third input of the least size
    weight would add.
    """
    squares = (
        np.array([dot_all(changes, changes) / len(changes)]) if is_vector else dot_rows(changes, changes)
    )
    units = np.sqrt(np.where(squares > 0, squares / changes.shape[1], 1))[:, None]
    rounded: Array = np.rint(changes / units) * units
    return rounded


def dither_exposed_rows(changes: Array, rounded: Array, columns: Array | None) -> Array:
    """Round those float64 ``changes`` (M, N) again that ``rounded`` reveals, with a subtractive dither.

    Plain rounding hardly alters a row with few large elements, or elements of one magnitude. With the dither,
    the error is 1/12 of the squared norm for any row. Its seed is the sum of the change's bit patterns, which
    no other member knows, and which a repetition keeps. ``columns`` aligns the columns.
    """
    squares = dot_rows(changes, changes)
    max_products = _MAX_EXPLAINED_SHARE * squares * dot_rows(rounded, rounded)
    is_exposed = np.square(dot_rows(changes, rounded)) > max_products
    changes, units = changes[is_exposed], np.sqrt(squares[is_exposed] / changes.shape[1])[:, None]
    seeds = _hash_integers((changes + 0.0).view(np.uint64)).sum(axis=1, dtype=np.uint64)
    indices = np.arange(changes.shape[1]) if columns is None else np.argsort(columns, kind="stable")
    dither = (_hash_integers(seeds[:, None] + indices.astype(np.uint64)) >> np.uint64(11)) * 2.0**-53
    result = rounded.copy()
    result[is_exposed] = (np.rint(changes / units + dither) - dither) * units
    return result


def _hash_integers(values: Array) -> Array:
    """Apply the output function of SplitMix64 to uint64 ``values``."""
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        values = (values ^ (values >> np.uint64(shift))) * np.uint64(factor)
    return values


@dataclass(frozen=True)
class _HidingContext(ContextView):
    """``withheld`` and ``rounded`` are masks of aligned rows, by tensor name."""

    inputs: AlignedInputs
    withheld: Mapping[str, Array]
    rounded: Mapping[str, Array]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array, name = self.context.read_tensor(input_index, key, rows), key.removeprefix(WEIGHT_PREFIX)
        if input_index < 0 or name == key or name not in self.withheld:
            return array
        tensor = self.inputs.get_tensor_spec(name)
        order = compute_axis_index(tensor, 0, self.inputs.permutations[input_index])
        aligned_rows = select_rows(
            np.arange(self.withheld[name].size) if order is None else np.argsort(order, kind="stable"), rows
        )
        positions = np.flatnonzero((self.withheld[name] | self.rounded[name])[aligned_rows])
        if not positions.size:
            return array
        matrix = array.reshape(aligned_rows.size, -1).astype(np.promote_types(array.dtype, np.float32), "C")
        base_rows = _read_rows(self.inputs, BASE_INDEX, name, aligned_rows[positions])
        values = _order_columns(self.inputs, input_index, name, base_rows).astype(np.float64)
        if (is_rounded := self.rounded[name][aligned_rows[positions]]).any():
            changes = matrix[positions[is_rounded]] - values[is_rounded]
            rounded = round_changes(changes, len(tensor.shape) < 2)
            if self.inputs.parameters.dithers_exposed_rows and changes.shape[1] > 1:
                columns = compute_column_index(tensor, self.inputs.permutations[input_index])
                rounded = dither_exposed_rows(changes, rounded, columns)
            values[is_rounded] += rounded
        matrix[positions] = clip_to_dtype(values, tensor)
        return matrix.reshape(array.shape)


def _round_buffer(inputs: AlignedInputs, name: str) -> dict[TensorReference, Array]:
    """Return replacements for a buffer of the inputs without a strong discount, if there are under three.

    Two get their midpoint, rounded to the largest power of 2 within their difference. That lies between
    them, so a variance stays positive. A single one is paired with the base, except in running statistics,
    which must fit its weights.
    """
    tensor, indices = inputs.get_tensor_spec(name), np.flatnonzero(find_hiding_inputs(inputs.shares)).tolist()
    if len(indices) >= MIN_CONTRIBUTOR_COUNT or inputs.is_frozen(name):
        return {}
    if len(indices) == 1 and tensor.role != "buffer":
        arrays = [hide_statistic(inputs, indices[0], name)]
    else:
        arrays = _round_midpoint(inputs, indices, name)
    return {
        TensorReference(index, WEIGHT_PREFIX + name): permute_tensor(
            array,
            tensor,
            {group: np.argsort(order, kind="stable") for group, order in inputs.permutations[index].items()},
        )
        for index, array in zip(indices, arrays, strict=True)
    }


def _round_midpoint(inputs: AlignedInputs, indices: Sequence[int], name: str) -> list[Array]:
    arrays = [inputs.read_aligned(index, name) for index in indices]
    pair = np.array([*arrays, inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name)][:2], np.float64)
    first, second = np.where(np.isfinite(pair).all(axis=0), pair / 2, 0)
    units = np.ldexp(1.0, np.frexp(first - second)[1])
    midpoint = round_to_dtype(np.rint((first + second) / units) * units, inputs.get_tensor_spec(name))
    return [np.where(first != second, midpoint, array) for array in arrays]
