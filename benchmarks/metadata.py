"""Throughput, failover time and return time of a three-voter etcd on loopback.

Run ``python -m benchmarks.metadata``. Every commit is a compare-and-swap whose result is checked.
"""

import asyncio
import itertools
import signal
import tempfile
import time
from pathlib import Path
from unittest import mock

import uvloop

from fedmerge.errors import UnavailableError
from fedmerge.metadata import etcd_gateway
from fedmerge.metadata.store import KeyUnchanged, Put
from tests.support.etcd import find_leader, run_voters, wait_for_voters

REPEAT_COUNT = 3
WRITER_COUNT = 32
COMMIT_COUNT = 3200
KEY_NUMBERS = itertools.count()


async def measure_commit_rate(store):
    async def write_repeatedly(key):
        revision = 0
        for _ in range(COMMIT_COUNT // WRITER_COUNT):
            revision = await store.commit([KeyUnchanged(key, revision)], [Put(key, bytes(300))])
            assert revision is not None

    start_time = time.monotonic()
    await asyncio.gather(*(write_repeatedly(f"key/{next(KEY_NUMBERS)}") for _ in range(WRITER_COUNT)))
    return COMMIT_COUNT / (time.monotonic() - start_time)


async def measure_failover(cluster, signal_number):
    """Return the seconds from the leader's failure to the next commit, and the number of failed calls."""
    leader = await find_leader(cluster)
    follower = next(node for node in cluster.nodes.values() if node.name != leader)
    key = f"key/{next(KEY_NUMBERS)}"
    async with follower.config.create_store() as store:
        await store.get(key)
        cluster.nodes[leader].send_signal(signal_number)
        start_time, failure_count = time.monotonic(), 0
        while True:
            try:
                await store.commit([KeyUnchanged(key, 0)], [Put(key, b"value")])
                break
            except UnavailableError:
                failure_count += 1
        seconds = time.monotonic() - start_time
        assert (await store.get(key)).value == b"value"
    cluster.start(leader)
    await wait_for_voters(cluster)
    return f"{seconds:.1f} s ({failure_count} failed)"


async def measure_return(cluster, stop, *names):
    stop(*names)
    start_time = time.monotonic()
    cluster.start(*names)
    await wait_for_voters(cluster)
    return f"{time.monotonic() - start_time:.1f} s"


async def measure_all(cluster):
    async with cluster.nodes["node-1"].config.create_store() as store:
        yield "commits per second", f"{await measure_commit_rate(store):.0f}"
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        yield f"leader {signal_number.name}", await measure_failover(cluster, signal_number)
        with mock.patch.object(etcd_gateway, "_HEDGE_DELAY_SECONDS", None):
            yield f"leader {signal_number.name}, no hedging", await measure_failover(cluster, signal_number)
    yield "return with its disk", await measure_return(cluster, cluster.kill, "node-2")
    yield "return with an empty disk", await measure_return(cluster, cluster.delete_disk, "node-2")
    yield "return of all voters", await measure_return(cluster, cluster.kill, *cluster.nodes)


async def main():
    results = {}
    with tempfile.TemporaryDirectory() as directory, run_voters(Path(directory)) as cluster:
        await wait_for_voters(cluster)
        for _ in range(REPEAT_COUNT):
            async for name, value in measure_all(cluster):
                results.setdefault(name, []).append(value)
    for name, values in results.items():
        print(f"{name:30}", ", ".join(values))


if __name__ == "__main__":
    uvloop.run(main())
