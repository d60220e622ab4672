"""What an archive on a local S3 server costs a round, and how far it lags: ``python -m benchmarks.archive``.

It needs ``weed`` on PATH; see ``scripts/install-seaweedfs``.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from fedmerge import create_mlp_spec
from tests.archive.support import run_archive_command, wait_until_archived
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.s3 import isolate_aws_environment, run_s3_server


def measure_round(cluster, s3_server, directory, mode, arguments):
    """Upload all updates at once, with ``mode`` none, archive or hung."""
    if mode != "none":
        run_archive_command(cluster, "configure", f"s3://{s3_server.create_bucket()}")
        wait_until_archived(cluster)
    spec = create_mlp_spec((256,) * (arguments.layers + 1))
    federation = start_federation(cluster, directory, arguments.members, spec=spec, realignment_count=0)
    clients = list(federation.clients.values())
    updates = [federation.create_update(seed) for seed in range(len(clients))]
    with s3_server.pause_process() if mode == "hung" else nullcontext(), ThreadPoolExecutor(16) as pool:
        start_time = time.monotonic()
        receipts = list(pool.map(lambda client, update: client.upload(update), clients, updates))
        acknowledgement_time = time.monotonic()
        clients[0].wait_for_version(receipts[0])
        publication_time = time.monotonic()
    figures = {
        "mode": mode,
        "megabytes": round(sum(a.nbytes for update in updates for a in update.arrays.values()) / 1e6),
        "upload_seconds": round(acknowledgement_time - start_time, 1),
        "merge_seconds": round(publication_time - acknowledgement_time, 1),
    }
    if mode != "none":
        wait_until_archived(cluster)
        figures["seconds_until_archived"] = round(time.monotonic() - publication_time, 1)
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=600)
    if mode != "none":
        run_archive_command(cluster, "disable")
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=12)
    parser.add_argument("--layers", type=int, default=64, help="each adds 0.5 MB to an update")
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        isolate_aws_environment(),
        run_s3_server(Path(directory, "s3")) as s3_server,
        FaultCluster(Path(directory, "cluster"), metadata="etcd") as cluster,
    ):
        os.environ.update(s3_server.environment)
        measure_round(cluster, s3_server, Path(directory), "none", arguments)  # It loads the kernels.
        for mode in ("none", "archive", "hung") * arguments.repetitions:
            print(json.dumps(measure_round(cluster, s3_server, Path(directory), mode, arguments)), flush=True)


if __name__ == "__main__":
    main()
