"""Cheap fingerprints of samples, which tell repeated samples from distinct ones."""

import hashlib
import random
import zlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from fedmerge.formats.dtypes import Array
from fedmerge.torch.data.generators import find_generators, seed_generators
from fedmerge.torch.model.snapshots import preserve_values
from fedmerge.torch.model.state import preserve_random_state

_INSPECTED_ELEMENT_COUNT = 1024
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def _select_bytes(tensor: Tensor) -> Array:
    """Return uint8 [samples, bytes]. The stride is odd, so that it does not follow one column of an image."""
    rows = tensor.detach().reshape(len(tensor), -1)
    selection = rows[:, :: rows.shape[1] // _INSPECTED_ELEMENT_COUNT | 1]
    return selection.to("cpu", memory_format=torch.contiguous_format, copy=True).view(torch.uint8).numpy()


def compute_sample_keys(tensors: Sequence[Tensor], salt: bytes) -> list[str]:
    """Return a uniformly distributed key for each sample. The first axis of ``tensors`` indexes them."""
    rows = np.concatenate([_select_bytes(tensor) for tensor in tensors], axis=1)
    return [hashlib.blake2b(row, digest_size=8, key=salt).hexdigest() for row in rows]


def _list_leaves(item: Any) -> list[Any]:
    """Numeric NumPy arrays become tensors."""
    return [
        torch.from_numpy(leaf.copy()) if isinstance(leaf, np.ndarray) and leaf.dtype.kind in "biuf" else leaf
        for leaf in tree_leaves(dict(item) if isinstance(item, Mapping) else item)
    ]


def _has_rows(leaf: Any) -> bool:
    return isinstance(leaf, Tensor) and leaf.layout == torch.strided and leaf.ndim > 0 and leaf.numel() > 0


def _sum_row_hashes(rows: Array) -> int:
    """Sum a 32-bit hash of each uint8 row. Trailing zeros, such as a batch's padding, do not change it."""
    hashes = np.einsum("ij,j->i", rows, np.random.PCG64(0).random_raw(rows.shape[1]))
    # Without a nonlinear step, the result would depend only on the column sums.
    return int((((hashes ^ (hashes >> 32)) * _HASH_MULTIPLIER) >> 32).sum())


def compute_checksum(item: Any, reverses_rows: bool = False) -> int:
    """Return a sum over the arrays, strings and numbers in ``item``, whatever their order and batching.

    It ignores the trailing zeros of each row, or with ``reverses_rows`` the leading zeros.
    """
    checksum = 0
    for leaf in _list_leaves(item):
        if _has_rows(leaf):
            checksum += _sum_row_hashes(_select_bytes(leaf)[:, :: -1 if reverses_rows else 1])
        elif isinstance(leaf, str | bytes | int | float):
            checksum += zlib.crc32(leaf if isinstance(leaf, bytes) else repr(leaf).encode())
    return checksum


def select_arrays(item: Any) -> tuple[list[Tensor], bool]:
    """Return the arrays in ``item``, and whether it has other values too, such as strings."""
    leaves = _list_leaves(item)
    tensors = [leaf for leaf in leaves if isinstance(leaf, Tensor)]
    return tensors, len(tensors) < len(leaves)


@contextmanager
def use_fixed_seeds(*roots: Any) -> Iterator[None]:
    """Seed the global generators and those that ``roots`` reference, and restore their states on exit."""
    generators = find_generators(roots)
    with preserve_random_state(), preserve_values(generators):
        random.seed(0)
        np.random.seed(0)
        torch.default_generator.manual_seed(0)
        seed_generators(generators)
        yield
