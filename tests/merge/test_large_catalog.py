"""A merge reads only the rows that each input holds, and aligns a large classifier on a sample of them."""

import argparse
from collections import Counter
from dataclasses import dataclass
from functools import partial

import numpy as np
import pytest

from benchmarks.merge import large_catalog
from fedmerge import Update, create_mlp_spec
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge import relays
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.alignment.parameters import AlignmentParameters
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.classifier import plain_mean
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.views import ContextView, apply_view
from tests.support.catalogs import create_class_names, create_named_update, select_update_classes
from tests.support.federations import IMPORTANCE_KINDS

WEIGHT = "layers.1.weight"
CLASSIFIER_TASK = "unaligned/layer/layers.1"
CLASS_COUNT, FEATURE_COUNT, MEMBER_COUNT, STOCKED_COUNT = 20_000, 128, 8, 3000


@pytest.fixture(scope="module")
def prepared_merge(tmp_path_factory):
    """Return the plan and the tensor reader. The classifier has several row blocks."""
    directory = tmp_path_factory.mktemp("large-catalog")
    large_catalog.write_inputs(
        argparse.Namespace(
            directory=directory,
            classes=CLASS_COUNT,
            features=FEATURE_COUNT,
            members=MEMBER_COUNT,
            stocked_fraction=STOCKED_COUNT / CLASS_COUNT,
            missing_fraction=0.25,
            threads=1,
        )
    )
    spec, paths = ModelSpec.load(directory / "spec.json"), sorted(directory.glob("update-*"))
    return prepare_merge(spec, paths, directory / "base.safetensors")


@dataclass(frozen=True)
class RowCountingContext(ContextView):
    task_key: str
    row_counts: Counter
    read_sizes: set

    def read_tensor(self, input_index, key, rows=None):
        array = self.context.read_tensor(input_index, key, rows)
        if input_index >= 0 and key == f"weight/{WEIGHT}":
            self.row_counts[self.task_key] += len(array)
            self.read_sizes.add((self.task_key, input_index, len(array)))
        return array


def run_merge(plan, read_tensor, thread_count=1, read_sizes=None):
    """Return the result, and the number of the inputs' stored classifier rows that each task read.

    ``read_sizes`` gets the task, the input and the number of rows of each read.
    """
    graph, row_counts = build_task_graph(plan), Counter()
    create_view = partial(
        RowCountingContext, row_counts=row_counts, read_sizes=set() if read_sizes is None else read_sizes
    )
    for key, task in graph.tasks.items():
        graph = apply_view(graph, [task], partial(create_view, task_key=key))
    return create_merge_result(graph, run_task_graph(graph, read_tensor, thread_count)), row_counts


def test_the_thread_count_and_the_relays_change_no_bit(prepared_merge, monkeypatch):
    expected, _ = run_merge(*prepared_merge)
    monkeypatch.setattr(relays, "BLOCK_BYTES", 0)
    result, _ = run_merge(*prepared_merge, thread_count=3)
    assert result.refitted_classifier is not None
    np.testing.assert_equal(result.files, expected.files)
    assert result.manifest_fields == expected.manifest_fields


def test_tasks_read_only_held_rows_and_the_discriminant_reads_none(prepared_merge, monkeypatch):
    monkeypatch.setattr(relays, "BLOCK_BYTES", 0)
    _, row_counts = run_merge(*prepared_merge)
    held_count = MEMBER_COUNT * STOCKED_COUNT
    assert row_counts[CLASSIFIER_TASK] == row_counts[f"{CLASSIFIER_TASK}/importance"] == 0
    for prefix, pass_count in (
        (f"{CLASSIFIER_TASK}/rows-", 1),
        (f"{CLASSIFIER_TASK}/mean-", 2),
        ("outliers/", 1),
    ):
        row_count = sum(count for key, count in row_counts.items() if key.startswith(prefix))
        assert held_count <= row_count < (pass_count + 0.1) * held_count, prefix


def test_the_mean_over_held_rows_equals_the_mean_over_all_rows(prepared_merge, monkeypatch):
    average_held_rows, mean_pairs = plain_mean._average_held_rows, []

    def compare_means(inputs, name, classes):
        layer, rows = inputs.plan.spec.layers[-1], slice(classes[0], classes[-1] + 1)
        expected = plain_mean._average_tensor(inputs, layer, name, rows)["rows"]
        mean_pairs.append((average_held_rows(inputs, name, classes), expected))
        return expected

    monkeypatch.setattr(plain_mean, "_average_held_rows", compare_means)
    run_merge(*prepared_merge)
    mean, expected = map(np.concatenate, zip(*mean_pairs, strict=True))
    assert len(mean) == CLASS_COUNT
    np.testing.assert_allclose(mean, expected, rtol=0, atol=2**-22 * np.abs(expected).max())


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_permuted_units_are_aligned_on_a_sample_of_the_classes(importance):
    """The hidden layer's rows are equal, so only the classifier identifies the units."""
    names, unit_count = create_class_names(AlignmentParameters.max_class_count + 1), 12
    spec = create_mlp_spec((6, unit_count, len(names)), class_names=names)
    update = create_named_update(spec, names, 0, importance)
    hidden = {
        key: np.ones_like(update.arrays[key]) for key in ("weight/layers.0.weight", "weight/layers.0.bias")
    }
    update = Update(update.arrays | hidden, 100)
    base = ModelArrays(update.tensors, names, spec.class_tensor_names)
    units = np.random.default_rng(0).permutation(unit_count)
    arrays = {
        key: array.take(units, array.shape.index(unit_count)) if unit_count in array.shape else array
        for key, array in select_update_classes(spec, update, names[2000:0:-1]).arrays.items()
    }
    updates = [update, Update(arrays, 50)]
    read_sizes = set()
    result, _ = run_merge(*prepare_merge(spec, updates, base), read_sizes=read_sizes)
    assert result.aligned
    np.testing.assert_allclose(result.tensors[WEIGHT], base[WEIGHT], atol=1e-4)
    sampled_counts = {(0, len(names[::4])), (1, len(names[2000:0:-4]))}  # Of the rows that each input holds.
    assert {(index, count) for key, index, count in read_sizes if key.startswith("align/")} == sampled_counts
