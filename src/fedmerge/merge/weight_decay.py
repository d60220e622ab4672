"""Detects rows that an input changed only by weight decay. Every member can predict such a change."""

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.kernels.floats import dot_rows

_MIN_COLUMN_COUNT = 4
"""A shorter row often fits a multiple of the base by chance."""
_MIN_NONLINEAR_COLUMN_COUNT = 24
"""In a shorter row, a few steps of Adam can move all elements equally far toward 0 by chance."""
_PREFIX_LENGTH = 32
_MAX_GROWING_FRACTION = 1 / 8
_MAX_RESIDUAL_RATIO = 2.0**-5
"""Covers the error of an 8-bit change, relative to the norm of the change."""
_MIN_ROUNDING_ERROR = 2.0**-18
"""Covers the float32 rounding errors of many optimizer steps, relative to the norm of the base."""


def is_batch_norm_source(spec: ModelSpec, name: str) -> bool:
    """Return whether a BatchNorm reads the output of the layer of tensor ``name``."""
    source_names = {layer.source_layer for layer in spec.layers if layer.kind == "batch_norm"}
    return any(layer.name in source_names and name in layer.tensor_names for layer in spec.layers)


def is_unit_weight(spec: ModelSpec, name: str) -> bool:
    """Return whether each row of tensor ``name`` is an output unit, unlike those of an embedding."""
    return any(layer.weight == name and layer.supports_kronecker for layer in spec.layers)


def find_halved_rows(values: Array, base: Array) -> Array:
    """Return a mask (M,) of the rows of ``values`` (M, N) with under half the norm of those of ``base``."""
    values, base = (a.astype(np.promote_types(a.dtype, np.float32), copy=False) for a in (values, base))
    return np.asarray(4 * dot_rows(values, values) < dot_rows(base, base))


@np.errstate(over="ignore", invalid="ignore")
def find_decayed_rows(values: Array, base: Array, is_changed: Array) -> Array:
    """Return a mask (M,) of the changed rows of ``values`` (M, N) that only decayed from those of ``base``.

    Weight decay moves each element toward 0, by an amount that depends only on its magnitude. That function
    is linear for SGD and AdamW, and piecewise nearly linear for the L2 penalty of Adam.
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
    errors = residuals[other]
    if base.shape[1] >= _MIN_NONLINEAR_COLUMN_COUNT:
        errors = np.minimum(errors, _compute_interpolation_errors(np.abs(base[other]), decays))
    is_decayed[rows[other]] = (dot_rows(growths, growths) <= max_squares[other]) & (errors <= tolerances)
    return is_decayed


def _compute_interpolation_errors(magnitudes: Array, decays: Array) -> Array:
    """Return each row's squared error if every decay is interpolated between those of adjacent magnitudes."""
    order = np.argsort(magnitudes, axis=1, kind="stable")
    magnitudes, decays = (np.take_along_axis(array, order, 1) for array in (magnitudes, decays))
    widths = magnitudes[:, 2:] - magnitudes[:, :-2]
    fractions = (magnitudes[:, 1:-1] - magnitudes[:, :-2]) / np.where(widths > 0, widths, 1)
    errors = decays[:, 1:-1] - decays[:, :-2] - fractions * (decays[:, 2:] - decays[:, :-2])
    return dot_rows(errors, errors)
