"""Version 1 of a deep network of depthwise separable convolutions."""

import numpy as np
import pytest
import torch

from fedmerge import merge_updates
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.support import separable_networks as networks


def check_first_version(model, updates, **options):
    spec = derive_spec(model, networks.draw_samples([0], 4, 0)[0])
    accuracy = networks.compute_accuracy(
        model, merge_updates(spec, updates, thread_count=1, **options).tensors
    )
    median_accuracy = np.median([networks.compute_accuracy(model, update.tensors) for update in updates])
    check_promise(accuracy > median_accuracy, f"{accuracy=:.2f}, {median_accuracy=:.2f}")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The members' features diverge.")
def test_first_version_from_an_untrained_initial_model_beats_the_median_member():
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = networks.create_network(block_count=12)
    base = copy_model_arrays(model)
    check_first_version(model, networks.train_members(model, base, 60, 0.01), base_model=base)


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="No input describes the merged features."
)
def test_first_version_of_a_fine_tuned_network_without_a_base_beats_the_median_member():
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = networks.create_network(block_count=14)
    networks.train_network(model, range(networks.CLASS_COUNT), 9, 100, 0.005)
    check_first_version(
        model, networks.train_members(model, copy_model_arrays(model), 40, 0.02, has_base=False)
    )
