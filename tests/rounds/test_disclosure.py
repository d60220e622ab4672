"""A repeated merge gets the least noise that hides every change."""

import numpy as np
import pytest

from fedmerge.rounds.disclosure import SampledInput, SampledMerge, assume_lost_merge, choose_noise_variance
from fedmerge.rounds.merge_requests import list_replaced_merges
from fedmerge.rounds.records import Federation, VersionSummary
from tests.merge.test_blinding import list_downloads, merge_changes
from tests.support.recovery import (
    MAX_EXPLAINED_SHARE,
    SAMPLING_TOLERANCE,
    compute_explained_shares,
    create_change,
)


def sample_merge(changes):
    return SampledMerge(
        {str(member): SampledInput(2.0, change.ravel()) for member, change in changes.items()}
    )


def create_changes(members):
    return {member: create_change(member) for member in members}


@pytest.mark.parametrize("member_count", [4, 5, 16])
@pytest.mark.parametrize("event", ["same_absent", "other_absent", "joining", "rescaled"])
def test_three_exact_repetitions_reveal_no_more_than_a_merge_of_three(member_count, event):
    merges, results = [], []
    for index in range(4):
        changes = create_changes(range(member_count + index * (event == "joining")))
        if index and event.endswith("absent"):
            del changes[index if event == "other_absent" else 1]
        elif event == "rescaled":
            changes[1] /= 1 + index / 2
        merge = sample_merge(changes)
        variance = choose_noise_variance([*merges, merge]) if index else 0.0
        merges.append(merge._replace(noise_variance=variance))
        results.append(merge_changes(changes.values(), 2 * index, noise_variance=variance))
    own, *others = create_changes(range(member_count + 3)).values()
    shares = compute_explained_shares([own, *list_downloads(*results)], others)
    assert 0.3 < shares.max() < MAX_EXPLAINED_SHARE + SAMPLING_TOLERANCE


@pytest.mark.parametrize("member_count", [3, 4, 16])
def test_same_changes_of_the_same_members_need_no_noise(member_count):
    assert choose_noise_variance([sample_merge(create_changes(range(member_count)))] * 2) == 0


def test_new_parts_of_the_changes_replace_the_noise():
    first = create_changes(range(16))

    def choose_variance(new_scale):
        second = {member: first[member] + new_scale * create_change(member, 1) for member in range(15)}
        return choose_noise_variance([sample_merge(first), sample_merge(second)])

    assert choose_variance(0.01) > choose_variance(0.25) > choose_variance(0.5) == 0


def choose_two_tensor_variance(size, new_scale, other_scale, member_count=3):
    """A tensor of ``size`` elements has a new part of ``new_scale``, and a second one only a new change."""

    def sample_round(index, count):
        changes = {}
        for member in range(count):
            repeated = create_change(member) + new_scale * create_change(member, index, 1)
            changes[member] = np.append(
                repeated.ravel()[:size], other_scale * create_change(member, index, 2)
            )
        return sample_merge(changes)

    merges = [sample_round(1, 4), sample_round(2, member_count)]
    return choose_noise_variance(merges, [size, create_change(0).size])


@pytest.mark.parametrize("other_scale", [0.1, 0.25, 0.5, 4])
@pytest.mark.parametrize("size", [256, 4096])
def test_new_change_of_one_tensor_does_not_hide_the_repetition_of_another(size, other_scale):
    assert choose_two_tensor_variance(size, 0, other_scale) >= choose_two_tensor_variance(size, 0, 0) > 1
    assert choose_two_tensor_variance(size, 0, other_scale, member_count=4) == 0


def test_new_change_of_one_tensor_does_not_hide_an_approximate_repetition_of_another():
    assert choose_two_tensor_variance(4096, 0.1, 4) == choose_two_tensor_variance(4096, 0.1, 0) > 1


@pytest.mark.parametrize("size", [4, 16, 256, 4096])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_frozen_tensor_or_one_with_independent_changes_adds_no_noise(size, is_frozen):
    for seed in range(10):
        changes = np.random.default_rng(seed).standard_normal((7, size + 4096))
        changes[:, :size] *= not is_frozen
        merges = [sample_merge(dict(enumerate(rows))) for rows in (changes[:4], changes[4:])]
        assert choose_noise_variance(merges, [size, 4096]) == 0


@pytest.mark.xfail(reason="The fit cannot separate the repeated rows of a tensor from its new ones.")
def test_new_change_of_some_rows_does_not_hide_the_repetition_of_the_others():
    first = create_changes(range(4))
    second = {m: np.vstack([first[m][:32], 4 * create_change(m, 1)[32:]]) for m in range(3)}
    assert choose_noise_variance([sample_merge(first), sample_merge(second)], [first[0].size]) > 1


@pytest.mark.parametrize("unknown_index", [0, 1])
@pytest.mark.parametrize("unknown_members", ["0", "012345"])
def test_unknown_changes_of_the_same_members_need_noise(unknown_index, unknown_members):
    merges = [sample_merge(create_changes(range(6))) for _ in range(2)]
    merges[unknown_index].inputs.update(dict.fromkeys(unknown_members, SampledInput()))
    assert choose_noise_variance(merges) >= 1.5


@pytest.mark.parametrize("sample_scale", [0, 1])
def test_difference_outside_the_samples_needs_noise(sample_scale):
    first = sample_merge({member: sample_scale * create_change(member) for member in range(6)})
    second = SampledMerge(first.inputs | {"0": first.inputs["0"]._replace(block_digests=("other",))})
    assert choose_noise_variance([first, first]) == 0
    assert choose_noise_variance([first, second]) >= 1.5


@pytest.mark.parametrize("replaced_count", [2, 3])
def test_several_pruned_merges_without_noise_need_as_much_noise_as_one(replaced_count):
    merge = sample_merge(create_changes(range(6)))
    pruned = SampledMerge(dict.fromkeys(merge.inputs, SampledInput()))
    expected_variance = choose_noise_variance([pruned, merge])
    assert choose_noise_variance([pruned] * replaced_count + [merge]) == expected_variance > 0


def test_default_size_weights_of_pruned_inputs_do_not_replace_the_noise():
    pruned = SampledMerge({str(member): SampledInput() for member in range(17)})
    second = SampledMerge({str(m): SampledInput(4.0 ** (m % 2), create_change(m).ravel()) for m in range(16)})
    assert choose_noise_variance([pruned, second]) > 0


def test_unknown_changes_count_as_repeated_exactly():
    first, second = (sample_merge(create_changes(range(count))) for count in (8, 7))
    unknown_first, unknown_second = (
        SampledMerge(dict.fromkeys(m.inputs, SampledInput())) for m in (first, second)
    )
    zeros = [sample_merge(dict.fromkeys(range(count), np.zeros(4))) for count in (8, 7)]
    for merges in (
        [first, second],
        [unknown_first, second],
        [first, unknown_second],
        [assume_lost_merge(second), second],
        zeros,
    ):
        assert 1.5 <= choose_noise_variance(merges) <= 2


@pytest.mark.parametrize(
    ("latest_number", "rollback_origins", "lost_version_ranges", "expected"),
    [
        (3, {}, (), []),
        (4, {4: 3}, (), []),
        (4, {4: 1}, (), [2]),
        (5, {4: 1}, (), [3]),
        (6, {4: 1}, (), []),
        (4, {2: 0, 4: 0}, (), [1, 3]),
        (5, {4: 1, 5: 3}, (), []),
        (90, {90: 3}, ((4, 90),), [None]),
        (91, {90: 3}, ((4, 90),), []),
    ],
)
def test_merge_replaces_those_of_its_depth(latest_number, rollback_origins, lost_version_ranges, expected):
    federation = Federation.model_construct(
        has_initial_model=True,
        latest_version=VersionSummary.model_construct(number=latest_number),
        rollback_origins=rollback_origins,
        lost_version_ranges=lost_version_ranges,
    )
    assert list_replaced_merges(federation) == expected
