"""Fabricated members: the base plus noise, with class means that the base's classifier recognises."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec
from fedmerge.formats.update_schema import CLASS_COUNTS_KEY, CLASS_MEANS_KEY
from fedmerge.merge.api import OldBase
from fedmerge.merge.graph import InputReport
from fedmerge.merge.permutation import permute_tensor
from tests.merge.alignment_support import create_permutations
from tests.merge.averaging.support import create_arrays, create_batch_norm_spec
from tests.merge.released.cases import merge_with_algorithm_2

SPEC = create_mlp_spec([100, 48, 12])
STEP_SIZE = 0.05  # The base's weights have a standard deviation of 0.58.


def create_model(seed, spec=SPEC):
    arrays = create_arrays(spec, "diagonal", np.random.default_rng(seed))
    return {tensor.name: arrays[f"weight/{tensor.name}"] for tensor in spec.tensors}


BASE = create_model(100)
CLASS_MEANS = BASE["layers.1.weight"]


def train_member(seed, step_size=STEP_SIZE, sample_count=1000, start=BASE, spec=SPEC, **options):
    generator = np.random.default_rng(seed)
    arrays = create_arrays(spec, options.get("importance", "kronecker"), generator)
    for name, tensor in start.items():
        arrays[f"weight/{name}"] = tensor + step_size * generator.uniform(-2, 2, tensor.shape).astype("f")
    if CLASS_MEANS_KEY in arrays:
        arrays[CLASS_MEANS_KEY] = options.get("class_means", CLASS_MEANS)
        is_held = np.isin(np.arange(12), options.get("classes", range(12)))
        arrays[CLASS_COUNTS_KEY] = np.float32(options.get("class_size", 50)) * is_held
    return Update(arrays, sample_count, options.get("base_version", 5))


def scale_tensors(update, factor, names=BASE):
    scaled = {f"weight/{name}": update.tensors[name] * np.float32(factor) for name in names}
    return Update(update.arrays | scaled, update.sample_count, update.base_version)


def merge(updates, spec=SPEC, base_model=BASE, **arguments):
    return merge_with_algorithm_2(spec, updates, base_model=base_model, thread_count=1, **arguments)


def assert_none_is_discounted(result):
    assert set(result.input_reports.values()) == {InputReport()}


def assert_left_out(faulty_updates, honest_updates, code, **arguments):
    result = merge([*faulty_updates, *honest_updates], **arguments)
    assert result.model_digest == merge(honest_updates, **arguments).model_digest
    for update in faulty_updates:
        report = result.input_reports[update.digest]
        assert (report.weight_factor, report.rejection_code) == (0, code)
    assert {result.input_reports[update.digest] for update in honest_updates} == {InputReport()}


@pytest.mark.parametrize("honest_count", [2, 6])
@pytest.mark.parametrize(
    ("code", "update"),
    [
        ("outlier_distance", train_member(0, 12 * STEP_SIZE)),
        ("outlier_random", train_member(0, start=create_model(7))),
        ("outlier_norm", scale_tensors(train_member(0), 1e30, ["layers.0.bias"])),
        ("outlier_labels", train_member(0, class_means=np.roll(CLASS_MEANS, 1, axis=0))),
    ],
)
def test_a_broken_input_is_left_out_with_a_reason(code, update, honest_count):
    assert_left_out([update], [train_member(seed + 1) for seed in range(honest_count)], code)


@pytest.mark.parametrize(("faulty_count", "honest_count", "factor"), [(3, 2, 4), (4, 1, 100), (1, 1, 100)])
def test_exploded_inputs_are_left_out_without_an_honest_majority(faulty_count, honest_count, factor):
    faulty_updates = [scale_tensors(train_member(seed), factor) for seed in range(faulty_count)]
    honest_updates = [train_member(10 + seed) for seed in range(honest_count)]
    result = merge([*faulty_updates, *honest_updates])
    assert result.model_digest == merge(honest_updates).model_digest


@pytest.mark.parametrize("has_base", [True, False])
def test_exploded_running_means_are_left_out(has_base):
    spec = create_batch_norm_spec()
    base = create_model(100, spec)
    first, *others = (train_member(seed, 0.02, start=base, spec=spec, base_version=0) for seed in range(3))
    faulty_update = scale_tensors(first, 900, ["mean"])
    assert_left_out([faulty_update], others, "outlier_norm", spec=spec, base_model=base if has_base else None)


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_a_longer_step_moves_the_model_no_further_than_an_honest_one(importance):
    honest_updates = [train_member(seed, importance=importance) for seed in (1, 2, 3)]
    distances, factors = [], []
    for multiple in (1, 3, 5):
        update = train_member(0, multiple * STEP_SIZE, importance=importance)
        result = merge([update, *honest_updates])
        step = update.tensors["layers.0.weight"] - BASE["layers.0.weight"]
        change = result.tensors["layers.0.weight"] - BASE["layers.0.weight"]
        distances.append(np.vdot(change, step) / np.linalg.norm(step))
        factors.append(result.input_reports[update.digest].weight_factor)
    assert max(distances[1:]) < distances[0]
    assert factors[:2] == [1, 1 / 16]


@pytest.mark.parametrize("exponent", [0, 0.3, 0.5])
@pytest.mark.parametrize("sample_counts", [(10_000, 3000, 1000), (10_000, 7000, 4000, 2500, 1500, 1000)])
def test_members_of_every_size_keep_their_weight(sample_counts, exponent):
    updates = [train_member(count, STEP_SIZE * (count / 3000) ** exponent, count) for count in sample_counts]
    assert_none_is_discounted(merge(updates))


@pytest.mark.parametrize(
    "update",
    [
        train_member(0, classes=[3]),
        train_member(0, 0.0),
        train_member(0, 2.5 * STEP_SIZE, classes=[9, 10, 11], class_means=CLASS_MEANS[::-1].copy()),
        train_member(0, class_means=CLASS_MEANS + 3 * CLASS_MEANS[0]),
        train_member(0, class_means=np.roll(CLASS_MEANS, 1, axis=0), class_size=2),
        train_member(0, class_means=(0.8 * CLASS_MEANS + np.roll(CLASS_MEANS, 1, axis=0)) / 1.3),
    ],
    ids=[
        "one class",
        "untrained",
        "new classes",
        "unfamiliar images",
        "noisy means of rare classes",
        "look-alike classes",
    ],
)
def test_an_unusual_honest_member_discounts_nobody(update):
    assert_none_is_discounted(merge([update, *(train_member(seed, classes=range(9)) for seed in (1, 2))]))


def test_one_class_peers_that_hardly_move_do_not_discount_a_generalist():
    specialists = [train_member(label, STEP_SIZE / 4, classes=[label]) for label in (1, 2)]
    assert_none_is_discounted(merge([train_member(0), *specialists]))


def test_class_statistics_of_a_strongly_discounted_input_are_ignored():
    honest_updates = [train_member(seed, classes=range(9)) for seed in (1, 2, 3)]
    first, second = (
        merge([train_member(0, 3 * STEP_SIZE, 999, class_means=scale * CLASS_MEANS), *honest_updates])
        for scale in np.float32([1, 1.5])
    )
    assert first.model_digest == second.model_digest


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_concentrated_importance_does_not_undo_a_strong_discount(importance):
    update = train_member(0, 3 * STEP_SIZE, importance=importance)
    key = "fisher/layers.0.weight" if importance == "diagonal" else "kronecker/layers.0/output_diagonal"
    concentrated = update.arrays[key].copy()
    concentrated[0] *= 1e6
    honest_updates = [train_member(seed, importance=importance) for seed in (1, 2, 3)]
    result = merge([Update(update.arrays | {key: concentrated}, 999, 5), *honest_updates])
    expected = merge([Update(update.arrays, 999, 5), *honest_updates])
    assert result.model_digest == expected.model_digest


def test_one_of_three_inputs_is_rejected_rather_than_all_but_ignored():
    assert_left_out([train_member(0, 3 * STEP_SIZE)], [train_member(1), train_member(2)], "outlier_distance")


@pytest.mark.parametrize(("peer_count", "step_size"), [(1, 0.5), (2, 0.1), (5, 0.2)])
def test_untrained_peers_do_not_reject_the_member_that_trained(peer_count, step_size):
    update = train_member(0, step_size)
    peers = [train_member(seed + 1, 0.0) for seed in range(peer_count)]
    assert merge([update, *peers]).input_reports[update.digest].rejection_code is None


def test_reordered_units_are_measured_after_alignment():
    permutations = create_permutations(SPEC, np.random.default_rng(0))
    start = {t.name: permute_tensor(BASE[t.name], t, permutations) for t in SPEC.tensors}
    update = train_member(0, STEP_SIZE, 2000, start, class_means=start["layers.1.weight"])
    assert_none_is_discounted(merge([update, train_member(1), train_member(2)]))


@pytest.mark.parametrize("seed", range(4))
def test_a_broken_first_input_does_not_make_the_others_look_reordered(seed):
    spec = create_mlp_spec([6, 12, 10, 4])  # So few weights per unit that every input is matched.
    base = create_model(100, spec)
    faulty_update, *honest_updates = (
        train_member(3 * seed + index, step_size, 1000 - index, base, spec, importance="diagonal")
        for index, step_size in enumerate((1.5, 0.03, 0.03))
    )
    assert_left_out([faulty_update], honest_updates, "outlier_distance", spec=spec, base_model=base)


def test_late_and_carried_inputs_are_measured_against_their_own_base():
    old_model = train_member(50, 6 * STEP_SIZE).tensors
    late, carried = (train_member(seed, 2 * STEP_SIZE, start=old_model, base_version=2) for seed in (3, 4))
    current_updates = [train_member(seed) for seed in range(3)]
    old_bases = {2: OldBase(3, old_model)}
    assert_none_is_discounted(merge([*current_updates, late], carried_updates=[carried], old_bases=old_bases))
    misdeclared = Update(late.arrays, late.sample_count, 5)
    assert merge([*current_updates, misdeclared]).input_reports[misdeclared.digest].weight_factor <= 1 / 16
    assert_left_out([scale_tensors(late, 100)], current_updates, "outlier_norm", old_bases=old_bases)


def test_classes_that_only_a_later_base_recognises_are_no_evidence_against_a_late_input():
    old_model = BASE | {"layers.1.weight": np.roll(CLASS_MEANS, 1, axis=0)}
    late = train_member(3, start=old_model, base_version=2)
    assert_none_is_discounted(
        merge([late, *map(train_member, range(3))], old_bases={2: OldBase(3, old_model)})
    )


def test_a_merge_of_only_broken_inputs_fails():
    updates = [scale_tensors(train_member(layer), 1e6, [f"layers.{layer}.weight"]) for layer in (0, 1)]
    with pytest.raises(InvalidInputError, match="Every update") as error:
        merge(updates)
    assert error.value.code == "merge_overflow"
