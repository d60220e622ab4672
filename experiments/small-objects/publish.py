"""The time from the last receipt to publication with many small updates, which a few processes upload.

PYTHONPATH=. python experiments/small-objects/publish.py --spec vit-tiny.json --directory DIRECTORY

A second run with the same --directory only replays the version, which any release can do.
"""

import argparse
import multiprocessing.pool
import re
import time
from functools import partial
from pathlib import Path

import psutil

from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.round.driver import create_federation
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.client import Client, OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.system import raise_open_file_limit


def upload_update(workload, directory, profile):
    with Client(directory / f"{profile.name}.toml") as client:
        client.upload(workload.create_update(profile, 1, client))


def read_counters(cluster):
    """Return the CPU seconds of the nodes' own processes, and the bytes on the loopback interface."""
    seconds = [sum(psutil.Process(node.pid).cpu_times()[:2]) for node in cluster.nodes.values()]
    return time.monotonic(), seconds, psutil.net_io_counters(pernic=True)["lo"].bytes_recv


def print_figures(label, cluster, start, task_seconds):
    end = read_counters(cluster)
    seconds = [after - before for before, after in zip(start[1], end[1], strict=True)]
    print(
        f"{label}: {end[0] - start[0]:.1f} s; nodes {sum(seconds):.1f} CPU s (most {max(seconds):.1f}); "
        f"tasks {sum(task_seconds.values()):.1f} CPU s; {(end[2] - start[2]) / 1e6:.0f} MB between processes"
    )
    lines = [line for node in cluster.nodes.values() for line in node.log_path.read_text().splitlines()]
    print(re.search(r"Merged in [^\"]*", max(line for line in lines if "Merged in" in line))[0], flush=True)


def measure_call(label, cluster, function):
    """Sample the task processes, which exit with the job."""
    old_pids = {p.pid for node in cluster.nodes.values() for p in psutil.Process(node.pid).children(True)}
    start, task_seconds = read_counters(cluster), {}
    with multiprocessing.pool.ThreadPool(1) as pool:
        call = pool.apply_async(function)
        while not call.ready():
            for process in psutil.Process().children(recursive=True):
                try:
                    if process.pid not in old_pids and "task_process" in " ".join(process.cmdline()):
                        task_seconds[process.pid] = sum(process.cpu_times()[:2])
                except psutil.Error:
                    continue
            call.wait(0.25)
    print_figures(f"{label} {call.get()[:8]}", cluster, start, task_seconds)


def wait_for_digest(operator):
    while operator.get_status().round == 1:
        time.sleep(0.1)
    return operator.get_version(1).model_digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--members", type=int, default=250)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--replays", type=int, default=1)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    raise_open_file_limit()
    directory, is_new = options.directory, not options.directory.exists()
    with LocalCluster(directory / "cluster", options.nodes, "etcd", options.threads) as cluster:
        operator = OperatorClient(cluster.operator_config_path, "small", state_directory=directory)
        if is_new:
            workload = Workload(create_spec(options), "kronecker", "shared", None, 0, True)
            profiles = create_profiles(options.members, "burst", 1, 1, 0)
            create_federation(operator, workload, profiles, directory)
            with multiprocessing.get_context("forkserver").Pool(options.processes) as pool:
                pool.map(partial(upload_update, workload, directory), profiles)
            measure_call("Publication", cluster, partial(wait_for_digest, operator))
        time.sleep(10)  # The nodes load their kernels.
        for _ in range(options.replays):
            measure_call("Replay", cluster, partial(operator.replay_on_cluster, 1))


if __name__ == "__main__":
    main()
