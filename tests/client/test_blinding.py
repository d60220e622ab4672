"""A member adds the least noise with which repeated merges reveal no more than a merge of three."""

import numpy as np
import pytest

from fedmerge import merge_updates
from fedmerge.client.blinding import (
    COLUMNS_PREFIX,
    blind_update,
    choose_noise_variances,
    compute_max_explained_share,
    sketch_tensors,
)
from fedmerge.client.repeated_changes import list_replaced_manifests
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.model_file import ModelArrays
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repeated_merges import list_replaced_merges
from fedmerge.rounds.version_state import VersionSummary
from tests.merge.test_rare_changes import list_downloads
from tests.support.recovery import (
    BASE,
    MAX_EXPLAINED_SHARE,
    SAMPLING_TOLERANCE,
    SPEC,
    WEIGHT,
    compute_explained_shares,
    create_change,
    create_update,
)

MAX_SHARE_OF_FOUR = compute_max_explained_share(4, 1)


def choose_variance(change, earlier_changes, max_share=MAX_SHARE_OF_FOUR):
    """A change is its own exact sketch."""
    change, *earlier_changes = ({WEIGHT: array.ravel()} for array in (change, *earlier_changes))
    return choose_noise_variances(change, earlier_changes, max_share).get(WEIGHT, 0.0)


@pytest.mark.parametrize("member_count", [4, 5, 16])
@pytest.mark.parametrize("event", ["same_absent", "other_absent", "joining", "rescaled"])
def test_three_exact_repetitions_reveal_no_more_than_a_merge_of_three(member_count, event):
    merges, known = [], [create_change(0)]
    for index in range(4):
        changes = {m: create_change(m) for m in range(member_count + index * (event == "joining"))}
        if index and event.endswith("absent"):
            del changes[index if event == "other_absent" else 1]
        elif event == "rescaled":
            changes[1] /= 1 + index / 2
        max_share, updates = compute_max_explained_share(min(map(len, merges), default=0), index), []
        for member, change in changes.items():
            variance = choose_variance(change, [item[member] for item in merges if member in item], max_share)
            updates.append(
                blind_update(SPEC, create_update(BASE, change, 0), BASE, {WEIGHT: variance}, index)
            )
        merges.append(changes)
        result = merge_updates(SPEC, updates, base_model=BASE, thread_count=1)
        known += [updates[0].tensors[WEIGHT] - BASE[WEIGHT], *list_downloads(result)]
    shares = compute_explained_shares(known, [create_change(m) for m in range(1, member_count + 3)])
    # A member cannot know the others' changes, so its noise is the least only for an absence.
    assert 0.3 * event.endswith("absent") < shares.max() < MAX_EXPLAINED_SHARE + SAMPLING_TOLERANCE


def test_new_parts_of_a_change_replace_the_noise():
    earlier = create_change(0)
    variances = [
        choose_variance(earlier + scale * create_change(0, 1), [earlier]) for scale in (0.01, 1, 1.5)
    ]
    assert variances[0] > variances[1] > variances[2] == 0


@pytest.mark.parametrize("other_scale", [0.1, 0.25, 0.5, 4])
@pytest.mark.parametrize("new_scale", [0, 0.1])
@pytest.mark.parametrize("size", [256, 4096])
def test_new_change_of_one_tensor_does_not_hide_the_repetition_of_another(size, new_scale, other_scale):
    earlier, change = (
        {
            "repeated": (create_change(0) + new_scale * create_change(0, index, 1)).ravel()[:size],
            "new": other_scale * create_change(0, index, 2).ravel(),
        }
        for index in (1, 2)
    )
    variances = choose_noise_variances(change, [earlier], MAX_SHARE_OF_FOUR)
    assert variances.keys() == {"repeated"} and variances["repeated"] > 1


@pytest.mark.parametrize("size", [4, 16, 256, 4096])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_frozen_tensor_or_one_with_independent_changes_gets_no_noise(size, is_frozen):
    for seed in range(10):
        generator = np.random.default_rng(seed)
        earlier, change = (
            {
                "small": generator.standard_normal(size) * (not is_frozen),
                "large": generator.standard_normal(4096),
            }
            for _ in range(2)
        )
        names = choose_noise_variances(change, [earlier], MAX_SHARE_OF_FOUR).keys()
        assert names <= ({"small"} if size == 4 and not is_frozen else set())  # 4 elements align by chance.


def test_new_change_of_some_rows_does_not_hide_the_repetition_of_the_others():
    earlier = create_change(0)
    change = np.vstack([earlier[:32], 4 * create_change(0, 1)[32:]])
    change, earlier = (sketch_tensors(ModelArrays({WEIGHT: array})) for array in (change, earlier))
    variances = choose_noise_variances(change, [earlier], MAX_SHARE_OF_FOUR)[WEIGHT]
    assert min(variances[:32]) > 1 and max(variances[32:]) == 0


@pytest.mark.parametrize("shape", [(64, 128), (64, 32, 2, 2)])
def test_only_the_repeated_columns_get_noise(shape):
    earlier, change = create_change(0).reshape(shape), 4 * create_change(0, 1).reshape(shape)
    change[:, :8] = earlier[:, :8]
    sketch, earlier_sketch = (sketch_tensors(ModelArrays({WEIGHT: array})) for array in (change, earlier))
    variances = choose_noise_variances(sketch, [earlier_sketch], MAX_SHARE_OF_FOUR)
    assert variances.keys() == {COLUMNS_PREFIX + WEIGHT}
    base = BASE | {WEIGHT: BASE[WEIGHT].reshape(shape)}
    update = create_update(base, change, 0)
    noise = blind_update(SPEC, update, base, variances, 1).tensors[WEIGHT] - update.tensors[WEIGHT]
    assert not noise[:, 8:].any()
    assert np.square(noise).sum() / np.square(change[:, :8]).sum() == pytest.approx(1.5, rel=0.2)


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
def test_node_and_member_agree_that_a_merge_replaces_those_of_its_depth(
    latest_number, rollback_origins, lost_version_ranges, expected
):
    federation = Federation.model_construct(
        has_initial_model=True,
        latest_version=VersionSummary.model_construct(number=latest_number),
        rollback_origins=rollback_origins,
        lost_version_ranges=lost_version_ranges,
    )
    assert list_replaced_merges(federation) == expected
    chain = [
        Manifest.model_construct(
            version=number,
            inputs=("input",) if number and number not in rollback_origins else (),
            restores_version=rollback_origins.get(number),
            first_lost_version={stop: start for start, stop in lost_version_ranges}.get(number),
        )
        for number in federation.list_version_numbers()
    ]
    assert [manifest and manifest.version for manifest in list_replaced_manifests(chain)] == expected
