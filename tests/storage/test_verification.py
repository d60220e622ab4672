"""What ``cluster nodes --wait`` makes the nodes hash."""

import uuid

import pytest

from fedmerge.storage.chunk_store import ChunkStore
from tests.storage.test_replica_counts import NO_MAINTENANCE
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


async def verify_disks(cluster):
    verification_id, storage = uuid.uuid4().hex, cluster.get_storage("node0")

    async def has_finished():
        return not (await storage._disk_checker.check_live_disks(0, verification_id)).unconfirmed_names

    await wait_until_async(has_finished)
    return await storage.get_health(verification_id=verification_id)


async def test_restarted_node_hashes_only_new_and_changed_replicas(start_cluster, monkeypatch):
    cluster = await start_cluster(node_count=2, **NO_MAINTENANCE)
    old = await cluster.store_upload()
    await verify_disks(cluster)
    new = await cluster.store_upload()
    await cluster.stop_node("node1")
    cluster.corrupt_replica("node1", old.object_id, 2)
    await cluster.start_node("node1")
    hashed, scrub_replica = set(), ChunkStore.scrub_replica

    def record_and_scrub(store, *replica):
        hashed.add(replica)
        return scrub_replica(store, *replica)

    monkeypatch.setattr(ChunkStore, "scrub_replica", record_and_scrub)
    assert (await verify_disks(cluster)).under_replicated_chunk_count == 1
    assert hashed == {(old.object_id, 2), *((new.object_id, index) for index in new.indices)}
