"""A member's weight and class counts are those of its distinct labelled samples, whatever the loader."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import data

from fedmerge import InvalidInputError, Version
from fedmerge.torch import create_update, derive_spec, recipe, score_models

CLASS_COUNTS = [60, 25, 15]
LABELS = torch.repeat_interleave(torch.tensor(CLASS_COUNTS))
INPUTS = torch.randn(100, 6, generator=torch.Generator().manual_seed(0))
DATASET = data.TensorDataset(INPUTS, LABELS)
WEIGHTS = 1 / LABELS.bincount()[LABELS]


@pytest.fixture
def model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(6, 8), nn.ReLU(), nn.Linear(8, 3))


def create_shard_sampler(dataset=DATASET):
    return data.DistributedSampler(dataset, num_replicas=3, rank=1, drop_last=True)


class BalancedSampler(data.Sampler):
    def __iter__(self):
        return iter(torch.multinomial(WEIGHTS, 100, replacement=True))


class ListBatchSampler(data.Sampler):
    """Batches of varying size. It keeps its sampler in ``sampler``, as most batch samplers do."""

    def __init__(self, sampler):
        self.sampler = sampler

    def __iter__(self):
        return (part.tolist() for part in np.array_split(list(self.sampler), 7))


class ShardedBatchSampler(data.Sampler):
    """Has the attributes of accelerate's ``BatchSamplerShard``."""

    num_processes = 2
    batch_sampler = data.BatchSampler(data.SequentialSampler(DATASET), 10, False)

    def __iter__(self):
        return iter(list(self.batch_sampler)[::2])


class Stream(data.IterableDataset):
    def __iter__(self):
        return zip(INPUTS, LABELS, strict=True)


class PlainSubclass(data.DataLoader):
    pass


class TransformingLoader(data.DataLoader):
    def __iter__(self):
        return ({"x": inputs, "y": labels} for inputs, labels in super().__iter__())


BATCHES = list(data.DataLoader(DATASET, 10))
LOADERS = {
    "drop_last": data.DataLoader(DATASET, 64, drop_last=True),
    "drop_last_without_full_batch": data.DataLoader(DATASET, 128, drop_last=True),
    "drop_last_stream": data.DataLoader(Stream(), 64, drop_last=True),
    "drop_last_subclass": PlainSubclass(DATASET, 64, drop_last=True),
    "distributed_batches": data.DataLoader(
        DATASET, batch_sampler=data.BatchSampler(create_shard_sampler(), 8, True)
    ),
    "distributed_custom_batches": data.DataLoader(
        DATASET, batch_sampler=ListBatchSampler(create_shard_sampler())
    ),
    "distributed_batch_indexing": data.DataLoader(
        DATASET, None, sampler=data.BatchSampler(create_shard_sampler(), 8, False)
    ),
    "distributed_stored_batches": data.DataLoader(BATCHES, None, sampler=create_shard_sampler(BATCHES)),
    "sharded_batch_sampler": data.DataLoader(DATASET, batch_sampler=ShardedBatchSampler()),
    "oversampled": data.DataLoader(DATASET, 8, sampler=data.WeightedRandomSampler(WEIGHTS, 900)),
    "undersampled": data.DataLoader(DATASET, 8, sampler=data.WeightedRandomSampler(WEIGHTS, 20)),
    "with_replacement": data.DataLoader(DATASET, 8, sampler=data.RandomSampler(DATASET, True, 900)),
    "repeated_indices": data.DataLoader(
        DATASET, 8, sampler=data.SubsetRandomSampler([*range(100), *range(85, 100)])
    ),
    "custom_oversampled_batches": data.DataLoader(DATASET, batch_sampler=ListBatchSampler([*range(100)] * 3)),
    "custom_batch_indexing": data.DataLoader(DATASET, None, sampler=ListBatchSampler(range(100))),
}


@pytest.mark.parametrize("name", LOADERS)
def test_sampling_changes_neither_the_sample_count_nor_the_class_counts(model, name):
    update = create_update(model, LOADERS[name])
    assert update.sample_count == 100
    assert update.arrays["class_statistics/counts"].tolist() == CLASS_COUNTS
    assert update.arrays["classifier/class_counts"].tolist() == CLASS_COUNTS


def test_class_counts_describe_the_whole_data_set_and_are_valid(model):
    update = create_update(model, BATCHES, importance_sample_count=60)
    update.validate(derive_spec(model, INPUTS), "kronecker")
    assert update.arrays["classifier/class_counts"].sum() == pytest.approx(100)


@pytest.mark.parametrize(
    "sampler",
    [data.SubsetRandomSampler(range(85)), data.WeightedRandomSampler(WEIGHTS * (LABELS < 2), 900)],
    ids=["subset", "zero_weights"],
)
def test_samples_that_a_sampler_never_draws_do_not_count(model, sampler):
    update = create_update(model, data.DataLoader(DATASET, 8, sampler=sampler))
    assert (update.sample_count, update.arrays["class_statistics/counts"].tolist()) == (85, [60, 25])


def test_a_balanced_sampler_of_unknown_type_counts_the_samples_of_many_passes(model):
    update = create_update(model, data.DataLoader(DATASET, 8, sampler=BalancedSampler()))
    assert 98 <= update.sample_count <= 100
    np.testing.assert_allclose(update.arrays["class_statistics/counts"], CLASS_COUNTS, atol=2)


def test_a_subclass_that_transforms_batches_counts_its_whole_data_set(model):
    loader = TransformingLoader(DATASET, 8, sampler=create_shard_sampler())
    assert create_update(model, loader).sample_count == 100


@pytest.mark.parametrize("ignore_index", [-100, -1])
@pytest.mark.parametrize("dtype", [torch.int64, torch.float32])
def test_ignored_labels_give_the_result_of_the_other_samples(model, ignore_index, dtype):
    inputs, labels = (
        torch.cat([INPUTS[:30] + 9, INPUTS]),
        torch.cat([torch.full((30,), ignore_index), LABELS]),
    )
    dataset = data.TensorDataset(inputs, labels.to(dtype))
    expected = create_update(model, BATCHES)
    published = {name: tensor.numpy() * -1 for name, tensor in model.state_dict().items()}
    for loader in (data.DataLoader(dataset, 10), list(data.DataLoader(dataset, 20))):
        update = create_update(model, loader)
        assert update.sample_count == 100
        for key in ("class_statistics/counts", "class_statistics/means", "kronecker/0/input_mean"):
            actual = update.arrays[key].astype(np.float32)
            np.testing.assert_allclose(actual, expected.arrays[key].astype(np.float32), atol=1e-6)
        assert score_models(model, published, loader) == score_models(model, published, BATCHES)


@pytest.mark.parametrize(
    ("labels", "code", "text"),
    [
        (torch.full((100,), -100), "invalid_loader", "only negative labels"),
        (torch.arange(100) % 2 * 2 - 1, "invalid_labels", "-1 and 1"),
        (torch.where(LABELS == 2, 255, LABELS), "invalid_labels", "255"),
    ],
)
def test_unusable_labels_are_named(model, labels, code, text):
    with pytest.raises(InvalidInputError, match=text) as error:
        create_update(model, data.DataLoader(data.TensorDataset(INPUTS, labels), 10))
    assert error.value.code == code


@pytest.mark.parametrize("scale", [1, 100])
def test_class_frequencies_give_the_update_of_the_class_counts(model, scale):
    loader = BATCHES * 2
    expected = create_update(model, loader, class_counts=[120, 50, 30])
    frequencies = np.array(CLASS_COUNTS) * scale / 100
    assert create_update(model, loader, class_counts=frequencies).digest == expected.digest


def test_the_log_prior_refuses_frequencies_which_its_smoothing_would_flatten():
    with pytest.raises(InvalidInputError, match="frequencies") as error:
        recipe.compute_log_prior([0.6, 0.25, 0.15])
    assert error.value.code == "invalid_class_counts"


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("base_version", [3, Version(0, "0" * 64, None)], ids=["number", "initial_model"])
def test_base_version_requires_base_model(model, base_version, importance):
    with pytest.raises(InvalidInputError, match="base_model") as error:
        create_update(model, BATCHES, base_version=base_version, importance=importance)
    assert error.value.code == "missing_base_model"


def test_the_number_0_without_a_model_means_no_base(model):
    assert create_update(model, BATCHES, base_version=0).digest == create_update(model, BATCHES).digest
