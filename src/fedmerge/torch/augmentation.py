"""Colour jitter that imitates other members' cameras. See journal/design/camera-augmentation.md."""

import torch
from torch import Tensor

from fedmerge.errors import InvalidInputError

_LOG_GAIN_DEVIATION = 0.15
_OFFSET_DEVIATION = 0.3
_MAX_CHANNEL_COUNT = 4


def jitter_colors(images: Tensor) -> Tensor:
    """Return m + exp(g) (x - m) + s d for each channel of each image, in the dtype of ``images``.

    ``images`` has the shape (batch, channels, height, width), and is floating-point or uint8. m and d are an
    image's mean and standard deviation, so the result does not depend on the normalisation or on the batch's
    other images. g and s each sum two Gaussians from torch's generator: one per image, and one per channel.
    """
    _check_images(images)
    values = images.to(torch.promote_types(images.dtype, torch.float32))
    deviation, mean = torch.std_mean(values, dim=(1, 2, 3), correction=0, keepdim=True)
    draws = torch.randn(2, len(values), 1 + values.shape[1], 1, 1, device=values.device, dtype=values.dtype)
    gain_draws, offset_draws = draws[:, :, :1] + draws[:, :, 1:]
    gain = (_LOG_GAIN_DEVIATION * gain_draws).exp()
    jittered: Tensor = values * gain + (mean * (1 - gain) + _OFFSET_DEVIATION * offset_draws * deviation)
    return (jittered if images.is_floating_point() else jittered.round().clamp(0, 255)).to(images.dtype)


def _check_images(images: object) -> None:
    if not isinstance(images, Tensor):
        actual = f"a {type(images).__name__}"
    elif images.ndim != 4 or not 1 <= images.shape[1] <= _MAX_CHANNEL_COUNT:
        actual = f"the shape {tuple(images.shape)}"
    elif not (images.is_floating_point() or images.dtype == torch.uint8):
        actual = f"the dtype {images.dtype}"
    else:
        return
    raise InvalidInputError(
        "invalid_argument",
        "inputs must be a floating-point or uint8 tensor with the shape (batch, channels, height, width) and "
        f"at most {_MAX_CHANNEL_COUNT} channels; got {actual}.",
    )
