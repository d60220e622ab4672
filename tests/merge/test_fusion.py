"""Fusion and packing reduce the task count of a model with many tiny layers, and change no bit."""

import numpy as np
import pytest

from fedmerge import create_mlp_spec, merge_updates
from fedmerge.merge import fusion
from fedmerge.merge.alignment import schedule
from tests.merge.alignment_support import create_general_spec, create_model, create_update

SPECS = {"deep": create_mlp_spec([5] * 70 + [130, 130, 4]), "general": create_general_spec()}


def compute_merge_summary(spec, importance, algorithm_version, is_shared_start):
    """Return the merge's result and its task count."""
    generator, task_counts = np.random.default_rng(0), []
    base_model = create_model(spec, generator)
    updates = [
        create_update(
            spec,
            base_model if is_shared_start else create_model(spec, generator),
            importance,
            count,
            generator,
        )
        for count in (50, 7, 30)
    ]
    result = merge_updates(
        spec,
        updates,
        base_model=base_model,
        algorithm_version=algorithm_version,
        thread_count=2,
        on_progress=lambda done, total: task_counts.append(total),
    )
    mean_step = {name: array.tobytes() for name, array in (result.mean_step or {}).items()}
    return (result.model_digest, result.objective, result.input_reports, mean_step), task_counts[-1]


@pytest.mark.parametrize("is_shared_start", [False, True])
@pytest.mark.parametrize(
    ("algorithm_version", "importance"),
    [(4, "kronecker"), (4, "diagonal"), (5, "kronecker"), (5, "diagonal")],
)
@pytest.mark.parametrize("spec_name", SPECS)
def test_fusion_does_not_change_the_result(
    monkeypatch, spec_name, algorithm_version, importance, is_shared_start
):
    arguments = (SPECS[spec_name], importance, algorithm_version, is_shared_start)
    monkeypatch.setattr(schedule, "_TASK_SECONDS", 1e-3)  # A small model would be packed as a whole.
    monkeypatch.setattr(fusion, "MIN_TINY_TASK_COUNT", 0)
    fused, fused_task_count = compute_merge_summary(*arguments)
    monkeypatch.setattr(fusion, "MIN_TINY_TASK_COUNT", 10**9)
    monkeypatch.setattr(schedule, "MAX_BATCH_SIZE", 1)
    expected, task_count = compute_merge_summary(*arguments)
    assert fused == expected
    assert fused_task_count < task_count / 2


def test_a_model_with_large_layers_is_not_fused(monkeypatch):
    arguments = (SPECS["deep"], "diagonal", 4, True)
    monkeypatch.setattr(fusion, "MIN_TINY_TASK_COUNT", 10**9)
    _, task_count = compute_merge_summary(*arguments)
    monkeypatch.setattr(fusion, "MIN_TINY_TASK_COUNT", 0)
    monkeypatch.setattr(fusion, "MAX_LARGE_ELEMENT_COUNT", 130 * 130 - 1)
    assert compute_merge_summary(*arguments)[1] == task_count
