"""A commit reads one small tensor of an upload, such as its class names."""

import numpy as np
import pytest

from fedmerge.node.api.update_file import read_tensor

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("is_corrupt", [False, True])
async def test_only_the_tensor_is_fetched_unless_its_bytes_are_wrong(start_cluster, is_corrupt):
    cluster = await start_cluster(node_count=3, min_scrub_interval_seconds=3600)
    upload = await cluster.store_upload()
    block = min(upload.plan.layouts[0].blocks, key=lambda block: block.size)
    holders = sorted(cluster.list_holders(upload.object_id, 0))
    (name,) = cluster.nodes.keys() - holders
    storage = cluster.get_storage(name)
    if is_corrupt:  # Only the second holder's replica is intact, and the range request goes to the first.
        cluster.corrupt_replica(holders[0], upload.object_id, 0, block.offset)
    stored_object = await storage.get_object(upload.object_id)
    record = stored_object.model_copy(update={"replicas": ((holders[0],), *stored_object.replicas[1:])})

    tensor = await read_tensor(upload.plan, record, storage, block.key)
    np.testing.assert_array_equal(tensor, upload.update.arrays[block.key])
    fetched_bytes = storage.get_counters()["fetched_bytes"]
    assert fetched_bytes >= upload.plan.chunks[0].size if is_corrupt else fetched_bytes == block.size
