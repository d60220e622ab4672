"""Missing, unreadable, changing and stalled files: none counts as a replica, and none blocks a read."""

import asyncio
import errno
import gc
import os
import threading
import weakref

import numpy as np
import pytest

from fedmerge.concurrency import cancel_tasks
from fedmerge.storage import replica_access
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.object_index import build_deletion
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_file import Replica, describe_chunk
from tests.storage.storage_cluster import Upload, create_update, wait_for_replicas
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until_async

pytestmark = pytest.mark.anyio


@pytest.fixture
def block_file(tmp_path):
    """A function that replaces a file by a FIFO, whose ``open`` blocks. It returns one that unblocks it."""
    fifo_path, descriptors = tmp_path / "fifo", []
    os.mkfifo(fifo_path)

    def unblock_readers():
        descriptors.append(os.open(fifo_path, os.O_RDWR))

    def replace_file(path):
        os.link(fifo_path, tmp_path / "link")
        os.replace(tmp_path / "link", path)
        return unblock_readers

    yield replace_file
    unblock_readers()
    for path in tmp_path.rglob("*"):
        if path.is_fifo():
            path.unlink(missing_ok=True)
    for descriptor in descriptors:
        os.close(descriptor)


async def read_range(storage, record, stop):
    async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
        return b"".join([piece async for piece in storage.iterate_range(record, 0, stop)])


@pytest.mark.parametrize("fault", ["transient_eio", "corrupt_footer"])
async def test_last_replica_is_used_again_if_its_bytes_are_intact(start_cluster, monkeypatch, fault):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    path = cluster.get_replica_path("node0", upload.object_id, 1)
    failing_inodes, read_bytes = {path.stat().st_ino}, os.pread

    def fail_first_read(descriptor, *arguments):
        if os.fstat(descriptor).st_ino in failing_inodes:
            failing_inodes.clear()
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_bytes(descriptor, *arguments)

    if fault == "transient_eio":
        monkeypatch.setattr(os, "pread", fail_first_read)
    else:
        cluster.corrupt_replica("node0", upload.object_id, 1, path.stat().st_size - 1)
    await cluster.replace_disk("node1")
    await wait_for_replicas(cluster, upload, {"node0", "node1"})
    assert cluster.get_storage("node0").get_counters()["corrupt_replicas"] == 1
    await cluster.stop_node("node0")
    await upload.assert_readable(cluster.get_storage("node1"))


@pytest.mark.parametrize("directory", ["chunks", "corrupt", "incomplete"])
async def test_replicas_are_repaired_after_a_directory_is_removed(start_cluster, tmp_path, directory):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    cluster.corrupt_replica("node1", upload.object_id, 0)
    (cluster.get_directory("node1") / directory).rename(tmp_path / "removed")
    await upload.assert_readable(cluster.get_storage("node1"))
    await wait_for_replicas(cluster, upload, {"node0", "node1"})
    content = cluster.get_replica_path("node1", upload.object_id, 0).read_bytes()
    assert content.startswith(upload.get_payload(0))


@pytest.mark.parametrize("is_movable", [True, False])
async def test_replica_that_cannot_be_opened_is_bypassed_and_repaired(start_cluster, is_movable):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    path = cluster.get_replica_path("node1", upload.object_id, 0)
    if not is_movable:
        (cluster.get_directory("node1") / "corrupt" / path.name).mkdir()
    link_path = cluster.get_directory("node1") / "link"
    link_path.symlink_to(path)
    link_path.replace(path)  # Each open fails with ELOOP.
    await upload.assert_readable(cluster.get_storage("node1"))
    await wait_until_async(path.is_file)


async def test_file_that_cannot_be_deleted_blocks_only_the_report_of_its_deletion(start_cluster):
    cluster = await start_cluster(node_count=2)
    upload = await cluster.store_upload()
    await cluster.stop_node("node1")
    path = cluster.get_replica_path("node1", upload.object_id, 99)
    path.mkdir()
    await cluster.apply(build_deletion(upload.object_id))
    await cluster.start_node("node1")
    membership = cluster.nodes["node1"].membership
    assert (cluster.list_indices("node1", upload.object_id), membership.collected_revision) == ({99}, 0)
    path.rmdir()
    await wait_until_async(lambda: membership.collected_revision)


@pytest.mark.parametrize("fault", ["bit_flip", "truncation"])
async def test_replica_that_changes_during_a_download_is_not_served(start_cluster, fault):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    storage, upload = cluster.get_storage("node0"), await cluster.store_upload()
    expected = upload.get_payload(0)
    pieces = storage.iterate_range(await storage.get_object(upload.object_id), 7, len(expected))
    first_piece = bytes(await anext(pieces))
    if fault == "bit_flip":
        cluster.corrupt_replica("node0", upload.object_id, 0, len(expected) - 1)
    else:
        os.truncate(cluster.get_replica_path("node0", upload.object_id, 0), 2**21)
    assert first_piece + b"".join([piece async for piece in pieces]) == expected[7:]


async def test_blocked_read_is_hedged_and_its_replica_is_replaced(start_cluster, block_file):
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    await cluster.stop_node("node0")
    await cluster.start_node("node0", local_read_hedge_seconds=0.05, read_stall_seconds=2)
    storage, expected = cluster.get_storage("node0"), upload.get_payload(0)
    record = await storage.get_object(upload.object_id)
    await storage.get_health()  # Checks the file's size, so that only the stall can reveal the fault.
    path = cluster.get_replica_path("node0", upload.object_id, 0)
    block_file(path)
    reads = (read_range(storage, record, 100) for _ in range(40))  # More than the node has threads.
    assert set(await asyncio.gather(*reads)) == {expected[:100]}
    await wait_until_async(path.is_file)
    await cluster.stop_node("node1")
    assert await storage.open_uncached_chunk(record, 0, must_verify=True)


async def test_replicas_of_a_node_whose_reads_all_block_are_copied_to_other_nodes(start_cluster):
    cluster = await start_cluster(repair_delay_seconds=0, third_replica_idle_seconds=3600)
    uploads = [await cluster.store_upload() for _ in range(3)]
    await cluster.stop_node("node1")
    await cluster.start_node("node1", read_timeout_seconds=0.5)
    is_released, node = threading.Event(), cluster.nodes["node1"]
    reads = [
        asyncio.create_task(node.storage._access._read_pool.run_function(is_released.wait))
        for _ in range(replica_access._READ_THREAD_COUNT)
    ]
    try:
        uploads.append(await cluster.store_upload())
        for upload in uploads:
            await wait_for_replicas(cluster, upload, {"node0", "node2"})
    finally:
        is_released.set()
        await asyncio.gather(*reads)
    await wait_until_async(lambda: len(cluster.nodes["node0"].membership.list_writable_nodes()) == 3)


async def test_nodes_whose_disk_checks_fail_still_repair_the_chunks_of_another(start_cluster, monkeypatch):
    cluster = await start_cluster(repair_delay_seconds=0, third_replica_idle_seconds=3600)
    upload = await cluster.store_upload()

    def time_out_check(*_):
        raise TimeoutError

    monkeypatch.setattr(ChunkStore, "find_missing_replicas", time_out_check)
    await cluster.stop_node("node1")
    await wait_for_replicas(cluster, upload, {"node0", "node2"})


async def test_scrub_continues_after_a_slow_read(start_cluster, monkeypatch):
    """At this ``scrub_time_fraction``, every read is as slow as a stall."""
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    await cluster.stop_node("node1")
    scrub_replica, scrubbed_indices = ChunkStore.scrub_replica, set()

    def record_scrub(self, object_id, index):
        scrubbed_indices.add(index)
        return scrub_replica(self, object_id, index)

    monkeypatch.setattr(ChunkStore, "scrub_replica", record_scrub)
    await cluster.start_node("node1", min_scrub_interval_seconds=0.05, scrub_time_fraction=1e-9)
    await wait_until_async(lambda: scrubbed_indices == set(upload.indices))


async def test_scrub_does_not_pause_after_a_corrupt_replica(start_cluster):
    """With these settings, each pause lasts an hour, and no repair overwrites a replica."""
    cluster = await start_cluster(
        node_count=2,
        maintenance_interval_seconds=3600,
        min_scrub_interval_seconds=3600,
        scrub_time_fraction=1e-9,
    )
    upload = await cluster.store_upload()
    for index in upload.indices:
        cluster.corrupt_replica("node1", upload.object_id, index)
    storage = cluster.get_storage("node1")
    async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
        await storage._scrubber.scrub_replicas()
    assert storage.get_counters()["corrupt_replicas"] == len(upload.indices)


@pytest.mark.parametrize("stalled_name", ["node1", "node2"])
async def test_write_to_a_stalled_node_is_hedged_within_its_host(start_cluster, stalled_name):
    cluster = await start_cluster(hosts=["a", "b", "b"], min_write_hedge_seconds=0.05)
    cluster.stalled_names.add(stalled_name)
    upload = Upload(create_update())
    async with asyncio.timeout(100):  # Below the timeout of the stalled write.
        await upload.send_chunks(cluster.get_storage("node0"))
    for index in upload.indices:
        assert cluster.list_holders(upload.object_id, index) == cluster.nodes.keys() - {stalled_name}


async def test_cancelled_writes_to_a_stalled_disk_free_their_buffers(start_cluster, monkeypatch):
    cluster = await start_cluster(node_count=1)
    node, is_released = cluster.nodes["node0"], threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: is_released.wait())
    references = []

    async def write_replica(index):
        array = np.zeros(100, np.uint8)
        references.append(weakref.ref(array))
        header = ChunkHeader(object_id="upload", index=index, chunk=describe_chunk(array.data, (100,)))
        await node.storage._access.write_replica(
            node.membership.local_node, Replica(header, array.data), False
        )

    try:
        writes = [asyncio.create_task(write_replica(index)) for index in range(100)]
        await wait_until_async(lambda: len(references) == 100)
        await cancel_tasks(writes)
        writes.clear()
        await asyncio.sleep(0)
        gc.collect()
        assert sum(reference() is not None for reference in references) <= 16  # One per writing thread.
    finally:
        is_released.set()
