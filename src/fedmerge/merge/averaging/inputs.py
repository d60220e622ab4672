"""A task's view of the inputs under one alignment."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import ml_dtypes
import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.catalog import find_first_held_row, find_held_rows, is_class_tensor, read_row_weights
from fedmerge.merge.graph import Arrays, MergePlan, Rows, TaskContext
from fedmerge.merge.kernels.averaging import BATCH_SIZE, PermutedMatrix, copy_matrix, create_permuted_matrix
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.permutation import (
    Permutations,
    compute_axis_index,
    compute_column_index,
    is_identity,
    permute_tensor,
)

_PREFIX_LENGTH = 1024


def get_matrix_shape(tensor: TensorSpec) -> tuple[int, int]:
    """Return the shape with all axes after the first flattened. A vector or a scalar is one row."""
    if len(tensor.shape) < 2:
        return 1, tensor.element_count
    return tensor.shape[0], math.prod(tensor.shape[1:])


def get_prefix_rows(tensor: TensorSpec) -> slice:
    """Return the rows that ``AlignedInputs.read_prefix`` reads."""
    return slice(0, -(-_PREFIX_LENGTH // max(get_matrix_shape(tensor)[1], 1)))


def round_to_tensor(values: Array, tensor: TensorSpec) -> Array:
    """Return ``values`` as they are published: in the float dtype and shape of ``tensor``, saturated."""
    return round_to_dtype(values, tensor).reshape(tensor.shape)


def round_to_dtype(values: Array, tensor: TensorSpec) -> Array:
    return clip_to_dtype(values, tensor).astype(NUMPY_DTYPES[tensor.dtype], copy=False)


def clip_to_dtype(values: Array, tensor: TensorSpec) -> Array:
    """Return ``values`` within the finite range of the dtype of ``tensor``, without rounding them."""
    dtype = NUMPY_DTYPES[tensor.dtype]
    limit = np.promote_types(dtype, np.float32).type(ml_dtypes.finfo(dtype).max)  # type: ignore[no-untyped-call]
    return np.asarray(np.clip(values, -limit, limit))


@dataclass(frozen=True)
class AlignedInputs:
    """``shares`` and ``permutations`` have one entry per input, in canonical order.

    ``importance_sources`` maps a layer name and an input index to another input, whose importance it uses.
    ``part_keys`` name the tasks of the component's parts. With ``has_frozen_weight``, the weight of the
    component's first layer is the same in all matched inputs, and no BatchNorm is folded into it. ``step`` is
    the fraction of every input's change that the merge applies. ``withheld_rows`` marks the rows that keep
    the base's value, by tensor name. With ``has_stable_features``, late inputs' class statistics are current.
    With ``has_trained_backbone``, an input has changed a hidden layer of its base. With
    ``has_single_classes``, most inputs hold one class each. ``withheld_mismatch`` is a constant of the term.
    """

    context: TaskContext
    plan: MergePlan
    parameters: AveragingParameters
    shares: Sequence[float]
    permutations: Sequence[Permutations]
    importance_sources: Mapping[tuple[str, int], int] = field(default_factory=dict)
    part_keys: Mapping[str, str] = field(default_factory=dict)
    has_frozen_weight: bool = False
    step: float = 1.0
    withheld_rows: Mapping[str, Array] = field(default_factory=dict)
    withheld_mismatch: float = 0.0
    has_stable_features: bool = False
    has_trained_backbone: bool = False
    has_single_classes: bool = False
    has_unfamiliar_input: bool = False
    _first_held_rows: dict[tuple[int, str], int] = field(default_factory=dict, init=False)
    _prefixes: dict[tuple[int, str, int], Array] = field(default_factory=dict, init=False)

    def __post_init__(self) -> None:
        """Drop identities, so that no read of a block has to recognise them again."""
        moving = [
            {g: order for g, order in item.items() if not is_identity(order)} for item in self.permutations
        ]
        object.__setattr__(self, "permutations", moving)

    @property
    def indices(self) -> range:
        return range(len(self.shares))

    def iterate_batches(self) -> Iterator[range]:
        return (self.indices[start : start + BATCH_SIZE] for start in self.indices[::BATCH_SIZE])

    def read_parts(self, name_prefix: str) -> list[Arrays]:
        keys = (key for name, key in self.part_keys.items() if name.startswith(name_prefix))
        return list(map(self.context.get_result, keys))

    def get_importance_source(self, index: int, layer_name: str) -> int:
        return self.importance_sources.get((layer_name, index), index)

    def get_tensor_spec(self, name: str) -> TensorSpec:
        return self.plan.spec.tensors_by_name[name]

    def read_aligned(self, index: int, name: str) -> Array:
        """Return one input's aligned tensor, in its stored dtype or, if a view changes it, in float32."""
        array = self.context.read_tensor(index, WEIGHT_PREFIX + name)
        return permute_tensor(array, self.get_tensor_spec(name), self.permutations[index])

    def read_stored_rows(self, index: int, name: str, rows: Rows, prefix: str = WEIGHT_PREFIX) -> Array:
        """Return ``rows`` of an input's or a base's unaligned tensor, in the form of ``get_matrix_shape``."""
        tensor = self.get_tensor_spec(name)
        if len(tensor.shape) < 2:
            return self.context.read_tensor(index, prefix + name).reshape(1, -1)
        array = self.context.read_tensor(index, prefix + name, rows)
        return array.reshape(len(array), get_matrix_shape(tensor)[1])

    def _read_row_aligned(
        self, index: int, name: str, rows: slice | Array, prefix: str
    ) -> tuple[Array, Array | None]:
        """Return the stored rows that align to ``rows``, and the index that aligns their columns."""
        tensor, permutations = self.get_tensor_spec(name), self.permutations[index] if index >= 0 else {}
        first_index = compute_axis_index(tensor, 0, permutations)
        if len(tensor.shape) < 2:
            return self.read_stored_rows(index, name, rows, prefix), first_index
        matrix = self.read_stored_rows(
            index, name, rows if first_index is None else first_index[rows], prefix
        )
        return matrix, compute_column_index(tensor, permutations)

    def read_aligned_rows(
        self, index: int, name: str, rows: slice | Array, prefix: str = WEIGHT_PREFIX
    ) -> Array:
        """Return ``rows`` of one input's aligned tensor or Fisher, in the form of ``get_matrix_shape``."""
        matrix, column_index = self._read_row_aligned(index, name, rows, prefix)
        return matrix if column_index is None else matrix.take(column_index, 1)

    def read_matrix(self, index: int, name: str, rows: slice, prefix: str = WEIGHT_PREFIX) -> PermutedMatrix:
        """Like ``read_aligned_rows``, for a kernel that reorders the columns while it reads them."""
        return create_permuted_matrix(*self._read_row_aligned(index, name, rows, prefix))

    def read_float32_matrix(self, index: int, name: str, rows: slice) -> Array:
        """Return ``rows`` of one input's aligned tensor as float32, without a copy if they are stored so."""
        matrix = self.read_matrix(index, name, rows)
        shape = (rows.stop - rows.start, matrix.column_count)
        if matrix.item_size == 4 and matrix.column_destinations.size == 0:
            return matrix.data.view(np.float32).reshape(shape)
        aligned = np.empty(shape, np.float32)
        copy_matrix(matrix, aligned)
        return aligned

    def read_row_weights(self, index: int, name: str, rows: slice) -> Array | None:
        """Return ``catalog.read_row_weights`` in a shape that broadcasts to ``rows`` of the matrix."""
        weights = read_row_weights(self.context, self.plan, index, name)
        if weights is None:
            return None
        return weights[None] if len(self.get_tensor_spec(name).shape) < 2 else weights[rows, None]

    def select_held_rows(self, index: int, name: str, rows: Array) -> Array:
        """Return the ``rows`` that an input holds. Any other row reads as the base's, if there is one."""
        is_held = find_held_rows(self.context, self.plan, index, name, rows)
        return rows if is_held is None else rows[is_held]

    def read_prefix(self, index: int, name: str, row: int = 0) -> Array:
        """Return the first elements of an aligned tensor, within which trained tensors differ.

        With a ``row`` above 0, they are that row's or, in a vector, start with that element. They are cached,
        because each input is compared with several others.
        """
        if (prefix := self._prefixes.get((index, name, row))) is None:
            tensor = self.get_tensor_spec(name)
            if len(tensor.shape) > 1:
                values = self.read_aligned_rows(
                    index, name, slice(row, row + 1) if row else get_prefix_rows(tensor)
                )
            elif is_class_tensor(self.plan, name) and not any(
                tensor.axes
            ):  # The catalog copies what it reads.
                rows = slice(row, min(row + _PREFIX_LENGTH, tensor.element_count))
                values = self.context.read_tensor(index, WEIGHT_PREFIX + name, rows)
            else:
                values = self.read_aligned_rows(index, name, slice(0, 1))[0, row:]
            prefix = self._prefixes[index, name, row] = values.ravel()[:_PREFIX_LENGTH].copy()
        return prefix

    def _has_equal_prefix(self, first: int, second: int, name: str) -> bool:
        """Inputs that lack the first classes have the base's prefix, so their first held row counts too."""
        for index in (first, second):
            if (index, name) not in self._first_held_rows:
                self._first_held_rows[index, name] = find_first_held_row(self.context, self.plan, index, name)
        held_row = min(self._first_held_rows[index, name] for index in (first, second))
        return all(
            np.array_equal(self.read_prefix(first, name, row), self.read_prefix(second, name, row))
            for row in dict.fromkeys([held_row, 0])
        )

    def has_equal_tensor(self, first: int, second: int, name: str) -> bool:
        """Return whether two inputs or bases hold the same aligned tensor."""
        if first == second:
            return True
        return self._has_equal_prefix(first, second, name) and all(
            np.array_equal(
                self.read_aligned_rows(first, name, rows), self.read_aligned_rows(second, name, rows)
            )
            for rows in list_row_blocks(*get_matrix_shape(self.get_tensor_spec(name)))
        )

    def stack_vectors(self, name: str | None, size: int) -> Array:
        """Return all inputs' aligned vectors as float64 (K, size), or zeros if ``name`` is None."""
        if name is None:
            return np.zeros((len(self.shares), size))
        return np.array([self.read_aligned(index, name).reshape(size) for index in self.indices], np.float64)

    def average(self, stacked: Array) -> Array:
        """Return Σ n_k stacked[k] for float64 (K, size). An element equal in all inputs keeps its value."""
        offset = sum_rows(np.array(self.shares)[:, None] * (stacked - stacked[0]))
        mean: Array = np.where(offset == 0, stacked[0], stacked[0] + offset)
        return mean

    def is_frozen(self, name: str) -> bool:
        """Return whether all inputs hold the same aligned tensor."""
        if not any(self.permutations) and not self._has_equal_prefix(0, self.indices[-1], name):
            return False
        shape = get_matrix_shape(self.get_tensor_spec(name))
        for rows in list_row_blocks(*shape):
            first = self.read_aligned_rows(0, name, rows)
            if not all(
                np.array_equal(self.read_aligned_rows(i, name, rows), first) for i in self.indices[1:]
            ):
                return False
        return True
