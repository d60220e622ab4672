"""Heads whose rows are averaged, because the merge does not recognise them or has no class statistics."""

import numpy as np
import pytest

from fedmerge import Update, merge_updates
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.merge.test_retirement import (
    CATALOG,
    RETIRED_NAMES,
    RETIRED_ROWS,
    SPEC,
    WEIGHT,
    create_base,
    merge_model,
)
from tests.torch.test_averaged_classifiers import measure_accuracies


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="The others' training erases its rows.")
def test_exclusive_classes_under_a_batch_norm_of_the_logits_lose_at_most_five_points_in_an_absence():
    first, *later = measure_accuracies("batch_norm", 4)[1]
    check_promise(min(later) >= first - 0.05, f"Their accuracy fell from {first:.2f} to {min(later):.2f}.")


@pytest.mark.xfail(
    strict=True, raises=PromiseViolationError, reason="The merge resets each row that its base has retired."
)
def test_training_of_a_restored_class_enters_its_first_version():
    base = merge_model(SPEC.replace_retired_classes(RETIRED_NAMES), create_base())
    start, generator = base.apply_catalog(SPEC), np.random.default_rng(0)
    change, updates = 0.05 * generator.standard_normal(start[WEIGHT].shape, np.float32), []
    for _ in range(3):
        model = {
            name: a + 0.001 * generator.standard_normal(a.shape, np.float32) for name, a in start.items()
        }
        model[WEIGHT] += change
        fisher = {name: np.ones_like(array) for name, array in model.items()}
        updates.append(Update.from_arrays(model, fisher, 100, class_names=CATALOG))
    merged_change = merge_updates(SPEC, updates, base_model=base).tensors[WEIGHT] - start[WEIGHT]
    errors = np.linalg.norm(merged_change - change, axis=1) / np.linalg.norm(change, axis=1)
    assert np.delete(errors, RETIRED_ROWS).max() < 0.1
    check_promise(errors.max() < 0.1, f"The restored rows have the relative errors {errors[RETIRED_ROWS]}.")
