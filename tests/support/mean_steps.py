"""Updates that are near one base model, and marked as drift-corrected."""

import numpy as np

from fedmerge import Update
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from tests.support.federations import create_random_update

FLAG = {DRIFT_CORRECTED_KEY: np.array(True)}
BASE = create_random_update(seed=99).tensors


def create_trained_update(
    seed, is_corrected=True, base=BASE, base_version=1, template=None, sample_count=100
):
    generator = np.random.default_rng(seed)
    arrays = (template or create_random_update(seed=seed)).arrays | (FLAG if is_corrected else {})
    for name, array in base.items():
        arrays[f"weight/{name}"] = array + 0.02 * generator.standard_normal(array.shape, np.float32)
    return Update(arrays, sample_count, base_version)
