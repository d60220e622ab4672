"""One-pass, low-rank-plus-diagonal estimates of covariances: the Kronecker factors of a layer."""

from collections.abc import Callable
from functools import lru_cache
from typing import Any

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.update_schema import get_kronecker_keys

SKETCH_COLUMN_COUNT = 64
INPUT_RANK = 31
OUTPUT_RANK = 32
MAX_FULL_RANK_OUTPUT_COUNT = 1024
# Rows per Kronecker factor, over all samples. Layers with more output positions use a random subset.
MAX_FACTOR_ROW_COUNT = 2**17
MIN_RELATIVE_EIGENVALUE = 1e-6

Converter = Callable[[Any], Any]


@lru_cache(maxsize=64)
def create_test_matrix(dimension: int, column_count: int) -> Array:
    """Return Ω with orthonormal columns, float32 [dimension, min(dimension, column_count)]."""
    if dimension <= column_count:
        return np.eye(dimension, dtype=np.float32)
    gaussian = np.random.default_rng(dimension).standard_normal((dimension, column_count))
    return np.linalg.qr(gaussian)[0].astype(np.float32)


class MomentSketch:
    """A Nyström sketch of the covariance of a stream of rows, or of their second moment.

    Memory is O(dimension x column_count). ``add_rows`` uses only operators that NumPy arrays and
    torch tensors share, so the sums stay on the rows' device: ``from_numpy`` and ``to_numpy`` convert.
    """

    def __init__(
        self,
        dimension: int,
        *,
        is_centered: bool,
        column_count: int = SKETCH_COLUMN_COUNT,
        from_numpy: Converter = np.asarray,
        to_numpy: Converter = np.asarray,
    ) -> None:
        self._is_centered = is_centered
        self._to_numpy = to_numpy
        self._row_count = 0
        self._test_matrix = from_numpy(create_test_matrix(dimension, column_count))
        self._product = from_numpy(np.zeros(tuple(self._test_matrix.shape), np.float32))
        self._shift, self._sum, self._square_sum = (
            from_numpy(np.zeros(dimension, np.float32)) for _ in range(3)
        )

    def add_rows(self, rows: Any) -> None:
        """Add float32 ``rows`` [N, dimension]."""
        if len(rows) == 0:
            return
        if self._is_centered:
            if self._row_count == 0:
                # Without the shift, E[xxᵀ] - mmᵀ cancels in float32 when the mean dominates.
                self._shift = rows.mean(0)
            rows = rows - self._shift
            self._sum += rows.sum(0)
        self._row_count += len(rows)
        self._square_sum += (rows * rows).sum(0)
        self._product += rows.T @ (rows @ self._test_matrix)

    def compute_factor(self, rank: int) -> tuple[Array, Array, Array]:
        """Return float32 mean [D], basis [min(rank, D), D] and diagonal [D], with C ≈ basisᵀ basis + diag.

        With Y = C Ω, the basis holds the leading eigenvectors of Y (Ωᵀ Y)⁺ Yᵀ, each scaled by the root of
        its eigenvalue. The diagonal completes diag(C). Without ``is_centered`` the mean is zero.
        """
        shift, offset, squares, product, test_matrix = (
            self._to_numpy(array).astype(np.float64)
            for array in (self._shift, self._sum, self._square_sum, self._product, self._test_matrix)
        )
        row_count = max(self._row_count, 1)
        offset /= row_count
        product = product / row_count - np.outer(offset, offset @ test_matrix)
        basis = np.zeros((min(rank, len(shift)), len(shift)))
        if np.isfinite(product).all():  # Otherwise the diagonal is not finite, and validation reports it.
            leading_rows = _compute_nystrom_basis(product, test_matrix)[:rank]
            basis[: len(leading_rows)] = leading_rows
        diagonal = np.maximum(squares / row_count - offset**2 - (basis**2).sum(axis=0), 0)
        return (shift + offset).astype(np.float32), basis.astype(np.float32), diagonal.astype(np.float32)


def _compute_nystrom_basis(product: Array, test_matrix: Array) -> Array:
    """Return B [k, D] with BᵀB = Y (Ωᵀ Y)⁺ Yᵀ and orthogonal rows of descending norm; Y is ``product``."""
    core = test_matrix.T @ product
    eigenvalues, eigenvectors = np.linalg.eigh((core + core.T) / 2)
    # The exact core is symmetric, so its asymmetry measures the rounding error, which is far above
    # MIN_RELATIVE_EIGENVALUE when a GPU multiplies in TensorFloat-32.
    threshold = max(MIN_RELATIVE_EIGENVALUE * eigenvalues[-1], float(np.linalg.norm(core - core.T)))
    is_kept = eigenvalues > threshold
    root = product @ (eigenvectors[:, is_kept] / np.sqrt(eigenvalues[is_kept]))
    rotation = np.linalg.eigh(root.T @ root)[1][:, ::-1]
    basis: Array = (root @ rotation).T
    return basis


class KroneckerFactors:
    """Accumulates the input covariance and the output-gradient second moment of one layer.

    Add the layer's inputs [N, input_count] to ``inputs`` and the probe gradients at its output
    [N, output_count] to ``output_gradients``. In a convolution, each output position is one row.
    """

    def __init__(
        self,
        input_count: int,
        output_count: int,
        from_numpy: Converter = np.asarray,
        to_numpy: Converter = np.asarray,
        *,
        is_classifier: bool = False,
    ) -> None:
        # The output basis of a very wide layer is at most 1/32 of its weight. That of a classifier is read
        # only by a merge without a base or without class statistics.
        max_wide_rank = 1 if is_classifier else max(input_count // 32, 1)
        is_wide = output_count > MAX_FULL_RANK_OUTPUT_COUNT
        self._output_rank = min(OUTPUT_RANK, max_wide_rank) if is_wide else OUTPUT_RANK
        self._output_dtype = NUMPY_DTYPES["BF16" if is_wide and is_classifier else "F32"]
        self.inputs = MomentSketch(input_count, is_centered=True, from_numpy=from_numpy, to_numpy=to_numpy)
        self.output_gradients = MomentSketch(
            output_count, is_centered=False, from_numpy=from_numpy, to_numpy=to_numpy
        )

    def compute_arrays(self, layer_name: str) -> dict[str, Array]:
        """Return the five ``kronecker/<layer_name>/...`` arrays of an update."""
        input_mean, input_basis, input_diagonal = self.inputs.compute_factor(INPUT_RANK)
        _, output_basis, output_diagonal = self.output_gradients.compute_factor(self._output_rank)
        keys = get_kronecker_keys(layer_name)
        return {
            keys.input_mean: input_mean,
            keys.input_basis: input_basis,
            keys.input_diagonal: input_diagonal,
            keys.output_basis: output_basis.astype(self._output_dtype),
            keys.output_diagonal: output_diagonal.astype(self._output_dtype),
        }
