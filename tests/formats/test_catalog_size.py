import pytest

from fedmerge import create_mlp_spec
from fedmerge.errors import LimitExceededError
from fedmerge.formats.catalog import MAX_CATALOG_BYTES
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
