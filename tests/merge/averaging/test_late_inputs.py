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


def test_late_input_without_a_base_counts_with_a_quarter_of_its_distance(importance):
    members, base = create_round(SPEC, importance)
    members[0]["weight/variance"] = base["variance"]
    tensors = merge_late_members(members, 1, base, None)
    members[0] |= {f"weight/{name}": a + (members[0][f"weight/{name}"] - a) / 4 for name, a in base.items()}
    for name, expected in merge_late_members(members, 0, base, None).items():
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
