"""A BatchNorm without running statistics needs batches with mixed classes, also in eval mode."""

import numpy as np
import pytest
import torch
from torch.utils import data

import fedmerge.torch
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.torch.data.batches import sample_loader
from fedmerge.torch.importance.screening import SampleScreen
from fedmerge.torch.model.memory import BatchSizeLimit
from fedmerge.torch.personalization import personalize_model
from fedmerge.torch.personalization.samples import MemberData
from tests.torch.stream_training import CENTERS
from tests.torch.test_short_batches import create_model, create_samples


def create_class_ordered_loader(batch_size, **options):
    samples = sorted(create_samples(1024), key=lambda sample: int(sample[1]))
    return data.DataLoader(samples, batch_size, shuffle=True, **options)


def collate_with_noise(samples):
    inputs, labels = data.default_collate(samples)
    return inputs + 0.1 * torch.randn_like(inputs), labels


def measure_personalized_accuracy(loader):
    model = create_model()
    spec = fedmerge.torch.derive_spec(model, CENTERS)
    arrays = personalize_model(model, spec, loader, None, None, None, lambda *_: torch.zeros(4))
    fedmerge.torch.load_model(model, arrays)
    inputs, labels = data.default_collate(create_samples(1024))
    return float((model(inputs).argmax(dim=1) == labels).float().mean())


def test_personalized_accuracy_does_not_depend_on_the_dataset_order():
    expected = measure_personalized_accuracy(data.DataLoader(create_samples(1024), 32, shuffle=True))
    assert measure_personalized_accuracy(create_class_ordered_loader(32)) > expected - 0.03


@pytest.mark.parametrize("batch_size", [64, 1024])
@pytest.mark.parametrize("collate_fn", [None, collate_with_noise])
@pytest.mark.parametrize("has_validation_loader", [False, True])
def test_personalization_batches_contain_every_class(batch_size, collate_fn, has_validation_loader):
    loader = create_class_ordered_loader(batch_size, collate_fn=collate_fn)
    member_data = MemberData(
        create_model(),
        loader,
        loader if has_validation_loader else None,
        None,
        None,
        SampleScreen(BatchSizeLimit()),
    )
    batches = [*member_data.held_out, *member_data.draw_batches(1024)]
    assert {len(batch.labels.unique()) for batch in batches} == {4}


@pytest.mark.parametrize("track_running_stats", [False, True])
def test_sampling_shuffles_only_without_running_statistics(track_running_stats):
    def collate_ascending_indices(indices):
        assert indices == sorted(indices)  # As h5py requires.
        return torch.tensor(indices)[:, None], torch.tensor(indices)

    loader = data.DataLoader(range(100), 32, shuffle=True, collate_fn=collate_ascending_indices)
    model = create_model(track_running_stats)
    batches = list(sample_loader(model, loader, None, 100, np.random.default_rng(0)).batches)
    indices = torch.cat([batch.labels for batch in batches]).tolist()
    assert all(torch.equal(batch.inputs[:, 0], batch.labels) for batch in batches)
    assert sorted(indices) == list(range(100))
    assert (indices == sorted(indices)) == track_running_stats


@pytest.mark.parametrize("track_running_stats", [True, False])
def test_rare_class_mean_does_not_depend_on_the_importance_sample_count(track_running_stats):
    samples = [sample for index, sample in enumerate(create_samples(2048)) if sample[1] != 3 or index < 240]
    model, loader = create_model(track_running_stats), data.DataLoader(samples, 32, shuffle=True)
    expected, actual = (
        fedmerge.torch.create_update(
            model, loader, importance="kronecker", importance_sample_count=sample_count
        )
        .arrays[CLASS_STATISTIC_KEYS.means][3]
        .astype(np.float32)
        for sample_count in (2048, 256)
    )
    assert np.linalg.norm(actual - expected) < 0.2 * np.linalg.norm(expected)


def test_stratified_class_means_do_not_depend_on_the_dataset_order():
    model, labels = create_model(), torch.arange(4096) % 64
    model[-1] = torch.nn.Linear(8, 64)
    inputs = 3 * torch.randn(64, 6)[labels] + torch.randn(4096, 6)
    class_means = []
    for indices in (torch.arange(4096), labels.argsort(stable=True)):
        loader = data.DataLoader(data.TensorDataset(inputs[indices], labels[indices]), 32, shuffle=True)
        update = fedmerge.torch.create_update(
            model,
            loader,
            importance="kronecker",
            sample_labels=labels[indices],
        )
        class_means.append(update.arrays[CLASS_STATISTIC_KEYS.means].astype(np.float32))
    expected, actual = class_means
    assert np.linalg.norm(actual - expected) < 0.2 * np.linalg.norm(expected)
