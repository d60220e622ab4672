"""Algorithm 2's classifier, on Gaussian features whose best classifier is known."""

from dataclasses import dataclass

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.importance import ClassStatistics, KroneckerFactors
from fedmerge.merge.api import OldBase
from tests.merge.averaging.support import create_linear_spec
from tests.merge.released.cases import merge_with_algorithm_2


@dataclass
class Problem:
    """Classes differ in 8 directions, and the noise is strongest in others. Member k stocks k, k + 4, ..."""

    class_count: int = 80
    feature_count: int = 48
    has_bias: bool = True

    def __post_init__(self):
        self.generator = np.random.default_rng(0)
        self.spec = create_linear_spec(
            (self.class_count, self.feature_count), self.has_bias, is_classifier=True
        )
        self.centers = np.full((self.class_count, self.feature_count), 3.0)
        self.centers[:, :8] += 2 * self.generator.normal(size=(self.class_count, 8))
        self.deviations = np.where(np.arange(self.feature_count) < 8, 0.6, 2.0)
        self.base = self.draw_classifier()

    def draw_classifier(self):
        tensors = {t.name: self.generator.normal(0, 0.1, t.shape) for t in self.spec.tensors}
        return {name: array.astype(np.float32) for name, array in tensors.items()}

    def draw_features(self, labels):
        noise = self.deviations * self.generator.normal(size=(len(labels), self.feature_count))
        return (self.centers[labels] + noise).astype(np.float32)

    def create_update(self, classes, base_version=1, transform=None, gain=0.5, count=12):
        labels = np.repeat(classes, count)
        features = self.draw_features(labels)
        features = features if transform is None else transform(features).astype(np.float32)
        factors = KroneckerFactors(self.feature_count, self.class_count)
        factors.inputs.add_rows(features)
        factors.output_gradients.add_rows(np.eye(self.class_count, dtype=np.float32)[labels])
        changes = self.draw_classifier()
        arrays = {f"weight/{name}": self.base[name] + changes[name] / 20 for name in changes}
        arrays |= factors.compute_arrays("layer") | {ACCURACY_GAIN_KEY: np.array(gain, np.float32)}
        arrays |= ClassStatistics(features, labels, self.class_count).compute_arrays()
        return Update(arrays, len(labels), base_version)

    def create_updates(self, **options):
        return [self.create_update(np.arange(k, self.class_count, 4), **options) for k in range(4)]

    def create_best_classifier(self):
        weight = (self.centers - 3) / self.deviations**2
        bias = -0.5 * (weight * (self.centers + 3)).sum(axis=1)
        return {"weight": weight.astype(np.float32), "bias": bias.astype(np.float32)}

    def score(self, tensors, classes=None):
        labels = np.repeat(np.arange(self.class_count) if classes is None else classes, 30)
        logits = self.draw_features(labels) @ tensors["weight"].T + tensors.get("bias", 0)
        return np.mean(logits.argmax(axis=1) == labels)


@pytest.mark.parametrize("has_bias", [True, False])
def test_untrained_classifiers_merge_to_nearly_the_best_one(has_bias):
    problem = Problem(has_bias=has_bias)
    merged = merge_with_algorithm_2(problem.spec, problem.create_updates(), base_model=problem.base).tensors
    assert problem.score(merged) > problem.score(problem.create_best_classifier()) - (
        0.04 if has_bias else 0.2
    )


def test_shrinkage_removes_much_of_the_noise_of_rare_classes(monkeypatch):
    problem = Problem(class_count=300, feature_count=64)
    updates = [problem.create_update(np.arange(300), count=2) for _ in range(3)]
    shrunk = merge_with_algorithm_2(problem.spec, updates, base_model=problem.base).tensors
    monkeypatch.setattr(
        "fedmerge.merge.released.algorithms_1_2.discriminant._shrink_means", lambda means, *_: means
    )
    unshrunk = merge_with_algorithm_2(problem.spec, updates, base_model=problem.base).tensors
    assert problem.score(shrunk) > problem.score(unshrunk) + 0.1


def test_a_very_wide_classifier_is_solved_in_the_span_of_its_class_means(monkeypatch):
    problem = Problem(class_count=12, feature_count=400)
    updates = problem.create_updates(count=100)
    monkeypatch.setattr("fedmerge.merge.released.algorithms_1_2.discriminant.choose_weight", lambda *_: 64.0)
    dense = merge_with_algorithm_2(problem.spec, updates, base_model=problem.base).tensors
    monkeypatch.setattr("fedmerge.merge.released.algorithms_1_2.discriminant._MAX_DENSE_SIZE", 100)
    wide = merge_with_algorithm_2(problem.spec, updates, base_model=problem.base).tensors
    assert problem.score(wide) > 0.9
    assert 0 < np.linalg.norm(wide["weight"] - dense["weight"]) < 0.01 * np.linalg.norm(dense["weight"])


def test_a_well_trained_classifier_keeps_its_weight_once_training_gains_little():
    problem = Problem()
    problem.base = best = problem.create_best_classifier()
    updates = [Update(update.arrays, 10**6, 1) for update in problem.create_updates(gain=0.02)]
    weight = merge_with_algorithm_2(problem.spec, updates, base_model=best).tensors["weight"]
    assert np.linalg.norm(weight - best["weight"]) < 0.03 * np.linalg.norm(best["weight"])


@pytest.mark.parametrize("kind", ["carried", "late"])
def test_classes_of_a_stale_input_follow_the_movement_of_the_features(kind):
    problem = Problem()
    exclusive, shared = np.arange(6), np.arange(6, 80)
    rotation = np.eye(problem.feature_count)
    rotation[:8, :8] = np.linalg.qr(np.eye(8) + 0.5 * problem.generator.normal(size=(8, 8))).Q
    stale = problem.create_update(np.arange(50), 0, lambda features: (features - 3) @ rotation + 2)
    updates = [problem.create_update(shared[k::3]) for k in range(3)]
    options = {"base_model": problem.base, "old_bases": {0: OldBase(1, problem.base)}}
    if kind == "carried":
        merged = merge_with_algorithm_2(problem.spec, updates, carried_updates=[stale], **options).tensors
    else:
        merged = merge_with_algorithm_2(problem.spec, [*updates, stale], **options).tensors
    assert problem.score(merged, exclusive) > 0.75
    assert problem.score(merged, shared) > 0.8


def test_a_stale_input_that_shares_no_class_is_merged_as_it_is():
    problem = Problem()
    *updates, carried = problem.create_updates()
    carried = Update(carried.arrays, carried.sample_count, 0)
    old_bases = {0: OldBase(1, problem.base)}
    result = merge_with_algorithm_2(
        problem.spec, updates, base_model=problem.base, carried_updates=[carried], old_bases=old_bases
    )
    assert problem.score(result.tensors, np.arange(3, 80, 4)) > 0.85


def test_the_result_depends_on_neither_the_thread_count_nor_the_input_order():
    problem = Problem(class_count=600, feature_count=300)
    updates = problem.create_updates(count=3)
    carried = [problem.create_update(np.arange(0, 600, 3), 0, count=3)]
    options = {
        "base_model": problem.base,
        "old_bases": {0: OldBase(1, problem.base)},
        "carried_updates": carried,
    }
    results = [
        merge_with_algorithm_2(problem.spec, updates[::step], thread_count=n, **options)
        for step, n in ((1, 1), (-1, 5))
    ]
    assert results[0].model_digest == results[1].model_digest


@pytest.mark.parametrize(
    ("key", "change", "code"),
    [
        (KEYS.classes, lambda array: array[::-1], "invalid_labels"),
        (KEYS.classes, lambda array: array + 4, "invalid_labels"),
        (KEYS.classes, lambda array: array - 1, "invalid_labels"),
        (KEYS.classes, lambda array: array[1:], "wrong_shape"),
        (KEYS.counts, np.negative, "negative_value"),
        (KEYS.feature_mean, None, "missing_tensor"),
        (ACCURACY_GAIN_KEY, lambda array: array * np.nan, "non_finite_value"),
    ],
)
def test_inconsistent_class_statistics_are_refused(key, change, code):
    problem = Problem()
    arrays = dict(problem.create_updates()[0].arrays)
    original = arrays.pop(key)
    with pytest.raises(InvalidInputError) as caught:
        Update(arrays | ({key: change(original)} if change else {}), 100, 1).validate(problem.spec)
    assert caught.value.code == code
