"""A task gets its input's verified bytes, whatever the node's disk does."""

import asyncio
import tempfile
import threading
from types import SimpleNamespace

import pytest

from fedmerge.node.executor.inputs import OpenChunks
from fedmerge.node.executor.job import ChunkReference
from tests.storage.conftest import start_cluster  # noqa: F401 (a fixture)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


@pytest.mark.anyio
@pytest.mark.parametrize("fault", ["error", "stall"])
async def test_fetched_chunk_stays_in_memory_if_it_cannot_be_spilled(
    start_cluster,  # noqa: F811
    tmp_path,
    monkeypatch,
    fault,
):
    cluster, content, is_released = (
        await start_cluster(min_write_hedge_seconds=3600),
        b"chunk" * 2**18,
        threading.Event(),
    )
    record = await cluster.get_storage("node0").store_bytes(content)
    (name,) = cluster.nodes.keys() - record.disk_ids.keys()

    def fail_creation(**_):
        if fault == "stall":
            is_released.wait()
        raise OSError("Read-only file system")

    monkeypatch.setattr(tempfile, "TemporaryFile", fail_creation)
    open_chunks = OpenChunks(SimpleNamespace(objects={0: record}), cluster.get_storage(name), tmp_path)
    try:
        async with asyncio.timeout(DEFAULT_TIMEOUT_SECONDS):
            assert await asyncio.wrap_future(open_chunks.request_chunk(ChunkReference(0, 0))) == content
    finally:
        is_released.set()
