"""A head that the merge does not recognise has its rows averaged."""

import pytest

from tests.known_issues.support import PromiseViolationError, check_promise
from tests.torch.test_averaged_classifiers import measure_accuracies


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The others' training erases its rows.")
def test_exclusive_classes_under_a_batch_norm_of_the_logits_lose_at_most_five_points_in_an_absence():
    first, *later = measure_accuracies("batch_norm", 4)[1]
    check_promise(min(later) >= first - 0.05, f"Their accuracy fell from {first:.2f} to {min(later):.2f}.")
