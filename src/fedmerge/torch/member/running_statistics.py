"""Measures the running statistics of BatchNorm layers again, on the member's samples."""

import logging
from collections.abc import Collection, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.importance import IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.batches import BatchUnpacker, merge_batches, sample_loader
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.losses import LossFunction, compute_batch_loss, sample_batches
from fedmerge.torch.model.operations import Call, OperationMode
from fedmerge.torch.model.state import isolate_model

logger = logging.getLogger("fedmerge")


def repair_statistics(
    root: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    loss_function: LossFunction | None,
) -> None:
    """Replace non-finite statistics. One such batch causes them, also if the loop skips its step."""
    names = [
        f"{name}.running_mean"
        for name, module in root.named_modules()
        if isinstance(module, nn.modules.batchnorm._BatchNorm)
        and not all(buffer.isfinite().all() for buffer in module.buffers(recurse=False))
    ]
    if names:
        logger.warning(
            "%d BatchNorm layers, such as that of %s, hold NaN or infinity from a training batch. Their "
            "running statistics are measured again.",
            len(names),
            names[0],
        )
        recompute_statistics(root, names, loader, unpack_batch, loss_function)


def recompute_statistics(
    root: nn.Module,
    changed_names: Collection[str],
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    loss_function: LossFunction | None,
) -> None:
    """Measure the running statistics of each BatchNorm with a tensor in ``changed_names`` on ``loader``."""
    modules = [
        module
        for name, module in root.named_modules()
        if isinstance(module, nn.modules.batchnorm._BatchNorm) and f"{name}.running_mean" in changed_names
    ]
    if not modules:
        return
    mode, generator = _StatisticsMode(modules), np.random.default_rng(0)
    with isolate_model(root, loader):
        if loss_function is not None:
            for item, _ in sample_batches(loader, IMPORTANCE_SAMPLE_COUNT, generator).batches:
                compute_batch_loss(root, loss_function, item, mode)
        else:  # The statistics of a batch need a mix of classes, and the data set may be sorted.
            sample = sample_loader(root, loader, unpack_batch, IMPORTANCE_SAMPLE_COUNT, generator)
            rows = [batch.select_rows([row]) for batch in sample.batches for row in range(len(batch))]
            shuffled = (rows[index] for index in generator.permutation(len(rows)))
            for batch in merge_batches(shuffled, sample.loader_batch_size):
                compute_logits(root, batch, mode)
    for module in modules:
        # One non-finite sample makes the statistics of its batch non-finite.
        if batches := [item for item in mode.statistics[id(module.running_mean)] if item[1].isfinite().all()]:
            means = sum(count * values for count, values in batches) / sum(count for count, _ in batches)
            for name, values in zip(
                ("running_mean", "running_var"), torch.as_tensor(means, device="cpu"), strict=True
            ):
                module.get_buffer(name).copy_(values)


class _StatisticsMode(OperationMode):
    """Normalises with each batch's own statistics. In training mode, SyncBatchNorm would await all ranks.

    ``statistics`` maps the id of a running mean to each batch's size, mean and variance.
    """

    def __init__(self, modules: Iterable[nn.Module]) -> None:
        super().__init__()
        self.statistics: dict[int, list[tuple[int, Tensor]]] = {id(item.running_mean): [] for item in modules}

    def handle_call(self, call: Call) -> Any:
        if (
            call.name != "batch_norm"
            or (key := id(call.get_argument(1, "running_mean"))) not in self.statistics
        ):
            return call.run()
        features, dtype = call.args[0], call.args[1].dtype
        if (count := features.numel() // features.shape[1]) == 1:
            return call.run()
        variance, mean = torch.var_mean(features.float(), [0, *range(2, features.ndim)])
        self.statistics[key].append((count, torch.stack([mean, variance])))
        return call.function(features, mean.to(dtype), variance.to(dtype), *call.args[3:], **call.kwargs)
