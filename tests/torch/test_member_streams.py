"""Streams that are long, endless or sorted by class."""

import contextlib
import itertools
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils import data

import fedmerge.torch
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.importance import CLASS_SAMPLE_COUNT, IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.sample_store import SampleStore
from fedmerge.torch.data.samplers import can_rebuild_loader
from tests.torch.stream_training import (
    BATCH_SIZE,
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_batch,
    create_model,
    read_update,
    run_ranks,
    train_batches,
)


@pytest.fixture
def paths(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path).paths


def measure_losses(member):
    return [member.compute_loss(torch.zeros(1, 4), torch.tensor([label])).item() for label in range(4)]


def test_sorted_stream_is_covered_by_reads_that_do_not_depend_on_its_length(paths):
    read_counts = []
    for path, scale in zip(paths, (20, 40), strict=False):
        stream = Stream([[0]] * 2 * scale + [[1]] * scale + [[2]] * scale + [[3]])
        process = TrainingProcess(path, data.DataLoader(stream, None)).train_batches(stream)
        counts = np.array([2 * scale, scale, scale, 1]) * BATCH_SIZE
        reference = TrainingProcess(paths[3], [next(iter(stream))], class_counts=counts)
        assert measure_losses(process.member) == pytest.approx(measure_losses(reference.member), abs=0.25)
        update = process.finish_round()
        assert update.sample_count == counts.sum()
        assert update.arrays[KEYS.classes].tolist() == [0, 1, 2, 3]
        expected_mean = counts @ CENTERS[:4].numpy() / counts.sum()
        assert update.arrays["kronecker/0/input_mean"] == pytest.approx(expected_mean, abs=0.25)
        assert not process.member.client.get_state_path("samples-0").exists()
        read_counts.append(stream.read_count - counts.sum())
    assert read_counts[0] == read_counts[1] < 3 * IMPORTANCE_SAMPLE_COUNT


@pytest.mark.parametrize(("class_counts", "expected"), [(None, 30 * BATCH_SIZE), ([900] * 4, 3600)])
def test_endless_stream_counts_the_samples_that_were_trained_on(paths, class_counts, expected):
    stream = Stream([[0, 1, 2, 3]], is_endless=True)
    process = TrainingProcess(paths[0], stream, class_counts=class_counts)
    for inputs, labels in itertools.islice(stream, 30):
        with torch.no_grad():
            process.member.compute_loss(process.model(inputs), labels.flip(0))
        for _ in range(2):  # As a sharpness-aware optimizer does.
            process.member.compute_loss(process.model(inputs), labels).backward()
        process.optimizer.step()
    assert process.finish_round().sample_count == expected
    if class_counts is not None:
        process.member.load_version(0, personalize=True)
        assert process.model(CENTERS[:4]).argmax(dim=1).tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("trains_in_eval_mode", [False, True])
def test_validation_pass_with_gradients_enabled_stays_out_of_the_update(paths, trains_in_eval_mode):
    stream = Stream([[0, 1, 2]], is_endless=True)
    process = TrainingProcess(paths[0], stream)
    inputs, labels = create_batch([3], seed=1000)
    for _ in range(3):
        process.model.train(not trains_in_eval_mode)
        process.train_batches(itertools.islice(stream, 10))
        process.member.compute_loss(process.model.eval()(inputs), labels)
    update = process.finish_round()
    assert update.arrays[KEYS.classes].tolist() == [0, 1, 2]
    assert update.sample_count == 30 * BATCH_SIZE


def test_prior_moves_from_the_last_rounds_counts_to_this_rounds(create_federation, tmp_path):
    federation, stream = CatalogFederation(create_federation, tmp_path), Stream([[0]] * 20 + [[1]] * 20)
    TrainingProcess(federation.paths[0], stream).train_batches(stream).finish_round()
    federation.run_round(range(1, 4))
    stream = Stream([[0]] * 20 + [[2]] * 20)
    process = TrainingProcess(federation.paths[0], stream)
    losses = measure_losses(process.member)
    assert losses[0] < losses[1] < losses[2] == losses[3]
    losses = measure_losses(process.train_batches(stream).member)
    assert losses[0] == losses[2] < losses[1] == losses[3]


def test_epochs_over_a_stream_with_a_length_count_once(paths):
    class SizedStream(data.IterableDataset):
        def __len__(self):
            return 20 * BATCH_SIZE

        def __iter__(self):
            return (sample for batch in Stream([[0, 1]] * 20) for sample in zip(*batch, strict=True))

    loader = data.DataLoader(SizedStream(), 500)
    assert TrainingProcess(paths[0], loader).train_batches([*loader] * 2).finish_round().sample_count == 5000


def test_images_that_the_loop_mixes_are_not_used_for_the_update(paths):
    stream = Stream([[0, 1, 2, 3]], is_endless=True)
    process = TrainingProcess(paths[0], stream)
    for inputs, labels in itertools.islice(stream, 30):
        logits = process.model(inputs.lerp(inputs.roll(1, 0), 0.7) + 1)
        sum(process.member.compute_loss(logits, item) for item in (labels, labels.roll(1))).backward()
        process.optimizer.step()
    update = process.finish_round()
    assert update.sample_count == 30 * BATCH_SIZE
    input_mean = update.arrays["kronecker/0/input_mean"]
    assert input_mean == pytest.approx(CENTERS[:4].mean(dim=0).numpy(), abs=0.25)


def test_endless_stream_with_a_loss_function_gives_an_update(create_federation):
    def compute_loss(model, batch):
        return model(batch[0]).square().mean()

    model, stream = create_model(), Stream([[0]], is_endless=True)
    spec = fedmerge.torch.derive_spec(model, next(iter(stream)), loss_function=compute_loss)
    path = create_federation(1, spec=spec).config_paths["member-00"]
    process = TrainingProcess(path, stream, None, loss_function=compute_loss)
    for batch in itertools.islice(stream, 30):
        compute_loss(process.model, batch).backward()
        process.optimizer.step()
    assert process.finish_round().sample_count == 30 * BATCH_SIZE


def test_create_update_reads_a_stream_of_known_size_only_as_far_as_it_must():
    shuffled, ordered = (
        Stream([[0, 1, 2, 3]], is_endless=True),
        Stream([[0]] * 20 + [[1]] * 20, is_endless=True),
    )
    assert (
        fedmerge.torch.create_update(create_model(), shuffled, class_counts=[10**6] * 4).sample_count == 4e6
    )
    assert shuffled.read_count < 10 * IMPORTANCE_SAMPLE_COUNT
    for options in ({"class_counts": [5000, 5000, 0, 0]}, {"sample_count": 10_000}):
        update = fedmerge.torch.create_update(create_model(), ordered, **options)
        assert update.arrays[KEYS.classes].tolist() == [0, 1]


def fill_store(directory, batches):
    store = SampleStore(directory, 4, b"")
    for inputs, labels in batches:
        store.add_samples([inputs], labels.numpy())
    return store


def test_store_keeps_a_repeated_sample_once_and_skips_a_damaged_file(tmp_path):
    store = fill_store(tmp_path, [(CENTERS[:3], torch.tensor([0, 0, 3]))] * 5)
    assert store.class_counts.tolist() == [2, 0, 0, 1]
    next(tmp_path.glob("classes/*-3")).write_bytes(b"")
    assert [label for label, _ in fill_store(tmp_path, []).read_class_samples()] == [0, 0]


def test_store_uses_a_quarter_of_the_free_disk(tmp_path, monkeypatch, caplog):
    batches = list(Stream([[0, 1], [2, 3]]))
    assert fill_store(tmp_path / "a", batches).class_counts.tolist() == [CLASS_SAMPLE_COUNT] * 4
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=96 * (4096 + 24)))
    for _ in range(2):  # The second store counts the files of the first as available space.
        assert fill_store(tmp_path / "b", batches).class_counts.tolist() == [3] * 4
        assert len(list(tmp_path.glob("b/*/*"))) == 24
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=72 * (4096 + 24)))
    assert "has room for 24 samples" in caplog.text
    all_names, kept_names = (
        sorted(path.name for path in tmp_path.glob(f"{name}/uniform/*")) for name in "ab"
    )
    assert kept_names == all_names[:12]


def test_one_sample_of_each_of_many_classes_does_not_fill_the_disk(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=96 * (4096 + 24)))
    store = SampleStore(tmp_path, 200, b"")
    for labels in np.arange(200).reshape(-1, 4):
        store.add_samples([torch.randn(4, 6)], labels)
    assert len(list(tmp_path.glob("*/*"))) == 12 + 48
    assert "No more training samples are saved" in caplog.text


def test_one_mixed_batch_keeps_the_other_samples(paths):
    stream = Stream([[0, 1]] * 20 + [[2]] + [[0, 1]] + [[3]])
    process, batches = TrainingProcess(paths[0], stream), list(stream)
    process.train_batches(batches[:21])
    inputs, labels = batches[21]
    logits = process.model(inputs.lerp(inputs.roll(1, 0), 0.7))
    sum(process.member.compute_loss(logits, item) for item in (labels, labels.roll(1))).backward()
    process.optimizer.step()
    assert process.train_batches(batches[22:]).finish_round().arrays[KEYS.classes].tolist() == [0, 1, 2, 3]


def test_inputs_are_recorded_before_the_model_normalizes_them_in_place(paths):
    model, stream = create_model(), Stream([[0, 1, 2, 3]] * 20)
    model[0].register_forward_pre_hook(lambda _, inputs: inputs[0].sub_(50).div_(100))
    member = fedmerge.torch.Member(paths[0], model, stream, class_names=CLASS_NAMES)
    member.start_round()
    train_batches(member, model, torch.optim.SGD(model.parameters()), stream)
    member.finish_round()
    expected = (CENTERS[:4].mean(dim=0).numpy() - 50) / 100
    assert read_update(member).arrays["kronecker/0/input_mean"] == pytest.approx(expected, abs=0.01)


class CustomLoader(data.DataLoader):
    def __iter__(self):
        for inputs, labels in super().__iter__():
            yield inputs, 3 - labels


class EndlessLoader(data.DataLoader):
    def __iter__(self):
        while True:
            yield from super().__iter__()


class PrefetchingLoader(EndlessLoader):
    def __iter__(self):
        return (item for item, _ in itertools.pairwise(super().__iter__()))


SKEWED_LABELS = torch.cat([torch.arange(5000) % 3, torch.tensor([3])])


class AugmentedDataset(data.Dataset):
    def __len__(self):
        return len(SKEWED_LABELS)

    def __getitem__(self, index):
        return CENTERS[SKEWED_LABELS[index]] + torch.randn(6), SKEWED_LABELS[index]


def create_balanced_loader(loader_type, draw_count):
    sampler = data.WeightedRandomSampler(1 / SKEWED_LABELS.bincount()[SKEWED_LABELS], draw_count)
    return loader_type(AugmentedDataset(), BATCH_SIZE, sampler=sampler)


@pytest.mark.parametrize(
    ("loader_type", "draw_count", "epoch_count"),
    [
        (data.DataLoader, 5001, 1),
        (data.DataLoader, 2, 100),
        (CustomLoader, 5001, 1),
        (CustomLoader, 2, 100),
        (EndlessLoader, 5001, 1),
    ],
)
def test_augmented_copies_from_a_balancing_sampler_count_as_one_image(
    paths, loader_type, draw_count, epoch_count
):
    loader = create_balanced_loader(loader_type, draw_count)
    batches = itertools.islice(itertools.chain(*[loader] * epoch_count), len(loader) * epoch_count)
    update = TrainingProcess(paths[0], loader).train_batches(batches).finish_round()
    assert update.arrays[KEYS.counts][0 if loader_type is CustomLoader else 3] == pytest.approx(1 / 5)


def test_balancing_sampler_that_cannot_be_read_by_index_requires_class_counts(paths):
    loader = create_balanced_loader(PrefetchingLoader, 5001)
    with pytest.raises(fedmerge.InvalidInputError, match="Pass class_counts"):
        TrainingProcess(paths[0], loader)
    process = TrainingProcess(paths[0], loader, class_counts=SKEWED_LABELS.bincount())
    update = process.train_batches(itertools.islice(loader, len(loader))).finish_round()
    assert update.arrays[KEYS.counts][3] == pytest.approx(1 / 5)


@pytest.mark.parametrize("batch_count", [4, 24], ids=["within_first_read", "recorded"])
def test_class_counts_give_noise_to_a_rare_class_that_a_stream_oversamples(paths, batch_count):
    stream = Stream([[0, 1, 2, 3]] * batch_count)
    process = TrainingProcess(paths[0], stream, class_counts=[300, 300, 300, 2])
    counts = process.train_batches(stream).finish_round().arrays[KEYS.counts]
    assert counts[3] == pytest.approx(4 / 5)
    assert (counts[:3] >= 64).all()


def create_update_from_balanced_shards(rank, directory, config):
    torch.manual_seed(rank)
    loader = create_balanced_loader(data.DataLoader, 1000)
    process = TrainingProcess(config, loader).train_batches(loader)
    process.member.finish_round()
    counts = read_update(process.member).arrays[KEYS.counts]
    assert counts[3] == pytest.approx(4 / 5)
    assert (counts[:3] >= 64).all()


def test_ranks_that_balance_their_own_data_sets_count_each_image_once(paths, tmp_path):
    run_ranks(create_update_from_balanced_shards, tmp_path, paths[0])


class TruncatedLoader(data.DataLoader):
    def __iter__(self):
        yield from itertools.islice(super().__iter__(), 3)


class FixedStepLoader(data.DataLoader):
    def __iter__(self):
        iterator = super().__iter__()
        for _ in range(3):
            yield next(iterator)


class SharedIteratorLoader(data.DataLoader):
    """Its iterator outlasts an epoch, so it ignores a new ``batch_sampler``."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.iterator = itertools.cycle(super().__iter__())

    def __iter__(self):
        yield from itertools.islice(self.iterator, len(self))


class FinalizedLoader(data.DataLoader):
    """The finalizer releases a resource that a shallow copy shares, as it would a pool of workers."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.resource = SimpleNamespace(is_open=True)

    def __iter__(self):
        assert self.resource.is_open
        yield from super().__iter__()

    def __del__(self):
        self.resource.is_open = False


@pytest.mark.parametrize(
    "loader_type", [TruncatedLoader, FixedStepLoader, SharedIteratorLoader, FinalizedLoader]
)
def test_loader_subclass_with_a_sampler_gives_statistics_of_every_class(paths, loader_type):
    labels = torch.tensor([0, 1, 2, 3]).repeat_interleave(40)
    dataset = data.TensorDataset(CENTERS[labels] + torch.randn(len(labels), 6), labels)
    interleaved_indices = torch.arange(len(labels)).reshape(4, -1).T.flatten().tolist()
    loader = loader_type(dataset, 8, sampler=interleaved_indices)
    update = TrainingProcess(paths[0], loader).train_batches(loader).finish_round()
    assert update.arrays[KEYS.classes].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "is_accepted",
    [lambda labels: len(labels) == 50, lambda labels: len(labels.unique()) > 1],
    ids=["full_batches", "mixed_batches"],
)
def test_loader_subclass_that_filters_batches_gives_statistics_of_every_class(paths, is_accepted):
    class FilteringLoader(data.DataLoader):
        def __iter__(self):
            return (batch for batch in super().__iter__() if is_accepted(batch[1]))

    labels = torch.arange(330) // 100
    dataset = data.TensorDataset(CENTERS[labels] + torch.randn(len(labels), 6), labels)
    loader = FilteringLoader(dataset, 50, sampler=torch.randperm(len(labels)).tolist())
    update = TrainingProcess(paths[0], loader).train_batches(loader).finish_round()
    assert update.arrays[KEYS.classes].tolist() == [0, 1, 2, 3]


def test_loader_subclass_that_ignores_its_batch_sampler_is_not_read_by_index():
    assert not can_rebuild_loader(SharedIteratorLoader(range(8), 2, sampler=[0, 0, 1, 2]))
    assert can_rebuild_loader(TruncatedLoader(range(8), 2, sampler=[0, 0, 1, 2]))


def test_probe_of_an_endless_loader_that_skips_single_samples_terminates():
    class FilteringLoader(EndlessLoader):
        def __iter__(self):
            for index, batch in enumerate(super().__iter__()):
                if index == 100:
                    pytest.fail("The probe did not terminate within 100 batches.")
                if len(batch) > 1:
                    yield batch

    assert not can_rebuild_loader(FilteringLoader(range(8), 2, sampler=[0, 0, 1, 2]))


def test_restart_with_fewer_ranks_uses_and_deletes_the_samples_of_the_others(paths):
    stream = Stream([[0, 1]] * 20 + [[2]])
    process = TrainingProcess(paths[0], stream).train_batches(stream)
    directory = process.member.client.get_state_path("samples-0")
    directory.rename(directory.with_name("samples-1"))
    assert TrainingProcess(paths[0], stream).finish_round().arrays[KEYS.classes].tolist() == [0, 1, 2]
    assert not list(directory.parent.glob("samples-*"))


def test_load_version_checks_the_validation_inputs_although_the_counts_are_given(paths):
    batches = list(Stream([[0, 1, 2, 3]] * 4))
    options = {"class_counts": [250] * 4, "validation_loader": [(255 * x + 900, y) for x, y in batches]}
    member = fedmerge.torch.Member(paths[0], create_model(), batches, class_names=CLASS_NAMES, **options)
    with pytest.raises(fedmerge.InvalidInputError, match="same normalisation"):
        member.load_version()


def test_load_version_reports_without_training_samples_if_the_counts_are_given(paths):
    options = {"class_counts": [250] * 4, "validation_loader": list(Stream([[0, 1, 2, 3]]))}
    member = fedmerge.torch.Member(paths[0], create_model(), [], class_names=CLASS_NAMES, **options)
    assert member.load_version().number == 0


class EpochSampler(data.Sampler):
    """It has no length and repeats the indices, but fails the test before a read becomes a hang."""

    def __iter__(self):
        for _ in range(2000):
            yield from torch.randperm(len(SORTED_DATASET)).tolist()
        pytest.fail("The sampler was read for 2000 epochs.")


class EpochLoader(data.DataLoader):
    def __iter__(self):
        for _ in range(100):
            yield from super().__iter__()
        pytest.fail("The loader was read for 100 epochs.")


class SplittingLoader(data.DataLoader):
    def __iter__(self):
        for inputs, labels in super().__iter__():
            yield from zip(inputs.chunk(4), labels.chunk(4), strict=True)


SORTED_LABELS = torch.arange(256) // 64
SORTED_DATASET = data.TensorDataset(
    CENTERS[SORTED_LABELS] + torch.randn(256, 6, generator=torch.Generator().manual_seed(0)), SORTED_LABELS
)
INDEXED_LOADERS = {
    "endless_sampler": data.DataLoader(SORTED_DATASET, 32, sampler=EpochSampler()),
    "endless_batch_indexing": data.DataLoader(
        SORTED_DATASET, None, sampler=data.BatchSampler(EpochSampler(), 32, False)
    ),
    "endless_subclass": EpochLoader(SORTED_DATASET, 32, shuffle=True),
    "endless_sampler_in_subclass": SplittingLoader(
        SORTED_DATASET, None, sampler=data.BatchSampler(EpochSampler(), 128, False)
    ),
    "finite_subclass": SplittingLoader(SORTED_DATASET, 128),
}


@pytest.mark.parametrize("name", INDEXED_LOADERS)
def test_loss_function_reads_one_epoch_of_an_indexed_loader(create_federation, name):
    def compute_loss(model, batch):
        return model(batch[0]).square().mean()

    torch.manual_seed(0)
    spec = fedmerge.torch.derive_spec(create_model(), SORTED_DATASET[:2], loss_function=compute_loss)
    path = create_federation(1, spec=spec, importance="kronecker").config_paths["member-00"]
    update = TrainingProcess(path, INDEXED_LOADERS[name], None, loss_function=compute_loss).finish_round()
    assert update.sample_count == len(SORTED_DATASET)
    expected_mean = SORTED_DATASET.tensors[0].mean(dim=0).numpy()
    assert update.arrays["kronecker/0/input_mean"] == pytest.approx(expected_mean, abs=0.05)


@pytest.mark.parametrize("name", INDEXED_LOADERS)
def test_personalization_reads_an_indexed_loader_in_epochs(paths, name):
    member = fedmerge.torch.Member(
        paths[0], model := create_model(), INDEXED_LOADERS[name], class_names=CLASS_NAMES
    )
    member.load_version(0, personalize=True)
    assert model(CENTERS[:4]).argmax(dim=1).tolist() == [0, 1, 2, 3]


def test_probe_of_an_endless_loader_that_catches_errors_terminates():
    class RetryingLoader(data.DataLoader):
        def __iter__(self):
            for _ in range(100):
                with contextlib.suppress(Exception):
                    yield from (batch for batch in super().__iter__() if len(batch) > 1)
            pytest.fail("The probe did not terminate within 100 epochs.")

    assert not can_rebuild_loader(RetryingLoader(range(8), 2, sampler=[0, 0, 1, 2]))


def test_sample_count_ends_an_endless_loader_subclass_in_create_update():
    loader = INDEXED_LOADERS["endless_subclass"]
    assert fedmerge.torch.create_update(create_model(), loader, sample_count=256).sample_count == 256
