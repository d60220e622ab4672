"""What waiting members cost three nodes, and how soon they leave a paused one.

python -m benchmarks.client.waiting --members 200
"""

import argparse
import signal
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from statistics import median
from unittest.mock import patch

import psutil

from fedmerge import FedmergeError
from fedmerge.client.failover import EndpointSelector
from fedmerge.cluster.local import LocalCluster
from tests.support.federations import start_federation

WINDOW_SECONDS = 10


def wait_for_publication(client):
    with suppress(FedmergeError):
        client.wait_for_newer_version(0)


def measure_core_count(cluster):
    processes = [psutil.Process(node.pid) for node in cluster.nodes.values()]
    start_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
    time.sleep(WINDOW_SECONDS)
    return (sum(sum(process.cpu_times()[:2]) for process in processes) - start_seconds) / WINDOW_SECONDS


def measure_failover(node):
    """Return the seconds from the pause until each member that waited on ``node`` left it."""
    record_failure, durations = EndpointSelector.record_failure, {}

    def record_duration(selector, endpoint, error):
        if endpoint.url == node.config.url:
            durations.setdefault(selector, time.monotonic() - start_time)
        record_failure(selector, endpoint, error)

    start_time = time.monotonic()
    with patch.object(EndpointSelector, "record_failure", record_duration):
        node.send_signal(signal.SIGSTOP)
        time.sleep(WINDOW_SECONDS)
        node.send_signal(signal.SIGCONT)
    return list(durations.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200)
    member_count = parser.parse_args().members
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, thread_count=1) as cluster,
    ):
        clients = start_federation(cluster, Path(directory), member_count).clients.values()
        idle_core_count = measure_core_count(cluster)
        for client in clients:
            threading.Thread(target=wait_for_publication, args=(client,), daemon=True).start()
            time.sleep(0.02)
        time.sleep(3)
        run_probe = EndpointSelector._run_probe
        with patch.object(EndpointSelector, "_run_probe", autospec=True, side_effect=run_probe) as probes:
            core_count = measure_core_count(cluster)
        durations = measure_failover(cluster.nodes["node-1"])
        print(
            f"{probes.call_count / WINDOW_SECONDS:.1f} probes/s; the nodes use {core_count:.3f} cores, and "
            f"{idle_core_count:.3f} without waiters; {len(durations)} members left the paused node after "
            f"{median(durations):.2f} s (median), at most {max(durations):.2f} s"
        )


if __name__ == "__main__":
    main()
