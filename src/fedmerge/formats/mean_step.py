"""The mean step: the mean of the inputs' weight changes, which is published beside a version.

It is a safetensors file with the metadata of the model file. For each parameter that changed it holds
``values/<name>``, int8 in the parameter's shape, and ``scales/<name>``, float32 with one entry per index of
the first axis. A row with the scale 0 has no step; if all have it, the values may be missing. The float32
scalar ``momentum``, if present, is the multiple of the step that members add to the model at the start of the
next round.
"""

from functools import cached_property

import numpy as np

from fedmerge.formats.catalog import RowNames
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import read_class_names
from fedmerge.formats.tensor_file import TensorFile

VALUES_PREFIX = "values/"
SCALES_PREFIX = "scales/"
LOGIT_SCALE_KEY = "training/logit_scale"
"""A float32 scalar, by default 1, with which members multiply the logits in the next round's loss."""
MOMENTUM_KEY = "momentum"
_MAX_VALUE = 127


def _expand_scales(scales: Array, values: Array) -> Array:
    return scales.reshape(scales.shape + (1,) * (values.ndim - scales.ndim))


def quantize_change(name: str, change: Array) -> dict[str, Array]:
    """Return the file's tensors for the float32 ``change`` of parameter ``name``; none if it is all 0."""
    maxima = np.abs(change).max(axis=tuple(range(1, change.ndim)), initial=0)
    scales = np.asarray(maxima / np.float32(_MAX_VALUE))
    # A subnormal scale is too imprecise to keep the values within int8.
    has_step = np.isfinite(scales) & (scales >= np.finfo(np.float32).tiny)
    if not has_step.any():
        return {}
    values = np.zeros_like(change)
    np.divide(change, _expand_scales(scales, change), out=values, where=_expand_scales(has_step, change))
    return {
        VALUES_PREFIX + name: np.rint(values, out=values).astype(np.int8),
        SCALES_PREFIX + name: np.where(has_step, scales, np.float32(0)),
    }


def encode_missing_step(name: str, shape: tuple[int, ...]) -> dict[str, Array]:
    """Return the file's tensors for a parameter that changed, but none of whose rows has a step."""
    return {
        VALUES_PREFIX + name: np.zeros(shape, np.int8),
        SCALES_PREFIX + name: np.zeros(shape[:1], np.float32),
    }


class MeanStep(TensorFile):
    """The tensors of the file, by key."""

    @cached_property
    def class_names(self) -> RowNames | None:
        return read_class_names(self.metadata, "the mean step")

    def read_change(self, name: str) -> Array | None:
        """Return the float32 step of parameter ``name``, or None if it has none."""
        values = self.get(VALUES_PREFIX + name)
        if values is None:
            return None
        return np.asarray(values * _expand_scales(self[SCALES_PREFIX + name], values))
