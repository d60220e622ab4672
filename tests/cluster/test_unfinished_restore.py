"""A backup's node records can list a voter that has left since."""

import asyncio
import shutil
from unittest import mock

from fedmerge.cluster.recovery import procedure
from tests.cluster import test_operations
from tests.cluster.test_operations import HOSTS, add_voter
from tests.support.restores import delete_commit_logs, run_cluster_command, start_metadata_only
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
    delete_commit_logs(cluster)
    for host in HOSTS:
        shutil.rmtree(cluster.nodes[host].config.data_directory)
        start_metadata_only(cluster.nodes[host])
    ensure_formats = procedure.ensure_formats  # It precedes the marking of the nodes as restored.

    async def ensure_formats_after_update(*arguments):
        await asyncio.to_thread(wait_for_voter_list_update, cluster.nodes[HOSTS[0]].config)
        await ensure_formats(*arguments)

    with mock.patch.object(procedure, "ensure_formats", ensure_formats_after_update):
        run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.kill(*HOSTS)
    cluster.start(*HOSTS)
    wait_until(lambda: test_operations.try_declare_lost(cluster, removed_host), "the cluster to serve")
