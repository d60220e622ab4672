"""A snapshot as gzipped JSON. It suits both backends."""

import gzip
import operator
import zlib
from typing import Literal

from pydantic import ConfigDict, Field

from fedmerge.errors import InvalidInputError
from fedmerge.formats.schema import Schema
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.metadata.store import Entry


class _Backup(Schema):
    """``records`` are (key, value) pairs in the order in which they were last written.

    The backups of releases without a commit log have no ``revision`` and no ``time``. ``chunks`` has the
    content of the objects that replace records, by replica name.
    """

    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")

    format_version: Literal[1]
    records: tuple[tuple[str, bytes], ...]
    revision: int = 0
    time: float = 0.0
    chunks: dict[str, bytes] = Field(default={}, exclude_if=operator.not_)


def encode_backup(snapshot: Snapshot, chunks: dict[str, bytes] | None = None) -> bytes:
    entries = sorted(snapshot.entries.values(), key=lambda entry: (entry.revision, entry.key))
    records = tuple((entry.key, entry.value) for entry in entries)
    backup = _Backup(
        format_version=1, records=records, revision=snapshot.revision, time=snapshot.time, chunks=chunks or {}
    )
    return gzip.compress(backup.model_dump_json().encode(), compresslevel=6)


def decode_backup(content: bytes, source: str, first_index: int = 0) -> Snapshot:
    """The entries' revisions are indices from ``first_index``. ``source`` names the file in errors."""
    return decode_backup_with_chunks(content, source, first_index)[0]


def decode_backup_with_chunks(
    content: bytes, source: str, first_index: int = 0
) -> tuple[Snapshot, dict[str, bytes]]:
    try:
        backup = _Backup.parse_document(gzip.decompress(content), "invalid_backup", source)
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InvalidInputError("invalid_backup", f"{source} is damaged: {error}") from None
    entries = {
        key: Entry(key, value, index) for index, (key, value) in enumerate(backup.records, first_index)
    }
    return Snapshot(entries, backup.revision, backup.time), backup.chunks
