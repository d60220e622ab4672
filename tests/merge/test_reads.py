"""Blocks of reads stand for the same tensors as a plain list, and are far smaller."""

import random
from types import SimpleNamespace

from fedmerge import create_mlp_spec
from fedmerge.formats.settings import MergeSettings
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, build_task_graph
from fedmerge.merge.graph import InputSummary, MergePlan, Task, TensorReference
from fedmerge.merge.reads import ReadBlocks, get_read_keys, join_reads, list_blocks
from fedmerge.node.executor.inputs import list_task_chunks
from fedmerge.node.executor.job import Extent, TensorLocation
from tests.support.federations import create_random_update
from tests.support.stripes import NO_STRIPES

KEYS, INDICES = "abcdef", range(-1, 5)


def draw_reads(generator):
    """Return joined reads, and the plain list of their parts."""
    parts, expected = [], []
    for _ in range(generator.randint(0, 4)):
        indices, keys = (generator.sample(items, generator.randint(0, 3)) for items in (INDICES, KEYS))
        expected += (plain := [TensorReference(index, key) for index in indices for key in keys])
        parts.append(generator.choice([plain, ReadBlocks.from_product(indices, keys)]))
    return join_reads(*parts), list(dict.fromkeys(expected))


def test_joined_reads_keep_their_tensors_and_the_order_of_first_use():
    for seed in range(200):
        reads, expected = draw_reads(random.Random(seed))
        assert list(dict.fromkeys(reads)) == expected
        assert len(reads) == len(list(reads))
        assert get_read_keys(reads) == {key for _, key in expected}
        assert {(i, key) for i in INDICES for key in KEYS if (i, key) in reads} == set(expected)


def test_a_task_has_the_chunks_of_its_reads():
    for seed in range(200):
        generator = random.Random(seed)
        tables = [
            {
                key: TensorLocation(None, [Extent(i, 0, 1) for i in generator.sample(range(9), 2)])
                for key in KEYS
            }
            for _ in range(2)
        ]
        locations = {index: generator.choice(tables) for index in INDICES}
        objects = dict.fromkeys(INDICES, SimpleNamespace(chunks=range(9)))
        reads, plain = draw_reads(generator)
        task = Task("task", dict, reads, unlikely_reads=frozenset(plain[: seed % 3]))
        for include_unlikely, expected in ((True, plain), (False, plain[seed % 3 :])):
            chunks = ((i, extent.chunk_index) for i, key in expected for extent in locations[i][key].extents)
            actual = list_task_chunks(
                SimpleNamespace(locations=locations, objects=objects, stripes=NO_STRIPES),
                task,
                include_unlikely,
            )
            assert actual == list(dict.fromkeys(chunks))


def test_a_graph_stores_a_fraction_of_its_reads():
    spec = create_mlp_spec([200] * 41)
    keys = frozenset(create_random_update(spec, 0, "kronecker").arrays)
    inputs = tuple(InputSummary(f"{index:064x}", 100, keys) for index in range(100))
    plan = MergePlan(spec, MergeSettings(importance="kronecker"), inputs, True, NEWEST_ALGORITHM_VERSION)
    all_reads = [task.reads for task in build_task_graph(plan).tasks.values()]
    blocks = (block for reads in all_reads for block in list_blocks(reads))
    assert sum(len(indices) + len(keys) for indices, keys in blocks) < sum(map(len, all_reads)) / 4
