"""A copy-on-write copy of a mapped array is independent of its file and of other copies."""

import numpy as np
import psutil
import pytest

from fedmerge.formats.file_maps import map_writable_copies
from fedmerge.formats.tensor_file import read_tensor_file, write_tensor_file

ARRAYS = {f"array-{index}": np.arange(12, dtype=np.float32).reshape(4, 3) + index for index in range(50)}


@pytest.fixture
def path(tmp_path):
    write_tensor_file(tmp_path / "arrays", ARRAYS)
    return tmp_path / "arrays"


def test_writing_to_a_copy_changes_neither_the_file_nor_another_copy(path):
    content, arrays = path.read_bytes(), read_tensor_file(path)[1]
    copies, other_copies = map_writable_copies(arrays), map_writable_copies(arrays)
    np.testing.assert_equal(copies, ARRAYS)
    for copy in copies.values():
        copy[:] = -1
    np.testing.assert_equal([arrays, other_copies], [ARRAYS, ARRAYS])
    assert path.read_bytes() == content


def test_copies_of_one_file_share_one_descriptor(path):
    arrays = read_tensor_file(path)[1]
    copies = map_writable_copies(arrays)
    assert len(copies) == len(ARRAYS)
    assert [file.path for file in psutil.Process().open_files()].count(str(path.resolve())) == 2


def test_only_distinct_contiguous_parts_of_a_file_are_mapped(path):
    array, other = (read_tensor_file(path)[1][name] for name in ("array-0", "array-1"))
    arrays = {"rows": array[1:], "alias": array[1:], "columns": other[:, 1:], "unmapped": other.copy()}
    np.testing.assert_equal(map_writable_copies(arrays), {"rows": ARRAYS["array-0"][1:]})


def test_replaced_or_deleted_file_is_not_mapped_again(path):
    arrays = read_tensor_file(path)[1]
    write_tensor_file(path, {name: -array for name, array in ARRAYS.items()})
    assert map_writable_copies(arrays) == {}
    path.unlink()
    assert map_writable_copies(arrays) == {}
