"""Measures the scale of a member's inputs, which shows a missing or repeated normalisation."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from fedmerge.errors import InvalidInputError
from fedmerge.importance.input_scale import MIN_VALUE_COUNT, InputStatistics

_MAX_IMAGE_RATIO = 2.5
_MAX_OTHER_RATIO = 30.0  # The merge rejects an update beyond this ratio.


class InputScale(InputStatistics):
    """The median, over the samples, of the standard deviation within the model's largest input tensor."""

    def __init__(self) -> None:
        super().__init__()
        self._has_images = False

    def add_batch(self, tensors: Sequence[Tensor]) -> None:
        """``tensors`` are those of one call of the model, with the samples on their first axis."""
        dense = [item for item in tensors if item.layout == torch.strided and not item.is_nested]
        size = max((item.numel() for item in dense), default=0)
        largest = [item for item in dense if item.numel() == size and item.is_floating_point()]
        if len(largest) == 1 and size and math.prod(largest[0].shape[1:]) >= MIN_VALUE_COUNT:
            self._has_images = largest[0].ndim >= 4
            samples = largest[0].detach().flatten(1).float()
            self.add_moments(samples.std(1).tolist(), samples.mean(1).tolist())

    def matches_scale(self, expected_scale: float | None) -> bool:
        scale, max_ratio = self.compute_scale(), _MAX_IMAGE_RATIO if self._has_images else _MAX_OTHER_RATIO
        return not (scale and expected_scale) or 1 / max_ratio <= scale / expected_scale <= max_ratio

    def check_scale(self, expected_scale: float | None) -> None:
        """Refuse inputs that are far from ``expected_scale``, the ``input_scale`` of the base's manifest."""
        if not self.matches_scale(expected_scale):
            scale = self.compute_scale()
            raise InvalidInputError(
                "input_scale_mismatch",
                f"The median sample of loader has the standard deviation {scale:.3g}, but the federation's "
                f"have {expected_scale:.3g}. Divide by 255 and normalise as the other members do, and only "
                "once. If the preprocessing is the same, pass check_inputs=False.",
            )
