"""The search for disclosed rows and the mean of the inputs, after a class was added to the catalog."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedmerge.formats.model_file import ModelArrays
from tests.scenario.reference import _compute_weighted_mean, _find_exposed_tensors

CLASS_NAMES = ("a", "b", "c")
INITIAL_ROW = [2, 4]  # The mean of the base's rows.


def create_model(rows):
    return ModelArrays({"weight": np.array(rows, np.float32)}, CLASS_NAMES[: len(rows)], ("weight",))


def create_update(rows, **attributes):
    return SimpleNamespace(tensors=create_model(rows), base_version=0, **attributes)


BASE = create_model([[1, 2], [3, 6]])


@pytest.mark.parametrize("is_refitted", [False, True])
@pytest.mark.parametrize(
    ("uploaded_rows", "published_rows", "expected"),
    [
        pytest.param([[5, 5], [6, 6], INITIAL_ROW], [[7, 7], [8, 8], INITIAL_ROW], [], id="untrained_row"),
        pytest.param([[5, 5], [6, 6], INITIAL_ROW], [[7, 7], [6, 6], INITIAL_ROW], ["weight"], id="old_row"),
        pytest.param(
            [[5, 5], [6, 6], [2 + 2**-22, 4]],
            [[7, 7], [8, 8], [2 + 2**-22, 4]],
            ["weight"],
            id="added_row_changed_by_one_ulp",
        ),
    ],
)
def test_only_a_trained_row_is_exposed(uploaded_rows, published_rows, expected, is_refitted):
    published = create_model(published_rows)
    result = SimpleNamespace(
        tensors=create_model(np.zeros((3, 2))) if is_refitted else published,
        refitted_classifier=published if is_refitted else None,
    )
    updates = [create_update(uploaded_rows), create_update([[9, 1], [9, 2]])]
    assert _find_exposed_tensors(result, updates, [BASE]) == expected


def test_weighted_mean_matches_rows_by_name_and_takes_absent_rows_from_the_base():
    spec = SimpleNamespace(class_names=CLASS_NAMES, class_tensor_names=("weight",))
    updates = [
        create_update([[6, 8], [5, 6]], class_names=("c", "a"), sample_count=1),
        create_update([[1, 2], [7, 10]], class_names=("a", "b"), sample_count=3),
    ]
    assert _compute_weighted_mean(spec, updates, {0: BASE})["weight"].tolist() == [[2, 3], [6, 9], [3, 5]]
