"""A backup's node records can list a voter that has left since."""

import asyncio
import shutil
from unittest import mock

from fedmerge.cluster import recovery
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS, add_voter
from tests.cluster.test_restored_history import run_cluster_command
from tests.cluster.test_revocations import start_metadata_only
from tests.support.waiting import wait_until

cluster = test_operations.cluster


def wait_for_voter_list_update(config):
    """Each update starts by writing a missing voter list, so a whole update lies between two writes."""
    for _ in range(2):
        config.voter_list_path.unlink(missing_ok=True)
        wait_until(config.voter_list_path.exists, "an update of the voter list")


def test_voters_ignore_the_node_records_of_an_unfinished_restore(cluster, tmp_path):
    removed_host = "127.0.0.4"
    add_voter(cluster, removed_host)
    test_operations.run_cluster_command(cluster, "nodes", "--wait")
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for command in ("drain-node", "remove-node"):
        test_operations.run_cluster_command(cluster, command, removed_host)
    cluster.kill(*cluster.nodes)
    for host in HOSTS:
        shutil.rmtree(cluster.nodes[host].config.data_directory)
        cluster.nodes[host].config.revocation_file.unlink()
        start_metadata_only(cluster.nodes[host])
    mark_voters_restored = recovery.mark_voters_restored

    async def mark_voters_after_update(repository):
        await asyncio.to_thread(wait_for_voter_list_update, cluster.nodes[HOSTS[0]].config)
        await mark_voters_restored(repository)

    with mock.patch.object(recovery, "mark_voters_restored", mark_voters_after_update):
        run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.kill(*HOSTS)
    cluster.start(*HOSTS)
    wait_until(lambda: test_operations.try_declare_lost(cluster, removed_host), "the cluster to serve")
