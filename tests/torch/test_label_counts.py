"""The label counts behind a member's prior."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

from fedmerge.torch.label_counts import count_labels

LABELS = [0] * 150 + [2] * 40 + [-100] * 10


class CountingDataset(data.Dataset):
    def __init__(self, labels, targets=None):
        self._labels, self.targets, self.load_count = labels, targets, 0

    def __len__(self):
        return len(self._labels)

    def __getitem__(self, index):
        self.load_count += 1
        return torch.zeros(2), self._labels[index]


@pytest.fixture
def count(tmp_path):
    return lambda loader: count_labels(nn.Linear(2, 3), loader, None, tmp_path / "cache", "").tolist()


def test_exposed_labels_are_counted_without_a_pass(count):
    dataset = CountingDataset(LABELS, LABELS)
    assert count(data.DataLoader(dataset, 32, shuffle=True, drop_last=True)) == [150, 0, 40]
    assert dataset.load_count < len(dataset) / 2


@pytest.mark.parametrize("targets", [None, [label + 1 for label in LABELS]])
def test_hidden_or_transformed_labels_take_one_pass_until_the_data_changes(count, targets, tmp_path):
    dataset = CountingDataset(LABELS, targets)
    assert count(data.DataLoader(dataset, 32)) == [150, 0, 40]
    dataset.load_count = 0
    assert count(data.DataLoader(dataset, 32)) == [150, 0, 40]
    assert dataset.load_count < len(dataset) / 2
    assert count(data.DataLoader(CountingDataset([1] * 200), 32)) == [0, 200]
    (tmp_path / "cache").write_text("{")
    assert count(data.DataLoader(dataset, 32)) == [150, 0, 40]


@pytest.mark.parametrize("targets", [None, LABELS[:190]])
def test_counts_follow_a_balancing_sampler(count, targets):
    torch.manual_seed(0)
    sampler = data.WeightedRandomSampler([1 / 150] * 150 + [1 / 40] * 40, 4000)
    counts = count(data.DataLoader(CountingDataset(LABELS[:190], targets), 32, sampler=sampler))
    np.testing.assert_allclose(counts, [95, 0, 95], rtol=0.1)


def test_list_of_dictionaries_is_counted(count):
    assert count([{"input": torch.zeros(3, 2), "labels": torch.tensor([1, 1, -100])}] * 2) == [0, 4]
