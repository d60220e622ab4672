"""A commit and the health figures count only the replicas that the disks hold."""

import asyncio
import os
import shutil
import threading

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.membership.records import NodeState
from fedmerge.storage.replica_access import ReplicaAccess
from fedmerge.storage.replication import Replicator
from tests.storage.storage_cluster import Upload, create_update, is_object_lost
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

pytestmark = pytest.mark.anyio

NO_MAINTENANCE = {
    "maintenance_interval_seconds": 3600,
    "min_scrub_interval_seconds": 3600,
    "third_replica_idle_seconds": 3600,
    "min_write_hedge_seconds": 3600,  # A hedge would leave a replica that no record names.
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


async def test_health_counts_a_file_that_is_truncated_after_its_first_check(start_cluster):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload = await cluster.store_upload()
    assert await count_deficient_chunks(cluster) == (0, 0)
    os.truncate(cluster.get_replica_path("node1", upload.object_id, 1), 1000)
    assert await count_deficient_chunks(cluster) == (1, 0)


async def test_replicas_of_a_node_that_does_not_check_its_disk_are_not_counted(start_cluster):
    cluster = await start_cluster(node_count=2, disk_check_timeout_seconds=0.5, **NO_MAINTENANCE)
    upload = await cluster.store_upload()
    cluster.stalled_names.add("node1")
    assert await count_deficient_chunks(cluster) == (len(upload.indices), 0)


async def test_monitoring_counts_a_busy_node_with_its_last_answer(start_cluster):
    cluster = await start_cluster(node_count=2, disk_check_timeout_seconds=0.5, **NO_MAINTENANCE)
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")

    async def count_chunks():
        return (await storage.get_health(max_check_age_seconds=0.001)).under_replicated_chunk_count

    cluster.stalled_names.add("node1")
    assert await count_chunks() == 0
    cluster.get_replica_path("node1", upload.object_id, 0).unlink()
    cluster.stalled_names.clear()
    await wait_until_async(count_chunks, "the missing file to be reported")
    cluster.stalled_names.add("node1")
    assert await count_chunks() == 1


async def test_repair_onto_a_new_disk_does_not_hide_the_chunks_that_it_lacks(start_cluster):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")
    expected_count = (await storage.get_object(upload.object_id)).replicas.count(("node1", "node2"))
    await cluster.stop_nodes(["node1", "node2"])
    await wait_until_async(lambda: not cluster.nodes["node0"].membership.is_live("node2"))
    shutil.rmtree(cluster.get_directory("node1"))
    await cluster.start_node("node1")
    await storage._object_index.refresh()
    await storage._repairer.repair_object(storage._object_index.entries[upload.object_id], 2)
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


async def test_replaced_disk_of_a_later_node_is_not_lost_in_a_record_without_generations(start_cluster):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload, node = await cluster.store_upload(), cluster.nodes["node0"]  # As an earlier release writes it.
    for name in ("node1", "node2"):
        await cluster.set_state(name, NodeState.ACTIVE, generation=1)
        await cluster.replace_disk(name)
    assert not await is_object_lost(node, upload.object_id)


async def test_loss_is_confirmed_only_after_every_member_has_answered(start_cluster):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload, node = await cluster.store_upload(), cluster.nodes["node0"]
    record = await node.storage.get_object(upload.object_id)
    assert ("node1", "node2") in record.replicas
    record = record.model_copy(update={"replicas": (("node2",),) * len(record.chunks)})
    await cluster.stop_nodes(["node1", "node2"])
    await cluster.set_state("node2", NodeState.LOST)
    await node.membership.refresh()
    assert not await node.storage.confirm_loss(record)
    await cluster.set_state("node1", NodeState.LOST)
    await node.membership.refresh()
    assert await node.storage.confirm_loss(record)


async def test_absence_is_confirmed_only_after_every_member_has_answered(start_cluster):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload, node = await cluster.store_upload(), cluster.nodes["node0"]
    record = await node.storage.get_object(upload.object_id)
    index = record.replicas.index(("node1", "node2"))
    record = record.model_copy(update={"replicas": (("node1",),) * len(record.chunks)})
    cluster.get_replica_path("node1", upload.object_id, index).unlink()
    assert not await node.storage.confirm_absence(record, index)  # node2 has an unrecorded replica.
    await cluster.stop_node("node2")
    assert not await node.storage.confirm_absence(record, index)
    await cluster.set_state("node2", NodeState.LOST)
    await node.membership.refresh()
    await wait_until_async(lambda: node.storage.confirm_absence(record, index))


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


def time_out_verifications(monkeypatch, names):
    list_headers = ReplicaAccess.list_headers

    async def list_unverified_headers(access, node, object_id, chunk_count, verification):
        if node.name in names and verification != "header":
            raise TimeoutError
        return await list_headers(access, node, object_id, chunk_count, verification)

    monkeypatch.setattr(ReplicaAccess, "list_headers", list_unverified_headers)


@pytest.mark.parametrize("slow_names", [["node1"], ["node0", "node1"]], ids=["one_holder", "all_holders"])
async def test_replicas_are_not_written_again_while_their_verification_lasts(
    start_cluster, monkeypatch, slow_names
):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload, storage = Upload(create_update()), cluster.get_storage("node0")
    await upload.send_chunks(storage)
    counters = storage.get_counters()
    time_out_verifications(monkeypatch, slow_names)
    with pytest.raises(UnavailableError, match="has not ended"):
        await cluster.commit_upload(upload)
    monkeypatch.undo()
    await cluster.commit_upload(upload)
    assert storage.get_counters() == counters


async def test_commit_bypasses_a_node_that_writes_but_does_not_verify(start_cluster, monkeypatch):
    cluster = await start_cluster(**NO_MAINTENANCE)
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    time_out_verifications(monkeypatch, ["node1"])
    assert set((await cluster.commit_upload(upload)).replicas) == {("node0", "node2")}


async def test_queued_verifications_delay_neither_health_nor_a_resumed_upload(start_cluster, monkeypatch):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    upload, storage, is_released = (
        await cluster.store_upload(),
        cluster.get_storage("node0"),
        threading.Event(),
    )
    node = cluster.nodes["node1"]
    list_headers = node.storage._chunk_store.list_durable_headers

    def block_verification(object_id, chunk_count, verification):
        if verification != "header":
            is_released.wait()
        return list_headers(object_id, chunk_count, verification)

    monkeypatch.setattr(node.storage._chunk_store, "list_durable_headers", block_verification)
    arguments = (node.membership.local_node, upload.object_id, len(upload.indices))
    verifications = [
        asyncio.create_task(access.list_headers(*arguments, "checksums"))
        for access in (storage._access, node.storage._access) * 13  # More than the threads and connections.
    ]
    try:
        await asyncio.sleep(0)
        async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
            assert len(await storage._access.list_headers(*arguments, "header")) == len(upload.indices)
            assert await count_deficient_chunks(cluster) == (0, 0)
    finally:
        is_released.set()
        await asyncio.gather(*verifications)


async def test_verification_counts_a_flipped_bit_before_the_scrub(start_cluster):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    path = cluster.get_replica_path("node1", (await cluster.store_upload()).object_id, 1)
    content = path.read_bytes()
    path.write_bytes(bytes([content[0] ^ 1]) + content[1:])

    async def has_one_deficient_chunk():
        health = await cluster.get_storage("node0").get_health(verification_id="first")
        assert health.under_replicated_chunk_count and not health.unavailable_chunk_count
        return health.under_replicated_chunk_count == 1

    await wait_until_async(has_one_deficient_chunk)
