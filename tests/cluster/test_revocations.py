"""A loss of metadata undoes no revocation, deletion or withdrawal, and no use of the weekly limit."""

import asyncio
import socket

import pytest

from fedmerge import AuthenticationError, Client, ConflictError
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster import backup
from fedmerge.errors import UnavailableError
from fedmerge.protocol.tokens import hash_token
from tests.cluster.test_restored_history import delete_metadata, restore_backup, run_cluster_command
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until


def assert_revoked(*clients):
    for client in clients:
        with pytest.raises(AuthenticationError):
            client.get_status()


def start_metadata_only(node):
    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((node.config.address, node.config.peer_port)) == 0

    node.command.append("--metadata-only")
    node.start()
    node.command.pop()
    wait_until(is_listening)


def test_restore_repeats_what_was_revoked_after_the_backup(start_cluster, tmp_path):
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

    for path in (tmp_path / "older", tmp_path / "backup"):  # The operator takes the wrong file first.
        for name in cluster.nodes:
            cluster.restore_disk(name, tmp_path / name)
        assert restore_backup(cluster, path)["federations_without_tokens"] == []
        assert_revoked(*revoked_clients, *deleted.clients.values())
        assert [webhook.name for webhook in monitoring.list_webhooks()] == ["kept"]
        assert run_json_command("cluster", "nodes", *config)["nodes"][2]["state"] == "removed"
        wait_until(lambda: [status.state for status in operator.list_deletions()] == ["complete"] * 2)
        assert not deleted_ids & list_stored_ids(cluster, "node-1", "node-2")

    assert operator.get_version().model_digest == versions[0].model_digest
    assert operator.get_version(2).status == "withdrawn"
    with pytest.raises(ConflictError, match="member-05"):
        operator.replay_on_cluster(2)
    assert [summary.own for summary in trained.clients[4].list_evaluations()] == [None]
    manifest = trained.run_round(range(5)).manifest
    assert (len(manifest.inputs), manifest.missing_members) == (5, ())


def test_weekly_limit_counts_the_lost_rounds(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    version = federation.run_round()
    wait_until(lambda: version.model_digest in cluster.nodes["node-1"].config.revocation_file.read_text())
    restore_backup(cluster, tmp_path / "backup")
    assert federation.operator.get_status().state == "scheduled"


def test_weekly_limit_counts_the_round_of_the_backup_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=3)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    version = federation.run_round()
    wait_until(lambda: version.model_digest in cluster.nodes["node-1"].config.revocation_file.read_text())
    restore_backup(cluster, tmp_path / "backup")
    assert federation.operator.get_status().state == "open"


def test_weekly_limit_counts_a_round_whose_uploads_are_all_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=2)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.clients["member-00"].upload(federation.create_update(0, base_version=1))
    restore_backup(cluster, tmp_path / "backup")
    assert federation.operator.get_status().state == "scheduled"


def test_restore_without_a_record_revokes_all_tokens_unless_the_operator_keeps_them(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    federation.operator.approve_version(federation.run_round().number)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    cluster.kill(*cluster.nodes)
    cluster.nodes["node-1"].config.revocation_file.write_text("{")

    document = restore_backup(cluster, tmp_path / "backup")
    assert (document["revocations_known_until"], document["federations_without_tokens"]) == (
        None,
        [federation.name],
    )
    assert_revoked(*federation.clients.values())
    assert Client(federation.operator.rotate_token("member-00", tmp_path / "new")).get_status().round == 3
    assert federation.operator.get_version(1).status == "unreviewed"
    restore_backup(cluster, tmp_path / "backup", "--undo-revocations")
    assert federation.operator.get_version(1).status == "approved"
    assert len(federation.run_round().manifest.inputs) == 3


def test_restore_that_is_interrupted_after_each_commit_keeps_the_valid_tokens(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained, config = TrainedFederation(cluster, tmp_path, 4), cluster.nodes["node-1"].config
    trained.run_round(range(4))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    trained.operator.remove_member("member-03")
    trained.operator.erase_member("member-03", confirm="member-03", wait_seconds=0)
    trained.operator.approve_version(1)

    async def try_restore(max_commit_count):
        async with config.create_store() as store:
            commit, permits = store.commit, iter(range(max_commit_count))

            async def commit_until_limit(*arguments):
                if next(permits, None) is None:
                    raise UnavailableError("metadata_unavailable", "max_commit_count is reached.")
                return await commit(*arguments)

            store.commit = commit_until_limit
            try:
                return (await backup.restore_metadata(store, tmp_path / "backup", config))[1]
            except UnavailableError:
                return None

    for commit_count in range(100):
        delete_metadata(cluster)
        if asyncio.run(try_restore(commit_count)):
            break
        report = asyncio.run(try_restore(100))
        assert (report.federations_without_tokens, report.federations[0].restored_version) == ([], 1)
        assert report.federations[0].best_version is not None
        assert (report.federations[0].last_kept_version, report.federations[0].first_lost_round) == (1, 2)
    cluster.restart(*cluster.nodes)
    assert_revoked(trained.clients[3])
    assert trained.run_round(range(3)).manifest.missing_members == ()


def test_forced_quorum_takes_a_revocation_that_the_survivor_missed_from_another_node(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    cluster.kill("node-1")
    rotated = Client(federation.operator.rotate_token("member-00", tmp_path / "new"))
    # The call waits for a node's record only for 3 s, which an overloaded node can exceed.
    record_path = cluster.nodes["node-2"].config.revocation_file
    wait_until(lambda: hash_token(rotated.credentials.token) in record_path.read_text(), "the record")
    for name in ("node-2", "node-3"):
        cluster.delete_disk(name)
    start_metadata_only(cluster.nodes["node-2"])
    run_cluster_command(cluster, "force-quorum")
    cluster.restart(*cluster.nodes)
    assert_revoked(federation.clients["member-00"])
    assert rotated.get_status().round == 2
