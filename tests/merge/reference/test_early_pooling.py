"""The classifier pools the inputs' class means while the merged backbone runs."""

import pytest
import torch
from torch import nn

from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.formats import reference
from fedmerge.merge import algorithm_5
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.merge.released.algorithm_4.rules import Algorithm4Rules
from fedmerge.merge.rules import MergeRules
from fedmerge.torch import derive_spec

WHITENED_KEY = "unaligned/layer/2/whitened"


@pytest.mark.parametrize("decision", ["reliable", "negative"])
def test_early_pooling_waits_for_no_pass_and_changes_no_bit(decision, monkeypatch):
    monkeypatch.setattr(reference, "_MAX_SMALL_BACKBONE_COST", 0)
    class_count = 2 * ClassifierParameters().large_sample_size
    spec = derive_spec(
        nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, class_count)), torch.zeros(2, 8)
    )
    workload = Workload(spec, "kronecker", "shared", None, 0, reference_decision=decision)
    updates = [workload.create_update(profile, 1) for profile in create_profiles(2, "burst", 0, 0, 0)]
    plan, read_tensor = prepare_merge(spec, updates, workload.create_initial_model())
    late_rules = MergeRules(classifier_parameters=ClassifierParameters(pools_during_reference_pass=False))
    early, late, released = (
        algorithm_5.build_graph(plan, rules) for rules in (MergeRules(), late_rules, Algorithm4Rules())
    )
    assert [key for key in early.tasks[WHITENED_KEY].dependencies if "reference/" in key] == [
        "reference/step"
    ]
    assert WHITENED_KEY not in late.tasks.keys() | released.tasks.keys()
    actual, expected = (create_merge_result(g, run_task_graph(g, read_tensor, 2)) for g in (early, late))
    assert (actual.model_digest, actual.objective) == (expected.model_digest, expected.objective)
