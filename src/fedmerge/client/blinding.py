"""Adds noise to the parts of a member's change that repeat one which an undone merge has published.

Two merges of the same changes, one of which lacks a member, differ by that member's change. If each of the m
other unknown members leaves 1 / m of its earlier change unexplained, those parts together hide it as a merge
of three would. See journal/design/privacy-without-server-noise.md.
"""

import hashlib
import math
from collections.abc import Mapping, Sequence

import ml_dtypes
import numpy as np

from fedmerge.client.count_sketch import compute_count_sketch, sketch_named_rows
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import NOISE_VARIANCE_KEY, WEIGHT_PREFIX

Sketches = Mapping[str, Array]

_MIN_SKETCH_SIZE = 256
"""Smaller tensors are compared together, because the cosine of a few elements is often large by chance."""
_MIN_BUDGET_FRACTION = 1 / 24
_BLOCK_SIZE = 1 << 20


def sketch_tensors(model: ModelArrays) -> Sketches:
    """Return a sketch of each tensor."""
    class_tensors = model.class_tensor_names
    return {
        name: sketch_named_rows(np.moveaxis(array, class_tensors.get_axis(name), 0), model.class_names)
        if model.class_names and name in class_tensors
        else compute_count_sketch(array)
        for name, array in model.items()
    }


def compute_max_explained_share(input_count: int, repetition_count: int) -> float:
    """Return the largest squared cosine between a change and the member's change in a replaced merge.

    ``input_count`` is that merge's. The signal-to-noise ratios of all repetitions may add up to m - 1, and
    each takes two thirds of what remains. A merge of three is at the bound, and counts as one of four.
    """
    ratio = max(input_count - 3, 1) * max(2 * 3.0**-repetition_count, _MIN_BUDGET_FRACTION)
    return ratio / (1 + ratio)


def choose_noise_variances(
    change: Sketches, earlier_changes: Sequence[Sketches], max_explained_share: float
) -> dict[str, float]:
    """Return the variance for each tensor that needs noise, relative to that of its ``change``."""
    small_names = [name for name, sketch in change.items() if sketch.size < _MIN_SKETCH_SIZE]
    groups = [[name] for name, sketch in change.items() if sketch.size >= _MIN_SKETCH_SIZE]
    variances: dict[str, float] = {}
    for names in filter(None, [*groups, small_names]):
        share = max((_measure_share(names, change, earlier) for earlier in earlier_changes), default=0.0)
        if share > max_explained_share:
            variances |= dict.fromkeys(names, share / max_explained_share - 1)
    return variances


def _measure_share(names: Sequence[str], change: Sketches, earlier: Sketches) -> float:
    """Return the squared cosine, or 0 if it is within three standard deviations of independent changes."""
    names = [name for name in names if name in earlier and earlier[name].shape == change[name].shape]
    first, second = (np.concatenate([[], *map(item.__getitem__, names)]) for item in (change, earlier))
    norms = float(first @ first) * float(second @ second)
    product = float(first @ second)
    share = product * product / norms if 0 < norms < math.inf else 0.0  # A merge rejects an exploded change.
    return share if share * np.count_nonzero(first) > 9 * (1 - share) else 0.0


def blind_update(
    spec: ModelSpec, update: Update, base: Mapping[str, Array], variances: Mapping[str, float], salt: int
) -> Update:
    """Return ``update`` with noise. ``base`` has its rows, and each repetition needs another ``salt``."""
    arrays, noise_norm, change_norm = dict(update.arrays), 0.0, 0.0
    for name, array in sorted(update.tensors.items()):
        if spec.tensors_by_name[name].has_importance:
            squared_norm = float(np.square(np.subtract(array, base[name], dtype=np.float64)).sum())
            noise_norm += variances.get(name, 0) * squared_norm
            change_norm += squared_norm
        if name in variances:
            arrays[WEIGHT_PREFIX + name] = _blind_tensor(array, base[name], variances[name], salt)
    arrays[NOISE_VARIANCE_KEY] = np.array(noise_norm / (change_norm or 1), np.float32)
    for tensor in spec.tensors:
        if tensor.tied_to in variances and WEIGHT_PREFIX + tensor.name in arrays:
            arrays[WEIGHT_PREFIX + tensor.name] = arrays[WEIGHT_PREFIX + str(tensor.tied_to)]
    return Update(arrays, update.sample_count, update.base_version, update.base_digest)


def _blind_tensor(array: Array, base: Array, variance: float, salt: int) -> Array:
    """Add isotropic noise to each row, with ``variance`` times the squared norm of the row's change.

    The seed is a hash of ``array``, which no other member knows.
    """
    generator = np.random.default_rng([int.from_bytes(hashlib.sha256(array.tobytes()).digest()), salt])
    shape = math.prod(array.shape[:1]), math.prod(array.shape[1:])
    blinded, base = array.reshape(shape).copy(), base.reshape(shape)
    limit = float(ml_dtypes.finfo(array.dtype).max)  # type: ignore[no-untyped-call]
    row_count = max(_BLOCK_SIZE // max(shape[1], 1), 1)
    for rows in (slice(start, start + row_count) for start in range(0, shape[0], row_count)):
        change = blinded[rows].astype(np.float64) - base[rows]
        deviations = np.sqrt(variance * np.square(change).sum(axis=1, keepdims=True) / max(shape[1], 1))
        change += deviations * generator.standard_normal(change.shape)
        # Rounding to the nearest 16-bit value would remove small noise, so the rounding is stochastic.
        dither = (deviations > 0) * generator.uniform(-0.5, 0.5, change.shape) * np.spacing(blinded[rows])
        blinded[rows] = np.clip(base[rows] + change + dither, -limit, limit)
    return blinded.reshape(array.shape)
