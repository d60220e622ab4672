"""The count of the rounds that accept uploads, in histories with a restore."""

import pytest

from tests.history.record import OPERATOR, Event, History
from tests.scenario.checker import check_accepting_rounds
from tests.scenario.recording import mark_lost_events


def create_history(rounds_before_backup, lost_rounds, rounds_after_restore):
    """Record one accepted upload per round number, one hour apart, and read each surviving receipt again."""
    history, surviving_receipts = History({"max_rounds_per_week": 4}), []

    def add_event(operation, result=None, **arguments):
        time = len(history.events)
        history.events.append(Event(OPERATOR, operation, time, time, arguments, result=result))

    def add_upload(round_number):
        receipt = {"upload_id": f"upload-{len(history.events)}", "round": round_number}
        add_event("read_clock", len(history.list_answers("commit_upload")) * 3600)
        add_event("start_upload", {"upload_id": receipt["upload_id"], "receipt": None})
        add_event("commit_upload", receipt)
        add_event("read_clock", len(history.list_answers("commit_upload")) * 3600)
        return receipt

    surviving_receipts += map(add_upload, rounds_before_backup)
    backup_time = len(history.events) - 0.5
    for round_number in lost_rounds:
        add_upload(round_number)
    add_event("restore_backup", backup_time=backup_time)
    surviving_receipts += map(add_upload, rounds_after_restore)
    for receipt in surviving_receipts:
        add_event("get_upload", {"receipt": receipt})
    mark_lost_events(history)
    return history


def test_round_with_uploads_before_and_after_the_backup_counts_once():
    assert list(check_accepting_rounds(create_history([1, 2, 3], [3], [4]))) == []


@pytest.mark.parametrize(
    "round_numbers",
    [
        pytest.param(([1, 2, 3], [3], [4, 5]), id="new_round"),
        pytest.param(([1, 2, 3], [4], [5]), id="lost_round"),
        pytest.param(([1, 2, 3], [3, 4], [4]), id="recurring_number"),
        pytest.param(([1, 2, 3, 4], [4], [4]), id="round_continued_after_the_restore"),
    ],
)
def test_fifth_round_is_a_violation(round_numbers):
    violations = list(check_accepting_rounds(create_history(*round_numbers)))
    assert violations == ["5 rounds accepted uploads within 7 days"]
