"""Before the deadline, only an operator's rejection after the seal excuses a member that a version lacks."""

import pytest

from tests.history.checker import _check_quorum
from tests.history.record import OPERATOR, Event, History

ROUND_NUMBER = 2
CREATION_TIME, REJECTION_TIME, PUBLICATION_TIME = 10, 20, 30


def create_rejection(member="d", start_time=REJECTION_TIME, round_number=ROUND_NUMBER, status=200):
    arguments, error = {"member": member, "round": round_number}, None if status == 200 else "error"
    return Event(OPERATOR, "reject_input", start_time, start_time + 2, arguments, status, error)


def create_final_upload(member="d", code="rejected_by_operator", round_number=ROUND_NUMBER, state="rejected"):
    upload = {"upload_id": member, "member": member, "round": round_number, "state": state}
    upload["reason"] = {"code": code} if state == "rejected" else None
    return Event(member, "get_upload", PUBLICATION_TIME, PUBLICATION_TIME, {"is_final": True}, result=upload)


def create_upload(start_time, member="d", status=200):
    return Event(member, "commit_upload", start_time, start_time + 1, status=status)


def create_status(start_time, state="open", round_number=ROUND_NUMBER):
    return Event(
        "a", "get_status", start_time, start_time + 2, result={"round": round_number, "state": state}
    )


def list_violations(events, input_members="abc", quorum=2):
    """Check a version of ``input_members`` in a federation of the members a to d."""
    inputs = [{"member": member, "digest": member} for member in input_members]
    version = {"manifest": {"version": 2, "round": ROUND_NUMBER, "inputs": inputs}}
    creations = [
        Event(member, "create_update", CREATION_TIME - index, CREATION_TIME - index, {"digest": member})
        for index, member in enumerate("abcd")
    ]
    publication = Event("a", "wait_for_version", CREATION_TIME, PUBLICATION_TIME, result=version)
    settings = {"member_count": 4, "quorum": quorum, "deadline_seconds": 3600}
    return list(_check_quorum(History(settings, [*creations, *events, publication])))


REJECTION, FINAL_UPLOAD = create_rejection(), create_final_upload()
EARLY_REJECTION = create_rejection(start_time=CREATION_TIME - 2.5)
REPEATED_REJECTION_EVENTS = [EARLY_REJECTION, REJECTION, FINAL_UPLOAD]

VALID_EVENTS = {
    "answered": [REJECTION, FINAL_UPLOAD],
    "lost_response": [create_rejection(status=0), FINAL_UPLOAD],
    "unknown_outcome": [create_rejection(status=503), FINAL_UPLOAD],
    "concurrent_open_status": [REJECTION, create_status(REJECTION_TIME + 1), FINAL_UPLOAD],
    "later_sealed_status": [REJECTION, create_status(REJECTION_TIME + 3, "sealed"), FINAL_UPLOAD],
    "next_round_open": [REJECTION, create_status(PUBLICATION_TIME, round_number=3), FINAL_UPLOAD],
    "rejected_before_and_after_the_seal": [*REPEATED_REJECTION_EVENTS, create_upload(CREATION_TIME)],
    "unanswered_second_upload": [*REPEATED_REJECTION_EVENTS, create_upload(CREATION_TIME, status=0)],
    "retry_of_an_unanswered_rejection": [create_rejection(start_time=0, status=0), REJECTION, FINAL_UPLOAD],
    "both_requests_after_the_seal": [REJECTION, create_rejection("d", REJECTION_TIME + 3), FINAL_UPLOAD],
}
INVALID_EVENTS = {
    "repetition_without_an_upload": REPEATED_REJECTION_EVENTS,
    "upload_before_both_rejections": [*REPEATED_REJECTION_EVENTS, create_upload(0)],
    "upload_after_both_rejections": [*REPEATED_REJECTION_EVENTS, create_upload(PUBLICATION_TIME)],
    "refused_second_upload": [*REPEATED_REJECTION_EVENTS, create_upload(CREATION_TIME, status=409)],
    "upload_of_another_member": [*REPEATED_REJECTION_EVENTS, create_upload(CREATION_TIME, "a")],
    "no_rejection": [],
    "no_request": [FINAL_UPLOAD],
    "no_upload": [REJECTION],
    "pending_upload": [REJECTION, create_final_upload(state="pending")],
    "other_reason": [REJECTION, create_final_upload(code="input_lost")],
    "request_for_another_round": [create_rejection(round_number=1), FINAL_UPLOAD],
    "request_for_another_member": [create_rejection("a"), FINAL_UPLOAD],
    "upload_of_another_round": [REJECTION, create_final_upload(round_number=1)],
    "rejection_of_an_included_member": [create_rejection("a"), create_final_upload("a")],
    "input_created_later": [EARLY_REJECTION, FINAL_UPLOAD],
    "later_open_status": [REJECTION, create_status(REJECTION_TIME + 3), FINAL_UPLOAD],
    "refused_request_after_the_seal": [EARLY_REJECTION, create_rejection(status=404), FINAL_UPLOAD],
}


@pytest.mark.parametrize("name", VALID_EVENTS)
def test_rejection_after_the_seal_excuses_its_member(name):
    assert list_violations(VALID_EVENTS[name]) == []


@pytest.mark.parametrize("name", INVALID_EVENTS)
def test_any_other_missing_member_is_a_violation(name):
    assert list_violations(INVALID_EVENTS[name]) == ["Version 2 has 3 inputs; expected at least 4"]


def test_repeated_rejection_excuses_only_one_member():
    violations = list_violations([REJECTION, REJECTION, FINAL_UPLOAD], input_members="ab")
    assert violations == ["Version 2 has 2 inputs; expected at least 3"]


def test_rejections_excuse_no_version_below_the_quorum():
    events = [REJECTION, FINAL_UPLOAD, create_rejection("c"), create_final_upload("c")]
    assert list_violations(events, "ab", quorum=2) == []
    assert list_violations(events, "ab", quorum=3) == ["Version 2 has 2 inputs; expected at least 3"]
