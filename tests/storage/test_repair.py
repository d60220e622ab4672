import shutil

import pytest

from fedmerge.membership.records import NodeState
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.storage.storage_cluster import Upload, create_update, is_object_lost, wait_for_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


async def test_an_upload_survives_the_loss_of_two_nodes_in_turn(start_cluster):
    cluster = await start_cluster(node_count=4, repair_delay_seconds=0.1)
    upload = await cluster.store_upload()
    for name in ("node1", "node2"):
        await cluster.stop_node(name)
        await wait_for_replicas(cluster, upload, set(cluster.nodes))
    await upload.assert_readable(cluster.get_storage("node0"))
    health = await cluster.get_storage("node0").get_health()
    assert (health.under_replicated_chunk_count, health.unavailable_chunk_count) == (0, 0)


async def test_a_node_declared_lost_is_replaced_without_the_repair_delay(start_cluster):
    cluster = await start_cluster(repair_delay_seconds=3600)
    upload = await cluster.store_upload()
    await cluster.stop_node("node1")
    storage = cluster.get_storage("node0")

    async def is_under_replicated():
        return (await storage.get_health()).under_replicated_chunk_count > 0

    await wait_until_async(is_under_replicated)
    await cluster.set_state("node1", NodeState.LOST)
    await wait_for_replicas(cluster, upload, {"node0", "node2"})
    assert not await is_object_lost(cluster.nodes["node0"], upload.object_id)


async def test_an_object_is_lost_only_once_all_holders_of_a_chunk_are_declared_lost(start_cluster):
    cluster = await start_cluster(repair_delay_seconds=0)
    upload = await cluster.store_upload()
    record = await cluster.get_storage("node0").get_object(upload.object_id)
    await cluster.stop_nodes(list(cluster.nodes))
    first, second = record.replicas[0]
    (survivor,) = {"node0", "node1", "node2"} - {first, second}
    await cluster.start_node(survivor)
    storage = cluster.get_storage(survivor)
    await cluster.set_state(first, NodeState.LOST)

    async def is_first_dropped():
        return (await storage.get_object(upload.object_id)).replicas[0] == (second,)

    await wait_until_async(is_first_dropped)
    assert (await storage.get_health()).unavailable_chunk_count > 0
    assert not await is_object_lost(cluster.nodes[survivor], record.object_id)
    await cluster.set_state(second, NodeState.LOST)
    assert await is_object_lost(cluster.nodes[survivor], record.object_id)


@pytest.mark.parametrize("node_count", [2, 3])
async def test_an_empty_disk_is_refilled(start_cluster, node_count):
    cluster = await start_cluster(node_count=node_count)
    upload = await cluster.store_upload()
    await cluster.replace_disk("node1")
    await wait_for_replicas(cluster, upload, set(cluster.nodes))
    await cluster.stop_node("node0")
    await upload.assert_readable(cluster.get_storage("node1"))


async def test_a_disk_restored_from_an_older_copy_catches_up(start_cluster, tmp_path):
    cluster = await start_cluster(node_count=2)
    directory = cluster.get_directory("node1")
    shutil.copytree(directory, tmp_path / "backup")
    upload = await cluster.store_upload()
    await cluster.stop_node("node1")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "backup", directory)
    await cluster.start_node("node1")
    await upload.assert_readable(cluster.get_storage("node1"))
    await wait_for_replicas(cluster, upload, {"node0", "node1"})


async def test_the_scrub_replaces_a_corrupt_replica_that_nobody_reads(start_cluster):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=0.1, scrub_time_fraction=0.5)
    upload = await cluster.store_upload()
    cluster.corrupt_replica("node1", upload.object_id, 1)
    await wait_until_async(lambda: cluster.get_storage("node1").get_counters()["corrupt_replicas"] > 0)
    await wait_for_replicas(cluster, upload, {"node0", "node1"})
    await cluster.stop_node("node0")
    await upload.assert_readable(cluster.get_storage("node1"))


async def test_a_chunk_whose_replicas_are_all_corrupt_is_reported_and_its_files_are_kept(start_cluster):
    cluster = await start_cluster(node_count=2, maintenance_interval_seconds=3600)
    upload = await cluster.store_upload()
    await cluster.stop_nodes(["node0", "node1"])
    for name in ("node0", "node1"):
        cluster.corrupt_replica(name, upload.object_id, 1)
        await cluster.start_node(name, maintenance_interval_seconds=0.05, min_scrub_interval_seconds=0.05)

    async def is_reported():
        return (await cluster.get_storage("node0").get_health()).unavailable_chunk_count == 1

    await wait_until_async(is_reported)
    assert list(cluster.get_directory("node0").glob(f"corrupt/{upload.object_id}.1"))


async def test_a_drain_completes_only_when_intact_replicas_are_elsewhere(start_cluster):
    cluster = await start_cluster(node_count=4, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    record = await cluster.get_storage("node0").get_object(upload.object_id)
    drained, corrupt = record.replicas[0]
    cluster.corrupt_replica(corrupt, upload.object_id, 0)
    await cluster.set_state(drained, NodeState.DRAINING)

    async def is_drained():
        return (await cluster.get_storage(corrupt).get_health()).replica_count_by_node[drained] == 0

    await wait_until_async(is_drained)
    await cluster.stop_node(drained)
    await cluster.stop_node(min(cluster.nodes.keys() - {corrupt}))
    await upload.assert_readable(cluster.get_storage(corrupt))


async def test_an_idle_cluster_adds_a_third_replica(start_cluster):
    cluster = await start_cluster(third_replica_idle_seconds=0.2, third_replica_max_disk_fraction=1.0)
    await wait_for_replicas(cluster, await cluster.store_upload(), set(cluster.nodes), replica_count=3)


@pytest.mark.parametrize("reason", ["busy", "disk_usage"])
async def test_no_third_replica_goes_to_a_busy_node_or_a_well_filled_disk(start_cluster, reason):
    max_fraction = 1.0 if reason == "busy" else 0.0
    cluster = await start_cluster(
        third_replica_idle_seconds=0.02, third_replica_max_disk_fraction=max_fraction
    )
    if reason == "busy":
        await cluster.stop_node("node2")
        await cluster.start_node("node2", third_replica_idle_seconds=3600)
    upload = await cluster.store_upload()
    initial_indices = cluster.list_indices("node2", upload.object_id)
    await cluster.wait_for_maintenance()
    assert cluster.list_indices("node2", upload.object_id) == initial_indices != set(upload.indices)


async def test_primary_node_fetches_the_chunks_that_it_missed_while_it_was_down(start_cluster):
    cluster, upload = await start_cluster(), Upload(create_update())
    primary = cluster.get_storage("node0").list_likely_holders(upload.plan)[0][0]
    await cluster.stop_node(primary)
    storage = cluster.get_storage(min(cluster.nodes))
    await upload.send_chunks(storage)
    assert (0, primary) in (await cluster.commit_upload(upload)).displaced_chunks
    await cluster.start_node(primary)

    async def is_recorded():
        record = await storage.get_object(upload.object_id)
        return primary in record.replicas[0] and not record.displaced_chunks

    await wait_until_async(is_recorded)
    assert primary in cluster.list_holders(upload.object_id, 0)
    await upload.assert_readable(cluster.get_storage(primary))


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="A lost chunk keeps its recorded nodes.")
async def test_a_drain_completes_although_a_chunk_is_corrupt_on_all_holders(start_cluster):
    cluster = await start_cluster(node_count=4, min_scrub_interval_seconds=3600)
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")
    holders = (await storage.get_object(upload.object_id)).replicas[0]
    for name in holders:
        cluster.corrupt_replica(name, upload.object_id, 0)
    await cluster.set_state(holders[0], NodeState.DRAINING)

    async def count_replicas():
        return (await storage.get_health()).replica_count_by_node[holders[0]]

    async def is_repair_recorded():
        missing_indices = (await storage.get_object(upload.object_id)).missing_indices
        return missing_indices == (0,) and await count_replicas() <= 1

    await wait_until_async(is_repair_recorded)
    replica_count = await count_replicas()
    check_promise(replica_count == 0, f"The draining node keeps {replica_count=}, which no node can copy.")
