"""``finish_backup`` succeeds only if no node could delete a chunk that the backup names."""

import math
import time
from types import SimpleNamespace

import pytest

from fedmerge.cluster.backup import back_up_metadata, finish_backup
from fedmerge.cluster.storage_format import FORMAT_MARKER_NAME
from fedmerge.errors import ConflictError
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Put
from fedmerge.storage import holds
from fedmerge.storage.holds import HoldExpirer, find_oldest_hold
from fedmerge.storage.object_index import build_deletion

pytestmark = pytest.mark.anyio


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        yield store


async def test_backups_with_one_path_keep_the_oldest_hold_until_all_have_finished(store, tmp_path):
    await back_up_metadata(store, tmp_path / "backup")
    tombstone_revision = await store.commit(*build_deletion("upload"))
    await back_up_metadata(store, tmp_path / "backup")
    for _ in range(2):
        assert await find_oldest_hold(store) < tombstone_revision
        await finish_backup(store, tmp_path / "backup")
    assert await find_oldest_hold(store) == math.inf
    with pytest.raises(ConflictError, match="no hold"):
        await finish_backup(store, tmp_path / "backup")


async def test_hold_of_a_later_backup_does_not_confirm_an_expired_one(store, tmp_path):
    await back_up_metadata(store, tmp_path / "backup", hold_seconds=-1)
    await store.commit(*build_deletion("upload"))
    await HoldExpirer(store).remove_expired_holds()
    assert await find_oldest_hold(store) == math.inf
    await back_up_metadata(store, tmp_path / "backup")
    for remedy in (
        r"unfinished backups \(1\)",
        "; repeat the backup",
    ):  # Either call can end the expired one.
        with pytest.raises(ConflictError, match=remedy):
            await finish_backup(store, tmp_path / "backup")
    assert await find_oldest_hold(store) == math.inf
    await back_up_metadata(store, tmp_path / "backup")
    await finish_backup(store, tmp_path / "backup")


async def test_backup_of_storage_format_1_fails_only_after_a_deletion(store, tmp_path):
    await store.commit([], [Put(FORMAT_MARKER_NAME, b"1")])
    await back_up_metadata(store, tmp_path / "backup")
    await store.commit(*build_deletion("upload"))
    with pytest.raises(ConflictError, match="ignores holds; repeat the backup"):
        await finish_backup(store, tmp_path / "backup")
    await back_up_metadata(store, tmp_path / "backup")
    await finish_backup(store, tmp_path / "backup")


async def test_failed_backup_cancels_only_its_own_hold(store, tmp_path):
    path = tmp_path / "backup"
    await back_up_metadata(store, path)
    hold_revision = await find_oldest_hold(store)
    path.unlink()
    path.mkdir()
    with pytest.raises(IsADirectoryError):
        await back_up_metadata(store, path)
    assert await find_oldest_hold(store) == hold_revision
    await finish_backup(store, path)
    assert await find_oldest_hold(store) == math.inf


@pytest.mark.parametrize(
    ("wall_seconds", "monotonic_seconds", "is_held"),
    [(3000, 10, True), (3000, 1801, False), (20000, 10, False)],
)
async def test_hold_outlasts_a_clock_that_is_ahead_by_a_supported_skew(
    store, tmp_path, monkeypatch, wall_seconds, monotonic_seconds, is_held
):
    await back_up_metadata(store, tmp_path / "backup", hold_seconds=1800)
    clock, expirer = (
        SimpleNamespace(time=lambda: time.time() + wall_seconds, monotonic=lambda: 0),
        HoldExpirer(store),
    )
    monkeypatch.setattr(holds, "time", clock)
    await expirer.remove_expired_holds()
    clock.monotonic = lambda: monotonic_seconds
    await expirer.remove_expired_holds()
    assert (await find_oldest_hold(store) < math.inf) == is_held
