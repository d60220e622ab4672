"""The clusters that a scenario runs on."""

import os
import shutil
import subprocess
import tempfile
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

from fedmerge.formats.files import replace_file
from tests.history.faults import FAULTS, Injector
from tests.support.waiting import wait_until

_HOUR_SECONDS = 3600
# Above the clock skew that nodes tolerate plus that of a fault, so that they follow the step at once.
_MIN_CLOCK_STEP_SECONDS = 3.5 * _HOUR_SECONDS


class SimulatedEnvironment:
    """An ``InstrumentedCluster`` with node faults, whose clocks skip the days that a round lasts."""

    deadline_seconds = 36 * _HOUR_SECONDS
    max_rounds_per_week = 4

    def __init__(self, cluster, generator):
        self.operator_config_path = cluster.operator_config_path
        self._cluster, self._injector = cluster, Injector(cluster, generator)
        self._clock_offset_seconds = 0

    def get_time(self):
        return time.time() + self._clock_offset_seconds

    def advance_clock(self, target_time):
        if (remaining_seconds := target_time.timestamp() - self.get_time()) > 0:
            self._clock_offset_seconds += max(remaining_seconds + 1, _MIN_CLOCK_STEP_SECONDS)
            with replace_file(self._cluster.control_directory / "all.clock-offset", 0o644) as file:
                file.write(b"%f" % self._clock_offset_seconds)

    def pass_deadline(self, operator, status):
        self.advance_clock(status.deadline)

    def prepare_fault(self, name):
        """Called one round before the fault."""
        if name == "restored_disk":
            self._injector.copy_disks()

    @contextmanager
    def inject_fault(self, name):
        with FAULTS[name](self._injector):
            yield
        self._injector.wait_for_recovery()

    @contextmanager
    def restore_backup_on_exit(self):
        """Follow the operator guide. Each node keeps its bundle, and loses its data directory."""
        cluster = self._cluster
        with tempfile.TemporaryDirectory(dir=cluster.data_directory) as directory:
            backup_path = Path(directory, "metadata.json.gz")
            self._run_cluster_command("backup", "--output", backup_path)
            for name in cluster.nodes:
                cluster.copy_disk(name, Path(directory, name), ignore=shutil.ignore_patterns("etcd*"))
            self._run_cluster_command("finish-backup", backup_path)
            yield
            cluster.kill(*cluster.nodes)
            for name, node in cluster.nodes.items():
                cluster.restore_disk(name, Path(directory, name))
                cluster.mark_disk_synced(name)
                node.command.append("--metadata-only")
                node.start()
                node.command.pop()
            self._run_cluster_command("restore", backup_path)
        cluster.restart(*cluster.nodes)
        self._injector.wait_for_recovery()
        self._injector.copy_disks()  # An earlier copy belongs to the etcd cluster that was lost.

    def wait_for_revocation_records(self):
        """A node copies the weekly counts every 2 s, and sets the file's mtime to its simulated clock.

        One copy changes the mtime at most twice, so the third change from now has read the present state.
        """
        paths = [node.config.revocation_file for node in self._cluster.nodes.values()]
        modification_times = {path: set() for path in paths}

        def are_records_current():
            for path in filter(Path.exists, paths):
                modification_times[path].add(path.stat().st_mtime_ns)
            return all(len(times) > 3 for times in modification_times.values())

        wait_until(are_records_current, "the records")

    def _run_cluster_command(self, *arguments):
        """Run it through the nodes' wrapper, which gives it the simulated clock."""
        node = next(iter(self._cluster.nodes.values()))
        command = [
            *node.command[: node.command.index("node")],
            "cluster",
            *arguments,
            "--config",
            node.config_path,
        ]
        result = subprocess.run(command, env=os.environ | node.environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr

    def list_stored_objects(self):
        """Return the ids of the objects with a chunk on any disk, quarantined ones included."""
        directories = [node.config.data_directory for node in self._cluster.nodes.values()]
        return sorted(
            {path.name.partition(".")[0] for item in directories for path in item.glob("chunks/*/*")}
        )


class ExternalEnvironment:
    """A running cluster with real clocks, into which the caller injects the faults."""

    deadline_seconds = 36 * _HOUR_SECONDS
    max_rounds_per_week = 1000

    def __init__(self, operator_config_path):
        self.operator_config_path = operator_config_path

    def get_time(self):
        return time.time()

    def advance_clock(self, target_time):
        """The weekly limit is never reached, so the caller only has to wait."""

    def pass_deadline(self, operator, status):
        if status.deadline.timestamp() > time.time() + _HOUR_SECONDS:
            operator.change_round(deadline_seconds=0.001, round_number=status.round)

    def prepare_fault(self, name):
        pass

    def inject_fault(self, name):
        return nullcontext()

    def list_stored_objects(self):
        return []
