"""Merging updates whose classifiers hold other classes, or the same ones in another order."""

import numpy as np
import pytest

from fedmerge import InvalidInputError, Update, create_mlp_spec, merge_updates, read_model
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.local_executor import run_task_graph
from tests.support.catalogs import create_class_names, create_named_update, select_update_classes
from tests.support.federations import IMPORTANCE_KINDS, create_random_update

CATALOG = create_class_names(9)
SPEC = create_mlp_spec((6, 12, 9), class_names=CATALOG)
WEIGHT, BIAS = "layers.1.weight", "layers.1.bias"

pytestmark = pytest.mark.parametrize("importance", IMPORTANCE_KINDS)


def create_base(class_count):
    spec = SPEC.resize_classifier(class_count)
    return ModelArrays(create_random_update(spec, 99).tensors, CATALOG[:class_count], SPEC.class_tensor_names)


@pytest.mark.parametrize("base", [None, create_base(9), create_base(5)], ids=["none", "current", "earlier"])
def test_class_order_does_not_change_the_model(importance, base):
    updates = [create_named_update(SPEC, CATALOG, seed, importance) for seed in range(3)]
    generator = np.random.default_rng(0)
    reordered = [select_update_classes(SPEC, update, generator.permutation(CATALOG)) for update in updates]
    expected = merge_updates(SPEC, updates, base_model=base).model_digest
    assert merge_updates(SPEC, reordered, base_model=base).model_digest == expected


def test_class_names_do_not_change_the_tensors(importance):
    spec = SPEC.resize_classifier(len(CATALOG))
    unnamed = merge_updates(spec, [create_random_update(spec, seed, importance) for seed in range(3)])
    named = merge_updates(SPEC, [create_named_update(SPEC, CATALOG, seed, importance) for seed in range(3)])
    assert all(np.array_equal(named.tensors[name], array) for name, array in unnamed.tensors.items())


@pytest.mark.parametrize("algorithm_version", [1, 2])
@pytest.mark.parametrize("has_base", [False, True])
def test_row_that_one_member_holds_is_published_unchanged(importance, has_base, algorithm_version):
    spec = create_mlp_spec((12, 9), class_names=CATALOG)
    subsets = (CATALOG[2::-1], CATALOG[3:5], CATALOG[5:7])
    updates = [create_named_update(spec, names, seed, importance) for seed, names in enumerate(subsets)]
    base = create_random_update(spec.resize_classifier(8), 99).tensors if has_base else None
    merged = merge_updates(spec, updates, base_model=base, algorithm_version=algorithm_version).tensors
    for name, array in merged.items():
        for names, update in zip(subsets, updates, strict=True):
            rows = [CATALOG.index(class_name) for class_name in names]
            # Kronecker factors couple the rows of one member, so the solver leaves a rounding error.
            np.testing.assert_allclose(array[rows], update.tensors[name], atol=1e-5)
        np.testing.assert_allclose(array[8], array[:7].mean(axis=0), atol=1e-6)
        np.testing.assert_array_equal(array[7], base[name][7] if has_base else array[8])


def test_large_classifier_is_averaged_in_blocks(importance):
    names = create_class_names(3000)
    spec = create_mlp_spec((200, len(names)), class_names=names)
    update = create_named_update(spec, names, 0, importance)
    generator = np.random.default_rng(0)
    subsets = [generator.permutation(names)[:2000] for _ in range(5)] + [names[::-1]]
    merged = merge_updates(spec, [select_update_classes(spec, update, subset) for subset in subsets])
    np.testing.assert_allclose(
        merged.tensors["layers.0.weight"], update.tensors["layers.0.weight"], atol=1e-5
    )


@pytest.mark.parametrize("algorithm_version", [2, 3, 4, 5])
def test_member_with_few_classes_and_permuted_units_is_aligned(importance, algorithm_version):
    names = create_class_names(400)
    spec = create_mlp_spec((6, 12, len(names)), class_names=names)
    update = create_named_update(spec, names, 0, importance)
    base = ModelArrays(update.tensors, names, spec.class_tensor_names)
    subset = select_update_classes(spec, update, names[:10])
    units = np.random.default_rng(0).permutation(12)
    arrays = {
        key: array.take(units, array.shape.index(12)) if 12 in array.shape else array
        for key, array in subset.arrays.items()
    }
    merged = merge_updates(
        spec, [update, Update(arrays, 50)], base_model=base, algorithm_version=algorithm_version
    )
    assert merged.aligned
    np.testing.assert_allclose(merged.tensors[WEIGHT], base[WEIGHT], atol=1e-4)


def test_corrupt_class_names_in_one_task_do_not_reach_other_tasks(importance):
    """A worker discards only the result of the task that read the corrupt bytes."""
    updates = [create_named_update(SPEC, CATALOG, seed, importance) for seed in range(3)]
    corrupt_names = create_named_update(SPEC, CATALOG[::-1], 0, importance).arrays[CLASS_NAMES_KEY]
    plan, read_tensor = prepare_merge(SPEC, updates)
    graph = build_task_graph(plan)

    def read_corrupt_tensor(index, key):
        return corrupt_names if (index, key) == (0, CLASS_NAMES_KEY) else read_tensor(index, key)

    run_task_graph(graph, read_corrupt_tensor, 1)
    result = create_merge_result(graph, run_task_graph(graph, read_tensor, 1))
    assert result.model_digest == merge_updates(SPEC, updates).model_digest


def test_model_file_names_its_classes(importance, tmp_path):
    result = merge_updates(SPEC, [create_named_update(SPEC, CATALOG[::-1], 0, importance)])
    path = tmp_path / "model.safetensors"
    assert write_model_file(path, result.tensors) == result.model_digest
    assert read_model(path).class_names == CATALOG
    np.testing.assert_array_equal(read_model(path, CATALOG[4:1:-1])[BIAS], result.tensors[BIAS][4:1:-1])


def test_invalid_class_names_are_refused(importance):
    valid = create_named_update(SPEC, CATALOG, 0, importance)
    shuffled_base = create_base(9).select_classes(CATALOG[::-1])
    for code, text, spec, update, base in (
        ("missing_class_names", "class_names", SPEC, create_random_update(SPEC, 0, importance), None),
        ("unknown_class", "'42'", SPEC, create_named_update(SPEC, (*CATALOG, "42"), 0, importance), None),
        ("no_catalog", "catalog name", SPEC.resize_classifier(9), valid, None),
        ("invalid_class_names", "Row 0", SPEC, valid, shuffled_base),
    ):
        with pytest.raises(InvalidInputError, match=text) as error:
            merge_updates(spec, [update], base_model=base)
        assert error.value.code == code
