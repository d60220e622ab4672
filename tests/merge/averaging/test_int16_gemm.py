import numpy as np
import pytest

from fedmerge.merge.kernels.float_gemm import DEPTH_BLOCK
from fedmerge.merge.kernels.int16_gemm import LEVEL_NORM, multiply_packed, pack_left, pack_right
from fedmerge.merge.parallel import TaskPool
from tests.merge.averaging.support import create_linear_spec, create_members, merge_members
from tests.support.cpu_targets import run_on_other_target


def multiply_quantized(left, right, add_to=None):
    return multiply_packed(pack_left(left), pack_right(right), add_to)


def quantize_rows(matrix):
    norms = np.sqrt(np.square(matrix, dtype=np.float64).sum(axis=1, keepdims=True))
    levels = np.rint(matrix * (LEVEL_NORM / norms).astype(np.float32))
    return levels.astype(np.float64), (norms / LEVEL_NORM).astype(np.float32)


def multiply_reference(left, right, total):
    """The levels' dot products are exact in float64."""
    for start in range(0, len(right), DEPTH_BLOCK):
        left_levels, row_scales = quantize_rows(left[:, start : start + DEPTH_BLOCK])
        right_levels, column_scales = quantize_rows(right[start : start + DEPTH_BLOCK].T)
        total = total + (left_levels @ right_levels.T).astype(np.float32) * row_scales * column_scales.T
    return total


@pytest.mark.parametrize("seed", range(10))
def test_product_has_the_bits_of_the_reference_on_any_thread_count(seed):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(1, 1200 if seed % 2 else 40, 3)
    shapes = (sizes[:2], sizes[1:], sizes[::2])
    left, right, total = (generator.standard_cauchy(shape).astype(np.float32) for shape in shapes)
    pool = TaskPool(1 + seed % 3)
    product = pool.run_task(multiply_quantized, left, right, total.copy())
    pool.shutdown(wait=True)
    np.testing.assert_array_equal(product, multiply_reference(left, right, total))


def test_other_cpu_target_has_the_bits_of_the_reference():
    run_on_other_target(test_product_has_the_bits_of_the_reference_on_any_thread_count, range(4))


@pytest.mark.parametrize("nonzero_count", [1, 2, 3, DEPTH_BLOCK])
@pytest.mark.parametrize("magnitude", [1e-15, 1, -1e15])
def test_parallel_operands_do_not_overflow(nonzero_count, magnitude):
    row = np.float32(magnitude) * (np.arange(DEPTH_BLOCK) < nonzero_count)[None]
    assert multiply_quantized(row, row.T).item() / magnitude**2 == pytest.approx(nonzero_count, rel=1e-3)


def test_zero_rows_give_zero_and_non_finite_rows_give_nan():
    left, right = np.array([[0, 0], [np.inf, 1], [np.nan, 1]], np.float32), np.ones((2, 1), np.float32)
    np.testing.assert_array_equal(multiply_quantized(left, right), [[0], [np.nan], [np.nan]])
    np.testing.assert_array_equal(multiply_quantized(right.T, left.T), [[0, np.nan, np.nan]])


@pytest.mark.parametrize("drift", [1e-3, 1])
@pytest.mark.parametrize("outlier_scale", [1, 100])
def test_quantized_solver_agrees_with_float32(drift, outlier_scale):
    """The members' factors are similar, and a few features may dominate them, as in a transformer."""
    spec = create_linear_spec((260, 300))
    base, *members = create_members(spec, "kronecker", member_count=9, rank=32)
    for member in members:
        for key, array in member.items():
            mixed = base[key] + (drift if key.startswith("weight/") else 0.3) * array.astype(np.float32)
            if key.endswith(("basis", "mean")):
                mixed[..., :2] *= outlier_scale
            member[key] = np.asarray(mixed).astype(array.dtype)
    base_model = {name: base[f"weight/{name}"] for name in ("weight", "bias")}
    exact, quantized = (
        merge_members(spec, members, [100] * len(members), base_model, 3, quantize_products=is_quantized)
        for is_quantized in (False, True)
    )
    error = np.linalg.norm(quantized.tensors["weight"] - exact.tensors["weight"])
    assert 0 < error < 0.002 * np.linalg.norm(exact.tensors["weight"] - base_model["weight"])
    assert quantized.objective == pytest.approx(exact.objective, rel=1e-4)


def compute_quantized_digest(has_base):
    spec = create_linear_spec((260, 300))
    base, *members = create_members(spec, "kronecker", member_count=9, rank=32)
    base_model = {name: base[f"weight/{name}"] for name in ("weight", "bias")}
    for member in members:
        member |= {
            f"weight/{name}": array + member[f"weight/{name}"] / 8 for name, array in base_model.items()
        }
    result = merge_members(spec, members, range(100, 108), base_model if has_base else None, 3)
    return f"{result.model_digest[:12]} {result.objective!r}"


def test_quantized_layers_match_the_committed_digests_on_both_cpu_targets():
    """These pin algorithm 3, whose other pinned cases are too small for int16 products."""
    digests = [compute_quantized_digest(has_base) for has_base in (False, True)]
    assert digests == ["09b7a62a273f 85.39107647775242", "89101954f870 217.60789041429223"]
    assert run_on_other_target(compute_quantized_digest, (False, True)) == digests
