"""Merges whose spec or base has retired classes."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, ModelSpec, create_mlp_spec, merge_updates
from fedmerge.formats.model_file import ModelArrays
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import IMPORTANCE_KINDS, create_random_update
from tests.support.mean_steps import create_trained_update

CATALOG = create_class_names(8)
SPEC = create_mlp_spec((6, 12, 8), class_names=CATALOG)
WEIGHT, BIAS = SPEC.class_tensor_names
RETIRED_ROWS = [1, 6]
RETIRED_NAMES = tuple(CATALOG[row] for row in RETIRED_ROWS)
FEATURES = np.random.default_rng(0).standard_normal((3000, 12)) * np.logspace(-2, 3, 3000)[:, None]


def create_base(spec=SPEC):
    return ModelArrays(create_random_update(spec.resize_classifier(8), 99).tensors).apply_catalog(spec)


def create_updates(spec, base, importance="diagonal"):
    """Two members hold the whole catalog, one holds it in reverse, and one lacks a retired class."""
    return [
        create_trained_update(
            seed, base=base.select_classes(names), template=create_named_update(spec, names, seed, importance)
        )
        for seed, names in enumerate([spec.class_names, spec.class_names, CATALOG[::-1], CATALOG[2:]])
    ]


def merge_model(spec, base, importance="diagonal"):
    updates = create_updates(spec, base, importance)
    return merge_updates(spec, updates, base_model=base, thread_count=1).tensors


def list_predicted_rows(model):
    return set((FEATURES @ model[WEIGHT].T + model.get(BIAS, 0)).argmax(axis=1).tolist())


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_retired_class_is_never_predicted_and_returns_with_its_row(importance):
    model, spec = create_base(), SPEC.replace_retired_classes(RETIRED_NAMES)
    active = merge_model(SPEC, model, importance)
    assert list_predicted_rows(active) == set(range(8))
    model = merge_model(spec, model, importance)
    for name in (WEIGHT, BIAS):
        np.testing.assert_array_equal(*(np.delete(m[name], RETIRED_ROWS, axis=0) for m in (model, active)))
    spec = spec.resize_classifier(9, (*CATALOG, "new"))
    for _ in range(2):
        assert model.retired_class_names == RETIRED_NAMES
        assert list_predicted_rows(model).isdisjoint(RETIRED_ROWS)
        model = merge_model(spec, model, importance)
    model = merge_model(spec.replace_retired_classes(()), model, importance)
    assert (model.retired_class_names, list_predicted_rows(model) >= set(RETIRED_ROWS)) == ((), True)
    np.testing.assert_allclose(model[WEIGHT][RETIRED_ROWS], active[WEIGHT][RETIRED_ROWS], atol=0.05)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("held_names", [CATALOG, CATALOG[2:6]])
def test_retired_rows_survive_classes_that_no_input_holds(importance, held_names):
    def merge_shifted_updates(spec, base):
        """Adding one vector to all rows changes no probability, so training does not prevent it."""
        shifted = base.select_classes(held_names)
        shifted[WEIGHT] = shifted[WEIGHT] + np.float32(0.1)
        templates = (create_named_update(spec, held_names, seed, importance) for seed in range(4))
        updates = [
            create_trained_update(seed, base=shifted, template=item) for seed, item in enumerate(templates)
        ]
        return merge_updates(spec, updates, base_model=base, thread_count=1).tensors

    spec = SPEC.replace_retired_classes(RETIRED_NAMES).resize_classifier(9, (*CATALOG, "new"))
    model = merge_shifted_updates(spec, create_base())
    assert list_predicted_rows(model).isdisjoint(RETIRED_ROWS)
    spec = spec.replace_retired_classes(())
    expected = merge_shifted_updates(spec, merge_shifted_updates(spec, create_base()))
    restored = merge_shifted_updates(spec, model)
    np.testing.assert_allclose(restored[WEIGHT][RETIRED_ROWS], expected[WEIGHT][RETIRED_ROWS], atol=0.2)


def test_training_on_a_retired_class_does_not_reach_the_model():
    spec = SPEC.replace_retired_classes(RETIRED_NAMES)
    base = merge_model(spec, create_base())
    updates = create_updates(spec, base)
    updates[0].arrays[f"weight/{WEIGHT}"][RETIRED_ROWS] += 3
    updates[0].arrays[f"weight/{BIAS}"][RETIRED_ROWS] += 16
    result = merge_updates(spec, updates, base_model=base, thread_count=1)
    assert all(report.weight_factor == 1 for report in result.input_reports.values())
    for name, expected in merge_model(spec, base).items():
        np.testing.assert_allclose(result.tensors[name], expected, atol=1e-5)


def test_classifier_without_a_bias_never_predicts_a_retired_class():
    document = SPEC.model_dump()
    document["tensors"], document["layers"][-1]["bias"] = document["tensors"][:-1], None
    spec = ModelSpec.model_validate(document)
    model = merge_model(spec.replace_retired_classes(RETIRED_NAMES), create_base(spec))
    assert list_predicted_rows(model) == set(range(8)) - set(RETIRED_ROWS)


def test_training_of_a_class_that_was_added_again_counts_without_a_bias():
    document = SPEC.model_dump()
    document["tensors"], document["layers"][-1]["bias"] = document["tensors"][:-1], None
    spec = ModelSpec.model_validate(document)
    base = merge_model(spec.replace_retired_classes(RETIRED_NAMES), create_base(spec))
    trained = dict(base)
    trained[WEIGHT] = trained[WEIGHT] + np.float32(0.3) * (np.arange(8) == RETIRED_ROWS[0])[:, None]
    updates = [
        create_trained_update(
            seed, base=trained, template=create_named_update(spec, CATALOG, seed, "diagonal")
        )
        for seed in range(4)
    ]
    merged = merge_updates(spec, updates, base_model=base, thread_count=1).tensors
    assert (merged[WEIGHT] - base[WEIGHT])[RETIRED_ROWS[0]].mean() > 0.25


def test_released_algorithm_refuses_retired_classes():
    spec, base = SPEC.replace_retired_classes(RETIRED_NAMES), create_base()
    with pytest.raises(InvalidInputError, match="takes no retired_class_names"):
        merge_updates(spec, create_updates(spec, base), base_model=base, algorithm_version=2)


@pytest.mark.parametrize("names", [CATALOG, RETIRED_NAMES[::-1], ("unknown",), (CATALOG[0],) * 2])
def test_spec_refuses_invalid_retired_names(names):
    with pytest.raises(InvalidInputError, match="retired_class_names must be"):
        ModelSpec.parse_document(SPEC.model_dump() | {"retired_class_names": names}, "invalid_spec", "It")


@pytest.mark.parametrize("text", ["[8]", "[-1]", "[1.5]", "1", ""])
def test_model_file_refuses_invalid_retired_rows(text):
    base = create_base()
    with pytest.raises(InvalidInputError, match="invalid retired_rows"):
        ModelArrays.from_metadata(base, base.metadata | {"retired_rows": text}, "the model")
