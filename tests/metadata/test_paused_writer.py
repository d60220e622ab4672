import os
import subprocess
import sys

import pytest

from fedmerge.metadata import sqlite
from fedmerge.metadata.store import Put

PROGRAM = """
import asyncio, pathlib, signal, sys
from fedmerge.metadata import sqlite, store
sqlite._read_revision = lambda connection: signal.raise_signal(signal.SIGSTOP)
asyncio.run(sqlite.SqliteStore(pathlib.Path(sys.argv[1])).commit([], [store.Put("first", b"1")]))
"""


@pytest.mark.xfail(reason="A paused process keeps SQLite's only write lock.", strict=True)
@pytest.mark.anyio
async def test_process_that_is_paused_in_a_commit_blocks_no_other_writer(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "_LOCK_TIMEOUT_SECONDS", 1.0)
    sqlite.create_database(path := tmp_path / "metadata.sqlite")
    with subprocess.Popen([sys.executable, "-c", PROGRAM, path]) as process:
        try:
            os.waitpid(process.pid, os.WUNTRACED)
            async with sqlite.SqliteStore(path) as store:
                assert await store.commit([], [Put("second", b"2")])
        finally:
            process.kill()
