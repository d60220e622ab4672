"""The Kronecker factors of one layer: as uploaded, normalised for the objective, and pooled over members."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs, get_matrix_shape
from fedmerge.merge.importance import compute_inverse_mean, list_importance_reads
from fedmerge.merge.kernels.averaging import scale_values
from fedmerge.merge.kernels.cholesky import UNBLOCKED_SIZE, invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import (
    DEPTH_BLOCK,
    multiply_by_transpose,
    multiply_matrices,
)
from fedmerge.merge.kernels.floats import (
    dot_all,
    dot_rows,
    multiply_vector,
    sum_floats,
    sum_rows,
    sum_weighted_squares,
)
from fedmerge.merge.kernels.transposition import read_contiguous_rows
from fedmerge.merge.parallel import list_row_blocks, map_in_parallel, map_row_blocks
from fedmerge.merge.permutation import compute_axis_index, compute_column_index

_TYPICAL_RANK = 32


@dataclass(frozen=True)
class Factor:
    """The (N, N) matrix basisᵀ basis + diag(diagonal), with a float32 basis (r, N) and a float64 diagonal."""

    basis: Array
    diagonal: Array

    @classmethod
    def average(cls, factors: Sequence["Factor"], shares: Sequence[float]) -> Self:
        """Return Σ shares[k] · factors[k]."""
        starts = [0, *accumulate(len(factor.basis) for factor in factors)]
        basis = np.empty((starts[-1], factors[0].diagonal.size), np.float32)

        def scale_part(index: int) -> Array:
            return factors[index].scale(shares[index], basis[starts[index] : starts[index + 1]]).diagonal

        # The page faults of the new basis double the time per element.
        diagonals = map_in_parallel(scale_part, range(len(factors)), 2 * basis.size // len(factors))
        return cls(basis, sum_rows(np.array(diagonals)))

    def compute_trace(self) -> float:
        return dot_all(self.basis, self.basis) + sum_floats(self.diagonal)

    def compute_inverse_mean(self) -> float:
        """Return 1 / mean(diag(self)), or 0 for a factor of zero."""
        return compute_inverse_mean(self.compute_trace(), self.diagonal.size)

    def scale(self, multiplier: float, basis: Array | None = None) -> "Factor":
        """Return multiplier · self, with its basis rounded from float64 into ``basis`` if that is given."""
        basis = np.empty(self.basis.shape, np.float32) if basis is None else basis
        scale_values(self.basis, float(np.sqrt(np.float64(multiplier))), basis)
        return Factor(basis, self.diagonal * multiplier)

    def normalize(self) -> "Factor":
        """Return self / mean(diag(self)). A factor of zero stays zero."""
        return self.scale(self.compute_inverse_mean())

    def add_damping(self, damping: float) -> "Factor":
        """Return self + damping · I."""
        return Factor(self.basis, self.diagonal + damping)

    def add_outer_products(self, rows: Array) -> "Factor":
        """Return self + rowsᵀ rows."""
        return Factor(np.concatenate([self.basis, rows], dtype=np.float32), self.diagonal)

    def invert_cholesky_factor(self) -> Array:
        """Return the float32 (N, N) matrix R with Rᵀ R = self⁻¹. The diagonal must be positive."""
        dense = np.diag(self.diagonal.astype(np.float32))
        multiply_by_transpose(self.basis, add_to=dense)
        return invert_cholesky_factor(dense, float(self.diagonal.min()))

    def multiply_right(self, matrix: Array) -> Array:
        """Return matrix · self, for a float32 ``matrix`` (M, N)."""
        projection = multiply_matrices(matrix, self.basis.T)
        return multiply_matrices(projection, self.basis, add_to=matrix * self.diagonal.astype(np.float32))

    def compute_row_forms(self, matrix: Array) -> Array:
        """Return diag(matrix · self · matrixᵀ) as float64 (M,), for a float32 ``matrix`` (M, N)."""
        projection = multiply_matrices(matrix, self.basis.T)
        forms: Array = dot_rows(projection, projection) + sum_weighted_squares(matrix, self.diagonal)
        return forms


class InverseFactor:
    """The float32 inverse of a ``Factor`` with a positive diagonal.

    A factor of low rank is inverted by the Woodbury identity, as diag(1 / d) - Zᵀ Z, so that a layer with
    25,000 inputs needs no square matrix of that size.
    """

    def __init__(self, factor: Factor) -> None:
        rank, size = factor.basis.shape
        self._reciprocal: Array | None = None
        if 2 * rank < size:
            self._reciprocal = (1 / factor.diagonal).astype(np.float32)
            self._matrix = _compute_woodbury_basis(factor)
        else:
            self._matrix = multiply_by_transpose(factor.invert_cholesky_factor(), is_triangular=True)

    def multiply_right(self, matrix: Array) -> Array:
        """Return matrix · factor⁻¹."""
        if self._reciprocal is None:
            return multiply_matrices(matrix, self._matrix)
        projection = multiply_matrices(matrix, self._matrix.T)
        return multiply_matrices(-projection, self._matrix, add_to=matrix * self._reciprocal)

    def multiply_left(self, matrix: Array) -> Array:
        """Return factor⁻¹ · matrix. The result may overwrite the C-contiguous ``matrix``."""
        if self._reciprocal is None:
            return multiply_matrices(self._matrix, matrix)
        projection, reciprocal = -multiply_matrices(self._matrix, matrix), self._reciprocal

        def multiply_rows(rows: slice) -> None:
            matrix[rows] *= reciprocal[rows, None]
            multiply_matrices(read_contiguous_rows(self._matrix.T, rows), projection, add_to=matrix[rows])

        map_row_blocks(multiply_rows, matrix.shape)
        return matrix


def _compute_woodbury_basis(factor: Factor) -> Array:
    """Return the float32 Z with factor⁻¹ = diag(1 / d) - Zᵀ Z, by blocks that skip the upper triangles.

    The identity subtracts nearly equal matrices, so its core is factorised in float64.
    """
    basis, (rank, size) = factor.basis, factor.basis.shape
    core, result = np.eye(rank), np.empty(basis.shape, np.float32)
    bands = [slice(start, min(start + DEPTH_BLOCK, rank)) for start in range(0, rank, DEPTH_BLOCK)]
    column_blocks = list_row_blocks(size, rank)

    def compute_core_block(band_pair: tuple[slice, slice]) -> None:
        rows, others = band_pair
        block = core[rows, others].copy()
        for columns in column_blocks:
            scaled = basis[rows, columns] / factor.diagonal[columns]
            multiply_matrices(scaled, basis[others, columns].astype(np.float64).T, add_to=block)
        core[rows, others] = block

    def compute_columns(columns: slice) -> None:
        scaled = basis[:, columns] / factor.diagonal[columns]
        for rows, root_band in zip(bands, root_bands, strict=True):
            result[rows, columns] = multiply_matrices(root_band, scaled[: rows.stop])

    # The factorisation reads above the diagonal only within its unblocked parts, which may cross a band.
    pairs = [(rows, others) for rows in bands for others in bands if others.start <= rows.start]
    pairs += [
        (slice(rows.stop - UNBLOCKED_SIZE, rows.stop), slice(rows.stop, rows.stop + UNBLOCKED_SIZE))
        for rows in bands[:-1]
    ]
    map_in_parallel(compute_core_block, pairs, DEPTH_BLOCK * size)
    root = invert_cholesky_factor(core, 1.0)
    root_bands = [root[rows, : rows.stop].copy() for rows in bands]
    map_row_blocks(compute_columns, (size, rank))
    return result


@dataclass(frozen=True)
class Moments:
    """The float64 mean (N,) and the covariance of a layer's inputs. A bias is an input that is always 1."""

    mean: Array
    covariance: Factor

    @property
    def second_moment(self) -> Factor:
        return self.covariance.add_outer_products(self.mean[None])

    def predict_outputs(self, matrix: Array) -> tuple[Array, Array]:
        """Return the float64 mean and variance (M,) of matrix · input, for a float32 ``matrix`` (M, N)."""
        return multiply_vector(matrix, self.mean), self.covariance.compute_row_forms(matrix)


def pool_moments(inputs: AlignedInputs, moments: Sequence[Moments]) -> Moments:
    """Return m = Σ n_k m_k and C = Σ n_k (C_k + (m_k - m)(m_k - m)ᵀ)."""
    mean = inputs.average(np.array([member.mean for member in moments]))
    parts = [member.covariance.add_outer_products((member.mean - mean)[None]) for member in moments]
    return Moments(mean, Factor.average(parts, inputs.shares))


def take_columns(array: Array, index: Array | None, padding: float | None = None) -> Array:
    """Reorder the last axis by ``index``, and append ``padding`` to it if given."""
    array = array if index is None else array.take(index, -1)
    if padding is None:
        return array
    return np.concatenate([array, np.full((*array.shape[:-1], 1), padding, array.dtype)], -1)


def estimate_factor_size(inputs: AlignedInputs, layer: LayerSpec) -> int:
    """Return the element count of ``read_factors`` at the SDK's rank. It only guides the use of threads."""
    return _TYPICAL_RANK * sum(get_matrix_shape(inputs.get_tensor_spec(str(layer.weight))))


def read_factors(
    inputs: AlignedInputs, index: int, layer: LayerSpec, has_bias: bool
) -> tuple[Moments, Factor]:
    """Return one input's aligned input moments and gradient factor G, raw and undamped."""
    assert layer.weight is not None
    index = inputs.get_importance_source(index, layer.name)
    weight, permutations = inputs.get_tensor_spec(layer.weight), inputs.permutations[index]
    rows, columns = compute_axis_index(weight, 0, permutations), compute_column_index(weight, permutations)
    mean, input_basis, input_diagonal, output_basis, output_diagonal = (
        inputs.context.read_tensor(*read) for read in list_importance_reads(inputs.plan, index, layer)
    )
    one, zero = (1.0, 0.0) if has_bias else (None, None)
    covariance = Factor(
        take_columns(input_basis, columns, zero),
        take_columns(input_diagonal, columns, zero).astype(np.float64),
    )
    gradients = Factor(
        take_columns(output_basis, rows).astype(np.float32, copy=False),
        take_columns(output_diagonal, rows).astype(np.float64),
    )
    return Moments(take_columns(mean, columns, one).astype(np.float64), covariance), gradients


def list_rank_slices(factors: Sequence[Factor]) -> list[slice]:
    """Return each factor's rows in the concatenation of their bases."""
    offsets = accumulate((len(factor.basis) for factor in factors), initial=0)
    return [slice(start, stop) for start, stop in pairwise(offsets)]
