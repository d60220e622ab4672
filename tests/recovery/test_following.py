"""Each node's commit log follows the metadata store, and no answer precedes it."""

import asyncio
import base64
import shutil
import sqlite3
from contextlib import closing

import pytest

from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.cluster.administration import NodeAdministration
from fedmerge.cluster.recovery.loading import read_snapshot
from fedmerge.metadata.commit_log import DATABASE_NAME
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.commit_log.peers import get_log_directory, read_intact_log
from tests.api.federation import Federation, get_error
from tests.support.federations import start_federation
from tests.support.restores import wait_until_logged
from tests.support.waiting import wait_until


def list_log_alerts(cluster):
    alerts = MonitoringClient(OperatorClient(cluster.operator_config_path)).get_report().alerts
    return [alert.subject for alert in alerts if alert.name == "commit_log_failing"]


def wait_for_equal_log(config):
    async def is_equal():
        async with config.create_store() as store:
            stored, log = await read_snapshot(store, 0.0), read_intact_log(config)
        lease = {LEASE_PATH: None}
        return log and log.is_original and log.snapshot.entries | lease == stored.entries | lease

    wait_until(lambda: asyncio.run(is_equal()), f"the log of {config.name} to equal the store")


def read_log_bytes(cluster):
    directories = [get_log_directory(node.config) for node in cluster.nodes.values()]
    return b"".join(path.read_bytes() for directory in directories for path in directory.iterdir())


def test_nothing_is_confirmed_or_revealed_while_only_one_log_is_writable(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = Federation(cluster, tmp_path)
    wait_until_logged(cluster, federation.operator.federation)
    directories = [get_log_directory(cluster.nodes[name].config) for name in ("node-1", "node-2")]

    def block_directory(directory):
        directory.parent.rename(tmp_path / directory.name)
        while not directory.parent.is_file():  # The node can create the directory again meanwhile.
            shutil.rmtree(directory.parent, ignore_errors=True)
            directory.parent.touch()

    block_directory(directories[0])
    assert federation.send("cancel_round", body={"reason": "first"}, round=1).status == 200
    wait_until(lambda: federation.operator.get_cluster_status().fault_tolerance[0].survivable_count == 0)
    assert "commit_logs" in federation.operator.get_cluster_status().fault_tolerance[0].limited_by

    def end_wait(cause):
        if "commit log of node node-1" in cause:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        NodeAdministration(federation.operator).wait_until_healthy(end_wait)
    block_directory(directories[1])
    response = federation.send("cancel_round", body={"reason": "second"}, round=2)
    assert get_error(response) == (503, "commit_log_unavailable")
    for index in range(3):
        assert get_error(federation.send("get_status", node=index)) == (503, "commit_log_unavailable")
    response = federation.send("cancel_round", body={"reason": "third"}, round=2)
    assert get_error(response) == (503, "commit_log_unavailable")  # A refusal would confirm the second.
    for route_name in ("list_audit_entries", "list_deletions", "list_operators"):
        assert get_error(federation.send(route_name)) == (503, "commit_log_unavailable")
    wait_until(lambda: list_log_alerts(cluster) == ["node-1", "node-2"], "the alerts")

    for directory in directories:
        directory.parent.unlink()
    assert federation.operator.get_status().round == 3
    wait_until(lambda: not list_log_alerts(cluster), "the end of the alerts")


def test_node_catches_up_after_100_rounds_whose_revisions_etcd_has_compacted(start_cluster, tmp_path):
    async def compact_revisions(config):
        async with config.create_etcd_gateway() as gateway:
            header = (await gateway.call("/v3/kv/range", {"key": base64.b64encode(b"a").decode()}))["header"]
            await gateway.call_member(
                config.etcd_url, "/v3/kv/compaction", {"revision": header["revision"]}, 60
            )

    async def commit_write(config, write):
        async with config.create_store() as store:
            await store.commit([], [write])

    cluster = start_cluster(node_count=4, metadata="etcd")
    federation, config = start_federation(cluster, tmp_path, 3), cluster.nodes["node-1"].config
    asyncio.run(commit_write(config, Put("temporary", b"deleted-meanwhile")))
    wait_until_logged(cluster, "deleted-meanwhile")
    cluster.kill("node-4")
    for _ in range(100):
        federation.operator.cancel_round("Testing.")
    asyncio.run(commit_write(config, Delete("temporary")))
    asyncio.run(compact_revisions(config))
    cluster.restart("node-4")
    wait_for_equal_log(cluster.nodes["node-4"].config)


def test_damaged_log_is_replaced_at_the_start(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, config = start_federation(cluster, tmp_path), cluster.nodes["node-2"].config
    wait_until_logged(cluster, federation.name)
    cluster.kill("node-2")
    with closing(sqlite3.connect(get_log_directory(config) / DATABASE_NAME)) as connection, connection:
        connection.execute("DELETE FROM entries WHERE key LIKE '%/tokens'")
    assert read_intact_log(config) is None
    config.revocation_file.write_text("{}")
    cluster.restart("node-2")
    wait_for_equal_log(config)
    assert not config.revocation_file.exists()


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_complete_erasure_and_deletion_have_reached_the_files_of_every_log(start_cluster, tmp_path, metadata):
    cluster = start_cluster(metadata=metadata)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    receipt = federation.clients["member-03"].upload(federation.create_update(0))
    federation.operator.remove_member("member-03")
    wait_until_logged(cluster, "member_removed")
    entries = read_intact_log(cluster.nodes["node-1"].config).snapshot.entries
    descriptor, tokens = (
        next(entry.value[:100] for key, entry in entries.items() if key.endswith(suffix))
        for suffix in (f"descriptors/{receipt.upload_id}", "/tokens")
    )
    assert descriptor in read_log_bytes(cluster)

    assert federation.operator.erase_member("member-03", confirm="member-03").deletion.state == "complete"
    assert (descriptor in read_log_bytes(cluster), tokens in read_log_bytes(cluster)) == (False, True)
    assert federation.operator.delete_federation(confirm=federation.name).state == "complete"
    assert tokens not in read_log_bytes(cluster)
