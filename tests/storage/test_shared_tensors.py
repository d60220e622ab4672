"""Models that are stored without the tensors of their base."""

import numpy as np
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.formats.tensor_file import compute_model_digest, serialize_tensors
from fedmerge.storage.object_index import build_commit
from fedmerge.storage.shared_tensors import store_changed_tensors
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

# Tensor "c" crosses the first chunk boundary.
SIZES = {"a": 1000, "b": 2_500_000, "c": 2_000_000, "d": 0, "e": 7, "f": 300_000}


def create_arrays(seed, sizes=SIZES):
    generator = np.random.default_rng(seed)
    return {name: generator.random(size, np.float32) for name, size in sizes.items()}


async def store_whole_model(cluster, arrays):
    stored_object = await cluster.get_storage("node0").store_parts(list(serialize_tensors(arrays)))
    assert await cluster.apply(build_commit(stored_object))
    return stored_object


async def store_version(cluster, arrays, base):
    """Declare all tensors unchanged, so that only their comparison with ``base`` decides."""
    storage = cluster.get_storage("node0")
    file = await store_changed_tensors(storage, arrays, arrays.keys(), base)
    assert await cluster.apply(build_commit(file.stored_object))
    assert file.digest == compute_model_digest(arrays)
    return file.stored_object, await storage.get_composed_object(file.layout)


async def assert_has_content(storage, model, arrays):
    expected = b"".join(serialize_tensors(arrays))
    chunks = [await storage.open_uncached_chunk(model, index, False) for index in range(len(model.chunks))]
    assert b"".join(chunks) == expected
    assert b"".join([piece async for piece in storage.iterate_range(model, 5, model.size)]) == expected[5:]


async def test_each_version_stores_only_its_header_and_its_changed_tensors(start_cluster):
    cluster, arrays = await start_cluster(), create_arrays(0)
    model = await store_whole_model(cluster, arrays)
    # A larger "a", as after a catalog change, moves all later tensors. No version needs a replaced tensor.
    changes = [({"a": 1000}, 2), ({"a": 123_457, "e": 7}, 2), ({"c": SIZES["c"]}, 3), ({}, 4), ({"e": 7}, 4)]
    for seed, (sizes, expected_source_count) in enumerate(changes, 1):
        arrays |= create_arrays(seed, sizes)
        stored_object, model = await store_version(cluster, arrays, model)
        assert stored_object.size == len(next(serialize_tensors(arrays))) + 4 * sum(sizes.values())
        assert len(model.sources) == expected_source_count
        await assert_has_content(cluster.get_storage(f"node{seed % 3}"), model, arrays)


async def test_version_survives_the_replacement_of_every_disk_in_turn(start_cluster):
    cluster, arrays = await start_cluster(), create_arrays(0)
    base = await store_whole_model(cluster, arrays)
    arrays |= create_arrays(1, {"e": 7})
    _, model = await store_version(cluster, arrays, base)
    chunks = [(source.object_id, index) for source in model.sources for index in range(len(source.chunks))]
    for name in list(cluster.nodes):
        await cluster.replace_disk(name)
        await wait_until_async(lambda: all(len(cluster.list_holders(*chunk)) >= 2 for chunk in chunks))
    await assert_has_content(cluster.get_storage("node1"), model, arrays)


async def test_corrupt_base_is_neither_served_nor_shared(start_cluster):
    cluster, arrays = await start_cluster(2, cache_bytes=0), create_arrays(0)
    storage, base = cluster.get_storage("node0"), await store_whole_model(cluster, arrays)
    _, model = await store_version(cluster, arrays, base)
    for name in cluster.nodes:
        cluster.corrupt_replica(name, base.object_id, 1)
    with pytest.raises(UnavailableError):
        await storage.open_chunk(model, 1)
    assert await store_changed_tensors(storage, arrays, arrays.keys(), model) is None


async def test_model_with_few_unchanged_bytes_is_stored_whole(start_cluster):
    cluster, arrays = await start_cluster(), create_arrays(0)
    base = await store_whole_model(cluster, arrays)
    assert await store_changed_tensors(cluster.get_storage("node0"), arrays, ["a", "f"], base) is None
