"""The first estimate of a loader's size and label counts."""

import itertools
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.batches import read_item_labels
from fedmerge.torch.data.label_counts import summarize_loader
from fedmerge.torch.data.stratification import create_stratified_loader

LABELS = [0] * 150 + [2] * 40 + [-100] * 10


class CountingDataset(data.Dataset):
    def __init__(self, labels, targets=None):
        self._labels, self.targets, self.load_count = labels, targets, 0

    def __len__(self):
        return len(self._labels)

    def __getitem__(self, index):
        self.load_count += 1
        return torch.randn(2) + index, self._labels[index]


def create_summary(loader, read_limit=1000):
    return summarize_loader(loader, partial(read_item_labels, nn.Linear(2, 3), None), read_limit)


def test_exposed_labels_are_counted_without_a_pass():
    dataset = CountingDataset(LABELS, LABELS)
    summary = create_summary(data.DataLoader(dataset, 32, shuffle=True, drop_last=True), 10)
    assert (summary.label_counts, summary.sample_count, summary.is_searchable) == ({0: 150, 2: 40}, 190, True)
    assert dataset.load_count < len(dataset) / 2


@pytest.mark.parametrize("targets", [None, [label + 1 for label in LABELS]])
def test_hidden_or_transformed_labels_are_loaded(targets):
    assert create_summary(data.DataLoader(CountingDataset(LABELS, targets), 32)).label_counts == {
        0: 150,
        2: 40,
    }


def test_large_sorted_data_set_without_labels_is_sampled_throughout():
    dataset = CountingDataset([0] * 30_000 + [2] * 10_000)
    summary = create_summary(data.DataLoader(dataset, 32))
    assert (summary.sample_count, summary.is_searchable) == (40_000, False)
    assert summary.label_counts == pytest.approx({0: 750, 2: 250}, rel=0.15)
    assert dataset.load_count < 1100


@pytest.mark.parametrize("targets", [None, LABELS[:190]])
def test_counts_follow_an_endless_distributed_balancing_sampler(targets):
    class BalancedSampler(data.DistributedSampler):
        def __iter__(self):
            return itertools.cycle([3, 170])

    dataset = CountingDataset(LABELS[:190], targets)
    summary = create_summary(data.DataLoader(dataset, 32, sampler=BalancedSampler(dataset, 2, 0)))
    np.testing.assert_allclose(summary.label_counts[0], summary.label_counts[2], rtol=0.15)
    assert summary.sample_count == 190


def test_list_of_dictionaries_is_counted_whole():
    summary = create_summary([{"input": torch.zeros(3, 2), "labels": torch.tensor([1, 1, -100])}] * 2, 1)
    assert (summary.label_counts, summary.sample_count) == ({1: 4}, 4)


def test_transformed_label_of_a_rare_class_is_loaded():
    dataset = CountingDataset([0] * 199 + [-100], [0] * 199 + [255])
    assert create_summary(data.DataLoader(dataset, 32)).label_counts == {0: 199}


@pytest.mark.parametrize("targets", [torch.arange(256) % 4, torch.arange(256).eq(101).float()])
def test_targets_of_a_loss_function_are_no_labels(targets):
    loader = data.DataLoader(data.TensorDataset(torch.zeros(256, 2), targets), 32)
    summary = summarize_loader(loader, lambda item: np.zeros(len(item[0]), np.int64), 1000)
    assert (summary.label_counts, summary.sample_count) == ({0: 256}, 256)


@pytest.mark.parametrize("sample_count", [20, 640, 650])
def test_probe_of_exposed_labels_loads_only_full_batches(sample_count):
    def collate_full_batch(samples):
        assert len(samples) == min(32, sample_count)
        return data.default_collate(samples)

    dataset = data.TensorDataset(torch.zeros(sample_count, 2), torch.arange(sample_count) % 3)
    summary = create_summary(data.DataLoader(dataset, 32, collate_fn=collate_full_batch))
    assert summary.sample_count == sample_count


@pytest.mark.parametrize("sample_count", [100, 130, 640])
def test_probe_of_exposed_labels_has_strictly_increasing_indices_in_each_batch(sample_count):
    class BatchReadingDataset(CountingDataset):
        def __getitems__(self, indices):
            assert indices == sorted(set(indices))
            assert len(indices) == min(128, sample_count)
            return [self[index] for index in indices]

    labels = [index % 3 for index in range(sample_count)]
    summary = create_summary(data.DataLoader(BatchReadingDataset(labels, labels), 128))
    assert summary.sample_count == sample_count


@pytest.mark.parametrize(
    "targets",
    [
        [[1], [0, 2]],
        [torch.zeros(1, 4), torch.zeros(2, 4)],
        torch.zeros(2, dtype=torch.bfloat16),
        torch.eye(2).to_sparse(),
        list(torch.zeros(2, requires_grad=True)),
    ],
    ids=["ragged_lists", "ragged_tensors", "bfloat16", "sparse", "requires_grad"],
)
def test_targets_that_numpy_cannot_convert_are_ignored(targets):
    assert create_summary(data.DataLoader(CountingDataset([0, 2], targets), 2)).label_counts == {0: 1, 2: 1}


def test_ragged_sample_labels_are_refused():
    loader = data.DataLoader(CountingDataset([0, 2]), 2)
    with pytest.raises(InvalidInputError, match="sample_labels") as error:
        create_stratified_loader(loader, [[1], [0, 2]], 1.0, np.random.default_rng(0))
    assert error.value.code == "invalid_labels"
