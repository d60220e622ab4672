"""The memory of a member's statistics does not grow with samples x classes, or with unstocked classes."""

import tracemalloc

import numpy as np
import psutil

from fedmerge.importance import OverconfidenceCurve, compute_probe
from fedmerge.importance.class_moments import ClassMoments

SHAPE = (100, 40_000)


def measure_peak_bytes(function, *arguments):
    tracemalloc.start()
    try:
        return function(*arguments), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_probe_of_a_batch_is_that_of_each_sample_and_has_small_temporary_arrays():
    logits, generator = np.random.default_rng(0).standard_normal(SHAPE, np.float32), np.random.default_rng(1)
    probe, peak_bytes = measure_peak_bytes(compute_probe, logits, np.random.default_rng(1))
    np.testing.assert_array_equal(probe, [compute_probe(row[None], generator)[0] for row in logits])
    assert peak_bytes < 1.5 * probe.nbytes


def test_curve_of_a_batch_is_that_of_each_sample_and_has_small_temporary_arrays():
    logits = np.random.default_rng(0).standard_normal(SHAPE, np.float32)
    labels = np.where(np.arange(len(logits)) % 2, logits.argmax(axis=1), 0)
    curve, expected = OverconfidenceCurve(SHAPE[1]), OverconfidenceCurve(SHAPE[1])
    assert measure_peak_bytes(curve.add_samples, logits, labels)[1] < logits.nbytes / 2
    for row, label in zip(logits, labels, strict=True):
        expected.add_samples(row[None], label[None])
    np.testing.assert_equal(curve.compute_arrays(), expected.compute_arrays())


def test_sums_of_scattered_classes_take_only_their_own_memory():
    class_count, width, classes = 200_000, 256, np.arange(0, 200_000, 16)
    rows, process = np.repeat(classes[:, None], width, axis=1).astype(np.float32), psutil.Process()
    initial_bytes = process.memory_info().rss
    moments = ClassMoments(class_count, np.zeros(width, np.float32), 1)
    for indices in np.array_split(np.random.default_rng(0).permutation(2 * len(rows)) % len(rows), 100):
        moments.add_samples(rows[indices], classes[indices])
    assert process.memory_info().rss - initial_bytes < 3 * rows.nbytes
    np.testing.assert_array_equal(moments.get_sums(classes), 2 * rows)
    assert not moments.get_sums(classes + 1).any()
