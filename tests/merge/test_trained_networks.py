"""Merges of small networks that skewed members trained."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge.torch
from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.demo import data, network
from fedmerge.demo.updates import create_update
from fedmerge.formats.update_schema import OVERCONFIDENCE_KEY
from fedmerge.importance import ClassStatistics
from fedmerge.merge.api import OldBase

SPEC = create_mlp_spec(network.WIDTHS)


@pytest.fixture(scope="module")
def federation():
    """``updates[n]`` were trained from ``models[n]``."""
    generator = np.random.default_rng(1)
    datasets, test_samples = data.create_synthetic_data(1, 8, network.CLASS_COUNT, 1500)

    def train_members(base, version):
        models = (network.train_model(base, samples, 3, generator) for samples in datasets)
        pairs = zip(models, datasets, strict=True)
        return [
            create_update(model, samples, "kronecker", base, version, generator) for model, samples in pairs
        ]

    models = [network.create_model(generator)]
    updates = [train_members(models[0], 0)]
    models.append(merge_updates(SPEC, updates[0], base_model=models[0], thread_count=1).tensors)
    updates.append(train_members(models[1], 1))
    return SimpleNamespace(datasets=datasets, models=models, updates=updates, test_samples=test_samples)


@pytest.mark.parametrize("current_count", [1, 2, 3])
def test_current_inputs_among_late_ones_do_not_lower_the_accuracy(federation, current_count):
    def compute_accuracy(count):
        (old_base, base), (late, current) = federation.models, federation.updates
        result = merge_updates(
            SPEC,
            current[:count] + late[count:],
            base_model=base,
            old_bases={0: OldBase(1, old_base)},
            thread_count=1,
        )
        return network.compute_accuracy(result.tensors, federation.test_samples)

    assert compute_accuracy(current_count) >= compute_accuracy(0)


def convert_to_earlier_sdk(update, base, samples):
    base_features, features = (
        network.compute_activations(m, samples.inputs)[-2] for m in (base, update.tensors)
    )
    statistics = ClassStatistics(0.8 * base_features + 0.2 * features, samples.labels, network.CLASS_COUNT)
    arrays = {
        k: a for k, a in update.arrays.items() if not k.startswith(("feature_map/", OVERCONFIDENCE_KEY))
    }
    return Update(arrays | statistics.compute_arrays(noise_seed=0), update.sample_count, update.base_version)


def test_no_mixture_of_sdks_is_worse_than_the_earlier_sdk_alone(federation):
    base, current = federation.models[0], federation.updates[0]
    earlier = [
        convert_to_earlier_sdk(u, base, samples)
        for u, samples in zip(current, federation.datasets, strict=True)
    ]
    results = (
        merge_updates(SPEC, current[:count] + earlier[count:], base_model=base, thread_count=1)
        for count in range(len(current))
    )
    accuracies = [network.compute_accuracy(result.tensors, federation.test_samples) for result in results]
    assert min(accuracies) > accuracies[0] - 0.03


def test_base_with_untrained_batch_norm_statistics_gives_a_good_classifier_on_raw_pixels():
    torch.manual_seed(0)
    centers = 0.7 * torch.randn(12, 64)

    def draw_pixels(labels):
        return 255 * (0.5 + 0.15 * (centers[labels] + torch.randn(len(labels), 64))).clamp(0, 1), labels

    hidden = [layer for _ in range(2) for layer in (nn.Linear(64, 64), nn.BatchNorm1d(64), nn.ReLU())]
    model, updates = nn.Sequential(*hidden, nn.Linear(64, 12)), []
    base = {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}
    for index in range(4):
        inputs, labels = draw_pixels((3 * index + torch.randint(7, (1000,))) % 12)
        fedmerge.torch.load_model(model.train(), base)
        optimizer = torch.optim.AdamW(model.parameters())
        for rows in torch.randint(len(labels), (120, 32)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
            optimizer.step()
        updates.append(
            fedmerge.torch.create_update(model, [(inputs, labels)], base_version=0, base_model=base)
        )
    inputs, labels = draw_pixels(torch.arange(1200) % 12)
    spec = fedmerge.torch.derive_spec(model, inputs[:4])
    fedmerge.torch.load_model(model, merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
    assert (model.eval()(inputs).argmax(dim=1) == labels).float().mean() > 0.9


def test_first_version_from_independent_starts_beats_most_members_of_a_deep_network():
    torch.manual_seed(0)
    centers, test_labels = torch.randn(12, 32), torch.arange(1200) % 12
    test_inputs, updates, accuracies = centers[test_labels] + torch.randn(1200, 32), [], []

    def compute_accuracy(model):
        return (model.eval()(test_inputs).argmax(dim=1) == test_labels).float().mean().item()

    for index in range(6):
        hidden = [layer for _ in range(8) for layer in (nn.Linear(32, 32), nn.BatchNorm1d(32), nn.ReLU())]
        model, labels = nn.Sequential(*hidden, nn.Linear(32, 12)), (2 * index + torch.randint(8, (600,))) % 12
        inputs, optimizer = (
            centers[labels] + torch.randn(600, 32),
            torch.optim.AdamW(model.parameters(), 0.005),
        )
        for rows in torch.randint(len(labels), (100, 64)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(inputs[rows]), labels[rows]).backward()
            optimizer.step()
        accuracies.append(compute_accuracy(model))
        updates.append(fedmerge.torch.create_update(model, [(inputs, labels)]))
    spec = fedmerge.torch.derive_spec(model, test_inputs[:4])
    fedmerge.torch.load_model(model, merge_updates(spec, updates, thread_count=1).tensors)
    assert compute_accuracy(model) > np.median(accuracies)
