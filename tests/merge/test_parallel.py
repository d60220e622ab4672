import threading

import numpy as np
import pytest

from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.parallel import MIN_PARALLEL_ELEMENT_COUNT, TaskPool, iterate_in_parallel, map_in_parallel


def run_in_pool(core_count, function, *arguments):
    pool = TaskPool(core_count)
    try:
        return pool.submit(function, *arguments).result()
    finally:
        pool.shutdown(wait=True)


def test_only_task_borrows_every_core_and_keeps_the_item_order():
    barrier = threading.Barrier(4, timeout=60)

    def double_item(item):
        barrier.wait()
        return 2 * item

    assert run_in_pool(4, map_in_parallel, double_item, range(8), MIN_PARALLEL_ELEMENT_COUNT) == [
        *range(0, 16, 2)
    ]


def test_failure_of_any_item_fails_the_task():
    for zero_index in range(6):
        items = [int(index != zero_index) for index in range(6)]
        with pytest.raises(ZeroDivisionError):
            run_in_pool(3, map_in_parallel, lambda item: 1 / item, items, MIN_PARALLEL_ELEMENT_COUNT)


def test_large_product_has_the_same_bits_on_any_core_count():
    generator = np.random.default_rng(0)
    left, right = (
        generator.standard_normal((701, 900), np.float32),
        generator.standard_normal((900, 803), np.float32),
    )
    assert len({run_in_pool(count, multiply_matrices, left, right).tobytes() for count in (1, 2, 7)}) == 1


@pytest.mark.parametrize(("element_count", "batch_size"), [(1 << 18, 3), (1 << 30, 1)])
def test_iteration_keeps_the_order_and_evaluates_one_batch_ahead(element_count, batch_size):
    evaluated_items, pool = [], TaskPool(3)

    def evaluate_item(item):
        evaluated_items.append(item)
        return item

    def count_evaluations():
        results = iterate_in_parallel(evaluate_item, range(6), element_count)
        return [(result, len(evaluated_items)) for result in results]

    counts = pool.run_task(count_evaluations)
    pool.shutdown(wait=True)
    assert counts == [(item, (item // batch_size + 1) * batch_size) for item in range(6)]


@pytest.mark.parametrize("is_triangular", [False, True])
def test_narrow_bands_of_a_symmetric_product_change_no_bit(is_triangular):
    matrix = np.tril(np.random.default_rng(0).standard_normal((700, 700), np.float32))
    product = run_in_pool(8, multiply_by_transpose, matrix, None, is_triangular)
    np.testing.assert_array_equal(product, multiply_matrices(matrix.T, matrix))
