"""Reads and the health follow an object's present record, and count only an archive that is readable."""

from contextlib import closing

import pytest

from fedmerge.archive.files import Archive, Identity, format_chunk_name
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.store import Delete, KeyUnchanged, Put
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.storage.object_index import TransactionPart, build_commit, change_object, offload_object
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

CONTENT = b"input" * 100


async def store_archived_object(cluster, directory):
    """Return the object's record from before its copy to the archive."""
    stored_object = await cluster.get_storage("node0").store_bytes(CONTENT)
    assert await cluster.apply(build_commit(stored_object))
    settings = ArchiveSettings(url=directory.as_uri(), key="0" * 64)
    record = ArchiveRecord(
        settings=settings, identity=Identity(archive_id="a", epoch=Epoch()), configured_at=0
    )
    with closing(Archive(settings)) as archive:
        await archive.prepare_location()
        await archive.write_identity(record.identity)
        await archive.write_file(format_chunk_name(stored_object.object_id, 0), CONTENT)
    await cluster.apply(TransactionPart([], [Put(ARCHIVE_KEY.path, ARCHIVE_KEY.encode_record(record))]))
    await change_object(cluster._store, stored_object.object_id, [], archive_id="a")
    return stored_object


async def test_object_that_was_offloaded_since_its_record_was_read_stays_readable(start_cluster, tmp_path):
    cluster = await start_cluster(2)
    stale = await store_archived_object(cluster, tmp_path / "archive")
    await offload_object(
        cluster._store, stale.model_copy(update={"archive_id": "a"}), KeyUnchanged("none", 0)
    )
    await wait_until_async(lambda: not cluster.list_object_ids())
    assert bytes(await cluster.get_storage("node1").open_uncached_chunk(stale, 0, False)) == CONTENT


@pytest.mark.parametrize(("state", "expected"), [("readable", 0), ("unreachable", 1), ("disabled", 1)])
async def test_chunk_without_a_live_holder_needs_a_readable_archive(start_cluster, tmp_path, state, expected):
    cluster = await start_cluster(2, maintenance_interval_seconds=3600)
    stored_object = await store_archived_object(cluster, tmp_path / "archive")
    await change_object(cluster._store, stored_object.object_id, [], replicas=((),))
    if state == "unreachable":
        (tmp_path / "archive").rename(tmp_path / "unmounted")
    elif state == "disabled":
        await cluster.apply(TransactionPart([], [Delete(ARCHIVE_KEY.path)]))
    assert (await cluster.get_storage("node0").get_recorded_health()).unavailable_chunk_count == expected
