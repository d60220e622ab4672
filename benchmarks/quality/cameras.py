"""Differences between members' cameras that color jitter cannot undo."""

from dataclasses import dataclass

import numpy as np
import torch
from torch.nn import functional

KERNEL_RADIUS = 2
BACKGROUND_SIZE = 12


@dataclass(frozen=True)
class Camera:
    """``angle`` and ``tilts`` (2,) are the viewpoint, and ``resolution`` is the share of pixels per axis.

    ``kernel`` (5, 5) is a directional blur, and ``background`` (3, 12, 12) is the store's shelf.
    """

    angle: float
    tilts: torch.Tensor
    kernel: torch.Tensor
    resolution: float
    background: torch.Tensor

    def warp_grid(self, grid):
        """Rotate and tilt the template coordinates ``grid`` (..., 2)."""
        cosine, sine = float(np.cos(self.angle)), float(np.sin(self.angle))
        return grid @ torch.tensor([[cosine, sine], [-sine, cosine]]) / (1 + grid @ self.tilts[:, None])

    def apply_optics(self, images):
        """Blur ``images`` (count, 3, size, size), reduce their resolution, and restore their size."""
        padded = functional.pad(images, [KERNEL_RADIUS] * 4, mode="replicate")
        blurred = functional.conv2d(padded, self.kernel.expand(3, 1, -1, -1), groups=3)
        size = images.shape[-1]
        reduced = functional.interpolate(
            blurred, round(self.resolution * size), mode="bilinear", antialias=True
        )
        return functional.interpolate(reduced, size, mode="bilinear")


def draw_camera(generator):
    """The blur has a deviation of 0.3 to 1.2 pixels along a random direction, and of 0.3 across it."""
    y, x = np.mgrid[-KERNEL_RADIUS : KERNEL_RADIUS + 1, -KERNEL_RADIUS : KERNEL_RADIUS + 1]
    offsets = (x + 1j * y) * np.exp(1j * generator.uniform(0, np.pi))
    kernel = np.exp(-((offsets.real / generator.uniform(0.3, 1.2)) ** 2 + (offsets.imag / 0.3) ** 2) / 2)
    texture = generator.uniform(-0.3, 0.3, (3, BACKGROUND_SIZE, BACKGROUND_SIZE))
    return Camera(
        angle=generator.uniform(-0.3, 0.3),
        tilts=torch.tensor(generator.uniform(-0.25, 0.25, 2), dtype=torch.float32),
        kernel=torch.tensor(kernel / kernel.sum(), dtype=torch.float32),
        resolution=generator.uniform(0.6, 1),
        background=torch.tensor(texture + generator.uniform(0.2, 0.8, (3, 1, 1)), dtype=torch.float32),
    )
