"""The SDK forms other batches than the training loop, including batches of one sample."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

import fedmerge.torch
from fedmerge.torch.data.batches import sample_loader
from fedmerge.torch.data.class_mapping import predict_samples
from fedmerge.torch.evaluation import measure_accuracy
from fedmerge.torch.personalization import personalize_model
from tests.torch.stream_training import CENTERS, CatalogFederation, TrainingProcess


def create_samples(sample_count):
    labels = torch.arange(sample_count) % 4
    noise = torch.randn(sample_count, 6, generator=torch.Generator().manual_seed(0))
    return list(zip(CENTERS[labels] + noise, labels, strict=True))


def create_loader(samples, **options):
    return data.DataLoader(samples, 32, drop_last=True, **options)


def create_model(track_running_stats=False):
    torch.manual_seed(0)
    batch_norm = nn.BatchNorm1d(8, track_running_stats=track_running_stats)
    return nn.Sequential(nn.Linear(6, 8), batch_norm, nn.ReLU(), nn.Linear(8, 4))


def assert_personalization_improves_accuracy(model, loader):
    spec = fedmerge.torch.derive_spec(model, CENTERS)
    initial_score = measure_accuracy(model, loader, None, None, None).score
    arrays = personalize_model(model, spec, loader, None, None, None, lambda *_: torch.zeros(4))
    fedmerge.torch.load_model(model, arrays)
    assert measure_accuracy(model, loader, None, None, None).score > initial_score


def collate_readable_samples(samples):
    return data.default_collate([sample for sample in samples if sample is not None])


def test_round_completes_if_the_sample_that_drop_last_omits_is_none(create_federation, tmp_path):
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    loader = create_loader([*create_samples(128), None], collate_fn=collate_readable_samples)
    assert TrainingProcess(config, loader).train_batches(loader).finish_round().sample_count == 129


@pytest.mark.parametrize("worker_count", [0, 1])
def test_sampling_skips_only_the_batches_whose_samples_are_all_none(worker_count):
    samples = create_samples(65)
    dataset = [None] * 63 + samples + [None]
    loader = create_loader(dataset, collate_fn=collate_readable_samples, num_workers=worker_count)
    model = create_model(track_running_stats=True)
    batches = sample_loader(model, loader, None, len(dataset), np.random.default_rng(0)).batches
    assert torch.equal(torch.cat([batch.inputs for batch in batches]), data.default_collate(samples)[0])


def test_update_skips_a_batch_whose_inputs_are_all_none():
    def collate_readable_inputs(samples):
        return data.default_collate([sample for sample in samples if sample[0] is not None])

    loader = create_loader([*create_samples(128), (None, 0)], collate_fn=collate_readable_inputs)
    assert fedmerge.torch.create_update(create_model(track_running_stats=True), loader).sample_count == 129


def test_personalization_skips_a_batch_whose_samples_are_all_none():
    loader = create_loader([*create_samples(128), None], collate_fn=collate_readable_samples)
    assert_personalization_improves_accuracy(create_model(track_running_stats=True), loader)


def test_personalization_without_running_statistics_accepts_a_remainder_of_one_sample():
    assert_personalization_improves_accuracy(create_model(), create_loader(create_samples(129)))


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_update_without_running_statistics_accepts_a_remainder_of_one_sample(importance):
    loader = create_loader(create_samples(513))
    assert fedmerge.torch.create_update(create_model(), loader, importance=importance).sample_count == 513


def test_scoring_without_running_statistics_appends_a_single_sample_to_the_previous_batch():
    samples, model = create_samples(65), create_model()
    loader = data.DataLoader(samples, 32)
    expected_batches = [data.default_collate(samples[:32]), data.default_collate(samples[32:])]
    expected = measure_accuracy(model, expected_batches, None, None, None)
    assert measure_accuracy(model, loader, None, None, None) == expected
    assert len(predict_samples(model, loader, None)[1]) == 65


def test_personalization_without_running_statistics_accepts_one_held_out_sample():
    assert_personalization_improves_accuracy(create_model(), data.DataLoader(create_samples(7), 32))


def test_scoring_without_running_statistics_refuses_a_single_sample():
    with pytest.raises(fedmerge.InvalidInputError, match="at least two"):
        measure_accuracy(create_model(), data.DataLoader(create_samples(1)), None, None, None)
