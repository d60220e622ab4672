import numpy as np
import pytest

from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.importance import ClassStatistics, FeatureMixer, MomentSketch, compute_probe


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
    np.testing.assert_equal(changed | {KEYS.feature_mean: 0}, arrays | {KEYS.feature_mean: 0})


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


def test_base_features_follow_a_member_that_reordered_its_units():
    generator = np.random.default_rng(0)
    base = generator.normal(size=(600, 40)).astype(np.float32)
    member = base + generator.normal(size=base.shape).astype(np.float32)
    for order in (np.arange(40), generator.permutation(40)):
        mixed = FeatureMixer(member[:, order], base).mix_features(member[:, order], base)
        np.testing.assert_allclose(mixed, (0.8 * base + 0.2 * member)[:, order], atol=1e-6)
