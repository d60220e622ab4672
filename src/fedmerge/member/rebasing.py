"""Moves a late member's change onto a newer version."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec, TensorSpec


def list_rebased_tensors(spec: ModelSpec) -> list[TensorSpec]:
    return [
        item for item in spec.tensors if item.has_importance or item.role in ("running_mean", "running_var")
    ]


def rebase_array(tensor: TensorSpec, trained: Array, old_base: Array, base: Array, age: int) -> Array:
    """Return θ + s (w - θ'). A variance stays positive: it is multiplied by 1 + s (w - θ') / max(w, θ').

    As in the merge, s is 1 / (1 + ``age``): the newer versions have learned a part of the change.
    """
    dtype = np.promote_types(trained.dtype, np.float32)
    trained, old_base, base = (array.astype(dtype, copy=False) for array in (trained, old_base, base))
    change = trained - old_base
    if tensor.role == "running_var":
        change = change / np.maximum(np.maximum(old_base, trained), np.finfo(dtype).tiny) * base
    return np.asarray(base + 1 / (1 + age) * change)
