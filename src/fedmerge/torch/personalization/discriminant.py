"""A linear discriminant of the member's own features. Its cost does not grow with samples times classes."""

import torch
from torch import Tensor


class FeatureMoments:
    """Float64 sums of features [N, D]: per class, and of their outer products."""

    def __init__(self, weight: Tensor) -> None:
        """``weight`` [C, D] is the published classifier's."""
        self._weight = weight
        self._sums = torch.zeros_like(weight, dtype=torch.float64)
        self._counts = self._sums.new_zeros(len(weight))
        self._products = self._sums.new_zeros(weight.shape[1], weight.shape[1])

    def add_samples(self, features: Tensor, labels: Tensor) -> None:
        features = features.double()
        self._sums.index_add_(0, labels, features)
        self._counts.index_add_(0, labels, features.new_ones(len(labels)))
        self._products.addmm_(features.T, features)

    def compute_discriminant(self) -> Tensor:
        """Return float32 [C, D + 1], whose last column is the bias; zeros if no class has any variance.

        Row c is S⁻¹ (m_c - m), with the bias -(m_c - m)ᵀ S⁻¹ (m_c + m) / 2. S is the within-class covariance,
        and each class mean m_c includes one pseudo-sample at its prediction.
        """
        is_seen, (class_count, width) = self._counts > 0, self._sums.shape
        seen_means = self._sums[is_seen] / self._counts[is_seen, None]
        scatter = self._products - seen_means.T @ self._sums[is_seen]
        if not scatter.trace() > 1e-9 * self._products.trace():
            return self._sums.new_zeros(class_count, width + 1).float()
        covariance = _estimate_covariance(scatter, int(self._counts.sum()) - len(seen_means))
        center = seen_means.mean(dim=0)
        predictions = center + self._predict_means(is_seen, seen_means - center)
        means = (self._sums + predictions) / (self._counts[:, None] + 1)
        rows = torch.linalg.solve(covariance, means - center, left=False)
        return torch.column_stack([rows, -(rows * (means + center)).sum(dim=1) / 2]).float()

    def _predict_means(self, is_seen: Tensor, centered_means: Tensor) -> Tensor:
        """Regress the centred means on the published rows, so that the member's other classes get one too."""
        rows = self._weight.double() - self._weight[is_seen].double().mean(dim=0)
        gram = rows[is_seen].T @ rows[is_seen]
        gram.diagonal().add_(gram.trace() / len(centered_means) + torch.finfo(torch.float32).tiny)
        predictions: Tensor = rows @ torch.linalg.solve(gram, rows[is_seen].T @ centered_means)
        return predictions

    def fold_bias(self, matrix: Tensor) -> Tensor:
        """Return ``matrix`` [C, D + 1] with its bias moved onto the most nearly constant direction."""
        direction = torch.linalg.pinv(self._products, rtol=1e-6, hermitian=True) @ self._sums.sum(dim=0)
        return torch.nn.functional.pad(matrix[:, :-1].addr(matrix[:, -1], direction.float()), (0, 1))

    def find_unused_axis(self) -> Tensor:
        """Return the float32 unit vector [D] along which the features have the least mean square."""
        axis: Tensor = torch.linalg.eigh(self._products).eigenvectors[:, 0].float()
        return axis


def _estimate_covariance(scatter: Tensor, degrees_of_freedom: int) -> Tensor:
    """Shrink the sample covariance toward a multiple of the identity, by oracle approximating shrinkage."""
    covariance = scatter / degrees_of_freedom
    target = torch.diag(covariance.diagonal().mean().expand(len(covariance)))
    variance = (covariance.square().sum() + covariance.trace().square()) / (degrees_of_freedom + 1)
    return covariance.lerp(target, (variance / (covariance - target).square().sum()).clamp(max=1))
