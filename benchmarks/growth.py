"""What grows over a year of rounds on a real cluster with etcd, a retention policy and catalog changes.

    python -m benchmarks.growth --members 60 --output-directory growth

Each round adds and retires classes, and every member uploads, downloads and reports. The result compares the
rounds before round 50 with the last ones. docs/operator/retention.md has the figures.
"""

import argparse
import asyncio
import base64
import json
import logging
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean, median

import psutil

from fedmerge import Client, create_mlp_spec
from fedmerge.client.cache import MIN_UNUSED_SECONDS
from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.concurrency import run_for_each
from fedmerge.metadata.commit_log import DATABASE_NAME
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.node.executor.worker import _RELEASE_DELAY_SECONDS
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import CleanupCursor
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.object_index import ObjectIndex, is_tombstone
from tests.archive.support import run_archive_command
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.cluster import FaultCluster
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_SAMPLE_COUNT = 5  # The median of this many rounds is one figure, because the databases grow in steps.
_STOCKED_FRACTION = 0.15
_CHANGED_FRACTION = 0.005 / 4  # Of the catalog, per round.
_KEPT_INPUT_COUNT = 4
_RAFT_SNAPSHOT_ENTRY_COUNT = 10_000
_EXEMPT_KINDS = {
    "versions": "manifests",
    "uploads": "receipts",
    "receipts": "receipts",
    "specs": "catalog",
    "spec-records": "catalog",
}


def parse_arguments(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--output-directory", type=Path, required=True, help="for the cluster and the members' state")
    add("--rounds", type=int, default=208)
    add("--first-round", type=int, default=50, help="the round that the last one is compared with")
    add("--members", type=int, default=16)
    add("--nodes", type=int, default=3)
    add("--classes", type=int, default=1600)
    add("--layers", type=int, default=1, help="hidden layers")
    add("--width", type=int, default=256)
    add("--archive", action="store_true", help="offload to an archive in the output directory")
    return parser.parse_args(arguments)


def measure_files(paths):
    return sum(path.stat().st_size for path in paths if path.is_file())


async def measure_metadata(cluster):
    """Return the bytes of the keys and values, by the kind of record."""
    sizes = Counter()
    async with cluster.nodes["node-1"].config.create_store() as store:
        for entry in (await store.list_prefix("")).entries:
            parts = entry.key.split("/")
            kind = "tombstones" if is_tombstone(entry) else parts[2 if parts[0] == "federation-data" else 0]
            names = ("metadata", f"metadata/{_EXEMPT_KINDS.get(kind, 'other')}")
            for name in names if kind in _EXEMPT_KINDS else (*names, f"metadata/other/{kind}"):
                sizes[name] += len(entry.key) + len(entry.value)
    return sizes


def measure_cluster(cluster, state_directory):
    """Return bytes: those of the chunks and the records in total, and the others per node or member."""
    sizes, node_count = asyncio.run(measure_metadata(cluster)), len(cluster.nodes)
    for node in cluster.nodes.values():
        etcd_directory = get_member_directory(node.config) / "member"
        sizes["chunks"] += measure_files(node.config.data_directory.glob("chunks/chunks/*"))
        node_sizes = {
            "etcd database": measure_files([etcd_directory / "snap/db"]),
            "etcd log": measure_files(etcd_directory.glob("wal/*")),
            "commit log": measure_files(node.config_path.parent.rglob(f"{DATABASE_NAME}*")),
        }
        sizes.update({key: size / node_count for key, size in node_sizes.items()})
    for path in state_directory.glob("*/*/*"):
        sizes[f"member/{path.name}"] += measure_files([path, *path.rglob("*")])
    return sizes


async def measure_idle_etcd_memory(cluster):
    """Return a voter's mean resident bytes between two rounds, without its mapped database.

    etcd keeps 5,000 to 15,000 log entries in memory, and the lease's renewals write that many in an hour.
    Transactions whose comparison fails replace the entries in the same way, and change no record.
    """
    key, config = base64.b64encode(LEASE_PATH.encode()).decode(), cluster.nodes["node-1"].config
    request = {
        "compare": [{"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}],
        "success": [{"request_put": {"key": key, "value": base64.b64encode(bytes(150)).decode()}}],
    }
    processes, samples = list(filter(None, map(cluster.find_etcd_process, cluster.nodes))), []
    async with config.create_etcd_gateway() as gateway:

        async def append_entry(index):
            assert not (await gateway.call("/v3/kv/txn", request)).get("succeeded")
            if index >= 3 * _RAFT_SNAPSHOT_ENTRY_COUNT and index % 100 == 0:
                samples.extend(info.rss - info.shared for info in (item.memory_info() for item in processes))

        await run_for_each(append_entry, range(4 * _RAFT_SNAPSHOT_ENTRY_COUNT), 8)
    return fmean(samples)


def measure_idle_memory(cluster):
    """Return the mean bytes between two rounds. A node collects a merge's garbage only once it is idle."""
    etcd_bytes = asyncio.run(measure_idle_etcd_memory(cluster))
    time.sleep(_RELEASE_DELAY_SECONDS)
    node_bytes = fmean(psutil.Process(node.pid).memory_info().rss for node in cluster.nodes.values())
    return {"node memory": node_bytes, "etcd memory": etcd_bytes}


async def is_policy_applied(cluster, name, has_archive):
    """Whether the coordinator has cleaned up after the last round, and the nodes have deleted the chunks."""
    async with cluster.nodes["node-1"].config.create_store() as store:
        repository, mirror = Repository(store, time.time), ObjectIndex(store)
        federation = await repository.read_federation(name)
        cursor = await repository.read_record(FederationKeys(name).cleanup_cursor) or CleanupCursor()
        retention = await read_retention(repository, name)
        await mirror.refresh()
        descriptors = await store.list_prefix(FederationKeys(name).get_descriptor_key("").path)
    directories = [node.config.data_directory / "chunks/chunks" for node in cluster.nodes.values()]
    stored_ids = {path.stem for directory in directories for path in directory.iterdir()}
    if has_archive:
        kept_count = _KEPT_INPUT_COUNT * len(federation.members)
        return len(descriptors.entries) == kept_count and stored_ids == mirror.entries.keys()
    return (
        cursor.compacted_version == federation.latest_version.number - retention.keep_inputs
        and retention.oldest_kept_version == retention.find_oldest_recent_version(federation)
        and not retention.has_undeleted_files
        and stored_ids == mirror.entries.keys()
    )


async def compact_history(cluster):
    """A day passes between two rounds, and etcd keeps the revisions of only a few hours of lease renewals."""
    config = cluster.nodes["node-1"].config
    async with config.create_etcd_gateway() as gateway:
        status = await gateway.call_member(config.etcd_url, "/v3/maintenance/status", {})
        await gateway.call_member(
            config.etcd_url, "/v3/kv/compaction", {"revision": status["header"]["revision"]}
        )


def age_cached_files(state_directory):
    """A day passes between two rounds. The cache keeps every model of the last day."""
    for path in (*state_directory.rglob("*.safetensors"), *state_directory.rglob("use-times/*")):
        os.utime(path, (modification_time := path.stat().st_mtime - MIN_UNUSED_SECONDS, modification_time))


def run_member_round(client, spec, active_names, number):
    generator = random.Random(f"{client.credentials.member}/{number}")
    names = generator.sample(active_names, round(_STOCKED_FRACTION * len(active_names)))
    update = create_named_update(spec, names, generator.getrandbits(32), base_version=number - 1 or None)
    version = client.wait_for_version(client.upload(update), DEFAULT_TIMEOUT_SECONDS)
    assert version.number == number and not version.manifest.missing_members
    client.download_model(version)
    client.report_evaluation(version, 0.5 + number / 1000, 0.5, sample_count=1000)


def run_year(arguments):
    """Return the sizes at ``--first-round`` and at the last round."""
    directory, samples, memory_samples = arguments.output_directory, {}, []
    active_names = list(create_class_names(arguments.classes))
    widths = (*[arguments.width] * (arguments.layers + 1), arguments.classes)
    change_count = max(round(_CHANGED_FRACTION * arguments.classes), 1)
    spec, stops = create_mlp_spec(widths, class_names=active_names), (arguments.first_round, arguments.rounds)
    with (
        FaultCluster(directory / "cluster", arguments.nodes, "etcd") as cluster,
        ThreadPoolExecutor(arguments.members) as pool,
    ):
        federation = start_federation(
            cluster, directory, arguments.members, spec=spec, max_rounds_per_week=arguments.rounds + 1
        )
        operator, state_directory = federation.operator, directory / "state/member-00"
        operator.change_retention(keep_inputs=_KEPT_INPUT_COUNT, keep_versions=12)
        if arguments.archive:
            run_archive_command(cluster, "configure", (directory / "archive").absolute().as_uri())
        clients = [
            Client(
                path,
                state_directory=directory / "state" / name,
                retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS,
            )
            for name, path in federation.config_paths.items()
        ]
        for number in range(1, arguments.rounds + 1):
            added_names = create_class_names(change_count, arguments.classes + (number - 1) * change_count)
            operator.add_classes(added_names)
            operator.retire_classes(active_names[:change_count])
            active_names = [*active_names[change_count:], *added_names]
            list(
                pool.map(
                    partial(run_member_round, spec=spec, active_names=active_names, number=number), clients
                )
            )
            age_cached_files(directory / "state")
            asyncio.run(compact_history(cluster))
            if any(0 <= stop - number < _SAMPLE_COUNT for stop in stops):
                wait_until(
                    lambda: asyncio.run(is_policy_applied(cluster, federation.name, arguments.archive)),
                    "the clean-up",
                )
                samples[number] = measure_cluster(cluster, state_directory)
                samples[number]["latest model"] = clients[0].download_model(number).stat().st_size
                print(f"Round {number}: {json.dumps(samples[number])}", flush=True)
            if number in stops:
                memory_samples.append(measure_idle_memory(cluster))
        for number in (1, arguments.rounds) if arguments.archive else (arguments.rounds,):
            assert operator.replay_on_cluster(number) == operator.get_version(number).model_digest
    keys = sorted({key for sample in samples.values() for key in sample})
    return {key: [sample[key] for sample in memory_samples] for key in memory_samples[0]} | {
        key: [median(samples[stop - index][key] for index in range(_SAMPLE_COUNT)) for stop in stops]
        for key in keys
    }


def main():
    logging.getLogger("fedmerge").setLevel(logging.ERROR)
    arguments = parse_arguments()
    sizes = run_year(arguments)
    print(f"| kB | Round {arguments.first_round} | Round {arguments.rounds} | Growth |\n|{' --- |' * 4}")
    for key, (first, last) in sizes.items():
        print(f"| {key} | {first / 1000:,.1f} | {last / 1000:,.1f} | {last / max(first, 1) - 1:+.0%} |")


if __name__ == "__main__":
    main()
