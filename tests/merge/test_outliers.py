"""The outlier stage, on fabricated members: the base plus noise, with statistics of Gaussian classes."""

import itertools
from dataclasses import replace

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.formats.update_schema import (
    ACCURACY_GAIN_KEY,
    LEARNING_RATE_KEY,
    LOGIT_SCALES,
    OVERCONFIDENCE_KEY,
    STEP_COUNT_KEY,
)
from fedmerge.importance import ClassStatistics
from fedmerge.merge.api import OldBase
from fedmerge.merge.graph import InputReport
from fedmerge.merge.outliers.labels import (
    ClassSample,
    compute_conflicts,
    find_mislabelled_inputs,
    find_scaled_means,
)
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.permutation import permute_tensor
from tests.merge.alignment_support import create_model, create_permutations
from tests.merge.released.cases import NETWORK_SPEC, create_importance, perturb_model

SPEC = create_mlp_spec([100, 48, 12])
BASE, OTHER_MODEL = (create_model(SPEC, np.random.default_rng(seed)) for seed in (100, 101))
CLASS_MEANS = np.random.default_rng(0).standard_normal((12, 48))
STEP = 0.6  # A change of 0.15 times the base's norm.
TRAINED_OVERCONFIDENCE = np.linspace(-0.8, 0.2, len(LOGIT_SCALES))  # That of a base with an accuracy of 0.8.


def train_member(seed, step=STEP, sample_count=1000, start=BASE, spec=SPEC, **options):
    generator, importance = np.random.default_rng(seed), options.get("importance", "kronecker")
    tensors = perturb_model(spec, start, step, generator, options.get("frozen_prefixes", ()))
    arrays = {f"weight/{name}": array for name, array in tensors.items()}
    arrays |= create_importance(spec, tensors, importance, 1.0, generator)
    if importance == "kronecker" and spec is SPEC:
        labels = np.repeat(options.get("classes", range(12)), 16)
        features = options.get("class_means", CLASS_MEANS)[labels] + generator.normal(size=(len(labels), 48))
        features = features.astype(np.float32)
        arrays |= ClassStatistics(features, labels, 12, features).compute_arrays()
    for name, key in (
        ("gain", ACCURACY_GAIN_KEY),
        ("step_count", STEP_COUNT_KEY),
        ("rate", LEARNING_RATE_KEY),
        ("overconfidence", OVERCONFIDENCE_KEY),
    ):
        if name in options:
            arrays[key] = np.array(options[name], np.float32)
    return Update(arrays, sample_count, options.get("base_version", 0))


def train_peers(count, **options):
    return [train_member(seed + 10, **options) for seed in range(count)]


def scale_arrays(update, factor, prefix="weight/"):
    scaled = {k: (a * factor).astype(a.dtype) for k, a in update.arrays.items() if k.startswith(prefix)}
    assert scaled
    return Update(update.arrays | scaled, update.sample_count, update.base_version)


def merge_members(updates, spec=SPEC, base_model=BASE, **arguments):
    return merge_updates(spec, updates, base_model=base_model, **arguments)


def get_weight_factor(update, peers, **arguments):
    return merge_members([update, *peers], **arguments).input_reports[update.digest].weight_factor


def compute_factors_in_all_orders(updates, first_rank=None):
    """Return the weight factors of ``updates``, with one row per order of the merge's inputs.

    Distinct sample counts of one size class set the order. Digests would break ties, and depend on the BLAS.
    """
    rows = []
    for sample_counts in itertools.permutations(range(1000, 1000 + len(updates))):
        if first_rank not in (None, sample_counts[0] - 1000):
            continue
        inputs = [
            Update(update.arrays, sample_count, update.base_version)
            for update, sample_count in zip(updates, sample_counts, strict=True)
        ]
        reports = merge_members(inputs, thread_count=1).input_reports
        rows.append([reports[update.digest].weight_factor for update in inputs])
    return np.array(rows)


def compute_weight_factor_range(update, peers, rank=None):
    factors = compute_factors_in_all_orders([update, *peers], rank)[:, 0]
    return factors.min(), factors.max()


def assert_none_is_discounted(updates, **arguments):
    reports = merge_members(updates, **arguments).input_reports.values()
    assert {replace(report, withheld_names=()) for report in reports} == {InputReport()}


def assert_rejected(faulty_updates, peers, code, **arguments):
    result = merge_members([*faulty_updates, *peers], **arguments)
    assert {result.input_reports[update.digest].rejection_code for update in faulty_updates} == {code}
    assert {result.input_reports[update.digest] for update in peers} == {InputReport()}
    assert result.model_digest == merge_members(peers, **arguments).model_digest


@pytest.mark.parametrize("peer_count", [2, 6])
@pytest.mark.parametrize(
    ("code", "options"),
    [
        ("outlier_random", {"start": OTHER_MODEL}),
        ("outlier_random", {"start": {name: 0 * array for name, array in BASE.items()}, "step": 0}),
        ("outlier_labels", {"class_means": np.roll(CLASS_MEANS, 1, axis=0)}),
    ],
)
def test_a_faulty_input_is_rejected_with_its_reason(code, options, peer_count):
    assert_rejected([train_member(0, **options)], train_peers(peer_count), code)


def test_a_large_change_without_a_step_count_is_only_discounted_if_that_protects_the_others():
    assert get_weight_factor(train_member(0, 6 * STEP, gain=0.1), train_peers(3, gain=0.1)) == 2**-18


@pytest.mark.parametrize(("evidence", "expected"), [({"step_count": 100}, 1 / 32), ({"gain": 0.1}, 2**-11)])
@pytest.mark.parametrize("peer_count", [2, 6])
def test_a_large_change_is_discounted_less_with_a_reported_schedule(evidence, peer_count, expected):
    update = train_member(0, 3.3 * STEP, **evidence)
    assert get_weight_factor(update, train_peers(peer_count, **evidence)) == expected


@pytest.mark.parametrize("peer_count", [2, 6])
def test_a_change_that_replaces_the_base_is_rejected_only_if_its_model_fails(peer_count):
    options = {"step_count": 100, "overconfidence": TRAINED_OVERCONFIDENCE}
    peers = train_peers(peer_count, gain=0.2, **options)
    assert_rejected([train_member(0, 20 * STEP, gain=-0.7, **options)], peers, "outlier_distance")
    assert 0 < get_weight_factor(train_member(0, 20 * STEP, gain=-0.1, **options), peers) <= 1 / 32


@pytest.mark.parametrize("peer_count", [1, 2, 6])
@pytest.mark.parametrize(
    ("evidence", "peer_evidence"),
    [({}, {}), ({"step_count": 1000}, {"step_count": 100}), ({"gain": 0.05}, {"gain": 0.01})],
)
def test_ten_times_the_steps_are_not_rejected_even_along_a_straight_line(evidence, peer_evidence, peer_count):
    assert get_weight_factor(train_member(0, 10 * STEP, **evidence), train_peers(peer_count, **peer_evidence))


@pytest.mark.parametrize(
    ("evidence", "peer_evidence"),
    [({"step_count": 1000}, {"step_count": 100}), ({"gain": 0.8}, {"gain": 0.3})],
)
def test_a_change_that_long_training_explains_keeps_its_weight(evidence, peer_evidence):
    assert_none_is_discounted([train_member(0, 3 * STEP, **evidence), *train_peers(3, **peer_evidence)])


@pytest.mark.parametrize("peer_count", [2, 5])
def test_weight_factor_falls_with_the_change(peer_count):
    peers, expected = train_peers(peer_count, step_count=100), [1, 1 / 2, 1 / 4, 1 / 8, 1 / 32]
    updates = (train_member(0, ratio * STEP, step_count=100) for ratio in (1.3, 1.6, 1.9, 2.3, 3.3))
    assert [get_weight_factor(update, peers) for update in updates] == expected


@pytest.mark.parametrize(("faulty_count", "peer_count", "factor"), [(3, 2, 4), (4, 1, 1e6), (1, 1, 5)])
def test_scaled_inputs_are_rejected_without_an_honest_majority(faulty_count, peer_count, factor):
    faulty_updates = [scale_arrays(train_member(seed), factor) for seed in range(faulty_count)]
    assert_rejected(faulty_updates, train_peers(peer_count), "outlier_norm")


@pytest.mark.parametrize("base_model", [BASE, None], ids=["base", "no base"])
@pytest.mark.parametrize("prefix", ["weight/", "weight/layers.1.bias"])
def test_a_round_in_which_every_input_exploded_is_refused(prefix, base_model):
    with pytest.raises(InvalidInputError, match="far larger") as error:
        merge_members([scale_arrays(update, 1e6, prefix) for update in train_peers(4)], base_model=base_model)
    assert error.value.code == "all_inputs_rejected"


@pytest.mark.parametrize("factor", [900, 1e36])
@pytest.mark.parametrize(
    "prefix", ["kronecker/layers.0/input_basis", "class_statistics/means", "feature_map/slopes"]
)
def test_exploded_statistics_are_rejected(prefix, factor):
    assert_rejected([scale_arrays(train_member(0), factor, prefix)], train_peers(2), "outlier_norm")


@pytest.mark.parametrize("has_base", [True, False])
@pytest.mark.parametrize("name", ["stem_norm.running_mean", "range", "head.bias"])
def test_one_exploded_tensor_is_rejected(name, has_base):
    base = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0))
    first, *peers = train_peers(3, step=0.1, start=base, spec=NETWORK_SPEC)
    options = {"spec": NETWORK_SPEC, "base_model": base if has_base else None}
    assert_rejected([scale_arrays(first, 900, f"weight/{name}")], peers, "outlier_norm", **options)


@pytest.mark.parametrize("exponent", [0, 0.5])
@pytest.mark.parametrize("sample_counts", [(10_000, 3000, 1000), (10_000, 7000, 4100, 2500, 1500, 1000)])
def test_members_of_every_size_keep_their_weight(sample_counts, exponent):
    assert_none_is_discounted([train_member(n, STEP * (n / 3000) ** exponent, n) for n in sample_counts])


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({"classes": [3]}, id="one class"),
        pytest.param({"step": 0}, id="untrained"),
        pytest.param({"classes": [9, 10, 11], "class_means": CLASS_MEANS[::-1]}, id="new classes"),
        pytest.param({"class_means": CLASS_MEANS + 3 * CLASS_MEANS[0]}, id="offset features"),
        pytest.param({"class_means": 0.05 * CLASS_MEANS}, id="collapsed features"),
    ],
)
def test_an_unusual_honest_member_discounts_nobody(options):
    assert_none_is_discounted([train_member(0, **options), *train_peers(2, classes=range(9))])


@pytest.mark.parametrize(
    "options", [{"step": 0}, {"frozen_prefixes": ("layers.0",)}, {"step": STEP / 20, "classes": [1]}]
)
def test_peers_with_nothing_to_train_do_not_discount_the_member_that_trained(options):
    assert_none_is_discounted([train_member(0, step_count=9), *train_peers(4, step_count=9, **options)])


def test_members_that_train_different_layers_keep_their_weight():
    base = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0))
    base |= {name: 0 * array for name, array in base.items() if name.startswith("hidden")}  # As an adapter.
    options = {"start": base, "spec": NETWORK_SPEC, "step": 0.5, "step_count": 9}
    peers = train_peers(4, frozen_prefixes=("stem", "block", "depthwise", "hidden"), **options)
    assert_none_is_discounted([train_member(0, **options), *peers], spec=NETWORK_SPEC, base_model=base)


@pytest.mark.parametrize("widths", [(64, 1000), (16, 32, 1000)])
@pytest.mark.parametrize("class_counts", [[20, *[1000] * 5], [*[20] * 5, 1000]], ids=["few", "all"])
def test_the_number_of_catalog_rows_in_an_update_discounts_nobody(widths, class_counts):
    names = [f"class-{index}" for index in range(1000)]
    spec, updates = create_mlp_spec(widths, class_names=names), []
    base = create_model(spec, np.random.default_rng(99))
    for seed, count in enumerate(class_counts):
        tensors = perturb_model(spec, base, STEP, np.random.default_rng(seed))
        tensors |= {name: tensors[name][:count] for name in spec.class_tensor_names}
        fisher = {name: np.ones_like(array) for name, array in tensors.items()}
        updates.append(Update.from_arrays(tensors, fisher, 1000, class_names=names[:count]))
    assert_none_is_discounted(updates, spec=spec, base_model=base)


def test_members_that_all_have_one_class_keep_their_weight():
    assert_none_is_discounted([train_member(label, classes=[label], step_count=9) for label in range(4)])


def test_members_with_one_class_keep_their_weight_if_no_other_input_shows_a_change():
    updates = [train_member(seed, classes=[seed]) for seed in range(3)]
    assert_none_is_discounted([*updates, train_member(3, step=0)])


def test_one_member_that_hardly_trained_does_not_reject_a_majority_with_strong_weight_decay():
    decayed = {name: 0.2 * array for name, array in BASE.items()}
    assert_none_is_discounted([train_member(0, STEP / 10), *train_peers(3, start=decayed)])


@pytest.mark.parametrize("peer_count", [2, 5])
def test_a_small_change_is_only_discounted_however_little_the_others_changed(peer_count):
    peers = train_peers(peer_count, step=STEP / 10, step_count=9, rate=0.1)
    assert get_weight_factor(train_member(0, STEP / 2, step_count=9, rate=0.1), peers) == 1 / 64


@pytest.mark.parametrize("peer_gain", [0.04, 0.0, -0.01])
def test_one_of_three_inputs_that_moved_and_gained_twice_as_much_is_only_discounted(peer_gain):
    """A member that missed a round applies an older and larger drift correction."""
    update = train_member(0, 2.1 * STEP, step_count=9, gain=0.1)
    assert get_weight_factor(update, train_peers(2, step_count=9, gain=peer_gain)) in (1 / 4, 1 / 2)


@pytest.mark.parametrize("scale", [1, 0.15])
def test_random_weights_are_rejected_even_if_training_moves_further(scale):
    update = scale_arrays(train_member(0, 0, start=OTHER_MODEL, gain=0), scale)
    assert_rejected([update], train_peers(4, step=25 * STEP, gain=0.8), "outlier_random")


@pytest.mark.parametrize(("step_count", "expected"), [(100, (2**-20, 2**-20)), (1000, (1, 1))])
def test_only_long_training_explains_weights_that_lost_the_base(step_count, expected):
    update = train_member(0, start=OTHER_MODEL, gain=0.2, step_count=step_count, rate=0.1)
    peers = train_peers(2, step=9 * STEP, gain=0.1, step_count=100, rate=0.1)
    assert compute_weight_factor_range(update, peers) == expected


def test_random_matrices_are_unrelated_although_the_normalisation_gains_agree():
    base, other = (perturb_model(NETWORK_SPEC, None, 0.1, np.random.default_rng(seed)) for seed in (0, 1))
    update, *peers = (
        train_member(seed + 2, 0.3, start=start, spec=NETWORK_SPEC, gain=gain)
        for seed, (start, gain) in enumerate([(other, 0.0), *[(base, 0.8)] * 3])
    )
    assert_rejected([update], peers, "outlier_random", spec=NETWORK_SPEC, base_model=base)


@pytest.mark.parametrize("peer_count", [2, 5])
def test_a_tripled_rate_squares_the_discount_of_a_tripled_change(peer_count):
    peers, expected = train_peers(peer_count, step_count=9, rate=0.1), [1 / 1024, 1 / 32]
    updates = (train_member(0, 3 * STEP, step_count=9, rate=rate) for rate in (0.3, 0.1))
    assert [get_weight_factor(update, peers) for update in updates] == expected


@pytest.mark.parametrize("peer_count", [2, 5])
@pytest.mark.parametrize("gain", [0.1, 0.9])
def test_no_gain_excuses_a_change_above_the_limit_at_a_tripled_rate(peer_count, gain):
    update = train_member(0, 1.4 * STEP, step_count=9, rate=0.3, gain=gain)
    assert get_weight_factor(update, train_peers(peer_count, step_count=9, rate=0.1, gain=0.1)) == 1 / 2


def measure_retained_change(update, peers, name="layers.0.weight"):
    """Return the merged change's component along that of ``update``, relative to the peers' merged change."""
    weight, expected = (merge_members(updates).tensors[name] for updates in ([update, *peers], peers))
    change = update.tensors[name] - BASE[name]
    return np.vdot(weight - expected, change) / np.linalg.norm(change) / np.linalg.norm(expected - BASE[name])


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({"step": 3 * STEP, "rate": 0.3}, id="rate x 3"),
        pytest.param({"step": 20 * STEP, "rate": 10}, id="rate x 100"),
        pytest.param({"start": OTHER_MODEL, "rate": 0.1}, id="another start"),
    ],
)
def test_an_accident_among_three_inputs_hardly_enters_the_merged_weights(options):
    peers = train_peers(2, step_count=9, rate=0.1, gain=0.1)
    assert abs(measure_retained_change(train_member(0, step_count=9, gain=0.1, **options), peers)) < 0.05


def test_an_unreported_high_rate_among_three_inputs_hardly_enters_the_merged_weights():
    assert abs(measure_retained_change(train_member(0, 3 * STEP), train_peers(2))) < 0.05


@pytest.mark.parametrize("peer_count", [2, 3])
def test_a_deliberately_high_rate_that_replaces_the_base_is_not_rejected(peer_count):
    update = train_member(0, 8 * STEP, step_count=9, rate=0.8, gain=0.1)
    assert get_weight_factor(update, train_peers(peer_count, step_count=9, rate=0.1, gain=0.1)) == 2**-20


@pytest.mark.parametrize(("peer_count", "rank"), [(2, None), (3, None), *((5, rank) for rank in range(6))])
def test_another_start_is_discounted_even_if_training_moves_almost_as_far(peer_count, rank):
    """The 720 orders of six inputs are divided by the update's ``rank``, so that they run in parallel."""
    options = {"step": 12 * STEP, "step_count": 9, "rate": 0.1, "gain": 0.1}
    update = train_member(0, start=OTHER_MODEL, **options)
    min_factor, max_factor = compute_weight_factor_range(update, train_peers(peer_count, **options), rank)
    assert min_factor == max_factor == 2**-20


def test_another_start_is_discounted_if_training_moves_three_base_norms():
    options = {"step": 20 * STEP, "step_count": 9, "rate": 0.1, "gain": 0.1}
    update = train_member(0, start=OTHER_MODEL, **options)
    _, max_factor = compute_weight_factor_range(update, train_peers(2, **options))
    assert max_factor <= 1 / 16


def test_reordered_units_are_no_other_start_if_training_moves_two_base_norms():
    options = {"step": 13 * STEP, "step_count": 9, "rate": 0.1, "gain": 0.1}
    permutations = create_permutations(SPEC, np.random.default_rng(0))
    start = {tensor.name: permute_tensor(BASE[tensor.name], tensor, permutations) for tensor in SPEC.tensors}
    assert_none_is_discounted([train_member(0, start=start, **options), *train_peers(2, **options)])


def test_alignment_does_not_make_some_of_many_unrelated_inputs_look_related():
    """The inputs' norms lie on both sides of the one above which alignment can imitate an intact base."""
    starts = (create_model(SPEC, np.random.default_rng(seed)) for seed in range(5))
    updates = [train_member(seed, (19 + seed) * STEP, start=start) for seed, start in enumerate(starts, 1)]
    assert_none_is_discounted(updates)


def test_an_input_that_learned_sets_the_limit_if_most_inputs_hardly_learn():
    learners = [train_member(seed, 4 * STEP, step_count=9, gain=gain) for seed, gain in enumerate((0.7, 0.2))]
    assert_none_is_discounted([*learners, *train_peers(4, step_count=9, gain=0.1)])


@pytest.mark.parametrize(("gain", "rate", "is_mild"), [(0.3, 1, True), (0.2, 1, False), (0.3, 2, False)])
def test_a_large_change_keeps_half_its_weight_with_the_median_rate_and_gain(gain, rate, is_mild):
    update = train_member(0, 4 * STEP, gain=gain, rate=rate, step_count=100)
    factor = get_weight_factor(update, train_peers(4, gain=0.3, rate=1, step_count=100))
    assert factor == 1 / 2 if is_mild else factor < 1 / 16


def test_late_inputs_do_not_lower_the_limit_of_the_current_ones():
    late = [train_member(seed, step_count=9) for seed in range(3)]
    peers = train_peers(2, base_version=2, step_count=9)
    assert_none_is_discounted([*late, *peers], old_bases={0: OldBase(2, BASE)})


def test_weight_decay_that_ruins_the_model_is_not_rejected_as_random_weights():
    options = {"overconfidence": TRAINED_OVERCONFIDENCE}
    update = train_member(0, start={name: array / 4 for name, array in BASE.items()}, gain=-0.7, **options)
    assert get_weight_factor(update, train_peers(4, gain=0.1, **options)) > 0


def test_weight_decay_is_not_rejected_as_random_weights_without_a_gain():
    start = {name: 0.3 * array for name, array in BASE.items()}
    peers = train_peers(4, step=STEP / 2, importance="diagonal")
    assert get_weight_factor(train_member(0, 3 * STEP, start=start, importance="diagonal"), peers)


@pytest.mark.parametrize("start_scale", [0, 0.01])
def test_the_only_input_that_outgrew_a_small_base_is_not_rejected_without_a_gain(start_scale):
    base, start = ({name: scale * array for name, array in BASE.items()} for scale in (0.01, start_scale))
    update = train_member(0, STEP / 2, start=start, importance="diagonal")
    peers = train_peers(4, step=STEP / 1000, start=base, importance="diagonal")
    assert get_weight_factor(update, peers, base_model=base)


@pytest.mark.parametrize(("base_scale", "expected"), [(0, "outlier_random"), (0.25, None)])
def test_a_lone_classifier_is_random_only_if_it_is_uncorrelated_with_its_base(base_scale, expected):
    spec = create_mlp_spec([100, 12])
    base, other = (create_model(spec, np.random.default_rng(seed)) for seed in (100, 101))
    start = {name: base_scale * base[name] + array for name, array in other.items()}
    update = train_member(0, start=start, spec=spec, importance="diagonal")
    peers = train_peers(4, start=base, spec=spec, importance="diagonal")
    assert merge_members([update, *peers], spec, base).input_reports[update.digest].rejection_code == expected


@pytest.mark.parametrize(
    ("ratio", "rate", "expected"), [(1.1, 0.003, 1), (1.6, 0.1, 1 / 2), (4, 0.1, 1 / 64)]
)
def test_a_high_rate_is_accepted_with_a_typical_change_or_as_that_of_another_optimizer(ratio, rate, expected):
    update = train_member(0, ratio * STEP, step_count=9, rate=rate)
    assert get_weight_factor(update, train_peers(4, step_count=9, rate=0.001)) == expected


def test_a_start_from_an_older_model_is_discounted_far_more_than_weight_decay():
    schedule = {"step_count": 9, "rate": 0.1}
    base = train_member(50, 3 * STEP).tensors
    peers, update = train_peers(3, start=base, **schedule), train_member(0, **schedule)
    assert 0 < get_weight_factor(update, peers, base_model=base) <= 1 / 512
    decayed = train_member(0, STEP / 4, start={name: 0.6 * a for name, a in base.items()}, **schedule)
    assert get_weight_factor(decayed, peers, base_model=base) == 1 / 16
    assert get_weight_factor(decayed, peers[:2], base_model=base) == 1 / 16


@pytest.mark.parametrize("evidence", [{}, {"gain": 0.9, "step_count": 600, "rate": 0.001}])
@pytest.mark.parametrize("peer_count", [2, 5])
def test_a_single_class_member_that_lost_the_base_to_weight_decay_keeps_its_weight(evidence, peer_count):
    decayed = {name: 0.01 * array for name, array in BASE.items()}
    update = train_member(0, start=decayed, classes=[3], **evidence)
    assert_none_is_discounted([update, *train_peers(peer_count, step=6 * STEP, **evidence)])


@pytest.mark.parametrize(
    ("initial_scale", "final_scale", "step"), [(0, 0, 3 * STEP), (1e-4, 0, 3 * STEP), (1e-3, 0.1, STEP / 10)]
)
def test_training_may_outgrow_a_small_base_by_any_factor(initial_scale, final_scale, step):
    base, start = ({name: s * array for name, array in BASE.items()} for s in (initial_scale, final_scale))
    peers = train_peers(4, step=step, start=start, sample_count=16_000)
    assert_none_is_discounted([train_member(0, STEP / 1000, 130, base), *peers], base_model=base)


def test_a_late_input_may_have_the_large_features_of_its_own_base():
    """Untrained BatchNorm statistics give version 0 features on the scale of the raw inputs."""
    late = train_member(0, class_means=60 * CLASS_MEANS)
    assert_none_is_discounted([late, *train_peers(3, base_version=1)], old_bases={0: OldBase(1, BASE)})


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("factor", [10, 100, 300])
def test_scaled_weights_of_the_only_late_input_are_compared_with_those_of_the_round(factor, importance):
    late = train_member(0, start=OTHER_MODEL, importance=importance)
    peers, old_bases = train_peers(6, base_version=1, importance=importance), {0: OldBase(1, None)}
    assert get_weight_factor(late, peers, old_bases=old_bases) == 1
    assert get_weight_factor(scale_arrays(late, factor), peers, old_bases=old_bases) <= 1 / 128


def test_large_coefficients_of_a_feature_map_are_no_fault_if_the_features_are_usual():
    update, *peers = (scale_arrays(item, 1e-3, "class_statistics/means") for item in train_peers(3))
    assert_none_is_discounted([scale_arrays(update, 1e3, "feature_map/slopes"), *peers])


def test_scaled_statistics_get_the_same_discount_among_three_inputs_as_among_more():
    update, peers = scale_arrays(train_member(0), 25, "class_statistics/means"), train_peers(4)
    assert get_weight_factor(update, peers[:2]) == get_weight_factor(update, peers) == 2**-30


def test_discounted_class_means_hardly_move_the_classifier():
    update, peers = scale_arrays(train_member(0), 25, "class_statistics/means"), train_peers(4)
    weight, expected = (merge_members(u).tensors["layers.1.weight"] for u in ([update, *peers], peers))
    bias = merge_members([update, *peers]).tensors["layers.1.bias"]
    assert np.linalg.norm(weight - expected) < 0.2 * np.linalg.norm(expected)
    assert (CLASS_MEANS @ weight.T + bias).argmax(axis=1).tolist() == list(range(12))


def test_a_class_that_only_a_discounted_input_holds_is_still_recognised():
    update, peers = train_member(0, 5 * STEP, gain=0.1), train_peers(4, classes=range(9), gain=0.1)
    result = merge_members([update, *peers])
    logits = CLASS_MEANS @ result.tensors["layers.1.weight"].T + result.tensors["layers.1.bias"]
    assert result.input_reports[update.digest].weight_factor <= 1 / 128
    assert logits.argmax(axis=1).tolist() == list(range(12))


def test_scaled_class_means_are_ignored_also_for_exclusive_classes():
    update = scale_arrays(train_member(0), 8, "class_statistics/means")
    assert_harmless(update, train_peers(4, classes=range(9)))


@pytest.mark.parametrize("name", ["stem_norm.running_mean", "stem_norm.running_var"])
def test_running_statistics_that_are_eight_times_too_large_are_discounted(name):
    base = perturb_model(NETWORK_SPEC, None, 1, np.random.default_rng(0))
    first, *peers = train_peers(4, step=0.1, start=base, spec=NETWORK_SPEC)
    update = scale_arrays(first, 8, f"weight/{name}")
    assert 0 < get_weight_factor(update, peers, spec=NETWORK_SPEC, base_model=base) <= 1 / 4


def test_a_scaled_classifier_of_a_diagonal_update_is_discounted():
    update, *peers = train_peers(5, importance="diagonal")
    assert 0 < get_weight_factor(scale_arrays(update, 20, "weight/layers.1"), peers) <= 1 / 256


def test_an_exploded_overconfidence_curve_is_rejected():
    update, *peers = train_peers(3, overconfidence=TRAINED_OVERCONFIDENCE)
    assert_rejected([scale_arrays(update, 900, OVERCONFIDENCE_KEY)], peers, "outlier_norm")


@pytest.mark.parametrize("factor", [50, 100])
def test_exploded_normalisation_gains_are_rejected_without_an_honest_majority(factor):
    base = perturb_model(NETWORK_SPEC, None, 0.1, np.random.default_rng(0))
    updates = train_peers(5, step=0.1, start=base, spec=NETWORK_SPEC)
    for layer in NETWORK_SPEC.layers:
        if layer.kind in ("batch_norm", "normalization"):
            updates[:3] = [scale_arrays(update, factor, f"weight/{layer.weight}") for update in updates[:3]]
    assert_rejected(updates[:3], updates[3:], "outlier_norm", spec=NETWORK_SPEC, base_model=base)


def test_small_changes_that_lose_accuracy_are_merged():
    """A drift correction moves each member's model toward the other members' data."""
    assert_none_is_discounted(train_peers(4, gain=-0.3))


def test_inputs_that_damage_their_base_are_rejected_without_an_honest_majority():
    diverged = [train_member(seed, 6 * STEP, gain=-0.3) for seed in range(3)]
    diverged.append(train_member(3, 4.92 * STEP, gain=-0.15))  # Just within the limit.
    assert_rejected(diverged, train_peers(1, gain=0.1), "outlier_distance")
    with pytest.raises(InvalidInputError, match="Training diverged") as error:
        merge_members(diverged)
    assert error.value.code == "all_inputs_rejected"


@pytest.mark.parametrize("gain", [0.0, 0.1, 0.4])
def test_large_changes_of_a_trained_base_that_lose_no_accuracy_are_merged(gain):
    updates = train_peers(3, step=10 * STEP, gain=gain, overconfidence=TRAINED_OVERCONFIDENCE)
    assert_none_is_discounted(updates)


def test_a_round_of_multiples_of_the_base_is_refused_but_one_that_grew_as_much_is_not():
    with pytest.raises(InvalidInputError, match="far larger"):
        merge_members([scale_arrays(update, 30) for update in train_peers(4)])
    assert (compute_factors_in_all_orders(train_peers(4, step=200 * STEP)) == 1).all()


def test_reordered_units_are_measured_after_alignment():
    permutations = create_permutations(SPEC, np.random.default_rng(0))
    start = {tensor.name: permute_tensor(BASE[tensor.name], tensor, permutations) for tensor in SPEC.tensors}
    assert_none_is_discounted([train_member(0, STEP, 2000, start), *train_peers(2)])


def test_a_discounted_first_input_does_not_change_the_alignment_of_the_others():
    permutations = create_permutations(SPEC, np.random.default_rng(0))
    start = {tensor.name: permute_tensor(BASE[tensor.name], tensor, permutations) for tensor in SPEC.tensors}
    peers = [train_member(1, STEP, 1001, start, gain=0.1), *train_peers(4, gain=0.1)]
    update = train_member(0, 100 * STEP, 1002, gain=0.1)
    result, expected = merge_members([update, *peers]), merge_members(peers)
    assert [result.input_reports[item.digest].weight_factor for item in (update, *peers)] == [
        2**-20,
        *[1] * 5,
    ]
    np.testing.assert_allclose(*(item.tensors["layers.0.weight"] for item in (result, expected)), atol=0.01)


def test_a_late_input_is_compared_with_its_own_base():
    old_model = train_member(50, 6 * STEP).tensors
    late = train_member(0, 2 * STEP, start=old_model, class_means=CLASS_MEANS[::-1], step_count=9)
    peers = train_peers(3, base_version=3, step_count=9)
    assert_none_is_discounted([late, *peers], old_bases={0: OldBase(3, old_model)})
    misdeclared = train_member(0, start=old_model, base_version=3, step_count=9)
    assert 0 < get_weight_factor(misdeclared, peers) <= 1 / 256


@pytest.mark.parametrize("late_count", [3, 6])
def test_late_inputs_without_a_base_do_not_make_weight_decay_a_fault(late_count):
    late = [train_member(seed, start=OTHER_MODEL) for seed in range(late_count)]
    decayed_base = {name: array / 10 for name, array in BASE.items()}
    peers = train_peers(2, step=3 * STEP, start=decayed_base, base_version=1)
    assert_none_is_discounted([*late, *peers], old_bases={0: OldBase(1, None)})


@pytest.mark.parametrize("late_count", [1, 3])
def test_random_weights_are_rejected_beside_one_input_with_a_base_and_late_ones(late_count):
    late = [train_member(seed + 1, start=OTHER_MODEL) for seed in range(late_count)]
    update, peers = train_member(0, start=OTHER_MODEL, base_version=1), train_peers(1, base_version=1)
    assert get_weight_factor(update, [*late, *peers], old_bases={0: OldBase(1, None)}) == 0


def test_weight_decay_is_accepted_beside_one_input_with_a_base_and_a_late_one():
    decayed_base = {name: array / 10 for name, array in BASE.items()}
    update = train_member(0, 5 * STEP, start=decayed_base, base_version=1)
    peers = [train_member(1, start=OTHER_MODEL), *train_peers(1, base_version=1)]
    assert get_weight_factor(update, peers, old_bases={0: OldBase(1, None)}) > 0


def test_random_weights_are_rejected_beside_only_late_inputs_without_a_base():
    late = [train_member(seed + 1, start=OTHER_MODEL) for seed in range(3)]
    update = train_member(0, start=OTHER_MODEL, base_version=1)
    assert get_weight_factor(update, late, old_bases={0: OldBase(1, None)}) == 0


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        pytest.param({"gain": -0.7, "overconfidence": TRAINED_OVERCONFIDENCE}, 0, id="lost its accuracy"),
        pytest.param({"gain": 0.1, "overconfidence": TRAINED_OVERCONFIDENCE}, 1, id="accurate"),
        pytest.param({"step_count": 9}, 1, id="trained"),
        pytest.param({"start": {name: array / 10 for name, array in BASE.items()}}, 1, id="decayed"),
    ],
)
def test_the_only_input_with_a_base_is_not_rejected_with_a_sign_of_training(options, expected):
    late = [train_member(seed + 1, start=OTHER_MODEL) for seed in range(3)]
    update = train_member(0, **{"start": OTHER_MODEL, "base_version": 1, **options})
    assert get_weight_factor(update, late, old_bases={0: OldBase(1, None)}) == expected


def test_a_label_conflict_without_a_third_holder_rejects_nobody():
    first = train_member(0, classes=range(8), class_means=CLASS_MEANS[::-1])
    assert_none_is_discounted(
        [first, train_member(1, classes=range(8)), train_member(2, classes=range(8, 12))]
    )


def test_a_trained_base_decides_a_label_conflict_between_two_holders():
    trained, untrained = ({"overconfidence": TRAINED_OVERCONFIDENCE + offset} for offset in (0, 0.8))
    first = train_member(0, classes=range(8), class_means=CLASS_MEANS[::-1], **untrained)
    peers = [train_member(1, classes=range(8), **trained), train_member(2, classes=range(8, 12), **untrained)]
    assert_rejected([first], peers, "outlier_labels")


def test_two_members_with_the_same_wrong_label_order_are_rejected():
    faulty_updates = [train_member(seed, class_means=CLASS_MEANS[::-1]) for seed in range(2)]
    assert_rejected(faulty_updates, train_peers(4), "outlier_labels")


def test_sampling_noise_is_never_a_label_conflict():
    generator = np.random.default_rng(0)
    for _ in range(300):
        feature_count, class_count = generator.integers(2, 12, 2)
        means = generator.choice([0, 0.3, 3]) * generator.normal(size=(class_count, feature_count))
        samples = {}
        for index in range(generator.integers(3, 8)):
            rows = np.flatnonzero(generator.random(class_count) < 0.6)
            counts = generator.choice([0.2, 5.0, 16.0], rows.size)
            noise = generator.normal(size=(rows.size, feature_count)) / np.sqrt(counts)[:, None]
            samples[index] = ClassSample(rows, counts, means[rows] + noise, feature_count, rows.size)
        assert find_mislabelled_inputs(samples, OutlierParameters()) == {}


def test_a_label_order_is_found_in_class_means_with_as_much_noise_as_signal():
    generator, rows = np.random.default_rng(0), np.arange(60)
    means = generator.normal(size=(60, 50))
    samples = {
        index: ClassSample(rows, np.ones(60), means[order] + generator.normal(size=means.shape), 50, 60)
        for index, order in enumerate([rows[::-1], rows, rows])
    }
    assert list(find_mislabelled_inputs(samples, OutlierParameters())) == [0]


def test_the_noise_of_rare_classes_does_not_make_their_means_too_long():
    generator, rows = np.random.default_rng(0), np.arange(20)
    samples = {
        index: ClassSample(rows, np.full(20, count), generator.normal(0, count**-0.5, (20, 50)), 50, 20)
        for index, count in enumerate([0.2, 64.0, 64.0])
    }
    assert find_scaled_means(samples, OutlierParameters()) == []


def test_the_feature_offsets_of_two_peers_are_no_label_conflict():
    generator = np.random.default_rng(0)
    means, offsets = generator.normal(size=(60, 50)), 3 * generator.normal(size=(3, 50))
    samples = {
        index: ClassSample(rows, np.full(rows.size, 16.0), means[rows] + offsets[index], 1, rows.size)
        for index, rows in enumerate([np.arange(60), np.arange(33), np.arange(27, 60)])
    }
    assert max(compute_conflicts(samples, OutlierParameters()).values()) <= 0


def test_members_that_all_see_the_classes_differently_are_not_mislabelled():
    generator, rows = np.random.default_rng(0), np.arange(100)
    means = generator.normal(size=(100, 50))
    samples = {
        index: ClassSample(
            rows, np.full(100, 16.0), means + scale * generator.normal(size=means.shape), 1, 100
        )
        for index, scale in enumerate([0.8] * 7 + [1.8])
    }
    assert compute_conflicts(samples, OutlierParameters())[7] > OutlierParameters().max_label_conflict
    assert find_mislabelled_inputs(samples, OutlierParameters()) == {}


def assert_harmless(update, peers, **arguments):
    """Assert that ``update`` is accepted with a discount, and that the model is about that of ``peers``."""
    result, expected = (merge_members(updates, **arguments) for updates in ([update, *peers], peers))
    assert 0 < result.input_reports[update.digest].weight_factor <= 2**-10
    for name, array in expected.tensors.items():
        assert np.linalg.norm(result.tensors[name] - array) < 0.05 * np.linalg.norm(array), name


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("peer_count", [2, 6])
def test_an_update_without_a_gain_that_moved_twenty_times_as_far_is_only_discounted(importance, peer_count):
    update, peers = train_member(0, 20 * STEP, importance=importance), train_peers(6, importance=importance)
    assert 0 < get_weight_factor(update, peers[:peer_count]) <= 2**-10
    assert abs(measure_retained_change(update, peers[:peer_count])) < 0.05


def test_catalog_rows_that_only_a_discounted_input_holds_change_less_than_those_of_the_others():
    names = [f"class-{index}" for index in range(12)]
    spec, updates = create_mlp_spec([100, 48, 12], class_names=names), []
    for seed, (step, count) in enumerate([(20 * STEP, 12), *[(STEP, 9)] * 3]):
        tensors = perturb_model(spec, BASE, step, np.random.default_rng(seed))
        tensors |= {name: tensors[name][:count] for name in spec.class_tensor_names}
        fisher = {name: np.ones_like(array) for name, array in tensors.items()}
        updates.append(Update.from_arrays(tensors, fisher, 1000, class_names=names[:count]))
    result = merge_members(updates, spec)
    changes = np.linalg.norm(result.tensors["layers.1.weight"] - BASE["layers.1.weight"], axis=1)
    assert 0 < changes[9:].max() < changes[:9].min()


@pytest.mark.parametrize(
    "class_means",
    [-CLASS_MEANS, np.random.default_rng(1).standard_normal((12, 48))],
    ids=["inverted", "unrelated"],
)
def test_classes_that_match_no_other_class_are_discounted_and_ignored(class_means):
    assert_harmless(train_member(0, class_means=class_means), train_peers(4, classes=range(9)))


def test_a_label_conflict_does_not_replace_the_classes_of_absent_members():
    base = merge_members(train_peers(4)).tensors
    update, peers = (
        train_member(0, start=base, class_means=-CLASS_MEANS),
        train_peers(4, start=base, classes=range(9)),
    )
    assert_harmless(update, peers, base_model=base)


def predict_classes(result, class_means):
    logits = class_means @ result.tensors["layers.1.weight"].T + result.tensors["layers.1.bias"]
    return logits.argmax(axis=1).tolist()


def test_unfamiliar_images_teach_only_new_classes_if_the_base_recognises_the_others():
    """Classes 0 to 5 are shared, the holders of 6 to 8 are absent, and 9 to 11 are new."""
    base = merge_members(train_peers(4, classes=range(9))).tensors
    class_means = np.random.default_rng(1).standard_normal((12, 48))
    expected_means = np.concatenate([CLASS_MEANS[:9], class_means[9:]])
    for _ in range(2):  # The second base has learned the new classes.
        update = train_member(0, start=base, class_means=class_means)
        peers = train_peers(4, start=base, classes=range(6), overconfidence=TRAINED_OVERCONFIDENCE)
        result = merge_members([update, *peers], base_model=base)
        report, base = result.input_reports[update.digest], result.tensors
        assert (report.weight_factor, "resemble none" in report.message) == (1 / 4, True)
        assert predict_classes(result, expected_means) == list(range(12))


def test_a_label_order_without_a_matching_class_is_harmless():
    update = train_member(0, classes=range(7), class_means=CLASS_MEANS[::-1])
    assert_harmless(update, train_peers(4, classes=range(5)))


def test_a_majority_that_moves_far_and_loses_a_part_of_its_accuracy_is_merged_with_a_small_step():
    options = {"step": 6 * STEP, "overconfidence": TRAINED_OVERCONFIDENCE}
    result, undamaged = (merge_members(train_peers(4, gain=gain, **options)) for gain in (-0.3, 0.0))
    assert {report.weight_factor for report in result.input_reports.values()} == {1 / 16}
    change, full_change = (
        np.linalg.norm(item.tensors["layers.0.weight"] - BASE["layers.0.weight"])
        for item in (result, undamaged)
    )
    assert change == pytest.approx(full_change / 16, rel=0.3)
