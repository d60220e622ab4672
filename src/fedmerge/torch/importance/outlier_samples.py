"""Finds the samples whose activations are so large that they would dominate every sum of squares.

Only samples with extreme inputs cost a forward pass. That pass decides, because a model may accept NaN as a
missing value, or -1e9 as a mask.
"""

import math

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from fedmerge.torch.data.batches import Batch
from fedmerge.torch.importance.observation import GradientObserver
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.operations import CONVOLUTIONS

MAX_MAGNITUDE_RATIO = 1e4
"""Relative to the magnitude of a median sample, or to 1 if that is larger."""

_MIN_MEDIAN_ROW_COUNT = 3


class OutlierDetector:
    def __init__(self) -> None:
        self._median_sample: Batch | None = None

    def find_outlier_rows(self, root: nn.Module, batch: Batch) -> list[int]:
        """Compare with the median sample of ``batch``, or with that of an earlier one if it is too short."""
        magnitudes = _measure_inputs(batch)
        finite_count = int(magnitudes.isfinite().sum())
        if finite_count >= (1 if self._median_sample is None else _MIN_MEDIAN_ROW_COUNT):
            self._median_sample = batch.select_rows([int(magnitudes.argsort()[(finite_count - 1) // 2])])
        if self._median_sample is None:
            return []
        input_limit = MAX_MAGNITUDE_RATIO * max(float(_measure_inputs(self._median_sample)), 1)
        if not (rows := torch.nonzero(magnitudes > input_limit).flatten().tolist()):
            return []
        limit = MAX_MAGNITUDE_RATIO * max(_measure_activations(root, self._median_sample, [0]), 1)
        if _measure_activations(root, batch, rows) <= limit:
            return []
        return [row for row in rows if _measure_activations(root, batch, [row]) > limit]


def _measure_rows(tensor: Tensor) -> Tensor:
    """Return float64 [rows], the largest absolute value of each row, with infinity for NaN."""
    rows = tensor.detach().reshape(len(tensor), -1)
    return torch.maximum(rows.amax(dim=1), -rows.amin(dim=1)).cpu().double().nan_to_num(math.inf, math.inf)


def _measure_inputs(batch: Batch) -> Tensor:
    magnitudes = torch.zeros(len(batch), dtype=torch.float64, device="cpu")
    for leaf in tree_leaves(batch.inputs):
        is_dense = isinstance(leaf, Tensor) and leaf.layout == torch.strided and not leaf.is_nested
        if is_dense and leaf.is_floating_point() and leaf.numel():
            magnitudes = torch.maximum(magnitudes, _measure_rows(leaf))
    return magnitudes


def _measure_activations(root: nn.Module, batch: Batch, rows: list[int]) -> float:
    """Return the largest absolute input of any linear layer or convolution for the ``rows`` of ``batch``."""
    observer = GradientObserver(dict(root.named_parameters()))
    with torch.enable_grad():  # A BatchNorm without running statistics needs two samples.
        compute_logits(root, batch.select_rows([rows[0], *rows]), observer)
    inputs = (item.call.args[0] for item in observer.calls if item.call.name in ("linear", *CONVOLUTIONS))
    return max((float(_measure_rows(tensor[None])) for tensor in inputs if tensor.numel()), default=0.0)
