import numpy as np
import pytest

from fedmerge.formats.residual_codes import decode_residuals, encode_residuals
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.formats.update_schema import (
    FEATURE_MAP_KEYS,
    LOGIT_SCALES,
    MAX_FEATURE_COUNT,
    OVERCONFIDENCE_KEY,
)
from fedmerge.importance import ClassStatistics, MomentSketch, OverconfidenceCurve, compute_probe
from fedmerge.importance.feature_map import FeatureMap


def sketch_covariance(rows, rank=31, **converters):
    sketch = MomentSketch(rows.shape[1], is_centered=True, **converters)
    for batch in np.array_split(rows.astype(np.float32), 7):
        sketch.add_rows(batch)
    mean, basis, diagonal = sketch.compute_factor(rank)
    return mean, basis.T @ basis + np.diag(diagonal)


def test_probe_covariance_is_the_fisher_of_the_tempered_softmax():
    logits = np.array([3.0, 0.0, -2.0, 1.0])
    probabilities = np.exp(logits / 2) / np.exp(logits / 2).sum()
    probes = compute_probe(np.tile(logits + 1e4, (100_000, 1)), np.random.default_rng(0))
    expected = np.diag(probabilities) - np.outer(probabilities, probabilities)
    np.testing.assert_allclose(probes.T @ probes / len(probes), expected, atol=3e-3)


@pytest.mark.parametrize("dimension", [1, 20, 65, 300])
@pytest.mark.parametrize("scale", [1e-12, 1.0, 1e6])
def test_low_rank_covariance_is_recovered_beside_a_large_mean(dimension, scale):
    generator = np.random.default_rng(dimension)
    rows = scale * (generator.normal(size=(500, 12)) @ generator.normal(size=(12, dimension)) + 1000)
    mean, covariance = sketch_covariance(rows)
    expected = np.atleast_2d(np.cov(rows.T, bias=True))
    np.testing.assert_allclose(mean, rows.mean(axis=0), rtol=1e-6)
    np.testing.assert_allclose(covariance, expected, atol=1e-4 * expected.max())


def test_full_rank_covariance_keeps_its_diagonal_and_its_leading_directions():
    generator = np.random.default_rng(0)
    rows = (generator.normal(size=(2000, 300)) / np.arange(1, 301)) @ generator.normal(size=(300, 300))
    covariance, expected = sketch_covariance(rows)[1], np.cov(rows.T, bias=True)
    np.testing.assert_allclose(covariance.diagonal(), expected.diagonal(), rtol=1e-4)
    assert np.linalg.norm(covariance - expected) < 0.02 * np.linalg.norm(expected)


@pytest.mark.parametrize("row_count", [0, 1, 50])
def test_constant_rows_give_a_covariance_of_zero(row_count):
    assert not sketch_covariance(np.full((row_count, 100), 2.0))[1].any()


def test_rare_classes_leave_no_trace_if_there_are_too_few_samples_for_noise():
    features = np.random.default_rng(0).normal(size=(24, 6)).astype(np.float32)
    labels = np.array([0] * 20 + [2] * 4)
    arrays = ClassStatistics(features, labels, class_count=3).compute_arrays()
    assert (arrays[KEYS.classes].tolist(), arrays[KEYS.counts].tolist()) == ([0], [20])
    features[20:] += 100
    changed = ClassStatistics(features, labels, 3).compute_arrays()
    np.testing.assert_equal(changed, arrays)


@pytest.mark.parametrize("sample_count", [1, 2, 3, 4, 5])
def test_a_mean_tells_as_little_about_one_image_as_the_mean_of_five(sample_count):
    generator = np.random.default_rng(sample_count)
    labels = np.concatenate([np.arange(1, 401).repeat(sample_count), np.zeros(2000, int)])
    mixing = np.geomspace(1, 10, 24)[:, None] * np.linalg.qr(generator.normal(size=(24, 24))).Q
    deviations = generator.normal(size=(len(labels), 24))
    arrays = ClassStatistics((deviations @ mixing).astype(np.float32), labels, 500).compute_arrays()
    assert arrays[KEYS.classes].tolist() == [*range(401)]
    np.testing.assert_allclose(arrays[KEYS.counts][1:], sample_count**2 / 5)
    whitened = arrays[KEYS.means][1:].astype(np.float64) @ np.linalg.inv(mixing)
    first_images = deviations[: 400 * sample_count : sample_count]
    assert np.corrcoef(whitened.ravel(), first_images.ravel())[0, 1] ** 2 == pytest.approx(1 / 5, abs=0.03)


def test_a_fixed_noise_seed_repeats_the_noise_when_the_features_change_slightly():
    generator = np.random.default_rng(0)
    labels = np.array([1] + [0] * 500)
    features = generator.normal(size=(len(labels), 16)).astype(np.float32)
    changed = features + generator.normal(0, 0.01, features.shape).astype(np.float32)
    first, second, other = (
        ClassStatistics(rows, labels, 2).compute_arrays(seed)[KEYS.means][1].astype(np.float32)
        for rows, seed in ((features, 7), (changed, 7), (changed, 8))
    )
    assert np.linalg.norm(first - second) < 0.05 * np.linalg.norm(first - other)


def read_feature_map(arrays):
    base_units, *others = (arrays[key] for key in FEATURE_MAP_KEYS[:6])
    return FeatureMap(base_units, *(array.astype(np.float32) for array in others))


@pytest.mark.parametrize("is_reordered", [False, True])
def test_the_feature_map_recovers_a_scale_and_a_low_rank_change_in_any_unit_order(is_reordered):
    generator = np.random.default_rng(0)
    labels, size = np.arange(3000) % 10, 200
    base = 5 + generator.normal(size=(len(labels), size)).astype(np.float32)
    change = generator.normal(size=(size, 20)) @ generator.normal(size=(20, size)) / 100
    order = generator.permutation(size) if is_reordered else np.arange(size)
    exact = (0.5 * base + base @ change - 2)[:, order]
    member = (exact + generator.normal(0, 0.2, base.shape)).astype(np.float32)
    statistics = ClassStatistics(member[:500], labels[:500], 10, base[:500])
    statistics.add_samples(member[500:], labels[500:], base[500:])
    feature_map = read_feature_map(statistics.compute_arrays())
    np.testing.assert_array_equal(feature_map.base_units, order)
    assert np.sqrt(np.mean((feature_map.predict_features(base) - exact) ** 2)) < 0.06
    np.testing.assert_allclose(feature_map.residual_diagonal, 0.04, rtol=0.2)


def test_the_residual_of_a_single_image_is_as_noisy_as_its_mean():
    generator = np.random.default_rng(0)
    labels = np.concatenate([np.arange(1, 401), np.zeros(2000, int)])
    base, member = generator.normal(size=(2, len(labels), 24)).astype(np.float32)
    arrays = ClassStatistics(member, labels, 401, base).compute_arrays()
    residuals = decode_residuals(*(arrays[key] for key in FEATURE_MAP_KEYS[6:]), 24)
    assert np.corrcoef(residuals[1:].ravel(), member[:400].ravel())[0, 1] ** 2 == pytest.approx(0.2, abs=0.03)


@pytest.mark.parametrize("column_count", [1, 7, 64])
def test_residual_codes_are_within_half_a_step(column_count):
    residuals = np.random.default_rng(0).normal(size=(3, column_count)) * np.array([[0], [1e-9], [1e9]])
    decoded = decode_residuals(*encode_residuals(residuals.astype(np.float32)), column_count)
    assert (np.abs(decoded - residuals) <= np.abs(residuals).max(axis=1, keepdims=True) / 14).all()


def test_a_very_wide_classifier_gets_no_class_statistics():
    features = np.ones((200, MAX_FEATURE_COUNT + 1), np.float32)
    statistics = ClassStatistics(features, np.arange(200) % 10, 10, features)
    assert not statistics.count_missing_samples().any()
    assert statistics.compute_arrays() == {}


def test_overconfidence_is_zero_at_the_scale_that_calibrates_the_logits():
    generator = np.random.default_rng(0)
    logits = generator.normal(0, 2, (5000, 10)).astype(np.float32)
    curve = OverconfidenceCurve(10)
    curve.add_samples(4 * logits, (logits + generator.gumbel(size=logits.shape)).argmax(axis=1))
    values = curve.compute_arrays()[OVERCONFIDENCE_KEY]
    assert LOGIT_SCALES[np.abs(values).argmin()] == 0.25
    assert (np.diff(values) > 0).all()
