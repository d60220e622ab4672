import ml_dtypes
import numpy as np
import pytest

from fedmerge.merge.kernels.averaging import (
    WeightedMatrix,
    WeightedMoments,
    add_differences,
    add_scaled_rows,
    create_permuted_matrix,
    scale_values,
)
from fedmerge.merge.kernels.cholesky import invert_cholesky_factor
from fedmerge.merge.kernels.float_gemm import (
    DEPTH_BLOCK,
    LOWER_LEFT,
    LOWER_OUTPUT,
    LOWER_RIGHT,
    SUPERDIAGONAL_COUNT,
    UPPER_RIGHT,
    multiply_by_transpose,
    multiply_matrices,
)
from fedmerge.merge.kernels.floats import dot_rows, sum_floats
from fedmerge.merge.kernels.transposition import read_contiguous_rows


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


@pytest.mark.parametrize("size", [1, 70, 257, 601])
def test_skipping_triangles_changes_no_bit(size):
    dense = np.random.default_rng(size).standard_normal((size, size), np.float32)
    lower = np.tril(dense)
    for structure, operands in {
        LOWER_LEFT: (lower, dense),
        LOWER_RIGHT: (dense, lower),
        UPPER_RIGHT: (dense, lower.T),
    }.items():
        np.testing.assert_array_equal(
            multiply_matrices(*operands, structure=structure), multiply_matrices(*operands)
        )
    difference = multiply_matrices(dense, dense, structure=LOWER_OUTPUT) - multiply_matrices(dense, dense)
    assert not np.tril(difference, SUPERDIAGONAL_COUNT).any()
    for matrix in (dense, lower):
        product = multiply_by_transpose(matrix, is_triangular=matrix is lower)
        np.testing.assert_array_equal(product, multiply_matrices(matrix.T, matrix))


@pytest.mark.parametrize("seed", range(8))
def test_rows_of_a_transposed_view_match_numpy(seed):
    generator = np.random.default_rng(seed)
    matrix, rows = generator.random(generator.integers(1, 70, 2), np.float32).T, slice(seed, 50)
    np.testing.assert_array_equal(read_contiguous_rows(matrix, rows), matrix[rows])


def test_product_refuses_mismatched_shapes():
    with pytest.raises(ValueError, match="Cannot multiply"):
        multiply_matrices(np.ones((2, 3)), np.ones((4, 2)))


@pytest.mark.parametrize("size", [1, 64, 65, 200, 700])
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


@pytest.mark.parametrize("dtype", [ml_dtypes.bfloat16, np.float16, np.float32])
def test_scaled_rows_and_values_match_numpy(dtype):
    generator = np.random.default_rng(0)
    source, scales = generator.random((3, 37)).astype(dtype), generator.random(3, np.float32)
    target = np.ones((5, 37), np.float32)
    add_scaled_rows(source, scales, target, np.array([4, 0, 2]))
    np.testing.assert_array_equal(target[[4, 0, 2]], 1 + scales[:, None] * source.astype(np.float32))
    scale_values(source, 0.3, target[:3])
    np.testing.assert_array_equal(target[:3], (0.3 * source.astype(np.float64)).astype(np.float32))


def create_matrices(generator, shape, count):
    """Return matrices of mixed dtypes, half of them with permuted columns, and their float64 values."""
    matrices, values = [], []
    for dtype in generator.choice([ml_dtypes.bfloat16, np.float32, np.float64], count):
        stored = generator.random(shape).astype(dtype)
        columns = generator.permutation(shape[1]) if generator.random() < 0.5 else None
        matrices.append(create_permuted_matrix(stored, columns))
        values.append(stored if columns is None else stored[:, columns])
    return matrices, np.array(values, np.float64)


@pytest.mark.parametrize("shape", [(1, 1), (3, 9000), (700, 33)])
def test_differences_are_added_in_order_and_rounded_once_each(shape):
    generator = np.random.default_rng(shape)
    (base, *matrices), values = create_matrices(generator, shape, 12)
    weights, (total, expected) = generator.random(len(matrices)), np.zeros((2, *shape), np.float32)
    for weight, matrix in zip(weights, values[1:], strict=True):
        expected += weight * (matrix - values[0])
    add_differences(matrices, base, weights, total)
    np.testing.assert_array_equal(total, expected)


@pytest.mark.parametrize("shape", [(1, 1), (3, 9000), (700, 33)])
@pytest.mark.parametrize("has_fisher_rows", [False, True])
def test_weighted_moments_match_numpy(shape, has_fisher_rows):
    generator = np.random.default_rng(shape)
    matrices, values = create_matrices(generator, shape, 12)
    fishers, weights = create_matrices(generator, shape if has_fisher_rows else (1, shape[1]), 12)
    scales, moments = generator.random((2, 12, shape[0])), WeightedMoments(*shape)
    members = [
        WeightedMatrix(*item, 0.1) for item in zip(matrices, scales[0], fishers, scales[1], strict=True)
    ]
    moments.add_batch(members[:5])
    moments.add_batch(members[5:])
    values, weights = values * scales[0, ..., None], weights * scales[1, ..., None] + 0.1
    mean = np.average(values, 0, weights)
    np.testing.assert_allclose(moments.compute_mean(), mean)
    assert moments.compute_objective(mean) == pytest.approx((weights * np.square(values - mean)).sum())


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
