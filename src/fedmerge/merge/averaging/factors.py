"""The Kronecker factors of one layer: as uploaded, normalised for the objective, and pooled over members."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Self

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.importance import compute_inverse_mean, list_importance_reads
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import DEPTH_BLOCK, multiply_matrices
from fedmerge.merge.kernels.floats import (
    dot_all,
    dot_rows,
    multiply_vector,
    sum_floats,
    sum_rows,
    sum_weighted_squares,
)
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.permutation import compute_axis_index, compute_column_index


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

        diagonals = map_in_parallel(scale_part, range(len(factors)), basis.size // len(factors))
        return cls(basis, sum_rows(np.array(diagonals)))

    def compute_trace(self) -> float:
        return dot_all(self.basis, self.basis) + sum_floats(self.diagonal)

    def compute_inverse_mean(self) -> float:
        """Return 1 / mean(diag(self)), or 0 for a factor of zero."""
        return compute_inverse_mean(self.compute_trace(), self.diagonal.size)

    def scale(self, multiplier: float, basis: Array | None = None) -> "Factor":
        """Return multiplier · self, with its basis rounded from float64 into ``basis`` if that is given."""
        basis = np.empty(self.basis.shape, np.float32) if basis is None else basis
        np.multiply(self.basis, np.sqrt(np.float64(multiplier)), out=basis, dtype=np.float64)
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
        for start in range(0, len(self.basis), DEPTH_BLOCK):  # A transposed block stays in the cache.
            block = self.basis[start : start + DEPTH_BLOCK]
            multiply_matrices(block.T, block, add_to=dense)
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
            # The identity subtracts nearly equal matrices, so its core is factorised in float64.
            scaled = factor.basis / factor.diagonal
            core = multiply_matrices(scaled, factor.basis.T, add_to=np.eye(rank))
            self._matrix = multiply_matrices(invert_cholesky_factor(core, 1.0), scaled).astype(np.float32)
        else:
            root = factor.invert_cholesky_factor()
            self._matrix = multiply_matrices(root.T, root)

    def multiply_right(self, matrix: Array) -> Array:
        """Return matrix · factor⁻¹."""
        if self._reciprocal is None:
            return multiply_matrices(matrix, self._matrix)
        projection = multiply_matrices(matrix, self._matrix.T)
        return multiply_matrices(-projection, self._matrix, add_to=matrix * self._reciprocal)

    def multiply_left(self, matrix: Array) -> Array:
        """Return factor⁻¹ · matrix."""
        if self._reciprocal is None:
            return multiply_matrices(self._matrix, matrix)
        projection = multiply_matrices(self._matrix, matrix)
        return multiply_matrices(self._matrix.T, -projection, add_to=matrix * self._reciprocal[:, None])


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


def read_factors(
    inputs: AlignedInputs, index: int, layer: LayerSpec, has_bias: bool
) -> tuple[Moments, Factor]:
    """Return one input's aligned input moments and gradient factor G, raw and undamped."""
    assert layer.weight is not None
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
        take_columns(output_basis, rows), take_columns(output_diagonal, rows).astype(np.float64)
    )
    return Moments(take_columns(mean, columns, one).astype(np.float64), covariance), gradients


def list_rank_slices(factors: Sequence[Factor]) -> list[slice]:
    """Return each factor's rows in the concatenation of their bases."""
    offsets = accumulate((len(factor.basis) for factor in factors), initial=0)
    return [slice(start, stop) for start, stop in pairwise(offsets)]
