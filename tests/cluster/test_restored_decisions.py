"""A restore keeps the operator's later decisions about the surviving versions, and reports what is lost."""

import time
from datetime import datetime

import pytest

from fedmerge import Client, ConflictError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.node.revocations import load_record
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.revocations import apply_snapshot
from tests.cluster.test_restored_history import delete_metadata, restore_backup, run_cluster_command
from tests.end_to_end.test_absent_members import list_replicas
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.refits import CATALOG, run_measured_round, start_measured_federation
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2)


def test_restore_keeps_statuses_prunes_and_settings_and_reports_the_losses(cluster, tmp_path):
    trained = TrainedFederation(cluster, tmp_path, 4)
    operator = trained.operator
    trained.run_round(range(4))
    pruned_id = trained.receipts[0].upload_id
    for _ in range(2):
        trained.run_round(range(4))
    operator.withdraw_version(1)
    operator.approve_version(2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")

    trained.run_round(range(4))
    operator.withdraw_version(2)
    operator.approve_version(1, "The audit passed.")
    operator.change_federation(quorum=4, deadline_seconds=1234)
    operator.prune_inputs(1)
    lost_name = start_federation(cluster, tmp_path).name
    wait_until(lambda: not list_replicas(cluster, pruned_id), "the input to be deleted")

    for last_known_version in (4, None):  # The second restore loses only the first one's rollback.
        last_known_version = last_known_version or operator.get_version().number
        report = restore_backup(cluster, tmp_path / "backup")
        assert report["lost_federations"] == [lost_name]
        assert report["federations"] == [
            {
                "federation": trained.federation.name,
                "last_kept_version": 3,
                "last_known_version": last_known_version,
                "first_lost_round": 4,
                "restored_version": 3,
                "best_version": 1,
            }
        ]
        versions = operator.list_versions()
        assert [version.status for version in versions[1:4]] == ["approved", "withdrawn", "unreviewed"]
        assert versions[1].review.operator_reason == "The audit passed."
        assert (operator.get_status().quorum, operator.get_federation().deadline_seconds) == (4, 1234)
        with pytest.raises(ConflictError, match="pruned"):
            operator.export_version(1, tmp_path / "export")
    assert run_json_command("replay", *trained.options, "--version", 2)["matches"]
    assert trained.run_round(range(4)).manifest.noise_variance > 0


def test_only_surviving_version_is_not_approved_after_its_withdrawal(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    operator, first = federation.operator, federation.run_round()
    operator.approve_version(1)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.run_round()
    operator.withdraw_version(1)

    for _ in range(2):
        assert restore_backup(cluster, tmp_path / "backup")["federations"][0]["best_version"] is None
        latest = federation.clients["member-00"].get_latest_version()
        assert (latest.model_digest, latest.status) == (first.model_digest, "unreviewed")


def test_restore_gives_no_catalog_row_to_another_class(cluster, tmp_path):
    operator = start_federation(cluster, tmp_path, 3).operator
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    operator.name_classes(CATALOG)
    operator.add_classes(["added", "retired"])
    operator.retire_classes(["retired", CATALOG[0]])
    expected = operator.get_catalog()

    restore_backup(cluster, tmp_path / "backup")
    assert operator.get_catalog() == expected
    operator.add_classes(["later"])
    assert operator.get_catalog().class_names == (*CATALOG, "added", "retired", "later")


def test_refitted_classifier_is_restored_with_the_version_that_published_it(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    for _ in range(2):
        run_measured_round(federation)
    expected_digest = compute_file_digest(federation.operator.download_model(1, refitted=True))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for name in cluster.nodes:
        cluster.copy_disk(name, tmp_path / name)
    run_measured_round(federation)
    federation.operator.add_classes(["added"])

    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    restore_backup(cluster, tmp_path / "backup")
    client = Client(federation.config_paths["member-00"], state_directory=tmp_path / "new-state")
    assert compute_file_digest(client.download_model(1, refitted=True)) == expected_digest
    assert run_json_command("replay", "--version", 2, "--config", cluster.operator_config_path)["matches"]
    assert client.get_version(2).refitted_by is None
    assert run_measured_round(federation).number == client.get_version(2).refitted_by


def back_up_metadata(cluster, path):
    run_cluster_command(cluster, "backup", "--output", path)
    run_cluster_command(cluster, "finish-backup", path)
    return path


@pytest.mark.parametrize("holder_count", [2, 3])
def test_repeated_restore_erases_only_the_erased_holder_of_a_name(cluster, tmp_path, holder_count):
    federation = start_federation(cluster, tmp_path, 3, quorum=2, max_rounds_per_week=20)
    operator, name = federation.operator, "member-02"
    federation.run_round()
    operator.remove_member(name)
    del federation.clients[name]
    successor = Client(operator.add_member(name, tmp_path / "second"))
    federation.run_round()
    federation.clients[name] = successor
    federation.run_round()
    backup = back_up_metadata(cluster, tmp_path / "backup")
    operator.erase_member(name, confirm=name)
    operator.remove_member(name)
    if holder_count == 3:
        operator.add_member(name, tmp_path / "third")

    for _ in range(2):
        restore_backup(cluster, backup)
    with pytest.raises(ConflictError, match="erased"):
        operator.export_version(1, tmp_path / "erased")
    assert operator.export_version(3, tmp_path / "kept").path.is_dir()


def test_restore_that_loses_the_best_version_deploys_the_one_approved_since_the_backup(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=20)
    federation.operator.approve_version(federation.run_round())
    federation.run_round()
    backup = back_up_metadata(cluster, tmp_path / "backup")
    federation.operator.approve_version(2)
    federation.operator.approve_version(federation.run_round())
    restore_backup(cluster, backup)
    assert federation.operator.get_best_version().manifest.restores_version == 2


def test_restore_that_loses_the_best_version_deploys_no_version_that_lost_its_comparison(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path, 4, max_rounds_per_week=20)
    operator = federation.operator
    for score in (0.8, 0.775):
        version = federation.run_round()
        backup = back_up_metadata(cluster, tmp_path / f"backup-{version.number}")
        for client in federation.clients.values():
            client.report_evaluation(version, score)
    assert (operator.get_approved_version().number, operator.get_best_version().number) == (2, 1)
    operator.approve_version(federation.run_round())
    for _ in range(2):
        assert restore_backup(cluster, backup)["federations"][0]["best_version"] == 1


def test_best_version_outlasts_the_restore_of_an_earlier_and_then_a_later_backup(cluster, tmp_path):
    federation, backups = start_federation(cluster, tmp_path, max_rounds_per_week=20), []
    for name in ("earlier", "later"):
        federation.operator.approve_version(federation.run_round())
        backups.append(back_up_metadata(cluster, tmp_path / name))
    for backup in backups:
        restore_backup(cluster, backup)
    assert federation.operator.get_best_version().manifest.restores_version == 2


def review_latest_version(federation, scores, refitted_score, refitted_scores=(), members=slice(None)):
    """``scores`` and ``refitted_scores`` are by version. Other refitted models get ``refitted_score``."""
    operator = federation.operator
    digest_scores = {operator.get_version(number).model_digest: score for number, score in enumerate(scores)}
    for number, score in dict(refitted_scores).items():
        digest_scores[compute_file_digest(operator.download_model(number, refitted=True))] = score
    for client in list(federation.clients.values())[members]:
        client.review_version(
            client.get_version(),
            lambda path: digest_scores.get(compute_file_digest(path), refitted_score),
            sample_count=10_000,
        )


def wait_for_recorded_review(cluster, origin):
    """Unlike an operator's command, a report does not wait for the nodes' records."""
    start_time = time.time()

    def has_review(node):
        record = load_record(node.config.revocation_file)
        # An earlier refresh may read the federation before the review's commit, and the reviews after it.
        is_current = record and record.checked_at.timestamp() >= start_time
        return is_current and any(origin in snapshot.reviews for snapshot in record.federations.values())

    wait_until(lambda: all(map(has_review, cluster.nodes.values())), f"the records of review {origin}")


def get_deployment(operator):
    best = operator.get_best_version()
    return best and (best.model_digest, best.is_refitted)


@pytest.mark.parametrize("cause", ["withdrawal", "restore"])
def test_initial_model_is_approved_only_with_the_refitted_classifier_that_won(cluster, tmp_path, cause):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.96)
    earlier_backup = back_up_metadata(cluster, tmp_path / "earlier")
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9], 0.96)
    expected = (operator.get_version(0).model_digest, True)
    assert get_deployment(operator) == expected
    wait_for_recorded_review(cluster, 1)
    later_backup = back_up_metadata(cluster, tmp_path / "later")
    run_measured_round(federation)

    if cause == "withdrawal":
        operator.withdraw_version(1)
    else:
        restore_backup(cluster, earlier_backup)
    assert (get_deployment(operator), operator.get_version(0).status) == (None, "unreviewed")
    if cause == "withdrawal":
        operator.approve_version(0)
        assert get_deployment(operator) == (expected[0], False)
    else:
        restore_backup(cluster, later_backup)
        assert get_deployment(operator) == expected


def test_records_that_lack_the_initial_approval_keep_its_dependence_in_a_later_backup(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.96)
    earlier_backup = back_up_metadata(cluster, tmp_path / "earlier")
    run_measured_round(federation)
    paths = [node.config.revocation_file for node in cluster.nodes.values()]
    wait_until(lambda: all((record := load_record(path)) and record.federations for path in paths))
    outdated_records = {path: path.read_bytes() for path in paths}
    review_latest_version(federation, [0.1, 0.9], 0.96)
    run_measured_round(federation)
    later_backup = back_up_metadata(cluster, tmp_path / "later")

    delete_metadata(cluster)
    for path, content in outdated_records.items():
        path.write_bytes(content)
    run_cluster_command(cluster, "restore", earlier_backup)
    cluster.restart(*cluster.nodes)
    operator.change_federation(deadline_seconds=1234)  # It waits for the records.
    restore_backup(cluster, later_backup)
    assert operator.get_version(0).status == "approved"
    operator.withdraw_version(1)
    assert get_deployment(operator) is None


def approve_refitted_initial_model(federation):
    review_latest_version(federation, [0.1], 0.96)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9], 0.96)
    assert get_deployment(federation.operator) == (federation.operator.get_version(0).model_digest, True)


def test_scores_of_a_classifier_that_was_withdrawn_since_win_no_comparison(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    approve_refitted_initial_model(federation)
    latest = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.9, 0.9], 0.5, {0: 0.96}, members=slice(3))
    federation.operator.withdraw_version(1)
    review_latest_version(federation, [0.1, 0.9, 0.9], 0.5, members=slice(3, None))
    assert get_deployment(federation.operator) == (latest.model_digest, False)


def test_operator_approves_the_initial_model_independently_of_its_classifier(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    approve_refitted_initial_model(federation)
    run_measured_round(federation)
    federation.operator.approve_version(0)
    federation.operator.withdraw_version(1)
    assert federation.operator.get_version(0).status == "approved"


def test_later_backup_keeps_the_initial_approval_after_a_lost_merge_renewed_it(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.96)
    earlier_backup = back_up_metadata(cluster, tmp_path / "earlier")
    approve_refitted_initial_model(federation)
    wait_for_recorded_review(cluster, 1)
    later_backup, expected = back_up_metadata(cluster, tmp_path / "later"), get_deployment(operator)
    restore_backup(cluster, earlier_backup)
    merged = run_measured_round(federation)
    scores = {operator.get_version(0).model_digest: 0.1, merged.model_digest: 0.9}
    for client in federation.clients.values():
        client.review_version(
            merged, lambda path: scores.get(compute_file_digest(path), 0.96), sample_count=10_000
        )
    assert get_deployment(operator) == expected
    wait_for_recorded_review(cluster, merged.number)
    restore_backup(cluster, later_backup)
    assert get_deployment(operator) == expected


def test_withdrawal_of_the_deployed_classifier_replaces_the_best_version(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8], 0.1)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8, 0.8], 0.9)
    latest = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8, 0.8, 0.8], 0.1, {1: 0.9})
    assert get_deployment(operator) == (operator.get_version(1).model_digest, True)
    operator.withdraw_version(2)
    assert get_deployment(operator) == (latest.model_digest, False)


@pytest.mark.parametrize("cause", ["reports", "restore", "rollback"])
def test_former_best_version_returns_without_the_classifier_that_replaced_it(cluster, tmp_path, cause):
    """The operator's rollback also withdraws that classifier, but selects the best version itself."""
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.9)
    first = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.6], 0.9)
    expected = (operator.get_version(0).model_digest, True)
    assert get_deployment(operator) == expected
    earlier_backup = back_up_metadata(cluster, tmp_path / "earlier")
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.6, 0.575], 0.96, {0: 0.9})
    assert get_deployment(operator) == (first.model_digest, True)

    if cause == "reports":
        run_measured_round(federation)
        review_latest_version(federation, [0.1, 0.6, 0.575, 0.2], 0.2, {0: 0.9, 1: 0.96})
        assert (get_deployment(operator), operator.get_version(2).status) == (expected, "withdrawn")
    elif cause == "restore":
        wait_for_recorded_review(cluster, 2)
        later_backup = back_up_metadata(cluster, tmp_path / "later")
        restore_backup(cluster, earlier_backup)
        assert get_deployment(operator) == expected
        restore_backup(cluster, later_backup)
        assert get_deployment(operator) == (first.model_digest, True)
    else:
        operator.roll_back(1)
        restore_backup(cluster, earlier_backup)
        assert get_deployment(operator) == (first.model_digest, False)


def test_restore_that_loses_a_withdrawn_best_version_returns_to_the_former_one(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    review_latest_version(federation, [0.1], 0.9)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.6], 0.9)
    backup_path = back_up_metadata(cluster, tmp_path / "backup")
    second, third = run_measured_round(federation), run_measured_round(federation)
    operator.approve_version(second.number)
    operator.approve_version(third.number)
    run_measured_round(federation)
    operator.withdraw_version(third.number)
    assert operator.get_best_version().number == second.number
    restore_backup(cluster, backup_path)
    assert get_deployment(operator) == (operator.get_version(0).model_digest, True)


def test_restore_keeps_the_rejection_of_a_classifier_by_a_review_without_a_verdict(cluster, tmp_path):
    federation = start_measured_federation(cluster, tmp_path)
    operator = federation.operator
    expected = (run_measured_round(federation).model_digest, False)
    review_latest_version(federation, [0.1, 0.8], 0.2)
    run_measured_round(federation)
    operator.change_federation(deadline_seconds=1234)  # It waits for the records, which then lack the review.
    backup = back_up_metadata(cluster, tmp_path / "backup")
    review_latest_version(federation, [0.1, 0.8, 0.765], 0.2)
    assert (get_deployment(operator), operator.get_version(2).status) == (expected, "unreviewed")
    wait_for_recorded_review(cluster, 2)
    restore_backup(cluster, backup)
    assert get_deployment(operator) == expected


def test_prune_outlasts_the_restore_of_an_earlier_and_then_a_later_backup(cluster, tmp_path):
    federation, backups = start_federation(cluster, tmp_path, max_rounds_per_week=20), []
    for name in ("earlier", "later"):
        federation.run_round()
        backups.append(back_up_metadata(cluster, tmp_path / name))
    federation.operator.prune_inputs(2)
    for backup in backups:
        restore_backup(cluster, backup)
    with pytest.raises(ConflictError, match="pruned"):
        federation.operator.export_version(2, tmp_path / "export")


@pytest.mark.xfail(reason="A restore repeats the prune.", raises=ConflictError, strict=True)
def test_latest_version_of_a_backup_replays_after_a_later_prune(cluster, tmp_path):
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=20)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")  # Its hold keeps the chunks.
    federation.run_round()
    federation.operator.prune_inputs(1)
    restore_backup(cluster, tmp_path / "backup")
    federation.operator.export_version(1, tmp_path / "export")
    assert any((tmp_path / "export").iterdir())


def test_empty_store_does_not_advance_the_time_until_which_revocations_are_known(cluster, tmp_path):
    start_federation(cluster, tmp_path)
    paths = [node.config.revocation_file for node in cluster.nodes.values()]
    wait_until(lambda: all(load_record(path).federations for path in paths), "the records")
    backup = back_up_metadata(cluster, tmp_path / "backup")
    delete_metadata(cluster)
    loss_time = time.time()
    cluster.restart(*cluster.nodes)
    report = restore_backup(cluster, backup)
    assert datetime.fromisoformat(report["revocations_known_until"]).timestamp() <= loss_time

    delete_metadata(cluster)
    for path in paths:
        path.unlink()
    cluster.restart(*cluster.nodes)
    assert restore_backup(cluster, backup)["revocations_known_until"] is None


@pytest.mark.parametrize("has_record", [True, False])
def test_federation_in_an_empty_store_does_not_advance_the_time_of_others(cluster, tmp_path, has_record):
    start_federation(cluster, tmp_path)
    record_path = cluster.nodes["node-1"].config.revocation_file
    wait_until(lambda: load_record(record_path).federations, "the record")
    backup = back_up_metadata(cluster, tmp_path / "backup")
    delete_metadata(cluster)
    loss_time = time.time()
    if not has_record:
        record_path.unlink()
    cluster.restart(*cluster.nodes)
    name = start_federation(cluster, tmp_path).name
    wait_until(lambda: record_path.exists() and name in record_path.read_text(), "the new federation")
    known_until = restore_backup(cluster, backup)["revocations_known_until"]
    assert datetime.fromisoformat(known_until).timestamp() <= loss_time if has_record else known_until is None


@pytest.mark.anyio
async def test_snapshot_with_more_new_members_than_a_transaction_has_operations_is_applied(cluster, tmp_path):
    name, config = start_federation(cluster, tmp_path).name, cluster.nodes["node-1"].config
    (snapshot,) = wait_until(lambda: load_record(config.revocation_file).federations, "the record").values()
    members = (*snapshot.federation.members, *(f"new-{index}" for index in range(1500)))
    later = snapshot.federation.model_copy(update={"members": members, "token_generation": 1500})
    async with config.create_store() as store:
        repository = Repository(store, time.time)
        await apply_snapshot(repository, snapshot.model_copy(update={"federation": later}))
        assert (await repository.read_federation(name)).members == members
