"""A short scenario keeps every promise, and the checker notices when one is broken."""

import copy
from dataclasses import replace

import pytest

from tests.scenario.checker import check_scenario
from tests.scenario.plan import draw_plan
from tests.scenario.runner import run_scenario, start_environment

pytestmark = pytest.mark.timeout(1200)  # Each wait within a scenario has its own timeout.

# Adapters, FSDP2, a power loss of all nodes and a month's actions. The fifth round is in the second week.
SHORT_PLAN = replace(draw_plan(seed=1276, round_count=5, action_rate=3.2), hidden_width=32, keep_inputs="all")
# An ArcFace head, 8-bit changes, a reference file, zones, and retention with an archive, from which the
# cluster is restored after the second round.
FEATURE_PLAN = draw_plan(seed=36718, round_count=3)
# The promise that each bug breaks, and a part of the checker's message.
PLANTED_BUGS = {
    "equal_shares": ("reproducibility", "has the model_digest"),
    "no_weekly_limit": ("weekly_limit", "5 rounds were published"),
    "skipped_erasure": ("deletion", "is still on a disk"),
}


def change_last_answer(operation, **changes):
    return lambda history: history.list_answers(operation)[-1].result.update(changes)


def fail_last_call(operation, error_code):
    return lambda history: setattr(history.list_answers(operation)[-1], "error", error_code)


def reject_last_upload(error_code):
    def falsify(history):
        upload = [e.result for e in history.list_answers("get_upload") if e.result["version"] == 1][-1]
        upload.update(state="rejected", reason={"code": error_code})

    return falsify


FALSIFICATIONS = [
    ("durability", reject_last_upload("input_lost")),
    ("durability", reject_last_upload("round_cancelled")),
    ("reproducibility", change_last_answer("merge_offline", mean_step_digest="0" * 64)),
    ("replays", fail_last_call("replay_on_cluster", "inputs_erased")),
    ("monotonic_versions", change_last_answer("get_status", latest_version=1)),
    ("quorum", lambda history: history.settings.update(quorum=20)),
    ("missing_members", change_last_answer("create_federation", members=["chain-99"])),
    (
        "catalog",
        lambda history: history.list_answers("operator.add_classes")[0].arguments.update(
            class_names=["absent"]
        ),
    ),
    ("deployment", change_last_answer("load_version", weight_digest="0" * 64)),
    (
        "resumption",
        lambda history: history.list_answers("start_round")[-1].arguments.update(
            resumes=True, base_version=0
        ),
    ),
    ("deployment", change_last_answer("load_version", status="withdrawn")),
    ("evidence", change_last_answer("verify_evidence", violations=[{"code": "version_forked"}])),
    ("deletion", lambda history: history.list_answers("list_remaining_objects")[0].result.append("0" * 32)),
    ("availability", fail_last_call("finish_round", "cluster_unreachable")),
    ("availability", fail_last_call("finish_round", "base_version_too_old")),
]


def rename_all_events(operation, new_operation):
    def falsify(history):
        for event in history.list_answers(operation):
            event.operation = new_operation

    return falsify


def invert_last_accuracies(history):
    scores = history.list_answers("evaluate_version")[-1].result
    scores["accuracies"] = {name: 1 - accuracy for name, accuracy in scores["accuracies"].items()}


FEATURE_FALSIFICATIONS = [
    ("quantization", rename_all_events("fetch_model_change", "discard_model_change")),
    ("quantization", rename_all_events("fetch_model_change", "unknown")),
    ("reference_inputs", rename_all_events("write_reference_inputs", "unknown")),
    ("merge_accuracy", invert_last_accuracies),
    ("retention", fail_last_call("download_model", "version_removed")),
    ("replays", fail_last_call("replay_on_cluster", "inputs_pruned")),
]


def run_local_scenario(plan, directory):
    with start_environment(plan, directory) as environment:
        return run_scenario(plan, environment, directory)


@pytest.mark.parametrize(
    ("plan", "falsifications"),
    [(SHORT_PLAN, FALSIFICATIONS), (FEATURE_PLAN, FEATURE_FALSIFICATIONS)],
    ids=["actions", "features"],
)
def test_short_scenario_keeps_every_promise_and_each_falsified_copy_breaks_one(
    plan, falsifications, tmp_path
):
    history = run_local_scenario(plan, tmp_path)
    assert check_scenario(history) == []
    for index, (promise, falsify) in enumerate(falsifications):
        falsify(falsified := copy.deepcopy(history))
        assert promise in {violation.promise for violation in check_scenario(falsified)}, (index, promise)


def test_checker_catches_each_planted_bug_in_a_federation_with_a_loss_function(tmp_path):
    (control_directory := tmp_path / "cluster" / "control").mkdir(parents=True)
    (control_directory / "bug").write_text(" ".join(PLANTED_BUGS))
    plan = replace(SHORT_PLAN, has_node_faults=False, task_kind="arcface")
    violations = check_scenario(run_local_scenario(plan, tmp_path))
    for bug, (promise, text) in PLANTED_BUGS.items():
        assert any(item.promise == promise and text in item.message for item in violations), (bug, violations)
