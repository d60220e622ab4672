"""Collective operations in a member's functions, which rank 0 calls without the other ranks."""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial

import pytest
import torch
from torch import distributed, nn
from torch.distributed import _functional_collectives as functional_collectives
from torch.utils import data

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.collectives import allow_all_reduce, isolate_rank
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.shared_loaders import run_with_shared_loaders
from tests.torch.stream_training import (
    BATCH_SIZE,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_batch,
    create_model,
    create_rank_member,
    read_update,
    run_ranks,
)


def reduce_value(value, operation=distributed.ReduceOp.SUM, group=None):
    tensor = torch.tensor(value)
    distributed.all_reduce(tensor, operation, group)
    return tensor.item()


def compute_local_loss(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1], reduction="sum")


def compute_normalized_loss(model, batch):
    """Divide by the mean target count of the ranks, with the code of a loss of transformers."""
    from transformers.models.mask2former.modeling_mask2former import Mask2FormerLoss

    target_count = Mask2FormerLoss.get_num_masks(None, [batch[1]], "cpu")
    return compute_local_loss(model, batch) / target_count


def train_with_all_reduce(rank, directory, config):
    from accelerate import PartialState

    os.environ.update(
        RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2", OMP_NUM_THREADS="1"
    )
    assert PartialState(cpu=True).num_processes == 2
    model, batches = create_model(), list(Stream([[0, 1, 2, 3]] * (2 + rank), seed=rank))
    member = create_rank_member(
        config, model, batches, validation_loader=batches, loss_function=compute_normalized_loss
    )
    member.start_round()
    parallel_model = nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters())
    member.attach_optimizer(optimizer)
    for batch in batches[:2]:
        optimizer.zero_grad()
        compute_normalized_loss(parallel_model, batch).backward()
        optimizer.step()
    member.finish_round()
    assert read_update(member).sample_count == 5 * BATCH_SIZE


@pytest.fixture
def federation(create_federation, tmp_path):
    model = create_model()
    fedmerge.torch.save_model(model, tmp_path / "initial")
    spec = fedmerge.torch.derive_spec(model, create_batch([0, 1], 0), loss_function=compute_local_loss)
    return create_federation(3, spec=spec, importance="kronecker", initial_model=tmp_path / "initial")


def test_round_completes_if_a_loss_of_transformers_calls_all_reduce(federation, tmp_path):
    run_ranks(train_with_all_reduce, tmp_path, federation.config_paths["member-00"])
    assert federation.operator.get_status().accepted_members == ("member-00",)


def start_round_with_cached_all_reduce(rank, directory, config):
    get_total = cache(partial(reduce_value, rank + 1))
    for loss_function in (
        lambda model, batch: get_total() * compute_local_loss(model, batch),
        lambda model, batch: compute_local_loss(model, batch) * get_total(),
    ):
        member = create_rank_member(
            config, create_model(), list(Stream([[0, 1]])), loss_function=loss_function
        )
        with pytest.raises(fedmerge.InvalidInputError, match="without the other ranks"):
            member.start_round()
    assert get_total() == 3
    member.start_round()


def test_all_reduce_in_loss_function_is_refused_before_its_result_is_cached(federation, tmp_path):
    run_ranks(start_round_with_cached_all_reduce, tmp_path, federation.config_paths["member-00"])


def train_with_reducing_sampler(rank, directory, config):
    class ReducingSampler(data.SequentialSampler):
        def __iter__(self):
            return iter(range(reduce_value(len(self), distributed.ReduceOp.MIN)))

    dataset = data.TensorDataset(*create_batch([0, 1, 2, 3], 0))
    loader = data.DataLoader(dataset, 4, sampler=ReducingSampler(dataset))
    process = TrainingProcess(config, loader, sharding="replicated")
    assert process.train_batches(loader).finish_round().sample_count == len(dataset)


def test_round_completes_if_the_sampler_calls_all_reduce(create_federation, tmp_path):
    run_ranks(train_with_reducing_sampler, tmp_path, CatalogFederation(create_federation, tmp_path).paths[0])


def call_functional_collectives(rank, directory):
    def compute_sum(group):
        return functional_collectives.all_reduce(torch.ones(1), "sum", group).item()

    run_function = RankGroup().run_on_first_rank
    with pytest.raises(fedmerge.InvalidInputError, match="without the other ranks"):
        run_function(partial(compute_sum, distributed.group.WORLD))
    assert run_function(partial(compute_sum, distributed.new_group([0]))) == 1
    assert compute_sum(distributed.group.WORLD) == 2


def test_functional_collectives_on_first_rank_are_refused(tmp_path):
    run_ranks(call_functional_collectives, tmp_path)


def call_collective_overload(rank, directory):
    def compute_sum():
        operators, group_name = torch.ops._c10d_functional, distributed.group.WORLD.group_name
        return operators.wait_tensor(operators.all_reduce.default(torch.ones(1), "sum", group_name)).item()

    with pytest.raises(fedmerge.InvalidInputError, match="without the other ranks"), isolate_rank():
        compute_sum()  # Both ranks call it, so that the test cannot deadlock.


def test_overload_of_a_collective_on_an_isolated_rank_is_refused(tmp_path):
    run_ranks(call_collective_overload, tmp_path)


@allow_all_reduce()
def call_collectives_on_first_rank(rank, directory):
    run_function, tensor = RankGroup().run_on_first_rank, torch.ones(1)
    assert run_function(partial(reduce_value, 3)) == 6
    assert run_function(partial(reduce_value, 3, group=distributed.new_group())) == 6
    assert run_function(partial(reduce_value, 3, distributed.ReduceOp.MAX)) == 3
    assert run_function(lambda: distributed.all_reduce(tensor, async_op=True).wait())
    run_function(distributed.barrier)
    run_function(partial(distributed.all_gather, [torch.empty(1)], tensor, distributed.new_group([0])))
    for function in (
        partial(reduce_value, 3, distributed.ReduceOp.PRODUCT),
        partial(distributed.all_gather, [torch.empty(1), torch.empty(1)], tensor),
        partial(distributed.all_gather_into_tensor, torch.empty(2), tensor),
        partial(distributed.all_gather_object, [None, None], 1),
        partial(distributed.all_to_all_single, torch.empty(2), torch.ones(2)),
        partial(distributed.reduce_scatter_tensor, tensor, torch.ones(2)),
        partial(distributed.broadcast, tensor, 1),
        partial(distributed.recv, tensor, 1),
    ):
        with pytest.raises(fedmerge.InvalidInputError, match="without the other ranks") as error:
            run_function(function)
        assert error.value.code == "invalid_argument"
    assert reduce_value(rank + 1) == 3


def test_collectives_on_first_rank_are_emulated_or_refused(tmp_path):
    run_ranks(call_collectives_on_first_rank, tmp_path)


def call_matched_collectives(rank, directory):
    class ReducingLoader:
        def __iter__(self):
            yield reduce_value(rank + 1)

    ranks = RankGroup()
    assert run_with_shared_loaders(ranks, list, [ReducingLoader()], torch.no_grad) == [3, 3]
    if rank == 1:
        assert reduce_value(2) == 3
    with ThreadPoolExecutor() as executor:
        assert ranks.run_on_first_rank(lambda: executor.submit(reduce_value, 1).result()) == 3


def test_collectives_of_shared_loaders_and_other_threads_are_not_emulated(tmp_path):
    run_ranks(call_matched_collectives, tmp_path)
