"""The load on one federation: its members, greedy pollers, and privacy probes."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import asdict
from functools import partial

from fedmerge.client import OperatorClient
from tests.history.checker import list_receipts
from tests.history.holds import HOLD_ROUND
from tests.history.member import Member
from tests.history.record import History
from tests.history.workload import REALIGNMENT_COUNT
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

_POLL_INTERVAL_SECONDS = 0.1
_PROBE_INTERVAL_SECONDS = 0.5
_OPERATOR_ROUTES = ("list_inputs", "get_replay", "get_overview", "list_audit_entries", "list_nodes")
_UPLOAD_ROUTES = ("get_upload", "download_update", "commit_upload", "put_chunk")


class FederationLoad:
    """``hold`` stops round ``HOLD_ROUND`` in one phase until it is released."""

    def __init__(self, settings, operator_config_path, directory, hold=None):
        self.settings = settings
        self.hold = hold
        self.directory = directory / settings.name
        self.history = History(asdict(settings))
        self.updates = {}  # The arguments of ``settings.create_update``, by digest.
        self.round_number = 0
        self.operator = OperatorClient(
            operator_config_path,
            state_directory=self.directory / "operator",
            retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS,
        )
        self._stop_requested = threading.Event()

    @property
    def is_stopped(self):
        return self._stop_requested.is_set()

    def stop(self):
        self._stop_requested.set()

    def run_rounds(self):
        """Run until the weekly limit is reached. A round that exceeds the timeout ends the load."""
        settings = self.settings
        config_paths = self.operator.create_federation(
            settings.name,
            settings.spec,
            settings.members,
            settings.quorum,
            settings.deadline_seconds,
            self.directory,
            importance=settings.importance,
            max_rounds_per_week=settings.round_count,
            realignment_count=REALIGNMENT_COUNT,
            allow_small_quorum=True,
        )
        members = [Member(self, name, path) for name, path in config_paths.items()]
        with ThreadPoolExecutor(len(members) + 3) as pool:
            observers = [pool.submit(self._poll_greedily, member) for member in members[-2:]]
            observers.append(pool.submit(self._probe_privacy, members[0]))
            futures = [pool.submit(member.run_rounds) for member in members]
            last_round = 0
            while wait(futures, DEFAULT_TIMEOUT_SECONDS, "FIRST_EXCEPTION").not_done:
                if self.round_number == last_round or any(f.done() and f.exception() for f in futures):
                    break
                last_round = self.round_number
            self.stop()
        self.operator.close()
        for future in futures + observers:
            future.result()

    def should_hold_upload(self, member, round_number):
        """The members that are not held stay below the quorum."""
        is_held = self.hold is not None and (self.hold.phase, round_number) == ("burst", HOLD_ROUND)
        return is_held and member in self.settings.members[self.settings.quorum - 1 :]

    def hold_upload(self):
        self.hold.enter()
        self.wait_for_release(HOLD_ROUND)

    def wait_for_release(self, round_number):
        """Return whether ``round_number`` is the held round, once it is released."""
        is_held = self.hold is not None and round_number == HOLD_ROUND
        while is_held and not (self.hold.is_released() or self.is_stopped):
            time.sleep(_POLL_INTERVAL_SECONDS / 2)
        return is_held

    def _poll_greedily(self, member):
        """Poll the nodes in turn on persistent connections. A node that hangs delays only its own thread."""

        def poll_node(endpoint):
            with closing(member.http.connect(endpoint)) as connection:
                while not self._stop_requested.wait(random.uniform(0, 2) * interval_seconds):
                    send_request = partial(member.http.send_on_connection, connection)
                    event = send_request(random.choice(("get_status", "get_latest_version")))
                    if event.operation == "get_status" and not event.error:
                        self.round_number = max(self.round_number, event.result["round"])
                        if (version := event.result["latest_version"]) and random.random() < 0.2:
                            send_request("download_model", version=version)

        interval_seconds = _POLL_INTERVAL_SECONDS * len(member.http.endpoints)
        with ThreadPoolExecutor(len(member.http.endpoints)) as pool:
            list(pool.map(poll_node, member.http.endpoints))

    def _probe_privacy(self, member):
        """Ask for other members' uploads and the operator's documents, with the member's own token."""
        generator = random.Random(self.settings.seed)
        while not self._stop_requested.wait(_PROBE_INTERVAL_SECONDS):
            upload_ids = [r["upload_id"] for e, r in list_receipts(self.history) if e.actor != member.name]
            if upload_ids:
                route_name = generator.choice(_UPLOAD_ROUTES * 2 + _OPERATOR_ROUTES)
                arguments = {"upload_id": generator.choice(upload_ids), "index": 0, "version": 1}
                member.http.send_request(route_name, probe="privacy", **arguments)
