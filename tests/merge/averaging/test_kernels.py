import ml_dtypes
import numpy as np
import pytest

from fedmerge.merge.kernels.averaging import WeightedMatrix, WeightedMoments, create_permuted_matrix
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import DEPTH_BLOCK, multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows, sum_floats


def multiply_reference(left, right):
    """The defined summation order. For operands of 12 significant bits, float64 emulates a float32 FMA."""
    total = np.zeros((len(left), right.shape[1]), np.float32)
    for start in range(0, len(right), DEPTH_BLOCK):
        block = np.zeros_like(total)
        for step in range(start, min(start + DEPTH_BLOCK, len(right))):
            block = (np.outer(left[:, step].astype(np.float64), right[step]) + block).astype(np.float32)
        total += block
    return total


@pytest.mark.parametrize("seed", range(12))
def test_float32_product_has_the_bits_of_the_defined_summation_order(seed):
    generator = np.random.default_rng(seed)
    row_count, depth, column_count = generator.integers(1, (30, 700, 600))
    left = generator.integers(-4096, 4096, (row_count, depth)).astype(np.float32)
    right = generator.integers(-4096, 4096, (depth, column_count)).astype(np.float32)
    expected = multiply_reference(left, right)
    np.testing.assert_array_equal(multiply_matrices(left, right), expected)
    np.testing.assert_array_equal(
        multiply_matrices(np.asfortranarray(left), np.asfortranarray(right)), expected
    )


@pytest.mark.parametrize("shape", [(1, 1, 1), (9, 0, 4), (0, 3, 2), (17, 300, 45)])
def test_float64_product_adds_to_its_output(shape):
    generator = np.random.default_rng(0)
    left, right, output = (generator.random(size) for size in (shape[:2], shape[1:], shape[::2]))
    np.testing.assert_allclose(multiply_matrices(left, right, add_to=output.copy()), output + left @ right)


def test_product_refuses_mismatched_shapes():
    with pytest.raises(ValueError, match="Cannot multiply"):
        multiply_matrices(np.ones((2, 3)), np.ones((4, 2)))


@pytest.mark.parametrize("size", [1, 64, 65, 200])
def test_inverse_cholesky_factor_inverts_the_matrix(size):
    rows = np.random.default_rng(size).standard_normal((size // 2 + 1, size))
    matrix = rows.T @ rows + 0.1 * np.eye(size)
    factor = invert_cholesky_factor(matrix, 0.1)
    np.testing.assert_allclose(factor.T @ factor @ matrix, np.eye(size), atol=1e-9)


@pytest.mark.parametrize("dtype", [ml_dtypes.bfloat16, np.float16, np.float32, np.float64])
@pytest.mark.parametrize("size", [0, 5, 64, 1001])
def test_sums_match_float64(dtype, size):
    values = np.random.default_rng(size).random((3, size)).astype(dtype)
    exact = values.astype(np.float64)
    assert sum_floats(values) == pytest.approx(exact.sum(), rel=1e-12)
    np.testing.assert_allclose(dot_rows(exact, exact), np.square(exact).sum(axis=1), rtol=1e-12)


@pytest.mark.parametrize(
    ("order", "expected_mean", "expected_objective"),
    [([1, 2, 0], [0.5, 5.5, 8.5], 9), ([0, 1, 2], [2.5, 3, 7], 83)],
)
def test_worked_example(order, expected_mean, expected_objective):
    """Three scalar units with the raw Fisher as weights; the order is that of the second member's units."""

    def create_member(values, fisher, index):
        values, fisher = (create_permuted_matrix(np.array([row], float), index) for row in (values, fisher))
        return WeightedMatrix(values, np.ones(1), fisher, np.ones(1), 0.0)

    moments = WeightedMoments(1, 3)
    moments.add_batch(
        [create_member([0, 4, 8], [3, 1, 3], None), create_member([10, 2, 6], [1, 1, 3], np.array(order))]
    )
    mean = moments.compute_mean()
    assert mean.tolist() == [expected_mean]
    assert moments.compute_objective(mean) == expected_objective
