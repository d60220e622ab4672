"""Algorithm 3's exceptions to rebasing."""

import numpy as np
import pytest

from fedmerge import Update, merge_updates
from fedmerge.merge.api import OldBase
from tests.merge.averaging.support import create_batch_norm_spec
from tests.merge.averaging.test_degenerate_units import shrink_row
from tests.merge.averaging.test_extrapolation import create_round
from tests.merge.averaging.test_kronecker import fold_tensors

pytestmark = pytest.mark.parametrize("importance", ["diagonal", "kronecker"])

SPEC = create_batch_norm_spec()


def merge_late_members(members, late_count, base, old_base, **options):
    updates = [Update(member, 100, 1 if index < late_count else 2) for index, member in enumerate(members)]
    result = merge_updates(SPEC, updates, base_model=base, old_bases={1: OldBase(1, old_base)}, **options)
    assert not any(report.rejection_code for report in result.input_reports.values())
    return result.tensors


@pytest.mark.parametrize("name", [tensor.name for tensor in SPEC.tensors])
@pytest.mark.parametrize("late_count", [1, 3])
def test_tensor_that_all_inputs_share_is_published_bit_for_bit(importance, name, late_count):
    members, base = create_round(SPEC, importance)
    for member in members:
        member[f"weight/{name}"] = members[0][f"weight/{name}"]
    old_base = {key: 0.95 * array for key, array in base.items()}
    tensors = merge_late_members(members, late_count, base, old_base)
    assert tensors[name].tobytes() == members[0][f"weight/{name}"].tobytes()


def test_late_inputs_that_all_froze_a_tensor_keep_the_newer_base(importance):
    members, base = create_round(SPEC, importance)
    old_base = {name: 0.95 * array for name, array in base.items()}
    for member in members:
        member["weight/weight"] = old_base["weight"]
    np.testing.assert_array_equal(merge_late_members(members, 3, base, old_base)["weight"], base["weight"])


def merge_without_old_base(members, late_count, base, old_version):
    """Return the result, and the report of each member."""
    updates = [Update(item, 100, old_version + (index >= late_count)) for index, item in enumerate(members)]
    result = merge_updates(SPEC, updates, base_model=base, old_bases={old_version: OldBase(1, None)})
    return result.tensors, [result.input_reports[update.digest] for update in updates]


def test_late_independent_start_counts_with_a_quarter_of_its_distance(importance):
    members, base = create_round(SPEC, importance)
    members[0]["weight/variance"] = base["variance"]
    # The cosine with the base is 0.45, and the orthogonal part favours no other unit order.
    rows = base["weight"].reshape(len(base["weight"]), -1)
    orthogonal = np.linalg.svd(rows).Vh[-len(rows) :] * np.linalg.norm(rows, axis=1, keepdims=True)
    members[0]["weight/weight"] = (0.3 * rows + 0.6 * orthogonal).reshape(base["weight"].shape)
    for member in members[1:]:  # Their changes set the limit of the outlier stage.
        member["weight/weight"] = 2 * member["weight/weight"] - base["weight"]
    tensors, reports = merge_without_old_base(members, 1, base, 0)
    assert [report.weight_factor for report in reports] == [1] * len(members)
    members[0] |= {f"weight/{name}": a + (members[0][f"weight/{name}"] - a) / 4 for name, a in base.items()}
    for name, expected in merge_late_members(members, 0, base, None).items():
        np.testing.assert_allclose(tensors[name], expected, atol=1e-4)


@pytest.mark.parametrize("old_version", [0, 1])
def test_late_input_whose_base_is_missing_is_discounted_with_a_message(importance, old_version):
    members, base = create_round(SPEC, importance)
    late, *current = merge_without_old_base(members, 1, base, old_version)[1]
    assert (late.weight_factor, late.rejection_code) == (2**-20, None)
    assert "lacks the model of its base_version" in late.message
    assert [report.weight_factor for report in current] == [1] * len(current)


def test_round_keeps_its_base_if_the_base_of_every_input_is_missing(importance):
    members, base = create_round(SPEC, importance)
    change = merge_without_old_base(members, len(members), base, 1)[0]["weight"] - base["weight"]
    assert np.linalg.norm(change) < 0.001 * np.linalg.norm(members[0]["weight/weight"] - base["weight"])


def test_algorithm_4_merges_a_late_input_without_a_base_with_a_quarter_of_its_distance(importance):
    members, base = create_round(SPEC, importance)
    members[0]["weight/variance"] = base["variance"]
    tensors = merge_late_members(members, 1, base, None, algorithm_version=4)
    members[0] |= {f"weight/{name}": a + (members[0][f"weight/{name}"] - a) / 4 for name, a in base.items()}
    for name, expected in merge_late_members(members, 0, base, None, algorithm_version=4).items():
        np.testing.assert_allclose(tensors[name], expected, atol=1e-4)


def test_late_input_does_not_amplify_a_channel_that_died_after_its_base(importance):
    members, old_base = create_round(SPEC, importance)
    arrays = {f"weight/{name}": array.copy() for name, array in old_base.items()}
    for member in (*members, arrays):
        shrink_row(member, 1e-6)
    base = {name: arrays[f"weight/{name}"] for name in old_base}
    row = fold_tensors(merge_late_members(members, 1, base, old_base))[0, :-1]
    assert np.linalg.norm(row) < 2 * np.linalg.norm(fold_tensors(old_base)[0, :-1])


def test_only_input_of_a_round_is_rebased(importance):
    (member, *_), old_base = create_round(SPEC, importance)
    base = {name: 1.05 * array for name, array in old_base.items()}
    expected = base["weight"] + (member["weight/weight"] - old_base["weight"]) / 2
    np.testing.assert_allclose(merge_late_members([member], 1, base, old_base)["weight"], expected, atol=1e-6)
