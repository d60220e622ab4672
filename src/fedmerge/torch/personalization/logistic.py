"""A regularised logistic correction of a classifier, for features that are far from Gaussian.

The new logits are z + x Δ, where z are the classifier's logits and x its whitened features.
"""

from collections.abc import Callable

import torch
from torch import Tensor, nn

_WHITENING_DAMPING = 0.1
_ITERATION_COUNT = 40


@torch.enable_grad()
def correct_matrix(matrix: Tensor, features: Tensor, labels: Tensor, penalty: float) -> Tensor:
    """Return ``matrix`` [C, D] + Δ, where Δ minimises the cross-entropy plus ``penalty`` ‖Δ‖² / 2.

    Only the rows of the classes in ``labels`` change.
    """
    rows, mean = labels.unique(), features.mean(dim=0).double()
    moments = (features.T @ features).double() / len(features)
    variance = (moments.trace() - mean @ mean).clamp(min=0) / len(moments)
    moments.diagonal().add_(_WHITENING_DAMPING * variance + 1e-6 * moments.trace())
    whitening = torch.linalg.inv(torch.linalg.cholesky(moments)).float()
    correction = features.new_zeros((len(rows), len(moments)), requires_grad=True)

    def build_matrix() -> Tensor:
        return matrix.index_add(0, rows, correction @ whitening)

    def compute_objective() -> Tensor:
        loss = nn.functional.cross_entropy(features @ build_matrix().T, labels)
        return loss + penalty * correction.square().sum() / (2 * len(features))

    minimize_objective(compute_objective, correction)
    return build_matrix().detach()


def minimize_objective(compute_objective: Callable[[], Tensor], parameter: Tensor) -> None:
    """Run L-BFGS on ``parameter``, in place."""
    optimizer = torch.optim.LBFGS(
        [parameter], max_iter=_ITERATION_COUNT, history_size=8, line_search_fn="strong_wolfe"
    )

    def compute_gradient() -> Tensor:
        optimizer.zero_grad()
        torch.autograd.backward(objective := compute_objective())
        return objective.detach()

    optimizer.step(compute_gradient)
