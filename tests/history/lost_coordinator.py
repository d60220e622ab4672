"""``python -m tests.history.lost_coordinator``: a full-size round whose coordinator is destroyed part-way.

``round`` uploads the first updates to an existing cluster and prints the coordinator's name. Destroy that
machine; the other members upload as soon as it stops answering. ``offline`` merges the same seeded updates
without a cluster, on any machine. The last lines of the two modes must be equal.
"""

import argparse
import hashlib
import json
import socket
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import fedmerge
from benchmarks.merge.updates import create_benchmark_spec
from benchmarks.round.driver import create_federation
from benchmarks.round.report import require_equal
from benchmarks.round.traffic import create_profiles
from benchmarks.round.workload import Workload
from fedmerge.client import Client, OperatorClient
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, MergeSettings
from fedmerge.node.config import NodeConfig
from tests.history.operator_actions import assign_roles
from tests.support.waiting import wait_until


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("mode", choices=("round", "offline"))
    add("--output-directory", type=Path, required=True, help="offline: holds half of the updates")
    add("--config", type=Path, help="round: operator.toml")
    add("--coordinator", type=Path, help="round: node.toml of the voter to make coordinator and etcd leader")
    add("--members", type=int, default=60)
    add("--uploads-before-fault", type=int, default=41)
    add("--width", type=int, default=2048)
    add("--seed", type=int, default=1)
    return parser.parse_args()


def upload_update(workload, directory, profile):
    update = workload.create_update(profile, 1)
    with Client(directory / f"{profile.name}.toml") as client:
        receipt = client.upload(update)
    require_equal("receipt.digest", receipt.digest, update.digest)
    return receipt


def is_listening(config):
    try:
        socket.create_connection((config.address, config.api_port), timeout=2).close()
    except OSError:
        return False
    return True


def run_round(arguments, workload, profiles, pool):
    directory, count = arguments.output_directory, arguments.uploads_before_fault
    operator = OperatorClient(arguments.config, f"full-size-{arguments.seed}", state_directory=directory)
    create_federation(operator, workload, profiles, directory)
    coordinator = NodeConfig.load(arguments.coordinator)
    upload = partial(upload_update, workload, directory)
    names = [profile.name for profile in profiles]

    receipts = list(pool.map(upload, profiles[:count]))
    assign_roles(coordinator, coordinator)
    require_equal("coordinator", operator.get_cluster_status().coordinator, coordinator.name)
    require_equal("accepted_members", sorted(operator.get_status().accepted_members), sorted(names[:count]))
    print(f"{count} uploads are accepted. Destroy {coordinator.name}.", flush=True)
    wait_until(lambda: not is_listening(coordinator), f"{coordinator.name} to be destroyed", 600)

    fault_time = time.monotonic()
    require_equal("accepted_members", sorted(operator.get_status().accepted_members), sorted(names[:count]))
    repeated, *later_receipts = pool.map(upload, [profiles[count - 1], *profiles[count:]])
    require_equal("repeated receipt", repeated, receipts[-1])
    receipts += later_receipts
    print(f"Last receipt {time.monotonic() - fault_time:.1f} s after the fault", flush=True)
    with Client(directory / f"{names[0]}.toml") as client:
        version = client.wait_for_version(receipts[0], timeout=600)
        print(f"Published {time.monotonic() - fault_time:.1f} s after the fault", flush=True)
        model = client.download_model(version, directory / "model.safetensors").read_bytes()
    require_equal("downloaded digest", hashlib.sha256(model).hexdigest(), version.model_digest)
    require_equal("receipt repeated after publication", upload(profiles[0]), receipts[0])
    require_equal("latest_version", operator.get_status().latest_version, 1)
    inputs = [(item.member, item.digest) for item in version.manifest.inputs]
    require_equal("inputs", inputs, sorted(zip(names, (r.digest for r in receipts), strict=True)))
    return version.manifest, [digest for _, digest in inputs]


def create_input(workload, directory, profile):
    """Return every second update as a file, so that 27 GB of updates can be merged in 32 GiB of memory."""
    update = workload.create_update(profile, 1)
    if profile.index % 2:
        return update
    update.save(path := directory / f"{profile.name}.safetensors")
    return path


def merge_offline(arguments, workload, profiles, pool):
    inputs = pool.map(partial(create_input, workload, arguments.output_directory), profiles)
    updates = [fedmerge.Update.load(item) if isinstance(item, Path) else item for item in inputs]
    pool.shutdown()
    result = fedmerge.merge_updates(
        workload.spec,
        updates,
        base_model=workload.create_initial_model(),
        settings=MergeSettings(importance=workload.importance),
    )
    return result, [update.digest for update in updates]


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    workload = Workload(
        create_benchmark_spec(arguments.width), DEFAULT_IMPORTANCE, "shared", None, arguments.seed
    )
    profiles = create_profiles(arguments.members, "burst", 0, 0, arguments.seed)
    run_mode = run_round if arguments.mode == "round" else merge_offline
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as pool:
        result, digests = run_mode(arguments, workload, profiles, pool)
    summary = {
        field: getattr(result, field) for field in ("model_digest", "objective", "unaligned_objective")
    }
    inputs_digest = hashlib.sha256("".join(sorted(digests)).encode()).hexdigest()
    print(json.dumps({**summary, "input_count": len(digests), "inputs_digest": inputs_digest}))


if __name__ == "__main__":
    main()
