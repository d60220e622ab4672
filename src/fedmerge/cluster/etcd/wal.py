"""A member's write-ahead log: the position of its last entry, its hard state and its member changes.

etcd reports them only while it runs, and then it also votes. A log file is a sequence of frames: a 64-bit
little-endian word with the record's length in its low 56 bits and the padding in the next three, then a
protobuf ``Record``, whose ``crc`` is the CRC-32C of all ``data`` so far. The unused end of a file is zeros.

A position that is too low can erase acknowledged writes. So only a torn write at the end of the last file is
ignored, one that etcd discards too (``isTornEntry`` in its ``wal/decoder.go``). Anything else raises.
"""

import os
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import chain, islice, pairwise, zip_longest
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from fedmerge.errors import IntegrityError
from fedmerge.metadata.store import MAX_TRANSACTION_BYTES

LogPosition = tuple[int, int]  # (term, index), which orders logs as Raft's election rule does.

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_MEMBER_CHANGE_ENTRY = 1
_WORD_BYTES = 8
_SECTOR_BYTES = 512
_MAX_RECORD_BYTES = 4 * MAX_TRANSACTION_BYTES  # Twice etcd's max-request-bytes.
_VARINT, _LENGTH_DELIMITED = 0, 2

# The default value of each field by its number. An encoder may omit a field that has its default value.
_RECORD_FIELDS = {1: 0, 2: 0, 3: b""}  # type, crc, data
_METADATA_FIELDS = {1: 0, 2: 0}  # member id, cluster id
_ENTRY_FIELDS = {1: 0, 2: 0, 3: 0, 4: b""}  # type, term, index, data
_SNAPSHOT_FIELDS = {1: 0, 2: 0, 3: b""}  # index, term, conf_state
_STATE_FIELDS = {1: 0, 2: 0, 3: 0}  # term, vote, commit
# A record's type, its checksum, and the length of its data.
_RECORD_HEADER = re.compile(rb"\x08[\x01-\x05](?:\x10[\x80-\xff]*[\0-\x7f])?\x1a([\x80-\xff]*[\0-\x7f])")


class _Record(NamedTuple):
    record_type: int
    data: bytes
    checksum: int
    stop: int  # The offset of the next frame.


class _HardState(NamedTuple):
    term: int
    vote: int  # The id of the member that got the vote of ``term``, or 0.
    commit_index: int


@dataclass
class LogSummary:
    """``member_changes`` holds the index and the protobuf ``ConfChange`` of each such entry, in order."""

    cluster_id: int = 0
    member_id: int = 0
    checksum: int = 0  # That of the last record.
    term: int = 0
    commit_index: int = 0
    entry_position: LogPosition = (0, 0)
    snapshot_positions: list[LogPosition] = field(default_factory=list)
    member_changes: list[tuple[int, bytes]] = field(default_factory=list)

    @property
    def snapshot_position(self) -> LogPosition:
        """etcd ignores a snapshot until a state record commits its index (``ValidSnapshotEntries``)."""
        return max((item for item in self.snapshot_positions if item[1] <= self.commit_index), default=(0, 0))

    @property
    def position(self) -> LogPosition:
        return max(self.entry_position, self.snapshot_position)


class UnreadableLogError(IntegrityError):
    def __init__(self, path: Path, cause: object) -> None:
        message = f"The etcd log {path} is damaged or has an unknown format: {cause}."
        super().__init__("etcd_log_unreadable", message)


def read_log(directory: Path, snapshot_index: int = 0) -> LogSummary | None:
    """Return ``None`` if the member in ``directory`` has no log. Raise if it has one that is unreadable.

    Like etcd, skip the files that end before ``snapshot_index``. A file's name ends with its first index.
    """
    summary, paths = LogSummary(), _list_log_files(directory)
    for path, next_path in zip_longest(paths, paths[1:]):
        try:
            if next_path is None or int(next_path.stem.partition("-")[2], 16) >= snapshot_index:
                _summarize_file(summary, path.read_bytes(), is_last_file=next_path is None)
        except ValueError as error:
            raise UnreadableLogError(path, error) from None
    return summary if summary.position > (0, 0) else None


def read_log_position(directory: Path) -> LogPosition | None:
    return summary.position if (summary := read_log(directory)) else None


def write_commit_index(directory: Path, commit_index: int) -> None:
    _change_hard_state(directory, lambda state: state._replace(commit_index=commit_index))


def spend_votes(directory: Path, member_id: int, term: int) -> None:
    """Make the member refuse a new vote in each term up to ``term``, by recording a vote for itself."""

    def spend_vote(state: _HardState) -> _HardState:
        is_spent = (state.term, state.vote) > (term, 0)
        return state if is_spent else state._replace(term=term, vote=member_id)

    _change_hard_state(directory, spend_vote)


def _change_hard_state(directory: Path, change: Callable[[_HardState], _HardState]) -> None:
    """Append a state record to the log of a stopped member, which ``read_log`` has accepted."""
    paths = _list_log_files(directory)
    with paths[-1].open("r+b") as file:
        content = file.read()
        records = list(_read_records(content, is_last_file=True))
        # A file has no state record if etcd started it before it first saved one in that run.
        earlier_files = (list(_read_records(path.read_bytes(), is_last_file=False)) for path in paths[-2::-1])
        latest_records = chain.from_iterable(part[::-1] for part in chain([records], earlier_files))
        stored = next((record.data for record in latest_records if record.record_type == _STATE_RECORD), b"")
        state = _HardState(*parse_message(stored, _STATE_FIELDS))
        if change(state) == state:
            return
        data = b"\x08%b\x10%b\x18%b" % tuple(map(_encode_varint, change(state)))
        header_values = (_STATE_RECORD, google_crc32c.extend(records[-1].checksum, data), len(data))
        message = b"\x08%b\x10%b\x1a%b" % tuple(map(_encode_varint, header_values)) + data
        padding = -len(message) % _WORD_BYTES
        word = (padding and 0x80 | padding) << 56 | len(message)
        frame = word.to_bytes(_WORD_BYTES, "little") + message + bytes(padding)
        # A torn write is recognizable only by the zeros in it, so the rest of an earlier one goes first.
        zeros = bytes(len(content[records[-1].stop :].rstrip(b"\0")))
        for part in filter(None, (zeros, frame)):
            file.seek(records[-1].stop)
            file.write(part)
            file.flush()
            os.fsync(file.fileno())


def _list_log_files(directory: Path) -> list[Path]:
    return sorted((directory / "member" / "wal").glob("*.wal"))


def _summarize_file(summary: LogSummary, content: bytes, is_last_file: bool) -> None:
    """Update ``summary``, which describes the earlier files."""
    records = _read_records(content, is_last_file)
    header = list(islice(records, 2))
    if [record.record_type for record in header] != [_CRC_RECORD, _METADATA_RECORD]:
        raise ValueError("the file does not start with a checksum record and a metadata record")
    summary.member_id, summary.cluster_id = parse_message(header[1].data, _METADATA_FIELDS)
    if summary.checksum not in (0, header[0].checksum):
        raise ValueError("its first checksum is not the last one of the previous file")
    summary.checksum = header[1].checksum
    for record_type, data, checksum, _ in records:
        summary.checksum = checksum
        if record_type == _ENTRY_RECORD:
            entry_type, term, index, payload = parse_message(data, _ENTRY_FIELDS)
            if term == 0 or index == 0:
                raise ValueError(f"an entry has term {term} and index {index}")
            # A later entry replaces any with the same or a higher index, so the last one counts.
            summary.entry_position = (term, index)
            while summary.member_changes and summary.member_changes[-1][0] >= index:
                summary.member_changes.pop()
            if entry_type == _MEMBER_CHANGE_ENTRY:
                summary.member_changes.append((index, payload))
        elif record_type == _SNAPSHOT_RECORD:
            index, term, _ = parse_message(data, _SNAPSHOT_FIELDS)
            summary.snapshot_positions.append((term, index))
        elif record_type == _STATE_RECORD:
            summary.term, _, summary.commit_index = parse_message(data, _STATE_FIELDS)
        else:
            raise ValueError(f"a record has the unexpected type {record_type}")


def _read_records(content: bytes, is_last_file: bool) -> Iterator[_Record]:
    """Yield each record whose checksum matches."""
    offset = checksum = 0
    while word := int.from_bytes(content[offset : offset + _WORD_BYTES], "little"):
        start, length = offset + _WORD_BYTES, word & (2**56 - 1)
        padding = -length % _WORD_BYTES
        if word >> 56 != (padding and 0x80 | padding) or length > _MAX_RECORD_BYTES:
            raise ValueError(f"the frame at offset {offset} has the invalid header {word:#x}")
        stop = start + length + padding
        try:
            if stop > len(content):
                raise ValueError("the file ends inside it")
            record_type, stored_checksum, data = parse_message(
                content[start : start + length], _RECORD_FIELDS
            )
            # A file's first record repeats the last checksum of the previous file.
            checksum = stored_checksum if offset == 0 else google_crc32c.extend(checksum, data)
            if checksum != stored_checksum:
                raise ValueError("its checksum does not match")
        except ValueError as error:
            if is_last_file and _is_torn(content, start, length, stop):
                return  # It was never acknowledged, and etcd discards it too.
            raise ValueError(f"the record at offset {offset}: {error}") from None
        yield _Record(record_type, data, checksum, stop)
        offset = stop
    # In the last file, later sectors of a torn write can follow one that was not written.
    unused_stop = offset - offset % _SECTOR_BYTES + _SECTOR_BYTES if is_last_file else len(content)
    if content[offset:unused_stop].strip(b"\0"):
        raise ValueError(f"data follows the end of the records at offset {offset}")


def _is_torn(content: bytes, start: int, length: int, stop: int) -> bool:
    """Return whether the record's part in some sector is missing or all zeros, after a consistent start."""
    boundaries = [start, *range(start - start % _SECTOR_BYTES + _SECTOR_BYTES, stop, _SECTOR_BYTES), stop]
    for part_start, part_stop in pairwise(boundaries):
        if part_stop > len(content) or not any(content[part_start:part_stop]):
            # A damaged length reaches into the unused zeros too, but differs from the record's own.
            header = _RECORD_HEADER.match(content, start, part_start)
            return header is None or header.end() - start + _parse_varint(header[1], 0)[0] == length
    return False


def parse_message(message: bytes, defaults: Mapping[int, object]) -> list[Any]:
    """Return the values of the fields in ``defaults``, in its order. Any other field is an error."""
    values, offset = dict(defaults), 0
    while offset < len(message):
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        number, wire_type = divmod(tag, 8)
        default = defaults.get(number)
        if wire_type == _VARINT and default == 0:
            values[number] = value
        elif wire_type == _LENGTH_DELIMITED and default == b"" and offset + value <= len(message):
            values[number], offset = message[offset : offset + value], offset + value
        else:
            raise ValueError(f"field {number} with wire type {wire_type} is unknown or truncated")
    return list(values.values())


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError("an integer is truncated or longer than 10 bytes")


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
