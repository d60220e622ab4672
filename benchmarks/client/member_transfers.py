"""What one member's upload and download cost the member and the nodes, optionally on a distant link.

    python -m benchmarks.client.member_transfers --spec vit.json --named-classes 20000
    sudo unshare --net python -m benchmarks.client.member_transfers --spec vit.json --round-trip-ms 30

Each member uploads its update, and then downloads the merged version, which it decodes from its base.
They run one at a time. A round trip needs a new network namespace, as in lossy_link.py.
"""

import argparse
import multiprocessing
import os
import socket
import ssl
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import repeat
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from benchmarks.client.lossy_link import relay_packets, route_through_device, run_ip
from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.round.catalog import CatalogSchedule
from benchmarks.round.driver import create_federation
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge import Client, OperatorClient
from fedmerge.client.transport import Transport
from fedmerge.cluster.local import LocalCluster

counts = Counter()


def count_calls(owner, function_name, get_label):
    function = getattr(owner, function_name)

    def record_call(*arguments, **options):
        counts[get_label(*arguments)] += 1
        return function(*arguments, **options)

    setattr(owner, function_name, record_call)


def read_counters(node_processes):
    processes = [item for process in node_processes for item in (process, *process.children(True))]
    return {
        "s": time.monotonic(),
        "member CPU s": time.process_time(),
        "node CPU s": sum(sum(process.cpu_times()[:4]) for process in processes),
        "MB written": psutil.Process().io_counters().write_bytes / 1e6,
    }


@contextmanager
def measure_phase(name, node_processes):
    counts.clear()
    before = read_counters(node_processes)
    yield
    figures = [f"{value - before[unit]:.2f} {unit}" for unit, value in read_counters(node_processes).items()]
    print(f"{name}: {', '.join(figures)}; {dict(counts)}", flush=True)


def start_relay(cluster, options):
    ports = [urlsplit(node.config.url).port for node in cluster.nodes.values()]
    arguments = (route_through_device(ports, options.mtu), ports, options)
    multiprocessing.get_context("fork").Process(target=relay_packets, args=arguments, daemon=True).start()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_model_arguments(parser)
    parser.add_argument("--named-classes", type=int, default=20_000)
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--megabits", type=float, default=1160)
    parser.add_argument("--loss-percent", type=float, default=0)
    parser.add_argument("--mtu", type=int, default=60_000, help="the relay is too slow for small packets")
    parser.set_defaults(seed=0, outage_seconds=0, up_seconds=1)
    options = parser.parse_args()
    if options.round_trip_ms:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            parser.error("--round-trip-ms needs a new network namespace, from unshare --net")
        run_ip("link set lo up")
    spec = create_spec(options).resize_classifier(options.named_classes)
    catalog = CatalogSchedule(options.named_classes, 0, 0.15, False)
    workload = Workload(spec, "kronecker", "shared", None, 0, True, catalog)
    profiles = create_profiles(options.members, "burst", 0, 0, 0)
    count_calls(Transport, "open_response", lambda _, route_name, *__: route_name)
    count_calls(ssl.SSLContext, "wrap_socket", lambda *_: "TLS handshakes")
    count_calls(os, "fsync", lambda _: "fsyncs")
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), options.nodes, "etcd", 2) as cluster,
    ):
        operator = OperatorClient(cluster.operator_config_path, "benchmark")
        create_federation(operator, workload, profiles, Path(directory))
        paths = [Path(directory, f"{profile.name}.toml") for profile in profiles]
        with ThreadPoolExecutor() as pool:
            updates = list(pool.map(workload.create_update, profiles, repeat(1), map(Client, paths)))
        node_processes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
        if options.round_trip_ms:
            start_relay(cluster, options)
        receipts, output_path = [], Path(directory, "model")
        for path, update in zip(paths, updates, strict=True):
            update.describe()
            with Client(path) as client, measure_phase("upload", node_processes):
                receipts.append(client.upload(update))
        operator.wait_for_newer_version(0)
        for path, receipt in zip(paths, receipts, strict=True):
            with Client(path) as client, measure_phase("download", node_processes):
                client.download_model(client.wait_for_version(receipt), output_path)
            output_path.unlink()


if __name__ == "__main__":
    main()
