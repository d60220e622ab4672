"""The tasks of a backbone with int16 matrices give the features of its float32 pass."""

import math
from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn

from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.formats import reference
from fedmerge.merge import algorithm_5
from fedmerge.merge.api import prepare_merge
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.reference import passes
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.reference.regression import fit_regression
from fedmerge.merge.rules import MergeRules
from fedmerge.torch import derive_spec


def run_reference_tasks(decision, start, min_packed_cost, thread_count=2):
    """Return the tasks whose keys start with ``reference/``, and their nonempty results."""
    block = nn.TransformerEncoderLayer(256, 2, 256, activation="gelu", batch_first=True)
    model = nn.Sequential(block, nn.Flatten(), nn.Linear(512, 16), nn.LayerNorm(16), nn.Linear(16, 40))
    spec = derive_spec(model, torch.zeros(2, 2, 256))
    workload = Workload(spec, "kronecker", start, None, 0, reference_decision=decision)
    updates = [workload.create_update(profile, 1) for profile in create_profiles(2, "burst", 0, 0, 0)]
    plan, read_tensor = prepare_merge(spec, updates, workload.create_initial_model())
    rules = MergeRules(reference_parameters=ReferenceParameters(min_packed_cost=min_packed_cost))
    graph = algorithm_5.build_graph(plan, rules)
    tasks = {key: task for key, task in graph.tasks.items() if key.startswith("reference/")}
    results = run_task_graph(replace(graph, change_keys=tuple(tasks)), read_tensor, thread_count)
    return tasks, {key: results[key] for key in tasks if results[key]}


def join_features(results):
    parts = [result for key, result in results.items() if key.startswith("reference/features/")]
    names = {name for part in parts for name in part}
    return {name: np.concatenate([part[name] for part in parts if name in part]) for name in names}


@pytest.fixture(autouse=True)
def make_backbone_large(monkeypatch):
    monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    monkeypatch.setattr(passes, "_PACKED_TASK_SECONDS", 1e-6)


@pytest.mark.parametrize(
    ("decision", "start", "expected_names"),
    [
        ("unreliable", "shared", {"unaligned", "trial/0"}),
        ("negative", "shared", {"checked/unaligned", "trial/0"}),
        (None, "independent", {"0", "1", "unaligned"}),
    ],
)
def test_packed_features_are_more_precise_than_uploaded_ones(decision, start, expected_names):
    exact, packed = (join_features(run_reference_tasks(decision, start, cost)[1]) for cost in (math.inf, 0))
    assert exact.keys() == packed.keys() >= expected_names
    for name, features in exact.items():
        error, deviation = packed[name] - features, features - features.mean(axis=0)
        assert 0 < np.linalg.norm(error) < 2**-10 * np.linalg.norm(deviation)


def test_pass_fetches_half_of_the_bytes_and_reads_no_input():
    tasks, results = run_reference_tasks("negative", "shared", 0)
    float_bytes = 4 * 256 * 6 * 256
    for key in ("reference/features/trial/0/0", "reference/features/checked/unaligned/0"):
        keys = [item for item in tasks[key].dependencies if item.startswith("reference/weights/")]
        assert not tasks[key].reads
        assert all(item.startswith("reference/") for item in tasks[key].dependencies)
        assert (
            0.5 < sum(array.nbytes for item in keys for array in results[item].values()) / float_bytes < 0.55
        )


def test_thread_count_changes_no_result():
    expected, actual = (run_reference_tasks("unreliable", "shared", 0, count)[1] for count in (1, 3))
    np.testing.assert_equal(actual, expected)


def test_errors_of_a_measured_candidate_come_from_its_first_features():
    _, results = run_reference_tasks("unreliable", "shared", 0)
    moves, step = results["reference/moves"], np.float32(results["reference/step"]["step"])
    expected = join_features(results)["unaligned"][:256] - moves["base"] - step * moves["unaligned"]
    np.testing.assert_array_equal(results["reference/errors/unaligned"]["errors"], expected)
    assert not any(key.startswith("reference/features/checked/") for key in results)


def test_first_trial_reads_no_input_after_its_pass():
    """The statistics are pooled and the changes averaged while the moves and the pass are computed."""
    tasks, results = run_reference_tasks("negative", "shared", 0)
    assert not tasks["reference/trial/0"].reads
    early_keys = ["reference/classes", *(key for key in tasks if key.startswith("reference/change/"))]
    for key in early_keys:
        assert key in results
        assert [item for item in tasks[key].dependencies if item in tasks] == ["reference/rejection"]


def test_regression_uses_a_factor_that_waits_for_no_pass_and_changes_no_bit(monkeypatch):
    tasks, results = run_reference_tasks("reliable", "shared", 0)
    assert tasks["reference/factor/0"].dependencies == ("reference/decision",)
    assert "reference/factor/0" in tasks["reference/regressions/unaligned/0"].dependencies
    monkeypatch.setattr(
        "fedmerge.merge.reference.tasks.fit_regression", lambda *arguments: fit_regression(*arguments[:3])
    )
    np.testing.assert_equal(run_reference_tasks("reliable", "shared", 0)[1], results)
