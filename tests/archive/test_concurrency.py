"""Concurrent copies share their round trips, and their sizes bound their number."""

import asyncio
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedmerge.archive.backend import DirectoryBackend
from fedmerge.archive.files import Archive, Identity
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import KeyUnchanged, Put
from fedmerge.node.archive import transfer_window
from fedmerge.node.archive.grouping_store import GroupingStore
from fedmerge.node.archive.transfer_window import TransferWindow
from fedmerge.protocol.archive_messages import ArchiveSettings

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize(
    ("size", "delay_seconds", "expected_count"), [(1, 0, 64), (100, 0, 10), (5000, 0, 1), (1, 3600, 4)]
)
async def test_window_starts_calls_in_order_and_gradually_up_to_its_capacity(
    monkeypatch, size, delay_seconds, expected_count
):
    monkeypatch.setattr(transfer_window, "_GROWTH_DELAY_SECONDS", delay_seconds)
    window, started_items = TransferWindow(1000), []

    async def transfer_item(item):
        started_items.append(item)
        await asyncio.Event().wait()

    groups = range(8), range(8, 200)
    tasks = [
        asyncio.create_task(window.run_for_each(transfer_item, items, lambda _: size)) for items in groups
    ]
    for _ in range(500):
        await asyncio.sleep(0)
    assert started_items == [*range(expected_count)]
    await cancel_tasks(tasks)


async def test_failed_call_cancels_only_its_callers_others_and_frees_the_window():
    window, started_items = TransferWindow(3), []

    async def transfer_item(item):
        started_items.append(item)
        if item == 1:
            raise UnavailableError("archive_unavailable", "The transfer failed.")
        if item < 10:
            await asyncio.Event().wait()

    calls = (window.run_for_each(transfer_item, items, lambda _: 1) for items in (range(10), range(10, 14)))
    error, result = await asyncio.gather(*calls, return_exceptions=True)
    assert (error.code, result, started_items) == ("archive_unavailable", None, [0, 1, 2, 10, 11, 12, 13])


async def test_capacity_follows_the_throughput(monkeypatch):
    clock, window = SimpleNamespace(seconds=0.0), TransferWindow(4, 64)
    monkeypatch.setattr(transfer_window, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(transfer_window, "_GROWTH_DELAY_SECONDS", 0)

    async def measure_capacity(items_per_second):
        link, capacities = asyncio.Lock(), []

        async def transfer_item(_):
            async with link:
                for _ in range(5):  # The window reacts to the previous item.
                    await asyncio.sleep(0)
                clock.seconds += 1 / items_per_second
                capacities.append(window.capacity)

        await window.run_for_each(transfer_item, range(400), lambda _: 1)
        return max(capacities[200:300])

    assert await measure_capacity(1000) == 64
    assert await measure_capacity(0.1) == 4
    assert 15 <= await measure_capacity(5) <= 30


async def test_concurrent_commits_share_a_revision_and_a_failed_guard_affects_only_its_own(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    async with GroupingStore(SqliteStore(tmp_path / "metadata.sqlite")) as store:

        async def commit_keys(indices):
            keys = [f"key-{index}" for index in indices]
            return await asyncio.gather(*(store.commit([KeyUnchanged(k, 0)], [Put(k, b"1")]) for k in keys))

        (revision,) = set(await commit_keys(range(100)))
        first, *others = await commit_keys(range(99, 110))
        assert first is None and min(others) > revision


async def test_concurrent_identity_checks_share_a_read_that_starts_after_them(directory_url, monkeypatch):
    identity, names, read_file = Identity(archive_id="a", epoch=Epoch()), [], DirectoryBackend.read_file
    monkeypatch.setattr(
        DirectoryBackend, "read_file", lambda self, name: names.append(name) or read_file(self, name)
    )
    with closing(Archive(ArchiveSettings(url=directory_url, key="ab" * 32))) as archive:
        await archive.prepare_location()
        await archive.write_identity(identity)
        await asyncio.gather(*(archive.check_identity(identity) for _ in range(100)))
        assert names == ["identity"]
        await archive.write_identity(identity.model_copy(update={"epoch": Epoch(number=1)}))
        with pytest.raises(UnavailableError, match="Another cluster"):
            await archive.check_identity(identity)
