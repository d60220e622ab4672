"""The constants of the training recipe. docs/member/training-recipe.md has their formulas."""

from fedmerge.formats.spec import ModelSpec

PRIOR_OFFSET = 0.1
MARGIN = 2.0
MAX_GRADIENT_NORM = 2.0
ROUND_MOMENTUM = 0.5
CORRECTION_DECAY = 0.9
LARGE_DISCOUNT = 0.25
"""A member resets its correction if the merge gave its update at most this weight factor."""


def select_margin(spec: ModelSpec, margin: float = MARGIN) -> float:
    """Return ``margin`` for a model with BatchNorm. In others it only enlarges the weights, so return 0."""
    return margin if any(layer.kind == "batch_norm" for layer in spec.layers) else 0.0
