"""Reduced updates, which omit the tensors that are bit-identical to their base's, and their importance.

The empty tensor ``omitted/<name>`` replaces ``weight/<name>``. It has the same dtype, and the same shape
after a first axis of length 0. So the digest covers the omission, and a missing tensor is still an error.
"""

from collections.abc import Collection, Mapping

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import get_array_bytes
from fedmerge.formats.update_schema import OMITTED_PREFIX, WEIGHT_PREFIX, list_omitted_keys

_PREFIX_BYTES = 4096  # A trained tensor usually differs within its first bytes.


def is_bit_identical(first: Array, second: Array) -> bool:
    if (first.dtype, first.shape) != (second.dtype, second.shape):
        return False
    left, right = (np.frombuffer(get_array_bytes(array), np.uint8) for array in (first, second))
    return np.array_equal(left[:_PREFIX_BYTES], right[:_PREFIX_BYTES]) and np.array_equal(left, right)


def find_omissible_names(
    spec: ModelSpec, tensors: Mapping[str, Array], base_tensors: Mapping[str, Array]
) -> frozenset[str]:
    """Return the names of the ``tensors`` to omit; none if every parameter changed, or no tensor would stay.

    The classifier always stays, because its rows follow the member's classes and not the base's.
    """
    names = frozenset(
        name
        for name, array in tensors.items()
        if name in base_tensors
        and name not in spec.class_tensor_names
        and is_bit_identical(array, np.asarray(base_tensors[name]))
    )
    has_parameter = any(spec.tensors_by_name[name].has_importance and tensors[name].size for name in names)
    has_remainder = any(array.size for name, array in tensors.items() if name not in names)
    return names if has_parameter and has_remainder else frozenset()


def omit_tensors(spec: ModelSpec, arrays: Mapping[str, Array], names: Collection[str]) -> dict[str, Array]:
    """Return an update's ``arrays`` without the tensors ``names`` and the importance that only they need."""
    omitted_keys = list_omitted_keys(spec, names)
    reduced = {key: array for key, array in arrays.items() if key not in omitted_keys}
    for name in names:
        weight = arrays[WEIGHT_PREFIX + name]
        reduced[OMITTED_PREFIX + name] = np.empty((0, *weight.shape), weight.dtype)
    return reduced
