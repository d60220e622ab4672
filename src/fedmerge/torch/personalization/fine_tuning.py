"""An Adam run on the trainable parameters below the classifier, in eval mode.

The classifier stays fixed, so the features keep their meaning for the classes that the member lacks.
"""

import itertools
from collections.abc import Collection, Mapping

import torch
from torch import Tensor

from fedmerge.torch.personalization.results import HeldOutResult
from fedmerge.torch.personalization.samples import MemberData, report_progress
from fedmerge.torch.recipe import compute_loss

_TRIAL_STEP_COUNT = 100
_MAX_STEP_COUNT = 10_000
_WARMUP_STEP_COUNT = 10
# A tensor's learning rate is a relative rate times its root mean square, so one grid serves every model.
_RELATIVE_RATES = (0.003, 0.01, 0.03, 0.1)
_MIN_ROOT_MEAN_SQUARE = 0.01


def fine_tune_model(
    data: MemberData, log_prior: Tensor, batch_log_prior: Tensor, classifier_names: Collection[str]
) -> dict[str, Tensor]:
    """Return the changed parameters by name; none unless they improve the held-out result.

    ``log_prior`` is that of the held-out samples, and ``batch_log_prior`` that of the training batches.
    """
    originals = {
        name: parameter
        for name, parameter in data.root.named_parameters()
        if parameter.requires_grad and name not in classifier_names
    }
    if not (originals and data.held_out):
        return {}

    def evaluate_parameters(parameters: Mapping[str, Tensor]) -> HeldOutResult:
        return HeldOutResult.measure_logits(
            (logits + log_prior, labels)
            for logits, labels in (data.compute_logits(batch, parameters) for batch in data.held_out)
        )

    initial_result = evaluate_parameters({})
    best_rate, best_trial, last_loss = None, {}, float("inf")
    for rate in _RELATIVE_RATES:
        trial = _train_parameters(data, originals, batch_log_prior, rate, is_trial=True)
        result = evaluate_parameters(trial)
        if not result.loss < last_loss:
            break
        if result.improves_on(initial_result):
            best_rate, best_trial = rate, trial
        last_loss = result.loss
    if best_rate is None:
        return {}
    final = _train_parameters(data, originals, batch_log_prior, best_rate, is_trial=False)
    return final if evaluate_parameters(final).improves_on(initial_result) else best_trial


@torch.enable_grad()
def _train_parameters(
    data: MemberData, originals: Mapping[str, Tensor], log_prior: Tensor, relative_rate: float, is_trial: bool
) -> dict[str, Tensor]:
    """Train float32 copies, so that a 16-bit model does not round the steps away."""
    epoch_step_count = 0 if is_trial else data.sample_count // data.batch_size
    step_count = min(max(epoch_step_count, _TRIAL_STEP_COUNT), _MAX_STEP_COUNT)
    copies = {name: parameter.detach().to(torch.float32, copy=True) for name, parameter in originals.items()}
    scales = (max(_MIN_ROOT_MEAN_SQUARE, float(copy.square().mean().sqrt())) for copy in copies.values())
    optimizer = torch.optim.Adam(
        {"params": [copy.requires_grad_()], "lr": relative_rate * scale}
        for copy, scale in zip(copies.values(), scales, strict=True)
    )
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda step: min((step + 1) / _WARMUP_STEP_COUNT, 1) * (1 - step / step_count)
    )
    batches = itertools.islice(data.repeat_batches(include_held_out=not is_trial), step_count)
    stage = f"trial of rate {relative_rate}" if is_trial else "fine-tuning"
    for batch in report_progress(batches, stage, step_count):
        substitutes = {name: copy.to(originals[name]) for name, copy in copies.items()}
        logits, _ = data.compute_logits(batch, substitutes)
        loss = compute_loss(logits, batch.labels.to(logits.device), log_prior, label_smoothing=0)
        if not loss.requires_grad:  # Only an unused head is trainable.
            return {}
        torch.autograd.backward(loss, inputs=list(copies.values()))
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
    return {name: copy.detach().to(originals[name]) for name, copy in copies.items()}
