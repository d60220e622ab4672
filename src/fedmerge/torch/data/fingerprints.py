"""Cheap fingerprints of samples, which tell repeated samples from distinct ones."""

import hashlib
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from fedmerge.formats.dtypes import Array

_INSPECTED_ELEMENT_COUNT = 1024


def _select_bytes(tensor: Tensor) -> Array:
    """Return uint8 [samples, bytes]. The stride is odd, so that it does not follow one column of an image."""
    rows = tensor.detach().reshape(len(tensor), -1)
    selection = rows[:, :: rows.shape[1] // _INSPECTED_ELEMENT_COUNT | 1]
    return selection.to("cpu", memory_format=torch.contiguous_format, copy=True).view(torch.uint8).numpy()


def compute_sample_keys(tensors: Sequence[Tensor], salt: bytes) -> list[str]:
    """Return a uniformly distributed key for each sample. The first axis of ``tensors`` indexes them."""
    rows = np.concatenate([_select_bytes(tensor) for tensor in tensors], axis=1)
    return [hashlib.blake2b(row, digest_size=8, key=salt).hexdigest() for row in rows]
