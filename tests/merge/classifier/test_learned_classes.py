"""The record of the classes that a version has not learned, and bases without such a record."""

import numpy as np
import pytest

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.classifier import blocks
from fedmerge.merge.classifier.learned_classes import find_placeholders
from fedmerge.merge.graph import MergePlan
from tests.merge.classifier.support import GaussianFederation, compute_logits


def list_unlearned_classes(federation):
    plan = MergePlan(federation.spec, None, (), True, 5)
    return np.flatnonzero(find_placeholders(plan, federation.classes, federation.base["weight"])).tolist()


def create_cosine_federation():
    federation = GaussianFederation(has_bias=False)
    head = {"weight": "weight", "normalizes_rows": True}
    federation.spec = ModelSpec.model_validate(federation.spec.model_dump() | {"head": head})
    return federation


@pytest.mark.parametrize("create_federation", [GaussianFederation, create_cosine_federation])
def test_a_version_records_the_classes_that_no_round_has_described(create_federation):
    federation = create_federation()
    for classes, learned_count in ((range(120), 120), (range(20), 120), (range(100, 160), 160)):
        federation.run_round(np.array(classes))
        assert list_unlearned_classes(federation) == list(range(learned_count, 200))
        logits = compute_logits(
            federation.base, federation.draw_samples(np.repeat(np.arange(learned_count), 10))
        )
        assert logits.argmax(axis=1).max() < learned_count
    federation.base = {
        name: a.astype(NUMPY_DTYPES["BF16"]).astype(np.float32) for name, a in federation.base.items()
    }
    assert list_unlearned_classes(federation) == list(range(160, 200))


def test_a_version_of_algorithm_4_keeps_its_classes_and_gets_the_record():
    federation, learned = GaussianFederation(), np.arange(160)
    federation.base = federation.merge_updates(
        federation.create_updates(learned), algorithm_version=4
    ).tensors
    accuracy = federation.compute_accuracy(federation.base, learned)
    federation.run_round(np.arange(8))
    assert list_unlearned_classes(federation) == list(range(160, 200))
    assert federation.compute_accuracy(federation.base, learned) > accuracy - 0.03


@pytest.mark.parametrize("is_trained", [False, True])
def test_an_initial_model_keeps_its_rows_only_if_it_is_trained(is_trained):
    federation = GaussianFederation()
    if is_trained:
        federation.base = {k: v.astype(np.float32) for k, v in federation.create_best_classifier().items()}
    updates = federation.create_updates(np.arange(8), base_version=0)
    federation.base = federation.merge_updates(updates).tensors
    assert list_unlearned_classes(federation) == ([] if is_trained else list(range(8, 200)))
    assert federation.compute_accuracy_gap(federation.base, None if is_trained else np.arange(8)) < 0.03


@pytest.mark.parametrize(
    "sampled", [slice(0, None, 19), slice(0, None, 5), slice(-8, None)], ids=["5%", "20%", "new"]
)
def test_a_sharded_classifier_keeps_the_classes_without_samples(monkeypatch, sampled):
    """The rivals of a new class lie in other blocks."""
    monkeypatch.setattr(blocks, "MAX_UNSHARDED_CLASS_COUNT", 0)
    monkeypatch.setattr(blocks, "MAX_BLOCK_CLASS_COUNT", 150)
    federation = GaussianFederation(1200)
    federation.centers = federation.generator.permutation(federation.centers)
    learned, sampled = federation.classes[:-8], federation.classes[sampled]
    federation.run_round(learned)
    absent = np.setdiff1d(learned, sampled)
    accuracy, result = (
        federation.compute_accuracy(federation.base, absent),
        federation.merge_updates(federation.create_updates(sampled)),
    )
    for tensors in (result.tensors, result.refitted_classifier):
        assert federation.compute_accuracy(tensors, absent) > accuracy - 0.03
        assert federation.compute_accuracy(tensors, sampled) > 0.65
