import random

from fedmerge.node.executor.chunk_locations import Chunk, ChunkLocations


def test_sums_follow_changes_as_if_computed_afterwards():
    generator = random.Random(0)
    chunks = [Chunk(index, generator.randrange(2**24)) for index in range(20)]
    reads = {str(index): generator.sample(chunks, 5) for index in range(10)}
    holders = {chunk.identity: generator.sample("abcd", 2) for chunk in chunks}
    early, late = ChunkLocations(holders), ChunkLocations(holders)
    groups = {key: early.get_group(key, task_chunks) for key, task_chunks in reads.items()}
    for step in range(30):
        change = {generator.randrange(20): generator.sample("abcd", 2)}
        key, name = str(step % 3), generator.choice("abcd")
        for locations in (early, late):
            locations.replace_holders(change)
            locations.open_group(locations.get_group(key, reads[key]), name)
    for key, group in groups.items():
        expected = late.get_group(key, reads[key])
        assert [group.local_bytes[n] for n in "abcd"] == [expected.local_bytes[n] for n in "abcd"]


def test_node_that_opened_a_group_has_all_of_its_bytes():
    locations = ChunkLocations({"x": "a", "y": "b"})
    group = locations.get_group("task", [Chunk("x", 1000), Chunk("y", 1000)])
    assert group.local_bytes["c"] == 0 < group.local_bytes["a"] < group.total_bytes / 2
    locations.open_group(group, "c")
    assert group.local_bytes["c"] == group.total_bytes
