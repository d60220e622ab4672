"""Measures the margin of an untrained ArcFace or CosFace head, which the first round's loss cancels.

A margin against random rows damages a pretrained backbone; see journal/design/classifier-heads.md.
"""

import torch
from torch import Tensor

_MIN_Z_SCORE = 3.0


@torch.no_grad()
def measure_untrained_margin(logits: Tensor, targets: Tensor) -> float:
    """Return how far the targets' ``logits`` [N, C] are below the mean logit; 0 unless that is significant.

    ``targets`` holds indices [N], of which the negative ones are ignored, or probabilities [N, C]. Random
    rows give all classes the same expected logit, and trained rows give the target a larger one. Samples of
    one class share their row, so the standard error follows the number of classes in the batch.
    """
    logits = logits.float()
    if targets.shape != logits.shape:
        targets = targets.reshape(len(logits), 1) == torch.arange(logits.shape[1], device=logits.device)
    weights = targets.float().clamp(min=0)
    weights = weights / weights.sum()
    centered = logits - logits.mean(dim=1, keepdim=True)
    margin = -(weights * centered).sum()
    standard_error = centered.std() * weights.sum(dim=0).norm()
    return float(torch.where(margin > _MIN_Z_SCORE * standard_error, margin, 0))
