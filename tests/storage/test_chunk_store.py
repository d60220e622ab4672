import errno
import os
import random
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.storage.chunk_store import ChunkStore
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_file import Replica, describe_chunk


def create_replica(size, index=0):
    payload = memoryview(random.Random(size).randbytes(size))
    chunk = describe_chunk(payload, (size // 3, size - size // 3))
    return Replica(ChunkHeader(object_id="upload", index=index, chunk=chunk), payload)


@pytest.mark.parametrize("size", [0, 1, 5000, 3 * 2**20 + 1])
def test_a_replica_is_read_back_read_only_after_a_restart(tmp_path, size):
    replica = create_replica(size, index=2)
    ChunkStore(tmp_path, 0).write_replica(replica)
    store = ChunkStore(tmp_path, 0)
    opened = store.open_replica("upload", 2)
    assert opened == replica
    assert opened.payload.readonly
    assert store.list_durable_headers("upload", 3) == [replica.header]
    assert store.list_chunk_indices() == {"upload": {2}}


def test_any_flipped_byte_or_truncation_is_detected(tmp_path):
    store = ChunkStore(tmp_path, 0)
    store.write_replica(create_replica(40))
    path = tmp_path / "chunks" / "upload.0"
    content = path.read_bytes()
    for offset in range(len(content)):
        flipped = content[:offset] + bytes([content[offset] ^ 0x10]) + content[offset + 1 :]
        for damaged in (flipped, content[:offset]):
            path.write_bytes(damaged)
            assert store.open_replica("upload", 0) is None
            assert (tmp_path / "corrupt" / "upload.0").read_bytes() == damaged
    assert store.list_chunk_indices() == {}


@pytest.mark.parametrize("size", [100, 2**20])
def test_a_verified_replica_is_hashed_again_when_its_file_changes(tmp_path, size):
    store = ChunkStore(tmp_path, 0)
    store.write_replica(create_replica(size))
    assert store.open_replica("upload", 0)
    path = tmp_path / "chunks" / "upload.0"
    content = path.read_bytes()
    path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    assert store.open_replica("upload", 0) is None


def test_a_write_into_the_reserved_space_is_refused_and_leaves_no_file(tmp_path):
    with pytest.raises(UnavailableError) as raised:
        ChunkStore(tmp_path, 2**60).write_replica(create_replica(10))
    assert raised.value.code == "disk_full"
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


def test_no_write_outlives_the_deletion_of_its_object(tmp_path):
    for attempt_index in range(20):
        directory = tmp_path / str(attempt_index)
        store = ChunkStore(directory, 0)
        with ThreadPoolExecutor(4) as pool:
            writes = [pool.submit(store.write_replica, create_replica(5000, index)) for index in range(40)]
            writes[attempt_index].result()
            store.delete_objects({"upload"})
            assert list(directory.glob("*/*")) == []
        assert ([write.exception() for write in writes], list(directory.glob("*/*"))) == ([None] * 40, [])


def test_repeated_checks_reach_the_size_of_every_replica(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmerge.storage.size_checks._REPEATED_SIZE_CHECK_COUNT", 2)
    monkeypatch.setattr("fedmerge.storage.size_checks._REPEATED_SIZE_CHECK_SECONDS", 0)
    store, expected = ChunkStore(tmp_path, 0), [("upload", index, 1000) for index in range(6)]
    for index in range(6):
        store.write_replica(create_replica(1000, index=index))
    assert store.find_missing_replicas(expected) == {}
    (tmp_path / "chunks" / "upload.5").write_bytes(b"")
    results = [store.find_missing_replicas(expected) for _ in range(4)]
    assert results[2:] == [{"upload": {5}}] * 2


def test_check_compares_all_sizes_while_time_remains(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmerge.storage.size_checks._REPEATED_SIZE_CHECK_SECONDS", 3600)
    store, expected = ChunkStore(tmp_path, 0), [("upload", index, 1) for index in range(300)]
    for content, missing in (b"payload", {}), (b"", {"upload": set(range(300))}):
        for index in range(300):
            (tmp_path / "chunks" / f"upload.{index}").write_bytes(content)
        assert store.find_missing_replicas(expected) == missing


@pytest.mark.parametrize("is_restarted", [False, True])
def test_deletion_includes_the_temporary_file_of_a_failed_write(tmp_path, is_restarted):
    store, error = ChunkStore(tmp_path, 0), OSError(errno.EROFS, os.strerror(errno.EROFS))
    with mock.patch("os.unlink", side_effect=error):
        with mock.patch("os.fsync", side_effect=error), pytest.raises(UnavailableError):
            store.write_replica(create_replica(100))
        if is_restarted:
            store = ChunkStore(tmp_path, 0)
        with pytest.raises(OSError, match="Read-only"):
            store.delete_objects({"upload"})
    store.delete_objects({"other"})
    assert len(list(tmp_path.glob("incomplete/*"))) == 1
    store.delete_objects({"upload"})
    assert list(tmp_path.glob("*/*")) == []


class Volume:
    """Simulates a mount at ``path`` by renaming directories, because ``mount`` needs root."""

    def __init__(self, directory, monkeypatch, name="chunks"):
        self.path, self._unmounted_path = directory.resolve() / name, directory / "unmounted"
        self.path.mkdir()
        self.is_mounted = True
        monkeypatch.setattr(os.path, "ismount", lambda path: self.is_mounted and path == self.path)

    def unmount_volume(self):
        self.path.rename(self._unmounted_path)
        self.path.mkdir()
        self.is_mounted = False

    def mount_volume(self):
        self.path.rmdir()  # Fails if a file was written to the empty mount point.
        self._unmounted_path.rename(self.path)
        self.is_mounted = True


@pytest.mark.parametrize("is_restarted", [False, True])
def test_unmounted_volume_confirms_no_deletion_and_no_write(tmp_path, monkeypatch, is_restarted):
    volume, replica = Volume(tmp_path, monkeypatch), create_replica(100)
    store = ChunkStore(volume.path, 0)
    store.write_replica(replica)
    volume.unmount_volume()
    if is_restarted:
        store = ChunkStore(volume.path, 0)
    assert store.may_have_replica(replica.header)
    with pytest.raises(UnavailableError, match="not mounted"):
        store.write_replica(replica)
    assert not store.check_writability()
    with pytest.raises(OSError, match="not mounted"):
        store.delete_objects({"upload"})
    volume.mount_volume()
    assert store.check_writability()
    store.delete_objects({"upload"})
    assert list(volume.path.glob("*/*")) == []


def test_data_volume_that_is_unmounted_after_the_start_confirms_no_deletion(tmp_path, monkeypatch):
    volume = Volume(tmp_path, monkeypatch, "data")
    store = ChunkStore(volume.path / "chunks", 0)
    store.write_replica(create_replica(100))
    volume.unmount_volume()
    with pytest.raises(OSError, match="not mounted"):
        store.delete_objects({"upload"})
    volume.mount_volume()
    store.delete_objects({"upload"})
    assert list(volume.path.glob("chunks/*/*")) == []


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("link_name", ["data", "data/chunks"])
def test_link_into_an_unmounted_volume_confirms_no_deletion(tmp_path, monkeypatch, link_name, is_restarted):
    volume, link_path = Volume(tmp_path, monkeypatch, "disk"), tmp_path / link_name
    (volume.path / "node").mkdir()
    link_path.parent.mkdir(exist_ok=True)
    link_path.symlink_to(volume.path / "node")
    store = ChunkStore(tmp_path / "data/chunks", 0)
    store.write_replica(create_replica(100))
    volume.unmount_volume()
    if is_restarted:
        store = ChunkStore(tmp_path / "data/chunks", 0)
    with pytest.raises(OSError, match="not mounted; mount it, or correct the symbolic link"):
        store.delete_objects({"upload"})
    volume.mount_volume()
    assert list(volume.path.rglob("upload.*"))
    store.delete_objects({"upload"})
    assert not list(volume.path.rglob("upload.*"))


@pytest.mark.parametrize("change", ["replaced", "copied", "abandoned"])
def test_volume_can_be_replaced_copied_or_abandoned(tmp_path, monkeypatch, change):
    volume = Volume(tmp_path, monkeypatch)
    ChunkStore(volume.path, 0)
    if change != "copied":
        volume.unmount_volume()
    if change == "abandoned":
        (tmp_path / "chunks.mounted").unlink()
    volume.is_mounted = change == "replaced"
    store = ChunkStore(volume.path, 0)
    store.write_replica(create_replica(100))
    store.delete_objects({"upload"})
    assert list(volume.path.glob("*/*")) == []
