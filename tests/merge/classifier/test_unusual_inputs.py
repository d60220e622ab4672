"""Frozen, degenerate and invalid inputs of algorithm 3's classifier."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, merge_updates
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import FEATURE_MAP_KEYS, OVERCONFIDENCE_KEY
from fedmerge.merge.classifier.neighbors import find_neighbors
from fedmerge.merge.kernels.averaging import add_scaled_rows
from tests.merge.classifier.support import GaussianFederation, change_arrays
from tests.support.federations import SMALL_SPEC, create_random_update


@pytest.mark.parametrize("name", ["weight", "bias"])
def test_a_frozen_tensor_is_published_bit_for_bit(name):
    federation = GaussianFederation()
    frozen = {f"weight/{name}": federation.base[name]}
    result = federation.merge_updates([change_arrays(u, frozen.get) for u in federation.create_updates()])
    np.testing.assert_array_equal(result.tensors[name], federation.base[name])
    if name == "bias":
        assert federation.compute_accuracy_gap(result.tensors) < 0.06


@pytest.mark.parametrize("scale", [1e-9, 1e6])
def test_the_scale_of_the_features_does_not_matter(scale):
    federation = GaussianFederation()
    expected = federation.compute_accuracy(federation.create_best_classifier())
    federation.backbone *= scale
    for _ in range(2):
        federation.run_round()
        assert federation.compute_accuracy(federation.base) > expected - 0.02


@pytest.mark.parametrize("field", ["centers", "deviations", "backbone"])
def test_equal_classes_and_constant_features_give_a_finite_classifier(field):
    federation = GaussianFederation(8, 20)
    getattr(federation, field)[...] = 0
    for _ in range(2):
        federation.run_round(np.arange(7))
    assert all(np.abs(array).max() < 1e4 for array in federation.base.values())
    if field == "deviations":
        assert federation.compute_accuracy(federation.base, np.arange(7)) == 1


def test_a_base_of_zeros_gets_a_classifier():
    federation = GaussianFederation()
    updates = federation.create_updates(np.arange(150))
    federation.base = {name: np.zeros_like(array) for name, array in federation.base.items()}
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors, np.arange(150)) < 0.02


@pytest.mark.parametrize("class_count", [1, 2, 6])
def test_statistics_of_very_few_classes_preserve_the_others(class_count):
    federation = GaussianFederation()
    federation.run_round()
    updates = [federation.create_update(np.arange(class_count), count=400) for _ in range(3)]
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors) < 0.05


@pytest.mark.parametrize(
    ("key", "change", "code"),
    [
        (FEATURE_MAP_KEYS.base_units, lambda array: array + 1, "invalid_file"),
        (FEATURE_MAP_KEYS.base_units, np.zeros_like, "invalid_file"),
        (FEATURE_MAP_KEYS.input_basis, lambda array: array[1:], "wrong_shape"),
        (FEATURE_MAP_KEYS.residual_codes, lambda array: array[1:], "wrong_shape"),
        (FEATURE_MAP_KEYS.residual_diagonal, lambda array: array - 1, "negative_value"),
        (FEATURE_MAP_KEYS.offset, lambda array: None, "missing_tensor"),
        (OVERCONFIDENCE_KEY, lambda array: array * np.nan, "non_finite_value"),
    ],
)
def test_an_inconsistent_feature_map_is_refused(key, change, code):
    federation = GaussianFederation(8, 20)
    update = federation.create_update(federation.classes)
    with pytest.raises(InvalidInputError, match=key) as caught:
        change_arrays(update, {key: change(update.arrays[key])}.get).validate(federation.spec)
    assert caught.value.code == code


def test_the_result_depends_on_neither_the_thread_count_nor_the_input_order():
    federation = GaussianFederation(2400, 400)
    updates = federation.create_updates(np.arange(2000), backbone=federation.draw_backbone(0.3), count=2)
    first, second = (federation.merge_updates(updates[::s], thread_count=n) for s, n in ((1, 1), (-1, 5)))
    assert first.model_digest == second.model_digest
    assert first.refitted_classifier.digest == second.refitted_classifier.digest


def test_adding_scaled_rows_equals_the_plain_reference():
    generator = np.random.default_rng(0)
    source, expected = generator.random((2, 9, 37), np.float32)
    source_rows, target_rows = generator.integers(9, size=(2, 20))
    scales, actual = generator.random(20, np.float32), expected.copy()
    add_scaled_rows(source, scales, actual, target_rows, source_rows)
    np.add.at(expected, target_rows, scales[:, None] * source[source_rows])
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("candidate_count", [2, 200])
def test_the_neighbor_search_equals_the_plain_reference(candidate_count):
    means = np.random.default_rng(0).random((600, 5), np.float32)
    classes, candidates = np.arange(0, 600, 2), 3 * np.arange(candidate_count)
    expected = np.square(means[classes, None] - means[candidates]).sum(axis=2)
    expected[classes[:, None] == candidates] = np.inf
    order = expected.argsort()[:, : min(3, candidate_count - 1)]
    np.testing.assert_array_equal(find_neighbors(means, classes, candidates, 3), candidates[order])


def test_members_that_share_no_class_get_a_classifier():
    federation = GaussianFederation()
    updates = [federation.create_update(federation.classes[k::3], count=64) for k in range(3)]
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors) < 0.02


def test_an_update_with_6000_of_20000_classes_is_at_most_a_quarter_larger_than_the_model():
    federation = GaussianFederation(20_000, 64)
    update = federation.create_update(np.arange(6000), count=2)
    update_bytes, model_bytes = (
        sum(a.nbytes for a in item.values()) for item in (update.arrays, federation.base)
    )
    assert update_bytes < 1.25 * model_bytes


def test_output_factors_in_bfloat16_merge_like_the_same_values_in_float32():
    def merge_with_dtype(dtype):
        def convert_array(key, array):
            is_factor = key.startswith(f"kronecker/{SMALL_SPEC.classifier}/output")
            return array.astype(NUMPY_DTYPES["BF16"]).astype(NUMPY_DTYPES[dtype]) if is_factor else array

        updates = [create_random_update(seed=seed, importance="kronecker") for seed in range(3)]
        return merge_updates(SMALL_SPEC, [change_arrays(update, convert_array) for update in updates])

    assert merge_with_dtype("BF16").model_digest == merge_with_dtype("F32").model_digest
