"""Updates that omit the tensors of their base: validation, and equivalence with full updates."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import OldBase, prepare_merge
from fedmerge.rounds.in_memory import merge_round
from tests.support.federations import IMPORTANCE_KINDS, create_random_update

SPEC = create_mlp_spec((40, 36, 34, 4))
NAMES = [tensor.name for tensor in SPEC.tensors]
FIRST_LAYER, SECOND_LAYER, CLASSIFIER = (layer.tensor_names for layer in SPEC.layers)
BACKBONE = FIRST_LAYER + SECOND_LAYER


class Base:
    def __init__(self, directory, version=2, tensors=None):
        self.version, self.path = version, directory / f"version-{version}"
        self.tensors = tensors or create_random_update(SPEC, seed=99).tensors
        self.digest = write_model_file(self.path, self.tensors)

    def create_updates(self, seed, frozen_names, importance="kronecker", step_size=0.02):
        """Return a full update and its reduced form. The sample count fixes the merge order."""
        generator, arrays = np.random.default_rng(seed), create_random_update(SPEC, seed, importance).arrays
        for name, array in self.tensors.items():
            change = step_size * generator.standard_normal(array.shape, np.float32)
            arrays[f"weight/{name}"] = array if name in frozen_names else array + change
        full = Update(arrays, 100 + seed, self.version, self.digest)
        return full, full.omit_unchanged_tensors(SPEC, self.path)


@pytest.fixture
def base(tmp_path):
    return Base(tmp_path)


def merge_both_forms(pairs, base, **options):
    """Return the merge of the reduced updates, after comparing it with those of full and of mixed forms."""
    full, reduced = zip(*pairs, strict=True)
    expected = merge_updates(SPEC, full, base_model=base.path, **options)
    for updates in ([*full[:2], *reduced[2:]], reduced):
        result = merge_updates(SPEC, updates, base_model=base.path, **options)
        assert result.model_digest == expected.model_digest
        assert [result.input_reports[u.digest] for u in updates] == [
            expected.input_reports[u.digest] for u in full
        ]
    return result


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_reduced_update_holds_only_the_trained_layers(base, tmp_path, importance):
    full, reduced = base.create_updates(0, BACKBONE, importance)
    reduced.save(tmp_path / "update")
    loaded = Update.load(tmp_path / "update")
    loaded.validate(SPEC, importance)
    assert (loaded.digest, loaded.omitted_names) == (reduced.digest, set(BACKBONE))
    assert all(SPEC.classifier in key for key, array in loaded.arrays.items() if array.size)
    np.testing.assert_equal(loaded.resolve_tensors(base.tensors), full.tensors)
    assert loaded.omit_unchanged_tensors(SPEC, base.path).digest == reduced.digest


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("seed", range(8))
def test_any_frozen_tensors_merge_like_full_updates(base, importance, seed):
    generator = np.random.default_rng(seed)
    probabilities = generator.choice([0.0, 0.5, 1.0], len(NAMES))
    pairs = [
        base.create_updates(index, np.array(NAMES)[generator.random(len(NAMES)) < probabilities], importance)
        for index in range(5)
    ]
    result = merge_both_forms(pairs, base)
    for name in np.array(NAMES)[probabilities == 1]:
        np.testing.assert_array_equal(result.tensors[name], base.tensors[name])


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_input_with_permuted_units_is_aligned_to_frozen_ones(base, importance):
    pairs = [base.create_updates(i, FIRST_LAYER if i % 2 else (), importance) for i in range(6)]
    expected = merge_both_forms(pairs, base)
    order, arrays = np.random.default_rng(0).permutation(36), dict(pairs[0][0].arrays)
    for key, array in arrays.items():
        if 36 in array.shape:
            arrays[key] = array.take(order, array.shape.index(36))
    pairs[0] = (Update(arrays, 100, base.version, base.digest),) * 2
    result = merge_both_forms(pairs, base)
    assert result.aligned
    for name in NAMES:
        np.testing.assert_allclose(result.tensors[name], expected.tensors[name], atol=1e-5)


@pytest.mark.parametrize("current_frozen_names", [(), FIRST_LAYER])
def test_late_input_takes_omitted_tensors_from_its_own_base(base, tmp_path, current_frozen_names):
    old_base = Base(tmp_path, 1, base.create_updates(9, ())[0].tensors)
    pairs = [base.create_updates(index, current_frozen_names) for index in range(3)]
    pairs.append(old_base.create_updates(3, FIRST_LAYER))
    merge_both_forms(pairs, base, old_bases={1: OldBase(1, old_base.path)})


def test_late_input_merges_without_its_lost_base(base, tmp_path):
    old_base = Base(tmp_path, 1, base.create_updates(9, FIRST_LAYER)[0].tensors)
    pairs = [(base if index else old_base).create_updates(index, FIRST_LAYER) for index in range(4)]
    merge_both_forms(pairs, base, old_bases={1: OldBase(1, None)})


def test_layer_that_all_inputs_omit_is_not_merged(base):
    updates = [base.create_updates(index, FIRST_LAYER)[1] for index in range(3)]
    graph = build_task_graph(prepare_merge(SPEC, updates, base.path)[0])
    merged_layers = [
        key.removeprefix("unaligned/layer/") for key in graph.tasks if key.startswith("unaligned/")
    ]
    assert merged_layers == [layer.name for layer in SPEC.layers[1:]]


def test_round_rejects_an_exploded_reduced_update_and_keeps_a_full_one(tmp_path):
    tensors = create_random_update(SPEC, seed=99).tensors
    base = Base(tmp_path, tensors={name: a * (20 if name in BACKBONE else 1) for name, a in tensors.items()})
    updates = {index: base.create_updates(index, BACKBONE)[1] for index in range(4)}
    updates[4] = base.create_updates(4, ())[1]
    updates[5] = base.create_updates(5, FIRST_LAYER, step_size=1000)[1]
    reports = merge_round(SPEC, updates, base.version, {base.version: base.tensors}, {}).reports
    assert {index: r.rejection_code for index, r in reports.items() if r.weight_factor < 1} == {
        5: "outlier_norm"
    }


def test_round_rejects_an_exploded_classifier_on_a_frozen_backbone(base):
    updates = {i: base.create_updates(i, BACKBONE, step_size=0.02 if i else 30)[1] for i in range(5)}
    reports = merge_round(SPEC, updates, base.version, {base.version: base.tensors}, {}).reports
    assert {index: r.rejection_code for index, r in reports.items() if r.weight_factor < 1} == {
        0: "outlier_norm"
    }


@pytest.mark.parametrize(
    ("changes", "code"),
    [
        ({f"omitted/{FIRST_LAYER[0]}": None}, "missing_tensor"),
        ({f"weight/{SECOND_LAYER[0]}": None}, "missing_tensor"),
        ({f"fisher/{SECOND_LAYER[0]}": None}, "missing_tensor"),
        (
            {f"weight/{CLASSIFIER[1]}": None, f"omitted/{CLASSIFIER[1]}": np.empty((0, 4), "f")},
            "missing_tensor",
        ),
        ({f"weight/{FIRST_LAYER[1]}": np.zeros(36, "f")}, "unexpected_tensor"),
        ({"omitted/unknown": np.empty((0, 4), "f")}, "unexpected_tensor"),
        ({f"omitted/{FIRST_LAYER[1]}": np.empty((0, 37), "f")}, "wrong_shape"),
        ({f"omitted/{FIRST_LAYER[1]}": np.zeros((1, 36), "f")}, "wrong_shape"),
        ({f"omitted/{FIRST_LAYER[1]}": np.empty((0, 36), np.float16)}, "wrong_dtype"),
    ],
)
def test_invalid_reduced_update_is_refused_with_the_tensor_name(base, changes, code):
    arrays = base.create_updates(0, FIRST_LAYER, "diagonal")[1].arrays | changes
    update = Update({k: a for k, a in arrays.items() if a is not None}, 100, base.version, base.digest)
    with pytest.raises(InvalidInputError, match=next(iter(changes)).partition("/")[2]) as error:
        update.validate(SPEC)
    assert error.value.code == code


def test_reduced_update_needs_exactly_its_base(base, tmp_path):
    full, reduced = base.create_updates(0, FIRST_LAYER)
    other_path = Base(tmp_path, 1, full.tensors).path
    for function, code in (
        (lambda: Update(reduced.arrays, 100, base.version).validate(SPEC), "missing_base_model"),
        (lambda: merge_updates(SPEC, [reduced]), "missing_base_model"),
        (lambda: merge_updates(SPEC, [reduced], old_bases={2: OldBase(1, base.path)}), "missing_base_model"),
        (lambda: merge_updates(SPEC, [reduced], base_model=other_path), "wrong_base_model"),
        (lambda: full.omit_unchanged_tensors(SPEC, other_path), "wrong_base_model"),
        (
            lambda: merge_updates(SPEC, [reduced], base_model=base.path, algorithm_version=2),
            "invalid_argument",
        ),
    ):
        with pytest.raises(InvalidInputError) as error:
            function()
        assert error.value.code == code
