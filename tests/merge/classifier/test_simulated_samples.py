"""The searches of the simulated samples end early, and must give what all of their logits give."""

import numpy as np
import pytest

from fedmerge.merge.classifier import anchoring
from fedmerge.merge.classifier.gaussians import GaussianClasses, Whitening
from fedmerge.merge.classifier.subset import ClassSubset

CLASS_COUNT, FEATURE_COUNT, SAMPLE_COUNT = 900, 16, 300
ALL_CLASSES = np.arange(CLASS_COUNT)
ABSENT = ALL_CLASSES[::9]
MEASURED = np.setdiff1d(ALL_CLASSES, ABSENT)
LABELS = MEASURED[np.arange(SAMPLE_COUNT) * MEASURED.size // SAMPLE_COUNT]


@pytest.fixture(params=[0.5, 1.5], ids=["overlapping", "separated"])
def simulation(request, monkeypatch):
    """Return the samples, a head, and the logits (samples, classes) of that head."""
    monkeypatch.setattr(anchoring, "_FIRST_SEARCHED_CLASS_COUNT", 16)
    generator, identity = np.random.default_rng(0), np.eye(FEATURE_COUNT, dtype=np.float32)
    means = generator.normal(0, request.param, (CLASS_COUNT, FEATURE_COUNT)).astype(np.float32)
    center, subset = generator.random(FEATURE_COUNT, np.float32), ClassSubset.from_catalog(CLASS_COUNT)
    classes = GaussianClasses(
        Whitening(identity, identity), center, means, np.zeros(CLASS_COUNT), MEASURED, subset
    )
    head = means, -np.einsum("cd,cd->c", means, means / 2 + center, dtype=np.float64)
    samples = anchoring.SimulatedSamples(classes, SAMPLE_COUNT)
    return samples, head, samples.compute_logits(head, ALL_CLASSES)


def test_recognized_samples_are_those_whose_label_has_the_largest_logit(simulation):
    samples, head, logits = simulation
    recognized = samples.find_recognized(head, MEASURED)
    expected = np.flatnonzero(MEASURED[logits[:, MEASURED].argmax(axis=1)] == LABELS)
    assert 0 < expected.size < SAMPLE_COUNT
    np.testing.assert_array_equal(recognized, expected)
    expected = np.flatnonzero(logits.argmax(axis=1) == LABELS)
    np.testing.assert_array_equal(samples.find_recognized(head, ABSENT, recognized), expected)


@pytest.mark.parametrize("exact_count", [0, 5, 100])
def test_the_first_and_the_negative_gaps_are_exact(simulation, exact_count):
    samples, head, logits = simulation
    gaps = samples.compute_gaps(head, MEASURED, ABSENT, exact_count)
    expected = np.sort(logits[:, MEASURED].max(axis=1) - logits[:, ABSENT].max(axis=1))
    count = max(exact_count, np.count_nonzero(expected < 0))
    assert count and (gaps[count:] >= max(expected[count - 1], 0)).all()
    np.testing.assert_array_equal(gaps[:count], expected[:count])
