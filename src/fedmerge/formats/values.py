"""Validation of tensor values. It is element-wise, so it applies to a whole tensor or to one block."""

from collections.abc import Mapping

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import DTYPE_NAMES, Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array
from fedmerge.formats.update_schema import (
    CLASS_STATISTIC_KEYS,
    FEATURE_MAP_KEYS,
    MAX_SCALE,
    SCALES_PREFIX,
    WEIGHT_PREFIX,
    is_nonnegative_statistic,
    validate_model_entries,
)

# Bounds temporary arrays. With shorter slices, parallel validation spends its time waiting for the GIL.
_SLICE_LENGTH = 2**22
_BFLOAT16_INFINITY_BITS = 0x7F80
_MAX_SCALE_BITS = int(np.float32(MAX_SCALE).view(np.uint32)) >> 16


def validate_values(spec: ModelSpec, key: str, array: Array) -> None:
    """Raise ``InvalidInputError`` for a non-finite value, or a negative variance, count or Fisher.

    A buffer other than a running statistic may hold infinity, as an attention mask does.
    """
    dtype = DTYPE_NAMES[array.dtype]
    if key == CLASS_STATISTIC_KEYS.classes:
        # Without a classifier, the statistics describe a head that the spec lacks.
        class_count = spec.class_count or max(max(tensor.shape, default=0) for tensor in spec.tensors)
        if (np.diff(array, prepend=-1, append=class_count) <= 0).any():
            raise InvalidInputError(
                "invalid_labels",
                f"Tensor {key!r} must hold ascending class indices from 0 to {class_count - 1}.",
            )
    if key == FEATURE_MAP_KEYS.base_units and (np.sort(array) != np.arange(array.size)).any():
        raise InvalidInputError(
            "invalid_file", f"Tensor {key!r} must hold each index from 0 to {array.size - 1} once."
        )
    if dtype not in FLOAT_DTYPES:
        return
    if key.startswith(SCALES_PREFIX) and array.view(np.uint16).max(initial=0) > _MAX_SCALE_BITS:
        raise InvalidInputError("invalid_file", f"Tensor {key!r} must hold scales from 0 to {MAX_SCALE:g}.")
    is_weight = key.startswith(WEIGHT_PREFIX)
    role = spec.tensors_by_name[key.removeprefix(WEIGHT_PREFIX)].role if is_weight else None
    is_nonnegative = role == "running_var" if is_weight else is_nonnegative_statistic(key)
    flat = array.reshape(-1)
    if dtype == "BF16" and not is_weight and flat.view(np.uint16).max(initial=0) < _BFLOAT16_INFINITY_BITS:
        return  # Every bit pattern below that of infinity is finite and not negative.
    for start in range(0, flat.size, _SLICE_LENGTH):
        values: Array = flat[start : start + _SLICE_LENGTH].astype(
            np.float64 if dtype == "F64" else np.float32, copy=False
        )
        minimum, maximum = float(values.min()), float(values.max())
        if role == "buffer" and not np.isnan(minimum):
            continue
        if not (np.isfinite(minimum) and np.isfinite(maximum)):
            raise InvalidInputError("non_finite_value", f"Tensor {key!r} holds NaN or infinity.")
        if is_nonnegative and minimum < 0:
            raise InvalidInputError("negative_value", f"Tensor {key!r} holds the negative value {minimum:g}.")


def validate_model(spec: ModelSpec, tensors: Mapping[str, Array]) -> None:
    """Raise ``InvalidInputError`` unless ``tensors``, by name, are a model of ``spec`` with valid values."""
    validate_model_entries(spec, [describe_array(name, array) for name, array in tensors.items()])
    for name, array in tensors.items():
        validate_values(spec, WEIGHT_PREFIX + name, array)
