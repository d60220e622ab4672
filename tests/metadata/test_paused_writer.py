import os
import signal
import subprocess
import sys

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.metadata import sqlite
from fedmerge.metadata.store import Put

PROGRAM = """
import asyncio, pathlib, signal, sys
from fedmerge.metadata import sqlite, store
read_revision = sqlite._read_revision
sqlite._read_revision = lambda connection: signal.raise_signal(signal.SIGSTOP) or read_revision(connection)
asyncio.run(sqlite.SqliteStore(pathlib.Path(sys.argv[1])).commit([], [store.Put("first", b"1")]))
"""


@pytest.mark.anyio
@pytest.mark.parametrize(("signal_number", "first_value"), [(signal.SIGCONT, b"1"), (signal.SIGKILL, None)])
async def test_process_that_is_paused_in_a_commit_delays_only_writes(
    tmp_path, monkeypatch, signal_number, first_value
):
    """SQLite has one write lock, which only its holder's continuation or exit releases."""
    monkeypatch.setattr(sqlite, "_LOCK_TIMEOUT_SECONDS", 1.0)
    sqlite.create_database(path := tmp_path / "metadata.sqlite")
    with subprocess.Popen([sys.executable, "-c", PROGRAM, path]) as process:
        try:
            os.waitpid(process.pid, os.WUNTRACED)
            async with sqlite.SqliteStore(path) as store:
                with pytest.raises(UnavailableError, match="metadata_unavailable"):
                    await store.commit([], [Put("second", b"2")])
                assert await store.get_many(["first", "second"]) == [None, None]
                process.send_signal(signal_number)
                process.wait()
                assert await store.commit([], [Put("second", b"2")])
                entries = await store.get_many(["first", "second"])
                assert [entry and entry.value for entry in entries] == [first_value, b"2"]
        finally:
            process.kill()
