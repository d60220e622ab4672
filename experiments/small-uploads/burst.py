"""CPU time per upload when 300 of a federation's 1,000 members upload at once to five local nodes.

PYTHONPATH=. python experiments/small-uploads/burst.py
"""

import multiprocessing
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.merge.updates import create_benchmark_spec
from benchmarks.round.driver import create_federation
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.client import Client, OperatorClient
from fedmerge.cluster.local import LocalCluster

UPLOAD_COUNT = 300
WORKLOAD = Workload(create_benchmark_spec(64, 3), "kronecker", "shared", None, 0)
PROFILES = create_profiles(1000, "burst", 1, 1, 0)
barrier, results = multiprocessing.Barrier(UPLOAD_COUNT + 1), multiprocessing.Queue()


def run_member(profile, directory):
    client, update = Client(directory / f"{profile.name}.toml"), WORKLOAD.create_update(profile, 1)
    update.describe()
    barrier.wait()  # All members are ready.
    barrier.wait()  # The measurement starts.
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    client.upload(update)
    results.put((time.monotonic() - start_time, time.process_time() - start_cpu_seconds))
    barrier.wait()


def read_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


with tempfile.TemporaryDirectory() as root, LocalCluster(Path(root, "cluster"), 5, "etcd", 1) as cluster:
    create_federation(OperatorClient(cluster.operator_config_path, "burst"), WORKLOAD, PROFILES, Path(root))
    for profile in PROFILES[:UPLOAD_COUNT]:
        multiprocessing.Process(target=run_member, args=(profile, Path(root)), daemon=True).start()
    barrier.wait()
    nodes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
    groups = {
        "nodes": nodes,
        "etcd": [child for node in nodes for child in node.children() if child.name() == "etcd"],
    }
    time.sleep(6)  # The nodes load their kernels.
    start_seconds = {name: read_cpu_seconds(group) for name, group in groups.items()}
    barrier.wait()
    durations, client_seconds = zip(*(results.get(timeout=100) for _ in range(UPLOAD_COUNT)), strict=True)
    seconds = {name: read_cpu_seconds(group) - start_seconds[name] for name, group in groups.items()}
    for name, total in (seconds | {"client": sum(client_seconds)}).items():
        print(f"{name}: {1000 * total / UPLOAD_COUNT:.1f} ms per upload")
    print(f"slowest upload: {max(durations):.2f} s")
    barrier.wait()
