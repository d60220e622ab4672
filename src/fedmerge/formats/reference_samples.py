"""The batches of reference inputs, which members and nodes generate with the same bits.

Only the raw output of PCG64 is used, because NumPy may change how it draws from a distribution.
"""

import math
from collections.abc import Callable

import numpy as np

from fedmerge.formats.backbone import Shape
from fedmerge.formats.dtypes import Array

_LEAF_COUNT = 8
_MAX_NOISE_DEVIATION = 0.5
_MAX_SHIFT = 0.125
_GAIN_DEVIATION = 0.15
_OFFSET_DEVIATION = 0.3


class _RandomStream:
    def __init__(self, seed: int) -> None:
        self._generator = np.random.PCG64(seed)

    def _draw_bytes(self, count: int) -> Array:
        return np.asarray(self._generator.random_raw(-(-count // 8)), "<u8").view(np.uint8)[:count]

    def draw_uniform(self, *shape: int) -> Array:
        """Return float32 values between -1 and 1."""
        integers = self._draw_bytes(2 * math.prod(shape)).view("<i2")
        return np.asarray(integers.reshape(shape) / np.float32(1 << 15))

    def draw_normal(self, *shape: int) -> Array:
        """Return float32 sums of four random bytes, with the mean 0 and the variance 1."""
        sums = self._draw_bytes(4 * math.prod(shape)).reshape(4, *shape).sum(axis=0, dtype=np.int16)
        return np.asarray((sums - 510) / np.float32(math.sqrt((256 * 256 - 1) / 3)))


def create_synthetic_batch(shape: Shape, batch_index: int) -> Array:
    """Return float32 values with about the mean 0 and the variance 1: images, or else Gaussian noise.

    An image (channels, *positions) has overlapping boxes and ellipsoids of random colours, plus noise.
    """
    stream = _RandomStream(batch_index)
    noise = stream.draw_normal(*shape)
    if len(shape) < 4:
        return noise
    color_shape, scalar_shape = _get_parameter_shapes(shape)
    images = np.broadcast_to(stream.draw_uniform(*color_shape), shape).copy()
    grids = np.ix_(*((2 * np.arange(length, dtype=np.float32) + 1) / length - 1 for length in shape[2:]))
    for _ in range(_LEAF_COUNT):
        total = largest = np.zeros(scalar_shape, np.float32)
        for grid in grids:
            center, radius = stream.draw_uniform(2, *scalar_shape)
            distances = np.square((grid - center) / (0.475 + 0.325 * radius))
            total, largest = total + distances, np.maximum(largest, distances)
        is_covered = np.where(stream.draw_uniform(*scalar_shape) < 0, largest, total) < 1
        np.copyto(images, stream.draw_uniform(*color_shape), where=is_covered)
    noise *= _MAX_NOISE_DEVIATION * stream.draw_uniform(*scalar_shape)
    noise += math.sqrt(3 - _MAX_NOISE_DEVIATION * _MAX_NOISE_DEVIATION) * images
    return noise


def create_file_batch(
    read_samples: Callable[[Array], Array], sample_count: int, batch_size: int, batch_index: int
) -> Array:
    """Return a float32 batch of the operator's ``sample_count`` samples, which are read by their indices.

    The samples repeat, each time with other noise. An image also gets a shift, channel gains and offsets.
    """
    indices = batch_index * batch_size + np.arange(batch_size)
    batch = read_samples(indices % sample_count).astype(np.float32)
    repeated, stream = batch[max(sample_count - indices[0], 0) :], _RandomStream(batch_index)
    color_shape, scalar_shape = _get_parameter_shapes(repeated.shape)
    # A quarter of the range is about the deviation, and does not depend on a summation order.
    deviations = np.ptp(repeated, tuple(range(1, batch.ndim)), keepdims=True) / 4
    if batch.ndim >= 4:
        shifts = np.rint(_MAX_SHIFT * stream.draw_uniform(len(repeated), batch.ndim - 2) * batch.shape[2:])
        for image, shift in zip(repeated, shifts.astype(int).tolist(), strict=True):
            image[:] = np.roll(image, shift, tuple(range(1, image.ndim)))
        repeated *= 1 + _GAIN_DEVIATION * stream.draw_normal(*color_shape)
        repeated += _OFFSET_DEVIATION * deviations * stream.draw_normal(*color_shape)
    deviations *= _MAX_NOISE_DEVIATION * stream.draw_uniform(*scalar_shape)
    repeated += deviations * stream.draw_normal(*repeated.shape)
    return batch


def _get_parameter_shapes(shape: Shape) -> tuple[Shape, Shape]:
    """Return the shapes of one value per sample and channel, and of one per sample."""
    ones = [1] * (len(shape) - 2)
    return (*shape[:2], *ones), (shape[0], 1, *ones)
