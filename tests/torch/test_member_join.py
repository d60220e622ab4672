"""A member on two ranks whose shards have different lengths, under ``DistributedDataParallel.join``."""

import itertools
import json
import shutil

import pytest
import torch
from torch import nn
from torch.distributed.algorithms.join import Join, Joinable, JoinHook

import fedmerge
from fedmerge.formats.update_schema import STEP_COUNT_KEY
from fedmerge.torch.member import base_monitor
from tests.torch.stream_training import (
    BATCH_SIZE,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_unsent_update,
    run_ranks,
)

SHORT_COUNT, LONG_COUNT, EPOCH_COUNT = 2, 5, 3


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


def start_process(config, rank, long_rank):
    """Return the process, with a parallel model and an optimizer without state, and its shard."""
    is_long = rank == long_rank
    batches = list(Stream([[0, 1]] * LONG_COUNT if is_long else [[2, 3]] * SHORT_COUNT, seed=is_long))
    process = TrainingProcess(config, batches)
    process.model = nn.parallel.DistributedDataParallel(process.model)
    process.optimizer = torch.optim.SGD(process.model.parameters(), lr=0.01)
    process.member.attach_optimizer(process.optimizer)
    return process, batches


def count_trained_samples(process):
    progress = json.loads(process.optimizer.state_dict()["param_groups"][0]["fedmerge_progress"])
    return sum(progress["trained_counts"].values())


def copy_state_directories(federation, directory, *names):
    federation.run_round()  # The next round has a drift correction.
    for name in names:
        shutil.copytree(federation.paths[0].parent / ".fedmerge", directory / name)


def load_update(directory):
    return fedmerge.Update.load(next(directory.glob("*/member-00/update.safetensors")))


def train_with_each_long_rank(rank, directory, config):
    for long_rank in range(2):
        client = fedmerge.Client(config, state_directory=directory / f"long-{long_rank}")
        (process, batches), expected_count = start_process(client, rank, long_rank), 0
        for _ in range(EPOCH_COUNT):
            with process.model.join():
                for index, batch in enumerate(batches):
                    process.train_batches([batch])
                    expected_count += BATCH_SIZE * (2 if index < SHORT_COUNT else 1)
                    assert count_trained_samples(process) == expected_count
            expected_count += BATCH_SIZE * (LONG_COUNT - len(batches))
            assert count_trained_samples(process) == expected_count
        create_unsent_update(process.member)


def test_counts_and_update_include_every_step_whichever_rank_has_the_short_shard(federation, tmp_path):
    copy_state_directories(federation, tmp_path, "long-0", "long-1")
    run_ranks(train_with_each_long_rank, tmp_path, federation.paths[0])
    expected, actual = (load_update(tmp_path / f"long-{rank}") for rank in range(2))
    assert actual.arrays[STEP_COUNT_KEY] == EPOCH_COUNT * LONG_COUNT
    assert actual.digest == expected.digest


def resume_after_the_short_shard(rank, directory, config):
    for name, boundaries in (("uninterrupted", (0, LONG_COUNT)), ("resumed", (0, 3, LONG_COUNT))):
        client, checkpoints = fedmerge.Client(config, state_directory=directory / name), [None]
        for start, end in itertools.pairwise(boundaries):
            process, batches = start_process(client, rank, long_rank=1)
            if start:
                process.load_checkpoint(checkpoints[0])
            with process.model.join():
                checkpoints = [process.train_batches(batches[start:end]).save_checkpoint()]
            torch.distributed.broadcast_object_list(checkpoints, 1)
        create_unsent_update(process.member)


def test_round_resumes_although_one_rank_has_no_remaining_batch(federation, tmp_path):
    copy_state_directories(federation, tmp_path, "uninterrupted", "resumed")
    run_ranks(resume_after_the_short_shard, tmp_path, federation.paths[0])
    assert load_update(tmp_path / "resumed").digest == load_update(tmp_path / "uninterrupted").digest


def revoke_base_after_the_short_shard(rank, directory, config):
    for long_rank in range(2):
        process, batches = start_process(config, rank, long_rank)
        call_indices, step_count = itertools.count(), 0

        def check_base(_monitor, call_indices=call_indices):
            if next(call_indices) > SHORT_COUNT:
                raise fedmerge.UploadRejectedError("base_version_too_old", "The base was withdrawn.")

        base_monitor.BaseMonitor.check_base = check_base
        with pytest.raises(fedmerge.UploadRejectedError, match="withdrawn"), process.model.join():
            for batch in batches:
                process.train_batches([batch])
                step_count += 1
        assert step_count == SHORT_COUNT + (rank == long_rank)


def test_joined_rank_raises_the_error_of_a_revoked_base(federation, tmp_path):
    run_ranks(revoke_base_after_the_short_shard, tmp_path, federation.paths[0])


def train_with_unaligned_steps(rank, directory, config):
    process, batches = start_process(config, rank, long_rank=1)
    with process.model.join():  # Rank 0 steps after its last batch, while rank 1 still accumulates.
        for number, (inputs, labels) in enumerate(batches, 1):
            process.member.compute_loss(process.model(inputs), labels).backward()
            if number % 3 == 0 or number == len(batches):
                process.optimizer.step()
                process.optimizer.zero_grad()
    assert count_trained_samples(process) == (SHORT_COUNT + LONG_COUNT) * BATCH_SIZE
    process.model = process.model.module  # Without Join, rank 0 waits in finish_round.
    process.train_batches(batches).member.finish_round()


def test_ranks_may_step_after_different_batches(federation, tmp_path):
    run_ranks(train_with_unaligned_steps, tmp_path, federation.paths[0])
    assert federation.operator.get_status().accepted_members == ("member-00",)


class BatchCounter(Joinable, JoinHook):
    join_device = torch.device("cpu")

    def __init__(self):
        super().__init__()
        self.batch_count = 0

    @property
    def join_process_group(self):
        return torch.distributed.group.WORLD

    def join_hook(self, **_):
        return self

    def main_hook(self):
        self.sum_batches(0)

    def count_batch(self):
        Join.notify_join_context(self)
        self.sum_batches(1)

    def sum_batches(self, batch_count):
        torch.distributed.all_reduce(total := torch.tensor(batch_count))
        self.batch_count += int(total)


def train_with_other_joinables(rank, directory, config):
    from torch.distributed.optim import ZeroRedundancyOptimizer

    (process, batches), counter = start_process(config, rank, long_rank=1), BatchCounter()
    sharded_optimizer = ZeroRedundancyOptimizer(process.model.parameters(), torch.optim.SGD, lr=0.01)
    process.member.attach_optimizer(sharded_optimizer)
    for optimizer, joinables in ((process.optimizer, []), (sharded_optimizer, [sharded_optimizer])):
        process.optimizer = optimizer
        with Join([process.model, *joinables, counter]):
            for batch in batches:
                process.train_batches([batch])
                counter.count_batch()
    assert counter.batch_count == 2 * (SHORT_COUNT + LONG_COUNT)
    assert create_unsent_update(process.member).arrays[STEP_COUNT_KEY] == 2 * LONG_COUNT


def test_other_joinables_may_communicate_after_a_step(federation, tmp_path):
    run_ranks(train_with_other_joinables, tmp_path, federation.paths[0])
