"""Workloads at the edges: a long history, an idle cluster, 4,096 tensors and an empty kernel cache.

    python -m benchmarks.shapes chain idle tensors compile

Each measurement prints one line of JSON.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from fedmerge import Client, UnavailableError, create_mlp_spec
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.entries import MAX_TENSOR_COUNT
from fedmerge.merge.compilation import compile_kernels
from tests.support.federations import start_federation

VERSION_COUNT = 400
FEDERATION_COUNT = 10
IDLE_SECONDS = 5
WARM_UP_SECONDS = 3  # The nodes load their kernels.
LATENCY_ROUND_COUNT = 15


def measure_chain(directory, arguments):
    """A member with an empty state directory verifies a model. Rollbacks supply the versions."""
    with LocalCluster(directory / "cluster", 3, arguments.metadata, thread_count=1) as cluster:
        federation = start_federation(cluster, directory, 3)
        for _ in range(2):
            federation.run_round()
        for index in range(VERSION_COUNT - 2):
            federation.operator.roll_back(1 + index % 2, "benchmark")
        model_path = federation.operator.download_model()
        client = Client(federation.config_paths["member-00"], state_directory=directory / "new-member")
        start_time = time.perf_counter()
        assert client.verify_model(model_path).number == VERSION_COUNT
        return {"chain_seconds": time.perf_counter() - start_time}


def measure_busy_cores(cluster):
    nodes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
    processes = [process for node in nodes for process in (node, *node.children())]
    start_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
    time.sleep(IDLE_SECONDS)
    return (sum(sum(process.cpu_times()[:2]) for process in processes) - start_seconds) / IDLE_SECONDS


def measure_idle(directory, arguments):
    """Cores in use by three nodes and their etcd, and the mean time from the last receipt to the version."""
    with LocalCluster(directory / "cluster", 3, arguments.metadata, thread_count=1) as cluster:
        first = start_federation(cluster, directory, 3, max_rounds_per_week=100)
        first.run_round()
        time.sleep(WARM_UP_SECONDS)
        result = {"cores_with_one_federation": measure_busy_cores(cluster)}
        federations = [first, *(start_federation(cluster, directory, 3) for _ in range(FEDERATION_COUNT - 1))]
        result["cores_with_ten_federations"] = measure_busy_cores(cluster)
        clients = [federation.clients["member-00"] for federation in federations]
        with ThreadPoolExecutor(len(clients)) as pool:  # Each wait ends with wait_timeout.
            for client in clients:
                pool.submit(client.wait_for_newer_version, 1, IDLE_SECONDS + 1)
            time.sleep(0.5)
            result["cores_with_waiting_members"] = measure_busy_cores(cluster)
        latencies = []
        for base_version in range(1, LATENCY_ROUND_COUNT + 1):
            for seed, client in enumerate(first.clients.values()):
                receipt = client.upload(first.create_update(10 * base_version + seed, base_version))
            start_time = time.perf_counter()
            client.wait_for_version(receipt)
            latencies.append(time.perf_counter() - start_time)
        return result | {"publication_seconds": sum(latencies) / len(latencies)}


def measure_tensors(directory, arguments):
    """Three members with independent random weights, on an MLP of 2,048 layers of width 4."""
    spec = create_mlp_spec([4] * (MAX_TENSOR_COUNT // 2 + 1))
    with LocalCluster(directory / "cluster", 3, arguments.metadata, thread_count=2) as cluster:
        federation = start_federation(cluster, directory, 3, spec=spec, importance=arguments.importance)
        for seed, client in enumerate(federation.clients.values()):
            receipt = client.upload(federation.create_update(seed))
        start_time = time.perf_counter()
        try:
            digest = client.wait_for_version(receipt, arguments.timeout).model_digest
        except UnavailableError:
            digest = None
        seconds = time.perf_counter() - start_time
        logs = "".join(node.log_path.read_text() for node in cluster.nodes.values())
        changes = logs.count("is the coordinator") - 1
        return {"tensors_seconds": seconds, "coordinator_changes": changes, "digest": digest}


def measure_compile(directory, arguments):
    """The demo's first run, with an empty kernel cache, and its second run."""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory)}
    result = {}
    for name in ("first_demo_seconds", "second_demo_seconds"):
        start_time = time.perf_counter()
        subprocess.run(
            [sys.executable, "-m", "fedmerge", "demo"], env=environment, check=True, capture_output=True
        )
        result[name] = time.perf_counter() - start_time
    return result


MEASUREMENTS = {
    "chain": measure_chain,
    "idle": measure_idle,
    "tensors": measure_tensors,
    "compile": measure_compile,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--metadata", choices=("etcd", "sqlite"), default="etcd")
    parser.add_argument("--importance", choices=("diagonal", "kronecker"), default="diagonal")
    parser.add_argument("--timeout", type=float, default=120, help="seconds to wait for the merge of tensors")
    arguments = parser.parse_args()
    compile_kernels()
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            result = MEASUREMENTS[name](Path(directory), arguments)
        rounded = {
            key: round(value, 3) if isinstance(value, float) else value for key, value in result.items()
        }
        print(json.dumps(rounded), flush=True)


if __name__ == "__main__":
    main()
