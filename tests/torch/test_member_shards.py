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
from fedmerge.torch.data.fingerprints import compute_checksum, use_fixed_seeds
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


def count_samples_beyond_read_limit(rank, directory):
    def collate_full_batch(samples):
        assert len(samples) == 30
        return data.default_collate(samples)

    inputs = torch.randn(9000, 6, generator=torch.Generator().manual_seed(0))
    samples = list(zip(inputs, torch.arange(9000) // 2250, strict=True))
    for dataset in (samples, samples[rank::2], samples[4500 * rank : 4500 * rank + 4500]):
        generator = torch.Generator().manual_seed(rank)
        assert count_samples(LoaderSubclass(dataset, 30, True, generator=generator)) == 9000
    dataset = data.TensorDataset(inputs[:4560], torch.arange(4560) % 4)
    assert count_samples(data.DataLoader(dataset, 30, collate_fn=collate_full_batch)) == 4560


def test_loaders_beyond_the_read_limit_count_each_sample_once(tmp_path):
    run_ranks(count_samples_beyond_read_limit, tmp_path)


def count_samples_with_strings(rank, directory):
    samples = [{"input": row, "path": f"/node{rank}/{index}.jpg"} for index, row in enumerate(INPUTS)]
    loader = data.DataLoader(samples, 32)
    assert count_samples(loader, lambda model, batch: model(batch["input"]).mean()) == 400
    assert count_samples(loader, lambda model, batch: model[0](batch["input"]).mean()) == 400
    loader = data.DataLoader(AugmentedDataset(slice(rank, None, 2)), 32, collate_fn=collate_strings)
    assert count_samples(loader, lambda model, batch: compute_loss(model[0], batch)) == 400


def test_strings_distinguish_ranks_only_if_loss_function_reads_them(tmp_path):
    run_ranks(count_samples_with_strings, tmp_path)


def create_update_of_unseedable_copies(rank, directory, config):
    torch.manual_seed(rank)
    rows = torch.cat([torch.arange(398), torch.tensor([398, 399, 399])])  # Class 3 has 3 samples.
    loader = data.DataLoader(TransformedDataset(create_unseedable_transform(rank), rows), 32)
    process = TrainingProcess(config, loader)
    for inputs, labels in loader:
        process.member.compute_loss(process.model(inputs), labels)
    if rank == 1:
        with pytest.raises(UploadBlockedError):
            process.member.finish_round()
    else:
        counts = create_unsent_update(process.member).arrays[KEYS.counts]
        assert counts[3] == pytest.approx(3**2 / 5)


def test_rare_class_gets_noise_if_ranks_may_hold_copies(create_federation, tmp_path):
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    run_ranks(create_update_of_unseedable_copies, tmp_path, config)


def create_reordered_loader(rank, exposes_labels, noise_scale, drop_last=False):
    """Return all 400 samples in an order that depends on ``rank``."""
    rows = torch.randperm(400, generator=torch.Generator().manual_seed(rank))
    dataset = TransformedDataset(lambda inputs: inputs + noise_scale * torch.randn(6), rows)
    dataset.targets = LABELS[rows] if exposes_labels else None
    return data.DataLoader(dataset, 32, True, drop_last=drop_last)


def create_updates_of_reordered_copies(rank, directory, config):
    for exposes_labels in (True, False):
        client = fedmerge.Client(config, state_directory=directory / str(exposes_labels))
        loader = create_reordered_loader(rank, exposes_labels, 0.1)
        member = TrainingProcess(client, loader).train_batches(loader).member
        if rank == 1:
            with pytest.raises(UploadBlockedError):
                member.finish_round()
        else:
            assert create_unsent_update(member).arrays[KEYS.counts][3] == pytest.approx(2**2 / 5)


def test_rare_class_gets_noise_if_ranks_hold_reordered_copies(create_federation, tmp_path):
    config = CatalogFederation(create_federation, tmp_path).paths[0]
    run_ranks(create_updates_of_reordered_copies, tmp_path, config)


def count_reordered_copies(rank, directory, noise_scale):
    for exposes_labels, drop_last in itertools.product((False, True), repeat=2):
        assert count_samples(create_reordered_loader(rank, exposes_labels, noise_scale, drop_last)) == 400


def test_reordered_copies_count_once(tmp_path):
    run_ranks(count_reordered_copies, tmp_path, 0)


@pytest.mark.xfail(reason="Under fixed seeds, a sample's augmentation depends on its index.", strict=True)
def test_reordered_augmented_copies_count_once(tmp_path):
    run_ranks(count_reordered_copies, tmp_path, 0.1)


def test_fixed_seeds_apply_to_reachable_generators_and_restore_them():
    def create_source(seed):
        class Source:
            generator = np.random.default_rng(seed)

        source = Source()
        source.functions = [random.Random(seed).random, np.random.RandomState(seed).normal]
        return source

    def draw_values(source):
        return [source.generator.random(), *(function() for function in source.functions)]

    first, second = create_source(1), create_source(2)
    with use_fixed_seeds(first):
        expected_values = draw_values(first)
    with use_fixed_seeds(second, random.random, np.random.normal):  # Global generators change no seed.
        assert draw_values(second) == expected_values
    assert draw_values(first) == draw_values(create_source(1))


def test_fixed_seeds_give_each_generator_a_distinct_sequence():
    functions = [random.random, np.random.random, lambda: torch.rand(())]
    for seed in range(2):
        functions += [
            random.Random(seed).random,
            np.random.default_rng(seed).random,
            np.random.RandomState(seed).rand,
            partial(torch.rand, (), generator=torch.Generator().manual_seed(seed)),
        ]
    with use_fixed_seeds(functions):
        assert len({float(function()) for function in functions}) == len(functions)


def count_one_hot_samples(rank, directory):
    inputs = torch.eye(6)[torch.arange(400) % 6]
    for rows in (slice(rank, None, 2), slice(None)):
        loader = data.DataLoader(data.TensorDataset(inputs[rows], LABELS[rows]), 32, True)
        assert count_samples(loader) == count_samples(loader, compute_loss) == 400


def test_one_hot_samples_of_two_ranks_count_once(tmp_path):
    run_ranks(count_one_hot_samples, tmp_path)


def test_checksum_depends_on_rows_but_not_on_their_order_batching_or_zero_padding():
    rows = torch.tensor([[1, 0, 1, 0], [0, 1, 0, 1]])
    assert compute_checksum(rows) == compute_checksum([rows[1:], rows[:1, :3]])
    assert compute_checksum(rows) != compute_checksum(torch.tensor([[1, 0, 0, 1], [0, 1, 1, 0]]))


def count_unseedable_copies(rank, directory):
    assert count_samples(data.DataLoader(TransformedDataset(create_unseedable_transform(rank)), 32)) == 400


@pytest.mark.xfail(reason="No read of one rank equals a read of the other.", strict=True)
def test_copies_whose_augmentation_cannot_be_seeded_count_once(tmp_path):
    run_ranks(count_unseedable_copies, tmp_path)


def count_reproducibly_augmented_copies(rank, directory):
    class ReseededStream(data.IterableDataset):
        def __iter__(self):
            return iter(AugmentedStream(generator=torch.Generator().manual_seed(rank)))

    assert count_samples(data.DataLoader(ReseededStream(), 32)) == 400


@pytest.mark.xfail(reason="Each rank repeats its own augmentation in every pass, like a shard.", strict=True)
def test_copies_whose_augmentation_is_reseeded_by_rank_in_each_pass_count_once(tmp_path):
    run_ranks(count_reproducibly_augmented_copies, tmp_path)


def count_synthetic_shards(rank, directory):
    generator = torch.Generator().manual_seed(rank)
    dataset = TransformedDataset(lambda inputs: torch.randn(6, generator=generator))
    assert count_samples(data.DataLoader(dataset, 32)) == 800


@pytest.mark.xfail(reason="Under fixed seeds, both ranks generate the same samples.", strict=True)
def test_samples_that_a_generator_synthesizes_count_once_per_rank(tmp_path):
    run_ranks(count_synthetic_shards, tmp_path)


def count_padded_stream(rank, directory):
    from accelerate.data_loader import IterableDatasetShard

    shard = IterableDatasetShard(AugmentedStream(), batch_size=32, num_processes=2, process_index=rank)
    assert count_samples(data.DataLoader(shard, 32)) == 400


@pytest.mark.xfail(reason="accelerate repeats samples to fill the last batch of each rank.", strict=True)
def test_padding_of_a_stream_that_accelerate_shards_is_not_counted(tmp_path):
    run_ranks(count_padded_stream, tmp_path)


def count_copies_with_unused_generator(rank, directory):
    generators = [torch.Generator().manual_seed(rank) for _ in range(2 - rank)]

    def add_noise(index, inputs):
        return inputs + torch.randn(6, generator=generators[index])

    for index in (0, -1):
        assert count_samples(data.DataLoader(TransformedDataset(partial(add_noise, index)), 32)) == 400


def test_copies_count_once_if_one_rank_references_an_unused_generator(tmp_path):
    run_ranks(count_copies_with_unused_generator, tmp_path)


def count_left_padded_sequences(rank, directory, padding_value):
    def collate_sequences(samples):
        sequences, labels = zip(*samples, strict=True)
        return torch.nn.utils.rnn.pad_sequence(sequences, True, padding_value, "left"), torch.stack(labels)

    samples = [(INPUTS[index].repeat(1 + index % 100, 1), LABELS[index]) for index in range(400)]
    for dataset in (samples[rank::2], samples):
        random.Random(rank).shuffle(dataset)
        assert count_samples(data.DataLoader(dataset, 32, collate_fn=collate_sequences)) == 400


def test_reordered_sequences_with_left_padding_count_once(tmp_path):
    run_ranks(count_left_padded_sequences, tmp_path, 0)


@pytest.mark.xfail(reason="The hash of a row ignores only zero padding.", strict=True)
def test_reordered_sequences_with_nonzero_padding_count_once(tmp_path):
    run_ranks(count_left_padded_sequences, tmp_path, 1)


def create_full_batch_loader(rows):
    def collate_full_batch(samples):
        assert len(samples) == 32
        return data.default_collate(samples)

    dataset = data.TensorDataset(INPUTS[rows], LABELS[rows])
    return data.DataLoader(dataset, 32, drop_last=True, collate_fn=collate_full_batch)


def count_samples_in_full_batches(rank, directory):
    for rows in (slice(rank, None, 2), slice(None)):
        assert count_samples(create_full_batch_loader(rows)) == 400


def test_ranks_are_compared_if_collate_fn_requires_full_batches(tmp_path):
    run_ranks(count_samples_in_full_batches, tmp_path)


@pytest.mark.xfail(
    reason="create_update reads the samples that drop_last omits as a short batch.", strict=True
)
def test_round_on_one_rank_completes_if_collate_fn_requires_full_batches(create_federation, tmp_path):
    config, loader = (
        CatalogFederation(create_federation, tmp_path).paths[0],
        create_full_batch_loader(slice(None)),
    )
    assert TrainingProcess(config, loader).train_batches(loader).finish_round().sample_count == 400


def count_copies_after_transient_error(rank, directory):
    errors = [OSError("The read timed out.")] * rank

    def collate_samples(samples):
        if len(samples) < 32 and errors:
            raise errors.pop()
        return data.default_collate(samples)

    loader = data.DataLoader(data.TensorDataset(INPUTS, LABELS), 32, collate_fn=collate_samples)
    assert count_samples(loader) == 400
    assert not errors


def test_copies_count_once_after_a_transient_error_in_the_short_batch(tmp_path):
    run_ranks(count_copies_after_transient_error, tmp_path)


def count_copies_after_consecutive_errors(rank, directory):
    errors = [OSError("The read timed out.")] * 2 * rank

    def collate_samples(samples):
        """Fail for the first short batch, and for the next batch of any size."""
        if errors and (len(samples) < 32 or len(errors) == 1):
            raise errors.pop()
        return data.default_collate(samples)

    loader = data.DataLoader(data.TensorDataset(INPUTS, LABELS), 32, collate_fn=collate_samples)
    with pytest.raises(OSError, match="The read timed out"):
        count_samples(loader)
    assert count_samples(loader) == 400


def test_consecutive_read_errors_in_the_short_batch_are_raised_on_all_ranks(tmp_path):
    run_ranks(count_copies_after_consecutive_errors, tmp_path)


def count_copies_with_generator_in_workers(rank, directory):
    generators = [torch.Generator().manual_seed(rank) for _ in range(2 - rank)]

    def add_noise(index, inputs):
        return inputs + torch.randn(6, generator=generators[index])

    for index in (0, -1):
        dataset = TransformedDataset(partial(add_noise, index))
        assert (
            count_samples(data.DataLoader(dataset, 32, num_workers=1, multiprocessing_context="fork")) == 400
        )


@pytest.mark.xfail(reason="Workers advance copies, so an unused generator shifts the seeds.", strict=True)
def test_copies_count_once_if_workers_use_one_of_several_generators(tmp_path):
    run_ranks(count_copies_with_generator_in_workers, tmp_path)
