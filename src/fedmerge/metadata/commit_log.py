"""A node's commit log on its disk. Every function blocks. See journal/design/commit-log.md.

The log is compacted by key while it is written: it keeps the last committed entry of each key. So its size is
that of the metadata, and it needs no snapshot. Its directory holds:

* ``entries.db``, an SQLite database. Its header row has the XOR of all entries' checksums.
* ``end``, the revision of the last append. SQLite silently drops the commits after damage in its write-ahead
  log, as it must for a torn tail. Only this file tells the two apart.
* ``origin``, whose ctime is in the header. A copy of the directory has another ctime, and may be outdated.
* ``superseded``, the epoch number of the last recovery that has read the log.
"""

import hashlib
import os
import shutil
import sqlite3
import sys
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from fedmerge.errors import IntegrityError, UnavailableError
from fedmerge.formats.files import create_directory, sync_directory, write_file_durably
from fedmerge.metadata.snapshots import EPOCH_KEY, Snapshot
from fedmerge.metadata.store import Entry

DATABASE_NAME = "entries.db"
_END_NAME = "end"
_ORIGIN_NAME = "origin"
_SUPERSEDED_NAME = "superseded"
_MAX_WAL_BYTES = 8 * 2**20
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_SCHEMA = f"""
PRAGMA auto_vacuum = INCREMENTAL;
PRAGMA journal_mode = WAL;
PRAGMA journal_size_limit = {_MAX_WAL_BYTES};
PRAGMA synchronous = FULL;
PRAGMA secure_delete = ON;
BEGIN;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, revision INTEGER, checksum INTEGER, value BLOB);
CREATE TABLE IF NOT EXISTS header (revision INTEGER, origin_ctime INTEGER, checksum INTEGER);
COMMIT;
"""


class LogContent(NamedTuple):
    """``is_original`` means that ``snapshot`` includes every append that has ever returned.

    ``superseding_epoch`` is the number from ``mark_superseded``, or 0.
    """

    snapshot: Snapshot
    is_original: bool
    superseding_epoch: int


def read_log(directory: Path, prefixes: tuple[str, ...] = ("",)) -> LogContent | None:
    """Verify the whole log, and return ``None`` if there is none. Raise ``IntegrityError`` if it is damaged.

    Only the epoch and the keys under ``prefixes`` have their values. Another process may be appending.
    """
    path = directory / DATABASE_NAME
    if not path.exists():
        return None
    end_revision, actual_ctime, time = None, None, path.stat().st_mtime
    with suppress(FileNotFoundError, ValueError):
        time = (directory / _END_NAME).stat().st_mtime
        end_revision = int((directory / _END_NAME).read_bytes())
        actual_ctime = (directory / _ORIGIN_NAME).stat().st_ctime_ns
    uri = f"{path.absolute().as_uri()}?mode=rw"
    with (
        _convert_errors(directory),
        closing(sqlite3.connect(uri, isolation_level=None, uri=True)) as connection,
    ):
        connection.execute("BEGIN")
        if (header := connection.execute("SELECT * FROM header").fetchone()) is None:
            return None
        revision, origin_ctime, checksum = header
        entries = {}
        for key, entry_revision, value in connection.execute("SELECT key, revision, value FROM entries"):
            checksum ^= _compute_checksum(Entry(key, value, entry_revision))
            has_value = key == EPOCH_KEY.path or key.startswith(prefixes)
            entries[key] = Entry(key, value if has_value else b"", entry_revision)
        if checksum != revision:
            raise ValueError("its entries do not match their checksum")
    is_original = origin_ctime == actual_ctime and end_revision is not None and end_revision <= revision
    return LogContent(Snapshot(entries, revision, time), is_original, _read_superseding_epoch(directory))


def mark_superseded(directory: Path, epoch_number: int) -> None:
    """Record that a recovery has started ``epoch_number``, whose first commits can be in a single log."""
    with _convert_errors(directory):
        write_file_durably(directory / _SUPERSEDED_NAME, b"%d" % epoch_number)


def _read_superseding_epoch(directory: Path) -> int:
    """An unreadable file supersedes every epoch."""
    try:
        return int((directory / _SUPERSEDED_NAME).read_bytes())
    except FileNotFoundError:
        return 0
    except (OSError, ValueError):
        return sys.maxsize


def delete_log(directory: Path) -> None:
    if directory.exists():
        mark_incomplete(directory)
        shutil.rmtree(directory)


def mark_incomplete(directory: Path) -> None:
    """Make ``is_original`` false until the next append."""
    (directory / _ORIGIN_NAME).unlink(missing_ok=True)
    sync_directory(directory)


class LogWriter:
    """Opens or creates a log. The first append must bring it up to date, because that makes it original."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        with _convert_errors(directory):
            create_directory(directory, 0o700)
            for name in (_ORIGIN_NAME, _END_NAME):
                if not (directory / name).exists():
                    write_file_durably(directory / name, b"0")
            self._origin_ctime = (directory / _ORIGIN_NAME).stat().st_ctime_ns
            path = directory / DATABASE_NAME
            self._connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
            try:
                self._connection.executescript(_SCHEMA)
                self._inode = path.stat().st_ino
            except BaseException:
                self._connection.close()
                raise

    def append_changes(
        self, entries: Mapping[str, Entry | None], revision: int, replaces_all: bool = False
    ) -> None:
        """Apply ``entries`` atomically and durably. ``None`` deletes a key."""
        execute = self._connection.execute
        with _convert_errors(self._directory):
            if (self._directory / DATABASE_NAME).stat().st_ino != self._inode:
                raise FileNotFoundError("its file was replaced")
            if replaces_all:  # The revisions of a new epoch can be lower.
                write_file_durably(self._directory / _END_NAME, b"0")
            with self._connection:
                execute("BEGIN IMMEDIATE")
                header = execute("SELECT revision, checksum FROM header").fetchone()
                checksum = 0 if replaces_all or header is None else header[0] ^ header[1]
                if replaces_all:
                    execute("DELETE FROM entries")
                for key, entry in entries.items():
                    if previous := execute("SELECT checksum FROM entries WHERE key = ?", (key,)).fetchone():
                        checksum ^= previous[0]
                        execute("DELETE FROM entries WHERE key = ?", (key,))
                    if entry is not None:
                        checksum ^= (entry_checksum := _compute_checksum(entry))
                        row = (key, entry.revision, entry_checksum, entry.value)
                        execute("INSERT INTO entries VALUES (?, ?, ?, ?)", row)
                execute("DELETE FROM header")
                execute(
                    "INSERT INTO header VALUES (?, ?, ?)", (revision, self._origin_ctime, checksum ^ revision)
                )
            # Without a sync: an older value only fails to detect damage that coincides with a power loss.
            with open(self._directory / _END_NAME, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"%020d" % revision, 0)

    def erase_old_values(self) -> None:
        """Remove every overwritten and deleted value from the files, and release the space."""
        with _convert_errors(self._directory):
            self._connection.executescript("PRAGMA incremental_vacuum")
            if self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
                raise BlockingIOError("another process reads it")

    def close(self) -> None:
        self._connection.close()


def _compute_checksum(entry: Entry) -> int:
    digest = hashlib.sha256(f"{entry.key}\0{entry.revision}\0".encode())
    digest.update(entry.value)
    return int.from_bytes(digest.digest()[:8], signed=True)


@contextmanager
def _convert_errors(directory: Path) -> Iterator[None]:
    """A damaged row can have any type and any text, which raises ``TypeError`` or ``ValueError``."""
    try:
        yield
    except (sqlite3.Error, OSError, TypeError, ValueError, AttributeError) as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        if isinstance(error, OSError) or code not in _CORRUPTION_CODES:
            message = f"The commit log {directory} is not accessible: {error}."
            raise UnavailableError("commit_log_unavailable", message) from error
        raise IntegrityError(
            "commit_log_corrupt", f"The commit log {directory} is damaged: {error}."
        ) from error
