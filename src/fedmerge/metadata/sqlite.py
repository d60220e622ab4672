"""The embedded backend: one SQLite file that the node processes of one machine share."""

import asyncio
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from fedmerge.errors import UnavailableError
from fedmerge.metadata.checksums import append_checksum, has_checksum, verify_checksum
from fedmerge.metadata.store import (
    Changes,
    Entry,
    Guard,
    KeyUnchanged,
    Listing,
    MetadataStore,
    OutcomeUnknownError,
    Put,
    ValueEquals,
    Write,
    compute_prefix_end,
)

_Result = TypeVar("_Result")

_LOCK_TIMEOUT_SECONDS = 10.0
_SCHEMA = """
PRAGMA journal_mode = WAL;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS counter (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
INSERT OR IGNORE INTO counter VALUES (0, 1);
COMMIT;
"""
_RETAINED_REVISION_COUNT = 10_000
# The databases of earlier releases lack these, so the first ``list_all`` or ``read_changes`` adds them.
_CHANGE_TRACKING_STATEMENTS = (
    "CREATE INDEX IF NOT EXISTS entries_by_revision ON entries (revision)",
    "CREATE TABLE IF NOT EXISTS deleted_keys (revision INTEGER, key TEXT, PRIMARY KEY (revision, key))",
    "CREATE TABLE IF NOT EXISTS tracking_start AS SELECT revision FROM counter",
    f"""CREATE TRIGGER IF NOT EXISTS record_deletion AFTER DELETE ON entries BEGIN
        INSERT OR IGNORE INTO deleted_keys SELECT revision + 1, old.key FROM counter;
        DELETE FROM deleted_keys WHERE revision < (SELECT revision - {_RETAINED_REVISION_COUNT} FROM counter);
    END""",
)


def create_database(path: Path) -> None:
    """Create an empty store. Nodes never do this, so a missing file is not mistaken for an empty cluster."""
    connection = sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS)
    try:
        connection.executescript(_SCHEMA)
    finally:
        connection.close()


def _add_missing_checksums(connection: sqlite3.Connection) -> None:
    """Give the records of earlier releases their checksums. Their revisions stay."""
    rows = connection.execute("SELECT key, value FROM entries")
    changes = [
        (value, key, stored)
        for key, stored in rows
        if not has_checksum(stored) and (value := append_checksum(key, stored)) != stored
    ]
    if changes:
        with connection:
            connection.execute("BEGIN IMMEDIATE")
            connection.executemany("UPDATE entries SET value = ? WHERE key = ? AND value = ?", changes)


class _ConnectionThread:
    """A connection and the one thread that uses it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None

    async def run_transaction(self, begin: str, body: Callable[[sqlite3.Connection], _Result]) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, self._execute_transaction, begin, body
        )

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._disconnect)
        self._executor.shutdown()

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            uri = f"{self._path.absolute().as_uri()}?mode=rw"
            connection = sqlite3.connect(uri, _LOCK_TIMEOUT_SECONDS, isolation_level=None, uri=True)
            # In WAL mode, only FULL syncs the log before COMMIT returns.
            connection.execute("PRAGMA synchronous = FULL")
            try:
                _add_missing_checksums(connection)
            except BaseException:
                connection.close()
                raise
            self._connection = connection
        return self._connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _execute_transaction(self, begin: str, body: Callable[[sqlite3.Connection], _Result]) -> _Result:
        is_committing = False
        try:
            connection = self._connect()
            with connection:
                connection.execute(begin)
                result = body(connection)
                is_committing = True
            return result
        except sqlite3.OperationalError as error:
            message = f"The metadata store {self._path} failed: {error}"
            if is_committing:
                raise OutcomeUnknownError(message) from error
            raise UnavailableError("metadata_unavailable", message) from error


class SqliteStore(MetadataStore):
    def __init__(self, path: Path) -> None:
        # Reads have their own connection, so they do not queue behind another process's write lock.
        self._reader = _ConnectionThread(path)
        self._writer = _ConnectionThread(path)
        self._tracking_start_revision = 0

    async def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._reader.run_transaction(
            "BEGIN", lambda connection: [_read_entry(connection, key) for key in keys]
        )

    async def list_prefix(self, prefix: str, *, after_revision: int = 0) -> Listing:
        def read_listing(connection: sqlite3.Connection) -> Listing:
            rows = connection.execute(
                "SELECT key, value, revision FROM entries "
                "WHERE key >= ? AND key < ? AND revision > ? ORDER BY key",
                (prefix, compute_prefix_end(prefix), after_revision),
            )
            return Listing(tuple(_decode_entry(*row) for row in rows), _read_revision(connection))

        return await self._reader.run_transaction("BEGIN", read_listing)

    async def read_changes(self, after_revision: int, min_revision: int = 0) -> Changes | None:
        def read_rows(connection: sqlite3.Connection) -> Changes | None:
            revision = _read_revision(connection)
            if after_revision < max(self._tracking_start_revision, revision - _RETAINED_REVISION_COUNT):
                return None
            deleted = connection.execute("SELECT key FROM deleted_keys WHERE revision > ?", (after_revision,))
            entries: dict[str, Entry | None] = {key: None for (key,) in deleted}
            written = connection.execute(
                "SELECT key, value, revision FROM entries WHERE revision > ?", (after_revision,)
            )
            return Changes(entries | {row[0]: _decode_entry(*row) for row in written}, revision)

        await self._start_tracking()
        return await self._reader.run_transaction("BEGIN", read_rows)

    async def list_all(self, after_revision: int) -> Listing:
        def read_listing(connection: sqlite3.Connection) -> Listing:
            rows = connection.execute(
                "SELECT key, IIF(revision > ?, value, X''), revision FROM entries ORDER BY key",
                (after_revision,),
            )
            return Listing(tuple(_decode_entry(*row) for row in rows), _read_revision(connection))

        await self._start_tracking()
        return await self._reader.run_transaction("BEGIN", read_listing)

    async def _start_tracking(self) -> None:
        def create_tables(connection: sqlite3.Connection) -> int:
            for statement in _CHANGE_TRACKING_STATEMENTS:
                connection.execute(statement)
            return int(connection.execute("SELECT revision FROM tracking_start").fetchone()[0])

        if not self._tracking_start_revision:
            self._tracking_start_revision = await self._writer.run_transaction(
                "BEGIN IMMEDIATE", create_tables
            )

    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        def apply_writes(connection: sqlite3.Connection) -> int | None:
            if not all(_check_guard(connection, guard) for guard in guards):
                return None
            revision = _read_revision(connection)
            change_count = connection.total_changes
            for write in writes:
                if isinstance(write, Put):
                    row = (write.key, revision + 1, append_checksum(write.key, write.value))
                    connection.execute("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", row)
                else:
                    connection.execute("DELETE FROM entries WHERE key = ?", (write.key,))
            if connection.total_changes == change_count:
                return revision
            connection.execute("UPDATE counter SET revision = ?", (revision + 1,))
            return revision + 1

        return await self._writer.run_transaction("BEGIN IMMEDIATE", apply_writes)

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()


def _read_revision(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT revision FROM counter").fetchone()[0])


def _decode_entry(key: str, stored: bytes, revision: int) -> Entry:
    return Entry(key, verify_checksum(key, stored), revision)


def _read_entry(connection: sqlite3.Connection, key: str) -> Entry | None:
    row = connection.execute("SELECT key, value, revision FROM entries WHERE key = ?", (key,)).fetchone()
    return None if row is None else _decode_entry(*row)


def _check_guard(connection: sqlite3.Connection, guard: Guard) -> bool:
    if isinstance(guard, KeyUnchanged):
        row = connection.execute("SELECT revision FROM entries WHERE key = ?", (guard.key,)).fetchone()
        return bool(guard.revision == (0 if row is None else row[0]))
    if isinstance(guard, ValueEquals):
        entry = _read_entry(connection, guard.key)
        return entry is not None and entry.value == guard.value
    changed_rows = connection.execute(
        "SELECT 1 FROM entries WHERE key >= ? AND key < ? AND revision > ? LIMIT 1",
        (guard.prefix, compute_prefix_end(guard.prefix), guard.revision),
    )
    return changed_rows.fetchone() is None
