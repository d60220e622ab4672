"""A model whose matrices are large enough to travel as 8-bit changes, and updates from it."""

import numpy as np

from fedmerge import Update, create_mlp_spec
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import compute_model_digest
from tests.support.catalogs import create_class_names
from tests.support.federations import create_random_update

CLASS_NAMES = create_class_names(200)
SPEC = create_mlp_spec((160, 128, len(CLASS_NAMES)), class_names=CLASS_NAMES)
BASE = ModelArrays(create_random_update(SPEC, seed=99).tensors).apply_catalog(SPEC)


def create_update(member, base_version=1, base=BASE, digest=None, spec=SPEC, names=CLASS_NAMES, seed=0):
    """Return a quantised update. Each member has its own sample count, which fixes the order of a merge."""
    generator = np.random.default_rng([member, seed])
    tensors = {
        name: array + 0.002 * generator.standard_normal(array.shape, np.float32)
        for name, array in base.select_classes(tuple(names)).items()
    }
    fisher = {name: generator.random(array.shape, np.float32) for name, array in tensors.items()}
    arrays = Update.from_arrays(tensors, fisher, 1, class_names=names).arrays
    update = Update(arrays, 100 + member, base_version)
    return update.encode_changes(spec, base, digest or compute_model_digest(base))
