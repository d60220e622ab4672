"""The log shipper on a real store and directory, with faults of the storage."""

from contextlib import closing

import pytest

from fedmerge.archive import segments
from fedmerge.archive.backend import DirectoryBackend
from fedmerge.archive.files import Archive, Identity
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.errors import UnavailableError
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.archive.log_shipping import LogShipper
from fedmerge.protocol.archive_messages import ArchiveSettings

pytestmark = pytest.mark.anyio


@pytest.fixture
async def shipping(directory_url, tmp_path):
    async def skip_step(_):
        pass

    async def ship_value(value, erases_old_values=False):
        await store.commit([], [Put("key", value)])
        await shipper.ship_changes(erases_old_values)

    settings = ArchiveSettings(url=directory_url, key="ab" * 32)
    record = ArchiveRecord(
        settings=settings, identity=Identity(archive_id="a", epoch=Epoch()), configured_at=0
    )
    create_database(tmp_path / "metadata.sqlite")
    with closing(Archive(settings)) as archive:
        await archive.prepare_location()
        await archive.write_identity(record.identity)
        async with SqliteStore(tmp_path / "metadata.sqlite") as store:
            await store.commit([], [Put(ARCHIVE_KEY.path, ARCHIVE_KEY.encode_record(record))])
            shipper = LogShipper(store, archive, record, 0, lambda: 1.0, lambda _: False, skip_step)
            yield archive, shipper, ship_value


async def read_value(archive):
    snapshot, problem = await segments.read_metadata(archive)
    return snapshot.entries["key"].value, problem


async def test_stale_listing_causes_no_snapshot_but_a_deleted_segment_does(shipping, monkeypatch):
    archive, _, ship_value = shipping
    await ship_value(b"0")
    stale_names = await archive.list_directory("log")
    with monkeypatch.context() as patch:
        patch.setattr(DirectoryBackend, "list_directory", lambda *_: stale_names)
        for index in range(4):
            await ship_value(b"%d" % index, erases_old_values=index == 0)
    chain = await segments.list_chain(archive)
    assert (len(chain), await read_value(archive)) == (4, (b"3", None))
    await archive.delete_file(chain[1].name)
    await ship_value(b"4")
    assert await read_value(archive) == (b"4", None)


async def test_undeletable_segment_stops_no_shipping_and_is_reported(shipping, tmp_path):
    archive, shipper, ship_value = shipping
    await ship_value(b"0")
    (path := tmp_path / "off site/log/0-0-0.partial").mkdir()  # ``unlink`` refuses it, also for root.
    for index in range(3):
        await ship_value(b"%d" % index, erases_old_values=index == 0)
    assert (len(await segments.list_chain(archive)), await read_value(archive)) == (3, (b"2", None))
    with pytest.raises(UnavailableError, match="partial"):
        await shipper.delete_superseded_files()
    path.rmdir()
    await shipper.delete_superseded_files()


@pytest.mark.parametrize("is_snapshot", [False, True])
@pytest.mark.parametrize("is_replaced", [False, True])
async def test_commit_that_ends_the_archive_is_not_shipped(shipping, tmp_path, is_replaced, is_snapshot):
    archive, _, ship_value = shipping
    await ship_value(b"0")
    record = (await segments.read_metadata(archive))[0].get_record(ARCHIVE_KEY)
    other = record.model_copy(update={"settings": ArchiveSettings(url="file:///other", key="cd" * 32)})
    write = (
        Put(ARCHIVE_KEY.path, ARCHIVE_KEY.encode_record(other)) if is_replaced else Delete(ARCHIVE_KEY.path)
    )
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [write])
    for _ in range(2):
        with pytest.raises(UnavailableError, match="disabled or configured again"):
            await ship_value(b"1", erases_old_values=is_snapshot)
    assert (await segments.read_metadata(archive))[0].get_record(ARCHIVE_KEY) == record
