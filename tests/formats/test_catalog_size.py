import json
import tracemalloc

import pytest

from fedmerge import create_mlp_spec
from fedmerge.errors import InvalidInputError, LimitExceededError
from fedmerge.formats import class_list, class_table
from fedmerge.formats.catalog import MAX_CATALOG_BYTES, parse_class_names
from fedmerge.rounds.catalog import append_classes
from tests.support.catalogs import create_class_names


def test_catalog_holds_a_million_barcodes_of_14_digits():
    assert create_mlp_spec((1, 10**6), class_names=create_class_names(10**6)).class_count == 10**6


def test_name_beyond_the_size_limit_is_refused():
    count = (MAX_CATALOG_BYTES - 3) // 261  # A name has two escaped quotes and a comma.
    *names, last_name = (f"{index:0256}" for index in range(count + 1))
    spec = create_mlp_spec((1, count), class_names=names)
    with pytest.raises(LimitExceededError, match="catalog_too_large"):
        append_classes(spec, (last_name,))


@pytest.mark.parametrize(
    ("last_name", "code"),
    [("0", "duplicate_class"), ("a ", "invalid_class_names"), (7, "invalid_class_names")],
)
def test_last_name_of_a_long_catalog_is_validated(last_name, code):
    with pytest.raises(InvalidInputError, match=code):
        parse_class_names([*map(str, range(50_000)), last_name])


@pytest.mark.parametrize("suffix", [".txt", ".csv", ".json"])
def test_class_file_beyond_the_size_limit_is_refused_before_all_of_it_is_parsed(
    tmp_path, monkeypatch, suffix
):
    for module in (class_list, class_table):
        monkeypatch.setattr(module, "MAX_CATALOG_BYTES", 1000)
    names, path = create_class_names(200_000), tmp_path / f"classes{suffix}"
    path.write_text(json.dumps(names) if suffix == ".json" else "\n".join(names))
    tracemalloc.start()
    try:
        with pytest.raises(LimitExceededError, match="catalog_too_large"):
            class_list.read_class_list(path)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 4 * path.stat().st_size
