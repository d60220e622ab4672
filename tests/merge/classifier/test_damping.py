"""The damping of the covariance within classes."""

import numpy as np
import pytest

from fedmerge.merge.classifier.damping import estimate_damping, whiten_covariance
from fedmerge.merge.classifier.parameters import ClassifierParameters


@pytest.mark.parametrize(
    ("variances", "expected"),
    [([1.0] * 8, 0.03), ([73.0] + [1.0] * 7, 0.1 * 1.02), ([8.0] + [0.0] * 7, 0.002)],
    ids=["isotropic", "dominant-direction", "dead-units"],
)
def test_damping_follows_the_median_pivot_within_its_limits(variances, expected):
    covariance, parameters = np.diag(np.float32(variances)), ClassifierParameters()
    whitening = whiten_covariance(covariance, parameters)
    np.testing.assert_allclose(
        whitening.root.T @ whitening.root - covariance, expected * np.eye(8), atol=1e-4
    )
    assert estimate_damping(whitening, parameters) == pytest.approx(expected, rel=0.1)
