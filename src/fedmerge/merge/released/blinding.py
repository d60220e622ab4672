"""Adds secret noise to a change that is not merged with two other new changes.

That is a row which fewer than three inputs changed, and every row of a merge that repeats an undone one,
because members can repeat their changes. A strongly discounted input is not one of the three. The noise's
seed is a hash of the input's own weights, which no other member knows.
journal/design/cross-version-privacy.md explains the variances.
"""

import hashlib
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import TensorSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.graph import (
    BASE_INDEX,
    MergePlan,
    Rows,
    TensorReference,
    select_rows,
)
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.released.averaging.buffers import is_discrete
from fedmerge.merge.released.averaging.components import Component
from fedmerge.merge.released.averaging.factors import take_columns
from fedmerge.merge.released.averaging.inputs import AlignedInputs, clip_to_dtype, round_to_dtype
from fedmerge.merge.released.permutation import compute_axis_index, compute_column_index, permute_tensor
from fedmerge.merge.released.shares import find_hiding_inputs
from fedmerge.merge.released.views import ContextView, OverridingContext

MIN_CONTRIBUTOR_COUNT = 3

_BUFFER_FRACTION_DEVIATION = 0.5
"""That of a uniform fraction from -0.87 to 0.87, which keeps the bound also with size weights of 4 to 1."""


@dataclass(frozen=True)
class BlindingParameters:
    min_noise_rank: int = 16
    rare_row_variance: float = 1.0
    rare_class_variance: float = 1 / 16
    """That of a third input with the least size weight. At 1, a class of one member loses accuracy."""
    discounted_row_variance: float = 1 / 16
    """The same, for a row that has three contributors only with strongly discounted inputs."""


class _Noise(NamedTuple):
    """Row i of the stored tensor gets ``left[row_indices[i]] @ right``, or none if that index is -1."""

    row_indices: Array
    left: Array
    right: Array


def estimate_noise_bytes(tensor: TensorSpec, input_count: int) -> int:
    """Return the size of all inputs' float32 noise factors. Two contributors have the full rank each."""
    if input_count < MIN_CONTRIBUTOR_COUNT or not tensor.has_importance:
        return 0
    shape = math.prod(tensor.shape[:1]), math.prod(tensor.shape[1:])
    return 4 * sum(shape) * max(2 * min(shape), input_count * BlindingParameters.min_noise_rank)


def list_blinding_reads(plan: MergePlan, component: Component) -> list[TensorReference]:
    """Return what ``blind_changes`` reads besides the inputs' weights."""
    return [TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in _list_tensor_names(plan, component)]


def blind_changes(
    inputs: AlignedInputs, component: Component, parameters: BlindingParameters
) -> AlignedInputs:
    """Return ``inputs``, which must be rebased, with the noise in every later read of their weights."""
    noises: dict[TensorReference, _Noise] = {}
    for name in _list_tensor_names(inputs.plan, component):
        if inputs.plan.noise_variance and inputs.is_frozen(name):  # Every input's member knows this tensor.
            continue
        rows, is_changed = _find_exposed_rows(inputs, name)
        # Sequential, because each call holds temporary arrays of the size of the whole tensor.
        for index in np.flatnonzero(is_changed.any(axis=1)).tolist():
            noise = _create_noise(inputs, parameters, name, rows, is_changed, index)
            noises[TensorReference(index, WEIGHT_PREFIX + name)] = noise
    if noises:
        inputs = replace(inputs, context=_BlindedContext(inputs.context, inputs.plan, noises))
    return _blind_buffers(inputs, component)


def _blind_buffers(inputs: AlignedInputs, component: Component) -> AlignedInputs:
    """If only two inputs hide each other, move one toward the other by a secret fraction in each element.

    Unlike additive noise, that keeps every value between the two, so a variance stays positive.
    """
    indices = np.flatnonzero(find_hiding_inputs(inputs.shares)).tolist()
    if not _is_blinded(inputs.plan) or len(indices) != 2:
        return inputs
    tensors = map(inputs.get_tensor_spec, component.tensor_names)
    pairs = {
        tensor.name: np.array([inputs.read_aligned(index, tensor.name) for index in indices], np.float64)
        for tensor in tensors
        if not (tensor.has_importance or is_discrete(tensor))
    }
    seed, arrays = hashlib.sha256(b"".join(pair.tobytes() for pair in pairs.values())).digest(), {}
    for name, pair in pairs.items():
        tensor, is_finite = inputs.get_tensor_spec(name), np.isfinite(pair).all(axis=0)
        fractions = _BUFFER_FRACTION_DEVIATION * _draw_uniform(seed + name.encode(), tensor.shape)
        finite = np.where(is_finite, pair, 0)
        for position, (index, sign) in enumerate(zip(indices, (1, -1), strict=True)):
            weights = np.maximum(sign * fractions, 0).astype(np.float64)
            mixed = round_to_dtype((1 - weights) * finite[position] + weights * finite[1 - position], tensor)
            mixed = np.where(finite[0] != finite[1], mixed, inputs.read_aligned(index, name))
            inverses = {g: np.argsort(p, kind="stable") for g, p in inputs.permutations[index].items()}
            arrays[TensorReference(index, WEIGHT_PREFIX + name)] = permute_tensor(mixed, tensor, inverses)
    return replace(inputs, context=OverridingContext(inputs.context, arrays))


def _is_blinded(plan: MergePlan) -> bool:
    """Fewer inputs need ``allow_small_quorum``, which waives the protection."""
    return plan.has_base and len(plan.inputs) >= MIN_CONTRIBUTOR_COUNT


def _list_tensor_names(plan: MergePlan, component: Component) -> list[str]:
    tensors = (plan.spec.tensors_by_name[name] for name in component.tensor_names if _is_blinded(plan))
    return [tensor.name for tensor in tensors if tensor.has_importance and tensor.element_count]


def _find_stored_rows(inputs: AlignedInputs, index: int, name: str, rows: Array) -> Array:
    row_index = compute_axis_index(inputs.get_tensor_spec(name), 0, inputs.permutations[index])
    return rows if row_index is None else row_index[rows]


def _read_rows(inputs: AlignedInputs, index: int, name: str, rows: Array) -> Array:
    """Return stored ``rows`` as a matrix. Each element of a vector is a row."""
    if len(inputs.get_tensor_spec(name).shape) < 2:
        return select_rows(inputs.read_stored_rows(index, name, None).T, rows)
    return inputs.read_stored_rows(index, name, rows)


def _read_change(inputs: AlignedInputs, index: int, name: str, rows: Array) -> Array:
    """Return an input's difference from the base in the aligned ``rows``, in its own column order."""
    values = _read_rows(inputs, index, name, _find_stored_rows(inputs, index, name, rows))
    base = _read_rows(inputs, BASE_INDEX, name, rows)
    if (
        columns := compute_column_index(inputs.get_tensor_spec(name), inputs.permutations[index])
    ) is not None:
        base = base.take(np.argsort(columns, kind="stable"), 1)
    change: Array = np.subtract(values, base, dtype=np.promote_types(values.dtype, np.float32))
    return change


def _find_exposed_rows(inputs: AlignedInputs, name: str) -> tuple[Array, Array]:
    """Return the M aligned rows that need noise if they changed, and which input changed each, as (K, M)."""
    shape = inputs.get_tensor_spec(name).shape
    row_count, column_count = math.prod(shape[:1]), math.prod(shape[1:])
    is_changed, counts = np.zeros((len(inputs.indices), row_count), bool), np.zeros(row_count, int)
    safe_count = math.inf if inputs.plan.noise_variance else MIN_CONTRIBUTOR_COUNT
    is_hiding = find_hiding_inputs(inputs.shares)
    for block in list_row_blocks(row_count, column_count):
        for index in inputs.indices:  # Usually three inputs decide every row.
            rows = block.start + np.flatnonzero(counts[block] < safe_count)
            if not rows.size:
                break
            is_changed[index, rows] = _read_change(inputs, index, name, rows).any(axis=1)
            counts[rows] += is_changed[index, rows] & is_hiding[index]
    rows = np.flatnonzero(counts < safe_count)
    return rows, is_changed[:, rows]


def _create_noise(
    inputs: AlignedInputs,
    parameters: BlindingParameters,
    name: str,
    rows: Array,
    is_changed: Array,
    index: int,
) -> _Noise:
    """The noise is isotropic within each row, and proportional to the norm of that row's change."""
    plan, tensor = inputs.plan, inputs.get_tensor_spec(name)
    rows, is_changed = rows[is_changed[index]], is_changed[:, is_changed[index]]
    counts = is_changed[find_hiding_inputs(inputs.shares)].sum(axis=0)
    # A member knows its own noise, so the row's other contributors supply the whole variance and rank.
    other_counts = np.maximum(counts - 1, 1)
    is_class_tensor = name in plan.spec.class_tensor_names
    rare_variance = parameters.rare_class_variance if is_class_tensor else parameters.rare_row_variance
    min_variances = np.select(
        [is_changed.sum(axis=0) < MIN_CONTRIBUTOR_COUNT, counts < MIN_CONTRIBUTOR_COUNT],
        [rare_variance, parameters.discounted_row_variance],
    )
    variances = np.maximum(plan.noise_variance, min_variances) / other_counts
    change, stored_rows = (
        _read_change(inputs, index, name, rows),
        _find_stored_rows(inputs, index, name, rows),
    )
    rank = max(math.ceil(min(change.shape) / np.median(other_counts)), parameters.min_noise_rank)
    deviations = np.sqrt(variances * dot_rows(change, change) / (rank * change.shape[1])).astype(np.float32)
    column_count = change.shape[1]
    del change
    # The seed and the noise are in the aligned order, so that neither depends on the input's unit order.
    columns = compute_column_index(tensor, inputs.permutations[index])
    seed = _compute_seed(plan, index, take_columns(_read_rows(inputs, index, name, stored_rows), columns))
    row_indices = np.full(math.prod(tensor.shape[:1]), -1)
    row_indices[stored_rows] = np.arange(rows.size)
    left = deviations[:, None] * _draw_uniform(seed + b"left", (rows.size, rank))
    right = _draw_uniform(seed + b"right", (rank, column_count))
    inverse = None if columns is None else np.argsort(columns, kind="stable")
    return _Noise(row_indices, left, take_columns(right, inverse))


def _compute_seed(plan: MergePlan, index: int, values: Array) -> bytes:
    """An update's digest covers its base version, so each repetition of ``values`` gets other noise."""
    salt = plan.inputs[index].digest if plan.noise_variance else ""
    return hashlib.sha256(values.tobytes()).digest() + salt.encode()


def _draw_uniform(seed: bytes, shape: Sequence[int]) -> Array:
    """Return float32 values with the mean 0 and the variance 1. Unlike NumPy's, this stream never changes."""
    integers = np.frombuffer(hashlib.shake_128(seed).digest(math.prod(shape)), np.int8).reshape(shape)
    return (integers.astype(np.float32) + 0.5) * np.float32(math.sqrt(3) / 128)


@dataclass(frozen=True)
class _BlindedContext(ContextView):
    plan: MergePlan
    noises: Mapping[TensorReference, _Noise]

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array, name = self.context.read_tensor(input_index, key, rows), key.removeprefix(WEIGHT_PREFIX)
        if (noise := self.noises.get(TensorReference(input_index, key))) is None:
            return array
        row_indices = select_rows(noise.row_indices, rows)
        if not (has_noise := row_indices >= 0).any():
            return array
        # Rounding to 16 bits would remove noise below half a unit in the last place.
        matrix = array.reshape(row_indices.size, -1).astype(np.promote_types(array.dtype, np.float32), "C")
        values = matrix[has_noise] + multiply_matrices(noise.left[row_indices[has_noise]], noise.right)
        matrix[has_noise] = clip_to_dtype(values, self.plan.spec.tensors_by_name[name])
        return matrix.reshape(array.shape)
