"""The checker can fail: it catches bugs in real nodes, and a falsified answer for every promise."""

import copy

import pytest

from tests.history.audit import audit_federation
from tests.history.checker import check_history, list_receipts
from tests.history.faults import FAULTS
from tests.history.trials import run_local_trial
from tests.history.workload import LONG_DEADLINE_SECONDS

# The promise that each bug breaks, and a part of the checker's message.
PLANTED_BUGS = {
    "double_count": ("counted_once", "different receipts"),
    "stale_read": ("monotonic_versions", "get_latest_version"),
    "below_quorum": ("quorum", "expected at least 4"),
    "early_receipt": ("durability", "After a power loss"),  # Last, because it can destroy data.
}


@pytest.mark.timeout(1200)
def test_checker_catches_each_planted_bug(campaign, injector):
    for bug, (promise, text) in PLANTED_BUGS.items():
        (injector.cluster.control_directory / "bug").write_text(bug)
        deadline_seconds = 1.5 if bug == "below_quorum" else LONG_DEADLINE_SECONDS
        injector.loads = [load] = [campaign.create_load(bug, seed=2, deadline_seconds=deadline_seconds)]
        load.run_rounds()
        audit_federation(injector.cluster.operator_config_path, load.history)
        if bug == "early_receipt":
            with FAULTS["power_loss_all"](injector):
                injector.cluster.wait_until_ready()
        violations = check_history(load.history)
        assert any(v.promise == promise and text in v.message for v in violations), (bug, violations)


def test_trial_exposes_a_coordinator_that_publishes_after_its_round_was_reopened(campaign, injector):
    (injector.cluster.control_directory / "bug").write_text("unguarded_publication")
    run_local_trial(campaign, injector, "pause_and_reopen")
    assert "reproducibility" in {violation.promise for violation in campaign.check_histories()}


def find_answer(history, operation, **arguments):
    return next(
        e for e in reversed(history.list_answers(operation)) if arguments.items() <= e.arguments.items()
    )


def change_manifests(history, **changes):
    for event in history.list_answers("get_version", "sdk_latest_version", "wait_for_version"):
        if event.result:
            event.result["manifest"].update(changes)
    history.events = [event for event in history.events if event.operation != "get_latest_version"]


def leak_sample_count(history):
    created = find_answer(history, "create_update")
    status = next(e for e in history.list_answers("get_status") if e.actor not in (created.actor, "operator"))
    status.result["samples"] = created.arguments["sample_count"]


def leak_discount(history):
    status = next(e for e in history.list_answers("get_status") if e.actor != "operator")
    status.result["discounts"] = [{"member": "member-99"}]


def refuse_declared_base(history):
    digests = {
        e.arguments["digest"] for e in history.list_answers("create_update") if e.arguments["base_version"]
    }
    upload = next(e for e in history.list_answers("sdk_upload") if e.arguments["digest"] in digests)
    upload.error = "base_version_too_old"


def accept_probe(history, probe):
    next(event for event in history.events if event.arguments.get("probe") == probe).status = 200


def forget_upload(history):
    upload_id = list_receipts(history)[0][1]["upload_id"]
    history.events.remove(find_answer(history, "get_upload", upload_id=upload_id, is_final=True))


FALSIFICATIONS = [
    ("durability", forget_upload),
    ("reproducibility", lambda h: find_answer(h, "merge_offline").result.update(model_digest="0" * 64)),
    ("reproducibility", lambda h: find_answer(h, "read_inputs").result.pop()),
    ("reproducibility", lambda h: setattr(find_answer(h, "download_model"), "result", "0" * 64)),
    ("reproducibility", lambda h: find_answer(h, "merge_offline").result.update(mean_step_digest="0" * 64)),
    ("reproducibility", lambda h: setattr(find_answer(h, "download_mean_step"), "result", "0" * 64)),
    ("reproducibility", lambda h: change_manifests(h, parent_digest="0" * 64)),
    ("monotonic_versions", lambda h: find_answer(h, "get_status", is_final=True).result.update(round=1)),
    ("objective", lambda h: change_manifests(h, objective=1e30)),
    ("missing_members", lambda h: change_manifests(h, missing_members=["member-99"])),
    ("single_use", lambda h: change_manifests(h, carried_inputs=[{"member": "member-00", "digest": ""}] * 2)),
    ("privacy", leak_sample_count),
    ("privacy", leak_discount),
    ("privacy", lambda h: accept_probe(h, "privacy")),
    ("privacy", lambda h: accept_probe(h, "revoked_token")),
    ("weekly_limit", lambda h: h.settings.update(round_count=2)),
    ("availability", lambda h: setattr(find_answer(h, "sdk_upload"), "error", "cluster_unreachable")),
    ("availability", lambda h: setattr(find_answer(h, "download_model"), "status", 429)),
    ("availability", refuse_declared_base),
]


def test_checker_accepts_a_correct_history_and_refuses_each_falsified_copy(campaign):
    load = campaign.create_load("correct", seed=2)
    load.run_rounds()
    assert campaign.check_histories() == []
    for index, (promise, falsify) in enumerate(FALSIFICATIONS):
        falsify(history := copy.deepcopy(load.history))
        assert promise in {violation.promise for violation in check_history(history)}, (index, promise)
