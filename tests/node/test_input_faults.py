"""A task gets its input's verified bytes, whatever the node's disk does."""

import asyncio
import os
import socket
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from fedmerge.node.executor.inputs import OpenChunks
from fedmerge.node.executor.job import ChunkReference
from fedmerge.node.executor.process_connection import ChunkRequest, TaskOutcome, receive_object, send_object
from fedmerge.node.executor.process_pool import _serve_requests
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.chunk_store import ChunkFile
from tests.storage.conftest import start_cluster  # noqa: F401 (a fixture)
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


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


def test_result_is_discarded_if_a_write_to_its_input_was_undone_during_the_task():
    node_end, task_end = socket.socketpair()
    with ThreadPoolExecutor(1) as pool, node_end, task_end, tempfile.TemporaryFile() as file:
        os.pwrite(file.fileno(), b"chunk", 0)
        source = ChunkFile(file.fileno(), SegmentChecksums(memoryview(b"chunk")))
        outcome = pool.submit(_serve_requests, node_end, "task", lambda chunk: {chunk: source}, None)
        receive_object(task_end)
        send_object(task_end, ChunkRequest(ChunkReference(0, 0)))
        _, [descriptor] = receive_object(task_end)
        change_time = os.fstat(descriptor).st_ctime_ns

        def write_and_undo():
            os.pwrite(descriptor, b"CHUNK", 0)
            os.pwrite(descriptor, b"chunk", 0)
            return os.fstat(descriptor).st_ctime_ns != change_time

        wait_until(write_and_undo, "the clock of file times to advance")
        os.close(descriptor)
        send_object(task_end, TaskOutcome({}))
        assert outcome.result().code == "chunk_unavailable"
