"""Destroys several machines at once, during the four phases of a round and during a download."""

import hashlib
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import urlsplit

import safetensors.numpy

from fedmerge import Client, create_mlp_spec
from tests.history.http_client import is_transient
from tests.history.trials import run_local_trial
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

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


def run_destruction_trial(campaign, injector, large_model, choose_names):
    """Destroy the nodes of ``choose_names()``. They return with empty disks after the publications."""
    cluster, outages = injector.cluster, []

    @contextmanager
    def destroy_nodes(injector):
        with large_model.hold_download() as release_download:
            names = choose_names()
            fault_time = time.monotonic()
            cluster.kill(*names)
            kill_time = time.monotonic()
            for name in names:
                cluster.delete_disk(name)
            release_download()
            yield
            publication_time = time.monotonic()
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
        cluster.start(*names)

    run_local_trial(campaign, injector, "destruction", destroy_nodes)
    return outages[0]


def choose_two_machines(injector):
    """Return the coordinator and another voter."""
    coordinator = injector.find_coordinator()
    voters = [
        node.name for node in injector.list_nodes().nodes if node.is_voting and node.name != coordinator
    ]
    return [coordinator, injector.generator.choice(voters)]
