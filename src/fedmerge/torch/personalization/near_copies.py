"""Finds samples that are near copies of each other, such as augmentations or one burst of photos.

A fit that has seen a copy of a held-out sample only seems to improve on it.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import torch
from torch import Tensor

# Copies are closer than this fraction of the upper quartile of the distances within a class.
_RELATIVE_RADIUS = 0.55
_MIN_COPY_SHARE = 0.02
# Distinct samples leave no gap: at most this fraction of the close pairs are within this part of the radius.
_INNER_FRACTION = 0.75
_MAX_COVERED_SHARE = 0.25


@dataclass(frozen=True)
class NearCopies:
    """The samples of ``labels`` [N] that are within ``radius`` of the float32 ``features`` [N, D]."""

    features: Tensor
    labels: Tensor
    radius: float

    @classmethod
    def find_copies(cls, features: Tensor, labels: Tensor) -> Self | None:
        """Return the copies of the given uniform sample, or None if its classes have practically none."""
        distances = [torch.pdist(features[labels == label]) for label in labels.unique()]
        if not (distances := [item for item in distances if len(item)]):
            return None
        radius = _RELATIVE_RADIUS * float(torch.stack([item.quantile(0.75) for item in distances]).median())
        share, inner_share = (
            torch.stack([(item < limit).float().mean() for item in distances]).mean()
            for limit in (radius, _INNER_FRACTION * radius)
        )
        has_copies = share >= _MIN_COPY_SHARE and inner_share > (1 + _INNER_FRACTION) / 2 * share
        return cls(features, labels, radius) if has_copies else None

    def match_samples(self, features: Tensor, labels: Tensor) -> Tensor:
        """Return the mask [M, N] of the pairs of copies, for ``features`` [M, D] and ``labels`` [M]."""
        return (torch.cdist(features, self.features) < self.radius) & (labels[:, None] == self.labels)

    def select_held_out(self, order: Sequence[int]) -> tuple[Self, Tensor]:
        """Keep the first samples in ``order``, until their copies are a quarter of the other samples.

        Return those copies, and the mask [N] of the samples among them.
        """
        matches = self.match_samples(self.features, self.labels).fill_diagonal_(True)
        is_covered, rows = torch.zeros_like(matches[0]), []
        for row in order:
            if not is_covered[row]:
                rows.append(row)
                is_covered |= matches[row]
                if is_covered.sum() - len(rows) > _MAX_COVERED_SHARE * (len(order) - len(rows)):
                    break
        return type(self)(self.features[rows], self.labels[rows], self.radius), is_covered
