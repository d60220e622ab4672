"""Random crashes around one disk fault at a time. ``FEDMERGE_FAULT_EPISODES`` lengthens the run."""

import asyncio
import itertools
import os
import random
import shutil
from contextlib import suppress

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.metadata.store import KeyUnchanged, Put
from tests.support.etcd import run_voters, wait_for_voters
from tests.support.waiting import wait_until_async

pytestmark = pytest.mark.anyio

EPISODE_COUNT = int(os.environ.get("FEDMERGE_FAULT_EPISODES", "2"))
STEPS_PER_EPISODE = 5


async def write_continuously(store, acknowledged_keys):
    for index in itertools.count():
        key = f"key/{index}"
        with suppress(UnavailableError):
            assert await store.commit([KeyUnchanged(key, 0)], [Put(key, b"")])
            acknowledged_keys.add(key)
        await asyncio.sleep(0.02)


async def run_episode(cluster, generator, copy_directory):
    names = list(cluster.nodes)
    faulty_name, disk_fault_step = generator.choice(names), generator.randrange(STEPS_PER_EPISODE)
    cluster.copy_disk(faulty_name, copy_directory)
    for step in range(STEPS_PER_EPISODE):
        cluster.kill(*generator.sample(names, generator.choice([0, 1, 1, 2, len(names)])))
        if step == disk_fault_step:
            if generator.random() < 0.5:
                cluster.delete_disk(faulty_name)
            else:
                cluster.restore_disk(faulty_name, copy_directory)
        cluster.start(*(name for name in names if generator.random() < 0.7 and not cluster.nodes[name].pid))
        await asyncio.sleep(generator.uniform(0, 3))  # Spreads the next fault over the steps of a recovery.
    cluster.start(*(name for name in names if not cluster.nodes[name].pid))


@pytest.mark.parametrize("voter_count", [3, 5])
async def test_voters_recover_unaided_and_keep_every_acknowledged_write(tmp_path, voter_count):
    generator, acknowledged_keys = random.Random(voter_count), set()
    with run_voters(tmp_path / "cluster", voter_count) as cluster:
        await wait_for_voters(cluster)
        async with cluster.nodes["node-1"].config.create_store() as store:
            writer = asyncio.create_task(write_continuously(store, acknowledged_keys))
            for _ in range(EPISODE_COUNT):
                await run_episode(cluster, generator, tmp_path / "copy")
                shutil.rmtree(tmp_path / "copy")
                await wait_for_voters(cluster)
                earlier_keys = set(acknowledged_keys)
                await wait_until_async(lambda: writer.done() or len(acknowledged_keys) > len(earlier_keys))  # noqa: B023
                assert not writer.done(), writer.exception()
                assert earlier_keys <= {entry.key for entry in (await store.list_prefix("key/")).entries}
            writer.cancel()
