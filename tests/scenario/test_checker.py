"""The count of the rounds that accept uploads."""

import pytest

from tests.history.record import OPERATOR, Event, History
from tests.scenario.checker import check_accepting_rounds


def create_history(round_numbers):
    """Record one accepted upload per round number, one hour apart, and read each receipt again."""
    history = History({"max_rounds_per_week": 4})

    def add_event(operation, result):
        time = len(history.events)
        history.events.append(Event(OPERATOR, operation, time, time, {}, result=result))

    def add_upload(round_number):
        receipt = {"upload_id": f"upload-{len(history.events)}", "round": round_number}
        add_event("read_clock", len(history.list_answers("commit_upload")) * 3600)
        add_event("start_upload", {"upload_id": receipt["upload_id"], "receipt": None})
        add_event("commit_upload", receipt)
        add_event("read_clock", len(history.list_answers("commit_upload")) * 3600)
        return receipt

    for receipt in list(map(add_upload, round_numbers)):
        add_event("get_upload", {"receipt": receipt})
    return history


@pytest.mark.parametrize(
    ("round_numbers", "expected"),
    [([1, 2, 3, 3, 4], []), ([1, 2, 3, 3, 4, 5], ["5 rounds accepted uploads within 7 days"])],
)
def test_each_round_counts_once_and_the_fifth_is_a_violation(round_numbers, expected):
    assert list(check_accepting_rounds(create_history(round_numbers))) == expected
