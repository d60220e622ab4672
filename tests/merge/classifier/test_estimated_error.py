"""The classifier's term of J, on models that have lost the classes without samples."""

from functools import partial

import numpy as np
import pytest
import torch

from benchmarks.class_coverage import CLASS_COUNT, CoverageFederation
from fedmerge import merge_updates
from fedmerge.merge.classifier import component
from tests.merge.classifier.support import GaussianFederation

CLASSES = torch.arange(CLASS_COUNT)


@pytest.mark.parametrize(
    ("task", "head", "learned", "sampled", "is_pretrained"),
    [
        ("frozen", "linear", CLASSES[2:], CLASSES[:2], False),
        ("spectrum", "cosine", CLASSES[2:], CLASSES[:2], True),
        ("trained", "linear", CLASSES[2:], CLASSES[:2], True),
        ("frozen", "cosine", CLASSES[2:], CLASSES[:2], True),
        ("frozen", "linear", CLASSES, CLASSES[:4], True),
    ],
    ids=["new", "low-rank", "initial-model", "initial-cosine", "4-of-40"],
)
def test_class_collapse_of_algorithm_4_loses_to_the_plain_mean(task, head, learned, sampled, is_pretrained):
    torch.set_num_threads(1)
    federation = CoverageFederation(task, head, seed=0, algorithm_version=4)
    if is_pretrained:
        federation.pretrain_model(learned)
    for _ in range(0 if is_pretrained else 3):
        federation.run_round(learned)
    start, updates = federation.start, federation.create_updates(sampled)
    merge = partial(merge_updates, start.spec, updates, base_model=start.model, thread_count=1)
    collapsed = merge(algorithm_version=4).tensors
    result = merge(scored_models=[collapsed])
    base, old, new = (federation.measure_classes(m).mean() for m in (start.model, collapsed, result.tensors))
    assert old < base - 30 and new > base - 10
    assert result.objective <= result.mean_objective < result.model_objectives[0]


def test_guard_refuses_a_discriminant_that_erases_the_classes_without_samples(monkeypatch):
    federation, merge_classifier = GaussianFederation(), component.merge_classifier
    federation.run_round()
    sampled, absent = np.split(federation.classes, [20])

    def erase_absent_classes(*arguments):
        tensors, *others = merge_classifier(*arguments)
        tensors["bias"][absent] -= 1000
        return tensors, *others

    monkeypatch.setattr(component, "merge_classifier", erase_absent_classes)
    tensors = federation.merge_updates(federation.create_updates(sampled)).tensors
    base_accuracy = federation.compute_accuracy(federation.base, absent)
    assert federation.compute_accuracy(tensors, absent) > base_accuracy - 0.05 > 0.3


def test_term_is_the_error_above_the_plain_mean_and_the_tolerance():
    """The inputs' rows are their base's, with 1% of noise."""
    federation = GaussianFederation()
    federation.run_round()
    base, generator = federation.base, np.random.default_rng(0)
    noise = generator.normal(0, base["weight"].std(), base["weight"].shape).astype(np.float32)
    models = [{**base, "weight": base["weight"] + np.float32(scale) * noise} for scale in (0, 0.2, 0.4, 4)]
    result = federation.merge_updates(federation.create_updates(), scored_models=models)
    losses = federation.compute_accuracy(base) - np.array(list(map(federation.compute_accuracy, models)))
    assert np.array(result.model_objectives) / 4 == pytest.approx(
        (losses - 0.1).clip(min=0), rel=0.25, abs=0.02
    )
    assert result.objective == result.mean_objective == result.model_objectives[0] == 0


def test_margins_of_the_hidden_layers_do_not_hide_a_faulty_classifier():
    torch.set_num_threads(1)
    federation = CoverageFederation("trained", "linear", seed=0)
    federation.run_round(CLASSES)
    start, updates = federation.start, federation.create_updates(CLASSES)
    merge = partial(merge_updates, start.spec, updates, base_model=start.model, thread_count=1)
    tensors, name = merge().tensors, start.spec.classifier_head.weight
    result = merge(scored_models=[{**tensors, name: -tensors[name]}])
    assert result.objective < result.mean_objective < result.model_objectives[0] - result.objective
