import asyncio
import random

import numpy as np
import pytest

from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedmerge.formats.update import Update
from fedmerge.membership.records import NodeState
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.replica_access import ReplicaAccess
from tests.storage.storage_cluster import Upload, create_stream, create_update, store_with_delegate
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio


async def read_object(storage, stored_object):
    return b"".join([piece async for piece in storage.iterate_range(stored_object, 0, stored_object.size)])


async def test_chunks_sent_to_any_node_are_on_two_hosts_and_readable_everywhere(start_cluster):
    cluster = await start_cluster(hosts=["a", "a", "a", "b"])
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    stored_object = await cluster.get_storage("node1").confirm_replicas(upload.plan)
    assert await cluster.apply(build_commit(stored_object))

    assert len(upload.plan.chunks) > 2
    for index, names in enumerate(stored_object.replicas):
        assert set(names) == cluster.list_holders(upload.object_id, index)
        assert len(names) == 2 and "node3" in names
    for name in cluster.nodes:
        await upload.assert_readable(cluster.get_storage(name))


async def test_an_interrupted_upload_reports_its_stored_chunks_and_cannot_commit(start_cluster):
    cluster = await start_cluster()
    upload = Upload(create_update())
    await upload.send_chunk(cluster.get_storage("node0"), 1)
    assert await cluster.get_storage("node2").find_stored_chunks(upload.plan) == {1}
    with pytest.raises(ConflictError) as raised:
        await cluster.get_storage("node2").confirm_replicas(upload.plan)
    assert raised.value.code == "chunks_missing"


async def test_an_update_in_memory_is_stored_like_a_streamed_one(start_cluster):
    cluster = await start_cluster()
    upload = Upload(create_update())
    await cluster.get_storage("node0").store_update(upload.plan, upload.update.arrays)
    await cluster.commit_upload(upload)
    await upload.assert_readable(cluster.get_storage("node1"))


@pytest.mark.parametrize(
    ("key", "value", "code"),
    [
        ("weight/layers.0.weight", np.nan, "non_finite_value"),
        ("fisher/layers.0.weight", np.inf, "non_finite_value"),
        ("fisher/layers.0.bias", -1, "negative_value"),
    ],
)
async def test_a_bad_value_is_refused_by_name_and_not_stored(start_cluster, key, value, code):
    cluster = await start_cluster(node_count=2)
    arrays = {name: array.copy() for name, array in create_update().arrays.items()}
    arrays[key].flat[-1] = value
    upload = Upload(Update(arrays, 10))
    with pytest.raises(InvalidInputError, match=key) as raised:
        await upload.send_chunk(cluster.get_storage("node0"), 0)
    assert raised.value.code == code
    assert not cluster.list_holders(upload.object_id, 0)


async def test_a_truncated_or_altered_chunk_is_refused_and_harms_no_stored_replica(start_cluster):
    cluster = await start_cluster(node_count=2)
    storage, upload = cluster.get_storage("node0"), Upload(create_update())
    await upload.send_chunks(storage)
    payload = upload.get_payload(0)
    for body, code in ((payload[:-1], "truncated_chunk"), (bytes(4) + payload[4:], "digest_mismatch")):
        with pytest.raises(InvalidInputError) as raised:
            await storage.receive_chunk(upload.plan, 0, create_stream(body), owner="member")
        assert raised.value.code == code
    assert "weight/layers.0.weight" in raised.value.message
    await cluster.commit_upload(upload)
    await upload.assert_readable(storage)


async def test_a_stalled_stream_times_out(start_cluster):
    cluster = await start_cluster(node_count=2, upload_stall_timeout_seconds=0.05)
    with pytest.raises(UnavailableError) as raised:
        await cluster.get_storage("node0").receive_chunk(
            Upload(create_update()).plan, 0, asyncio.StreamReader(), owner="member"
        )
    assert raised.value.code == "stream_stalled"


async def test_a_member_with_many_stalled_streams_does_not_block_another(start_cluster):
    cluster = await start_cluster(
        node_count=2, upload_buffer_bytes=32 * 2**20, upload_stall_timeout_seconds=3600
    )
    storage, stalled, upload = cluster.get_storage("node0"), Upload(create_update()), Upload(create_update())
    tasks = [
        asyncio.create_task(storage.receive_chunk(stalled.plan, 0, asyncio.StreamReader(), owner="greedy"))
        for _ in range(100)
    ]
    await asyncio.sleep(0)
    await upload.send_chunks(storage)
    await cluster.commit_upload(upload)
    assert not tasks[0].done()
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


@pytest.mark.parametrize("fault", ["down", "full", "stalled"])
async def test_writes_go_around_a_node_that_is_down_full_or_stalled(start_cluster, fault):
    cluster = await start_cluster(min_write_hedge_seconds=0.2)
    if fault == "stalled":
        cluster.stalled_names.add("node1")
    else:
        await cluster.stop_node("node1")
    if fault == "full":
        await cluster.start_node("node1", reserved_disk_bytes=2**60)
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    stored_object = await cluster.commit_upload(upload)
    assert set(stored_object.replicas) == {("node0", "node2")}


async def test_one_host_alone_confirms_nothing(start_cluster):
    cluster = await start_cluster(hosts=["a", "a", "b"])
    storage, upload = cluster.get_storage("node0"), Upload(create_update())
    await upload.send_chunks(storage)
    await cluster.stop_node("node2")
    for operation in (upload.send_chunk(storage, 0), storage.confirm_replicas(upload.plan)):
        with pytest.raises(UnavailableError) as raised:
            await operation
        assert raised.value.code == "insufficient_replicas"


async def test_a_commit_copies_the_chunks_of_a_node_that_died_after_the_transfer(start_cluster):
    cluster = await start_cluster()
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    await cluster.stop_node("node1")
    stored_object = await cluster.commit_upload(upload)
    assert set(stored_object.replicas) == {("node0", "node2")}
    assert all(
        cluster.list_holders(upload.object_id, index) >= {"node0", "node2"} for index in upload.indices
    )


@pytest.mark.parametrize("race", ["deletion", "drain", "new_disk"])
async def test_a_commit_fails_if_its_replicas_became_invalid_after_they_were_confirmed(start_cluster, race):
    cluster = await start_cluster(node_count=2)
    upload = Upload(create_update())
    await upload.send_chunks(cluster.get_storage("node0"))
    stored_object = await cluster.get_storage("node0").confirm_replicas(upload.plan)
    if race == "deletion":
        await cluster.apply(build_deletion(upload.object_id))
    elif race == "drain":
        await cluster.set_state("node1", NodeState.DRAINING)
    else:
        await cluster.replace_disk("node1")
    assert not await cluster.apply(build_commit(stored_object))
    with pytest.raises(NotFoundError):
        await cluster.get_storage("node0").get_object(upload.object_id)


async def test_any_byte_range_of_a_stored_file_is_served_by_any_node(start_cluster, tmp_path):
    cluster = await start_cluster()
    generator = random.Random(0)
    content = generator.randbytes(2 * 2**24 + 12345)
    (tmp_path / "model").write_bytes(content)
    stored_object = await cluster.get_storage("node0").store_file(tmp_path / "model")
    assert len(set(stored_object.disk_ids)) == 3
    ranges = [(0, len(content)), (2**24, 2**24), (2**24 - 1, 2**24 + 1), (len(content) - 1, len(content))]
    ranges += [sorted(generator.sample(range(len(content)), 2)) for _ in range(3)]
    for name in cluster.nodes:
        for start, stop in ranges:
            pieces = cluster.get_storage(name).iterate_range(stored_object, start, stop)
            assert b"".join([piece async for piece in pieces]) == content[start:stop]


@pytest.mark.parametrize("behavior", ["stores", "declines", "fails", "has_other_bytes"])
async def test_file_is_stored_whole_whatever_its_delegate_does(start_cluster, behavior):
    cluster = await start_cluster(node_count=4, optional_write_seconds=3600)
    content = memoryview(random.Random(0).randbytes(2**24 + 12345))
    storage, worker_storage = cluster.get_storage("node0"), cluster.get_storage("node1")

    async def delegate_chunk(header, position):
        if behavior == "fails":
            raise UnavailableError("peer_unreachable", "The worker has stopped.")
        payload = content[header.index * 2**24 :][: header.chunk.size]
        parts = [payload[:100], payload[100:]][:: -1 if behavior == "has_other_bytes" else 1]
        return [] if behavior == "declines" else await worker_storage.store_chunk(header, parts, position)

    stored_object = await store_with_delegate(storage, content, delegate_chunk)
    assert [len(names) for names in stored_object.replicas] == [3, 3]
    assert await read_object(cluster.get_storage("node2"), stored_object) == content
    assert (storage.get_counters()["replicated_bytes"] == 0) == (behavior == "stores")
    assert (worker_storage.get_counters()["replicated_bytes"] > 0) == (behavior == "stores")


async def test_concurrent_readers_share_one_fetch(start_cluster):
    cluster = await start_cluster(node_count=4, min_read_hedge_seconds=3600)
    stored_object = await cluster.get_storage("node0").store_bytes(b"model" * 1000)
    (name,) = cluster.nodes.keys() - stored_object.disk_ids.keys()
    storage = cluster.get_storage(name)
    for _ in range(2):
        payloads = await asyncio.gather(*(storage.open_chunk(stored_object, 0) for _ in range(10)))
        assert all(payload == b"model" * 1000 and payload.readonly for payload in payloads)
    assert storage.get_counters()["fetched_bytes"] == 5000


@pytest.mark.parametrize("has_corrupt_holder", [False, True])
async def test_small_chunks_of_a_merge_are_fetched_in_batches(start_cluster, monkeypatch, has_corrupt_holder):
    cluster = await start_cluster(hosts=["a", "b", "c"], maintenance_interval_seconds=3600)
    await cluster.stop_node("node2")
    payloads = [bytes([index]) * (1000 + index) for index in range(40)]
    stored_objects = [await cluster.get_storage("node0").store_bytes(payload) for payload in payloads]
    await cluster.start_node("node2")
    if has_corrupt_holder:
        for stored_object in stored_objects[::2]:
            cluster.corrupt_replica("node0", stored_object.object_id, 0)
    else:
        monkeypatch.delattr(ReplicaAccess, "fetch_chunk")
    storage = cluster.get_storage("node2")
    reads = (storage.open_uncached_chunk(item, 0, must_verify=False) for item in stored_objects)
    assert await asyncio.gather(*reads) == payloads


async def test_a_read_is_hedged_around_a_stalled_holder(start_cluster):
    cluster = await start_cluster(min_read_hedge_seconds=0.05)
    upload = await cluster.store_upload()
    cluster.stalled_names.add("node1")
    for name in ("node0", "node2"):
        await upload.assert_readable(cluster.get_storage(name))


async def test_a_corrupt_replica_is_never_returned(start_cluster):
    cluster = await start_cluster(maintenance_interval_seconds=3600)
    stored_objects = [await cluster.get_storage("node0").store_bytes(b"model") for _ in range(2)]
    half_corrupt, corrupt = stored_objects
    cluster.corrupt_replica(half_corrupt.replicas[0][0], half_corrupt.object_id, 0)
    for name in corrupt.replicas[0]:
        cluster.corrupt_replica(name, corrupt.object_id, 0)
    for name in cluster.nodes:
        assert await read_object(cluster.get_storage(name), half_corrupt) == b"model"
        with pytest.raises(UnavailableError) as raised:
            await read_object(cluster.get_storage(name), corrupt)
        assert raised.value.code == "chunk_unavailable"


async def test_only_objects_with_a_tombstone_are_deleted(start_cluster):
    cluster = await start_cluster()
    kept, pruned = await cluster.store_upload(), await cluster.store_upload()
    unrecorded, abandoned = Upload(create_update()), Upload(create_update())
    for upload in (unrecorded, abandoned):
        await upload.send_chunks(cluster.get_storage("node0"))
    await cluster.stop_node("node1")
    for upload in (pruned, abandoned):
        await cluster.apply(build_deletion(upload.object_id))
    await cluster.start_node("node1")
    await abandoned.send_chunk(cluster.get_storage("node0"), 0)  # It arrives after the tombstone.
    await wait_until_async(lambda: cluster.list_object_ids() == {kept.object_id, unrecorded.object_id})
    await cluster.commit_upload(unrecorded)
    for upload in (kept, unrecorded):
        await upload.assert_readable(cluster.get_storage("node1"))


async def test_a_file_that_is_never_committed_is_deleted_and_then_cannot_commit(start_cluster):
    cluster = await start_cluster(node_count=2)
    committed, orphan = [await cluster.get_storage("node0").store_bytes(b"model") for _ in range(2)]
    assert await cluster.apply(build_commit(committed))
    await cluster.stop_node("node1")
    await cluster.start_node("node1", uncommitted_lifetime_seconds=0)
    await wait_until_async(lambda: cluster.list_object_ids() == {committed.object_id})
    assert not await cluster.apply(build_commit(orphan))


async def test_second_replicas_pass_a_node_with_a_backlog_without_waiting_for_a_hedge(start_cluster):
    cluster = await start_cluster(min_write_hedge_seconds=1000)
    first, *uploads = (Upload(create_update()) for _ in range(7))
    primary = cluster.get_storage("node0").list_likely_holders(first.plan)[0][0]
    storage = cluster.get_storage(primary)
    await first.send_chunk(storage, 0)
    cluster.stalled_names |= cluster.list_holders(first.object_id, 0) - {primary}
    writes = [asyncio.create_task(upload.send_chunk(storage, 0)) for upload in uploads]
    await wait_until_async(lambda: sum(write.done() for write in writes) >= 3, timeout_seconds=100)
    cluster.stalled_names.clear()
    await asyncio.gather(*writes)
    assert all(primary in cluster.list_holders(upload.object_id, 0) for upload in uploads)
