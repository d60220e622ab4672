"""Adds noise to the parts of a member's change that repeat one which an undone merge has published.

Two merges of the same changes, one of which lacks a member, differ by that member's change. If each of the m
other unknown members leaves 1 / m of its earlier change unexplained, those parts together hide it as a merge
of three would. See journal/design/privacy-without-server-noise.md.
"""

import itertools
import math
from collections.abc import Mapping, Sequence

import ml_dtypes
import numpy as np

from fedmerge.client.buffer_blinding import blind_buffer, list_blinded_buffers
from fedmerge.client.count_sketch import (
    compute_count_sketch,
    sketch_each_column,
    sketch_each_row,
    sum_named_rows,
)
from fedmerge.client.noise_seed import create_noise_generator
from fedmerge.formats.decayed_rows import find_decayed_rows, is_batch_norm_source
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import has_large_backbone
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import NOISE_VARIANCE_KEY, UNBLINDED_PREFIX, WEIGHT_PREFIX

Sketches = Mapping[str, Array]
"""A vector for each tensor by its name, and one for each of its rows and columns by a prefix and the name."""
ROWS_PREFIX = "rows/"
COLUMNS_PREFIX = "columns/"
Variances = Mapping[str, float | list[float]]
"""By tensor name: the noise's variance relative to that of the change, for all rows or for each.

``COLUMNS_PREFIX`` and the name give an additional variance for each column.
"""

_MIN_SKETCH_SIZE = 256
"""Smaller tensors are also compared together, because few elements often have a large cosine by chance."""
_FALSE_POSITIVE_RATE = 1e-5
"""The probability that any row of a tensor with an independent change counts as repeated."""
_MIN_ROW_CHANGE = 1e-5
_MIN_COLUMN_VARIANCE = 1e-3
_MIN_BUDGET_FRACTION = 1 / 24
_BLOCK_SIZE = 1 << 20


def sketch_tensors(model: ModelArrays) -> Sketches:
    """The rows of a tensor with named classes are those classes."""
    sketches, class_tensors = {}, model.class_tensor_names
    for name, array in model.items():
        rows = sums = array
        if model.class_names and name in class_tensors:
            rows = np.moveaxis(array, class_tensors.get_axis(name), 0)
            sums = sum_named_rows(rows, model.class_names)
        sketches[name] = compute_count_sketch(sums)
        if array.ndim > 1:
            sketches[ROWS_PREFIX + name] = sketch_each_row(rows)
            sketches[COLUMNS_PREFIX + name] = sketch_each_column(sums)
    return sketches


def subtract_base(sketch: Array, base: Array) -> Array:
    """Remove every multiple of the base, which all members know, and so also a common weight decay.

    A row becomes 0 if only rounding errors remain, which weight decay would repeat exactly.
    """
    base = base.astype(np.float64)
    change, norms = sketch - base, _dot_rows(base, base)[..., None]
    change -= base * _dot_rows(change, base)[..., None] / np.where(norms > 0, norms, 1)
    is_rounding = (sketch.ndim > 1) & (_dot_rows(change, change)[..., None] < _MIN_ROW_CHANGE**2 * norms)
    return np.where(is_rounding, 0, change)


def _dot_rows(first: Array, second: Array) -> Array:
    return np.asarray(np.einsum("...i,...i", first, second))


def compute_max_explained_share(input_count: int, repetition_count: int) -> float:
    """Return the largest squared cosine between a change and the member's change in a replaced merge.

    ``input_count`` is that merge's. The signal-to-noise ratios of all repetitions may add up to m - 1, and
    each takes two thirds of what remains. A merge of three is at the bound, and counts as one of four.
    """
    ratio = max(input_count - 3, 1) * max(2 * 3.0**-repetition_count, _MIN_BUDGET_FRACTION)
    return ratio / (1 + ratio)


def choose_noise_variances(
    change: Sketches, earlier_changes: Sequence[Sketches], max_explained_share: float
) -> Variances:
    """Return the variances of the tensors that need noise. A new change hides no other part."""
    names = [name for name, sketch in change.items() if sketch.ndim == 1]
    small_names = [name for name in names if change[name].size < _MIN_SKETCH_SIZE]
    groups = [[name] for name in names if change[name].size >= _MIN_SKETCH_SIZE]
    variances: dict[str, float | list[float]] = {}
    for group in filter(None, [*groups, small_names]):
        share = max((_measure_share(group, change, earlier) for earlier in earlier_changes), default=0.0)
        for name in group:
            min_share = max(share, max_explained_share)
            shares = _measure_max_shares((name, ROWS_PREFIX + name), change, earlier_changes, min_share)
            if (values := shares / max_explained_share - 1).any():
                variances[name] = values.tolist() if np.ptp(values) > 1e-6 else float(values.max())
            # The noise of the rows already gives every column that share.
            min_share = max(min_share, _compute_mean_share(shares, change.get(ROWS_PREFIX + name)))
            shares = _measure_max_shares((COLUMNS_PREFIX + name,), change, earlier_changes, min_share)
            if (values := (shares - min_share) / max_explained_share).max() > _MIN_COLUMN_VARIANCE:
                variances[COLUMNS_PREFIX + name] = values.tolist()
    return variances


def _measure_max_shares(
    keys: Sequence[str], change: Sketches, earlier_changes: Sequence[Sketches], min_share: float
) -> Array:
    """Return each row's largest squared cosine in the sketches ``keys``, and at least ``min_share``."""
    shares = np.array([min_share])
    for key, earlier in itertools.product(keys, earlier_changes):
        if key in change and key in earlier and earlier[key].shape == change[key].shape:
            dimension = _estimate_rank(change[key]) + 1 if key.startswith(COLUMNS_PREFIX) else math.inf
            shares = np.maximum(shares, _measure_row_shares(change[key], earlier[key], dimension))
    return shares


def _estimate_rank(sketches: Array) -> float:
    """Return the effective rank. If few rows of a tensor change, its columns often align by chance."""
    gram = np.einsum("ij,ik", sketches, sketches)
    norm = float(np.square(gram).sum())
    return float(np.square(np.trace(gram))) / norm if 0 < norm < math.inf else 0.0


def _compute_mean_share(shares: Array, row_sketches: Array | None) -> float:
    """Return the mean of the rows' ``shares``, weighted by the squared norms of their changes."""
    squares = np.zeros(1) if row_sketches is None else _dot_rows(row_sketches, row_sketches)
    total = float(squares.sum())
    return float((shares * squares).sum()) / total if 0 < total < math.inf else 0.0


def _measure_row_shares(first: Array, second: Array, max_dimension: float) -> Array:
    """Return each row's squared cosine, or 0 where independent changes could give it. A vector is one row."""
    first, second = np.atleast_2d(first, second)
    norms = _dot_rows(first, first) * _dot_rows(second, second)
    is_defined = (norms > 0) & (norms < math.inf)
    shares = np.where(is_defined, np.square(_dot_rows(first, second)) / np.where(is_defined, norms, 1), 0)
    # In d dimensions, chance exceeds s with a probability below (1 - s)^((d - 1) / 2). The base takes one.
    exponents = np.maximum(np.minimum(np.count_nonzero(first, axis=1), max_dimension) - 2, 0) / 2
    probabilities = np.maximum(1 - shares, 0) ** exponents
    return np.where(probabilities * len(shares) < _FALSE_POSITIVE_RATE, shares, 0)


def _measure_share(names: Sequence[str], change: Sketches, earlier: Sketches) -> float:
    """Return the squared cosine, or 0 if it is within three standard deviations of independent changes."""
    names = [name for name in names if name in earlier and earlier[name].shape == change[name].shape]
    first, second = (np.concatenate([[], *map(item.__getitem__, names)]) for item in (change, earlier))
    norms = float(first @ first) * float(second @ second)
    product = float(first @ second)
    share = product * product / norms if 0 < norms < math.inf else 0.0  # A merge rejects an exploded change.
    return share if share * np.count_nonzero(first) > 9 * (1 - share) else 0.0


def list_blinded_names(variances: Variances) -> set[str]:
    return {key.removeprefix(COLUMNS_PREFIX) for key in variances}


def blind_update(
    spec: ModelSpec,
    update: Update,
    base: Mapping[str, Array],
    variances: Variances,
    salt: int,
    skips_decayed_rows: bool = True,
) -> Update:
    """Return ``update`` with noise. ``base`` has its rows, and each repetition needs another ``salt``.

    With ``skips_decayed_rows``, a row that only decayed gets no noise. The merge would count that noise as a
    change, although it is too small to hide another member's.
    """
    arrays, noise_norm, change_norm = dict(update.arrays), 0.0, 0.0
    blinded_names = list_blinded_names(variances)
    for name, array in sorted(update.tensors.items()):
        if not spec.tensors_by_name[name].has_importance:
            continue
        axis = spec.class_tensor_names.get_axis(name) if update.class_names else 0
        rows, base_rows = (np.moveaxis(np.atleast_1d(item), axis, 0) for item in (array, base[name]))
        squares = np.square(np.subtract(rows, base_rows, dtype=np.float64))
        row_squares = squares.sum(tuple(range(1, rows.ndim)))
        change_norm += float(row_squares.sum())
        is_changed = row_squares > 0
        if skips_decayed_rows and name in blinded_names and not is_batch_norm_source(spec, name):
            is_changed &= ~_find_decayed_rows(rows, base_rows, is_changed)
            squares[~is_changed] = row_squares[~is_changed] = 0
        row_variances = np.broadcast_to(variances.get(name, 0.0), len(rows))
        noise_norm += float((row_variances * row_squares).sum())
        column_variances = np.zeros(1)
        if COLUMNS_PREFIX + name in variances:
            column_squares = squares.sum((0, *range(2, rows.ndim))) * variances[COLUMNS_PREFIX + name]
            noise_norm += float(column_squares.sum())
            kernel_size, row_count = math.prod(rows.shape[2:]), int(np.count_nonzero(row_squares)) or 1
            column_variances = np.repeat(column_squares / (row_count * kernel_size), kernel_size)
        if name in blinded_names:
            blinded = _blind_tensor(rows, base_rows, is_changed, row_variances, column_variances, salt)
            blinded = np.ascontiguousarray(np.moveaxis(blinded, 0, axis))
            arrays[WEIGHT_PREFIX + name] = blinded.reshape(array.shape)
    arrays[NOISE_VARIANCE_KEY] = np.array(noise_norm / (change_norm or 1), np.float32)
    for name in blinded_names.intersection(list_blinded_buffers(spec), update.tensors):
        arrays[WEIGHT_PREFIX + name] = blind_buffer(spec, update.tensors, base, name, variances[name], salt)
    for tensor in spec.tensors:
        if tensor.tied_to in blinded_names and WEIGHT_PREFIX + tensor.name in arrays:
            arrays[WEIGHT_PREFIX + tensor.name] = arrays[WEIGHT_PREFIX + str(tensor.tied_to)]
    # The class statistics describe the model without noise. A large backbone's update has its features.
    for name in spec.backbone.tensor_names if spec.backbone and not has_large_backbone(spec) else ():
        if name in blinded_names and WEIGHT_PREFIX + name in arrays:
            arrays[UNBLINDED_PREFIX + name] = update.arrays[WEIGHT_PREFIX + name]
    return Update(arrays, update.sample_count, update.base_version, update.base_digest)


def _find_decayed_rows(array: Array, base: Array, is_changed: Array) -> Array:
    def dot_rows(first: Array, second: Array) -> Array:
        return np.asarray(np.einsum("ij,ij->i", first, second, dtype=np.float64))

    shape = len(array), math.prod(array.shape[1:])
    array, base, is_decayed = array.reshape(shape), base.reshape(shape), np.zeros(shape[0], bool)
    for rows in _list_row_blocks(*shape):
        is_decayed[rows] = find_decayed_rows(array[rows], base[rows], is_changed[rows], dot_rows)
    return is_decayed


def _list_row_blocks(row_count: int, column_count: int) -> list[slice]:
    block_length = max(_BLOCK_SIZE // max(column_count, 1), 1)
    return [slice(start, start + block_length) for start in range(0, row_count, block_length)]


def _blind_tensor(
    array: Array, base: Array, is_changed: Array, variances: Array, column_variances: Array, salt: int
) -> Array:
    """Add isotropic noise to each row, with its one of ``variances`` times the squared norm of its change.

    Each row also gets the absolute ``column_variances``. A row outside the mask ``is_changed`` gets no noise.
    """
    generator = create_noise_generator(array, salt)
    shape = math.prod(array.shape[:1]), math.prod(array.shape[1:])
    blinded, base = array.reshape(shape).copy(), base.reshape(shape)
    limit = float(ml_dtypes.finfo(array.dtype).max)  # type: ignore[no-untyped-call]
    for rows in _list_row_blocks(*shape):
        change = blinded[rows].astype(np.float64) - base[rows]
        squares = np.square(change).sum(axis=1, keepdims=True)
        row_variances = variances[rows, None] * squares / max(shape[1], 1)
        deviations = np.sqrt(is_changed[rows, None] * (row_variances + column_variances))
        change += deviations * generator.standard_normal(change.shape)
        # Rounding to the nearest 16-bit value would remove small noise, so the rounding is stochastic.
        dither = (deviations > 0) * generator.uniform(-0.5, 0.5, change.shape) * np.spacing(blinded[rows])
        noisy = np.clip(base[rows] + change + dither, -limit, limit)
        blinded[rows] = np.where(deviations > 0, noisy, blinded[rows])
    return blinded.reshape(array.shape)
