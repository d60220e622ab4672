"""A shared start needs no matching, also if inputs lack classes or a group has many layers."""

from dataclasses import replace

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.alignment import schedule, separation
from fedmerge.merge.alignment.tasks import MOVABLE_KEY
from fedmerge.merge.api import prepare_merge
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.permutation import permute_tensor
from tests.merge.alignment_support import create_general_spec, create_model, create_update, run_alignment
from tests.support.catalogs import create_class_names, select_update_classes


def create_updates(spec, base, group, is_swapped):
    """With ``is_swapped``, the last update has exchanged the first two units of ``group``."""
    order = np.arange(spec.group_sizes[group])
    order[:2] = order[:2][:: -1 if is_swapped else 1]
    last = {tensor.name: permute_tensor(base[tensor.name], tensor, {group: order}) for tensor in spec.tensors}
    generator = np.random.default_rng(1)
    models = enumerate([base, base, last])
    return [
        create_update(spec, model, "diagonal", 9 - index, generator, 0.2) for index, model in models
    ], order


@pytest.mark.parametrize("is_swapped", [False, True])
def test_an_input_with_few_classes_is_matched_only_if_its_units_moved(is_swapped):
    """The classifier has nearly all features of the group, and each input lacks nine tenths of its rows."""
    names = create_class_names(600)
    spec = create_mlp_spec((2, 24, len(names)), class_names=names)
    base, group = create_model(spec, np.random.default_rng(0)), spec.groups[0].name
    updates, order = create_updates(spec, base, group, is_swapped)
    named = (
        Update(item.arrays | {CLASS_NAMES_KEY: encode_row_names(names)}, item.sample_count)
        for item in updates
    )
    updates = [select_update_classes(spec, item, names[index::10]) for index, item in enumerate(named)]
    plan, read_tensor = prepare_merge(spec, updates, ModelArrays(base, names, spec.class_tensor_names))
    graph, final_key = build_task_graph(plan), f"align/final/{group}"
    results = run_task_graph(replace(graph, refit_keys=(MOVABLE_KEY, final_key)), read_tensor, 1)
    expected = {f"movable/{group}": [False, False, True]} if is_swapped else {}
    assert {key: array.tolist() for key, array in results[MOVABLE_KEY].items()} == expected
    np.testing.assert_array_equal(results[final_key][group], [sorted(order), sorted(order), order])


@pytest.mark.parametrize("is_swapped", [False, True])
def test_separations_by_layer_pin_only_units_that_stayed(monkeypatch, is_swapped):
    monkeypatch.setattr(schedule, "_TASK_SECONDS", 1e-4)
    monkeypatch.setattr(separation, "MAX_JOINT_LAYER_COUNT", 1)
    spec = create_general_spec()
    base = create_model(spec, np.random.default_rng(0))
    updates, order = create_updates(spec, base, "stream", is_swapped)
    permutations, keys = run_alignment(spec, updates, base)
    assert sum(key.startswith("align/separations/stream/") for key in keys) > 1
    assert ("align/movable/stream" in keys) == is_swapped
    np.testing.assert_array_equal(permutations["stream"], [sorted(order), sorted(order), order])
