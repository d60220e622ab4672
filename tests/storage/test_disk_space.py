"""Neither retries nor third replicas take the space that two replicas need."""

import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.node.executor.outputs import store_files
from fedmerge.storage.holds import create_hold
from fedmerge.storage.object_index import build_commit
from fedmerge.storage.replication import Replicator
from tests.storage.storage_cluster import wait_for_replicas
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

ARRAYS = {"weight": np.ones(10, np.float32)}


async def test_retries_of_a_publication_complete_one_object(start_cluster):
    cluster = await start_cluster(node_count=2)
    storage = cluster.get_storage("node0")
    await cluster.stop_node("node1")
    for _ in range(3):
        with pytest.raises(UnavailableError):
            await store_files(storage, {"model": ARRAYS})
    await cluster.start_node("node1")
    for name in cluster.nodes:
        record = (await store_files(cluster.get_storage(name), {"model": ARRAYS}))["model"].stored_object
    assert cluster.list_object_ids() == {record.object_id}
    assert cluster.list_holders(record.object_id, 0) == {"node0", "node1"}

    assert await cluster.apply(build_commit(record))
    for file in (await store_files(storage, {"model": ARRAYS, "mean_step": ARRAYS})).values():
        assert await cluster.apply(build_commit(file.stored_object))


async def start_full_cluster(start_cluster, **settings):
    """Return three nodes that are above their release threshold, and an upload that all of them hold."""
    cluster = await start_cluster(
        third_replica_idle_seconds=0.2, third_replica_max_disk_fraction=1.0, min_scrub_interval_seconds=3600
    )
    upload, names = await cluster.store_upload(), list(cluster.nodes)
    await wait_for_replicas(cluster, upload, set(names), replica_count=3)
    await cluster.stop_nodes(names)
    for name in names:
        await cluster.start_node(
            name, third_replica_idle_seconds=3600, surplus_release_disk_fraction=-1.0, **settings
        )
    return cluster, upload


async def test_full_disks_release_their_third_replicas(start_cluster):
    cluster, upload = await start_full_cluster(start_cluster)
    await wait_until_async(
        lambda: all(len(cluster.list_holders(upload.object_id, index)) < 3 for index in upload.indices)
    )
    record = await cluster.get_storage("node0").get_object(upload.object_id)
    for index, names in enumerate(record.replicas):
        assert len(names) == 2 and cluster.list_holders(upload.object_id, index) == set(names)


async def test_replica_is_kept_if_another_holder_is_corrupt(start_cluster):
    cluster, upload = await start_full_cluster(start_cluster, maintenance_interval_seconds=3600)
    cluster.corrupt_replica("node1", upload.object_id, 0)
    await cluster.get_storage("node0")._maintenance._releaser.release_replicas()
    assert cluster.list_indices("node0", upload.object_id) == {0}


async def test_node_does_not_count_a_replica_that_another_is_releasing(start_cluster, monkeypatch):
    cluster, upload = await start_full_cluster(
        start_cluster, maintenance_interval_seconds=3600, min_scrub_interval_seconds=1
    )
    first, second = (cluster.get_storage(name)._maintenance._releaser for name in ("node0", "node1"))
    locate_chunks = Replicator.locate_chunks

    async def locate_and_release(*arguments, **options):
        monkeypatch.undo()
        locations = await locate_chunks(*arguments, **options)
        await second.release_replicas()
        return locations

    monkeypatch.setattr(Replicator, "locate_chunks", locate_and_release)
    await first.release_replicas()
    for index in upload.indices:
        assert cluster.list_holders(upload.object_id, index) == {"node1", "node2"}


async def test_backup_that_starts_during_a_release_stops_it(start_cluster, monkeypatch):
    cluster, upload = await start_full_cluster(
        start_cluster, maintenance_interval_seconds=3600, min_scrub_interval_seconds=1
    )
    locate_chunks = Replicator.locate_chunks

    async def locate_and_start_backup(*arguments, **options):
        locations = await locate_chunks(*arguments, **options)
        await create_hold(cluster._store, "backup", 3600, is_enforced=True)
        return locations

    monkeypatch.setattr(Replicator, "locate_chunks", locate_and_start_backup)
    await cluster.get_storage("node0")._maintenance._releaser.release_replicas()
    assert cluster.list_indices("node0", upload.object_id) == set(upload.indices)
