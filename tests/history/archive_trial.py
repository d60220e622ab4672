"""``python -m tests.history.archive_trial``: blocks the archive, destroys every disk, and restores.

docs/reference/guarantees.md describes the trial.
"""

import argparse
import json
import logging
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from fedmerge.client import OperatorClient
from fedmerge.client.archive import ArchiveClient
from fedmerge.formats.credentials import Credentials
from tests.archive.support import (
    destroy_all_disks,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.history.audit import read_final_uploads, read_version
from tests.history.checker import check_history, list_manifests
from tests.history.faults import Injector
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR, History
from tests.history.restore_checker import INCIDENT_CHECKS, LOAD_CHECKS
from tests.history.trials import Campaign, run_loads
from tests.history.zoned_cluster import ZonedCluster
from tests.support.federations import start_federation
from tests.support.restores import is_listening
from tests.support.s3 import isolate_aws_environment, run_s3_server
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_PROBE_INTERVAL_SECONDS = 0.1
_REVOKED_MEMBER = "member-03"


@contextmanager
def repeat_in_background(*functions):
    stop_requested = threading.Event()

    def repeat_function(function):
        while not stop_requested.wait(_PROBE_INTERVAL_SECONDS):
            function()

    with ThreadPoolExecutor(len(functions)) as pool:
        futures = [pool.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            stop_requested.set()
    for future in futures:
        future.result()


class Incident:
    """A federation that revokes a token and publishes a version while the archive is blocked."""

    def __init__(self, cluster, directory):
        self._federation = start_federation(cluster, directory, 4, quorum=3, max_rounds_per_week=10)
        self.history = History({"name": self._federation.name})
        self._kept = self._federation.run_round()
        self._updates = [self._federation.create_update(seed, self._kept) for seed in range(3)]
        self._http_clients = {
            member: HttpClient(self.history, member, Credentials.load(path))
            for member, path in self._federation.config_paths.items()
        }

    def probe_continuously(self):
        return repeat_in_background(
            *(partial(http.send_request, "get_latest_version") for http in self._http_clients.values())
        )

    def revoke_member(self):
        remove_member = partial(self._federation.operator.remove_member, _REVOKED_MEMBER)
        self.history.trace_call(OPERATOR, "remove_member", remove_member, member=_REVOKED_MEMBER)

    def confirm_members(self):
        self._federation.operator.confirm_members()

    def send_updates(self):
        """Send the same three updates, and wait for their version."""
        clients = list(self._federation.clients.items())[: len(self._updates)]
        receipts = [
            self.history.trace_call(
                member, "sdk_upload", partial(client.upload, update), digest=update.digest
            )
            for (member, client), update in zip(clients, self._updates, strict=True)
        ]
        for (member, client), receipt in zip(clients, receipts, strict=True):
            wait = partial(client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
            self.history.trace_call(member, "wait_for_version", wait, digest=receipt.digest)

    def wait_for_probes(self):
        """Return once each member has had a definite answer to a request that began after this call."""
        for http in self._http_clients.values():
            http.repeat_request("get_latest_version")


def run_load(campaign, injector, federation_count):
    """Run federations that offload all but their last inputs, and kill the coordinator once."""
    loads = [campaign.create_load("archived") for _ in range(federation_count)]
    with run_loads(loads):
        for load in loads:
            wait_until(lambda load=load: load.round_number, "the first round")
            with OperatorClient(injector.cluster.operator_config_path, load.settings.name) as operator:
                operator.change_retention(keep_inputs=1)
        wait_until(lambda: loads[0].round_number > 1, "the first publication")
        injector.cluster.restart(injector.find_coordinator())


def audit_after_restore(cluster, history):
    """Read every version and upload that ``history`` has seen again, and replay each version."""
    numbers = list_manifests(history)
    history.record_fact(OPERATOR, "restore")
    with OperatorClient(
        cluster.operator_config_path, history.settings["name"], retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS
    ) as operator:
        http = HttpClient(history, OPERATOR, operator.credentials)
        read_final_uploads(http, history)
        for number in numbers:
            read_version(http, number)
            replay = partial(operator.replay_on_cluster, number)
            history.record_call(OPERATOR, "replay_on_cluster", replay, version=number)


def run_archive_trial(cluster, s3_server, url, directory, seed, federation_count):
    """Return the violations and the measurements. The ``AWS_*`` variables must select ``s3_server``."""
    campaign = Campaign(cluster.operator_config_path, directory, seed)
    injector, lags = Injector(cluster, random.Random(seed)), []
    archive = ArchiveClient(injector.operator)
    key_path = run_archive_command(cluster, "configure", url)["key_file"]
    incident = Incident(cluster, directory)
    with repeat_in_background(lambda: lags.append(archive.get_status().lag_seconds)):
        run_load(campaign, injector, federation_count)
        offloaded_count = wait_until(lambda: archive.get_status().offloaded_object_count, "the offloading")
        wait_until_archived(cluster)
    violations = campaign.check_histories()

    with incident.probe_continuously():
        with s3_server.pause_process():
            wait_for_archive_error(cluster)  # No write that the server has buffered can hold the revocation.
            incident.revoke_member()
            incident.send_updates()
            destroy_all_disks(cluster)
        start_time = time.monotonic()
        cluster.start(*cluster.nodes)
        for node in cluster.nodes.values():
            wait_until(partial(is_listening, node), "the peer port")
        cluster.run_command(
            cluster.nodes["node-1"], "cluster", "restore", "--from-archive", url, "--key-file", key_path
        )
        incident.history.record_fact(OPERATOR, "restore")
        incident.wait_for_probes()
        service_seconds = time.monotonic() - start_time
        injector.wait_for_recovery()
        replication_seconds = time.monotonic() - start_time
        incident.revoke_member()
        incident.confirm_members()
        incident.send_updates()
        incident.wait_for_probes()

    incident.history.save(directory / "incident.restored.gz")
    violations += check_history(incident.history, INCIDENT_CHECKS)
    for load in campaign.loads:
        audit_after_restore(cluster, load.history)
        load.history.save(directory / f"{load.settings.name}.restored.gz")
        violations += check_history(load.history, LOAD_CHECKS)
    return violations, {
        "versions": sum(len(list_manifests(load.history)) for load in campaign.loads),
        "offloaded_objects": offloaded_count,
        "probes": len(incident.history.events),
        "median_lag_seconds": sorted(lags)[len(lags) // 2],
        "max_lag_seconds": max(lags),
        "service_seconds": round(service_seconds, 1),
        "replication_seconds": round(replication_seconds, 1),
    }


def main():
    logging.getLogger("fedmerge").setLevel(logging.ERROR)  # The SDK warns of every missed round.
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--federations", type=int, default=4)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    with (
        isolate_aws_environment(),
        ZonedCluster(directory / "cluster", arguments.nodes, "abc", round_trip_ms=30) as cluster,
        run_s3_server(directory / "s3", "10.77.0.254") as server,  # The bridge between the zones.
    ):
        os.environ.update(server.environment)
        url = f"s3://{server.create_bucket()}"
        violations, figures = run_archive_trial(
            cluster, server, url, directory, arguments.seed, arguments.federations
        )
    for violation in violations:
        print("VIOLATION", *violation)
    print(json.dumps(figures | {"violations": len(violations)}))
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
