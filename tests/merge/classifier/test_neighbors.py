"""The neighbour search against a float64 reference, at sizes on both sides of its approximation."""

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from fedmerge.merge.classifier import neighbors
from fedmerge.merge.classifier.neighbors import find_neighbors

NEIGHBOR_COUNT = 4


def create_catalog(class_count):
    """Return the means of brands of ten look-alike variants, the missing classes and the measured ones."""
    generator = np.random.default_rng(0)
    brands = generator.standard_normal((class_count // 10, 32), np.float32).repeat(10, axis=0)
    means = generator.permutation(brands + 0.4 * generator.standard_normal(brands.shape, np.float32))
    is_missing = np.arange(class_count) % 4 == 0
    return means, np.flatnonzero(is_missing), np.flatnonzero(~is_missing)


def find_reference_neighbors(means, classes, candidates):
    distances = cdist(means[classes], means[candidates])
    distances[classes[:, None] == candidates] = np.inf
    return candidates[np.argsort(distances, axis=1)[:, :NEIGHBOR_COUNT]]


def assert_distinct_other_candidates(found, classes, candidates):
    assert np.isin(found, candidates).all()
    assert (np.diff(np.sort(np.column_stack([classes, found]), axis=1), axis=1) > 0).all()


def test_a_small_catalog_gets_the_exact_neighbors():
    means, missing, measured = create_catalog(400)
    expected = find_reference_neighbors(means, missing, measured)
    assert np.array_equal(find_neighbors(means, missing, measured, NEIGHBOR_COUNT), expected)


@pytest.mark.parametrize("are_candidates", [False, True])
def test_a_large_catalog_gets_nearly_all_neighbors_from_a_fraction_of_the_distances(
    are_candidates, monkeypatch
):
    means, missing, measured = create_catalog(24000)
    classes, pair_counts, compute = (
        measured[::4] if are_candidates else missing,
        [],
        neighbors.compute_squared_distances,
    )

    def count_pairs(left, right, right_norms):
        pair_counts.append(len(left) * len(right))
        return compute(left, right, right_norms)

    monkeypatch.setattr(neighbors, "compute_squared_distances", count_pairs)
    found = find_neighbors(means, classes, measured, NEIGHBOR_COUNT)
    assert_distinct_other_candidates(found, classes, measured)
    expected = find_reference_neighbors(means, classes[:500], measured)
    assert (found[:500, :, None] == expected[:, None]).any(axis=1).mean() > 0.97
    assert sum(pair_counts) < 0.2 * classes.size * measured.size


def test_classes_at_the_origin_of_a_large_catalog_get_distinct_neighbors():
    means, missing, measured = create_catalog(24000)
    means[missing] = means[measured[:3000]] = 0
    found = find_neighbors(means, missing, measured, NEIGHBOR_COUNT)
    assert_distinct_other_candidates(found, missing, measured)


def test_a_class_with_too_few_candidates_in_its_cells_gets_the_exact_neighbors(monkeypatch):
    means, missing, measured = create_catalog(400)
    monkeypatch.setattr(neighbors, "_MAX_EXACT_CLASS_COUNT", 0)
    monkeypatch.setattr(neighbors, "_MAX_EXACT_CANDIDATE_COUNT", 0)
    monkeypatch.setattr(neighbors, "_CELLS_PER_CLASS", 1)
    monkeypatch.setattr(neighbors, "_CELLS_PER_CANDIDATE", 1)
    monkeypatch.setattr(neighbors, "_CELL_COUNT_FACTOR", 6)
    _, is_complete = neighbors._search_cells(means, missing, measured, NEIGHBOR_COUNT)
    assert 0 < np.count_nonzero(is_complete) < missing.size
    found = find_neighbors(means, missing, measured, NEIGHBOR_COUNT)
    assert_distinct_other_candidates(found, missing, measured)
    expected = find_reference_neighbors(means, missing[~is_complete], measured)
    assert np.array_equal(found[~is_complete], expected)
