import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

from fedmerge import InvalidInputError
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.importance import OverconfidenceCurve
from fedmerge.torch import create_update

CLASS_COUNT = 3000
STOCKED_CLASSES = np.arange(0, CLASS_COUNT, 10)
CLASS_SIZES = np.random.default_rng(0).permutation(np.geomspace(1, 400, len(STOCKED_CLASSES)).astype(int))
LABELS = torch.from_numpy(STOCKED_CLASSES.repeat(CLASS_SIZES))
CENTERS = torch.randn(CLASS_COUNT, 64, generator=torch.Generator().manual_seed(0))
INPUTS = CENTERS[LABELS] + 0.1 * torch.randn(len(LABELS), 64, generator=torch.Generator().manual_seed(1))


class CountingDataset(data.Dataset):
    def __init__(self, targets=None):
        self.targets, self.read_count = targets, 0

    def __len__(self):
        return len(LABELS)

    def __getitem__(self, index):
        self.read_count += 1
        return INPUTS[index], LABELS[index]


class Stream(data.IterableDataset):
    def __iter__(self):
        return zip(INPUTS.split(500), LABELS.split(500), strict=True)


def create_model():
    model = nn.Linear(64, CLASS_COUNT)
    model.weight.data, model.bias.data = CENTERS.clone(), -0.5 * CENTERS.square().sum(1)
    return model


def assert_every_class_is_covered(update):
    assert update.arrays[KEYS.classes].tolist() == STOCKED_CLASSES.tolist()
    expected_counts = np.minimum(np.minimum(CLASS_SIZES, CLASS_SIZES**2 / 5), 16)
    np.testing.assert_allclose(np.minimum(update.arrays[KEYS.counts], 16), expected_counts)
    errors = update.arrays[KEYS.means].astype(np.float32) - CENTERS[STOCKED_CLASSES].numpy()
    assert np.mean(np.square(errors) * update.arrays[KEYS.counts][:, None]) == pytest.approx(0.01, rel=0.2)


@pytest.mark.parametrize(
    "loader",
    [
        data.DataLoader(CountingDataset(), 256),
        data.DataLoader(data.ConcatDataset([data.TensorDataset(INPUTS, LABELS)]), 256, shuffle=True),
        data.DataLoader(Stream(), None),
        list(Stream()),
    ],
    ids=["no_targets", "concatenated", "stream", "list"],
)
def test_statistics_cover_every_stocked_class_and_no_other(loader):
    update = create_update(create_model(), loader, importance_sample_count=512)
    assert_every_class_is_covered(update)
    model_bytes = sum(array.nbytes for array in update.tensors.values())
    assert sum(array.nbytes for array in update.arrays.values()) < 1.25 * model_bytes


@pytest.mark.parametrize("source", ["targets", "subset", "argument"])
def test_a_label_index_bounds_the_samples_that_are_read(source):
    dataset = CountingDataset(None if source == "argument" else [f"sku-{label}" for label in LABELS.tolist()])
    loader = data.DataLoader(
        data.Subset(dataset, range(len(LABELS))[::-1]) if source == "subset" else dataset, 64
    )
    sample_labels = LABELS if source == "argument" else None
    update = create_update(create_model(), loader, importance_sample_count=512, sample_labels=sample_labels)
    assert_every_class_is_covered(update)
    assert dataset.read_count <= 512 + np.minimum(CLASS_SIZES, 64).sum() < len(LABELS) / 2


def test_sample_labels_of_another_length_are_refused():
    with pytest.raises(InvalidInputError, match="sample_labels has shape"):
        create_update(create_model(), data.DataLoader(CountingDataset(), 64), sample_labels=LABELS[1:])


def test_accuracy_gain_is_the_accuracy_that_training_added_to_the_base():
    model, loader = create_model(), list(Stream())
    base_model = {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}
    base_model["bias"][: CLASS_COUNT // 2] = -1e4
    gain = create_update(model, loader, base_model=base_model).arrays[ACCURACY_GAIN_KEY]
    assert gain == pytest.approx((LABELS < CLASS_COUNT // 2).double().mean().item(), abs=0.04)


def test_class_samples_cost_no_logits_of_the_members_model():
    model, labels = nn.Sequential(nn.Linear(4, 8), nn.ReLU(), nn.Linear(8, 50)), torch.arange(1000) % 50
    base = {name: tensor.numpy() + 0.1 for name, tensor in model.state_dict().items()}
    loader, row_counts = data.DataLoader(data.TensorDataset(torch.randn(1000, 4), labels), 50), []
    model[2].register_forward_hook(lambda _, __, logits: row_counts.append(len(logits)))
    update = create_update(model, loader, base_model=base, importance_sample_count=100)
    assert update.arrays["class_statistics/counts"].tolist() == [20] * 50
    assert sum(row_counts) < 300  # The uniform sample under both models, and a few pairs.


def test_subset_of_a_large_catalog_gives_the_curve_of_all_classes(monkeypatch):
    """The base knows only the 500 frequent classes, so a subset without weights would hide its errors."""
    labels = np.arange(2000)
    logits = 9 * np.eye(2000, dtype=np.float32)[labels % 500]
    curves, added_counts = [], []
    for logit_count in (2000 * 2000, 100 * 2000):
        monkeypatch.setattr("fedmerge.importance.base_comparison._MAX_ADDED_LOGIT_COUNT", logit_count)
        curve = OverconfidenceCurve(2000)
        curve.add_samples(logits[:500], labels[:500])
        curve.limit_added_classes(labels >= 0)
        rows = curve.select_missing_samples(labels)
        curve.add_samples(logits[rows], labels[rows])
        curves.extend(curve.compute_arrays().values())
        added_counts.append(len(rows))
    assert added_counts == [1500, 100]
    # Only Laplace's term differs: the subset has 2000² / (500 + 100 x 15²) effective samples.
    np.testing.assert_allclose(curves[1] - curves[0], 1 / (2000**2 / 23_000 + 2) - 1 / 2002, atol=1e-6)
