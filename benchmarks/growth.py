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
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import fmean, median

import aiohttp
import psutil

from fedmerge import Client, create_mlp_spec
from fedmerge.client.cache import MIN_UNUSED_SECONDS
from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.concurrency import run_for_each
from fedmerge.metadata.commit_log import DATABASE_NAME
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.store import Delete
from fedmerge.node.executor.worker import _RELEASE_DELAY_SECONDS
from fedmerge.node.history import PAGE_VERSION_COUNT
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
    "catalog-base": "catalog",
    "added-names": "catalog",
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


def get_kind(entry):
    parts = entry.key.split("/")
    return "tombstones" if is_tombstone(entry) else parts[2 if parts[0] == "federation-data" else 0]


async def measure_metadata(cluster):
    """Return the bytes of the keys and values, by the kind of record."""
    sizes = Counter()
    async with cluster.nodes["node-1"].config.create_store() as store:
        for entry in (await store.list_prefix("")).entries:
            kind = get_kind(entry)
            sizes["exempt keys" if kind in _EXEMPT_KINDS else "other keys"] += 1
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
    """Return a voter's mean resident bytes, without its mapped database, and its live heap.

    etcd keeps 5,000 to 15,000 log entries in memory, and the lease's renewals write that many in an hour.
    Transactions whose comparison fails replace the entries in the same way, and change no record.
    """
    key, config = base64.b64encode(LEASE_PATH.encode()).decode(), cluster.nodes["node-1"].config
    request = {
        "compare": [{"key": key, "target": "VERSION", "result": "EQUAL", "version": 0}],
        "success": [{"request_put": {"key": key, "value": base64.b64encode(bytes(150)).decode()}}],
    }
    processes, samples = list(filter(None, map(cluster.find_etcd_process, cluster.nodes))), []
    heap_samples = []
    async with config.create_etcd_gateway() as gateway:

        async def append_entry(index):
            assert not (await gateway.call("/v3/kv/txn", request)).get("succeeded")
            if index >= 3 * _RAFT_SNAPSHOT_ENTRY_COUNT and index % 100 == 0:
                samples.extend(info.rss - info.shared for info in (item.memory_info() for item in processes))
                if index % 1000 == 0:
                    heap_samples.extend(
                        [await read_live_heap_bytes(n.config) for n in cluster.nodes.values()]
                    )

        await run_for_each(append_entry, range(4 * _RAFT_SNAPSHOT_ENTRY_COUNT), 8)
    return {"memory": fmean(samples), "live heap": fmean(heap_samples)}


def measure_idle_memory(cluster):
    """Return the mean bytes between two rounds. A node collects a merge's garbage only once it is idle."""
    etcd_sizes = asyncio.run(measure_idle_etcd_memory(cluster))
    time.sleep(_RELEASE_DELAY_SECONDS)
    node_bytes = fmean(psutil.Process(node.pid).memory_info().rss for node in cluster.nodes.values())
    return {"node memory": node_bytes} | {f"etcd {key}": size for key, size in etcd_sizes.items()}


async def list_exempt_entries(cluster):
    async with cluster.nodes["node-1"].config.create_store() as store:
        entries = [
            entry for entry in (await store.list_prefix("")).entries if get_kind(entry) in _EXEMPT_KINDS
        ]
    return sorted(entries, key=lambda entry: entry.revision)


async def delete_oldest_exempt_entries(cluster, kept_entries):
    """Leave as many manifests, receipts and catalogs as ``kept_entries`` has. This ruins the federation."""
    surplus_counts = Counter(map(get_kind, entries := await list_exempt_entries(cluster)))
    surplus_counts.subtract(map(get_kind, kept_entries))
    async with cluster.nodes["node-1"].config.create_store() as store:
        for entry in entries:
            if surplus_counts[get_kind(entry)] > 0:
                surplus_counts[get_kind(entry)] -= 1
                await store.commit([], [Delete(entry.key)])


async def measure_defragmented_etcd(cluster):
    """Return a voter's mean bytes without free pages, and its memory after that."""
    await compact_history(cluster)
    sizes = []
    for config in (node.config for node in cluster.nodes.values()):
        async with config.create_etcd_gateway() as gateway:
            await gateway.call_member(
                config.etcd_url, "/v3/maintenance/defragment", {}, DEFAULT_TIMEOUT_SECONDS
            )
        sizes.append(measure_files([get_member_directory(config) / "member/snap/db"]))
    return {"database": fmean(sizes)} | await measure_idle_etcd_memory(cluster)


async def read_live_heap_bytes(config):
    """Go starts its next collection at twice the heap that was live after the last one."""
    async with (
        aiohttp.ClientSession() as session,
        session.get(f"{config.etcd_url}/metrics", ssl=config.tls.create_client_context()) as response,
    ):
        return (
            float(re.search(r"^go_memstats_next_gc_bytes (\S+)", await response.text(), re.MULTILINE)[1]) / 2
        )


async def is_policy_applied(cluster, name, has_archive):
    """Whether the coordinator has cleaned up after the last round, and the nodes have deleted the chunks."""
    async with cluster.nodes["node-1"].config.create_store() as store:
        repository, object_index = Repository(store, time.time), ObjectIndex(store)
        federation = await repository.read_federation(name)
        cursor = await repository.read_record(FederationKeys(name).cleanup_cursor) or CleanupCursor()
        retention = await read_retention(repository, name)
        await object_index.refresh()
        pages = await repository.history.list_pages(name)
        descriptors = await store.list_prefix(FederationKeys(name).get_descriptor_key("").path)
    directories = [node.config.data_directory / "chunks/chunks" for node in cluster.nodes.values()]
    stored_ids = {path.stem for directory in directories for path in directory.iterdir()}
    unpaged_count = retention.find_oldest_recent_version(federation) - (
        pages[-1].stop_version if pages else 1
    )
    if unpaged_count >= PAGE_VERSION_COUNT:
        return False
    if has_archive:
        kept_count = _KEPT_INPUT_COUNT * len(federation.members)
        return len(descriptors.entries) == kept_count and stored_ids == object_index.entries.keys()
    return (
        cursor.compacted_version == federation.latest_version.number - retention.keep_inputs
        and retention.oldest_kept_version == retention.find_oldest_recent_version(federation)
        and not retention.has_undeleted_files
        and stored_ids == object_index.entries.keys()
    )


async def compact_history(cluster):
    """A day passes between two rounds, and etcd keeps the revisions of only a few hours of lease renewals."""
    config = cluster.nodes["node-1"].config
    async with config.create_etcd_gateway() as gateway:
        status = await gateway.call_member(config.etcd_url, "/v3/maintenance/status", {})
        await gateway.call_member(
            config.etcd_url, "/v3/kv/compaction", {"revision": status["header"]["revision"], "physical": True}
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
    directory, samples, memory_samples, adjusted_samples = arguments.output_directory, {}, [], []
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
                print(f"Memory: {json.dumps(memory_samples[-1])}", flush=True)
            if number == arguments.first_round:
                exempt_entries = asyncio.run(list_exempt_entries(cluster))
                adjusted_samples.append(asyncio.run(measure_defragmented_etcd(cluster)))
        for number in (1, arguments.rounds) if arguments.archive else (arguments.rounds,):
            assert operator.replay_on_cluster(number) == operator.get_version(number).model_digest
        assert len(operator.list_evaluations()) == arguments.rounds
        assert (
            sum(entry.action == "classes_added" for entry in operator.list_audit_entries())
            == arguments.rounds
        )
        asyncio.run(delete_oldest_exempt_entries(cluster, exempt_entries))
        adjusted_samples.append(asyncio.run(measure_defragmented_etcd(cluster)))
    for memory_sample, adjusted in zip(memory_samples, adjusted_samples, strict=True):
        memory_sample.update({f"etcd {key}, same exempt records": size for key, size in adjusted.items()})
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
