"""Writes, repair, drains and releases count zones and the cluster's replica count."""

import json

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeState
from fedmerge.membership.topology import Redundancy
from fedmerge.storage.object_index import build_commit
from fedmerge.storage.writer import WriteGoal
from tests.storage.storage_cluster import Upload, create_update, store_with_delegate, wait_for_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

ANY_DISK = {"repair_max_disk_fraction": 1.0, "third_replica_max_disk_fraction": 1.0}


def list_hosts(zones):
    return [f"host{index}@{zone}" for index, zone in enumerate(zones)]


def count_min_zones(cluster, record, zones):
    """Count only the replicas that both ``record`` and a disk have."""
    return min(
        len({zones[int(name[4:])] for name in cluster.list_holders(record.object_id, index) & set(names)})
        for index, names in enumerate(record.replicas)
    )


async def stop_and_wait(cluster, names):
    await cluster.stop_nodes(names)
    views = [node.membership for node in cluster.nodes.values()]
    await wait_until_async(lambda: not any(view.is_live(name) for view in views for name in names))


@pytest.mark.parametrize("replicas", [2, 3])
async def test_every_kind_of_write_reaches_two_zones(start_cluster, replicas):
    zones = "aaaab"
    cluster = await start_cluster(hosts=list_hosts(zones), replicas=replicas)
    storage, chunked, whole = cluster.get_storage("node0"), Upload(create_update()), Upload(create_update())
    await chunked.send_chunks(storage)
    parts = [memoryview(b"model")]

    async def store_on_worker(header, position):
        return await cluster.get_storage("node1").store_chunk(header, parts, position)

    for record in (
        await storage.confirm_replicas(chunked.plan),
        await storage.store_update(whole.plan, whole.update.arrays),
        *[await storage.store_parts(parts) for _ in range(5)],
        *[await store_with_delegate(storage, parts[0], store_on_worker) for _ in range(5)],
    ):
        assert count_min_zones(cluster, record, zones) == 2
        assert min(map(len, record.replicas)) >= replicas


async def test_nothing_is_confirmed_in_one_zone(start_cluster):
    cluster = await start_cluster(hosts=list_hosts("aaab"))
    storage, upload = cluster.get_storage("node0"), Upload(create_update())
    await upload.send_chunks(storage)
    await stop_and_wait(cluster, ["node3"])
    for write in (storage.confirm_replicas(upload.plan), storage.store_bytes(b"model")):
        with pytest.raises(UnavailableError, match="1 zones, expected 2"):
            await write


@pytest.mark.parametrize(
    ("zones", "replicas", "expected_count"), [("abc", 3, 2), ("aaabc", "auto", 2), ("aabbc", 3, 3)]
)
async def test_uploads_continue_without_a_zone_and_are_completed_on_its_return(
    start_cluster, zones, replicas, expected_count
):
    cluster = await start_cluster(hosts=list_hosts(zones), replicas=replicas, **ANY_DISK)
    names = [f"node{index}" for index in range(zones.count("a"))]
    await stop_and_wait(cluster, names)
    upload = await cluster.store_upload()
    assert {len(cluster.list_holders(upload.object_id, i)) for i in upload.indices} == {expected_count}
    await cluster.start_node("node0")
    await wait_for_replicas(cluster, upload, set(cluster.nodes), replica_count=3)


async def test_three_replicas_are_not_reduced_without_zones(start_cluster):
    cluster = await start_cluster(replicas=3)
    await stop_and_wait(cluster, ["node2"])
    with pytest.raises(UnavailableError, match="2 hosts, expected 3"):
        await cluster.store_upload()


async def test_stored_chunks_reach_a_second_zone_once_the_nodes_have_zones(start_cluster):
    zones, cluster = "aaab", await start_cluster(node_count=4, third_replica_idle_seconds=3600)
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")

    async def has_two_zones():
        return count_min_zones(cluster, await storage.get_object(upload.object_id), zones) == 2

    assert not await has_two_zones()
    for name, zone in zip(cluster.nodes, zones, strict=True):
        await cluster.set_state(name, NodeState.ACTIVE, zone=zone)
    await wait_until_async(has_two_zones)


async def test_drain_keeps_the_last_replica_outside_a_zone_until_it_is_copied(start_cluster):
    cluster = await start_cluster(hosts=list_hosts("aabb"))
    await stop_and_wait(cluster, ["node3"])
    upload, storage = await cluster.store_upload(), cluster.get_storage("node0")
    await cluster.set_state("node2", NodeState.DRAINING)
    await storage._object_index.refresh()
    assert not await storage._repairer.repair_object(storage._object_index.entries[upload.object_id])
    assert (await storage.get_health()).replica_count_by_node["node2"] == len(upload.indices)
    await cluster.start_node("node3")

    async def is_drained():
        return not (await storage.get_health()).replica_count_by_node["node2"]

    await wait_until_async(is_drained)
    assert cluster.list_indices("node3", upload.object_id) == set(upload.indices)


async def test_release_keeps_the_second_zone_and_three_replicas_of_a_version(start_cluster):
    cluster = await start_cluster(
        hosts=list_hosts("aab"), third_replica_idle_seconds=0.2, optional_write_seconds=3600, **ANY_DISK
    )
    upload, model = await cluster.store_upload(), await cluster.get_storage("node0").store_bytes(b"model")
    assert await cluster.apply(build_commit(model))
    await wait_for_replicas(cluster, upload, set(cluster.nodes), replica_count=3)
    for name, expected_indices in (("node2", set(upload.indices)), ("node1", set())):
        await cluster.stop_node(name)
        await cluster.start_node(
            name,
            third_replica_idle_seconds=3600,
            surplus_release_disk_fraction=-1.0,
            maintenance_interval_seconds=3600,
            min_scrub_interval_seconds=1,
        )
        await cluster.get_storage(name)._maintenance._releaser.release_replicas()
        assert cluster.list_indices(name, upload.object_id) == expected_indices
        assert cluster.list_holders(model.object_id, 0) == set(cluster.nodes)


async def test_version_gets_its_third_replica_without_waiting_for_a_stalled_node(start_cluster):
    cluster = await start_cluster(
        third_replica_idle_seconds=3600, optional_write_seconds=0.1, min_write_hedge_seconds=0.1, **ANY_DISK
    )
    cluster.stalled_names.add("node2")
    storage = cluster.get_storage("node0")
    model = await storage.store_bytes(b"model")
    assert model.replicas == (("node0", "node1"),) and await cluster.apply(build_commit(model))
    cluster.stalled_names.clear()

    async def has_three_replicas():
        return (await storage.get_object(model.object_id)).replicas == (("node0", "node1", "node2"),)

    await wait_until_async(has_three_replicas)


async def test_copy_request_to_a_node_of_feature_version_0_has_only_the_fields_that_it_accepts(
    start_cluster, monkeypatch
):
    cluster = await start_cluster(hosts=list_hosts("abc"), third_replica_idle_seconds=3600, **ANY_DISK)
    upload, field_sets, request_bytes = await cluster.store_upload(), [], PeerClient.request_bytes

    async def record_fields(self, node, method, path, **options):
        if path.endswith("/copy"):
            field_sets.append(set(json.loads(options["data"])))
        return await request_bytes(self, node, method, path, **options)

    monkeypatch.setattr(PeerClient, "request_bytes", record_fields)
    (name,) = cluster.nodes.keys() - cluster.list_holders(upload.object_id, 0)
    replicator = cluster.get_storage(name)._replicator
    locations = await replicator.locate_chunks(upload.object_id, upload.plan.chunks)
    locations.holders[0] = [node.model_copy(update={"feature_version": 0}) for node in locations.holders[0]]
    await replicator.add_replicas(locations, 0, 0.0, WriteGoal(Redundancy(3, 2), priority="repair"))
    assert field_sets == [{"object_id", "index", "position", "held_hosts", "replica_count"}]
    assert cluster.list_holders(upload.object_id, 0) == set(cluster.nodes)
