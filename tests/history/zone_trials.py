"""Trials in which several machines are destroyed at once, or are absent for many rounds."""

import hashlib
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import urlsplit

import safetensors.numpy

from fedmerge import Client, create_mlp_spec
from tests.history.checker import list_receipts
from tests.history.http_client import is_transient
from tests.history.trials import run_local_trial
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_LARGE_SPEC = create_mlp_spec((1024,) * 11)  # Three chunks, each larger than the sockets' buffers.


class Outage(NamedTuple):
    """Seconds from the fault to the first answer to a later request, and to a surviving node's last failure.

    ``publication_seconds`` ends when the held rounds of all phases are published.
    """

    read_seconds: float
    upload_seconds: float
    last_failure_seconds: float
    publication_seconds: float


class LargeModel:
    """The initial model of a federation of its own, because the load's models arrive in one packet."""

    def __init__(self, cluster, directory):
        path = directory / "large.safetensors"
        safetensors.numpy.save_file(dict(create_random_update(_LARGE_SPEC).tensors), path)
        federation = start_federation(cluster, directory, spec=_LARGE_SPEC, initial_model=path)
        self._config_path = federation.config_paths["member-00"]
        self._digest = federation.operator.get_version(0).manifest.model_digest

    @contextmanager
    def hold_download(self):
        """Stop a download after its first bytes. On exit, continue it and check its digest."""
        has_started, is_released = threading.Event(), threading.Event()

        def hold_transfer(byte_count, total_byte_count):
            if byte_count:
                has_started.set()
                is_released.wait()

        with (
            tempfile.TemporaryDirectory() as directory,
            ThreadPoolExecutor(1) as pool,
            Client(
                self._config_path, state_directory=directory, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS
            ) as client,
        ):
            download = pool.submit(client.download_model, 0, on_progress=hold_transfer)
            try:
                assert has_started.wait(DEFAULT_TIMEOUT_SECONDS)
                yield is_released.set
            finally:
                is_released.set()
            assert hashlib.sha256(download.result().read_bytes()).hexdigest() == self._digest


def run_destruction_trial(campaign, injector, large_model, changes, choose_names, checks_placement=False):
    """Destroy the nodes of ``choose_names()``. They return with empty disks after the publications.

    The fault occurs in the four phases of a round, during a download, and just after ``changes``.
    """
    cluster, outages = injector.cluster, []

    @contextmanager
    def destroy_nodes(injector):
        with large_model.hold_download() as release_download:
            names = choose_names()
            if checks_placement:
                check_placement(cluster, injector.loads)
            changes.apply_changes()
            fault_time = time.monotonic()
            cluster.kill(*names)
            kill_time = time.monotonic()
            for name in names:
                cluster.delete_disk(name)
            release_download()
            yield
            publication_time = time.monotonic()
        changes.check_answers(cluster.nodes.keys() - names)
        addresses = {urlsplit(cluster.nodes[name].config.url).netloc for name in names}
        events = [event for load in injector.loads for event in load.history.events]
        failures = [e for e in events if is_transient(e) and e.operation == "get_status"]

        def find_first_answer(operation):
            return min(
                e.end for e in events if e.operation == operation and e.start > kill_time and not e.error
            )

        times = (
            find_first_answer("get_status"),
            find_first_answer("sdk_upload"),
            max([fault_time, *(e.end for e in failures if e.arguments["node"] not in addresses)]),
            publication_time,
        )
        outages.append(Outage(*(round(value - fault_time, 1) for value in times)))
        injector.destroyed_names.update(names)
        cluster.start(*names)

    run_local_trial(campaign, injector, "destruction", destroy_nodes)
    changes.check_deletions()
    return outages[0]


def run_absence_trial(injector, changes, zone, count_rounds, round_count):
    """Let ``zone`` miss ``changes``, and return once ``count_rounds()`` has grown by ``round_count``.

    Its first node is paused, and so keeps its caches. The others are killed, and keep their disks.
    Return the seconds until all of them answer, and until the voters and the replicas are complete.
    """
    cluster, (paused_name, *killed_names) = injector.cluster, injector.cluster.list_zone_nodes(zone)
    changes.prime_caches(paused_name)
    cluster.pause(paused_name)
    cluster.kill(*killed_names)
    changes.apply_changes()
    first_count = count_rounds()
    for count in range(first_count + 1, first_count + round_count + 1):
        wait_until(lambda count=count: count_rounds() >= count, "another round without the zone")
    return_time = time.monotonic()
    cluster.start(*killed_names)
    cluster.resume(paused_name)
    changes.check_answers([paused_name, *killed_names])
    answer_time = time.monotonic()
    injector.wait_for_recovery()
    recovery_time = time.monotonic()
    changes.check_deletions()
    return round(answer_time - return_time, 1), round(recovery_time - return_time, 1)


def check_placement(cluster, loads):
    """Assert from the disks that each upload with a receipt survives any zone, and any two machines."""
    upload_ids = {receipt["upload_id"] for load in loads for _, receipt in list_receipts(load.history)}
    holders = defaultdict(set)
    for name in cluster.nodes:
        for path in cluster.list_chunk_paths(name):
            holders[path.stem, path.suffix].add(name)
    assert upload_ids and upload_ids <= {object_id for object_id, _ in holders}
    for (object_id, _), names in holders.items():
        zones = {cluster.nodes[name].config.zone for name in names}
        assert object_id not in upload_ids or (len(names) >= 3 and len(zones) >= 2), (object_id, names)


def choose_two_machines(injector):
    """Return the coordinator and another voter."""
    coordinator = injector.find_coordinator()
    voters = [
        node.name for node in injector.list_nodes().nodes if node.is_voting and node.name != coordinator
    ]
    return [coordinator, injector.generator.choice(voters)]
