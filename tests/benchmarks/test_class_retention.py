"""A class that one member stocks, in a small network whose features change fast."""

import numpy as np

from benchmarks.class_retention import create_one_holder_federation


def test_the_second_version_recognises_classes_with_one_holder_almost_like_the_others():
    gaps = []
    for seed in range(4):
        _, metrics = map(create_one_holder_federation(seed).execute_round, range(2))
        gaps.append(metrics["accuracy"] - metrics["exclusive_accuracy"])
    assert np.mean(gaps) < 0.15
