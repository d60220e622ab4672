"""What algorithm 2 derives from the inputs' accuracy gains and ages."""

import numpy as np
import pytest

from fedmerge import Update
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY, DRIFT_CORRECTED_KEY
from fedmerge.merge.api import OldBase
from tests.merge.averaging.support import create_batch_norm_spec, create_linear_spec, create_members
from tests.merge.released.cases import merge_with_algorithm_2

SPEC = create_linear_spec((12, 16))


def create_trained_members(spec, importance, count=4):
    """Return a base, and members whose weights are close to it."""
    start, *members = create_members(spec, importance, member_count=count + 1)
    base = {tensor.name: start[f"weight/{tensor.name}"] for tensor in spec.tensors}
    for member in members:
        member |= {f"weight/{name}": base[name] + member[f"weight/{name}"] / 20 for name in base}
    return base, members


def merge_with_gains(gains):
    base, members = create_trained_members(SPEC, "kronecker")
    updates = [
        Update(member | {ACCURACY_GAIN_KEY: np.float32(gain), DRIFT_CORRECTED_KEY: np.True_}, 100)
        for member, gain in zip(members, gains, strict=True)
    ]
    return merge_with_algorithm_2(SPEC, updates, base_model=base), np.mean(
        [m["weight/weight"] for m in members], axis=0
    )


def test_the_merge_approaches_the_mean_and_the_momentum_falls_as_training_gains_less():
    merges = [merge_with_gains([gain] * 4) for gain in (0.6, 0.2, -0.3)]
    distances = [np.linalg.norm(result.tensors["weight"] - mean) for result, mean in merges]
    assert distances[0] > 1.5 * distances[1] > 4 * distances[2]
    assert [float(result.mean_step["momentum"]) for result, _ in merges] == [1, 0.625, 0.375]


def test_one_false_gain_changes_nothing():
    honest, false = (merge_with_gains([0.2, 0.2, 0.2, gain])[0] for gain in (0.25, 1e30))
    np.testing.assert_allclose(false.tensors["weight"], honest.tensors["weight"], atol=1e-6)
    assert false.mean_step["momentum"] == honest.mean_step["momentum"]


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("age", [1, 3])
def test_a_late_input_merges_as_the_newest_base_plus_a_part_of_its_change(importance, age):
    base, (*members, late) = create_trained_members(SPEC, importance)
    old_base = {name: array + 0.3 for name, array in base.items()}
    changes = {name: late[f"weight/{name}"] - base[name] for name in base}
    trained = late | {f"weight/{name}": old_base[name] + changes[name] for name in base}
    rebased = late | {f"weight/{name}": base[name] + changes[name] / (1 + age) for name in base}
    updates = [Update(member, 100, 5) for member in members]
    actual = merge_with_algorithm_2(
        SPEC, [*updates, Update(trained, 100, 2)], base_model=base, old_bases={2: OldBase(age, old_base)}
    )
    expected = merge_with_algorithm_2(SPEC, [*updates, Update(rebased, 100, 5)], base_model=base)
    np.testing.assert_allclose(actual.tensors["weight"], expected.tensors["weight"], atol=1e-5)


@pytest.mark.parametrize("old_variance", [0, 1e-42, 1e-3])
def test_a_channel_that_was_dead_in_the_old_base_keeps_a_finite_positive_variance(old_variance):
    spec = create_batch_norm_spec()
    base, (*members, carried) = create_trained_members(spec, "kronecker")
    old_base = base | {"variance": np.float32([old_variance, *base["variance"][1:]])}
    result = merge_with_algorithm_2(
        spec,
        [Update(member, 100, 2) for member in members],
        base_model=base,
        carried_updates=[Update(carried, 100, 1)],
        old_bases={1: OldBase(1, old_base)},
    )
    np.testing.assert_allclose(result.tensors["variance"], base["variance"], rtol=0.5)
