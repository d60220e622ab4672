"""A member holds no needless copy of its model."""

import gc
import tracemalloc
from contextlib import contextmanager

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge.formats.model_file import ModelArrays
from fedmerge.member.drift import DriftState
from fedmerge.torch import derive_spec, save_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import get_state_tensors, load_substitutes

WIDTH = 613
INPUTS, LABELS = torch.ones(4, WIDTH), torch.arange(4)


def create_model():
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 4))


@contextmanager
def assert_no_weight_is_copied():
    """``tracemalloc`` records the allocations of NumPy, through which a file's arrays reach torch."""
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < 4 * WIDTH**2
    finally:
        tracemalloc.stop()


def test_derive_spec_frees_its_float64_copy_without_a_garbage_collection():
    gc.disable()
    try:
        assert derive_spec(create_model(), INPUTS).groups
        tensors = [item for item in gc.get_objects() if type(item) is torch.Tensor]
        assert not any(item.dtype == torch.float64 and item.shape == (WIDTH, WIDTH) for item in tensors)
    finally:
        gc.enable()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_round_applies_the_version_and_the_correction_from_their_files(tmp_path, is_deleted):
    model = create_model()
    save_model(create_model(), tmp_path / "model")
    start = StartingPoint(derive_spec(model, INPUTS), 1, ModelArrays.load(tmp_path / "model"))
    corrections = ModelArrays({name: np.ones_like(array) for name, array in start.model.items()})
    DriftState(corrections, dict.fromkeys(corrections, 0.5)).save(tmp_path / "drift")
    trainer = RoundTrainer(model, [(INPUTS, LABELS)], LABELS.bincount().numpy)
    trainer.state = DriftState.load(tmp_path / "drift")
    if not is_deleted:
        with assert_no_weight_is_copied():
            trainer.start_round(start)
    for path in (tmp_path / "model", tmp_path / "drift"):
        path.unlink()
    if is_deleted:
        trainer.start_round(start)
    trainer.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), lr=0.5))
    optimizer.step()
    np.testing.assert_array_equal(model[0].weight.detach(), start.model["0.weight"] + 1)


def test_substitutes_are_writable_maps_of_the_base(tmp_path):
    save_model(base_model := create_model(), tmp_path / "model")
    base, tensors = ModelArrays.load(tmp_path / "model"), get_state_tensors(create_model())
    with assert_no_weight_is_copied():
        weight = load_substitutes(tensors, base)["0.weight"]
    assert torch.equal(weight, base_model[0].weight)
    weight.zero_()
    np.testing.assert_array_equal(base["0.weight"], base_model[0].weight.detach())
