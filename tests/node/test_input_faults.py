"""A task gets its input's verified bytes, whatever the node's disk does."""

import asyncio
import os
import tempfile
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.formats.tensor_file import describe_array
from fedmerge.merge.graph import Task
from fedmerge.node.executor import inputs
from fedmerge.node.executor.inputs import OpenChunks
from fedmerge.node.executor.job import ChunkReference, Extent, TensorLocation
from fedmerge.node.executor.task_context import OpenChunk, VerifyingContext
from fedmerge.storage.checksums import SegmentChecksums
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
        await start_cluster(node_count=4, min_write_hedge_seconds=3600),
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
            source = await asyncio.wrap_future(open_chunks.request_chunk(ChunkReference(0, 0)))
        assert isinstance(source, inputs.MemoryChunkFile)
        assert os.pread(source.descriptor, len(content) + 1, 0) == content
    finally:
        is_released.set()


@pytest.mark.anyio
async def test_spilled_chunks_beyond_the_memory_limit_are_fetched_once(tmp_path, monkeypatch):
    fetched_indices = []

    async def open_uncached_chunk(stored_object, index, must_verify):
        fetched_indices.append(index)
        return memoryview(bytes(2**20))

    monkeypatch.setattr(inputs, "_MAX_COPIED_BYTES", 2 * 2**20)
    monkeypatch.setattr(inputs, "_SPILL_TIMEOUT_SECONDS", DEFAULT_TIMEOUT_SECONDS)
    storage = SimpleNamespace(
        open_uncached_chunk=open_uncached_chunk, spill_pool=SimpleNamespace(run_function=asyncio.to_thread)
    )
    open_chunks = OpenChunks(SimpleNamespace(objects={0: None}), storage, tmp_path)
    for index in [*range(5)] * 2:
        await asyncio.wrap_future(open_chunks.request_chunk(ChunkReference(0, index)))
    assert fetched_indices == [*range(5)]


def test_sparse_task_that_reads_the_base_prefetches_only_the_base(monkeypatch):
    """A view of quantised inputs lists the base's tensor before those of the inputs."""
    chunks = [ChunkReference(input_index, index) for index in range(3) for input_index in (-1, 0, 1)]
    monkeypatch.setattr(inputs, "list_task_chunks", lambda *_: list(chunks))
    open_chunks = Mock(**{"catalog.get_chunk_size.return_value": 1, "find_open_chunk.return_value": None})
    inputs.ChunkPrefetcher(open_chunks, Task("task", dict, has_sparse_reads=True)).open_batch(chunks[0])
    assert [call.args[0] for call in open_chunks.request_chunk.call_args_list] == chunks[::3]


@pytest.mark.parametrize("rows", [None, slice(700, 702), np.array([701, 3])], ids=["all", "range", "indices"])
def test_task_never_sees_a_temporary_change_of_its_input(rows):
    expected = np.arange(2**19, dtype=np.int32).reshape(1024, 512)
    mapped = expected.copy()
    chunk = OpenChunk(mapped.data.cast("B"), SegmentChecksums(mapped.data.cast("B")))
    location = TensorLocation(describe_array("tensor", expected), [Extent(0, 0, expected.nbytes)])
    catalog = SimpleNamespace(locations={0: {"tensor": location}}, get_chunk_size=lambda _: expected.nbytes)
    context = VerifyingContext(catalog, lambda _: chunk, None)
    earlier_read = context.read_tensor(0, "tensor", rows)
    mapped[701, 5] ^= 1
    np.testing.assert_array_equal(earlier_read, expected if rows is None else expected[rows])
    with pytest.raises(UnavailableError, match="changed after its verification"):
        context.read_tensor(0, "tensor", rows)


@pytest.mark.anyio
@pytest.mark.parametrize(("memory_bytes", "fetch_count"), [(2**30, 5), (2**24, 10)])
async def test_chunks_that_no_file_takes_are_kept_only_within_the_nodes_memory(
    tmp_path, memory_bytes, fetch_count
):
    fetched_indices = []

    async def open_uncached_chunk(stored_object, index, must_verify):
        fetched_indices.append(index)
        return memoryview(bytes(2**20))

    async def fail_to_spill(function):
        raise OSError("No space left on device")

    storage = SimpleNamespace(
        open_uncached_chunk=open_uncached_chunk, spill_pool=SimpleNamespace(run_function=fail_to_spill)
    )
    open_chunks = OpenChunks(SimpleNamespace(objects={0: None}), storage, tmp_path, memory_bytes)
    for index in [*range(5)] * 2:
        await asyncio.wrap_future(open_chunks.request_chunk(ChunkReference(0, index)))
    assert len(fetched_indices) == fetch_count
