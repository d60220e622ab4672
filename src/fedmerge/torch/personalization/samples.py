"""A member's samples for personalisation, and the comparison of two fits on the held-out ones."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.torch.batches import Batch, BatchUnpacker, sample_loader
from fedmerge.torch.class_mapping import ClassMapping

_HELD_OUT_STRIDE = 4


@dataclass(frozen=True)
class MemberData:
    """``root`` is an isolated model."""

    root: nn.Module
    loader: Iterable[Any]
    validation_loader: Iterable[Any] | None
    unpack_batch: BatchUnpacker | None
    mapping: ClassMapping | None

    def draw_batches(self, loader: Iterable[Any], sample_limit: int) -> Iterator[Batch]:
        """Yield a uniform sample of ``loader``, with the labels mapped to the classifier's rows."""
        generator = np.random.default_rng(0)
        batches = sample_loader(self.root, loader, self.unpack_batch, sample_limit, generator).batches
        return self.mapping.map_batches(batches) if self.mapping else batches


def split_samples(labels: Tensor) -> tuple[Tensor, Tensor]:
    """Return the indices of the samples to fit and of those to hold out, stratified by ``labels`` [N]."""
    order = labels.argsort(stable=True)
    is_held_out = torch.arange(len(order), device=order.device) % _HELD_OUT_STRIDE == _HELD_OUT_STRIDE - 1
    return order[~is_held_out], order[is_held_out]


class HeldOutResult(NamedTuple):
    error_count: int
    loss: float

    @classmethod
    def measure_logits(cls, blocks: Iterable[tuple[Tensor, Tensor]]) -> Self:
        """Sum over ``blocks`` of logits [N, C] and labels [N]."""
        error_count, loss = 0, 0.0
        for logits, labels in blocks:
            error_count += int((logits.argmax(dim=1) != labels).sum())
            loss += float(nn.functional.cross_entropy(logits, labels, reduction="sum"))
        return cls(error_count, loss)

    def improves_on(self, other: Self) -> bool:
        return self.loss < other.loss and self.error_count <= other.error_count
