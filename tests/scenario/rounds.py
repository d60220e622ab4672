"""Runs the planned rounds, and reacts to the cluster as the members and the operator would."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from functools import partial

from fedmerge.errors import ConflictError
from fedmerge.formats.credentials import Credentials
from tests.history.audit import read_version
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR
from tests.scenario.plan import Behaviour
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_STATUS_INTERVAL_SECONDS = 0.5


class RoundRunner:
    """Runs until a merge is published, which takes several of the cluster's rounds if one is cancelled."""

    def __init__(self, federation, round_index):
        self._federation, self._index = federation, round_index
        self._operator, self._environment = federation.operator, federation.environment
        self._plan, self._round_plan = federation.plan, federation.plan.draw_round(round_index)
        self._generator = self._plan.create_generator("runner", round_index)
        self._faults = ExitStack()

    def run_round(self):
        for fault in self._plan.draw_round(self._index + 1).faults.values():
            self._environment.prepare_fault(fault)
        merge_count = self._count_merges()
        with self._faults:
            self._enter_phase("opening")
            self._train_members()
            self._enter_phase("training")
            self._run_calls(member.finish_round for member in self._list_due_members()[::2])
            self._enter_phase("uploading")
            self._run_calls(member.finish_round for member in self._list_due_members())
            self._advance_round(merge_count)
            self._enter_phase("closing")
            wait_until(partial(self._advance_round, merge_count), f"merge {merge_count + 1} to be published")
            self._deploy_model()
        if self._round_plan.loses_metadata:
            with self._environment.inject_fault("lost_metadata"):
                self._federation.history.record_fact(OPERATOR, "restore_metadata")
        if self._round_plan.loses_all_disks:
            self._restore_from_archive()
        self._read_new_versions()
        self._probe_members()

    def _enter_phase(self, phase):
        if fault := self._round_plan.faults.get(phase):
            self._federation.history.record_fact(OPERATOR, "inject_fault", fault, phase=phase)
            self._faults.enter_context(self._environment.inject_fault(fault))
        for action in self._round_plan.actions[phase]:
            generator = self._plan.create_generator("target", action, self._index)
            getattr(self._federation, action)(generator, self._operator.get_status())

    def _count_merges(self):
        return sum(item.input_count > 0 for item in self._operator.list_versions())

    def _skip_weekly_limit(self):
        """Return the status, or None after skipping the time for which the weekly limit holds the round."""
        status = self._operator.get_status()
        self._federation.history.record_fact(OPERATOR, "read_clock", self._environment.get_time())
        if status.not_before is not None:
            self._environment.advance_clock(status.not_before)
        return None if status.state == "scheduled" else status

    def _list_missing_members(self, status):
        members = self._federation.members
        return [members[name] for name in status.missing_members if name in members]

    def _list_due_members(self):
        members = [
            item for item in self._federation.members.values() if item.upload_round_index == self._index
        ]
        return self._generator.sample(members, len(members))

    def _train_members(self):
        calls = []
        for member in self._list_missing_members(wait_until(self._skip_weekly_limit, "the round to open")):
            behaviour = self._plan.draw_behaviour(member.profile.index, self._index)
            if member.upload_round_index is None and not behaviour.is_absent:
                calls.append(
                    partial(member.train_model, self._index, behaviour, self._federation.class_count)
                )
        self._run_calls(calls)

    def _advance_round(self, merge_count):
        """Return True once the merge is published. Otherwise, supply what the round waits for."""
        status = self._skip_weekly_limit()
        if self._count_merges() > merge_count:
            return True
        if status and status.state == "open" and status.missing_members:
            with suppress(ConflictError):  # The round has been sealed since.
                self._environment.pass_deadline(self._operator, status)
        elif status and status.state == "delayed":
            members = self._list_missing_members(status)
            self._generator.shuffle(members)
            # One member more than the quorum needs races the seal.
            count = status.quorum - len(status.accepted_members) + self._generator.randint(0, 1)
            self._run_calls(partial(self._complete_quorum, member) for member in members[:count])
        return False

    def _complete_quorum(self, member):
        if member.upload_round_index is None:
            member.train_model(self._index, Behaviour(), self._federation.class_count)
        if member.upload_round_index is not None:
            member.finish_round()

    def _deploy_model(self):
        members = [
            member for member in self._federation.members.values() if member.upload_round_index is None
        ]
        personalize = self._generator.random() < 0.1 and self._plan.has_catalog
        self._run_calls(
            partial(member.deploy_model, self._federation.class_count, personalize)
            for member in self._generator.sample(members, min(len(members), 1))
        )

    def _restore_from_archive(self):
        # After a restore, start_round sends an accepted upload again and waits for its version, whereas
        # this runner closes a round only when every start_round has returned.
        if (status := self._operator.get_status()).accepted_members:
            self._federation.cancel_round(None, status)
        self._environment.restore_from_archive()
        self._operator.confirm_members()
        self._federation.history.record_fact(OPERATOR, "restore_from_archive")

    def _read_new_versions(self):
        """Download each version's files before the retention policy removes them."""
        history = self._federation.history
        known_numbers = {event.arguments["version"] for event in history.list_answers("download_model")}
        for version in self._operator.list_versions():
            if version.version not in known_numbers:
                read_version(HttpClient(history, OPERATOR, self._operator.credentials), version.version)

    def _probe_members(self):
        """Send what the SDK would hide: missed-round headers, and requests that must be refused."""
        federation, status = self._federation, self._operator.get_status()

        def create_client(member):
            return HttpClient(federation.history, member.name, Credentials.load(member.config_path))

        prober = self._generator.choice(list(federation.members.values()))
        for name in federation.members.keys() & {prober.name, *status.previously_missing_members}:
            create_client(federation.members[name]).repeat_request("get_status")
        for member in federation.removed_members[-1:]:
            create_client(member).repeat_request("get_status", probe="revoked_token")
        for credentials in federation.rotated_credentials[-1:]:
            client = HttpClient(federation.history, credentials.member, credentials)
            client.repeat_request("get_status", probe="revoked_token")
        operator_client = HttpClient(federation.history, OPERATOR, self._operator.credentials)
        answer = operator_client.repeat_request("list_inputs", version=status.latest_version)
        if not answer.error:
            target = self._generator.choice(
                [i for i in answer.result["inputs"] if i["member"] != prober.name]
            )
            create_client(prober).repeat_request(
                self._generator.choice(("get_upload", "download_update", "list_inputs")),
                probe="privacy",
                upload_id=target["upload_id"],
                version=status.latest_version,
            )

    def _run_calls(self, calls):
        """Run members' calls at once. They can wait for a round that the weekly limit holds."""
        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        pool = ThreadPoolExecutor(len(self._federation.members))
        futures = [pool.submit(call) for call in calls]
        pool.shutdown(wait=False)
        while wait(futures, _STATUS_INTERVAL_SECONDS).not_done:
            assert time.monotonic() < deadline, f"A member's call exceeded {DEFAULT_TIMEOUT_SECONDS} s"
            self._skip_weekly_limit()
        for future in futures:
            future.result()
