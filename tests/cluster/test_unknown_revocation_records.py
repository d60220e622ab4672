"""Only a node that the recovery did not ask has the record of a revocation."""

import pytest

from fedmerge import AuthenticationError, Client
from fedmerge.node.revocations import load_record
from fedmerge.protocol.tokens import hash_token
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS
from tests.cluster.test_restored_history import delete_metadata, run_cluster_command
from tests.cluster.test_revocations import assert_revoked, start_metadata_only
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import wait_until

cluster = test_operations.cluster

ADDED_HOST = "127.0.0.4"


def wait_for_recovered_record(path):
    wait_until(lambda: load_record(path).list_federations()[0].get_epoch(), f"the recovery in {path}")


@pytest.mark.parametrize(
    "is_restarted",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="The recovery lacks that node's address."))],
)
def test_forced_quorum_takes_a_revocation_from_a_node_that_was_added_later(cluster, tmp_path, is_restarted):
    federation, (survivor, *lost_voters) = start_federation(cluster, tmp_path, 3), HOSTS
    port = cluster.nodes[survivor].config.api_port
    survivor_record_path = cluster.nodes[survivor].config.revocation_file
    wait_until(lambda: survivor_record_path.exists() and federation.name in survivor_record_path.read_text())
    cluster.nodes[survivor].stop()
    run_json_command("cluster", "add-node", ADDED_HOST, "--port", port, "--cluster-dir", cluster.bundles.path)
    added = cluster.add_node(cluster.bundles.get_config_path(ADDED_HOST))
    added.start()
    rotated = Client(federation.operator.rotate_token("member-00", tmp_path / "new"))
    wait_until(added.config.revocation_file.exists)
    wait_until(lambda: hash_token(rotated.credentials.token) in added.config.revocation_file.read_text())
    cluster.kill(ADDED_HOST)
    for name in lost_voters:
        cluster.delete_disk(name)
        cluster.nodes[name].config.revocation_file.unlink()

    start_metadata_only(added)
    run_cluster_command(cluster, "force-quorum")
    cluster.kill(ADDED_HOST)
    cluster.restart(*HOSTS)
    if is_restarted:
        cluster.restart(ADDED_HOST)
        wait_for_recovered_record(added.config.revocation_file)
    assert_revoked(federation.clients["member-00"])
    federation.clients["member-01"].get_status()


@pytest.mark.parametrize("undo_revocations", [False, True])
def test_node_that_the_restore_did_not_ask_repeats_only_its_revocations(
    start_cluster, tmp_path, undo_revocations
):
    cluster = start_cluster(node_count=4)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator, clients = federation.operator, federation.clients
    wait_until(lambda: federation.name in cluster.nodes["node-1"].config.revocation_file.read_text())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    cluster.kill("node-1", "node-2")
    operator.remove_member("member-00")
    rotated = Client(operator.rotate_token("member-01", tmp_path / "lost"))
    paths = [cluster.nodes[name].config.revocation_file for name in ("node-3", "node-4")]
    wait_until(lambda: all(hash_token(rotated.credentials.token) in path.read_text() for path in paths))
    delete_metadata(cluster)
    options = ["--undo-revocations"] if undo_revocations else []
    run_cluster_command(cluster, "restore", tmp_path / "backup", *options)
    cluster.restart("node-1", "node-2")
    new_client = Client(operator.rotate_token("member-02", tmp_path / "new"))

    cluster.restart("node-3", "node-4")
    for path in paths:
        wait_for_recovered_record(path)
    valid_clients, earlier_clients = [new_client, clients["member-03"]], list(clients.values())[:2]
    details = [entry.details for entry in operator.list_audit_entries() if entry.action == "tokens_revoked"]
    if undo_revocations:
        valid_clients += earlier_clients
        assert details == []
    else:
        assert_revoked(*earlier_clients)
        assert details == [{"members": ["member-00", "member-01"]}]
    for client in valid_clients:
        client.get_status()


@pytest.mark.xfail(
    reason="A record of a later epoch counts as newer.", raises=AuthenticationError, strict=False
)
def test_record_of_an_abandoned_restore_revokes_no_token(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    federation = start_federation(cluster, tmp_path, 3)
    wait_until(lambda: federation.name in cluster.nodes["node-1"].config.revocation_file.read_text())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_metadata(cluster)
    record_path = cluster.nodes["node-3"].config.revocation_file
    record_path.unlink(missing_ok=True)  # So the first restore revokes all tokens.
    config_path = cluster.bundles.get_config_path("node-3")
    run_json_command("cluster", "restore", tmp_path / "backup", "--config", config_path)
    cluster.restart("node-3", "node-4")
    wait_until(lambda: record_path.exists() and federation.name in record_path.read_text())

    delete_metadata(cluster)
    abandoned_epoch = load_record(record_path).list_federations()[0].get_epoch()
    run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*cluster.nodes)
    wait_until(lambda: load_record(record_path).list_federations()[0].get_epoch() > abandoned_epoch)
    for client in federation.clients.values():
        assert client.get_status().federation == federation.name
