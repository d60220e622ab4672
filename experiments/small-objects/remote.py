"""The time from the last receipt to publication on an existing cluster. One machine uploads for all members.

PYTHONPATH=. python experiments/small-objects/remote.py --spec vit-tiny.json --config operator.toml
"""

import argparse
import multiprocessing
import tempfile
import time
import uuid
from functools import partial
from pathlib import Path

from publish import upload_update, wait_for_digest

from benchmarks.merge.models import add_model_arguments, create_spec
from benchmarks.round.driver import create_federation
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.client import OperatorClient


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=32)
    options = parser.parse_args()
    workload = Workload(create_spec(options), "kronecker", "shared", None, 0, True)
    profiles = create_profiles(options.members, "burst", 1, 1, 0)
    with tempfile.TemporaryDirectory() as root:
        operator = OperatorClient(options.config, f"small-{uuid.uuid4().hex[:8]}", state_directory=root)
        create_federation(operator, workload, profiles, Path(root))
        with multiprocessing.get_context("forkserver").Pool(options.processes) as pool:
            start_time = time.monotonic()
            pool.map(partial(upload_update, workload, Path(root)), profiles, chunksize=1)
            receipt_time = time.monotonic()
        digest = wait_for_digest(operator)
        print(f"Uploads: {receipt_time - start_time:.1f} s")
        print(f"Last receipt to publication: {time.monotonic() - receipt_time:.1f} s; {digest}", flush=True)
        start_time = time.monotonic()
        assert operator.replay_on_cluster(1) == digest
        print(f"Replay: {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    main()
