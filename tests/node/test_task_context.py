"""A task gets the verified bytes of its inputs, and verifies those of a small tensor once."""

from itertools import accumulate
from types import SimpleNamespace

import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.formats.entries import TensorEntry
from fedmerge.merge.graph import select_rows
from fedmerge.node.executor import task_context
from fedmerge.node.executor.job import Extent, TensorLocation
from fedmerge.node.executor.task_context import OpenChunk, VerifyingContext
from fedmerge.storage.checksums import SegmentChecksums

# The fourth crosses a segment's end, and the last lies in a partial segment.
SHAPES = [(8, 3), (8, 0), (8, 8000), (8, 500), (8, 9000), (8, 1)]


def create_context():
    """Return it with the tensors and the chunk of each of two inputs."""
    generator = np.random.default_rng(0)
    inputs = [[generator.standard_normal(shape, np.float32) for shape in SHAPES] for _ in range(2)]
    payloads = [memoryview(bytearray(b"".join(array.tobytes() for array in arrays))) for arrays in inputs]
    chunks = [OpenChunk(payload, SegmentChecksums(payload)) for payload in payloads]
    offsets = [0, *accumulate(array.nbytes for array in inputs[0])]
    table = {
        str(i): TensorLocation(
            TensorEntry(key=str(i), dtype="F32", shape=array.shape), [Extent(0, offsets[i], array.nbytes)]
        )
        for i, array in enumerate(inputs[0])
    }
    catalog = SimpleNamespace(locations=[table, table])
    return VerifyingContext(catalog, lambda chunk: chunks[chunk.input_index], None), inputs, payloads


@pytest.mark.parametrize("max_cached_bytes", [0, 2**20])
def test_reads_equal_the_stored_rows(monkeypatch, max_cached_bytes):
    monkeypatch.setattr(task_context, "_MAX_CACHED_BYTES", max_cached_bytes)
    context, inputs, _ = create_context()
    for rows in (slice(2, 5), None, np.array([7, 0, -2, 0]), slice(6, 99), None):
        for index in range(len(SHAPES)):
            for input_index, arrays in enumerate(inputs):
                array = context.read_tensor(input_index, str(index), rows)
                assert np.array_equal(array, select_rows(arrays[index], rows))
                assert not array.flags.writeable


def test_a_changed_chunk_fails_a_first_read_and_does_not_reach_a_repeated_one():
    context, inputs, payloads = create_context()
    context.read_tensor(0, "0")
    context.read_tensor(0, "5")
    for payload in payloads:
        payload[0] ^= 1
    assert np.array_equal(context.read_tensor(0, "0"), inputs[0][0])
    with pytest.raises(UnavailableError, match="changed after its verification"):
        context.read_tensor(1, "0")
