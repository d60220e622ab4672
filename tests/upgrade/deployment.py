"""Nodes, members and commands that each run either an earlier release or this one."""

import json
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from fedmerge.client import OperatorClient
from fedmerge.cluster.local import NodeProcess
from fedmerge.errors import ConflictError
from tests.support.cluster import SINGLE_THREAD_ENVIRONMENT
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

TIMEOUT_SECONDS = 600  # A node of a release that has never run compiles its kernels.
_MEMBER_PROGRAM = Path(__file__).with_name("member_program.py")


@dataclass(frozen=True)
class Release:
    """A checkout, which runs with the packages of this environment."""

    directory: Path

    @property
    def environment(self):
        return SINGLE_THREAD_ENVIRONMENT | {"PYTHONPATH": str(self.directory / "src"), "GOMAXPROCS": "2"}

    def run_python(self, *arguments):
        command, environment = [sys.executable, *map(str, arguments)], os.environ | self.environment
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        assert result.returncode == 0, f"{arguments} of {self.directory} failed: {result.stderr}"
        return result.stdout

    def run_command(self, *arguments):
        return json.loads(self.run_python("-m", "fedmerge", *arguments, "--json"))

    def start_node(self, config_path):
        node = NodeProcess(config_path, self.environment)
        node.command += ["--threads", "1"]
        node.start()
        return node


class MemberProcess:
    def __init__(self, head_kind, config_path):
        self.name, self.config_path, self._head_kind = config_path.stem, config_path, head_kind
        self._event_path, self._log_path = map(config_path.with_name, ("events.jsonl", "member.log"))

    def start(self, release):
        command = [sys.executable, _MEMBER_PROGRAM, "train", self._head_kind, self.config_path]
        with self._event_path.open("ab") as events, self._log_path.open("ab") as log:
            environment = os.environ | release.environment
            self._process = subprocess.Popen(command, stdout=events, stderr=log, env=environment)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def assert_running(self):
        assert self._process.poll() is None, f"{self.name} exited: {self._log_path.read_text()[-2000:]}"

    def upgrade(self, release, crash_point):
        """Let the process die at ``crash_point``, and start ``release`` on its state directory."""
        (crash_path := self.config_path.with_name("crash-point")).write_text(crash_point)
        self._process.wait(TIMEOUT_SECONDS)
        assert not crash_path.exists(), f"{self.name} exited: {self._log_path.read_text()[-2000:]}"
        self.start(release)

    def list_events(self, kind):
        events = map(json.loads, self._event_path.read_text().split("\n")[:-1])
        return [event for event in events if event["kind"] == kind]


class Federation:
    """Its deadline is never reached, so a member that stops or stalls also stops the rounds."""

    def __init__(self, release, operator_config_path, directory, head_kind, importance, member_count):
        self.name, self.directory = directory.name, directory
        self.options = ("--config", operator_config_path, "--federation", self.name)
        directory.mkdir()
        release.run_python(_MEMBER_PROGRAM, "derive", head_kind, directory)
        names = [f"{self.name}-{index}" for index in range(member_count)]
        release.run_command(
            *("federation", "create", self.name, "--config", operator_config_path, "--output-dir", directory),
            *("--spec", directory / "spec.json", "--initial-model", directory / "initial.safetensors"),
            *("--members", ",".join(names), "--quorum", 3, "--deadline", "36h", "--importance", importance),
            *("--max-rounds-per-week", 10_000),
        )
        self.members = []
        for name in names:
            (directory / name).mkdir()
            config_path = (directory / f"{name}.toml").rename(directory / name / f"{name}.toml")
            self.members.append(MemberProcess(head_kind, config_path))
        self.operator = OperatorClient(
            operator_config_path, self.name, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS
        )

    def get_latest_number(self):
        """Return the latest version from which a member has started."""
        return max((e["version"] for member in self.members for e in member.list_events("start")), default=0)

    def try_rollback(self):
        """Restore the model of two versions ago. Return None if the round has ended meanwhile."""
        status = self.operator.get_status()
        try:
            return self.operator.roll_back(status.latest_version - 2, round_number=status.round)
        except ConflictError as error:
            if error.code != "round_not_current":
                raise
        return None

    def wait_for_version(self, number):
        def is_published():
            for member in self.members:
                member.assert_running()
            return self.get_latest_number() >= number

        wait_until(is_published, f"version {number} of {self.name}", TIMEOUT_SECONDS)
