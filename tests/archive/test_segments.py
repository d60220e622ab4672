"""The chain of segments that a restore reads, also if two coordinators have written at once."""

import time
from contextlib import closing
from pathlib import Path

import pytest

from fedmerge.archive import files
from fedmerge.archive.backend import DirectoryBackend
from fedmerge.archive.files import Archive
from fedmerge.archive.segments import Segment, read_metadata, select_chain, write_segment
from fedmerge.errors import IntegrityError, UnavailableError
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.store import Changes, Entry
from fedmerge.protocol.archive_messages import ArchiveSettings


@pytest.mark.parametrize(
    ("expected", "others"),
    [
        pytest.param([], [(0, 5, 9)], id="no_snapshot"),
        pytest.param([(0, 0, 5), (0, 5, 9)], [(0, 10, 12)], id="gap"),
        pytest.param(
            [(0, 0, 5), (0, 5, 7), (0, 7, 12)], [(0, 0, 8), (0, 8, 9), (0, 5, 11)], id="two_writers"
        ),
        pytest.param([(0, 0, 9)], [(0, 0, 5), (0, 5, 9)], id="interrupted_compaction"),
        pytest.param([(7, 0, 3)], [(0, 0, 3), (0, 3, 900)], id="later_epoch"),
    ],
)
def test_chain_leads_from_a_snapshot_to_the_highest_position(expected, others):
    assert select_chain(Segment(*fields) for fields in [*others, *expected]) == expected


@pytest.fixture
def archive(directory_url):
    with closing(Archive(ArchiveSettings(url=directory_url, key="ab" * 32))) as archive:
        yield archive


@pytest.mark.anyio
async def test_bad_segment_ends_the_metadata_and_only_two_damaged_snapshot_files_are_an_error(
    archive, tmp_path
):
    await archive.prepare_location()
    values = ({"kept": b"1", "deleted": b"1"}, {"deleted": None, "added": b"2"}, {"kept": b"3"})
    for index, changes in enumerate(values):
        entries = {key: value and Entry(key, value, index + 1) for key, value in changes.items()}
        await write_segment(archive, Segment(0, index, index + 1), Changes(entries, index + 1), now=index)

    async def read_values():
        snapshot, problem = await read_metadata(archive)
        return {key: entry.value for key, entry in snapshot.entries.items()}, snapshot.time, problem

    assert await read_values() == ({"kept": b"3", "added": b"2"}, 2, None)
    (tmp_path / "off site/log/0-2-3").write_bytes((tmp_path / "off site/log/0-1-2").read_bytes())
    *state, problem = await read_values()
    assert state == [{"kept": b"1", "added": b"2"}, 1] and "log/0-2-3" in problem
    (tmp_path / "off site/log/0-1-2").unlink()
    *state, problem = await read_values()
    assert state == [{"kept": b"1", "deleted": b"1"}, 0] and "lacks a segment before log/0-2-3" in problem
    for damage_file in (lambda path: path.write_bytes(b""), Path.unlink):
        damage_file(tmp_path / "off site/log/0-0-1")
        assert [*await read_values()] == [*state, problem]
    (tmp_path / "off site/log/0-0-1.copy").write_bytes(b"")
    (tmp_path / "off site/log/0-0-1").write_bytes(b"")
    with pytest.raises(IntegrityError, match="damaged"):
        await read_values()


@pytest.mark.anyio
async def test_write_does_not_create_an_absent_directory(archive, tmp_path):
    with pytest.raises(UnavailableError, match="not accessible"):
        await archive.write_file("objects/upload/0", b"chunk")
    assert not (tmp_path / "off site").exists()


@pytest.mark.anyio
async def test_timeout_applies_to_each_page_of_a_listing(archive, tmp_path, monkeypatch):
    def list_slowly(backend, name):
        time.sleep(0.02)
        return list_directory(backend, name)

    object_ids, list_directory = [f"{index:032x}" for index in range(150)], DirectoryBackend.list_directory
    for object_id in object_ids:
        (tmp_path / "off site/objects" / object_id / "0").mkdir(parents=True)
    monkeypatch.setattr(DirectoryBackend, "list_directory", list_slowly)
    monkeypatch.setattr(files, "_TIMEOUT_SECONDS", 2.9)
    assert (await archive.list_chunks()).paths == {f"{object_id}/0" for object_id in object_ids}


@pytest.mark.anyio
@pytest.mark.parametrize("is_during_write", [False, True])
async def test_write_of_a_chunk_to_an_empty_mount_point_fails(
    archive, tmp_path, monkeypatch, is_during_write
):
    def unmount_volume():
        directory.rename(tmp_path / "volume")
        directory.mkdir()

    def unmount_and_write(backend, name, content):
        unmount_volume()
        write_file(backend, name, content)

    directory, write_file = tmp_path / "off site", DirectoryBackend.write_file
    await archive.prepare_location()
    await archive.write_identity(files.Identity(archive_id="a", epoch=Epoch()))
    if is_during_write:
        monkeypatch.setattr(DirectoryBackend, "write_file", unmount_and_write)
    else:
        unmount_volume()
    with pytest.raises(UnavailableError, match="has no file identity"):
        await archive.write_file("objects/upload/0", b"chunk")
    assert is_during_write or not list(directory.iterdir())
