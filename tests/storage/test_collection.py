"""What a node deletes from its disk, and that nothing writes it back."""

import pytest

from fedmerge.errors import ConflictError
from fedmerge.metadata.store import Delete, Put
from fedmerge.storage.holds import create_hold, release_hold
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    ORPHAN_DELETION_KEY,
    TOMBSTONE_REMOVAL_MARKER,
    TransactionPart,
    build_deletion,
)
from tests.storage.storage_cluster import Upload, create_update
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


async def test_orphans_are_deleted_only_on_request_and_objects_in_use_stay(start_cluster):
    cluster = await start_cluster(2)
    storage, committed = cluster.get_storage("node0"), await cluster.store_upload()
    uncommitted = await storage.store_bytes(b"model")
    pending, orphan = Upload(create_update()), Upload(create_update())
    cluster.upload_ids.add(pending.object_id)
    for upload in (pending, orphan):
        await upload.send_chunk(storage, 0)
    quarantined_path = cluster.get_directory("node0") / "corrupt" / "other-orphan.0"
    quarantined_path.write_bytes(b"weights")
    await cluster.wait_for_maintenance()
    assert cluster.list_holders(orphan.object_id, 0) == {"node0", "node1"}

    await cluster.apply(TransactionPart([], [Put(ORPHAN_DELETION_KEY, b"1")]))
    await wait_until_async(lambda: orphan.object_id not in cluster.list_object_ids())
    await cluster.wait_for_maintenance()
    assert cluster.list_object_ids() == {committed.object_id, uncommitted.object_id, pending.object_id}
    assert not quarantined_path.exists()


async def test_orphan_whose_tombstone_a_peer_writes_meanwhile_is_deleted_in_the_same_pass(start_cluster):
    cluster = await start_cluster(2, maintenance_interval_seconds=3600)
    storage, orphan = cluster.get_storage("node0"), Upload(create_update())
    await orphan.send_chunk(storage, 0)

    async def list_ids_after_tombstone():
        await cluster.apply(build_deletion(orphan.object_id))
        return set()

    storage._collector._list_upload_ids = list_ids_after_tombstone
    await cluster.apply(TransactionPart([], [Put(ORPHAN_DELETION_KEY, b"1")]))
    await storage._collector.collect_garbage()
    assert "node0" not in cluster.list_holders(orphan.object_id, 0)


async def test_node_confirms_no_deletion_while_a_later_hold_keeps_an_orphan(start_cluster):
    cluster = await start_cluster(2, maintenance_interval_seconds=3600)
    collector, orphan = cluster.get_storage("node0")._collector, Upload(create_update())
    await orphan.send_chunk(cluster.get_storage("node0"), 0)
    store = collector._store
    await collector.collect_garbage()
    await store.commit([], [Put(ORPHAN_DELETION_KEY, b"1")])
    deletion_revision = (await store.get(ORPHAN_DELETION_KEY)).revision
    await create_hold(store, "backup", 3600, is_enforced=True)
    await cluster.apply(build_deletion(orphan.object_id))

    def get_state():
        is_confirmed = collector._membership.collected_revision >= deletion_revision
        return is_confirmed, "node0" in cluster.list_holders(orphan.object_id, 0)

    await collector.collect_garbage()
    assert get_state() != (True, True)
    await release_hold(store, "backup")
    await collector.collect_garbage()
    assert get_state() == (True, False)


async def test_restarted_node_stores_no_late_replica_of_a_deleted_object(start_cluster):
    cluster = await start_cluster(2)
    upload = await cluster.store_upload()
    await cluster.apply(build_deletion(upload.object_id))
    await wait_until_async(lambda: not cluster.list_object_ids())
    await cluster.stop_node("node1")
    await cluster.start_node("node1", maintenance_interval_seconds=3600)
    await upload.send_chunks(cluster.get_storage("node0"))
    assert cluster.list_object_ids() == set()


async def test_backup_whose_hold_expired_fails_after_the_tombstone_has_moved_to_a_page(start_cluster):
    cluster = await start_cluster(2)
    store, upload = cluster.get_storage("node0")._collector._store, await cluster.store_upload()
    hold_key, _ = await create_hold(store, "backup", 3600, is_enforced=True)
    await store.commit([], [Delete(hold_key)])  # As its expiry does.
    await cluster.apply(build_deletion(upload.object_id))
    await create_hold(store, "backup", 3600, is_enforced=True)
    await store.commit([], [Delete(OBJECT_PREFIX + upload.object_id), TOMBSTONE_REMOVAL_MARKER])
    with pytest.raises(ConflictError, match="its hold has expired"):
        await release_hold(store, "backup")
