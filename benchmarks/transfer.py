"""Upload and download throughput of a local cluster without a merge, beside this machine's limits.

CPU time per byte is the figure to compare on a shared machine. The event loop is one thread, so its share
bounds a node's throughput however many cores the node has.
"""

import argparse
import hashlib
import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.merge.updates import create_benchmark_spec, create_member_update
from benchmarks.round.memory import MemorySampler
from fedmerge.client import Client, OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update import Update


def measure_disk_rate(directory: Path, file_count: int = 64) -> float:
    """Return the bytes per second of 16 threads that each write and fsync chunk-sized files."""
    payload = os.urandom(MAX_CHUNK_BYTES)
    with tempfile.TemporaryDirectory(dir=directory) as probe_directory, ThreadPoolExecutor(16) as pool:

        def write_file(index: int) -> None:
            with Path(probe_directory, str(index)).open("wb", buffering=0) as file:
                file.write(payload)
                os.fsync(file.fileno())

        start_time = time.monotonic()
        list(pool.map(write_file, range(file_count)))
        return file_count * len(payload) / (time.monotonic() - start_time)


def measure_hash_rate() -> float:
    payload, start_time = os.urandom(16 * MAX_CHUNK_BYTES), time.thread_time()
    hashlib.sha256(payload)
    return len(payload) / (time.thread_time() - start_time)


def read_cpu_seconds(stat_paths: Sequence[str]) -> float:
    fields = [Path(path).read_text().rpartition(")")[2].split() for path in stat_paths]
    return sum(int(values[11]) + int(values[12]) for values in fields) / os.sysconf("SC_CLK_TCK")


def read_tree_seconds(pids: Sequence[int]) -> float:
    """Include the child processes, such as the relays."""
    children = [child.pid for pid in pids for child in psutil.Process(pid).children()]
    return read_cpu_seconds([f"/proc/{pid}/stat" for pid in (*pids, *children)])


def upload_update(config_path: Path) -> None:
    update = Update.load(config_path.parent / "update")
    Client(config_path).upload(Update(update.arrays, 1000 + int(config_path.stem)))


def download_model(config_path: Path) -> None:
    Client(config_path).download_model(0, config_path.with_suffix(".model")).unlink()


def measure_latencies(operator: OperatorClient, stopped: threading.Event) -> list[float]:
    """Time a request that does no work, which shows how long the event loop keeps other requests waiting."""
    latencies = []
    while not stopped.wait(0.05):
        start_time = time.monotonic()
        operator.transport.send_request("get_health")
        latencies.append(time.monotonic() - start_time)
    return latencies


def measure_phase(name: str, byte_count: int, cluster: LocalCluster, run: Callable[[], object]) -> None:
    pids = [node.pid for node in cluster.nodes.values()]
    stopped = threading.Event()
    event_loops = [f"/proc/{pid}/task/{pid}/stat" for pid in pids]
    node_seconds, loop_seconds = read_tree_seconds(pids), read_cpu_seconds(event_loops)
    with MemorySampler(pids) as memory, ThreadPoolExecutor(1) as pool:
        latencies = pool.submit(measure_latencies, OperatorClient(cluster.operator_config_path), stopped)
        start_time = time.monotonic()
        try:
            run()
        finally:
            stopped.set()
        seconds = time.monotonic() - start_time
    gigabytes = byte_count / 1e9
    print(
        f"{name}: {byte_count / seconds / 1e6:.0f} MB/s in {seconds:.1f} s, "
        f"node CPU {(read_tree_seconds(pids) - node_seconds) / gigabytes:.2f} s/GB, "
        f"of it event loop {(read_cpu_seconds(event_loops) - loop_seconds) / gigabytes:.2f} s/GB, "
        f"node peak {max(memory.peak_bytes.values()) / 1e6:.0f} MB, "
        f"slowest health request {max(latencies.result(), default=0):.2f} s",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.transfer", description=__doc__)
    parser.add_argument("--members", type=int, default=8)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--width", type=int, default=2048)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="the parent of the temporary directory")
    options = parser.parse_args()

    from fedmerge.merge.compilation import compile_kernels  # Keeps Numba out of the member processes.

    compile_kernels()  # Otherwise the nodes would compile them during the measurement.
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory_name,
        LocalCluster(Path(directory_name, "cluster"), options.nodes) as cluster,
        ProcessPoolExecutor(options.members, multiprocessing.get_context("spawn")) as pool,
    ):
        directory = Path(directory_name)
        spec = create_benchmark_spec(options.width, options.layers)
        update = create_member_update(spec, 0, "diagonal", "independent")
        update.save(directory / "update")
        write_model_file(directory / "model", update.tensors)
        names = [str(index) for index in range(options.members + 1)]  # The last one keeps the round open.
        paths = OperatorClient(cluster.operator_config_path).create_federation(
            "transfer",
            spec,
            names,
            len(names),
            86400,
            directory,
            directory / "model",
            "diagonal",
            allow_small_quorum=True,
        )
        list(pool.map(time.sleep, [1] * options.members))  # Starts all member processes.
        os.sync()
        disk_rate, hash_rate = measure_disk_rate(directory), measure_hash_rate()
        print(f"limits: disk {disk_rate / 1e6:.0f} MB/s, SHA-256 {hash_rate / 1e6:.0f} MB/s per core")
        configs = [paths[name] for name in names[:-1]]
        for name, function, file_name in (
            ("upload", upload_update, "update"),
            ("download", download_model, "model"),
        ):
            byte_count = options.members * (directory / file_name).stat().st_size
            measure_phase(
                name, byte_count, cluster, lambda function=function: list(pool.map(function, configs))
            )


if __name__ == "__main__":
    main()
