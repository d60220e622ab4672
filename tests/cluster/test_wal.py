"""The log parser returns the true position or raises. Only a torn last write lowers the position."""

import random
import shutil
from contextlib import suppress

import pytest

from fedmerge.cluster.etcd.wal import read_log, read_log_position, spend_votes
from fedmerge.errors import IntegrityError
from tests.support.wal import ENTRY, METADATA, SNAPSHOT, STATE, encode_log

HEADER = [(METADATA, {1: 7, 2: 9}), (SNAPSHOT, {1: 0, 2: 0})]
UNUSED_SPACE = bytes(4096)


def create_entries(count, term=2, data_bytes=40):
    generator = random.Random(count)
    return [
        (ENTRY, {1: 0, 2: term, 3: index, 4: bytes(generator.choices(range(1, 256), k=data_bytes))})
        for index in range(1, count + 1)
    ]


@pytest.fixture
def parse_files(tmp_path):
    def write_and_parse(*contents):
        directory = tmp_path / "member" / "wal"
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        for index, content in enumerate(contents):
            (directory / f"{index:016x}-{0:016x}.wal").write_bytes(content)
        return read_log_position(tmp_path)

    return write_and_parse


@pytest.mark.parametrize("omits_defaults", [False, True])
@pytest.mark.parametrize(
    ("records", "expected_position"),
    [
        ([], None),
        ([*create_entries(50), (STATE, {1: 2, 2: 0, 3: 50})], (2, 50)),
        (create_entries(9) + create_entries(4, term=3, data_bytes=0), (3, 4)),
        ([*create_entries(9), (SNAPSHOT, {1: 300, 2: 4, 3: b"\x08\x01"}), (STATE, {1: 4, 3: 300})], (4, 300)),
        ([*create_entries(9), (STATE, {1: 2, 3: 9}), (SNAPSHOT, {1: 300, 2: 4})], (2, 9)),
    ],
)
def test_position_is_found_with_and_without_default_fields(
    parse_files, records, expected_position, omits_defaults
):
    content = encode_log(HEADER + records, omits_defaults)
    assert parse_files(content + UNUSED_SPACE) == expected_position
    assert parse_files(content, encode_log(HEADER[:1], omits_defaults, HEADER + records)) == expected_position


def test_earlier_file_that_lacks_its_last_record_is_an_error(parse_files):
    records = HEADER + create_entries(4)
    with pytest.raises(IntegrityError, match="previous file"):
        parse_files(encode_log(records[:-1]), encode_log(HEADER[:1], earlier_records=records))


def test_appended_state_keeps_the_commit_index_of_an_earlier_file(parse_files, tmp_path):
    records = [*HEADER, *create_entries(4), (STATE, {1: 2, 2: 0, 3: 4})]
    parse_files(encode_log(records), encode_log(HEADER[:1], earlier_records=records) + UNUSED_SPACE)
    spend_votes(tmp_path, member_id=7, term=3)
    log = read_log(tmp_path)
    assert (log.term, log.commit_index) == (3, 4)


def test_torn_write_is_ignored_only_in_the_last_file(parse_files):
    entries = create_entries(4, data_bytes=3000)
    content, synced_bytes = encode_log(HEADER + entries), len(encode_log(HEADER + entries[:-1]))
    for sector_start in range(synced_bytes + 512 - synced_bytes % 512, len(content), 512):
        head, tail = content[:sector_start], content[sector_start + 512 :]
        for torn_content in (head, head + UNUSED_SPACE, head + bytes(512) + tail + UNUSED_SPACE):
            assert parse_files(torn_content) == (2, 3)
            with pytest.raises(IntegrityError):
                parse_files(torn_content, encode_log(HEADER[:1], earlier_records=HEADER + entries[:-1]))


def test_no_flipped_bit_changes_the_position(parse_files):
    content = encode_log(HEADER + create_entries(4, data_bytes=5))
    for bit_index in range(8 * len(content)):
        damaged = (int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content))
        with suppress(IntegrityError):
            assert parse_files(damaged + UNUSED_SPACE) == (2, 4), bit_index


@pytest.mark.parametrize(
    "record",
    [(6, {1: 1}), (ENTRY, {2: 2, 3: 4, 5: 1}), (ENTRY, {2: 2, 3: b"4"}), (ENTRY, {2: 2}), (SNAPSHOT, {4: 1})],
)
def test_record_that_is_not_understood_is_an_error(parse_files, record):
    with pytest.raises(IntegrityError) as failure:
        parse_files(encode_log([*HEADER, *create_entries(3), record]) + UNUSED_SPACE)
    assert failure.value.code == "etcd_log_unreadable"


@pytest.mark.parametrize("content", [b"", UNUSED_SPACE, b"another format" * 100])
def test_file_without_records_is_not_an_empty_log(parse_files, content):
    with pytest.raises(IntegrityError):
        parse_files(content)
