"""The tasks of a large classifier read either the inputs' weights or their other tensors."""

from collections import defaultdict
from dataclasses import dataclass
from functools import partial

import numpy as np
import pytest

from fedmerge import Update
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.merge import relays
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.classifier import layer, trained_rows
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.views import ContextView, apply_view
from tests.merge.classifier.support import GaussianFederation
from tests.support.catalogs import create_class_names


@dataclass(frozen=True)
class RecordingContext(ContextView):
    keys: set

    def read_tensor(self, input_index, key, rows=None):
        if input_index >= 0:
            self.keys.add(key)
        return self.context.read_tensor(input_index, key, rows)


def prepare_classifier_merge(has_names, is_frozen, retired_count=0):
    federation = GaussianFederation(class_count=600)
    federation.run_round()  # The trained rows count only if the base separates the classes.
    spec, base, arrays = federation.spec, federation.base, {}
    if is_frozen:
        arrays["weight/weight"] = base["weight"]
    if has_names:
        names = tuple(create_class_names(federation.class_count))
        spec = ModelSpec.model_validate(spec.model_dump() | {"class_names": names})
        spec = spec.replace_retired_classes(names[:retired_count])
        reversed_base = {name: array[::-1] for name, array in base.items()}
        base = ModelArrays(reversed_base, names, spec.class_tensor_names, spec.retired_class_names)
        arrays[CLASS_NAMES_KEY] = encode_row_names(names[::-1])
    updates = [Update(item.arrays | arrays, item.sample_count, 1) for item in federation.create_updates()]
    return prepare_merge(spec, updates, base)


def record_merge(plan, read_tensor):
    """Return the published files, and the keys of the inputs' tensors that each task read."""
    graph, read_keys = build_task_graph(plan), defaultdict(set)
    for key, task in graph.tasks.items():
        graph = apply_view(graph, [task], partial(RecordingContext, keys=read_keys[key]))
    return create_merge_result(graph, run_task_graph(graph, read_tensor, 2)).files, read_keys


def test_row_tasks_sum_the_changes_of_the_members_that_stock_each_class(monkeypatch):
    federation, changes = GaussianFederation(), []

    def record_change(inputs, weight):
        trained_rows.add_trained_changes(inputs, weight)
        changes.append(weight - federation.base["weight"])

    monkeypatch.setattr(layer, "add_trained_changes", record_change)
    updates, expected = federation.create_updates(), np.zeros_like(federation.base["weight"])
    federation.merge_updates(updates)
    for update in updates:
        classes = update.arrays["class_statistics/classes"]
        expected[classes] += (update.tensors["weight"] - federation.base["weight"])[classes] / len(updates)
    np.testing.assert_allclose(changes, [expected], rtol=2**-8, atol=1e-7)


def test_the_number_of_row_tasks_changes_no_bit(monkeypatch):
    plan, read_tensor = prepare_classifier_merge(has_names=True, is_frozen=False)
    expected_files, _ = record_merge(plan, read_tensor)
    monkeypatch.setattr(trained_rows, "_PART_SIZE_MULTIPLE", 0)
    files, read_keys = record_merge(plan, read_tensor)
    assert sum("/rows-" in key for key in read_keys) == 3
    np.testing.assert_equal(files, expected_files)


@pytest.mark.parametrize("has_names", [False, True])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_relays_separate_the_reads_and_change_no_bit(monkeypatch, has_names, is_frozen):
    plan, read_tensor = prepare_classifier_merge(has_names, is_frozen)
    expected_files, _ = record_merge(plan, read_tensor)
    monkeypatch.setattr(relays, "BLOCK_BYTES", 0)
    files, read_keys = record_merge(plan, read_tensor)
    np.testing.assert_equal(files, expected_files)
    mixed_tasks = [key for key, keys in read_keys.items() if keys > {"weight/weight"}]
    suffixes = ["/importance", "/bias", ""] if is_frozen else []
    assert mixed_tasks == [f"unaligned/layer/layer{suffix}" for suffix in suffixes]


def test_retired_first_rows_make_no_task_read_both_the_weights_and_the_statistics(monkeypatch):
    plan, read_tensor = prepare_classifier_merge(has_names=True, is_frozen=False, retired_count=100)
    monkeypatch.setattr(relays, "BLOCK_BYTES", 0)
    _, read_keys = record_merge(plan, read_tensor)
    assert [key for key, keys in read_keys.items() if keys > {"weight/weight"}] == []
