"""Rounds whose samples belong only to classes that the base has not learned."""

import numpy as np
import pytest

from tests.merge.classifier.support import GaussianFederation


def measure_new_classes(federation, new_classes):
    """Return each old class's loss of accuracy, and the accuracy of ``new_classes``."""
    old_classes = np.setdiff1d(federation.classes, new_classes)

    def measure_old_classes():
        return np.array([federation.compute_accuracy(federation.base, [label]) for label in old_classes])

    for _ in range(2):
        federation.run_round(old_classes)
    before = measure_old_classes()
    updates = [federation.create_update(new_classes) for _ in range(4)]
    federation.base = federation.merge_updates(updates).tensors
    return before - measure_old_classes(), federation.compute_accuracy(federation.base, new_classes)


def test_new_classes_among_overlapping_classes_cost_the_others_at_most_five_points():
    federation = GaussianFederation(class_count=40)
    brands = federation.centers[federation.classes // 20 * 20]
    federation.centers = brands + 0.08 * (federation.centers - 3)
    losses, accuracy = measure_new_classes(federation, np.array([0, 20]))
    assert losses.mean() <= 0.05
    assert accuracy > 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No sample shows the old class's mean.")
def test_new_class_takes_at_most_half_of_the_accuracy_of_a_nearly_identical_class():
    federation = GaussianFederation(class_count=40)
    federation.centers[[0, 20]] = federation.centers[[1, 21]] + 0.1
    losses = measure_new_classes(federation, np.array([0, 20]))[0]
    assert losses.max() <= 0.5
