"""One member's transfers through each reverse proxy and without one, on a local cluster of three nodes.

    python -m benchmarks.client.public_address [--signal kill|pause]

The paths alternate. With --signal, a node fails halfway through each upload.
"""

import argparse
import shutil
import tempfile
import time
from collections import defaultdict
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from statistics import median

import psutil

from fedmerge import Client, create_mlp_spec
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.formats.tensor_file import write_model_file
from tests.support.federations import create_random_update, start_federation
from tests.support.links import write_config_with_endpoints
from tests.support.reverse_proxy import ProxiedCluster
from tests.support.waiting import wait_until

PROXIES = {
    "direct": None,
    "HAProxy, passthrough": ("haproxy", False),
    "HAProxy, termination": ("haproxy", True),
    "nginx, passthrough": ("nginx", False),
    "nginx, termination": ("nginx", True),
}


def get_cpu_seconds(pids):
    processes = [item for pid in pids for item in (psutil.Process(pid), *psutil.Process(pid).children())]
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_transfer(transfer, byte_count, cluster, proxy):
    """Return the throughput, and the CPU time per gigabyte of the proxy and of the nodes."""
    groups = {"proxy": [proxy.pid] if proxy else [], "nodes": [node.pid for node in cluster.nodes.values()]}
    start_cpu_seconds = {name: get_cpu_seconds(pids) for name, pids in groups.items()}
    start_time = time.monotonic()
    transfer()
    figures = {"MB/s": byte_count / 1e6 / (time.monotonic() - start_time)}
    for name, pids in groups.items():
        figures[f"CPU s/GB, {name}"] = (get_cpu_seconds(pids) - start_cpu_seconds[name]) / byte_count * 1e9
    return figures


def measure_failover(upload, cluster, name, signal_name):
    """Return the duration of an upload during which node ``name`` fails."""
    pending_faults = [getattr(cluster, signal_name)]

    def inject_fault(completed_bytes, total_bytes):
        if 2 * completed_bytes >= total_bytes and pending_faults:
            pending_faults.pop()(name)

    start_time = time.monotonic()
    upload(on_progress=inject_fault)
    seconds = time.monotonic() - start_time
    cluster.restart(name)
    return {"s": seconds}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--signal", choices=("kill", "pause"))
    arguments = parser.parse_args()
    spec = create_mlp_spec([2048] * (arguments.layers + 1))
    update = create_random_update(spec, base_version=0)
    update_bytes, digest = sum(array.nbytes for array in update.arrays.values()), update.digest
    samples = defaultdict(list)

    with (
        tempfile.TemporaryDirectory() as name,
        ProxiedCluster(Path(name, "cluster"), trusts_company=True) as cluster,
    ):
        directory = Path(name)
        model_digest = write_model_file(directory / "initial", update.tensors)
        model_bytes = (directory / "initial").stat().st_size
        federation = start_federation(
            cluster, directory, 3, spec=spec, initial_model=directory / "initial", max_rounds_per_week=1000
        )
        operator, public_path = federation.operator, federation.config_paths["member-00"]
        direct_path = write_config_with_endpoints(public_path, operator.credentials.endpoints)

        def upload(client, **options):
            assert client.upload(update, **options).digest == digest

        def download(client):
            assert client.download_model(0).stem == model_digest

        for label, options in [*PROXIES.items()] * arguments.repeats:
            with cluster.run_proxy(*options) if options else nullcontext() as proxy:
                client = Client(public_path if proxy else direct_path, state_directory=directory / "state")
                if arguments.signal:
                    failing_name = min(cluster.nodes.keys() - {operator.get_cluster_status().coordinator})
                    results = {
                        "upload": measure_failover(
                            partial(upload, client), cluster, failing_name, arguments.signal
                        )
                    }
                else:
                    results = {
                        "download": measure_transfer(partial(download, client), model_bytes, cluster, proxy),
                        "upload": measure_transfer(partial(upload, client), update_bytes, cluster, proxy),
                    }
            for direction, figures in results.items():
                for unit, value in figures.items():
                    samples[direction, unit, label].append(value)
            shutil.rmtree(directory / "state")
            operator.cancel_round(round_number=operator.get_status().round)
            wait_until(
                lambda: MonitoringClient(operator).get_report().storage.object_count == 1, "the clean-up"
            )

    print(f"update: {update_bytes / 1e6:.0f} MB, model: {model_bytes / 1e6:.0f} MB")
    for (direction, unit, label), values in sorted(samples.items()):
        print(f"{direction}, {label}: {median(values):.2f} ({min(values):.2f} to {max(values):.2f}) {unit}")


if __name__ == "__main__":
    main()
