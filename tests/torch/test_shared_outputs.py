"""The base's pass skips the modules that training has not changed, and gives the same features."""

from collections import Counter

import pytest
import torch
from torch import nn

from fedmerge.torch import create_update
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model import shared_outputs
from fedmerge.torch.model.inference import run_model
from fedmerge.torch.model.shared_outputs import PairedPasses
from tests.torch.models import create_loader, create_model
from tests.torch.test_frozen_layers import freeze_parameters, save_base, train_copy

sample_counts = Counter()  # By layer name. A pass restores the model's own attributes.


class CountedLayer(nn.Linear):
    def __init__(self, name):
        super().__init__(4, 4)
        self.name = name

    def forward(self, inputs):
        sample_counts[self.name] += len(inputs)
        return super().forward(inputs)


class Network(nn.Module):
    def __init__(self, forward):
        super().__init__()
        self.first, self.trained, self.last = map(CountedLayer, ("first", "trained", "last"))
        self.compute_output = forward

    def forward(self, inputs):
        return self.compute_output(self, inputs)


def run_in_sequence(model, inputs):
    return model.last(model.trained(model.first(inputs).mul_(2)))


def run_trained_layer_for_large_inputs(model, inputs):
    hidden = model.first(inputs)
    return model.last(torch.where(inputs > 1, model.trained(hidden), hidden))


def compare_with_full_passes(model):
    """Leave in ``sample_counts`` the calls of ``PairedPasses`` for a batch of 10 samples."""
    substitutes = {"trained.weight": torch.randn(4, 4)}

    def extract_own(batch):
        return run_model(model, ((batch.inputs,), {}))

    def extract_substituted(batch):
        return run_model(model, ((batch.inputs,), {}), None, substitutes)

    example, batch = (Batch(x, torch.zeros(len(x))) for x in (torch.rand(2, 4), 3 * torch.rand(10, 4)))
    with torch.no_grad():
        expected = extract_own(batch), extract_substituted(batch)
        passes = PairedPasses(model, [model.trained.weight], extract_own, extract_substituted, example)
        sample_counts.clear()
        torch.testing.assert_close(passes.compute_features(batch), expected, rtol=0, atol=0)
    assert not torch.equal(*expected)
    assert not any("forward" in vars(module) for module in model.modules())


@pytest.mark.parametrize("forward", [run_in_sequence, run_trained_layer_for_large_inputs])
def test_only_layers_with_unchanged_tensors_and_inputs_are_skipped(forward):
    torch.manual_seed(0)
    compare_with_full_passes(Network(forward))
    assert sample_counts == {"first": 10, "trained": 20, "last": 20}


@pytest.mark.parametrize("default_offset", [0.0, None])
def test_nothing_is_skipped_if_the_model_needs_a_side_effect(default_offset):
    torch.manual_seed(0)
    model = Network(lambda model, inputs: model.trained(model.first(inputs)) + model.offset)
    model.first, model.offset = nn.Sequential(model.first), default_offset
    model.first[0].register_forward_hook(lambda _, __, output: setattr(model, "offset", output.sum()))
    compare_with_full_passes(model)
    assert sample_counts == {"first": 20, "trained": 20}


@pytest.mark.parametrize(("name", "trained_count"), [("resnet", 8), ("dense", 5), ("transformer", 5)])
def test_update_with_a_frozen_prefix_has_the_digest_of_full_passes(
    tmp_path, monkeypatch, name, trained_count
):
    initial, loader = freeze_parameters(create_model(name), trained_count), create_loader(96)
    options = save_base(initial, tmp_path / "base") | {"importance_sample_count": 16, "noise_seed": 0}
    model, skipped_counts, run_passes = train_copy(initial, loader), [], PairedPasses._run_passes

    def record_skipped_count(passes, batch, modules):
        features, skipped_modules = run_passes(passes, batch, modules)
        skipped_counts.append(len(skipped_modules))
        return features, skipped_modules

    monkeypatch.setattr(PairedPasses, "_run_passes", record_skipped_count)
    digest = create_update(model, loader, **options).digest
    assert len(skipped_counts) > 1 and all(skipped_counts)

    monkeypatch.setattr(shared_outputs, "_list_unchanged_modules", lambda *_: ())
    assert create_update(model, loader, **options).digest == digest
