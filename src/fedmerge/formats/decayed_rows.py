"""Detects rows that an input changed only by weight decay. Every member can predict such a change."""

from collections.abc import Callable

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec

_MIN_COLUMN_COUNT = 4
"""A shorter row often fits a multiple of the base by chance."""
_MIN_MANTISSA_COLUMN_COUNT = 8
_MIN_MAGNITUDE_COLUMN_COUNT = 12
"""One step of Adam moves all N elements of a row equally far toward 0 with a probability of 2^-N."""
_MIN_NONLINEAR_COLUMN_COUNT = 24
"""In a shorter row, a trained change can fit the interpolation by chance."""
_PREFIX_LENGTH = 32
_MAX_GROWING_FRACTION = 1 / 8
_MAX_RESIDUAL_RATIO = 2.0**-5
"""Covers the error of an 8-bit change, relative to the norm of the change."""
_MIN_ROUNDING_ERROR = 2.0**-18
"""Covers the float32 rounding errors of many optimizer steps, relative to the norm of the base."""
_MAX_QUANTIZATION_ERROR = 2.0**-7
"""Covers the error of an element of an 8-bit change, relative to the row's largest change."""
_MAX_ROUNDED_DECAY = 2.0**-4
"""The relative decay of 32,768 float32 steps of 16 ulps. A larger step has a rounding error below 1/32."""
_MAX_SPARSE_DECAY = 2.0**-8
"""The same for steps of at most 1 ulp. Only those leave most elements of a row unchanged."""

RowProduct = Callable[[Array, Array], Array]
"""Returns the float64 dot products (M,) of the rows of two matrices (M, N)."""


def is_batch_norm_source(spec: ModelSpec, name: str) -> bool:
    """Return whether a BatchNorm reads the output of the layer of tensor ``name``."""
    source_names = {layer.source_layer for layer in spec.layers if layer.kind == "batch_norm"}
    return any(layer.name in source_names and name in layer.tensor_names for layer in spec.layers)


@np.errstate(over="ignore", invalid="ignore")
def find_decayed_rows(values: Array, base: Array, is_changed: Array, dot_rows: RowProduct) -> Array:
    """Return a mask (M,) of the changed rows of ``values`` (M, N) that only decayed from those of ``base``.

    Weight decay moves each element toward 0, by an amount that depends only on its magnitude. That function
    is linear for SGD and AdamW, and piecewise nearly linear for the L2 penalty of Adam. The merge passes a
    ``dot_rows`` that is reproducible on every CPU; the SDK cannot import that kernel.
    """
    is_decayed = np.zeros(len(values), bool)
    if values.shape[1] < _MIN_COLUMN_COUNT:
        return is_decayed
    # The first columns exclude nearly every trained row, so a dense tensor needs no other pass.
    prefix, base_prefix = (np.abs(array[:, :_PREFIX_LENGTH].astype(np.float64)) for array in (values, base))
    growing_counts = np.count_nonzero(prefix > base_prefix, axis=1)
    rows = np.flatnonzero(is_changed & (growing_counts <= _MAX_GROWING_FRACTION * prefix.shape[1]))
    if not rows.size:
        return is_decayed
    rounding_error = max(float(np.spacing(np.ones((), base.dtype))) / 2, _MIN_ROUNDING_ERROR)
    dtype = np.result_type(*(np.promote_types(array.dtype, np.float32) for array in (values, base)))
    base = base[rows].astype(dtype, copy=False)
    changes = values[rows].astype(dtype, copy=False) - base
    squares, products, norms = dot_rows(changes, changes), dot_rows(changes, base), dot_rows(base, base)
    is_shrinking, max_squares = (products < 0) & (squares <= 2 * norms), _MAX_RESIDUAL_RATIO**2 * squares
    residuals = squares - products * products / np.where(norms > 0, norms, 1)
    is_decayed[rows] = is_shrinking & (residuals <= max_squares)
    # The other candidates have large rounding errors or a nonlinear decay, and need their elements' signs.
    other = np.flatnonzero(is_shrinking & ~is_decayed[rows])
    decays = np.where(base[other] < 0, changes[other], -changes[other]).astype(np.float64)
    growths, tolerances = np.minimum(decays, 0), max_squares[other] + rounding_error**2 * norms[other]
    errors, magnitudes = residuals[other], np.abs(base[other]).astype(np.float64)
    if base.shape[1] >= _MIN_NONLINEAR_COLUMN_COUNT:
        interpolation_errors = _compute_interpolation_errors(magnitudes, decays)
        errors = np.minimum(errors, dot_rows(interpolation_errors, interpolation_errors))
    is_decayed[rows[other]] = (dot_rows(growths, growths) <= max_squares[other]) & (errors <= tolerances)
    remaining = ~is_decayed[rows[other]]
    is_decayed[rows[other[remaining]]] = _find_monotonic_decays(magnitudes[remaining], decays[remaining])
    return is_decayed


def _compute_interpolation_errors(magnitudes: Array, decays: Array) -> Array:
    """Return the errors (M, N - 2) if every decay is interpolated between those of adjacent magnitudes."""
    order = np.argsort(magnitudes, axis=1, kind="stable")
    magnitudes, decays = (np.take_along_axis(array, order, 1) for array in (magnitudes, decays))
    widths = magnitudes[:, 2:] - magnitudes[:, :-2]
    fractions = (magnitudes[:, 1:-1] - magnitudes[:, :-2]) / np.where(widths > 0, widths, 1)
    errors: Array = decays[:, 1:-1] - decays[:, :-2] - fractions * (decays[:, 2:] - decays[:, :-2])
    return errors


def _find_monotonic_decays(magnitudes: Array, decays: Array) -> Array:
    """Return a mask of the rows whose float64 ``decays`` (M, N) are monotonic in the mantissa or magnitude.

    An optimizer step rounds a linear decay to whole ulps, in the same direction in every step. So that error
    grows with the step count, but the decay in ulps remains a nondecreasing function of the mantissa.
    """
    if magnitudes.shape[1] < _MIN_MANTISSA_COLUMN_COUNT:
        return np.zeros(len(decays), bool)
    errors = _MAX_QUANTIZATION_ERROR * np.abs(decays).max(axis=1, keepdims=True)
    lower, upper = np.maximum(decays - errors, 0), decays + errors
    mantissas, exponents = np.frexp(magnitudes)
    # An element that reaches the next smaller exponent has two ulp sizes, and so constrains no other.
    is_excluded = np.frexp(magnitudes - upper)[1] != exponents
    is_dense = 2 * np.count_nonzero(decays, axis=1) > decays.shape[1]
    max_decays = np.where(is_dense, _MAX_ROUNDED_DECAY, _MAX_SPARSE_DECAY)[:, None] * magnitudes
    is_monotonic = (lower <= max_decays).all(axis=1) & _has_monotonic_fit(
        mantissas,
        np.where(is_excluded, 0, np.ldexp(lower, -exponents)),
        np.where(is_excluded & (upper >= 0), np.inf, np.ldexp(upper, -exponents)),
    )
    if magnitudes.shape[1] >= _MIN_MAGNITUDE_COLUMN_COUNT:
        is_monotonic |= is_dense & _has_monotonic_fit(magnitudes, lower, upper)
    return np.asarray(is_monotonic)


def _has_monotonic_fit(keys: Array, lower: Array, upper: Array) -> Array:
    """Return the rows in which a nondecreasing function of ``keys`` fits between ``lower`` and ``upper``."""
    order = np.argsort(keys, axis=1, kind="stable")
    lower, upper = (np.take_along_axis(array, order, 1) for array in (lower, upper))
    return np.asarray((np.maximum.accumulate(lower, axis=1) <= upper).all(axis=1))
