"""Least-squares recovery of members' changes from published tensors.

The updates are the worst case: equal importance makes the merge a plain weighted mean, and a member that
trains again from the same model repeats its change exactly.
"""

import numpy as np

from fedmerge import Update, create_mlp_spec
from tests.support.federations import create_random_update
from tests.support.mean_steps import FLAG

SPEC = create_mlp_spec((128, 64, 4))
WEIGHT = "layers.0.weight"
BASE = create_random_update(SPEC, seed=99).tensors
MAX_EXPLAINED_SHARE = 0.5
"""What an input's member learns about each of the other two from an equally weighted merge of three."""
SAMPLING_TOLERANCE = 0.03
"""The error of an explained share that is measured on a few thousand elements."""


def create_change(*seed):
    return 0.01 * np.random.default_rng(seed).standard_normal(BASE[WEIGHT].shape, np.float32)


def create_update(base, change, base_version, sample_count=100):
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    update = Update.from_arrays({**base, WEIGHT: base[WEIGHT] + change}, fisher, 100)
    return Update(update.arrays | FLAG, sample_count, base_version)


def compute_explained_shares(known, changes):
    """Return the share of each change's squared norm that the best combination of ``known`` reproduces.

    The coefficients are fitted to the true change, so no member can do better.
    """
    columns, targets = (
        np.array([array.ravel() for array in arrays], np.float64).T for arrays in (known, changes)
    )
    residuals = targets - columns @ np.linalg.lstsq(columns, targets)[0]
    return 1 - np.square(residuals).sum(axis=0) / np.square(targets).sum(axis=0)
