"""Per-sample convolution gradients as a batched product with unfolded patches.

Rejected in journal/design/importance-estimation.md. This runs the importance benchmark with that method:

    python experiments/importance-estimation/patch_gradients.py --models cnn resnet-50
"""

import math
import runpy
from pathlib import Path

from fedmerge.torch.importance.parameter_uses import ConvolutionUse, unfold_patches


def compute_gradients(self, output_gradient, layout, chunk_size):
    group_count = self.call.get_argument(6, "groups", 1)
    rank = self.parameter.ndim - 2
    gradients, features = layout.split_samples(output_gradient), layout.split_samples(self.call.args[0])
    for gradient, images in zip(gradients.split(chunk_size), features.split(chunk_size), strict=True):
        patches = unfold_patches(self.call, images.flatten(0, 1).float()).unflatten(0, images.shape[:2])
        # Positions stay the innermost axes, as in the input, which makes the copy sequential.
        patches = patches.permute(0, *range(2 + rank, patches.ndim), *range(1, 2 + rank))
        patches = patches.reshape(len(images), group_count, math.prod(self.parameter.shape[1:]), -1)
        rows = gradient.transpose(1, 2).reshape(len(images), group_count, -1, patches.shape[-1]).float()
        yield (rows @ patches.mT).flatten(1)


if __name__ == "__main__":
    ConvolutionUse.compute_gradients = compute_gradients
    runpy.run_path(
        str(Path(__file__).parents[2] / "benchmarks/importance_estimation.py"), run_name="__main__"
    )
