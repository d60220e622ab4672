"""Which classes of a version become placeholders."""

import numpy as np
import pytest

from tests.merge.classifier.support import GaussianFederation, change_arrays


def run_round_without_central_classes():
    """Return the federation, those classes, and their accuracy before the round."""
    federation = GaussianFederation()
    federation.centers[-4:] = federation.centers[:-4].mean(axis=0)
    federation.centers[-4:, :4] += 0.3 * np.eye(4)
    federation.run_round()
    central = federation.classes[-4:]
    accuracy = federation.compute_accuracy(federation.base, central)
    federation.run_round(federation.classes[:-4])
    return federation, central, accuracy


def test_absent_classes_at_the_center_of_the_features_keep_their_rows():
    federation, central, _ = run_round_without_central_classes()
    assert federation.base["weight"][central].any(axis=1).all()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The classes with samples take their predictions."
)
def test_absent_look_alikes_at_the_center_of_the_features_keep_their_accuracy():
    federation, central, accuracy = run_round_without_central_classes()
    assert federation.compute_accuracy(federation.base, central) > accuracy - 0.05


def test_unlearned_class_with_a_high_frozen_bias_takes_no_predictions():
    federation = GaussianFederation()
    federation.base["bias"][-1] = 100
    stocked, bias = federation.classes[:-1], federation.base["bias"]
    updates = [
        change_arrays(update, lambda key, array: bias if key == "weight/bias" else array)
        for update in federation.create_updates(stocked)
    ]
    assert federation.compute_accuracy_gap(federation.merge_updates(updates).tensors, stocked) < 0.2
