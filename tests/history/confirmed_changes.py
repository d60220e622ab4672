"""One change of each kind that promise 9 names, and the check that no node's answer undoes one."""

import time

from fedmerge import create_mlp_spec
from fedmerge.formats.credentials import Credentials
from tests.end_to_end.test_deletion import list_stored_ids
from tests.history.http_client import HttpClient, is_transient
from tests.history.member import run_concurrently
from tests.history.record import OPERATOR, History
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

LARGE_CLASS_COUNT = 70_000  # The spec is then stored as an object.
_PROBE_INTERVAL_SECONDS = 0.2


class ConfirmedChanges:
    """The constructor publishes a version of two federations, which ``apply_changes`` then changes."""

    def __init__(self, cluster, directory, class_count):
        self._cluster, self._directory = cluster, directory
        spec = create_mlp_spec((2, class_count), class_names=create_class_names(class_count))
        self._kept = start_federation(cluster, directory, 3, spec=spec, quorum=2)
        self._version = self._kept.run_round([self._create_update(seed) for seed in range(3)])
        self._erased_id = self._kept.clients["member-02"].upload(self._create_update(2)).upload_id
        self._deleted = start_federation(cluster, directory)
        updates = [self._deleted.create_update(seed) for seed in range(2)]
        self._deleted.run_round(updates)
        self._deleted_id = self._deleted.clients["member-00"].upload(updates[0]).upload_id
        self._credentials = {name: Credentials.load(path) for name, path in self._kept.config_paths.items()}

    def prime_caches(self, name):
        """Let the node ``name`` see the tokens and the catalog that ``apply_changes`` will replace."""
        for member, credentials in self._credentials.items():
            client = HttpClient(History({"name": self._kept.name}), member, credentials)
            client.endpoints = [self._cluster.nodes[name].config.url]
            assert client.repeat_request("get_catalog").status == 200

    def apply_changes(self):
        operator, client = self._kept.operator, self._kept.clients["member-00"]
        operator.remove_member("member-02")
        *_, self._catalog, self._receipt, erasure, deletion = run_concurrently(
            lambda: client.report_evaluation(self._version, 0.75),
            lambda: operator.rotate_token("member-01", self._directory / f"{self._kept.name}-rotated"),
            lambda: operator.add_classes(["new"]),
            lambda: client.upload(self._create_update(3, self._version.number)),
            lambda: operator.erase_member("member-02", confirm="member-02", wait_seconds=0),
            lambda: self._deleted.operator.delete_federation(confirm=self._deleted.name, wait_seconds=0),
        )
        self._deletion_ids = {erasure.deletion.id, deletion.id}

    def check_answers(self, names):
        """Probe each of the nodes ``names`` until it has answered every request, and check each answer."""
        run_concurrently(*(lambda name=name: self._probe_node(name) for name in names))

    def check_deletions(self):
        """Once all nodes run, the deletions complete, and their chunks are on no disk."""

        def list_complete_ids():
            return {item.id for item in self._kept.operator.list_deletions() if item.state == "complete"}

        wait_until(lambda: self._deletion_ids <= list_complete_ids(), "the deletions to complete")
        assert list_stored_ids(self._cluster).isdisjoint({self._erased_id, self._deleted_id})

    def _create_update(self, seed, base_version=None):
        return create_named_update(self._kept.spec, create_class_names(10), seed, base_version=base_version)

    def _probe_node(self, name):
        config, history = self._cluster.nodes[name].config, History({"name": self._kept.name})
        member, rotated, removed = (HttpClient(history, *item) for item in self._credentials.items())
        operator = HttpClient(history, OPERATOR, self._kept.operator.credentials)
        receipt, digest = self._receipt.model_dump(mode="json"), self._catalog.spec_digest
        probes = [
            (rotated, "get_status", {}, lambda e: e.error == "invalid_token"),
            (removed, "get_status", {}, lambda e: e.error == "invalid_token"),
            (operator, "get_status", {"federation": self._deleted.name}, lambda e: e.status == 404),
            (operator, "download_update", {"upload_id": self._erased_id}, lambda e: e.status in (404, 409)),
            (member, "get_catalog", {}, lambda e: e.result["spec_digest"] == digest),
            (
                member,
                "get_upload",
                {"upload_id": receipt["upload_id"]},
                lambda e: e.result["receipt"] == receipt,
            ),
            (member, "download_model", {"version": 1}, lambda e: e.result == self._version.model_digest),
            (operator, "list_evaluations", {}, lambda e: e.result["evaluations"][0]["report_count"] == 1),
        ]
        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        while probes:
            assert time.monotonic() < deadline, f"{name} does not answer {[probe[1] for probe in probes]}"
            for probe in tuple(probes):
                client, route_name, arguments, is_expected = probe
                event = client.send_request(route_name, endpoint=config.url, **arguments)
                if not is_transient(event):
                    assert is_expected(event), event
                    probes.remove(probe)
            time.sleep(_PROBE_INTERVAL_SECONDS)
