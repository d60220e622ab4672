"""Cheap fingerprints of samples, which tell repeated samples from distinct ones."""

import hashlib
import random
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from fedmerge.formats.dtypes import Array
from fedmerge.torch.model.state import preserve_random_state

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


def compute_checksum(item: Any) -> int:
    """Return a sum over the arrays in ``item`` that does not depend on the order or batching of samples."""
    checksum = 0
    for leaf in tree_leaves(dict(item) if isinstance(item, Mapping) else item):
        if isinstance(leaf, np.ndarray) and leaf.dtype.kind in "biuf":
            leaf = torch.from_numpy(leaf.copy())
        if isinstance(leaf, Tensor) and leaf.layout == torch.strided and leaf.ndim and leaf.numel():
            checksum += int(_select_bytes(leaf).sum())
    return checksum


@contextmanager
def use_fixed_seeds() -> Iterator[None]:
    with preserve_random_state():
        random.seed(0)
        np.random.seed(0)
        torch.default_generator.manual_seed(0)
        yield
