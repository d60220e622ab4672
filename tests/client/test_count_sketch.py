"""A CountSketch keeps the inner products of dense and sparse arrays."""

import zlib

import numpy as np
import pytest

from fedmerge.client.count_sketch import MAX_BUCKET_COUNT, compute_count_sketch, sum_named_rows
from fedmerge.formats.digest import BLOCK_BYTES
from fedmerge.formats.dtypes import NUMPY_DTYPES


@pytest.mark.parametrize("nonzero_index", [np.s_[:], np.s_[-2:], np.s_[:, 7], np.s_[::100, :64]])
def test_sketches_keep_inner_products(nonzero_index):
    generator, mask = np.random.default_rng(1), np.zeros((512, 4096))
    mask[nonzero_index] = 1
    vectors = (1 + generator.standard_normal((3, mask.size))) * mask.ravel()
    sketches = np.array([compute_count_sketch(vector) for vector in vectors])
    np.testing.assert_allclose(sketches @ sketches.T, vectors @ vectors.T, rtol=0.1)


@pytest.mark.parametrize("dtype_name", ["F64", "F32", "F16", "BF16"])
def test_sketch_includes_the_last_element(dtype_name):
    dtype = NUMPY_DTYPES[dtype_name]
    for size in (1, MAX_BUCKET_COUNT, MAX_BUCKET_COUNT + 1, BLOCK_BYTES // dtype.itemsize):
        values = np.full(size, 2**15, dtype)
        values[-1] = 0
        base_sketch = compute_count_sketch(values)
        values[-1] = 2**-10
        difference = compute_count_sketch(values) - base_sketch
        assert difference.size == min(size, MAX_BUCKET_COUNT)
        assert np.abs(difference).sum() == 2**-10


@pytest.mark.parametrize("row_count", [1, 40, 3000])
def test_named_rows_are_added_with_the_sign_and_group_of_their_checksum(row_count):
    rows = np.random.default_rng(0).standard_normal((row_count, 5), np.float32)
    names, sums = [None, *(f"\xe9{index}" for index in range(1, row_count))], np.zeros((251, 5), np.float32)
    for name, row in zip(names, rows, strict=True):
        checksum = zlib.crc32(str(name).encode())
        sums[checksum % 251] += row if checksum >> 31 else -row
    np.testing.assert_array_equal(sum_named_rows(rows, names), sums)
