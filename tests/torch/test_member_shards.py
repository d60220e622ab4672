"""Ranks that load the same samples count them once, and ranks with shards count their sum."""

import itertools
import random
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils import data

import fedmerge
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.training import LocalTraining
from fedmerge.torch.member.training_data import TrainingData
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    UploadBlockedError,
    create_model,
    create_unsent_update,
    run_ranks,
)

LABELS = torch.repeat_interleave(torch.tensor([100, 100, 198, 2]))
INPUTS = CENTERS[LABELS] + torch.randn(400, 6, generator=torch.Generator().manual_seed(0))
MODULE_GENERATOR = np.random.default_rng(0)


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


class TransformedDataset(data.Dataset):
    def __init__(self, transform, rows=slice(None)):
        self._inputs, self._labels, self._transform = INPUTS[rows], LABELS[rows], transform

    def __len__(self):
        return len(self._labels)

    def __getitem__(self, index):
        return self._transform(self._inputs[index]), self._labels[index]


def create_unseedable_transform(rank):
    """Each call creates a generator, so the noise differs between ranks and between reads."""
    seeds = itertools.count(rank, 2)
    return lambda inputs: inputs + 0.1 * random.Random(next(seeds)).random()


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
    MODULE_GENERATOR.random(rank)  # The ranks' states differ.
    unseedable_transform = create_unseedable_transform(rank)

    class ReseededStream(data.IterableDataset):
        def __iter__(self):
            return iter(AugmentedStream(generator=torch.Generator().manual_seed(rank)))

    def add_offset(inputs):
        return inputs + 3 * MODULE_GENERATOR.normal()

    def standardize_inputs(inputs):
        return torch.nn.functional.layer_norm(inputs + torch.randn(6, generator=generator), [6])

    return {
        "copies_with_offset": data.DataLoader(TransformedDataset(add_offset), 32, True),
        "strides_with_offset": data.DataLoader(TransformedDataset(add_offset, stride), 32, True),
        "standardized_copies": data.DataLoader(TransformedDataset(standardize_inputs), 32, True),
        "standardized_strides": data.DataLoader(TransformedDataset(standardize_inputs, stride), 32, True),
        "unseedable_strides": data.DataLoader(TransformedDataset(unseedable_transform, stride), 32, True),
        "unseedable_copies": data.DataLoader(TransformedDataset(unseedable_transform), 32),
        "reordered_copies": data.DataLoader(AugmentedDataset(torch.randperm(400, generator=generator)), 32),
        "reseeded_stream_copies": data.DataLoader(ReseededStream(), 32),
        "copies_in_workers": data.DataLoader(dataset, 32, num_workers=1, multiprocessing_context="fork"),
        "copies_in_full_batches": create_full_batch_loader(slice(None)),
        "strides_in_full_batches": create_full_batch_loader(stride),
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


def get_sharding(name):
    return None if name == "distributed_sampler" else "replicated" if "copies" in name else "disjoint"


def create_updates(rank, directory, config):
    torch.manual_seed(rank)
    for name, loader in create_loaders(rank).items():
        client = fedmerge.Client(config, state_directory=directory / name)
        process = TrainingProcess(client, loader, unpack_batch=unpack_batch, sharding=get_sharding(name))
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


def count_samples(loader, sharding, loss_function=None):
    names = None if loss_function else CLASS_NAMES
    model, ranks = create_model(), RankGroup()
    source = LocalTraining(model, loader, ranks, names, None, None, loss_function, False, sharding).source
    return TrainingData(model, source, None, ranks).get_sample_count()


def count_samples_with_loss_function(rank, directory):
    torch.manual_seed(rank)
    for name, loader in create_loaders(rank).items():
        if loader.collate_fn is not collate_object:  # loss_function needs a tensor or a list in the batch.
            assert count_samples(loader, get_sharding(name), compute_loss) == 400, name
    stream = AugmentedStream([slice(150), slice(150, None)][rank], torch.Generator().manual_seed(rank))
    unlabeled_loader = data.DataLoader(stream, 32, collate_fn=lambda items: data.default_collate(items)[0])
    assert count_samples(unlabeled_loader, "disjoint", compute_loss) == 400


def test_loss_function_counts_each_sample_of_two_ranks_once(tmp_path):
    run_ranks(count_samples_with_loss_function, tmp_path)


def count_samples_beyond_read_limit(rank, directory, config):
    inputs = torch.randn(9000, 6, generator=torch.Generator().manual_seed(0))
    samples = list(zip(inputs, torch.arange(9000) // 2250, strict=True))
    assert count_samples(LoaderSubclass(samples, 30, True), "replicated") == 9000
    for dataset in (samples[rank::2], samples[4500 * rank : 4500 * rank + 4500]):
        assert count_samples(LoaderSubclass(dataset, 30, True), "disjoint") == 9000
    stream = Stream([[0, 1, 2, 3]] * 20)
    update = TrainingProcess(config, stream, sharding="replicated").train_batches(stream).finish_round()
    assert update.sample_count == 5000


def test_loaders_beyond_the_read_limit_count_each_sample_once(create_federation, tmp_path):
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    run_ranks(count_samples_beyond_read_limit, tmp_path, config)


def count_declared_samples(rank, directory):
    def collate_sequences(samples):
        sequences, labels = zip(*samples, strict=True)
        return torch.nn.utils.rnn.pad_sequence(sequences, True, 1, "left"), torch.stack(labels)

    sequences = [(INPUTS[index].repeat(1 + index % 100, 1), LABELS[index]) for index in range(400)]
    random.Random(rank).shuffle(sequences)
    synthetic, uneven = TransformedDataset(torch.randn_like), AugmentedDataset(slice(100 + 100 * rank))
    for loader, sharding, expected_count in [
        (data.DataLoader(sequences, 32, collate_fn=collate_sequences), "replicated", 400),
        (data.DataLoader(synthetic, 32), "disjoint", 800),
        (data.DataLoader(synthetic, 32, sampler=data.DistributedSampler(synthetic, 1, 0)), "disjoint", 800),
        (data.DataLoader(uneven, 32, sampler=data.DistributedSampler(uneven)), "disjoint", 300),
    ]:
        with pytest.raises(fedmerge.InvalidInputError, match='sharding="disjoint"') as error:
            count_samples(loader, None)
        assert error.value.code == "missing_sharding"
        assert count_samples(loader, sharding) == expected_count


def test_sharding_is_required_unless_the_loader_shows_it(tmp_path):
    run_ranks(count_declared_samples, tmp_path)


def count_samples_of_sharding_loaders(rank, directory):
    from accelerate.data_loader import prepare_data_loader

    prepare = partial(prepare_data_loader, num_processes=2, process_index=rank, dispatch_batches=False)
    dataset = AugmentedDataset()
    loaders = [prepare(data.DataLoader(source, 32)) for source in (dataset, AugmentedStream())]
    loaders.append(data.DataLoader(dataset, 32, sampler=data.DistributedSampler(dataset)))
    for loader, sharding in itertools.product(loaders, (None, "disjoint", "replicated")):
        assert count_samples(loader, sharding) == 400


def test_distributed_sampler_and_accelerate_count_each_sample_once_without_padding(tmp_path):
    run_ranks(count_samples_of_sharding_loaders, tmp_path)


def test_unknown_sharding_is_refused():
    with pytest.raises(fedmerge.InvalidInputError, match="sharding is 'split'"):
        count_samples([], "split")


def create_full_batch_loader(rows):
    def collate_full_batch(samples):
        assert len(samples) == 32
        return data.default_collate(samples)

    dataset = data.TensorDataset(INPUTS[rows], LABELS[rows])
    return data.DataLoader(dataset, 32, drop_last=True, collate_fn=collate_full_batch)


def test_round_on_one_rank_completes_if_collate_fn_requires_full_batches(create_federation, tmp_path):
    config, loader = (
        CatalogFederation(create_federation, tmp_path).paths[0],
        create_full_batch_loader(slice(None)),
    )
    assert TrainingProcess(config, loader).train_batches(loader).finish_round().sample_count == 400
