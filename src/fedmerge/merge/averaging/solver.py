"""The Kronecker objective of one layer, J(W) = Σ_k n_k tr(G_k (W - W_k) A_k (W - W_k)ᵀ), and its minimiser.

With G_k = U_kᵀ U_k + diag(g_k) and A_k = V_kᵀ V_k + diag(a_k), the Hessian acts on a matrix X as

    H X = Σ_k G_k X A_k = Σ_k [ diag(g_k) (X V_kᵀ) V_k + U_kᵀ (U_k X) A_k + X ⊙ g_k a_kᵀ ]

Stacking the members' bases turns the first two sums into four large matrix products. Only U X couples the
rows of X, so all other work runs on blocks of rows, in parallel and with small temporary arrays. Matrices
are float32; inner products accumulate in float64. In a quantised objective the four products run in int16.
Their operands are differences between models, so the error is relative to the members' disagreement.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.factors import Factor, InverseFactor, list_rank_slices
from fedmerge.merge.averaging.products import bind_left, bind_right
from fedmerge.merge.kernels.float_gemm import (
    multiply_blocks_by_factors,
    multiply_matrices,
    scale_column_blocks,
)
from fedmerge.merge.kernels.floats import dot_all, sum_floats
from fedmerge.merge.parallel import map_in_parallel, map_row_blocks

WEIGHTING_BATCH_SIZE = 8
STACK_SIZE = 64
"""Members whose bases are stacked. It bounds the size of the projections X Vᵀ and U X."""


class FactorStack:
    """The factors of up to ``STACK_SIZE`` members, and the two low-rank terms of their Hessian.

    ``output_basis`` is the concatenation of the bases of ``outputs``. ``project_right`` returns X Vᵀ for a
    block of the rows of X, and ``project_left`` returns U X.
    """

    def __init__(
        self, outputs: Sequence[Factor], inputs: Sequence[Factor], output_basis: Array, is_quantized: bool
    ) -> None:
        self.output_basis = output_basis
        self.input_basis = np.concatenate([factor.basis for factor in inputs])
        self.output_diagonals = np.array([factor.diagonal for factor in outputs], np.float32).T.copy()
        self.input_diagonals = np.array([factor.diagonal for factor in inputs], np.float32)
        self.output_slices, self.input_slices = list_rank_slices(outputs), list_rank_slices(inputs)
        self.project_right = bind_right(self.input_basis.T, is_quantized)
        self.project_left = bind_left(output_basis, is_quantized)
        self.expand_right = bind_right(self.input_basis, is_quantized)
        self.expand_left = bind_left(output_basis.T, is_quantized)
        self._output_offsets, self._input_offsets = (
            np.array([0, *(rows.stop for rows in slices)])
            for slices in (self.output_slices, self.input_slices)
        )

    def weight_right(self, right: Array, rows: slice) -> Array:
        """Return ``rows`` of the blocks diag(g_k) X V_kᵀ, from the same rows of X Vᵀ."""
        weighted = np.empty_like(right)
        scale_column_blocks(right, self._input_offsets, self.output_diagonals[rows], weighted)
        return weighted

    def weight_left(self, left: Array) -> Array:
        """Return the blocks U_k X A_k, from U X."""
        weighted = np.empty_like(left)

        def weight_members(start: int) -> None:
            stop = start + WEIGHTING_BATCH_SIZE
            multiply_blocks_by_factors(
                left,
                self._output_offsets[start : stop + 1],
                self.input_basis,
                self._input_offsets[start : stop + 1],
                self.input_diagonals[start:stop],
                weighted,
            )

        starts = range(0, len(self.output_slices), WEIGHTING_BATCH_SIZE)
        map_in_parallel(weight_members, starts, 4 * left.size // len(starts))
        return weighted

    def add_hessian_product(self, matrix: Array, output: Array) -> None:
        def add_rows(rows: slice) -> None:
            self.expand_right(self.weight_right(self.project_right(matrix[rows]), rows), add_to=output[rows])

        map_row_blocks(add_rows, (len(matrix), max(self.input_basis.shape)))
        self.expand_left(self.weight_left(self.project_left(matrix)), add_to=output)


class KroneckerObjective:
    """J around a center W₀: J(W₀ + X) = J(W₀) - 2 ⟨X, B⟩ + ⟨X, H X⟩, with B = Σ_k G_k (W_k - W₀) A_k.

    The center is a mean of the members, so all three terms have the magnitude of the members' differences,
    and they do not cancel as terms in W itself would.
    """

    def __init__(
        self,
        outputs: Sequence[Factor],
        inputs: Sequence[Factor],
        output_basis: Array,
        center: Array,
        elementwise_value: float,
        project_member: Callable[[int], tuple[Array, Array]],
        is_quantized: bool = False,
    ) -> None:
        """``outputs`` are the damped n_k G_k, with the concatenated bases ``output_basis``, and ``inputs``
        the damped A_k.

        ``center`` is the members' mean with the weights g_k a_kᵀ, so the elementwise term adds nothing to B,
        and ``elementwise_value`` to J(W₀). ``project_member(k)`` returns W_k V_kᵀ and U_k W_k.
        """
        self._center, self.center_value = center, elementwise_value
        self.member_variance = elementwise_value
        self._right_side = np.zeros(center.shape, np.float32)
        self._stacks: list[FactorStack] = []
        slices = list_rank_slices(outputs)
        for start in range(0, len(outputs), STACK_SIZE):
            members = slice(start, start + STACK_SIZE)
            basis = output_basis[slices[start].start : slices[members][-1].stop]
            self._stacks.append(FactorStack(outputs[members], inputs[members], basis, is_quantized))
            self._add_members(self._stacks[-1], start, project_member)

    def _add_members(
        self, stack: FactorStack, first_index: int, project_member: Callable[[int], tuple[Array, Array]]
    ) -> None:
        # These products are subtracted from nearly equal ones, so they are never quantised.
        right = multiply_matrices(self._center, stack.input_basis.T)
        left = multiply_matrices(stack.output_basis, self._center)

        def subtract_from_member(index: int) -> None:
            member_right, member_left = project_member(first_index + index)
            own_right, own_left = right[:, stack.input_slices[index]], left[stack.output_slices[index]]
            np.subtract(member_right, own_right, out=own_right)
            np.subtract(member_left, own_left, out=own_left)

        map_in_parallel(subtract_from_member, range(len(stack.input_slices)), self._center.size)
        weighted_left = stack.weight_left(left)

        def add_rows(rows: slice) -> float:
            weighted_right = stack.weight_right(right[rows], rows)
            stack.expand_right(weighted_right, add_to=self._right_side[rows])
            return dot_all(weighted_right, right[rows])

        self.center_value += self._sum_over_rows(add_rows) + dot_all(weighted_left, left)
        stack.expand_left(weighted_left, add_to=self._right_side)

    def _sum_over_rows(self, compute_term: Callable[[slice], float]) -> float:
        return sum_floats(np.array(map_row_blocks(compute_term, self._center.shape)))

    def _weight_elements(self, matrix: Array, rows: slice, output: Array | None = None) -> Array:
        """Return ``rows`` of X ⊙ Σ_k g_k a_kᵀ. Computing the weights costs 1% of H X, and saves a matrix."""
        weights = np.zeros_like(matrix[rows])
        for stack in self._stacks:
            multiply_matrices(stack.output_diagonals[rows], stack.input_diagonals, add_to=weights)
        return np.multiply(matrix[rows], weights, out=weights if output is None else output[rows])

    def compute_elementwise_norm(self, matrix: Array) -> float:
        """Return the squared norm in which the members have ``member_variance``."""
        return self._sum_over_rows(lambda rows: dot_all(self._weight_elements(matrix, rows), matrix[rows]))

    def apply_hessian(self, matrix: Array, output: Array) -> None:
        """Write H · ``matrix`` to ``output``."""
        map_row_blocks(partial(self._weight_elements, matrix, output=output), matrix.shape)
        for stack in self._stacks:
            stack.add_hessian_product(matrix, output)

    def compute_squared_norm(self, matrix: Array) -> float:
        """Return ⟨X, H X⟩, at half the cost of H X."""

        def compute_right_term(stack: FactorStack, rows: slice) -> float:
            right = stack.project_right(matrix[rows])
            return dot_all(stack.weight_right(right, rows), right)

        total = self.compute_elementwise_norm(matrix)
        for stack in self._stacks:
            left = stack.project_left(matrix)
            left_term = dot_all(stack.weight_left(left), left)
            total += self._sum_over_rows(partial(compute_right_term, stack)) + left_term
        return total

    def compute_gain(self, offset: Array) -> float:
        """Return ⟨X, B⟩ for X = ``offset``. For an iterate of the solver, that is J(W₀) - J(W₀ + X)."""
        return dot_all(offset, self._right_side)

    def evaluate(self, offset: Array, trust: float) -> float:
        """Return J(W₀) - 2 ``trust`` ⟨X, B⟩ + ⟨X, H X⟩ for X = ``offset``. At 1, it is J(W₀ + X)."""
        value = self.center_value
        if offset.any():
            value += self.compute_squared_norm(offset) - 2 * trust * self.compute_gain(offset)
        return max(value, 0.0)

    def iterate_solver_steps(
        self,
        solution: Array,
        output_inverse: InverseFactor,
        input_inverse: InverseFactor,
        max_step_count: int,
        tolerance: float,
        clear_fixed_elements: Callable[[Array], None],
    ) -> Iterator[None]:
        """Minimise J(W₀ + X) by conjugate gradients with the preconditioner R ↦ Ḡ⁻¹ R Ā⁻¹.

        X is ``solution``, which starts as 0. The iteration yields after each step, and stops after one that
        lowers J by less than the fraction ``tolerance``.
        """
        residual, value = self._right_side.copy(), self.center_value
        direction, previous_norm = np.zeros(solution.shape, np.float32), np.inf
        product = np.empty_like(solution)  # The preconditioned residual, and then H · direction.

        def precondition_rows(rows: slice) -> None:
            product[rows] = input_inverse.multiply_right(residual[rows])

        def update_direction(ratio: np.float32, rows: slice) -> None:
            direction[rows] *= ratio
            direction[rows] += product[rows]

        def apply_step(step: np.float32, rows: slice) -> None:
            residual[rows] -= np.multiply(product[rows], step, out=product[rows])
            solution[rows] += np.multiply(direction[rows], step, out=product[rows])

        for _ in range(max_step_count):
            clear_fixed_elements(residual)
            map_row_blocks(precondition_rows, solution.shape)
            product = output_inverse.multiply_left(product)
            clear_fixed_elements(product)
            norm = dot_all(residual, product)
            if not norm > 0:
                break
            map_row_blocks(partial(update_direction, np.float32(norm / previous_norm)), solution.shape)
            self.apply_hessian(direction, product)
            curvature = dot_all(direction, product)
            if not curvature > 0:
                break
            step = norm / curvature
            map_row_blocks(partial(apply_step, np.float32(step)), solution.shape)
            value, previous_norm = value - step * norm, norm
            yield
            if step * norm < tolerance * value:
                break


def subtract_matrices(left: Array, right: Array) -> Array:
    """Return ``left`` - ``right`` for float32 matrices, computed on the idle cores."""
    difference = np.empty_like(left)
    map_row_blocks(lambda rows: np.subtract(left[rows], right[rows], out=difference[rows]), left.shape)
    return difference
