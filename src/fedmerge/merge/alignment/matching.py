"""Matching one input to a reference, and averaging aligned inputs into a reference."""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import LayerSpec, TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.alignment.attachments import Attachment, Step
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.importance import FactoredImportance, TensorImportance, read_layer_importance
from fedmerge.merge.kernels.assignment import solve_assignment
from fedmerge.merge.kernels.integer_gemm import check_integer_gemm
from fedmerge.merge.kernels.matching import (
    ROW_MULTIPLE,
    FlatTensor,
    accumulate_costs,
    accumulate_reference,
    allocate_costs,
    flatten_tensor,
    quantize_costs,
)
from fedmerge.merge.parallel import get_core_share, map_in_parallel
from fedmerge.merge.permutation import Permutations, compute_axis_index, compute_column_index, create_identity

_MAX_FLOAT32_REFERENCE_SIZE = 2**16
"""A larger reference is stored as bfloat16: it crosses the network, and matching rounds it to 8 bits."""

_MIN_BAND_SIZE = 64 * ROW_MULTIPLE  # Each band of costs packs the whole reference again.

_NO_FACTORS = np.empty(0, np.float32)
_NO_INDEX = np.empty(0, np.int32)
_NO_FISHER = flatten_tensor(_NO_FACTORS)

_KernelImportance = tuple[FlatTensor, float, Array, Array]
"""The last four arguments of the kernels: a Fisher and its scale, or two factors."""


class InputReader:
    """Reads one input's tensors in the kernels' form, and keeps them for the reader's lifetime."""

    def __init__(self, context: TaskContext, plan: MergePlan, input_index: int) -> None:
        self._context, self._plan, self._input_index = context, plan, input_index
        self._weights: dict[str, FlatTensor] = {}
        self._importance: dict[str, TensorImportance] = {}

    def read_weights(self, name: str) -> FlatTensor:
        if name not in self._weights:
            array = self._context.read_tensor(self._input_index, WEIGHT_PREFIX + name)
            self._weights[name] = flatten_tensor(array)
        return self._weights[name]

    def read_importance(self, layer: LayerSpec, name: str) -> TensorImportance:
        if name not in self._importance:
            self._importance |= read_layer_importance(self._context, self._plan, self._input_index, layer)
        return self._importance[name]


class BaseReader(InputReader):
    """F̂ is 0, as for a base, which has no importance. The matching cost is then the Euclidean one."""

    def read_importance(self, layer: LayerSpec, name: str) -> TensorImportance:
        shape = self._plan.spec.tensors_by_name[name].shape
        return FactoredImportance(np.zeros(shape[0]), np.zeros(math.prod(shape[1:])))


def match_group(
    step: Step,
    reader: InputReader,
    get_reference: Callable[[str], FlatTensor],
    permutations: Permutations,
    classes: tuple[Array, Array] | None = None,
) -> Array:
    """Return the permutation of ``step.group`` that minimises Σ (1 + F̂) (w - r)², with the others held.

    ``classes`` are those of the input's units and of the reference's. A unit is matched within its class.
    """
    columns = _invert(permutations.get(step.group, create_identity(step.size)))
    if classes and not np.array_equal(classes[0], classes[1][columns]):
        columns[np.argsort(classes[0], kind="stable")] = np.argsort(classes[1], kind="stable")
    if classes and np.bincount(classes[1]).max() == 1:
        return _invert(columns)
    terms = []
    for attachment in step.attachments:
        name, stride = attachment.tensor.name, attachment.unit_stride
        aligned_offsets = attachment.compute_offsets({})
        offsets = attachment.compute_offsets(permutations) if attachment.other_groups else aligned_offsets
        importance = _orient_importance(
            reader.read_importance(attachment.layer, name), attachment, step.size, offsets
        )
        terms.append(
            (
                reader.read_weights(name),
                stride,
                offsets,
                get_reference(name),
                stride,
                aligned_offsets,
                *importance,
            )
        )
    costs = quantize_costs(_compute_costs(step, step.size, terms), step.size)
    if classes is None:
        return _invert(solve_assignment(costs, columns))
    for number in np.flatnonzero(np.bincount(classes[1]) > 1):
        units, targets = (np.flatnonzero(item == number) for item in classes)
        current = np.searchsorted(targets, columns[units]).astype(np.int32)
        columns[units] = targets[solve_assignment(costs[np.ix_(units, targets)], current)]
    return _invert(columns)


def compute_margins(step: Step, anchor: InputReader, units: Array, features: Sequence[Array] | None) -> Array:
    """Return min over j ≠ u of ‖w_u - r_j‖² - ‖w_u - r_u‖², for each u in ``units`` and the anchor r.

    ``features`` has the rows w_u, for each attachment. With None, w is the anchor and ``units`` are all of
    its units, so the result is its squared separations.
    """
    terms = []
    for index, attachment in enumerate(step.attachments):
        name, stride, offsets = attachment.tensor.name, attachment.unit_stride, attachment.compute_offsets({})
        reference = (anchor.read_weights(name), stride, offsets)
        source = reference
        if features is not None:
            source = (flatten_tensor(features[index]), offsets.size, np.arange(offsets.size))
        factors = (np.zeros(units.size, np.float32), np.zeros(offsets.size, np.float32))
        terms.append((*source, *reference, _NO_FISHER, 0.0, *factors))
    costs = _compute_costs(step, units.size, terms)[: units.size, : step.size]
    own_costs = costs[np.arange(units.size), units]
    costs[np.arange(units.size), units] = np.inf
    margins: Array = costs.min(axis=1) - own_costs
    return margins


def _compute_costs(step: Step, row_count: int, terms: Sequence[tuple[Any, ...]]) -> Array:
    """Sum ``accumulate_costs`` over ``terms``, which hold its arguments from ``weights`` on."""
    check_integer_gemm()
    costs = allocate_costs(row_count, step.size)

    def accumulate_band(rows: slice) -> None:
        for term in terms:
            accumulate_costs(costs, rows.start, rows.stop, step.size, *term)

    map_in_parallel(accumulate_band, _split_rows(row_count), row_count * step.feature_count)
    return costs


def _split_rows(row_count: int) -> list[slice]:
    """Return one band of rows for each core that the task may use."""
    band_size = -(-row_count // (get_core_share() * _MIN_BAND_SIZE)) * _MIN_BAND_SIZE
    return [slice(start, min(start + band_size, row_count)) for start in range(0, row_count, band_size)]


def _invert(permutation: Array) -> Array:
    inverse = np.empty_like(permutation)
    inverse[permutation] = create_identity(permutation.size)
    return inverse


def _orient_importance(
    importance: TensorImportance, attachment: Attachment, unit_count: int, offsets: Array
) -> _KernelImportance:
    """Express factored importance per unit and per feature where that is possible, and densely otherwise."""
    fisher, scale, rows, columns = _convert_importance(importance)
    if not isinstance(importance, FactoredImportance):
        return fisher, scale, rows, columns
    segment = attachment.segment
    units = slice(segment.offset, segment.offset + unit_count)
    if segment.block_size == 1 and attachment.axis == 0:
        return _NO_FISHER, 0.0, rows[units], columns[offsets % columns.size]
    if segment.block_size == 1 and columns.size == attachment.tensor.shape[attachment.axis]:
        return _NO_FISHER, 0.0, columns[units], rows[offsets // columns.size]
    return flatten_tensor(np.multiply.outer(rows, columns)), 1.0, _NO_FACTORS, _NO_FACTORS


def _convert_importance(importance: TensorImportance) -> _KernelImportance:
    if isinstance(importance, FactoredImportance):
        rows, columns = importance.row_factor.astype(np.float32), importance.column_factor.astype(np.float32)
        return _NO_FISHER, 0.0, rows, columns
    return flatten_tensor(importance.fisher), importance.scale, _NO_FACTORS, _NO_FACTORS


def compute_references(
    tensors: Sequence[tuple[LayerSpec, TensorSpec]], inputs: Iterable[tuple[InputReader, float, Permutations]]
) -> Arrays:
    """Return Σ n (1 + F̂) w / Σ n (1 + F̂) by tensor name, over aligned inputs with their shares n."""
    sums = {
        tensor.name: np.zeros((2, tensor.shape[0], math.prod(tensor.shape[1:])), np.float32)
        for _, tensor in tensors
    }
    for reader, share, permutations in inputs:
        for layer, tensor in tensors:
            row_index = compute_axis_index(tensor, 0, permutations)
            column_index = compute_column_index(tensor, permutations)
            accumulate_band = partial(
                _accumulate_band,
                sums[tensor.name],
                share,
                create_identity(tensor.shape[0]) if row_index is None else row_index,
                _NO_INDEX if column_index is None else column_index,
                reader.read_weights(tensor.name),
                _convert_importance(reader.read_importance(layer, tensor.name)),
            )
            map_in_parallel(accumulate_band, _split_rows(tensor.shape[0]), tensor.element_count)
    references = {}
    for name, (numerator, denominator) in sums.items():
        is_small = numerator.size <= _MAX_FLOAT32_REFERENCE_SIZE
        numerator /= denominator
        references[name] = numerator.astype(np.float32 if is_small else NUMPY_DTYPES["BF16"])
    return references


def _accumulate_band(
    sums: Array,
    share: float,
    row_index: Array,
    column_index: Array,
    weights: FlatTensor,
    importance: _KernelImportance,
    rows: slice,
) -> None:
    accumulate_reference(
        sums[0, rows], sums[1, rows], share, row_index[rows], column_index, weights, *importance
    )
