"""A costly backbone runs with int16 matrices, which each node fetches instead of the candidate."""

import hashlib

import numpy as np
import pytest

from fedmerge.merge.kernels.int16_gemm import pack_right
from fedmerge.merge.parallel import TaskPool
from fedmerge.merge.reference.packed_matrices import PackedMatrix
from tests.support.cpu_targets import run_on_other_target


def measure_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize("max_scale", [1, 1e8])
def test_product_is_precise_for_any_scales_of_the_units(max_scale):
    generator = np.random.default_rng(0)
    rows, matrix = generator.standard_normal((20, 301)), generator.standard_normal((301, 130))
    scales = max_scale ** generator.uniform(-1, 1, 301)
    rows[:, 0], matrix[0] = 1e9, 0
    packed = PackedMatrix.from_matrix((matrix / scales[:, None]).astype(np.float32))
    assert measure_error(packed.multiply_rows((rows * scales).astype(np.float32)), rows @ matrix) < 3e-4


@pytest.mark.parametrize("value", [np.inf, np.nan])
def test_non_finite_weight_gives_non_finite_products(value):
    matrix = np.ones((4, 2), np.float32)
    matrix[0, 0] = value
    products = PackedMatrix.from_matrix(matrix).multiply_rows(np.ones((1, 4), np.float32))
    assert np.isfinite(products).tolist() == [[False, True]]


def compute_packed_digest(thread_count):
    matrix = np.random.default_rng(0).standard_normal((603, 1000), np.float32)
    pool = TaskPool(thread_count)
    operand = pool.run_task(pack_right, matrix)
    pool.shutdown(wait=True)
    return [
        operand.words.shape[-1],
        hashlib.sha256(operand.words.tobytes() + operand.scales.tobytes()).hexdigest(),
    ]


def test_packed_matrix_has_the_same_bytes_for_any_thread_count_and_cpu_target():
    """One node packs a matrix, and the others multiply by it."""
    assert run_on_other_target(compute_packed_digest, [3]) == [compute_packed_digest(1)]
