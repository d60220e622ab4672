"""Classes of the catalog that no member has ever stocked."""

import numpy as np
import pytest

from tests.merge.classifier.support import GaussianFederation, compute_logits


@pytest.mark.parametrize("stocked_count", [3, 4])
@pytest.mark.parametrize("base_scale", [0, 1])
def test_unstocked_classes_take_no_samples_from_the_stocked_ones(stocked_count, base_scale):
    federation, stocked = GaussianFederation(class_count=12), np.arange(stocked_count)
    federation.base["weight"][stocked_count:] *= base_scale
    for _ in range(3):
        federation.base = federation.merge_updates(
            [federation.create_update(stocked) for _ in range(4)]
        ).tensors
        logits = compute_logits(federation.base, federation.draw_samples(np.repeat(stocked, 1000)))
        assert np.mean(logits.argmax(axis=1) >= stocked_count) < 0.02


@pytest.mark.parametrize("old_count", [0, 1, 2, 5, 20])
def test_round_of_mostly_new_classes_learns_them_and_keeps_the_others(old_count):
    federation = GaussianFederation()
    for classes in (np.arange(160), np.arange(160), np.arange(160 - old_count, 200)):
        federation.run_round(classes, change=0.2)
    assert federation.compute_accuracy(federation.base, np.arange(140)) > 0.7
    assert federation.compute_accuracy(federation.base, np.arange(160, 200)) > 0.7


def test_round_of_only_four_new_classes_keeps_the_others():
    federation = GaussianFederation()
    for classes, step in ((np.arange(196), 1), (np.arange(196), 1), (np.arange(196, 200), 1 / 8)):
        federation.run_round(classes, change=0.2, step=step)
    assert federation.compute_accuracy(federation.base, np.arange(196)) > 0.85
    assert federation.compute_accuracy(federation.base, np.arange(196, 200)) > 0.6


@pytest.mark.parametrize("trained_count", [190, 200])
def test_distant_classes_do_not_make_the_others_count_as_new(trained_count):
    federation = GaussianFederation()
    federation.centers[190:, 0] += 300
    for classes in (None, None, np.flatnonzero(np.arange(trained_count) % 5)):
        federation.run_round(classes, change=0.2)
    assert federation.compute_accuracy(federation.base, np.arange(0, 190, 5)) > 0.85


def test_distant_classes_in_many_directions_keep_the_others_accurate():
    federation = GaussianFederation()
    federation.centers[180:, :16] += federation.generator.normal(0, 75, (20, 16))
    for _ in range(2):
        federation.run_round(change=0.2)
    assert federation.compute_accuracy_gap(federation.base) < 0.1
