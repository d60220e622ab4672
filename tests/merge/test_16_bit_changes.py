"""Scaled changes and blinding noise survive, even if they are below the resolution of a 16-bit parameter."""

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.client.blinding import blind_update, compute_max_explained_share
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.update_schema import ACCURACY_GAIN_KEY
from fedmerge.merge.api import OldBase
from tests.support.federations import IMPORTANCE_KINDS, create_random_update
from tests.support.mean_steps import FLAG
from tests.support.recovery import MAX_EXPLAINED_SHARE, WEIGHT, compute_explained_shares


class Members:
    """Each member moves a tenth of the elements of ``WEIGHT`` by one unit in the last place."""

    def __init__(self, dtype, importance="kronecker"):
        self.spec = create_mlp_spec((128, 64, 4), dtype)
        self.template = create_random_update(self.spec, 0, importance)
        self.base = dict(self.template.tensors)
        self.base[WEIGHT] = np.copysign(0.3 + np.abs(self.base[WEIGHT]) / 4, self.base[WEIGHT])
        self.base = {name: array.astype(NUMPY_DTYPES[dtype]) for name, array in self.base.items()}

    def create_update(self, seed, gain=None, base_version=2):
        increments = np.random.default_rng(seed).choice([-1, 0, 1], (64, 128), p=[0.05, 0.9, 0.05])
        weight = (self.base[WEIGHT].view(np.int16) + increments.astype(np.int16)).view(
            self.base[WEIGHT].dtype
        )
        arrays = {f"weight/{WEIGHT}": weight}
        if gain is not None:
            arrays[ACCURACY_GAIN_KEY] = np.array(gain, np.float32)
        return Update(self.template.arrays | FLAG | arrays, 100, base_version)

    def compute_change(self, update):
        return update.tensors[WEIGHT].astype(np.float32) - self.base[WEIGHT].astype(np.float32)

    def merge_updates(self, updates, **arguments):
        result = merge_updates(self.spec, updates, base_model=self.base, **arguments)
        assert {array.dtype for array in result.tensors.values()} == {self.base[WEIGHT].dtype}
        return result

    def compute_mean_step(self, updates, **arguments):
        return self.merge_updates(updates, **arguments).mean_step.read_change(WEIGHT)


@pytest.fixture(params=["BF16", "F16"])
def members(request):
    return Members(request.param)


def test_a_reduced_step_does_not_change_the_mean_step(members, monkeypatch):
    monkeypatch.setattr("fedmerge.merge.outliers.tasks.compute_step", lambda *_: 0.25)
    updates = [members.create_update(seed, gain=0.0) for seed in range(4)]
    expected = np.mean([members.compute_change(update) for update in updates], axis=0)
    np.testing.assert_allclose(
        members.compute_mean_step(updates), expected, atol=np.abs(expected).max() / 200
    )


def test_a_late_input_adds_a_third_of_its_change_at_age_two(members):
    updates = [members.create_update(seed, base_version=2 if seed else 0) for seed in range(4)]
    mean_step = members.compute_mean_step(updates, old_bases={0: OldBase(2, members.base)})
    late_change, *changes = map(members.compute_change, updates)
    expected = np.mean([late_change / 3, *changes], axis=0)
    np.testing.assert_allclose(mean_step, expected, atol=np.abs(expected).max() / 200)


def test_the_noise_of_a_repeated_merge_hides_an_absent_member(members):
    updates = [members.create_update(seed) for seed in range(16)]
    variances = {WEIGHT: 1 / compute_max_explained_share(len(updates), 1) - 1}
    blinded = [blind_update(members.spec, update, members.base, variances, 0) for update in updates[:-1]]
    known = [
        members.compute_change(blinded[0]),
        members.compute_change(updates[0]),
        members.compute_mean_step(updates),
        members.compute_mean_step(blinded),
    ]
    assert compute_explained_shares(known, [members.compute_change(updates[-1])]) < MAX_EXPLAINED_SHARE


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_a_single_late_input_is_published_in_the_dtype_of_the_spec(importance):
    members = Members("BF16", importance)
    members.merge_updates([members.create_update(0, base_version=0)], old_bases={0: OldBase(2, members.base)})


def test_a_late_input_counts_toward_the_majority_that_left_a_tensor_unchanged(members):
    unchanged = members.template.arrays | {f"weight/{WEIGHT}": members.base[WEIGHT]}

    def merge_with_sample_count(sample_count):
        updates = [Update(unchanged, 100 + index, 2 if index else 0) for index in range(4)]
        for seed in range(3):
            weight = members.base[WEIGHT] * members.base[WEIGHT].dtype.type(1.01 + seed / 100)
            updates.append(Update(unchanged | {f"weight/{WEIGHT}": weight}, sample_count, 2))
        return members.merge_updates(updates, old_bases={0: OldBase(2, members.base)}).tensors[WEIGHT]

    np.testing.assert_array_equal(merge_with_sample_count(100), merge_with_sample_count(10))
