"""Collective operations in a member's functions, which rank 0 calls without the other ranks."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import torch
from torch import distributed, nn

import fedmerge
import fedmerge.torch
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.shared_loaders import run_with_shared_loaders
from tests.torch.stream_training import BATCH_SIZE, Stream, create_batch, create_model, read_update, run_ranks


def reduce_value(value, operation=distributed.ReduceOp.SUM, group=None):
    tensor = torch.tensor(value)
    distributed.all_reduce(tensor, operation, group)
    return tensor.item()


def compute_normalized_loss(model, batch):
    """Divide by the mean target count of the ranks, as the loss of DETR does."""
    inputs, labels = batch
    target_count = len(labels)
    if distributed.is_initialized():
        target_count = reduce_value(target_count) / distributed.get_world_size()
    return nn.functional.cross_entropy(model(inputs), labels, reduction="sum") / target_count


def train_with_all_reduce(rank, directory, config):
    model, batches = create_model(), list(Stream([[0, 1, 2, 3]] * (2 + rank), seed=rank))
    member = fedmerge.torch.Member(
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


def test_round_completes_if_loss_function_calls_all_reduce(create_federation, tmp_path):
    model = create_model()
    fedmerge.torch.save_model(model, tmp_path / "initial")
    spec = fedmerge.torch.derive_spec(model, create_batch([0, 1], 0), loss_function=compute_normalized_loss)
    federation = create_federation(3, spec=spec, importance="kronecker", initial_model=tmp_path / "initial")
    run_ranks(train_with_all_reduce, tmp_path, federation.config_paths["member-00"])
    assert federation.operator.get_status().accepted_members == ("member-00",)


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
