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
