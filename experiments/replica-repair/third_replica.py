"""Counts the simultaneous losses of disks that destroy a 400 MB model, before and after its third replicas.

PYTHONPATH=. python experiments/replica-repair/third_replica.py
"""

import asyncio
import tempfile
import time
from itertools import combinations
from pathlib import Path

from fedmerge.storage.object_index import build_commit
from tests.storage.storage_cluster import StorageCluster


def print_losses(record, names, label):
    for disk_count in (2, 3):
        cases = list(map(set, combinations(names, disk_count)))
        loss_count = sum(any(map(case.issuperset, record.replicas)) for case in cases)
        print(f"{len(names)} nodes, {label}: {loss_count} of {len(cases)} losses of {disk_count} disks")


async def measure_cluster(directory, node_count):
    settings = {
        "third_replica_idle_seconds": 2,
        "third_replica_max_disk_fraction": 1,
        "maintenance_interval_seconds": 2,
    }
    cluster = StorageCluster(directory, [f"host{index}" for index in range(node_count)], settings)
    await cluster.start()
    storage = cluster.get_storage("node0")
    record = await storage.store_bytes(bytes(400_000_000))
    await cluster.apply(build_commit(record))
    print_losses(record, cluster.nodes, "two replicas")
    start_time = time.monotonic()
    while min(map(len, record.replicas)) < 3:
        await asyncio.sleep(0.1)
        record = await storage.get_object(record.object_id)
    print_losses(record, cluster.nodes, f"three replicas after {time.monotonic() - start_time:.0f} s")
    await cluster.close()


for count in (3, 5, 16):
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(measure_cluster(Path(root), count))
