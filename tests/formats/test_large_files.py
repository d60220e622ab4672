"""Files at and beyond the documented limits."""

import errno
import subprocess
import sys
import tracemalloc

import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec, Update
from fedmerge.formats.class_list import read_class_list
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.entries import MAX_TENSOR_COUNT
from tests.support.federations import create_random_update

OPEN_FILE_PROGRAM = """
import resource, sys
from fedmerge import Update

resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
try:
    updates = [Update.load(sys.argv[1]) for _ in range(64)]
except OSError as error:
    print(error.errno)
"""


def measure_peak_bytes(function):
    tracemalloc.start()
    try:
        function()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("load_file", [ModelSpec.load, Credentials.load])
def test_model_in_place_of_a_text_file_is_refused_before_it_is_read_whole(tmp_path, load_file):
    with open(path := tmp_path / "model.safetensors", "wb") as file:
        file.truncate(2**29)

    def assert_refused():
        with pytest.raises(InvalidInputError, match="has over 134217728 bytes"):
            load_file(path)

    assert measure_peak_bytes(assert_refused) < 2**20


def test_wide_table_needs_little_more_memory_than_its_text(tmp_path):
    names = [f"sku-{index}" for index in range(2000)]
    lines = [",".join([name, *map(str, range(100, 200))]) for name in names]
    (path := tmp_path / "products.csv").write_text("\n".join(lines))
    peak_bytes = measure_peak_bytes(lambda: names.append(read_class_list(path, column="1")))
    assert names.pop() == names
    assert peak_bytes < 8 * path.stat().st_size


def test_limit_on_open_files_is_not_reported_as_a_missing_file(tmp_path):
    create_random_update().save(path := tmp_path / "update.safetensors")
    output = subprocess.check_output([sys.executable, "-c", OPEN_FILE_PROGRAM, path], text=True)
    assert output.strip() == str(errno.EMFILE)


def test_descriptor_holds_seven_entries_for_each_tensor_of_the_largest_spec():
    arrays = {f"weight/{index}": np.zeros(1, np.float32) for index in range(7 * MAX_TENSOR_COUNT + 100)}
    content = Update(arrays, 1, 0).describe().model_dump_json()
    assert len(UpdateDescriptor.model_validate_json(content).tensors) == len(arrays)
