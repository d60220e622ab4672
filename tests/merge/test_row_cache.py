"""A task reads the base's rows once, although it decodes the change of each input from them."""

import numpy as np
import pytest

from benchmarks.merge import catalog_rounds
from benchmarks.round.catalog import CatalogSchedule
from fedmerge import create_mlp_spec
from fedmerge.merge import quantized_inputs, row_cache
from fedmerge.merge.graph import TensorReference
from fedmerge.merge.row_cache import RowCache

REFERENCE = TensorReference(-1, "weight/matrix")
MATRIX = np.arange(200, dtype=np.float32).reshape(100, 2)


@pytest.mark.parametrize("cached_rows", [np.arange(20, 60), np.arange(20, 100, 4)])
def test_rows_are_found_only_if_one_entry_has_them_all(cached_rows):
    cache, generator = RowCache(), np.random.default_rng(0)
    cache.add_rows(REFERENCE, cached_rows, MATRIX[cached_rows])
    for rows in (cached_rows, cached_rows[3:9], generator.choice(cached_rows, 7)):
        np.testing.assert_array_equal(cache.find_rows(REFERENCE, rows), MATRIX[rows])
        assert cache.find_rows(REFERENCE._replace(input_index=-2), rows) is None
    for row in np.setdiff1d(np.arange(100), cached_rows):
        assert cache.find_rows(REFERENCE, np.append(cached_rows[:2], row)) is None


def test_rows_in_another_order_are_not_cached():
    cache, rows = RowCache(), np.array([1, 3, 2, 4])
    cache.add_rows(REFERENCE, rows, MATRIX[rows])
    assert cache.find_rows(REFERENCE, rows) is None


def test_the_oldest_entries_are_evicted_at_the_limit(monkeypatch):
    monkeypatch.setattr(row_cache, "MAX_CACHED_BYTES", MATRIX[:25].nbytes)
    cache, blocks = RowCache(), np.split(np.arange(40), 4)
    for rows in blocks:
        cache.add_rows(REFERENCE, rows, MATRIX[rows])
    assert [cache.find_rows(REFERENCE, rows) is not None for rows in blocks] == [False, False, True, True]


@pytest.mark.parametrize("has_own_rows", [False, True])
def test_the_outlier_stage_does_not_read_a_large_base_for_each_input(monkeypatch, tmp_path, has_own_rows):
    monkeypatch.setattr(quantized_inputs, "_MAX_WHOLE_BASE_BYTES", 0)
    catalog = CatalogSchedule(2000, 20, 0.3, has_own_rows)
    catalog_rounds.write_inputs(tmp_path, create_mlp_spec((8, 64, 2000)), catalog, 12, round_count=3)
    costs, _ = catalog_rounds.profile_tasks(tmp_path, thread_count=1)
    byte_count = costs["outliers/layer/layers.1"].byte_counts[-1, "weight/layers.1.weight"]
    assert 1 <= byte_count / (4 * 64 * 2020) <= 2  # The second pass gives the mean row of the new classes.
