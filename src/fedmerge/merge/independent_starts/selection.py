"""Decides whether the inputs started independently, and selects those whose backbones are merged."""

import math
import statistics
from collections.abc import Sequence
from itertools import combinations

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.kernels.floats import dot_all
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT


def list_undiscounted_inputs(weight_factors: Array) -> list[int]:
    """Return the inputs with at least half of the largest weight factor, in the canonical order."""
    indices: list[int] = np.flatnonzero(2 * weight_factors >= weight_factors.max()).tolist()
    return indices


def select_backbone_inputs(weight_factors: Array) -> list[int]:
    """Return the three largest undiscounted inputs; none if there are fewer.

    Each further unrelated backbone dilutes the features, and promise 7 requires three with equal shares.
    """
    indices = list_undiscounted_inputs(weight_factors)[:MIN_CONTRIBUTOR_COUNT]
    return indices if len(indices) == MIN_CONTRIBUTOR_COUNT else []


def select_refining_inputs(weight_factors: Array, part_index: int) -> list[int]:
    """Return the three inputs whose moments refine a part of the reference inputs. Parts cycle over all."""
    indices, start = list_undiscounted_inputs(weight_factors), MIN_CONTRIBUTOR_COUNT * part_index
    return [indices[(start + offset) % len(indices)] for offset in range(MIN_CONTRIBUTOR_COUNT)]


def compute_weight_cosine(inputs: AlignedInputs, names: Sequence[str]) -> float:
    """Return the mean cosine between two inputs' aligned tensors ``names``, weighted by their sizes."""
    cosines, sizes = [], []
    for name in names:
        tensors = [inputs.read_aligned(index, name).astype(np.float32) for index in inputs.indices]
        for left, right in combinations(tensors, 2):
            norm = math.sqrt(dot_all(left, left) * dot_all(right, right))
            cosines.append(dot_all(left, right) / norm if norm else 1.0)
            sizes.append(left.size)
    return statistics.fmean(cosines, sizes)
