"""The decision on the reference inputs in a merge without a base, whose members fine-tuned one model."""

from dataclasses import replace
from functools import cache
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import torch

from fedmerge import merge_updates
from fedmerge.merge.algorithms import ALGORITHMS, NEWEST_ALGORITHM_VERSION
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays
from tests.support import separable_networks as networks

UNRELATED_INPUTS = {"inputs": np.random.default_rng(0).uniform(0, 255, (512, 3, 8, 8)).astype(np.float32)}


@cache
def train_round():
    torch.set_num_threads(1)
    torch.manual_seed(1)
    model = networks.create_network(block_count=8)
    images, _ = networks.train_network(model, range(networks.CLASS_COUNT), 9, 150, 0.005)
    spec = derive_spec(model, images[:4])
    updates = networks.train_members(model, copy_model_arrays(model), 40, 0.003, has_base=False, seed=1)
    return SimpleNamespace(model=model, spec=spec, updates=updates)


def merge_round(reference_inputs, **parameters):
    algorithm, members = ALGORITHMS[NEWEST_ALGORITHM_VERSION], train_round()
    rules = replace(algorithm.rules, reference_parameters=ReferenceParameters(**parameters))
    with patch.dict(ALGORITHMS, {NEWEST_ALGORITHM_VERSION: replace(algorithm, rules=rules)}):
        result = merge_updates(
            members.spec, members.updates, thread_count=1, reference_inputs=reference_inputs
        )
    return result.tensors


def test_reference_that_does_not_map_the_shared_classes_is_rejected():
    model, updates = train_round().model, train_round().updates
    accuracies = [networks.compute_accuracy(model, update.tensors) for update in updates]
    assert networks.compute_accuracy(model, merge_round(UNRELATED_INPUTS)) > max(accuracies)
    untested = merge_round(UNRELATED_INPUTS, min_fine_tuned_cosine=np.inf)
    assert networks.compute_accuracy(model, untested) < min(accuracies)


def test_reference_of_the_members_distribution_is_accepted():
    inputs = {"inputs": networks.draw_samples(range(networks.CLASS_COUNT), 512, 10)[0].numpy()}
    np.testing.assert_equal(
        dict(merge_round(inputs)), dict(merge_round(inputs, min_fine_tuned_cosine=np.inf))
    )
