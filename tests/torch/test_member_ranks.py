"""A member on two ranks, each with its own classes in its shard of a stream."""

import contextlib
import itertools
import os
import shutil
import socket
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.torch.data.samplers import unwrap_loader
from fedmerge.torch.member import base_monitor, process_groups, reviewer
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.shared_loaders import run_with_shared_loaders
from fedmerge.torch.personalization import fine_tuning
from tests.torch.stream_training import (
    BATCH_SIZE,
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_batch,
    create_model,
    create_rank_member,
    create_unsent_update,
    run_ranks,
    train_batches,
)

STEP_COUNT = 20


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


def create_shard(rank, batch_count=STEP_COUNT):
    """The last class of each shard is beyond the samples that ``start_round`` reads."""
    return Stream([[rank]] * (batch_count - 1) + [[rank + 2]], seed=rank)


def shard_model(model):
    from torch.distributed import device_mesh, fsdp

    mesh = device_mesh.init_device_mesh("cpu", (2,))
    fsdp.fully_shard(model[0], mesh=mesh)
    return fsdp.fully_shard(model, mesh=mesh)


def train_with_each_wrapper(rank, directory, config):
    from torch.distributed import checkpoint
    from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

    def start_process(name, wrap, is_wrapped_first):
        client = fedmerge.Client(config, state_directory=directory / name)
        model = wrap(create_model(5)) if is_wrapped_first else create_model()
        member = create_rank_member(
            client, model, create_shard(rank), class_names=CLASS_NAMES, validation_loader=batches[:1]
        )
        member.start_round()
        model = model if is_wrapped_first else wrap(model)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
        member.attach_optimizer(optimizer)
        return member, model, optimizer

    def collect_state(model, optimizer):
        return dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True))

    batches = list(create_shard(rank))
    member, model, optimizer = start_process("replicated", nn.parallel.DistributedDataParallel, False)
    train_batches(member, model, optimizer, batches)
    create_unsent_update(member)

    member, model, optimizer = start_process("sharded", shard_model, False)
    train_batches(member, model, optimizer, batches[:8])
    checkpoint.save(collect_state(model, optimizer), checkpoint_id=directory / "checkpoint")
    train_batches(member, model, optimizer, batches[8:11])
    member, model, optimizer = start_process("sharded", shard_model, True)
    checkpoint.load(state := collect_state(model, optimizer), checkpoint_id=directory / "checkpoint")
    set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
    train_batches(member, model, optimizer, batches[8:])
    member.finish_round()

    member.load_version(0)
    expected = create_model()
    fedmerge.torch.load_model(expected, member.client.download_model(0), spec=member.client.get_spec())
    torch.testing.assert_close(model(CENTERS), expected(CENTERS))
    with pytest.raises(fedmerge.InvalidInputError, match="before wrapping"):
        create_rank_member(config, shard_model(create_model()), [], class_names=CLASS_NAMES).load_version(0)


def test_restarted_fsdp_gives_the_update_of_uninterrupted_ddp(federation, tmp_path):
    federation.run_round()
    federation.operator.add_classes(["tea"])
    for name in ("replicated", "sharded"):
        shutil.copytree(federation.paths[0].parent / ".fedmerge", tmp_path / name)
    run_ranks(train_with_each_wrapper, tmp_path, federation.paths[0])
    replicated, sharded = (
        fedmerge.Update.load(next((tmp_path / name).glob("*/member-00/update.safetensors")))
        for name in ("replicated", "sharded")
    )
    assert federation.operator.get_status().accepted_members == ("member-00",)
    assert replicated.sample_count == sharded.sample_count == 2 * STEP_COUNT * BATCH_SIZE
    assert sharded.arrays[KEYS.classes].tolist() == [0, 1, 2, 3]
    for name, array in replicated.tensors.items():
        np.testing.assert_allclose(sharded.tensors[name], array, atol=1e-5)


def score_larger_catalog_within_a_round(rank, directory, config, operator_config, name):
    operator, batches = fedmerge.OperatorClient(operator_config, name), list(create_shard(rank))
    for index, wrap in enumerate((nn.parallel.DistributedDataParallel, shard_model)):
        model, client = create_model(), fedmerge.Client(config, state_directory=directory / str(index))
        member = create_rank_member(
            client, model, batches, class_names=CLASS_NAMES, validation_loader=batches
        )
        member.start_round()
        model = wrap(model)
        member.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), lr=0.01))
        train_batches(member, model, optimizer, batches[:2])
        if rank == 0:
            operator.add_classes([f"added-{index}"])
        assert list(member.compare_versions().versions) == [0]
        assert member.export_model(directory / "export").unknown_threshold is not None
        train_batches(member, model, optimizer, batches[2:])
        logits = [None, None]
        torch.distributed.all_gather_object(logits, model(CENTERS).tolist())
        assert logits[0] == logits[1]


def test_scoring_after_a_catalog_change_keeps_the_ranks_synchronized(federation, shared_cluster, tmp_path):
    arguments = shared_cluster.operator_config_path, federation.operator.federation
    run_ranks(score_larger_catalog_within_a_round, tmp_path, federation.paths[0], *arguments)


def train_uneven_shards(rank, directory, config):
    shard = create_shard(rank, STEP_COUNT + 3 * rank)
    process = TrainingProcess(config, shard)
    model = nn.parallel.DistributedDataParallel(process.model)
    for _ in range(2):
        with model.join():
            train_batches(process.member, model, process.optimizer, shard)
    assert process.finish_round().sample_count == 2 * (2 * STEP_COUNT + 3) * BATCH_SIZE


def test_rank_whose_shard_ends_early_blocks_no_step(federation, tmp_path):
    run_ranks(train_uneven_shards, tmp_path, federation.paths[0])
    assert federation.operator.get_status().accepted_members == ("member-00",)


def fail_on_all_ranks(rank, directory, config):
    with pytest.raises(fedmerge.InvalidInputError, match="label 5"):
        TrainingProcess(config, Stream([[5 * rank]]))
    with pytest.raises(fedmerge.InvalidInputError, match="not a pair"):
        TrainingProcess(config, [CENTERS] if rank else Stream([[0]]))
    base_monitor.POLL_INTERVAL_SECONDS, base_monitor.is_base_undone = 0, lambda *_: rank == 0
    stream = Stream([[rank]], is_endless=True)
    with pytest.raises(fedmerge.UploadRejectedError, match="withdrawn"):
        TrainingProcess(config, stream).train_batches(stream)


def test_every_rank_raises_the_error_of_one(federation, tmp_path):
    run_ranks(fail_on_all_ranks, tmp_path, federation.paths[0])
    assert federation.operator.get_status().accepted_members == ()


def create_mixed_shard(rank):
    """Classes 2 and 3 exceed ``CLASS_SAMPLE_COUNT`` on each rank, but not in the uniform sample."""
    return Stream([[rank] * 121 + [2, 2, 3, 3]] * STEP_COUNT, seed=rank)


def train_with_and_without_restarts(rank, directory, config):
    batches = list(create_mixed_shard(rank))
    for name, boundaries in (("uninterrupted", (0, STEP_COUNT)), ("restarted", (0, 1, 9, STEP_COUNT))):
        client, checkpoint = fedmerge.Client(config, state_directory=directory / name), None
        for start, end in itertools.pairwise(boundaries):
            process = TrainingProcess(client, create_mixed_shard(rank))
            if checkpoint:
                process.load_checkpoint(checkpoint)
            model = nn.parallel.DistributedDataParallel(process.model)
            train_batches(process.member, model, process.optimizer, batches[start:end])
            checkpoint = process.save_checkpoint()
            train_batches(process.member, model, process.optimizer, batches[end : end + 3])
        create_unsent_update(process.member)


def test_update_depends_on_neither_restarts_nor_the_rank_count(federation, tmp_path):
    federation.run_round()
    for name in ("uninterrupted", "restarted", "single"):
        shutil.copytree(federation.paths[0].parent / ".fedmerge", tmp_path / name)
    run_ranks(train_with_and_without_restarts, tmp_path, federation.paths[0])
    uninterrupted, restarted = (
        fedmerge.Update.load(next((tmp_path / name).glob("*/member-00/update.safetensors")))
        for name in ("uninterrupted", "restarted")
    )
    assert restarted.digest == uninterrupted.digest

    class GlobalBatches:
        def __iter__(self):
            for batches in zip(create_mixed_shard(0), create_mixed_shard(1), strict=True):
                yield tuple(map(torch.cat, zip(*batches, strict=True)))

    client = fedmerge.Client(federation.paths[0], state_directory=tmp_path / "single")
    expected = TrainingProcess(client, GlobalBatches()).train_batches(GlobalBatches()).finish_round()
    assert restarted.sample_count == expected.sample_count
    for key in (KEYS.counts, KEYS.means, KEYS.feature_mean, "kronecker/0/input_mean"):
        actual_array, expected_array = (item.arrays[key].astype(np.float32) for item in (restarted, expected))
        np.testing.assert_allclose(actual_array, expected_array, rtol=2**-7, atol=1e-4)  # bfloat16 rounding.
    for name, array in expected.tensors.items():
        np.testing.assert_allclose(restarted.tensors[name], array, atol=1e-4)


class SampleStream(torch.utils.data.IterableDataset):
    def __init__(self, dataset):
        self.samples = list(dataset)

    def __iter__(self):
        generator = torch.Generator().manual_seed(torch.distributed.get_rank())  # Ranks augment differently.
        return ((x + 0.1 * torch.randn(x.shape, generator=generator), label) for x, label in self.samples)


def train_with_prepared_loaders(rank, directory, config):
    from accelerate import Accelerator

    os.environ.update(WORLD_SIZE="2", LOCAL_WORLD_SIZE="2", RANK=str(rank), LOCAL_RANK=str(rank))
    accelerator, labels = Accelerator(cpu=True), torch.arange(128) // 8 % 4
    assert accelerator.num_processes == 2
    torch.manual_seed(0)
    dataset = torch.utils.data.TensorDataset(CENTERS[labels] + torch.randn(128, CENTERS.shape[1]), labels)
    for name, source, shuffle in [("indexed", dataset, True), ("stream", SampleStream(dataset), False)]:
        loader = accelerator.prepare(torch.utils.data.DataLoader(source, 8, shuffle))
        client, model = fedmerge.Client(config, state_directory=directory / name), create_model()
        member = create_rank_member(client, model, loader, class_names=CLASS_NAMES, validation_loader=loader)
        member.start_round()
        parallel_model = nn.parallel.DistributedDataParallel(model)
        train_batches(member, parallel_model, torch.optim.SGD(model.parameters(), lr=0.01), loader)
        create_unsent_update(member)
        member.load_version(0, personalize=True)
        if rank == 0:
            update = fedmerge.Update.load(client.get_state_path("update.safetensors"))
            assert (update.sample_count, update.arrays[KEYS.classes].tolist()) == (128, [0, 1, 2, 3])
            assert sum(len(labels) for _, labels in unwrap_loader(loader, keeps_device=True)) >= 64


def test_loaders_that_accelerate_prepared_block_no_rank(federation, tmp_path):
    run_ranks(train_with_prepared_loaders, tmp_path, federation.paths[0])


def load_version_with_one_empty_loader(rank, directory, config):
    batches = list(Stream([[0, 1, 2, 3]]))
    options = {"class_names": CLASS_NAMES, "class_counts": [250] * 4, "validation_loader": batches}
    for empty_rank in range(2):
        client = fedmerge.Client(config, state_directory=directory / f"state-{empty_rank}")
        member = create_rank_member(client, create_model(), [] if rank == empty_rank else batches, **options)
        assert member.load_version().number == 0


def test_load_version_blocks_no_rank_if_only_one_loader_is_empty(federation, tmp_path):
    run_ranks(load_version_with_one_empty_loader, tmp_path, federation.paths[0])


def load_version_with_one_validation_loader(rank, directory, config):
    batches = list(Stream([[0, 1, 2, 3]]))
    for validating_rank in range(2):
        options = {"validation_loader": batches if rank == validating_rank else None}
        member = create_rank_member(config, create_model(), batches, class_names=CLASS_NAMES, **options)
        assert member.load_version().number == 0


def test_load_version_needs_a_validation_loader_on_no_more_than_one_rank(federation, tmp_path):
    run_ranks(load_version_with_one_validation_loader, tmp_path, federation.paths[0])


def personalize_with_sorted_shards(rank, directory, config):
    shards = [list(Stream([[2 * index, 2 * index + 1]] * (1 + index), seed=index)) for index in range(2)]
    dataset = torch.utils.data.TensorDataset(*map(torch.cat, zip(*shards[rank], strict=True)))
    inputs, labels = create_batch([0, 1, 2, 3], seed=7)
    sampler = torch.utils.data.SubsetRandomSampler(range(len(dataset)))
    for loader in (
        shards[rank],
        torch.utils.data.DataLoader(dataset, 125, shuffle=True),
        torch.utils.data.DataLoader(dataset, 125, sampler=sampler),
    ):
        torch.manual_seed(0)
        member = create_rank_member(config, model := create_model(), loader, class_names=CLASS_NAMES)
        random_state = torch.get_rng_state()
        member.load_version(0, personalize=True)
        assert torch.equal(torch.get_rng_state(), random_state)
        is_correct = model(inputs).argmax(dim=1) == labels
        assert min(is_correct[labels == label].float().mean() for label in range(4)) > 0.8


def test_personalization_fits_the_classes_of_every_rank(federation, tmp_path):
    run_ranks(personalize_with_sorted_shards, tmp_path, federation.paths[0])


def personalize_with_balanced_samplers(rank, directory, config):
    def record_batch(logits, labels, log_prior, **options):
        batch_labels.append(labels)
        batch_priors.append(log_prior.softmax(dim=0))
        return compute_loss(logits, labels, log_prior, **options)

    compute_loss, fine_tuning.compute_loss = fine_tuning.compute_loss, record_batch
    torch.manual_seed(rank)
    labels = (torch.arange(1000) % 20 - 16).clamp(min=0)
    dataset = torch.utils.data.TensorDataset(CENTERS[labels] + torch.randn(1000, CENTERS.shape[1]), labels)
    sampler = torch.utils.data.WeightedRandomSampler(1 / labels.bincount()[labels], 1000)
    loader = torch.utils.data.DataLoader(dataset, 50, sampler=sampler)
    for sharding in ("disjoint", "replicated"):
        batch_labels, batch_priors = [], []
        member = fedmerge.torch.Member(
            config, create_model(), loader, class_names=CLASS_NAMES, sharding=sharding
        )
        member.load_version(0, personalize=True)
        if rank == 0:
            counts = torch.cat(batch_labels).bincount()
            torch.testing.assert_close(batch_priors[0], counts / counts.sum(), atol=0.1, rtol=0)


def test_personalization_has_the_prior_of_its_batches_with_balanced_samplers(federation, tmp_path):
    run_ranks(personalize_with_balanced_samplers, tmp_path, federation.paths[0])


def read_shared_loaders(rank, directory):
    class FailingLoader:
        def __iter__(self):
            yield rank
            if rank == 1:
                raise OSError("A file of rank 1 is missing.")

    def read_passes(finite_loader, endless_loader):
        return [*zip(finite_loader, finite_loader, strict=True)], [*itertools.islice(endless_loader, 3)]

    run = partial(run_with_shared_loaders, RankGroup(), isolate_reads=contextlib.nullcontext)
    with pytest.raises(OSError, match="rank 1"):
        run(list, [FailingLoader()])
    result = run(read_passes, [[[0], [1, 2]][rank], itertools.repeat(rank)])
    assert result == ([(0, 0), (1, 1), (2, 2)], [0, 1, 0])


def test_shared_loaders_have_independent_passes_and_raise_on_every_rank(tmp_path):
    run_ranks(read_shared_loaders, tmp_path)


def compare_refit_on_all_shards(rank, directory, config):
    scored_labels, measure_accuracy = set(), reviewer.measure_accuracy

    def record_labels(model, loader, *arguments):
        scored_labels.update(label for _, labels in loader for label in labels.tolist())
        return measure_accuracy(model, loader, *arguments)

    reviewer.measure_accuracy = record_labels
    loader = Stream([[2 * rank, 2 * rank + 1]], is_endless=True, seed=rank)
    create_rank_member(config, create_model(), loader, class_names=CLASS_NAMES).load_version()
    assert scored_labels == (set() if rank else {0, 1, 2, 3})


def test_refit_is_compared_on_the_batches_of_every_rank(federation, tmp_path):
    federation.run_round()
    federation.run_round()
    run_ranks(compare_refit_on_all_shards, tmp_path, federation.paths[0])


def initialize_group_after_start_round(rank, directory, config):
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
    batches = list(Stream([[0, 1, 2, 3]]))
    process = TrainingProcess(fedmerge.Client(config, state_directory=directory / f"state-{rank}"), batches)
    torch.distributed.init_process_group("gloo", (directory / "late-store").as_uri(), rank=rank, world_size=2)
    for function in (partial(process.train_batches, batches), process.optimizer.step, process.finish_round):
        with pytest.raises(fedmerge.InvalidInputError, match="process group before start_round") as error:
            function()
        assert error.value.code == "round_not_started"
    process.member.start_round()
    process.train_batches(batches).member.finish_round()


def test_process_group_that_starts_after_start_round_is_refused_before_training(federation, tmp_path):
    run_ranks(initialize_group_after_start_round, tmp_path, federation.paths[0])
    assert federation.operator.get_status().accepted_members == ("member-00",)


def destroy_group_before_finish_round(rank, directory, config):
    batches = list(Stream([[2 * rank, 2 * rank + 1]]))
    process = TrainingProcess(config, batches).train_batches(batches)
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
    with pytest.raises(fedmerge.InvalidInputError, match="before destroy_process_group") as error:
        process.member.finish_round()
    assert error.value.code == "round_not_started"
    # run_ranks ends with a barrier.
    torch.distributed.init_process_group("gloo", (directory / "new-store").as_uri(), rank=rank, world_size=2)


def test_finish_round_is_refused_after_the_process_group_is_destroyed(federation, tmp_path):
    run_ranks(destroy_group_before_finish_round, tmp_path, federation.paths[0])
    assert federation.operator.get_status().accepted_members == ()


def call_member_after_destroying_group(rank, directory, config):
    from torch.distributed import device_mesh, fsdp

    batches = list(Stream([[2 * rank, 2 * rank + 1]]))
    member = create_rank_member(config, create_model(), batches, class_names=CLASS_NAMES)
    sharded_process = TrainingProcess(config, batches)
    fsdp.fully_shard(sharded_process.model, mesh=device_mesh.init_device_mesh("cpu", (2,)))
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
    for function in (
        partial(member.load_version, personalize=True),
        member.start_round,
        sharded_process.member.finish_round,
        sharded_process.member.load_version,
    ):
        with pytest.raises(fedmerge.InvalidInputError, match="before destroy_process_group") as error:
            function()
        assert error.value.code == "round_not_started"
    if rank == 0:
        assert member.load_version().number == 0
    # run_ranks ends with a barrier.
    torch.distributed.init_process_group("gloo", (directory / "new-store").as_uri(), rank=rank, world_size=2)


def test_calls_that_need_all_ranks_are_refused_after_the_process_group_is_destroyed(federation, tmp_path):
    run_ranks(call_member_after_destroying_group, tmp_path, federation.paths[0])


def personalize_after_loading_without_group(rank, directory, config):
    batches = list(Stream([[2 * rank, 2 * rank + 1]]))
    member = create_rank_member(
        config, create_model(), batches, validation_loader=batches, class_names=CLASS_NAMES
    )
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
    if rank == 0:
        member.load_version()
        with pytest.raises(fedmerge.InvalidInputError, match="before destroy_process_group"):
            member.load_version(personalize=True)
    torch.distributed.init_process_group("gloo", (directory / "new-store").as_uri(), rank=rank, world_size=2)


def test_load_version_does_not_end_the_refusal_after_the_process_group_is_destroyed(federation, tmp_path):
    run_ranks(personalize_after_loading_without_group, tmp_path, federation.paths[0])


def start_on_machines_without_a_known_interface(rank, directory):
    del os.environ["GLOO_SOCKET_IFNAME"]
    socket.gethostname, process_groups._identify_network = lambda: "localhost", lambda: f"machine-{rank}"
    with pytest.raises(fedmerge.InvalidInputError, match="GLOO_SOCKET_IFNAME") as error:
        RankGroup().run_on_all_ranks(int)
    assert error.value.code == "missing_network_interface"
    process_groups._find_local_address = lambda host: "127.0.0.1"
    assert RankGroup().run_on_all_ranks(lambda: rank) == [0, 1]
    assert "GLOO_SOCKET_IFNAME" not in os.environ


def test_ranks_on_several_machines_do_not_wait_on_loopback_addresses(tmp_path):
    run_ranks(start_on_machines_without_a_known_interface, tmp_path)
