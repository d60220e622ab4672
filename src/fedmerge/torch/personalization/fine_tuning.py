"""A short Adam run on all trainable parameters, in eval mode, on samples that are held in memory."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.torch.batches import Batch, merge_batches
from fedmerge.torch.classification import validate_targets
from fedmerge.torch.inference import compute_logits
from fedmerge.torch.personalization.samples import HeldOutResult, MemberData, split_samples
from fedmerge.torch.recipe import compute_loss

_SAMPLE_COUNT = 2048
_MAX_BATCH_SIZE = 32
_STEP_COUNT = 100
_WARMUP_STEP_COUNT = 10
# A tensor's learning rate is a relative rate times its root mean square, so one grid serves every model.
_RELATIVE_RATES = (0.003, 0.01, 0.03, 0.1)
_MIN_ROOT_MEAN_SQUARE = 0.01


def fine_tune_model(data: MemberData, log_prior: Tensor) -> dict[str, Tensor]:
    """Return the changed parameters by name; none unless they improve the held-out result."""
    root, batch_size = data.root, 1

    def read_samples(loader: Iterable[Any]) -> list[Batch]:
        nonlocal batch_size
        batches = list(data.draw_batches(loader, _SAMPLE_COUNT))
        batch_size = min(max(batch_size, *map(len, batches)), _MAX_BATCH_SIZE)
        return [batch.select_rows(slice(row, row + 1)) for batch in batches for row in range(len(batch))]

    fitted = training = read_samples(data.loader)
    if data.validation_loader is None:
        labels = torch.from_numpy(np.concatenate([sample.get_class_indices() for sample in training]))
        fitted, held_out = ([training[index] for index in indices] for indices in split_samples(labels))
    else:
        held_out = read_samples(data.validation_loader)
    if not any(parameter.requires_grad for parameter in root.parameters()):
        return {}

    def evaluate_parameters(parameters: Mapping[str, Tensor]) -> HeldOutResult:
        return HeldOutResult.measure_logits(
            (logits + log_prior, torch.from_numpy(batch.get_class_indices()).to(logits.device))
            for batch in merge_batches(held_out, batch_size)
            for logits in [_compute_checked_logits(root, batch, parameters)]
        )

    initial_result = evaluate_parameters({})
    best_rate, best_parameters, last_loss = None, {}, float("inf")
    for rate in _RELATIVE_RATES:
        parameters = _train_parameters(root, fitted, batch_size, log_prior, rate)
        result = evaluate_parameters(parameters)
        if not result.loss < last_loss:
            break
        if result.improves_on(initial_result):
            best_rate, best_parameters = rate, parameters
        last_loss = result.loss
    if best_rate is None or fitted is training:
        return best_parameters
    return _train_parameters(root, training, batch_size, log_prior, best_rate)


def _compute_checked_logits(root: nn.Module, batch: Batch, parameters: Mapping[str, Tensor]) -> Tensor:
    logits = compute_logits(root, batch, substitutes=parameters).float()
    validate_targets(batch.labels, logits)
    return logits


def _draw_batches(samples: Sequence[Batch], batch_size: int) -> Iterator[Batch]:
    generator = np.random.default_rng(0)
    indices = itertools.chain.from_iterable(generator.permutation(len(samples)) for _ in itertools.count())
    return itertools.islice(merge_batches((samples[index] for index in indices), batch_size), _STEP_COUNT)


@torch.enable_grad()
def _train_parameters(
    root: nn.Module, samples: Sequence[Batch], batch_size: int, log_prior: Tensor, relative_rate: float
) -> dict[str, Tensor]:
    """Train float32 copies, so that a 16-bit model does not round the steps away."""
    originals = {name: parameter for name, parameter in root.named_parameters() if parameter.requires_grad}
    copies = {name: parameter.detach().to(torch.float32, copy=True) for name, parameter in originals.items()}
    scales = (max(_MIN_ROOT_MEAN_SQUARE, float(copy.square().mean().sqrt())) for copy in copies.values())
    optimizer = torch.optim.Adam(
        {"params": [copy.requires_grad_()], "lr": relative_rate * scale}
        for copy, scale in zip(copies.values(), scales, strict=True)
    )
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min((step + 1) / _WARMUP_STEP_COUNT, 1) * (1 - step / _STEP_COUNT)
    )
    for batch in _draw_batches(samples, batch_size):
        logits = compute_logits(
            root, batch, substitutes={name: copy.to(originals[name]) for name, copy in copies.items()}
        )
        torch.autograd.backward(compute_loss(logits, batch.labels.to(logits.device), log_prior))
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
    return {name: copy.detach().to(originals[name]) for name, copy in copies.items()}
