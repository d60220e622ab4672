"""The clusters that a scenario runs on."""

import time
from contextlib import contextmanager, nullcontext

from fedmerge.formats.files import replace_file
from tests.history.faults import FAULTS, Injector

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
