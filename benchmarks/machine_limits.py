"""Measure the rates that bound a round on this machine, and print them as JSON.

For the network rate, run it on all nodes at once, each with the next node as --peer: every node then sends
and receives plain TCP at the same time, as in an upload burst.
"""

import argparse
import hashlib
import json
import os
import socket
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from fedmerge.merge.kernels.float_gemm import multiply_matrices

BLOCK = np.random.default_rng(0).bytes(16 * 2**20)
GEMM_SIZE = 1024
STREAM_COUNT = 8
NETWORK_SECONDS = 5.0
CONNECT_TIMEOUT_SECONDS = 60.0


def time_calls(function: Callable[[], object], call_count: int, thread_count: int) -> float:
    start_time = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(lambda _: function(), range(call_count)))
    return time.perf_counter() - start_time


def write_block(directory: str) -> None:
    with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
        file.write(BLOCK)
        file.flush()
        os.fsync(file.fileno())


def send_blocks(peer: str, port: int) -> None:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            connection = socket.create_connection((peer, port))
            break
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
    with connection:
        deadline = time.monotonic() + NETWORK_SECONDS
        while time.monotonic() < deadline:
            connection.sendall(memoryview(BLOCK)[: 2**20])


def measure_received_rate(listener: socket.socket) -> float:
    connection, _ = listener.accept()
    buffer, byte_count, start_time = bytearray(2**20), 0, time.perf_counter()
    with connection:
        while size := connection.recv_into(buffer):
            byte_count += size
    return byte_count / (time.perf_counter() - start_time)


def measure_network(peer: str, port: int) -> float:
    with socket.create_server(("", port)) as listener, ThreadPoolExecutor(2 * STREAM_COUNT) as pool:
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        senders = [pool.submit(send_blocks, peer, port) for _ in range(STREAM_COUNT)]
        rate = sum(pool.map(measure_received_rate, [listener] * STREAM_COUNT))
        for sender in senders:
            sender.result()
    return rate


def measure_gemm(core_count: int) -> float:
    """Return the FLOP/s of the merge's own kernel, with an independent product on each core."""
    matrix = np.ones((GEMM_SIZE, GEMM_SIZE), np.float32)
    multiply, call_count = partial(multiply_matrices, matrix, matrix), 16 * core_count
    multiply()  # Compiles the kernel.
    seconds = min(time_calls(multiply, call_count, core_count) for _ in range(3))
    return call_count * 2 * GEMM_SIZE**3 / seconds


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.machine_limits", description=__doc__)
    parser.add_argument("--directory", type=Path, help="a directory on the node's data disk")
    parser.add_argument("--peer")
    parser.add_argument("--port", type=int, default=8439)
    options = parser.parse_args()
    core_count = len(os.sched_getaffinity(0))
    rates = {}
    if options.peer:
        rates["network_mb_s"] = measure_network(options.peer, options.port) / 1e6
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        rates["disk_mb_s"] = 64 * len(BLOCK) / 1e6 / time_calls(partial(write_block, directory), 64, 4)
    rates["sha256_mb_s_per_core"] = 16 * len(BLOCK) / 1e6 / time_calls(partial(hashlib.sha256, BLOCK), 16, 1)
    values = np.ones(2**27, np.float32)
    rates["memory_mb_s"] = (
        4 * core_count * values.nbytes / 1e6 / time_calls(values.max, 4 * core_count, core_count)
    )
    rates["float32_gflop_s"] = measure_gemm(core_count) / 1e9
    print(json.dumps({name: round(rate) for name, rate in rates.items()}))


if __name__ == "__main__":
    main()
