"""The merged model does not depend on the order of any member's hidden units."""

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.merge.api import OldBase
from fedmerge.merge.permutation import find_common_permutations
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import IMPORTANCE_KINDS

WIDTH, CATALOG = 36, create_class_names(10)
SPEC = create_mlp_spec((40, WIDTH, len(CATALOG)), class_names=CATALOG)
SAMPLE_COUNTS, SHARES = (2000, 700, 600, 500, 200), np.array([4, 2, 2, 2, 1]) / 11
HIDDEN_WEIGHT, HIDDEN_BIAS = SPEC.layers[0].tensor_names
UNCHANGED_NAMES = {
    "none": [()] * 5,
    "bias": [(HIDDEN_BIAS,)] * 5,
    "weight": [(HIDDEN_WEIGHT,)] * 5,
    "bias-of-most": [(HIDDEN_BIAS,), (), *[(HIDDEN_BIAS,)] * 3],
    "layer-of-one": [(), (HIDDEN_WEIGHT, HIDDEN_BIAS), (), (), ()],
}


def create_round(importance, unchanged_names, seed=0):
    """Return the base and the members' arrays. No member holds the last class."""
    generator, tensors = (
        np.random.default_rng(seed),
        create_named_update(SPEC, CATALOG, 99, importance).tensors,
    )
    members = []
    for index, names in enumerate(unchanged_names):
        arrays = dict(create_named_update(SPEC, CATALOG[:-1], index, importance).arrays)
        for name, array in tensors.items():
            change = 0.005 * (name not in names) * generator.standard_normal(array.shape, np.float32)
            arrays[f"weight/{name}"] = (array + change)[: len(arrays[f"weight/{name}"])]
        members.append(arrays | {DRIFT_CORRECTED_KEY: np.array(True)})
    return ModelArrays(tensors, CATALOG, SPEC.class_tensor_names), members


def permute_units(arrays, seed):
    order = np.random.default_rng(seed).permutation(WIDTH) if seed else np.arange(WIDTH)
    return {k: a.take(order, a.shape.index(WIDTH)) if WIDTH in a.shape else a for k, a in arrays.items()}


def merge_arrays(base, members):
    return merge_updates(SPEC, list(map(Update, members, SAMPLE_COUNTS)), base_model=base, thread_count=1)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("unchanged", UNCHANGED_NAMES)
@pytest.mark.parametrize(
    "seeds", [(0, 1, 0, 0, 0), (1, 2, 3, 4, 5), (1, 1, 0, 1, 1), (1,) * 5, (2,) * 5, (3,) * 5], ids=str
)
def test_permuted_members_give_the_same_model_and_mean_step(importance, unchanged, seeds):
    base, members = create_round(importance, UNCHANGED_NAMES[unchanged])
    expected, result = merge_arrays(base, members), merge_arrays(base, map(permute_units, members, seeds))
    assert (result.model_digest, result.objective) == (expected.model_digest, expected.objective)
    assert result.mean_step.digest == expected.mean_step.digest


def merge_late_input(base, old_base, arrays):
    return merge_updates(
        SPEC, [Update(arrays, 500)], base_model=base, old_bases={0: OldBase(1, old_base)}, thread_count=1
    )


def merge_single_input(base, arrays):
    return ModelArrays(merge_arrays(base, [arrays]).tensors, CATALOG, SPEC.class_tensor_names)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("unchanged", ["none", "bias", "weight"])
@pytest.mark.parametrize("has_own_base", [True, False])
def test_single_late_input_gives_the_same_model_in_any_unit_order(importance, unchanged, has_own_base):
    old_base, (first, late, *_) = create_round(importance, UNCHANGED_NAMES[unchanged])
    base, own_base = merge_single_input(old_base, first), old_base if has_own_base else None
    expected, result = (merge_late_input(base, own_base, permute_units(late, seed)) for seed in (0, 1))
    assert result.model_digest == expected.model_digest


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("unchanged", ["none", "bias", "weight"])
def test_late_input_is_rebased_onto_a_version_of_one_permuted_input(importance, unchanged):
    old_base, (first, late, *_) = create_round(importance, UNCHANGED_NAMES[unchanged])
    bases = (merge_single_input(old_base, permute_units(first, seed)) for seed in (0, 1))
    expected, actual = (merge_late_input(base, old_base, late).model_digest for base in bases)
    assert actual == expected


@pytest.mark.parametrize("swapped_count", [0, 2])
def test_only_input_moves_back_only_units_that_it_reordered(swapped_count):
    """The first input swaps two units and changes all; the second is unrelated to the base."""
    base, (first, *_) = create_round("diagonal", UNCHANGED_NAMES["none"])
    weight, order = (
        first[f"weight/{HIDDEN_WEIGHT}"],
        np.r_[np.arange(swapped_count)[::-1], swapped_count:WIDTH],
    )
    weight += weight.std() * np.random.default_rng(0).standard_normal(weight.shape, np.float32) / 2
    swapped = {k: a.take(order, a.shape.index(WIDTH)) if WIDTH in a.shape else a for k, a in first.items()}
    unrelated = create_named_update(SPEC, CATALOG, swapped_count, "diagonal").arrays
    for arrays, expected in ((swapped, first), (unrelated, unrelated)):
        published = merge_single_input(base, arrays)[HIDDEN_WEIGHT]
        assert np.array_equal(published, expected[f"weight/{HIDDEN_WEIGHT}"])


@pytest.mark.parametrize(("unchanged", "shares"), [("bias", SHARES), ("bias-of-most", np.full(5, 0.2))])
def test_both_candidates_are_scored_with_the_same_shares(unchanged, shares):
    """Only the hidden weight has a large term of J, and its Fisher is uniform."""
    base, members = create_round("diagonal", UNCHANGED_NAMES[unchanged])
    for arrays in members:
        arrays |= {key: np.ones_like(array) for key, array in arrays.items() if key.startswith("fisher/")}
        arrays |= {
            f"weight/{name}": arrays[f"weight/{name}"] / 4096 for name in base if name != HIDDEN_WEIGHT
        }
    permuted = list(map(permute_units, members, (0, 0, 1, 2, 0)))
    result = merge_arrays(None, permuted)
    aligned, unaligned = (
        np.array([arrays[f"weight/{HIDDEN_WEIGHT}"].ravel() for arrays in order], np.float64)
        for order in (members, permuted)
    )
    for weights, objective in ((aligned, result.objective), (unaligned, result.unaligned_objective)):
        sums = [(shares @ np.square(order - shares @ weights)).sum() for order in (aligned, unaligned)]
        assert objective == pytest.approx(1.01 * min(sums), rel=1e-4)


@pytest.mark.parametrize(
    ("orders", "expected"),
    [
        ([[1, 2, 0, 3], [1, 2, 0, 3], None], [1, 2, 0, 3]),
        ([[1, 2, 0, 3], [1, 2, 0, 3], None, None], [0, 1, 2, 3]),
        ([[1, 2, 3, 0, 4], [1, 2, 4, 3, 0]], [1, 2, 0, 3, 4]),
    ],
)
def test_common_permutation_has_only_the_moves_of_a_majority(orders, expected):
    permutations = [{"group": np.array(order, np.int32)} if order else {} for order in orders]
    assert find_common_permutations(permutations)["group"].tolist() == expected
