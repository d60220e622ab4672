"""A backup from before an upgrade does not return the cluster to the earlier merge algorithm."""

import asyncio

import pytest

from fedmerge import ConflictError
from fedmerge.membership.records import build_record_writes, read_node_records
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.node.commit_log.peers import read_logged_nodes
from tests.support.federations import start_federation
from tests.support.restores import delete_commit_logs, delete_metadata, run_cluster_command
from tests.support.waiting import wait_until

PREVIOUS_VERSION = NEWEST_ALGORITHM_VERSION - 1
NOISY_VERSION = 3  # The last algorithm that adds noise to a repeated merge.


async def write_previous_version(config, version):
    async with config.create_store() as store:
        for node in await read_node_records(store):
            previous_node = node.model_copy(update={"algorithm_version": version})
            await store.commit([], build_record_writes(previous_node))


@pytest.mark.parametrize(
    ("recorded_version", "options"),
    [
        (NEWEST_ALGORITHM_VERSION, ()),
        (NEWEST_ALGORITHM_VERSION, ("--undo-revocations",)),
        (PREVIOUS_VERSION, ()),
        (PREVIOUS_VERSION, ("--undo-revocations",)),
        (NOISY_VERSION, ("--undo-revocations",)),
        (None, ()),
    ],
)
def test_only_a_commit_log_shows_that_a_stopped_node_was_not_upgraded(
    start_cluster, tmp_path, recorded_version, options
):
    cluster = start_cluster(node_count=3)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    federation.run_round()
    config, running_names = cluster.nodes["node-1"].config, ("node-1", "node-2")

    def wait_for_recorded_version(expected_version):
        wait_until(lambda: read_logged_nodes(config)[2].algorithm_version == expected_version)

    cluster.kill(*cluster.nodes)
    asyncio.run(write_previous_version(config, min(recorded_version or PREVIOUS_VERSION, PREVIOUS_VERSION)))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_commit_logs(cluster)
    if recorded_version is None:
        options = ("--undo-revocations",)  # Keeps the backup's tokens.
    else:
        cluster.restart(*cluster.nodes)
        if recorded_version < NEWEST_ALGORITHM_VERSION:
            cluster.kill(*cluster.nodes)
            asyncio.run(write_previous_version(config, recorded_version))
            cluster.restart(*running_names)
        wait_for_recorded_version(recorded_version)

    for _ in range(2):  # The second restore reads the commit log that followed the first.
        delete_metadata(cluster)
        report = run_cluster_command(cluster, "restore", tmp_path / "backup", *options)
        cluster.restart(*running_names)
        assert report["is_complete"] == (not options)
        if options:  # The next merge may repeat a lost one.
            update = federation.create_update(0, federation.operator.get_version().number)
            with pytest.raises(ConflictError, match="replaces an undone merge"):
                federation.clients["member-00"]._send_update(update, False, None, {})
        manifest = federation.run_round().manifest
        assert manifest.algorithm_version == (recorded_version or NEWEST_ALGORITHM_VERSION)
        assert bool(manifest.noise_variance) == (bool(options) and recorded_version == NOISY_VERSION)
        wait_for_recorded_version(recorded_version)
