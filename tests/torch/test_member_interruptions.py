"""An unattended member ends at each step of a round, the operator acts, and the member starts again."""

import pytest

import fedmerge
from fedmerge.member.lifecycle import TrainingLifecycle
from fedmerge.member.state import MemberState
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import CLASS_NAMES
from tests.torch.test_member import Alliance, create_batches, train_model
from tests.torch.test_member_lifecycle import crash_in

# By name: the method in which the process ends, and whether the cluster has accepted the update by then.
CRASH_POINTS = {
    "before_save": (MemberState, "save_update", False),
    "before_upload": (TrainingLifecycle, "fetch_newer_base", False),
    "before_receipt": (MemberState, "record_receipt", True),
}
ACTIONS = {
    "cancel": lambda operator: operator.cancel_round(round_number=2),
    "rollback": lambda operator: operator.roll_back(0, round_number=2),
    "catalog": lambda operator: operator.add_classes(["tea"]),
    "configuration": lambda operator: operator.change_training_config({"rate": 0.2}),
}


def run_process(alliance, training_ids, timeout=DEFAULT_TIMEOUT_SECONDS):
    member, model = alliance.create_member(0, class_names=CLASS_NAMES)
    for _ in member.iterate_rounds(timeout, round_count=1):
        training_ids.append(member.training_id)
        train_model(member, model, create_batches(0))


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("crash_point", CRASH_POINTS)
def test_training_is_merged_once_unless_the_operator_has_ended_it(
    create_federation, tmp_path, monkeypatch, crash_point, action
):
    alliance, training_ids = Alliance(create_federation, tmp_path, CLASS_NAMES, quorum=3), []
    alliance.run_round(class_names=CLASS_NAMES)
    owner, method_name, was_accepted = CRASH_POINTS[crash_point]
    with crash_in(monkeypatch, owner, method_name):
        run_process(alliance, training_ids)
    ACTIONS[action](alliance.operator)

    is_ended = action == "rollback" or (action == "cancel" and was_accepted)
    if is_ended or crash_point == "before_save":
        run_process(alliance, training_ids)
        assert (training_ids[1] != training_ids[0]) == is_ended
    else:  # It trains nothing, and waits for the version with its saved update.
        with pytest.raises(fedmerge.UnavailableError, match="the publication"):
            run_process(alliance, training_ids, timeout=0.1)
        assert len(training_ids) == 1
    receipt = [alliance.upload(index, class_names=CLASS_NAMES) for index in (1, 2, 3)][-1]
    version = alliance.clients[3].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    assert len(version.manifest.inputs) == 4
    assert alliance.create_member(0, class_names=CLASS_NAMES)[0].start_round() == version
    assert alliance.operator.get_status().accepted_members == ()
