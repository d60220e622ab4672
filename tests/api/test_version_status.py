"""Members' reports approve or withdraw versions on a running cluster, and the operator can override them."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from safetensors.numpy import save_file

from fedmerge import Client
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.reviews import Measurement
from fedmerge.errors import ConflictError, UploadRejectedError
from tests.api.federation import SPEC, create_tensors, create_update, get_error
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.waiting import wait_until

MEMBERS = "abcde"


def report_scores(federation, version, scores, members=None):
    for name, score in zip(members or federation.members, scores, strict=False):
        federation.members[name].report_evaluation(version, score, 0.1, sample_count=2000)


def publish_with_scores(federation, *scores):
    """Publish a version, let each member report its score, or the only one, and return the status."""
    version = federation.publish_round(1000 * federation.operator.get_status().round)
    report_scores(federation, version, scores if len(scores) > 1 else scores * len(federation.members))
    return federation.operator.get_version(version).status


def list_statuses(client):
    return [version.status for version in client.list_versions()]


def get_alerts(federation):
    alerts = MonitoringClient(federation.operator).get_report().alerts
    return {alert.name: alert for alert in alerts if alert.subject == federation.name}


def list_audit_details(federation, action):
    entries = federation.operator.list_audit_entries()
    return [
        entry.details for entry in entries if (entry.federation, entry.action) == (federation.name, action)
    ]


@pytest.fixture
def federation(create_federation):
    """Five members whose reports have approved version 1 at 65%."""
    federation = create_federation(members=MEMBERS, quorum=3)
    assert federation.members["a"].get_approved_version() is None
    assert publish_with_scores(federation, 0.65) == "approved"
    return federation


def test_fall_withdraws_the_version_and_the_next_round_trains_from_the_approved_model(
    federation, shared_cluster, tmp_path
):
    client, good = federation.members["a"], federation.operator.get_version(1)
    bad = federation.publish_round(10)
    receipt = client.upload(create_update(20, bad.number))
    report_scores(federation, bad, [0.29] * 4)
    assert list_statuses(client) == ["approved", "unreviewed"]
    report_scores(federation, bad, [0.29], "e")

    assert list_statuses(client) == ["approved", "withdrawn", "approved"]
    latest = client.get_version()
    assert client.get_approved_version() == latest
    assert (latest.model_digest, latest.manifest.restores_version) == (good.model_digest, 1)
    assert client.get_version(2).manifest.digest == bad.manifest.digest
    with pytest.raises(UploadRejectedError, match="reports withdrew version 2"):
        client.wait_for_version(receipt)
    with pytest.raises(UploadRejectedError, match="Version 2 was withdrawn"):
        federation.upload("b", 21, bad.number)
    alert = get_alerts(federation)["version_withdrawn"]
    assert alert.severity == "critical" and "55% less" in alert.message

    options = ("--config", federation.directory / "a.toml")
    path = tmp_path / "model"
    assert run_json_command("download", "--version", 2, "--output", path, *options)["status"] == "withdrawn"
    result = run_command("verify", path, "--json", *options)
    document = json.loads(result.stdout)
    assert (result.exit_code, document["verified"], document["status"]) == (1, False, "withdrawn")
    assert "version_withdrawn" in result.stderr
    assert run_json_command("download", "--approved", "--output", path, *options)["version"] == 3
    assert run_json_command("verify", path, *options)["status"] == "approved"
    assert "withdrawn" in run_command("versions", *options).stdout
    assert federation.send("download_model", "a", version=2).headers["Fedmerge-Version-Status"] == "withdrawn"
    export = federation.operator.export_version(2, tmp_path / "export")
    assert json.loads((export.path / "status.json").read_text())["status"] == "withdrawn"
    assert run_json_command("replay", "--from-export", export.path)["matches"]

    receipts = federation.upload("abc", 30, latest.number)
    federation.operator.change_round(deadline_seconds=0.001, round_number=receipts["a"].round)
    manifest = client.wait_for_version(receipts["a"]).manifest
    assert manifest.base_digest == good.model_digest
    assert "version_withdrawn" not in get_alerts(federation)


def test_withdrawal_after_an_upload_opens_no_round_beyond_the_weekly_limit(create_federation):
    federation = create_federation(members=MEMBERS, quorum=3, max_rounds_per_week=3)
    assert publish_with_scores(federation, 0.65) == "approved"
    version = federation.publish_round(10)
    federation.upload("a", 20, version.number)
    federation.operator.reject_input("a", round_number=3)
    report_scores(federation, version, [0.29] * 5)
    status = federation.operator.get_status()
    assert (status.latest_version, status.state, status.delay_reason.code) == (3, "scheduled", "weekly_limit")


def test_rounds_without_an_upload_do_not_count_toward_the_weekly_limit(create_federation, tmp_path):
    federation = create_federation(members=MEMBERS, quorum=3, max_rounds_per_week=3)
    operator = federation.operator
    assert publish_with_scores(federation, 0.65) == "approved"
    version = federation.publish_round(10)
    upload_id, earlier = federation.send_chunks("a", create_update(20, version.number)), operator.get_status()
    report_scores(federation, version, [0.29] * 5)

    status = operator.get_status()
    assert (status.round, status.state, status.latest_version) == (3, "open", 3)
    assert status.deadline > earlier.deadline
    assert "withdrew version 2" in operator.list_versions()[-1].rollback_reason
    response = federation.send("commit_upload", "a", upload_id=upload_id)
    assert "base_version_too_old" in response.data.decode()
    assert operator.get_status().accepted_members == ()

    operator.cancel_round(round_number=3)
    operator.roll_back(1, round_number=4)
    assert publish_with_scores(federation, 0.29) == "withdrawn"
    assert operator.get_status().delay_reason.code == "weekly_limit"
    federation.members["a"].export_evidence(tmp_path / "evidence")
    assert (
        run_command(
            "evidence", "verify", tmp_path / "evidence", "--config", federation.directory / "a.toml"
        ).exit_code
        == 0
    )


def test_third_decrease_in_a_row_is_left_to_the_operator(federation):
    assert [publish_with_scores(federation, 0.29) for _ in range(4)] == ["withdrawn"] * 2 + ["unreviewed"] * 2
    operator = federation.operator
    assert operator.get_best_version().model_digest == operator.get_version(1).model_digest
    assert get_alerts(federation)["approval_stalled"].severity == "critical"
    operator.roll_back(1, round_number=operator.get_status().round)
    assert [publish_with_scores(federation, score) for score in (0.29, 0.29, 0.7, 0.29)] == [
        "withdrawn",
        "withdrawn",
        "approved",
        "withdrawn",
    ]


@pytest.mark.parametrize(
    ("score", "expected"), [(0.9, ["unreviewed", "approved"]), (0.1, ["approved", "withdrawn", "approved"])]
)
def test_initial_model_is_approved_only_if_it_wins_a_comparison(create_federation, tmp_path, score, expected):
    save_file(create_tensors(0), tmp_path / "initial")
    federation = create_federation(members="abcd", quorum=3, initial_model=tmp_path / "initial")
    report_scores(federation, 0, [0.25] * 4)
    assert federation.operator.get_best_version() is None
    publish_with_scores(federation, score)
    assert list_statuses(federation.operator) == expected
    assert federation.operator.get_best_version().number == len(expected) - 1


def test_three_of_four_members_approve_versions_while_the_fourth_is_absent(create_federation):
    federation = create_federation(members="abcd", quorum=3)
    assert publish_with_scores(federation, 0.5, 0.5, 0.5) == "unreviewed"
    receipt = federation.upload("abc", 10, 1)["a"]
    federation.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
    report_scores(federation, federation.members["a"].wait_for_version(receipt), [0.6] * 3)
    assert list_statuses(federation.operator) == ["approved", "approved"]


def test_best_version_stays_until_a_later_one_is_as_good_or_the_operator_decides(federation):
    operator = federation.operator
    for score, expected in ((0.95, 2), (0.935, 2), (0.949, 4), (0.935, 4)):
        assert publish_with_scores(federation, score) == "approved"
        assert operator.get_best_version().number == expected
    assert operator.get_approved_version().number == 5
    operator.approve_version(5)
    assert operator.get_best_version().number == 5
    federation.publish_round(70)
    operator.withdraw_version(5)
    assert operator.get_best_version().number == 4


@pytest.mark.parametrize(("members", "expected"), [("ab", "unreviewed"), ("abc", "withdrawn")])
def test_small_federation_needs_three_reports(create_federation, members, expected):
    federation = create_federation(members=members)
    publish_with_scores(federation, 0.65)
    assert publish_with_scores(federation, 0.29, 0.29, 0.9) == expected


def test_two_false_reports_of_five_change_no_status(federation):
    assert publish_with_scores(federation, 0.0, -1e12, 0.66, 0.64, 0.65) == "approved"
    assert publish_with_scores(federation, 1.0, 1e12, 0.30, 0.28, 0.29) == "withdrawn"


def test_decline_in_small_steps_is_withdrawn(federation):
    statuses = [publish_with_scores(federation, score) for score in (0.64, 0.63, 0.62, 0.60, 0.56)]
    assert statuses == ["approved", "approved", "unreviewed", "unreviewed", "withdrawn"]
    assert federation.operator.get_version().manifest.restores_version == 3
    assert list_statuses(federation.operator)[3:6] == ["withdrawn"] * 3


def test_polls_and_replaced_reports_give_one_review_per_model(federation):
    version, observer = federation.publish_round(10), federation.members["a"]
    for name, score in zip("bcdaaa", (0.29, 0.29, 0.65, 0.0, 1.0, 0.65), strict=True):
        report_scores(federation, version, [score], name)
        assert observer.get_version(version).status == "unreviewed"
    report_scores(federation, version, [0.65], "e")
    for name in "aed":  # Each would be the deciding report.
        report_scores(federation, version, [0.0], name)
        assert observer.get_version(version).status == "approved"
    assert [item.review for item in observer.list_versions()] == [None, None]
    assert federation.operator.list_versions()[1].review.report_count == 5


def test_few_reporters_decide_before_the_next_merge(create_federation):
    federation = create_federation(members="abcdefghijklmnopqr", quorum=3)
    assert publish_with_scores(federation, 0.65) == "approved"
    version = federation.publish_round(100)
    report_scores(federation, version, [0.29] * 5)
    assert federation.operator.get_version().status == "unreviewed"
    receipt = federation.upload("abc", 200, version.number)["a"]
    federation.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
    with pytest.raises(UploadRejectedError, match="reports withdrew version 2"):
        federation.members["a"].wait_for_version(receipt)


def test_late_reports_withdraw_only_their_version(federation):
    bad = federation.publish_round(10)
    federation.publish_round(20)
    report_scores(federation, bad, [0.29] * 5)
    assert list_statuses(federation.operator) == ["approved", "withdrawn", "unreviewed"]
    assert "version_withdrawn" in get_alerts(federation)
    report_scores(federation, 3, [0.66] * 5)
    assert federation.operator.get_approved_version().number == 3


def test_review_scores_the_cached_approved_model_and_downloads_no_other(federation, tmp_path):
    approved = federation.operator.get_version(1)
    for client in federation.members.values():
        client.download_model(approved)
    version = federation.publish_round(10)
    scored_digests = []

    def score_model(path):
        """The held-out data has changed, so both models score far below the earlier reports."""
        scored_digests.append(path.stem)
        return 0.3

    newcomer = Client(federation.directory / "a.toml", state_directory=tmp_path / "empty")
    newcomer.review_version(version, score_model)
    assert scored_digests == [version.model_digest]
    statuses = [
        client.review_version(version, score_model, sample_count=lambda: 500).status
        for client in federation.members.values()
    ]
    assert statuses == ["unreviewed"] * 4 + ["approved"]
    assert scored_digests[1:] == [approved.model_digest, version.model_digest] * 5
    assert federation.operator.list_evaluations()[-1].gain_share is None

    broken = federation.publish_round(20)
    for client in federation.members.values():
        result = client.review_version(
            broken, lambda path: float("nan" if path.stem == broken.model_digest else 0.3)
        )
    assert result.status == "withdrawn"


@pytest.mark.parametrize(
    ("earlier_metric", "metric", "score", "expected"),
    [
        ("recall", "recall", -2.0, "withdrawn"),
        (None, "recall", -2.0, "unreviewed"),
        ("negated_loss", "negated_loss", -2.0, "unreviewed"),
        ("negated_loss", "negated_loss", float("nan"), "withdrawn"),
    ],
)
def test_neither_a_higher_loss_nor_a_change_of_metric_withdraws_a_version(
    create_federation, tmp_path, earlier_metric, metric, score, expected
):
    federation = create_federation()
    for measurement in (Measurement(-1.0, 2000, earlier_metric), Measurement(score, 2000, metric)):
        version = federation.publish_round(10 * federation.operator.get_status().round)
        for name in federation.members:  # With an empty state directory, the earlier report is the reference.
            client = Client(
                federation.directory / f"{name}.toml", state_directory=tmp_path / str(version.number)
            )
            reviewed = client.review_version(version, lambda _, result=measurement: result)
    assert reviewed.status == expected


def test_lower_reports_after_a_catalog_change_are_left_to_the_operator(federation, shared_cluster):
    federation.publish_round(10)
    federation.operator.name_classes([f"class-{index}" for index in range(SPEC.class_count)])
    report_scores(federation, 2, [0.4] * 5)
    assert list_statuses(federation.operator) == ["approved", "unreviewed"]
    assert "38% less" in get_alerts(federation)["approval_stalled"].message

    options = ("--config", shared_cluster.operator_config_path, "--federation", federation.name)
    for _ in range(2):
        assert (
            run_json_command("approve", "--version", 2, "--reason", "New classes", *options)["status"]
            == "approved"
        )
    assert "approval_stalled" not in get_alerts(federation)
    _, details = list_audit_details(federation, "version_approved")
    assert details["version"] == 2 and "New classes" in details["reason"]


def test_rollback_withdraws_and_the_operator_overrides_the_reports(federation, shared_cluster):
    operator = federation.operator
    assert publish_with_scores(federation, 0.7) == "approved"
    federation.publish_round(30)
    options = ("--config", shared_cluster.operator_config_path, "--federation", federation.name)
    assert_command_fails("version_in_use", "rollback", "withdraw", "--version", 3, *options)
    assert operator.roll_back(1, "A backdoor", round_number=4).status == "approved"
    assert list_statuses(operator) == ["approved", "withdrawn", "withdrawn", "approved"]
    assert list_audit_details(federation, "version_withdrawn")[0]["versions"] == [2, 3]
    assert "A backdoor" in operator.list_versions()[-1].rollback_reason
    assert get_alerts(federation)["version_withdrawn"].severity == "warning"
    with pytest.raises(ConflictError, match="Members train from"):
        operator.withdraw_version(1)

    assert publish_with_scores(federation, 0.29) == "withdrawn"
    operator.roll_back(5, "The reports were wrong", round_number=operator.get_status().round)
    report_scores(federation, 7, [0.29] * 5)
    assert list_statuses(operator)[4:] == ["approved"] * 3
    assert operator.withdraw_version(1).status == operator.get_version(4).status == "withdrawn"
    response = federation.send("change_version_status", "a", {"status": "approved"}, version=1)
    assert get_error(response) == (403, "permission_denied")
    assert_command_fails("version_not_found", "99", "approve", "--version", 99, *options)


def test_concurrent_reports_on_all_nodes_cause_one_rollback(create_federation):
    federation = create_federation(members="abcdefghijkl", quorum=3)
    assert publish_with_scores(federation, 0.65) == "approved"
    federation.publish_round(100)

    def send_report(index, name):
        return federation.send(
            "report_evaluation", name, {"published_score": 0.29}, node=index % 3, version=2
        ).status

    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(send_report, range(12), federation.members)) == {204}
    assert list_statuses(federation.operator) == ["approved", "withdrawn", "approved"]


def add_members(federation, names):
    for name in names:
        federation.members[name] = Client(federation.operator.add_member(name, federation.directory))


def test_members_without_a_score_of_the_reference_do_not_raise_the_required_count(create_federation):
    federation = create_federation(members="abc", quorum=3)
    assert publish_with_scores(federation, 0.8) == "approved"
    add_members(federation, "de")
    receipts = federation.upload("abc", 10, 1)
    federation.members["a"].wait_for_version(receipts["a"])  # Nobody reports on it.
    assert publish_with_scores(federation, 0.85) == "approved"
    assert publish_with_scores(federation, 0.1) == "withdrawn"


@pytest.mark.parametrize("added_members", ["e", "efgh"])
def test_members_that_were_in_no_merged_round_do_not_raise_the_required_count(
    create_federation, added_members
):
    federation = create_federation(members="abcd", quorum=3)
    assert publish_with_scores(federation, 0.9) == "approved"
    version = federation.publish_round(10)
    add_members(federation, added_members)
    report_scores(federation, version, [0.1] * 4, "abcd")
    assert federation.operator.get_version(version).status == "withdrawn"


def test_new_member_with_the_name_of_a_merged_one_does_not_raise_the_required_count(federation):
    version = federation.publish_round(10)
    federation.operator.remove_member("e")
    add_members(federation, "e")
    report_scores(federation, version, [0.1] * 4, "abcd")
    assert federation.operator.get_version(version).status == "withdrawn"


@pytest.mark.parametrize(
    ("scoring_members", "expected"), [("bcdefg", "withdrawn"), ("efg", "withdrawn"), ("g", "approved")]
)
@pytest.mark.parametrize("report_order", ["abcdefg", "gfedcba"])
def test_comparison_with_the_initial_model_does_not_depend_on_the_report_order(
    create_federation, tmp_path, scoring_members, expected, report_order
):
    save_file(create_tensors(0), tmp_path / "initial")
    federation = create_federation(members="abcdefg", quorum=3, initial_model=tmp_path / "initial")
    report_scores(federation, 0, [0.9] * 7, scoring_members)
    version = federation.publish_round(10)
    report_scores(federation, version, [0.1] * 7, report_order)
    assert federation.operator.get_version(version).status == expected


@pytest.mark.parametrize(
    ("scoring_members", "expected"), [("ijk", "approved"), ("abk", "approved"), ("abc", "withdrawn")]
)
def test_members_that_do_not_report_delay_the_first_review_only_until_the_seal(
    create_federation, tmp_path, scoring_members, expected
):
    save_file(create_tensors(0), tmp_path / "initial")
    federation = create_federation(members="abcdefghijk", quorum=3, initial_model=tmp_path / "initial")
    report_scores(federation, 0, [0.9] * 3, scoring_members)
    receipt = federation.upload("abcdefgh", 10, 0)["a"]
    federation.operator.change_round(deadline_seconds=1)
    version = federation.members["a"].wait_for_version(receipt, timeout=300)
    report_scores(federation, version, [0.1] * 5, "abcde")
    assert federation.operator.get_version(version).status == "unreviewed"
    federation.upload("abcde", 30, version.number)
    federation.operator.change_round(deadline_seconds=1)
    wait_until(lambda: federation.operator.get_status().latest_version > version.number)
    assert federation.operator.get_version(version).status == expected
    restored_number = federation.operator.get_version(version.number + 1).manifest.restores_version
    assert restored_number == (0 if expected == "withdrawn" else None)


def test_member_that_uploads_without_reports_delays_the_first_approval_by_one_round(
    create_federation, tmp_path
):
    save_file(create_tensors(0), tmp_path / "initial")
    federation = create_federation(members="abcdefg", quorum=3, initial_model=tmp_path / "initial")
    report_scores(federation, 0, [0.1] * 3, "abc")
    for seed in (10, 20):
        report_scores(federation, federation.publish_round(seed), [0.9] * 6, "bcdefg")
    federation.publish_round(30)
    wait_until(lambda: federation.operator.get_version(2).status == "approved")


def test_withdrawal_of_a_successor_without_a_refitted_classifier_keeps_the_best_version(create_federation):
    federation = create_federation(members=MEMBERS, quorum=3)
    assert [publish_with_scores(federation, score) for score in (0.8, 0.788, 0.788)] == ["approved"] * 3
    assert federation.operator.get_best_version().number == 1
    federation.operator.withdraw_version(2)
    assert federation.operator.get_best_version().number == 1


def test_approval_of_a_withdrawn_best_version_does_not_replace_a_newer_one(create_federation):
    federation = create_federation(members=MEMBERS, quorum=3)
    assert [publish_with_scores(federation, score) for score in (0.8, 0.788, 0.788)] == ["approved"] * 3
    assert federation.operator.get_best_version().number == 1
    federation.operator.withdraw_version(1)
    federation.operator.approve_version(1)
    assert federation.operator.get_best_version().number == 3


def test_new_members_download_a_reference_that_precedes_their_first_version(create_federation):
    federation = create_federation(members="abc", quorum=3)
    assert publish_with_scores(federation, 0.8) == "approved"
    add_members(federation, "de")
    receipts = federation.upload("abc", 10, 1)
    federation.members["a"].wait_for_version(receipts["a"])
    for name in "bc":
        federation.operator.remove_member(name)
        del federation.members[name]
    version = federation.publish_round(20)
    for client in federation.members.values():
        client.review_version(version, lambda path: 0.1 if path.stem == version.model_digest else 0.8)
    assert federation.operator.get_version(version).status == "withdrawn"


@pytest.mark.parametrize(
    ("score", "expected"), [(0.86, "approved"), (0.845, "unreviewed"), (0.8, "withdrawn")]
)
def test_decrease_that_the_operator_approved_leaves_no_tolerance(create_federation, score, expected):
    federation = create_federation(members=MEMBERS, quorum=3)
    assert publish_with_scores(federation, 0.9) == "approved"
    assert publish_with_scores(federation, 0.86) == "unreviewed"
    federation.operator.approve_version(2)
    assert publish_with_scores(federation, score) == expected


def test_rollback_to_a_rollback_withdraws_the_model_that_it_abandons(federation):
    federation.publish_round(10)
    for number in (1, 2, 3):
        federation.operator.roll_back(number, round_number=federation.operator.get_status().round)
    assert list_statuses(federation.operator) == ["approved", "withdrawn"] * 2 + ["approved"]


def test_removal_of_the_only_member_without_a_report_completes_the_review(create_federation):
    federation = create_federation(members="abcd", quorum=3)
    assert publish_with_scores(federation, 0.9) == "approved"
    assert publish_with_scores(federation, 0.1, 0.1, 0.1) == "unreviewed"
    federation.operator.remove_member("d")
    wait_until(lambda: federation.operator.get_version(2).status == "withdrawn", "the withdrawal")


def test_five_unreviewed_versions_raise_an_alert_although_none_was_ever_approved(create_federation):
    federation = create_federation()
    for seed in range(5):
        assert "approval_stalled" not in get_alerts(federation)
        report_scores(federation, federation.publish_round(10 * seed), [0.5])
    assert list_statuses(federation.operator) == ["unreviewed"] * 5
    assert "no version is approved" in get_alerts(federation)["approval_stalled"].message


def test_withdrawal_by_the_operator_is_not_attributed_to_overruled_reports(federation):
    operator = federation.operator
    assert publish_with_scores(federation, 0.29) == "withdrawn"
    assert get_alerts(federation)["version_withdrawn"].severity == "critical"
    operator.roll_back(2, round_number=operator.get_status().round)
    federation.publish_round(50)
    operator.withdraw_version(2)
    assert get_alerts(federation)["version_withdrawn"].severity == "warning"
