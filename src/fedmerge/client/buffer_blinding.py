"""Adds noise to the repeated floating-point buffers of an update, such as its running statistics."""

from collections.abc import Mapping, Sequence

import ml_dtypes
import numpy as np

from fedmerge.client.noise_seed import create_noise_generator
from fedmerge.formats.dtypes import Array
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import ModelSpec

MAX_RELATIVE_NOISE = 0.25
"""Running statistics must fit the weights. So the standard deviation of the noise is at most this fraction of
the channel's standard deviation in a running mean, and of the value in a running variance."""
_MAX_DISTANCE_FACTOR = 3 / 2
"""A mean of K values includes the member's own, which multiplies their squared distance by (K - 1) / K."""


def list_blinded_buffers(spec: ModelSpec) -> list[str]:
    """The merge computes the singular vectors of a spectral norm itself, and votes on discrete buffers."""
    vector_names = {name for norm in spec.spectral_norms for name in (norm.left_vector, norm.right_vector)}
    return [
        tensor.name
        for tensor in spec.tensors
        if tensor.dtype in FLOAT_DTYPES
        and tensor.element_count
        and not (tensor.has_importance or tensor.tied_to or tensor.name in vector_names)
    ]


def compute_private_fractions(array: Array, base: Array, published: Sequence[Array]) -> Array:
    """Return each row's squared distance from the ``published`` values, over its squared change.

    Members' buffers mostly change alike, and that common part needs no noise. The distances are scaled so
    that their sum is at most that of the changes.
    """

    def sum_squares(origin: Array) -> Array:
        return np.asarray(np.square(_subtract_finite(array, origin)).sum(axis=1))

    squares = sum_squares(base)
    distances = np.max([sum_squares(origin) for origin in published or [base]], axis=0) * (squares > 0)
    factor = min(_MAX_DISTANCE_FACTOR, squares.sum() / (distances.sum() or 1))
    return np.asarray(factor * distances / np.where(squares > 0, squares, 1))


def _subtract_finite(array: Array, origin: Array) -> Array:
    """Return the float64 difference as a matrix, with 0 where it is not finite. A vector is one column."""
    with np.errstate(invalid="ignore"):
        change = np.atleast_1d(np.subtract(array, origin, dtype=np.float64))
    return np.where(np.isfinite(change), change, 0).reshape(len(change), -1)


def blind_buffer(
    spec: ModelSpec,
    tensors: Mapping[str, Array],
    base: Mapping[str, Array],
    name: str,
    variances: float | list[float],
    salt: int,
) -> Array:
    """Return ``tensors[name]`` with ``variances`` times each element's squared change as noise.

    An unchanged element keeps its value, and a buffer without negative values, such as a count, gets none.
    """
    array, role = tensors[name], spec.tensors_by_name[name].role
    change = _subtract_finite(array, base[name])
    deviations = (np.abs(change) * np.sqrt(np.reshape(variances, (-1, 1)))).reshape(array.shape)
    values = array.astype(np.float64)
    variance_name = next((layer.running_var for layer in spec.layers if name in layer.tensor_names), None)
    if role in ("running_mean", "running_var") and variance_name:
        scales = np.abs(tensors.get(variance_name, base[variance_name]).astype(np.float64))
        if scales.shape == array.shape:
            scales = np.sqrt(scales) if role == "running_mean" else scales
            deviations = np.minimum(deviations, MAX_RELATIVE_NOISE * scales)
    # Uniform noise is bounded, so a running variance stays far from 0.
    noisy = values + deviations * create_noise_generator(array, salt).uniform(-(3**0.5), 3**0.5, array.shape)
    if role != "running_mean" and not ((values < 0).any() or (base[name] < 0).any()):
        noisy = np.abs(noisy)
    limit = float(ml_dtypes.finfo(array.dtype).max)  # type: ignore[no-untyped-call]
    return np.where(deviations > 0, np.clip(noisy, -limit, limit), values).astype(array.dtype)
