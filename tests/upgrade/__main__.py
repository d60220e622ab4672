"""``python -m tests.upgrade``: upgrades the nodes and members of release 0.3.0 while they run rounds.

The steps are those of CHANGELOG.md and docs/operator/guide.md. docs/reference/guarantees.md has the command.
"""

import argparse
import json
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from fedmerge.cluster.local import stop_nodes
from fedmerge.cluster.provisioning import ClusterDirectory
from tests.support.waiting import wait_until
from tests.upgrade.audit import audit_federation
from tests.upgrade.deployment import Federation, Release

_CRASH_POINTS = ("training", "before_upload", "after_upload", "between_rounds")
_HOSTS = [f"127.0.0.{index}" for index in range(1, 6)]
_NEW_RELEASE = Release(Path(__file__).parents[2])


class Upgrade:
    def __init__(self, old_release, directory, port, resources):
        self._old_release, self._directory = old_release, directory
        self._start_time = time.monotonic()
        bundles = ClusterDirectory(directory / "cluster")
        hosts = ("--hosts", ",".join(_HOSTS), "--port", port)
        old_release.run_command("cluster", "init", *hosts, "--output-dir", directory / "cluster")
        self._config_option = ("--config", bundles.operator_config_path)
        self._nodes = [old_release.start_node(path) for path in bundles.list_config_paths()]
        resources.callback(lambda: stop_nodes(self._nodes))
        old_release.run_command("cluster", "nodes", "--wait", *self._config_option)
        self._federations = [
            Federation(old_release, bundles.operator_config_path, directory / kind, kind, importance, count)
            for kind, importance, count in (("linear", "kronecker", 5), ("cosine", "diagonal", 3))
        ]
        self._members = [member for federation in self._federations for member in federation.members]
        for member in self._members:
            member.start(old_release)
            resources.callback(member.kill)

    def run_steps(self):
        self._wait_for_rounds("started the earlier release", round_count=3)
        first_numbers = self._upgrade_nodes()
        self._enable_features()
        self._upgrade_members()
        wait_until(self._federations[0].try_rollback, "the rollback")
        self._wait_for_rounds("rolled back", round_count=3)
        for member in self._members:
            member.kill()
        counts = sum(map(audit_federation, self._federations, first_numbers), Counter())
        _NEW_RELEASE.run_command("cluster", "archive", "verify", *self._config_option)
        _NEW_RELEASE.run_command("audit", *self._config_option)
        return counts

    def _wait_for_rounds(self, step, round_count=2):
        """With the default, each federation runs one whole round after ``step``."""
        numbers = [federation.get_latest_number() + round_count for federation in self._federations]
        for federation, number in zip(self._federations, numbers, strict=True):
            federation.wait_for_version(number)
        print(f"{time.monotonic() - self._start_time:.0f} s: {step}; versions {numbers}", flush=True)

    def _upgrade_nodes(self):
        """Return each federation's first version that can have been sealed after the last restart.

        The operator's commands alternate between the releases.
        """
        backup_path, node_option = (
            self._directory / "backup.json.gz",
            ("--config", self._nodes[0].config_path),
        )
        self._old_release.run_command("cluster", "backup", *node_option, "--output", backup_path)
        self._old_release.run_command("cluster", "finish-backup", *node_option, backup_path)
        for index, node in enumerate(self._nodes):
            first_numbers = [federation.get_latest_number() + 1 for federation in self._federations]
            node.stop()
            self._nodes[index] = _NEW_RELEASE.start_node(node.config_path)
            release = (self._old_release, _NEW_RELEASE)[index % 2]
            release.run_command("cluster", "nodes", "--wait", *self._config_option)
            release.run_command("catalog", "add", f"added-{index}", *self._federations[0].options)
            release.run_command("replay", "--version", 2, "--on-cluster", *self._federations[0].options)
            self._wait_for_rounds(f"upgraded {node.name}")
        return first_numbers

    def _enable_features(self):
        zones = ",".join(f"{host}@zone-{index % 3}" for index, host in enumerate(_HOSTS))
        for arguments in (
            ("set-replicas", "auto"),
            ("set-zones", zones),
            ("archive", "configure", (self._directory / "archive").as_uri()),
            ("nodes", "--wait"),
        ):
            _NEW_RELEASE.run_command("cluster", *arguments, *self._config_option)
        for federation in self._federations:
            policy = ("--keep-inputs", 2, "--keep-versions", 5)
            _NEW_RELEASE.run_command("federation", "change", *policy, *federation.options)
        self._wait_for_rounds("enabled zones, the archive and retention")

    def _upgrade_members(self):
        for index, member in enumerate(self._members):
            member.upgrade(_NEW_RELEASE, crash_point := _CRASH_POINTS[index % len(_CRASH_POINTS)])
            self._wait_for_rounds(f"upgraded {member.name} at {crash_point}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release-directory", type=Path, required=True, help="a checkout of release 0.3.0")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory")
    parser.add_argument("--port", type=int, default=8440, help="the first of the nodes' five ports")
    arguments = parser.parse_args()
    (directory := arguments.output_directory.absolute()).mkdir(parents=True)
    with ExitStack() as resources:
        upgrade = Upgrade(
            Release(arguments.release_directory.absolute()), directory, arguments.port, resources
        )
        print(json.dumps(upgrade.run_steps(), sort_keys=True))


if __name__ == "__main__":
    main()
