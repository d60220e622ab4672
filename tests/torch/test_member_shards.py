"""Ranks that load the same samples count them once, and ranks with shards count their sum."""

from types import SimpleNamespace

import pytest
import torch
from torch.utils import data

import fedmerge
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.training_data import DataSource, TrainingData
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    TrainingProcess,
    UploadBlockedError,
    create_model,
    create_unsent_update,
    run_ranks,
)

LABELS = torch.repeat_interleave(torch.tensor([100, 100, 198, 2]))
INPUTS = CENTERS[LABELS] + torch.randn(400, 6, generator=torch.Generator().manual_seed(0))


class AugmentedDataset(data.Dataset):
    """The noise comes from ``generator``, or else from the global generator."""

    def __init__(self, rows=slice(None), generator=None):
        self._inputs, self._labels, self._generator = INPUTS[rows], LABELS[rows], generator

    def __len__(self):
        return len(self._labels)

    def __getitem__(self, index):
        return self._inputs[index] + 0.1 * torch.randn(6, generator=self._generator), self._labels[index]


class AugmentedStream(data.IterableDataset):
    def __init__(self, *arguments, **options):
        self._dataset = AugmentedDataset(*arguments, **options)

    def __iter__(self):
        return map(self._dataset.__getitem__, torch.randperm(len(self._dataset)).tolist())


class LoaderSubclass(data.DataLoader):
    def __iter__(self):
        yield from super().__iter__()


def collate_object(samples):
    inputs, labels = data.default_collate(samples)
    return SimpleNamespace(inputs=inputs, labels=labels)


def collate_strings(samples):
    inputs, labels = data.default_collate(samples)
    return labels, [" ".join(map(str, row)) for row in inputs.tolist()]


def unpack_batch(batch):
    if isinstance(batch, SimpleNamespace):
        return batch.inputs, batch.labels
    if isinstance(batch[1], list):
        return torch.tensor([[*map(float, text.split())] for text in batch[1]]), batch[0]
    return batch


def compute_loss(model, batch):
    return model(unpack_batch(batch)[0]).square().mean()


def create_loaders(rank):
    """In each case, the loaders of both ranks together hold the 400 samples."""
    generator = torch.Generator().manual_seed(rank)
    half, stride = slice(200 * rank, 200 * rank + 200), slice(rank, None, 2)  # Strides have equal labels.
    dataset = AugmentedDataset(generator=generator)
    return {
        "copies": data.DataLoader(AugmentedDataset(), 32, True),
        "copies_with_generator": data.DataLoader(dataset, 32, True),
        "copies_in_subclass": LoaderSubclass(dataset, 32, True),
        "stream_copies": data.DataLoader(AugmentedStream(), 32),
        "stream_copies_with_generator": data.DataLoader(AugmentedStream(generator=generator), 32),
        "distributed_sampler": data.DataLoader(dataset, 32, sampler=data.DistributedSampler(dataset)),
        "halves_in_objects": data.DataLoader(AugmentedDataset(half), 32, True, collate_fn=collate_object),
        "halves_with_generator": data.DataLoader(AugmentedDataset(half, generator), 32, True),
        "stream_halves_with_generator": data.DataLoader(AugmentedStream(half, generator), 32),
        "strides": data.DataLoader(AugmentedDataset(stride), 32, True),
        "strides_with_generator": data.DataLoader(AugmentedDataset(stride, generator), 32, True),
        "stream_strides_with_generator": data.DataLoader(AugmentedStream(stride, generator), 32),
        "strides_in_strings": data.DataLoader(AugmentedDataset(stride), 32, collate_fn=collate_strings),
        "subsets_with_generator": data.DataLoader(data.Subset(dataset, range(400)[stride]), 32, True),
        "samplers_with_generator": data.DataLoader(dataset, 32, sampler=range(400)[stride]),
    }


def create_updates(rank, directory, config):
    torch.manual_seed(rank)
    for name, loader in create_loaders(rank).items():
        client = fedmerge.Client(config, state_directory=directory / name)
        process = TrainingProcess(client, loader, unpack_batch=unpack_batch)
        for inputs, labels in map(unpack_batch, loader):
            process.member.compute_loss(process.model(inputs), labels)
        if rank == 1:
            with pytest.raises(UploadBlockedError):  # Rank 0 blocks the upload, and has the update.
                process.member.finish_round()
            continue
        update = create_unsent_update(process.member)
        assert (update.sample_count, update.arrays[KEYS.classes].tolist()) == (400, [0, 1, 2, 3]), name
        assert update.arrays[KEYS.counts][3] < 2, name  # The noise lowers the effective count.


def test_update_counts_each_sample_of_two_ranks_once(create_federation, tmp_path):
    run_ranks(create_updates, tmp_path, CatalogFederation(create_federation, tmp_path).paths[0])


def count_samples(loader, loss_function=None):
    source = DataSource(loader, None, tuple(CLASS_NAMES), None, loss_function, False, False)
    return TrainingData(create_model(), source, None, RankGroup()).get_sample_count()


def count_samples_with_loss_function(rank, directory):
    torch.manual_seed(rank)
    for name, loader in create_loaders(rank).items():
        if loader.collate_fn is not collate_object:  # loss_function needs a tensor or a list in the batch.
            assert count_samples(loader, compute_loss) == 400, name
    stream = AugmentedStream([slice(150), slice(150, None)][rank], torch.Generator().manual_seed(rank))
    unlabeled_loader = data.DataLoader(stream, 32, collate_fn=lambda items: data.default_collate(items)[0])
    assert count_samples(unlabeled_loader, compute_loss) == 400


def test_loss_function_counts_each_sample_of_two_ranks_once(tmp_path):
    run_ranks(count_samples_with_loss_function, tmp_path)


def count_reproducibly_augmented_copies(rank, directory):
    class ReseededStream(data.IterableDataset):
        def __iter__(self):
            return iter(AugmentedStream(generator=torch.Generator().manual_seed(rank)))

    assert count_samples(data.DataLoader(ReseededStream(), 32)) == 400


@pytest.mark.xfail(reason="Each rank repeats its own augmentation in every pass, like a shard.", strict=True)
def test_copies_whose_augmentation_is_reseeded_by_rank_in_each_pass_count_once(tmp_path):
    run_ranks(count_reproducibly_augmented_copies, tmp_path)
