"""The cases in which a row that only decayed still counts as changed."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.kernels.floats import dot_rows


def is_unit_weight(spec: ModelSpec, name: str) -> bool:
    """Return whether each row of tensor ``name`` is an output unit, unlike those of an embedding."""
    return any(layer.weight == name and layer.supports_kronecker for layer in spec.layers)


def find_halved_rows(values: Array, base: Array) -> Array:
    """Return a mask (M,) of the rows of ``values`` (M, N) with under half the norm of those of ``base``."""
    values, base = (a.astype(np.promote_types(a.dtype, np.float32), copy=False) for a in (values, base))
    return np.asarray(4 * dot_rows(values, values) < dot_rows(base, base))
