"""Reserves probability for unknown classes, which the member's own samples never show.

A fit to those samples alone assigns an unknown class to its nearest stocked class, with high confidence.
"""

import math
from collections.abc import Mapping

import torch
from torch import Tensor

from fedmerge.torch.personalization.samples import MemberData

_UNKNOWN_SHARE = 0.04
_MAX_LOGIT_COUNT = 2**24
_BISECTION_STEP_COUNT = 8


def include_unknown_classes(log_prior: Tensor) -> Tensor:
    """Return log((1 - u) prior + u / C), with the unknown share u."""
    return ((1 - _UNKNOWN_SHARE) * log_prior.softmax(dim=0) + _UNKNOWN_SHARE / len(log_prior)).log()


def find_logit_scale(
    data: MemberData, personalized: Mapping[str, Tensor], published: Mapping[str, Tensor]
) -> float:
    """Return the largest factor up to 1 that keeps the mean confidence within the published model's."""
    logits = _compute_held_out_logits(data, personalized)
    limit = _measure_confidence(_compute_held_out_logits(data, published))
    lower, upper = 0.0, 1.0
    for _ in range(_BISECTION_STEP_COUNT):
        scale = (lower + upper) / 2
        lower, upper = (scale, upper) if _measure_confidence(scale * logits) <= limit else (lower, scale)
    return upper


def _measure_confidence(logits: Tensor) -> float:
    return float(logits.softmax(dim=1).amax(dim=1).mean())


def _compute_held_out_logits(data: MemberData, tensors: Mapping[str, Tensor]) -> Tensor:
    """Return the logits of evenly spaced held-out samples."""
    sample_count, blocks = sum(map(len, data.held_out)), []
    for batch in data.held_out:
        logits, _ = data.compute_logits(batch, tensors)
        blocks.append(logits[:: math.ceil(sample_count * logits.shape[1] / _MAX_LOGIT_COUNT)].clone())
    return torch.cat(blocks)
