"""The exact diagonal Fisher of a head's tensors, from its features and the gradients at its logits."""

from collections.abc import Mapping

from torch import Tensor

from fedmerge.torch.model.head import HeadFunction

_MIN_NORM = 1e-12  # That of torch.nn.functional.normalize.


def sum_squared_gradients(
    function: HeadFunction, tensors: Mapping[str, Tensor], features: Tensor, probe: Tensor
) -> dict[str, Tensor]:
    """Return the flat float32 sums over ``features`` [N, D] and the logits' gradients ``probe`` [N, C].

    A normalised row v with the direction u and the magnitude g has the gradient p g (x - u (u · x)) / ‖v‖.
    """
    head, weights = function.head, probe.float().square().T
    sums, squares = {}, weights @ features.square()
    if head.bias:
        sums[head.bias] = function.bias_scale**2 * weights.sum(dim=1)
    if head.normalizes_rows:
        rows = function.get_stored_rows(tensors).float()
        norms = rows.norm(dim=1, keepdim=True).clamp(min=_MIN_NORM)
        directions = rows / norms
        projections = directions @ features.T
        radial = (weights * projections.square()).sum(dim=1, keepdim=True)
        squares += directions * (directions * radial - 2 * (weights * projections) @ features)
        squares = squares.clamp(min=0) / norms.square()
        if head.magnitude:
            sums[head.magnitude] = radial.flatten()
            squares *= tensors[head.magnitude].detach().float().reshape(-1, 1).square()
    return sums | {head.weight: squares.movedim(0, head.class_axis).flatten()}
