"""The archive's throughput and lag on a real cluster with etcd and a real S3 server, all on this machine.

    python -m benchmarks.archive --output-directory archive

Each repetition runs one round before the archive is configured, and one with the archive on a new cluster.
All members upload at once. docs/operator/archive.md has the figures.
"""

import argparse
import json
import logging
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import safetensors.numpy

from benchmarks.merge.updates import create_base_model, create_benchmark_spec, create_member_update
from fedmerge.client.archive import ArchiveClient
from tests.archive.support import run_archive_command, wait_until_archived
from tests.history.archive_trial import repeat_in_background
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.s3 import isolate_aws_environment, run_s3_server

_IDLE_SECONDS = 20
_ROUND_TIMEOUT_SECONDS = 1800


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output-directory", type=Path, required=True, help="for the cluster and the S3 server")
    add("--members", type=int, default=8)
    add("--nodes", type=int, default=3)
    add("--layers", type=int, default=12, help="of width 2,048; each adds 25 MB to an update")
    add("--repeats", type=int, default=3)
    return parser.parse_args()


def run_round(federation, updates):
    """Return the seconds of the uploads, and those from the last receipt to the publication."""
    clients, start_time = list(federation.clients.values()), time.monotonic()
    with ThreadPoolExecutor(len(clients)) as pool:
        receipts = list(pool.map(lambda client, update: client.upload(update), clients, updates))
    receipt_time = time.monotonic()
    clients[0].wait_for_version(receipts[0], _ROUND_TIMEOUT_SECONDS)
    return {"upload_seconds": receipt_time - start_time, "merge_seconds": time.monotonic() - receipt_time}


def measure_first_copy(cluster, federation, updates, url):
    figures, start_time = run_round(federation, updates), time.monotonic()
    run_archive_command(cluster, "configure", url)
    wait_until_archived(cluster)
    copy_time = time.monotonic()
    megabytes = run_archive_command(cluster, "verify")["verified_bytes"] / 1e6
    return figures | {
        "megabytes": megabytes,
        "copy_megabytes_per_second": megabytes / (copy_time - start_time),
        "verify_megabytes_per_second": megabytes / (time.monotonic() - copy_time),
    }


def measure_continuous_copy(cluster, federation, updates, url):
    archive, lags = ArchiveClient(federation.operator), []
    run_archive_command(cluster, "configure", url)
    wait_until_archived(cluster)
    with repeat_in_background(lambda: lags.append(archive.get_status().lag_seconds)):
        time.sleep(_IDLE_SECONDS)
        idle_lag_seconds = max(lags)
        figures, publication_time = run_round(federation, updates), time.monotonic()
        wait_until_archived(cluster)
        catch_up_seconds = time.monotonic() - publication_time
    assert run_archive_command(cluster, "verify")["verified_object_count"] > len(updates)
    return figures | {
        "max_idle_lag_seconds": idle_lag_seconds,
        "max_lag_seconds": max(lags),
        "catch_up_seconds": catch_up_seconds,
    }


def main():
    logging.getLogger("fedmerge").setLevel(logging.ERROR)
    arguments = parse_arguments()
    spec, directory = create_benchmark_spec(layer_count=arguments.layers), arguments.output_directory / "run"
    model, model_path = create_base_model(spec), arguments.output_directory / "initial.safetensors"
    model_path.parent.mkdir(parents=True, exist_ok=True)
    safetensors.numpy.save_file(model, model_path)
    updates = [
        create_member_update(spec, index, "diagonal", "shared", base_version=0, base_model=model)
        for index in range(arguments.members)
    ]
    for measure in (measure_first_copy, measure_continuous_copy) * arguments.repeats:
        with (
            isolate_aws_environment(),
            run_s3_server(directory / "s3") as server,
            FaultCluster(directory / "cluster", arguments.nodes, "etcd", thread_count=2) as cluster,
        ):
            os.environ.update(server.environment)
            federation = start_federation(
                cluster, directory, arguments.members, spec=spec, initial_model=model_path
            )
            figures = measure(cluster, federation, updates, f"s3://{server.create_bucket()}")
        figures["load_average"] = os.getloadavg()[0]
        print(measure.__name__, json.dumps({key: round(x, 1) for key, x in figures.items()}), flush=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
