"""A publication counts toward the weekly limit, also if the metadata is lost before a record's next poll."""

import asyncio
import time

import pytest

from fedmerge.rounds.repository import Repository
from tests.cluster.test_restored_history import restore_backup, run_cluster_command
from tests.node import test_coordinator_faults
from tests.support.federations import start_federation
from tests.support.waiting import wait_until

start_cluster = test_coordinator_faults.start_cluster


async def read_publication_times(cluster, name):
    async with cluster.nodes["node-1"].config.create_store() as store:
        return (await Repository(store, time.time).read_federation(name)).publication_times


@pytest.mark.parametrize("follower_name", ["node-1", "node-2"])
def test_weekly_limit_counts_a_publication_that_no_node_has_recorded(start_cluster, tmp_path, follower_name):
    """The restore reads only the record of node-1."""
    cluster = start_cluster(node_count=2)
    cluster.write_control("no-record-poll")
    cluster.write_control(f"{follower_name}.follower")
    cluster.restart(*cluster.nodes)
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    version = federation.run_round()
    assert version.model_digest not in cluster.nodes["node-1"].config.revocation_file.read_text()
    for _ in range(2):
        restore_backup(cluster, tmp_path / "backup")
        publication_times = asyncio.run(read_publication_times(cluster, federation.name))
        assert len(publication_times) == 1
        assert publication_times[0] >= version.manifest.published_at.timestamp()


@pytest.mark.xfail(
    reason="No record that the restore reads has the round.", raises=AssertionError, strict=True
)
def test_weekly_limit_counts_a_publication_that_the_restoring_node_missed(start_cluster, tmp_path):
    cluster = start_cluster()
    federation = start_federation(cluster, tmp_path, 3)
    wait_until(lambda: federation.name in cluster.nodes["node-1"].config.revocation_file.read_text())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    cluster.kill("node-1")
    federation.run_round()
    restore_backup(cluster, tmp_path / "backup")
    assert len(asyncio.run(read_publication_times(cluster, federation.name))) == 1
