import random
from itertools import pairwise

import numpy as np
import pytest

from fedmerge.formats.tensor_file import describe_array, get_array_bytes
from fedmerge.node.executor.extents import read_rows
from fedmerge.node.executor.job import Extent, TensorLocation


def create_reader(chunks):
    return lambda extent: chunks[extent.chunk_index][extent.offset : extent.offset + extent.size]


def split_array(array, generator):
    """Return the location of ``array`` in chunks of random sizes, and a reader of their extents."""
    data = get_array_bytes(array)
    offsets = sorted(
        {0, len(data), *(generator.randint(0, len(data)) for _ in range(generator.randrange(5)))}
    )
    chunks = [data[start:stop] for start, stop in pairwise(offsets)]
    extents = [Extent(index, 0, len(chunk)) for index, chunk in enumerate(chunks)]
    return TensorLocation(describe_array("tensor", array), extents), create_reader(chunks)


@pytest.mark.parametrize("shape", [(13,), (9, 5), (6, 2, 3), (1, 40), (4, 0), (0, 3)])
@pytest.mark.parametrize("dtype", [np.int8, np.float32, np.float64])
def test_rows_equal_those_of_the_whole_tensor(shape, dtype):
    array, generator = np.arange(np.prod(shape)).astype(dtype).reshape(shape), random.Random(0)
    for _ in range(50):
        location, read_extent = split_array(array, generator)
        indices = np.array(generator.choices(range(len(array)), k=generator.randint(0, len(array))), np.int32)
        block = slice(generator.randint(0, len(array)), generator.randint(0, len(array) + 2))
        for rows in (block, indices, slice(None)):
            np.testing.assert_array_equal(read_rows(location, rows, read_extent), array[rows], strict=True)
        np.testing.assert_array_equal(read_rows(location, None, read_extent), array, strict=True)


def test_rows_within_one_extent_are_neither_copied_nor_need_other_chunks():
    array = np.arange(40, dtype=np.float32).reshape(10, 4)
    location = TensorLocation(describe_array("tensor", array), [Extent(0, 0, 88), Extent(1, 0, 72)])
    chunks = {1: get_array_bytes(array)[88:]}
    rows = read_rows(location, slice(6, 9), create_reader(chunks))
    assert np.shares_memory(rows, array)
    np.testing.assert_array_equal(rows, array[6:9])


def test_rows_are_gathered_from_several_windows():
    array, generator = np.arange(3000 * 301, dtype=np.float32).reshape(3000, 301), random.Random(0)
    for row_count in (1, 5, 4000):
        location, read_extent = split_array(array, generator)
        rows = np.array(generator.choices(range(-1, len(array)), k=row_count), np.int16)
        np.testing.assert_array_equal(read_rows(location, rows, read_extent), array[rows], strict=True)
