"""A transaction cannot write a federation record that violates an invariant."""

import pytest

from fedmerge import FedmergeError
from fedmerge.rounds import lifecycle
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.review import version_status
from tests.rounds.test_lifecycle import DIGEST, START_TIME, create_federation, publish_round

SEALED = lifecycle.attach_request(lifecycle.seal_round(create_federation(), "seal", 3), DIGEST)
PUBLISHED = publish_round(SEALED, START_TIME)


def change_round(federation, **changes):
    return federation.model_copy(update={"round": federation.round.model_copy(update=changes)})


@pytest.mark.parametrize(
    ("previous", "changed", "expected"),
    [
        (SEALED, lifecycle.remove_input(SEALED, "seal"), "a seal fixes"),
        (SEALED, change_round(SEALED, request_digest="1" * 64), "a seal fixes"),
        (SEALED, change_round(SEALED, seal_id="other", sealed_input_count=1), "has its quorum"),
        (SEALED, change_round(SEALED, seal_id=None), "only a sealed round"),
        (create_federation(), PUBLISHED, "a publication ends a sealed round"),
        (PUBLISHED, SEALED, "round number never decreases; a new latest version"),
        (PUBLISHED, version_status.assign_status(PUBLISHED, [1], "withdrawn"), "is not withdrawn"),
        (PUBLISHED, version_status.assign_best_version(PUBLISHED, 2), "future version"),
    ],
)
def test_faulty_transition_writes_nothing(previous, changed, expected):
    transaction = Transaction(None, START_TIME, 0)
    with pytest.raises(FedmergeError, match=expected):
        transaction.put_federation(previous, changed)
    assert not transaction.writes


def test_stored_record_with_a_violation_stays_writable():
    stored, transaction = SEALED.model_copy(update={"quorum": 9}), Transaction(None, START_TIME, 0)
    transaction.put_federation(stored, lifecycle.end_round(stored, START_TIME, START_TIME))
    assert transaction.writes
