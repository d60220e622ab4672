"""With the nodes' commit logs, a loss of the metadata store loses nothing that was confirmed."""

import pytest

from fedmerge import Client, ConflictError
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.metadata.commit_log import DATABASE_NAME
from fedmerge.node.commit_log.peers import get_log_directory
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.restores import (
    assert_refused,
    delete_commit_logs,
    delete_etcd_data,
    restore_backup,
    revert_to_backup,
    run_cluster_command,
    start_metadata_only,
    wait_until_logged,
)
from tests.support.training import TrainedFederation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def describe_federation(operator):
    return (
        operator.get_federation(),
        operator.list_versions(),
        operator.get_catalog(),
        operator.list_evaluations(),
    )


def list_audit_actions(operator):
    return [(entry.time, entry.action) for entry in operator.list_audit_entries()]


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_open_round_continues_after_a_restore_without_a_backup(start_cluster, tmp_path, metadata):
    cluster = start_cluster(metadata=metadata)
    federation = start_federation(cluster, tmp_path, 5, quorum=4)
    operator, first = federation.operator, federation.run_round()
    *clients, removed_client = federation.clients.values()
    clients[0].report_evaluation(first, 0.5)
    operator.approve_version(first.number, "The audit passed.")
    operator.remove_member("member-04")
    updates = [federation.create_update(seed, first.number) for seed in range(4)]
    expected, expected_actions = describe_federation(operator), list_audit_actions(operator)
    receipts = [clients[index].upload(updates[index]) for index in range(2)]

    report = restore_backup(cluster)
    assert (report["is_complete"], report["missing_logs"]) == (True, [])
    assert report["federations"][0]["first_lost_round"] is None
    assert describe_federation(operator) == expected
    assert list_audit_actions(operator)[: len(expected_actions)] == expected_actions
    assert clients[0].list_evaluations()[0].own.published_score == 0.5
    assert_refused(removed_client)
    assert operator.get_status().accepted_members == ("member-00", "member-01")
    assert [client.upload(update) for client, update in zip(clients, updates, strict=True)][:2] == receipts
    second = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert (second.number, len(second.manifest.inputs), second.manifest.first_lost_version) == (2, 4, None)
    for version in (first, second):
        assert operator.replay_on_cluster(version.number) == version.model_digest


@pytest.mark.parametrize("lost_name", ["node-1", "node-2", "node-3"])
def test_last_confirmed_commit_survives_the_loss_of_etcd_and_of_any_one_log(
    start_cluster, tmp_path, lost_name
):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    path = federation.operator.rotate_token("member-00", tmp_path / "new")
    cluster.kill(*cluster.nodes)
    if lost_name == "node-2":
        for file_path in get_log_directory(cluster.nodes[lost_name].config).glob(DATABASE_NAME + "*"):
            file_path.write_bytes(file_path.read_bytes()[: file_path.stat().st_size // 2])
    else:
        delete_commit_logs(cluster, lost_name)
    cluster.nodes[lost_name] = cluster.nodes.pop(lost_name)  # The command runs on the first node.
    report = restore_backup(cluster)
    assert (report["is_complete"], report["missing_logs"]) == (True, [lost_name])
    assert_refused(federation.clients["member-00"])
    assert Client(path).get_status().round == 1


def test_older_backups_and_disks_revive_nothing(start_cluster, tmp_path):
    cluster = start_cluster()
    trained, deleted = TrainedFederation(cluster, tmp_path, 6), start_federation(cluster, tmp_path)
    operator, monitoring = trained.operator, MonitoringClient(trained.operator)
    config = ("--config", cluster.operator_config_path)
    kept_ids = list_stored_ids(cluster)
    deleted.run_round()
    deleted_ids = list_stored_ids(cluster) - kept_ids
    for name in ("kept", "removed"):
        monitoring.add_webhook(name, cluster.nodes["node-1"].config.url)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "older")
    versions = []
    for _ in range(2):
        versions.append(trained.run_round(range(6)))
        deleted_ids.add(trained.receipts[5].upload_id)
    trained.clients[4].report_evaluation(1, 0.5)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")

    revoked_clients = trained.clients[3:]
    for member in ("member-04", "member-05"):
        operator.remove_member(member)
    trained.clients[3] = Client(operator.rotate_token("member-03", tmp_path / "new"))
    trained.clients[4] = Client(operator.add_member("member-04", tmp_path / "new"))
    run_json_command("cluster", "drain-node", "node-3", *config)
    for name in cluster.nodes:
        cluster.copy_disk(name, tmp_path / name)
    operator.erase_member("member-05", confirm="member-05", wait_seconds=0)
    operator.roll_back(1, round_number=3)
    deleted.operator.delete_federation(confirm=deleted.name, wait_seconds=0)
    monitoring.remove_webhook("removed")
    run_json_command("cluster", "remove-node", "node-3", *config)

    for path in (tmp_path / "older", tmp_path / "backup"):
        for name in cluster.nodes:
            cluster.restore_disk(name, tmp_path / name)
        assert restore_backup(cluster, path)["is_complete"]
        assert_refused(*revoked_clients, *deleted.clients.values())
        assert [webhook.name for webhook in monitoring.list_webhooks()] == ["kept"]
        assert run_json_command("cluster", "nodes", *config)["nodes"][2]["state"] == "removed"
        wait_until(lambda: [status.state for status in operator.list_deletions()] == ["complete"] * 2)
        assert not deleted_ids & list_stored_ids(cluster, "node-1", "node-2")

    assert (operator.get_version().number, operator.get_version().model_digest) == (
        3,
        versions[0].model_digest,
    )
    assert operator.get_version(2).status == "withdrawn"
    with pytest.raises(ConflictError, match="member-05"):
        operator.replay_on_cluster(2)
    assert not any(summary.own for summary in trained.clients[4].list_evaluations())
    manifest = trained.run_round(range(5)).manifest
    assert (len(manifest.inputs), manifest.missing_members) == (5, ())


def test_decisions_after_the_backup_survive_and_a_prune_spares_the_latest_version(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=3)
    operator = federation.operator
    operator.approve_version(federation.run_round().number)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.run_round()
    latest = federation.run_round()
    operator.approve_version(2)
    operator.withdraw_version(1)
    operator.prune_inputs(1)
    operator.change_federation(deadline_seconds=1234)
    operator.name_classes(["apple", "bread", "cheese", "dates"])
    operator.add_classes(["eggs", "flour"])
    operator.retire_classes(["flour", "apple"])
    later, expected = start_federation(cluster, tmp_path), describe_federation(operator)

    assert restore_backup(cluster, tmp_path / "backup")["lost_federations"] == []
    assert describe_federation(operator) == expected
    assert operator.get_status().state == "scheduled"
    assert operator.replay_on_cluster(operator.get_version().number) == latest.model_digest
    with pytest.raises(ConflictError, match="pruned"):
        operator.export_version(1, tmp_path / "export")
    assert later.run_round().number == 1


def test_members_continue_from_the_latest_version_that_the_restored_disks_have(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    kept, client = federation.run_round(), federation.clients["member-00"]
    for name in cluster.nodes:
        cluster.copy_disk(name, tmp_path / name)
    federation.run_round()
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)

    (loss,) = restore_backup(cluster)["federations"]
    assert (loss["last_kept_version"], loss["last_known_version"], loss["first_lost_round"]) == (1, 2, 3)
    restored = client.verify_model(client.download_model())
    assert (client.get_latest_version().number, restored.model_digest) == (3, kept.model_digest)
    assert federation.run_round().manifest.base_digest == kept.model_digest
    run_json_command("cluster", "nodes", "--wait", "--config", cluster.operator_config_path)


def test_forced_quorum_takes_what_the_survivor_missed_from_another_log(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    cluster.kill("node-1")
    version = federation.run_round()
    revoked_client = federation.clients["member-00"]
    federation.clients["member-00"] = Client(federation.operator.rotate_token("member-00", tmp_path / "new"))
    delete_etcd_data(cluster, "node-2", "node-3")
    start_metadata_only(cluster.nodes["node-2"])
    assert run_cluster_command(cluster, "force-quorum")["is_complete"]
    cluster.restart(*cluster.nodes)
    assert_refused(revoked_client)
    assert federation.operator.get_version() == version
    assert federation.run_round().number == 2


def test_log_of_an_abandoned_history_is_ignored_although_its_revision_is_higher(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for deadline_seconds in range(1000, 1150):
        federation.operator.change_federation(deadline_seconds=deadline_seconds)
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until_logged(cluster, "federation_deleted")
    restore_backup(cluster, tmp_path / "backup", "--undo-revocations", names=("node-1", "node-2"))
    version = federation.run_round()

    assert restore_backup(cluster)["is_complete"]
    assert federation.clients["member-00"].get_latest_version() == version


def test_undo_revocations_reports_the_federations_that_it_loses(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation = start_federation(cluster, tmp_path)
    assert revert_to_backup(cluster, tmp_path / "backup")["lost_federations"] == [federation.name]
    assert_refused(*federation.clients.values())
    assert revert_to_backup(cluster, tmp_path / "backup")["lost_federations"] == []
