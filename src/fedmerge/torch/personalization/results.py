"""The comparison of two fits on held-out samples."""

from collections.abc import Iterable
from typing import NamedTuple, Self

from torch import Tensor, nn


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
