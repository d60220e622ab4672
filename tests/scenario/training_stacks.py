"""The wrappers and optimizers with which members train."""

import schedulefree
import torch
from accelerate import Accelerator
from torch import nn
from torch.distributed import device_mesh, fsdp


class _WrappingOptimizer(torch.optim.Optimizer):
    """Delegates the step, as a sharpness-aware optimizer does."""

    def __init__(self, parameters, learning_rate):
        self.base_optimizer = torch.optim.AdamW(parameters, learning_rate)
        super().__init__(self.base_optimizer.param_groups, {})

    def step(self, closure=None):
        return self.base_optimizer.step(closure)


_OPTIMIZERS = {
    "adamw": torch.optim.AdamW,
    "schedule_free": schedulefree.AdamWScheduleFree,
    "wrapping": _WrappingOptimizer,
}


def prepare_training(profile, model, learning_rate):
    """Return the model to call, and its optimizer."""
    match profile.stack:
        case "ddp":
            model = nn.parallel.DistributedDataParallel(
                model, find_unused_parameters=hasattr(model, "unused_head")
            )
        case "fsdp":
            model = fsdp.fully_shard(model, mesh=device_mesh.init_device_mesh("cpu", (profile.rank_count,)))
        case "data_parallel":
            model = nn.DataParallel(model)
        case "compiled":
            model = torch.compile(model, backend="eager")
    optimizer = _OPTIMIZERS[profile.optimizer](model.parameters(), learning_rate)
    if profile.stack == "accelerate":  # transformers.Trainer(bf16=True) makes this call.
        return Accelerator(mixed_precision="bf16", cpu=True).prepare(model, optimizer)
    return model, optimizer
