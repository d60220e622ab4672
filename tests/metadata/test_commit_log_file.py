"""A log on the disk is intact, or is recognised as damaged, outdated or copied."""

import random
import shutil
from contextlib import closing

import pytest

from fedmerge.errors import IntegrityError, UnavailableError
from fedmerge.metadata.commit_log import DATABASE_NAME, LogWriter, read_log
from fedmerge.metadata.store import Entry


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "log"


def append_values(writer, revision, **values):
    entries = {key: None if value is None else Entry(key, value, revision) for key, value in values.items()}
    writer.append_changes(entries, revision)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.glob(DATABASE_NAME + "*") if "shm" not in path.name}


def test_log_equals_a_dictionary_after_random_changes(directory):
    generator, expected = random.Random(0), {}
    for revision in range(1, 60):
        changes = {
            key: generator.choice(
                [None, Entry(key, generator.randbytes(generator.randrange(9000)), revision)]
            )
            for key in generator.sample("abcdefgh", 3)
        }
        replaces_all = revision % 20 == 0
        expected = {
            key: entry for key, entry in (({} if replaces_all else expected) | changes).items() if entry
        }
        with closing(LogWriter(directory)) as writer:
            writer.append_changes(changes, revision, replaces_all)
        snapshot, is_original, _ = read_log(directory)
        assert (snapshot.entries, snapshot.revision, is_original) == (expected, revision, True)


def test_size_follows_the_live_entries_and_not_the_appends(directory):
    with closing(LogWriter(directory)) as writer:
        for revision in range(1, 101):
            append_values(writer, revision, record=random.Random(revision).randbytes(2**20))
        assert sum(path.stat().st_size for path in directory.iterdir()) < 12 * 2**20
        append_values(writer, 101, record=None)
        writer.erase_old_values()
        assert sum(path.stat().st_size for path in directory.iterdir()) < 2**17


@pytest.mark.parametrize("replacement", [None, b"other"])
@pytest.mark.parametrize("repetition_count", [1, 5000])
def test_erased_value_is_in_no_file(directory, replacement, repetition_count):
    with closing(LogWriter(directory)) as writer:
        append_values(writer, 1, record=b"sample-count" * repetition_count, kept=b"manifest")
        append_values(writer, 2, record=replacement)
        writer.erase_old_values()
        content = b"".join(read_files(directory).values())
    assert (b"sample-count" in content, b"manifest" in content) == (False, True)


@pytest.mark.parametrize("has_returned", [False, True])
def test_torn_tail_leaves_the_previous_state_and_is_a_loss_only_if_the_append_returned(
    directory, has_returned
):
    with closing(LogWriter(directory)) as writer:
        append_values(writer, 1, first=b"1")
        earlier_end = (directory / "end").read_bytes()
        append_values(writer, 2, first=None, second=b"2" * 20_000)
        files = read_files(directory)
    for path, content in files.items():
        path.write_bytes(content[:-100] if path.name.endswith("-wal") else content)
    if not has_returned:
        (directory / "end").write_bytes(earlier_end)
    snapshot, is_original, _ = read_log(directory)
    assert (list(snapshot.entries), snapshot.revision, is_original) == (["first"], 1, not has_returned)


def test_no_flipped_bit_changes_the_content_unnoticed(directory):
    with closing(LogWriter(directory)) as writer:
        append_values(writer, 7, **{f"key{index}": b"%d" % index * 100 for index in range(40)})
    path, expected, generator = directory / DATABASE_NAME, read_log(directory).snapshot, random.Random(1)
    intact, detected_count = path.read_bytes(), 0
    for offset in [*range(100), *range(3700, 4096), *generator.sample(range(len(intact)), 1000)]:
        damaged = bytearray(intact)
        damaged[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        try:
            log = read_log(directory)
        except IntegrityError:
            detected_count += 1
        else:
            assert log is None or (log.snapshot.entries, log.snapshot.revision) == (expected.entries, 7)
    assert detected_count > 200


def test_copy_is_not_original_until_it_is_appended_to(directory, tmp_path):
    with closing(LogWriter(directory)) as writer:
        append_values(writer, 1, record=b"1")
    copy = shutil.copytree(directory, tmp_path / "copy")
    while (copy / "origin").stat().st_ctime_ns == (directory / "origin").stat().st_ctime_ns:
        shutil.copy2(directory / "origin", copy)  # The file system's clock advances in ticks.
    assert not read_log(copy).is_original
    with closing(LogWriter(copy)) as writer:
        assert not read_log(copy).is_original
        append_values(writer, 2, record=b"2")
    assert read_log(copy).is_original


def test_append_to_a_deleted_log_fails(directory):
    with closing(LogWriter(directory)) as writer:
        shutil.rmtree(directory)
        with pytest.raises(UnavailableError, match="not accessible"):
            append_values(writer, 1, record=b"1")
