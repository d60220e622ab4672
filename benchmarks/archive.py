"""The archive's throughput and lag on a real cluster with etcd and a real S3 server, all on this machine.

    python -m benchmarks.archive --output-directory archive

``backlog`` runs one round before the archive is configured, and then copies, verifies and offloads it.
``round`` runs one with the archive. Each gets a new cluster, and the members upload at once.
docs/operator/archive.md has the figures.
"""

import argparse
import json
import logging
import math
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
import safetensors.numpy

from benchmarks.delays import run_relay
from benchmarks.merge.updates import create_base_model, create_benchmark_spec, create_member_update
from fedmerge.client.archive import ArchiveClient
from tests.archive.support import run_archive_command
from tests.history.archive_trial import repeat_in_background
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.s3 import isolate_aws_environment, run_s3_server
from tests.support.waiting import wait_until

_IDLE_SECONDS = 8
_TIMEOUT_SECONDS = 1800
_MAX_UPLOAD_THREAD_COUNT = 32


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output-directory", type=Path, required=True, help="for the cluster and the S3 server")
    add("--members", type=int, default=8)
    add("--nodes", type=int, default=3)
    add("--width", type=int, default=2048)
    add("--layers", type=int, default=12, help="each adds 6 bytes times the square of --width to an update")
    add("--round-trip-ms", type=float, default=0, help="to the S3 server, to etcd and between the nodes")
    add("--megabytes-per-second", type=float, default=math.inf, help="of the S3 server's link, each way")
    add("--measure", nargs="+", choices=("backlog", "round"), default=("backlog", "round"))
    add("--repeats", type=int, default=3)
    return parser.parse_args()


class DelayedCluster(FaultCluster):
    def __init__(self, data_directory, node_count, round_trip_seconds):
        super().__init__(data_directory, node_count, "etcd", thread_count=2)
        self._round_trip_seconds = round_trip_seconds

    def prepare(self):
        super().prepare()
        for node in self.nodes.values() if self._round_trip_seconds else ():
            node.command[:3] = sys.executable, "-m", "benchmarks.delays", str(self._round_trip_seconds)

    def measure_costs(self, phase, function):
        """Return the wall time of ``function``, and the CPU time of all nodes and of their event loops."""
        processes = [psutil.Process(node.pid) for node in self.nodes.values()]

        def read_clocks():
            loops = [thread for item in processes for thread in item.threads() if thread.id == item.pid]
            return {
                "seconds": time.monotonic(),
                "cpu_seconds": sum(sum(item.cpu_times()[:2]) for item in processes),
                "loop_seconds": sum(thread.user_time + thread.system_time for thread in loops),
            }

        start = read_clocks()
        function()
        return {f"{phase}_{name}": value - start[name] for name, value in read_clocks().items()}


def run_round(cluster, federation, updates):
    """Return the costs of the uploads, and those from the last receipt to the publication."""
    clients, receipts = list(federation.clients.values()), []
    with ThreadPoolExecutor(_MAX_UPLOAD_THREAD_COUNT) as pool:
        figures = cluster.measure_costs(
            "upload", lambda: receipts.extend(pool.map(lambda c, update: c.upload(update), clients, updates))
        )
    return figures | cluster.measure_costs(
        "merge", lambda: clients[0].wait_for_version(receipts[0], _TIMEOUT_SECONDS)
    )


def wait_for_status(federation, condition):
    archive = ArchiveClient(federation.operator)
    wait_until(lambda: time.sleep(0.2) or condition(archive.get_status()), "the archive", _TIMEOUT_SECONDS)


def wait_until_archived(federation):
    start_time = time.time()
    wait_for_status(federation, lambda s: s.complete_until and s.complete_until.timestamp() > start_time)


def measure_backlog(cluster, federation, updates, url):
    federation.operator.change_federation(quorum=3, deadline_seconds=1)  # From the second round on.
    figures, verification = run_round(cluster, federation, updates), {}
    run_archive_command(cluster, "configure", url)
    figures |= cluster.measure_costs("copy", lambda: wait_until_archived(federation))
    figures |= cluster.measure_costs(
        "verify", lambda: verification.update(run_archive_command(cluster, "verify"))
    )
    assert verification["verified_object_count"] > len(updates)
    clients = list(federation.clients.values())[:3]
    receipts = [client.upload(federation.create_update(seed, 1)) for seed, client in enumerate(clients)]
    clients[0].wait_for_version(receipts[0], _TIMEOUT_SECONDS)
    wait_until_archived(federation)
    federation.operator.change_retention(keep_inputs=1)
    figures |= cluster.measure_costs(
        "offload", lambda: wait_for_status(federation, lambda s: s.offloaded_object_count == len(updates))
    )
    return figures | {"megabytes": verification["verified_bytes"] / 1e6}


def measure_round(cluster, federation, updates, url):
    archive, lags = ArchiveClient(federation.operator), []
    run_archive_command(cluster, "configure", url)
    wait_until_archived(federation)
    with repeat_in_background(lambda: lags.append(archive.get_status().lag_seconds)):
        time.sleep(_IDLE_SECONDS)
        idle_lag_seconds = max(lags)
        figures = run_round(cluster, federation, updates)
        figures |= cluster.measure_costs("catch_up", lambda: wait_until_archived(federation))
    assert run_archive_command(cluster, "verify")["verified_object_count"] > len(updates)
    return figures | {"max_idle_lag_seconds": idle_lag_seconds, "max_lag_seconds": max(lags)}


def main():
    logging.getLogger("fedmerge").setLevel(logging.ERROR)
    arguments = parse_arguments()
    spec = create_benchmark_spec(arguments.width, arguments.layers)
    directory, round_trip_seconds = arguments.output_directory / "run", arguments.round_trip_ms / 1000
    model, model_path = create_base_model(spec), arguments.output_directory / "initial.safetensors"
    model_path.parent.mkdir(parents=True, exist_ok=True)
    safetensors.numpy.save_file(model, model_path)
    updates = [
        create_member_update(spec, index, "diagonal", "shared", base_version=0, base_model=model)
        for index in range(arguments.members)
    ]
    for name in [*arguments.measure] * arguments.repeats:
        with ExitStack() as stack:
            stack.enter_context(isolate_aws_environment())
            server = stack.enter_context(run_s3_server(directory / "s3"))
            os.environ.update(server.environment)
            if round_trip_seconds or arguments.megabytes_per_second < math.inf:
                link = os.environ["AWS_ENDPOINT_URL_S3"], round_trip_seconds
                relay = run_relay(*link, arguments.megabytes_per_second * 1e6)
                os.environ["AWS_ENDPOINT_URL_S3"] = stack.enter_context(relay)
            cluster = DelayedCluster(directory / "cluster", arguments.nodes, round_trip_seconds)
            federation = start_federation(
                stack.enter_context(cluster), directory, len(updates), spec=spec, initial_model=model_path
            )
            measure = measure_backlog if name == "backlog" else measure_round
            figures = measure(cluster, federation, updates, f"s3://{server.create_bucket()}")
        figures["load_average"] = os.getloadavg()[0]
        print(name, json.dumps({key: round(x, 1) for key, x in figures.items()}), flush=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
