"""A commit and the health figures count only the replicas that the disks hold."""

import os
import shutil

import pytest

from fedmerge.membership.records import NodeState
from fedmerge.storage.disk_check import DiskChecker
from fedmerge.storage.replication import Replicator
from tests.storage.storage_cluster import Upload, create_update, is_object_lost
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

NO_MAINTENANCE = {
    "maintenance_interval_seconds": 3600,
    "min_scrub_interval_seconds": 3600,
    "third_replica_idle_seconds": 3600,
}


async def count_deficient_chunks(cluster, name="node0"):
    health = await cluster.get_storage(name).get_health()
    return health.under_replicated_chunk_count, health.unavailable_chunk_count


async def test_health_counts_missing_and_truncated_files_before_any_repair(start_cluster):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload = await cluster.store_upload()
    assert await count_deficient_chunks(cluster) == (0, 0)
    await cluster.stop_node("node1")
    cluster.get_replica_path("node1", upload.object_id, 0).unlink()
    os.truncate(cluster.get_replica_path("node1", upload.object_id, 1), 1000)
    await cluster.start_node("node1")
    assert await count_deficient_chunks(cluster) == (2, 0)
    shutil.rmtree(cluster.get_directory("node0") / "chunks")
    assert await count_deficient_chunks(cluster) == (len(upload.indices) - 2, 2)


async def test_replicas_of_a_node_that_does_not_check_its_disk_are_not_counted(start_cluster):
    cluster = await start_cluster(node_count=2, disk_check_timeout_seconds=0.5, **NO_MAINTENANCE)
    upload = await cluster.store_upload()
    cluster.stalled_names.add("node1")
    assert await count_deficient_chunks(cluster) == (len(upload.indices), 0)


async def test_replicas_of_a_release_without_disk_checks_are_counted(start_cluster, monkeypatch):
    monkeypatch.setattr(DiskChecker, "add_routes", lambda *_: None)
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    await cluster.store_upload()
    assert await count_deficient_chunks(cluster) == (0, 0)


async def test_repair_onto_a_new_disk_does_not_hide_the_chunks_that_it_lacks(start_cluster):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")
    expected_count = (await storage.get_object(upload.object_id)).replicas.count(("node1", "node2"))
    await cluster.stop_nodes(["node1", "node2"])
    await wait_until_async(lambda: not cluster.nodes["node0"].membership.is_live("node2"))
    shutil.rmtree(cluster.get_directory("node1"))
    await cluster.start_node("node1")
    await storage._mirror.refresh()
    await storage._repairer.repair_object(storage._mirror.entries[upload.object_id], 2)
    assert (await storage.get_object(upload.object_id)).disk_ids["node1"] == cluster.get_disk_id("node1")
    assert (await count_deficient_chunks(cluster))[1] == expected_count > 0


@pytest.mark.parametrize("generation", [0, 1])
async def test_object_stays_lost_when_new_nodes_reuse_the_names_of_its_holders(start_cluster, generation):
    cluster = await start_cluster(**NO_MAINTENANCE)
    node = cluster.nodes["node0"]
    for name in cluster.nodes:
        await cluster.set_state(name, NodeState.ACTIVE, generation=generation)
    await node.membership.refresh()
    upload = await cluster.store_upload()
    await cluster.stop_nodes(["node1", "node2"])
    for name in ("node1", "node2"):
        await cluster.set_state(name, NodeState.ACTIVE, disk_id="empty")
    for name in ("node1", "node2"):
        assert not await is_object_lost(node, upload.object_id)
        await cluster.set_state(name, NodeState.ACTIVE, generation=generation + 1)
    assert await is_object_lost(node, upload.object_id)


async def test_commit_replaces_a_corrupt_replica(start_cluster):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    for index, name in enumerate(cluster.nodes):
        cluster.corrupt_replica(name, upload.object_id, index)
    await cluster.commit_upload(upload)
    for index, name in enumerate(cluster.nodes):
        content = cluster.get_replica_path(name, upload.object_id, index).read_bytes()
        assert content.startswith(upload.get_payload(index))


@pytest.mark.parametrize("removed_directory", [".", "chunks"], ids=["empty_disk", "older_disk"])
async def test_commit_discards_the_answer_of_a_node_that_restarted(
    start_cluster, monkeypatch, removed_directory
):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload, locate_chunks = Upload(create_update()), Replicator.locate_chunks
    await upload.send_chunks(cluster.get_storage("node0"))
    if removed_directory == ".":  # Its copy gives the record the new disk id.
        cluster.get_replica_path("node1", upload.object_id, upload.indices[-1]).unlink()

    async def locate_and_restart(*arguments, **options):
        monkeypatch.undo()
        locations = await locate_chunks(*arguments, **options)
        await cluster.stop_node("node1")
        shutil.rmtree(cluster.get_directory("node1") / removed_directory)
        await cluster.start_node("node1")
        return locations

    monkeypatch.setattr(Replicator, "locate_chunks", locate_and_restart)
    await cluster.commit_upload(upload)
    assert cluster.list_indices("node1", upload.object_id) == set(upload.indices)
