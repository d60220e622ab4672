import mmap

import numpy as np
import pytest

from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.tensor_file import ArraysWithMetadata, serialize_tensors
from fedmerge.storage.shared_tensors import read_model_offsets

pytestmark = pytest.mark.anyio


async def test_silent_corruption_of_a_model_header_gives_no_wrong_offsets(start_cluster, tmp_path):
    """A write to a dirty page of a shared map keeps the file's modification time, as a failing disk does."""
    cluster = await start_cluster(node_count=2, min_scrub_interval_seconds=3600)
    storage = cluster.get_storage("node0")
    model = await storage.store_parts(list(serialize_tensors({"weight": np.ones(2**20, np.float32)})))
    (path,) = tmp_path.glob(f"cluster/node0/**/{model.object_id}.0")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        offset = content.find(b"[0,") + 1
        content[offset] = ord("0")
        expected_offsets = await read_model_offsets(storage, model)
        content[offset] ^= 4
        assert await read_model_offsets(storage, model) == expected_offsets


async def test_model_header_may_span_chunks(start_cluster):
    storage = (await start_cluster(node_count=2)).get_storage("node0")
    arrays = ArraysWithMetadata({"weight": np.ones(2, np.float32)}, {"class_names": "x" * MAX_CHUNK_BYTES})
    model = await storage.store_parts(list(serialize_tensors(arrays)))
    assert await read_model_offsets(storage, model) == {"weight": model.size - 8}
