"""No member reads another member's records, under a reused name or through aggregated scores."""

import itertools

import pytest

from fedmerge import Client
from fedmerge.errors import ConflictError, UploadRejectedError
from fedmerge.protocol.messages import Evaluation
from tests.api.federation import create_update, get_error


def replace_member(federation, name):
    federation.operator.remove_member(name)
    federation.members[name] = Client(federation.operator.add_member(name, federation.directory))
    return federation.members[name]


def get_aggregate(client, version=1):
    (summary,) = (item for item in client.list_evaluations() if item.version == version)
    return summary.report_count, summary.gain_share


def test_new_member_with_a_removed_members_name_reads_none_of_its_records(create_federation):
    federation = create_federation(members="abcd", quorum=3)
    published = federation.upload("abcd")["d"]
    federation.members["d"].wait_for_version(published)
    accepted = federation.upload("d", 10, 1)["d"]
    with pytest.raises(UploadRejectedError):
        federation.upload("d", 11, 1)

    for score in (0.25, 0.5):  # The name changes its holder twice in one round.
        federation.members["d"].report_evaluation(1, score, 0.1)
        successor = replace_member(federation, "d")
        assert [summary.own for summary in successor.list_evaluations()] == [None]
    for route, receipt in itertools.product(
        ("get_upload", "download_update", "commit_upload"), (published, accepted)
    ):
        assert get_error(federation.send(route, "d", upload_id=receipt.upload_id)) == (
            404,
            "upload_not_found",
        )
    assert [item.message for item in successor.get_status().rejected_uploads] == [None]
    for update in (create_update(3), create_update(10, 1)):  # Neither returns the earlier receipt.
        with pytest.raises(ConflictError, match="joins the next one"):
            successor.upload(update)

    federation.members["a"].wait_for_version(federation.upload("abc", 20, 1)["a"])
    receipt = federation.upload("d", 30, 2)["d"]
    assert federation.send("download_update", "d", upload_id=receipt.upload_id).status == 200
    successor.report_evaluation(1, 0.75, 0.1)
    assert successor.list_evaluations()[0].own.published_score == 0.75


def test_polling_after_every_report_gives_one_share_per_model(create_federation):
    federation = create_federation(members="abcdefg", quorum=3)
    federation.publish_round()
    observer = federation.members["a"]
    for name, score in zip("abcdef", (1, 1, 1, 0, 0, 0), strict=True):
        federation.members[name].report_evaluation(1, score, 0.5)
        assert get_aggregate(observer)[1] is None
    federation.publish_round(10)
    assert get_aggregate(observer) == (6, 0.5)

    for name in "gdb":  # A late report and two replaced ones.
        federation.members[name].report_evaluation(1, name != "b", 0.5)
        assert get_aggregate(observer) == (6, 0.5)
    replace_member(federation, "c").report_evaluation(1, 0, 0.5)
    assert get_aggregate(observer) == get_aggregate(federation.members["c"]) == (6, 0.5)

    federation.operator.roll_back(1, round_number=3)
    for client, version in itertools.product(federation.members.values(), (2, 3)):
        client.report_evaluation(version, 1, 0.5)
    assert (get_aggregate(observer, 2), get_aggregate(observer, 3)) == ((7, 5 / 7), (7, None))
    assert get_aggregate(federation.operator, 2) == (7, 1.0)


@pytest.mark.parametrize("report_count", range(5, 10))
def test_share_and_own_report_leave_both_outcomes_possible_for_every_other_member(report_count):
    from fedmerge.rounds.review.evaluations import compute_public_evaluation

    possible_outcomes = {}
    for own, *others in itertools.product((0, 1), repeat=report_count):
        reports = [Evaluation(published_score=score, own_score=0.5) for score in (own, *others)]
        view = own, compute_public_evaluation(reports).gain_share
        possible_outcomes.setdefault(view, set()).update(enumerate(others))
    assert {len(outcomes) for outcomes in possible_outcomes.values()} == {2 * (report_count - 1)}
