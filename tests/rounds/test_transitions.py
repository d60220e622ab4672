"""Each transition of the pure round lifecycle, and the status that describes its result."""

import pytest

from fedmerge import FedmergeError
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import MAX_MEMBER_COUNT
from fedmerge.rounds import lifecycle, status
from fedmerge.rounds.records import Federation, MergeActivity, Participation, UploadReference
from fedmerge.rounds.repeated_merges import list_replaced_merges
from fedmerge.rounds.review import version_status
from tests.rounds.test_lifecycle import DIGEST, HOUR, START_TIME, create_federation, publish_round

ACCEPTED = UploadReference(upload_id="upload", digest=DIGEST)


def create_participations(members):
    return [Participation(member=member, accepted=ACCEPTED) for member in members]


def publish_rounds(count, max_rounds_per_week=100):
    federation = create_federation(max_rounds_per_week)
    for _ in range(count):
        federation = publish_round(lifecycle.seal_round(federation, "seal", 2), START_TIME)
    return federation


def roll_back(federation, number, model_digest="1" * 64, oldest_base_version=None):
    manifest = lifecycle.create_manifest(federation, model_digest, START_TIME, restores_version=number)
    restored = lifecycle.restore_version(federation, manifest, oldest_base_version)
    return version_status.apply_rollback(restored, manifest.version, number)


def add_member(federation, member):
    return federation.model_copy(update={"members": (*federation.members, member)})


def describe_round(federation, members="", now=START_TIME, viewer=None, activity=None):
    return status.describe_round(federation, create_participations(members), activity, now, viewer)


@pytest.mark.parametrize(
    ("members", "quorum", "code"),
    [
        ("aba", 1, "duplicate_member"),
        ([str(index) for index in range(MAX_MEMBER_COUNT + 1)], 1, "too_many_members"),
        ("ab", 3, "invalid_quorum"),
    ],
)
def test_invalid_membership_is_refused(members, quorum, code):
    with pytest.raises(FedmergeError, match=code):
        lifecycle.validate_membership(members, quorum)


def test_round_beyond_the_weekly_limit_is_scheduled_and_opens_with_the_members_of_that_time():
    scheduled = add_member(publish_rounds(1, max_rounds_per_week=1), "d")
    opening_time = START_TIME + lifecycle.LIMIT_WINDOW_SECONDS
    described = describe_round(scheduled)
    assert (described.state, described.delay_reason.code) == ("scheduled", "weekly_limit")
    assert described.not_before.timestamp() == opening_time
    with pytest.raises(FedmergeError, match="is scheduled"):
        lifecycle.check_round_open(scheduled)
    assert lifecycle.restart_deadline(scheduled, opening_time) == scheduled
    assert lifecycle.open_round_if_allowed(scheduled, opening_time - 1) == scheduled

    opened = lifecycle.open_round_if_allowed(scheduled, opening_time).round
    assert (opened.members, opened.deadline) == (tuple("abcd"), opening_time + HOUR)


def test_cancelled_round_counts_toward_the_weekly_limit_only_from_its_last_upload():
    federation, now = create_federation(max_rounds_per_week=1), START_TIME + 5 * HOUR
    assert lifecycle.end_round(federation, None, now).round.is_open
    used = lifecycle.end_round(federation, START_TIME + HOUR, now)
    assert lifecycle.get_earliest_open_time(used) == START_TIME + HOUR + lifecycle.LIMIT_WINDOW_SECONDS
    assert lifecycle.end_round(used, None, now).open_times == used.open_times


def test_round_below_its_quorum_is_delayed_and_names_the_missing_members():
    federation = create_federation()
    assert describe_round(federation, "a").delay_reason is None
    delayed = describe_round(federation, "a", START_TIME + HOUR)
    assert (delayed.state, delayed.delay_reason.code) == ("delayed", "below_quorum")
    assert delayed.missing_members == ("b", "c")
    assert describe_round(federation, "ab", START_TIME + HOUR).state == "open"


def test_operator_changes_the_quorum_and_the_deadline_of_only_the_open_current_round():
    federation, now = create_federation(), START_TIME + 60
    changed = lifecycle.change_round(federation, 3, 10, now)
    assert (changed.round.quorum, changed.round.deadline, changed.quorum) == (3, now + 10, 2)
    assert lifecycle.change_round(changed, None, None, now) == changed
    assert lifecycle.restart_deadline(changed, now).round.deadline == now + HOUR
    assert lifecycle.restart_deadline(federation, START_TIME - 1) == federation
    with pytest.raises(FedmergeError, match="invalid_quorum"):
        lifecycle.change_round(federation, 4, None, now)
    with pytest.raises(FedmergeError, match="round_not_open"):
        lifecycle.change_round(lifecycle.seal_round(federation, "seal", 2), 1, None, now)
    with pytest.raises(FedmergeError, match="round_not_current"):
        lifecycle.check_current_round(federation, 2)


def test_round_no_longer_waits_for_a_removed_member():
    federation, participations = create_federation(), create_participations("ab")
    assert not lifecycle.is_ready_to_seal(federation.round, participations, START_TIME)
    assert lifecycle.is_ready_to_seal(
        lifecycle.remove_member(federation, "c").round, participations, START_TIME
    )


def test_added_member_restores_the_quorum_unless_it_reuses_a_name_of_the_round():
    reduced = lifecycle.remove_member(lifecycle.remove_member(create_federation(), "b"), "c")
    assert "Too few members" in describe_round(reduced).delay_reason.message
    assert lifecycle.make_quorum_reachable(add_member(reduced, "d"), 0).round.members == ("a", "d")

    reused = add_member(lifecycle.reuse_name(reduced, "b"), "b")
    with pytest.raises(FedmergeError, match="reused name"):
        lifecycle.make_quorum_reachable(reused, 0)
    assert lifecycle.make_quorum_reachable(reused, 1).round.members == ("a",)
    assert lifecycle.end_round(reused, None, START_TIME).round.members == ("a", "b")
    assert not reused.is_visible_to("b", "b", 1) and reused.is_visible_to("b", "b", 2)
    assert reused.get_member_id("b") != reduced.get_member_id("b")


def test_added_member_joins_once_the_upload_of_a_removed_one_is_rejected():
    reduced = lifecycle.remove_member(lifecycle.remove_member(create_federation(), "b"), "c")
    sealed = lifecycle.seal_round(add_member(reduced, "d"), "seal", 2)
    reopened = lifecycle.remove_input(sealed, "other")
    assert (reopened.round.is_open, reopened.round.members) == (True, ("a", "d"))
    assert lifecycle.has_resolved_uploads(sealed, reopened)


def test_replaced_seal_accumulates_exclusions_until_an_input_is_rejected():
    sealed = lifecycle.attach_request(lifecycle.seal_round(create_federation(), "first", 3), DIGEST)
    replaced = lifecycle.replace_seal(lifecycle.replace_seal(sealed, "second", ["x"]), "third", ["y"])
    assert (replaced.round.request_digest, replaced.round.excluded_digests) == (None, ("x", "y"))
    assert not lifecycle.has_resolved_uploads(sealed, replaced)
    assert lifecycle.remove_input(replaced, "fourth").round.excluded_digests == ()


def test_only_its_member_and_the_operator_read_a_rejection_and_only_the_operator_a_merge_error():
    error = ErrorDetail(code="non_finite_value", message="Tensor 'x' holds NaN.")
    participations = [Participation(member="a").add_rejection(error, DIGEST), *create_participations("bc")]
    sealed = lifecycle.seal_round(create_federation(), "seal", 2)
    for viewer in (None, "a", "b"):
        described = status.describe_round(
            sealed, participations, MergeActivity(error=error), START_TIME, viewer
        )
        assert (described.rejected_uploads[0].message == error.message) is (viewer != "b")
        assert (described.delay_reason.message == error.message) is (viewer is None)

    fields = lifecycle.describe_participation(sealed, participations)
    manifest = lifecycle.create_manifest(sealed, DIGEST, START_TIME, **fields)
    assert (manifest.missing_members, manifest.rejected_uploads[0].code) == (("a",), error.code)
    assert lifecycle.collect_rejected_digests(participations) == {"a": {error.code: (DIGEST,)}}


def test_rollback_withdraws_the_undone_versions_and_invalidates_every_earlier_base():
    merged = publish_rounds(3)
    restored = roll_back(merged, 1)
    assert [restored.get_version_status(n) == "withdrawn" for n in (1, 2, 3, 4)] == [False, True, True, False]
    assert restored.publication_times == merged.publication_times
    assert (lifecycle.count_merges(restored, 1, 4), list_replaced_merges(restored)) == (2, [2])
    lifecycle.check_base_version(restored, 4, START_TIME)
    for base_version, message in ((1, "older than 4"), (3, "was withdrawn"), (5, "does not exist")):
        with pytest.raises(FedmergeError, match=message):
            lifecycle.check_base_version(restored, base_version, START_TIME)


def test_rollback_has_the_status_of_its_origin_and_becomes_the_best_version():
    restored = roll_back(version_status.assign_best_version(publish_rounds(2), 1), 1)
    assert (restored.get_version_status(3), restored.get_best_number()) == ("approved", 3)
    assert roll_back(restored, 3).get_origin(4) == 1


def test_best_model_that_won_with_a_withdrawn_classifier_is_replaced_by_its_predecessor():
    federation = version_status.assign_best_version(publish_rounds(4), 1)
    federation = version_status.assign_best_origin(
        version_status.assign_status(federation, [2], "approved"), 2, 3
    )
    assert version_status.revert_withdrawn_best_refit(federation).get_best_number() == 2
    withdrawn = version_status.assign_status(federation, [3], "withdrawn")
    assert version_status.revert_withdrawn_best_refit(withdrawn).get_best_number() == 1


def test_recovery_skips_numbers_once_and_keeps_the_bases_of_the_same_model():
    skipped = lifecycle.skip_versions(lifecycle.skip_versions(publish_rounds(2), 10), 7)
    assert lifecycle.is_recovering(skipped)
    manifest = lifecycle.create_manifest(skipped, DIGEST, START_TIME)
    assert (manifest.version, manifest.parent_version, manifest.format_version) == (10, 2, 2)

    recovered = roll_back(skipped, 2, DIGEST, oldest_base_version=0)
    assert (recovered.list_version_numbers(), lifecycle.is_recovering(recovered)) == ([1, 2, 10], False)
    assert (recovered.get_epoch(2), recovered.get_epoch(), list_replaced_merges(recovered)) == (0, 10, [None])
    lifecycle.check_base_version(recovered, 1, START_TIME)
    assert roll_back(skipped, 1, oldest_base_version=0).oldest_base_version == 10


def test_lost_publication_counts_unless_the_weekly_limit_has_prevented_it():
    counted = lifecycle.count_lost_publication(publish_rounds(1, max_rounds_per_week=2), START_TIME)
    assert lifecycle.get_earliest_publication_time(counted) == START_TIME + lifecycle.LIMIT_WINDOW_SECONDS
    assert lifecycle.count_lost_publication(counted, START_TIME + HOUR) == counted


def test_update_without_a_base_is_accepted_only_up_to_the_second_round():
    lifecycle.check_base_version(publish_rounds(1), 0, START_TIME, is_omitted=True)
    lifecycle.check_base_version(publish_rounds(2), 0, START_TIME)
    with pytest.raises(FedmergeError, match="created without base_version"):
        lifecycle.check_base_version(publish_rounds(2), 0, START_TIME, is_omitted=True)


def test_record_keeps_the_stored_name_of_its_rejection_count():
    rejected = lifecycle.remove_input(create_federation(), "seal")
    assert '"revocation_count":1' in (content := rejected.model_dump_json())
    assert Federation.decode_stored(content) == rejected
