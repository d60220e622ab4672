"""The merge measures its backbone on reference inputs, where that helps."""

import numpy as np
import pytest
import torch

from fedmerge import Update, merge_updates
from fedmerge.client.blinding import blind_update
from fedmerge.formats import reference
from fedmerge.formats.update_schema import UNBLINDED_PREFIX
from fedmerge.merge import builder
from fedmerge.merge.classifier import layer
from fedmerge.merge.classifier.measurement import measure_move
from fedmerge.merge.reference import tasks as reference_tasks
from tests.merge.reference.support import TEST_INPUTS, WIDTH, score_model, train_member, train_round
from tests.properties.checks import MAX_CHANGED_PREDICTION_FRACTION, measure_permutation
from tests.properties.federation import Federation
from tests.properties.plan import draw_plan
from tests.properties.test_honest_federations import measure_noise_cost


def merge_round(trained, has_backbone=True, **options):
    spec = trained.spec if has_backbone else trained.spec.model_copy(update={"backbone": None})
    return merge_updates(spec, trained.updates, base_model=trained.base, **{"thread_count": 1} | options)


def test_first_version_from_independent_starts_beats_every_member():
    trained = train_round(has_base=False)
    best_accuracy = max(score_model(update.tensors).accuracy for update in trained.updates)
    assert score_model(merge_round(trained).tensors).accuracy > best_accuracy


@pytest.mark.parametrize("has_base", [False, True])
def test_measured_class_means_beat_predicted_ones(has_base):
    results = (merge_round(train_round(has_base), has_backbone) for has_backbone in (False, True))
    predicted, measured = (score_model(result.tensors).accuracy for result in results)
    assert 1 - measured < 0.95 * (1 - predicted)


def test_adapter_beside_a_frozen_first_layer_gives_the_reference_its_scale():
    """The members' inputs have the deviation 0.06. With a standard normal reference, version 2 has 33%."""
    federation = Federation(draw_plan(60121))
    for _ in range(2):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    assert federation.compute_accuracy(federation.models[2]) > 0.75


def test_diagonal_updates_give_the_reference_the_mean_and_the_scale_of_their_inputs():
    """Those are 128 and 50. With a standard normal reference, version 1 has 68%, and the plain mean 84%."""
    federation = Federation(draw_plan(60183))
    assert (
        federation.compute_accuracy(federation.merge_updates(federation.train_members()).result.tensors)
        > 0.85
    )


def test_class_means_stay_in_the_base_features_if_the_backbone_is_withheld():
    """Two of three members train the backbone. With their feature maps, version 3 has 17%."""
    federation = Federation(draw_plan(70082))
    for _ in range(3):
        federation.publish_round(federation.merge_updates(federation.train_members()))
    assert federation.compute_accuracy(federation.models[3]) > 0.75


def test_reordered_frozen_first_layer_does_not_count_as_trained():
    federation = Federation(draw_plan(70010))
    assert measure_permutation(federation, federation.train_members(), 3) <= MAX_CHANGED_PREDICTION_FRACTION


def test_class_means_follow_the_blinding_noise():
    """Without a normalisation, the noise shifts the features by more than the classes differ."""
    federation = Federation(draw_plan(60018))
    spec, updates = federation.spec, federation.train_members()
    variances = {tensor.name: 1.5 for tensor in spec.tensors}
    blinded = {i: blind_update(spec, u, federation.models[0], variances, 0) for i, u in updates.items()}
    accuracy, expected = (
        federation.compute_accuracy(federation.merge_updates(inputs).result.tensors)
        for inputs in (blinded, updates)
    )
    assert accuracy > expected - 0.1


def test_second_version_is_calibrated():
    trained = train_round(has_base=False)
    base = merge_round(trained).tensors
    updates = [train_member(index, base, base_version=1) for index in range(4)]
    result = merge_updates(trained.spec, updates, base_model=base, thread_count=1)
    assert abs(score_model(result.tensors).overconfidence) < 0.05


@pytest.mark.parametrize("has_base", [False, True])
def test_measurement_changes_only_the_classifier(has_base, monkeypatch):
    monkeypatch.setattr(builder, "create_backbone_fit", lambda *_: None)  # It also needs the spec's backbone.
    trained = train_round(has_base)
    predicted, measured = (merge_round(trained, has_backbone).tensors for has_backbone in (False, True))
    changed_names = {name for name in measured if not np.array_equal(measured[name], predicted[name])}
    assert changed_names == {*trained.spec.class_tensor_names}


def test_measurement_changes_only_the_classifier_of_a_fitted_backbone(monkeypatch):
    trained = train_round(has_base=False)
    measured = merge_round(trained).tensors
    monkeypatch.setattr(builder, "_build_reference_tasks", lambda *_: [])
    predicted = merge_round(trained).tensors
    changed_names = {name for name in measured if not np.array_equal(measured[name], predicted[name])}
    assert changed_names == {*trained.spec.class_tensor_names}


def test_reference_that_does_not_predict_the_members_means_is_ignored():
    trained, samples = train_round(has_base=True), 100 * TEST_INPUTS[:300].numpy() - 20_000
    result = merge_round(trained, reference_inputs={"inputs": samples})
    assert result.model_digest == merge_round(trained, has_backbone=False).model_digest


UNIFORM_FILES = {
    "constant": torch.zeros(4, WIDTH),
    "distant": -3000 * torch.linspace(0.99, 1, 4 * WIDTH).reshape(4, WIDTH),
    "overflowing": 3e38 * torch.linspace(0.99, 1, 4 * WIDTH).reshape(4, WIDTH),
    "one sample": TEST_INPUTS[:1],
    "copies": TEST_INPUTS[:8].repeat(40, 1),
    "near copies": TEST_INPUTS[0] + TEST_INPUTS[:300] / 20,
}


@pytest.mark.parametrize("has_base", [False, True])
@pytest.mark.parametrize("name", UNIFORM_FILES)
def test_default_inputs_replace_a_file_with_few_distinct_samples(name, has_base):
    trained = train_round(has_base)
    result = merge_round(trained, reference_inputs={"inputs": UNIFORM_FILES[name].numpy()})
    assert result.model_digest == merge_round(trained).model_digest


@pytest.mark.parametrize("has_base", [False, True])
def test_file_with_distinct_samples_is_used(has_base):
    trained = train_round(has_base)
    result = merge_round(trained, reference_inputs={"inputs": TEST_INPUTS[:100].numpy()})
    assert result.model_digest not in [merge_round(trained, flag).model_digest for flag in (False, True)]


@pytest.mark.parametrize(("sample_count", "is_used"), [(8, False), (100, True)])
def test_members_features_on_a_small_file_are_not_regressed(sample_count, is_used, monkeypatch):
    monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    monkeypatch.setattr(reference_tasks, "pool_scores", lambda scores: 1.0)
    fitted_counts, trained = [], train_round(has_base=True)
    monkeypatch.setattr(layer, "measure_move", lambda *a: fitted_counts.append(len(a[1])) or measure_move(*a))
    options = {"reference_inputs": {"inputs": TEST_INPUTS[:sample_count].numpy()}}
    updates = [train_member(index, trained.base, spec=trained.spec, **options) for index in range(3)]
    merge_updates(trained.spec, updates, base_model=trained.base, thread_count=1, **options)
    assert bool(fitted_counts) == is_used


def test_unblinded_tensors_change_only_the_classifier():
    trained = train_round(has_base=True)
    variances = {tensor.name: 1.5 for tensor in trained.spec.tensors}
    blinded = [blind_update(trained.spec, update, trained.base, variances, 0) for update in trained.updates]
    stripped = [
        Update(
            {k: a for k, a in item.arrays.items() if not k.startswith(UNBLINDED_PREFIX)}, item.sample_count
        )
        for item in blinded
    ]
    first, second = (merge_updates(trained.spec, u, base_model=trained.base) for u in (blinded, stripped))
    changed_names = {n for n, array in first.tensors.items() if not np.array_equal(array, second.tensors[n])}
    assert changed_names == {*trained.spec.class_tensor_names}


@pytest.mark.parametrize("seed", [60055, 60139, 60226])
def test_blinded_first_round_keeps_its_accuracy_if_the_base_features_are_poor(seed):
    assert measure_noise_cost(draw_plan(seed), 0) <= 0.1
