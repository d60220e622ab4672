"""The synthetic features of ``benchmarks.round --reference`` select the passes of the merged backbone."""

from dataclasses import replace

import pytest
import torch
from torch import nn

from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import prepare_merge
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.torch import derive_spec


@pytest.mark.parametrize(
    ("decision", "expected_passes"),
    [
        ("reliable", {"unaligned"}),
        ("unreliable", {"unaligned", "trial"}),
        ("negative", {"checked", "trial"}),
    ],
)
def test_reference_features_select_the_passes(decision, expected_passes):
    layers = nn.Conv2d(3, 32, 9), nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.LayerNorm(32), nn.Linear(32, 40)
    spec = derive_spec(nn.Sequential(*layers), torch.zeros(2, 3, 44, 44))
    workload = Workload(spec, "kronecker", "shared", None, 0, reference_decision=decision)
    updates = [workload.create_update(profile, 1) for profile in create_profiles(4, "burst", 0, 0, 0)]
    plan, read_tensor = prepare_merge(spec, updates, workload.create_initial_model())
    graph = build_task_graph(plan)
    keys = [key for key in graph.tasks if key.startswith("reference/features/")]
    results = run_task_graph(replace(graph, change_keys=tuple(keys)), read_tensor, 2)
    assert {key.split("/")[2] for key in keys if results[key]} == expected_passes
