"""The clusters that a scenario runs on."""

import asyncio
import time
from contextlib import contextmanager, nullcontext
from functools import partial

from fedmerge.client.archive import ArchiveClient
from fedmerge.formats.files import replace_file
from fedmerge.rounds.history.pages import AUDIT_PAGE_PREFIX, AuditPage
from tests.archive.support import destroy_all_disks, run_archive_command
from tests.history.faults import FAULTS, Injector
from tests.support.restores import is_listening
from tests.support.waiting import wait_until

_HOUR_SECONDS = 3600
# Above the clock skew that nodes tolerate plus that of a fault, so that they follow the step at once.
_MIN_CLOCK_STEP_SECONDS = 3.5 * _HOUR_SECONDS


@contextmanager
def _destroy_zone(injector):
    cluster = injector.cluster
    names = cluster.list_zone_nodes(cluster.nodes[injector.choose_node()].config.zone)
    injector.destroyed_names.update(names)
    cluster.kill(*names)
    for name in names:
        cluster.delete_disk(name)
    yield
    cluster.start(*names)


_FAULTS = FAULTS | {"destroyed_zone": _destroy_zone}


class SimulatedEnvironment:
    """An ``InstrumentedCluster`` with node faults, whose clocks skip the days that a round lasts."""

    deadline_seconds = 36 * _HOUR_SECONDS
    max_rounds_per_week = 4

    def __init__(self, cluster, generator):
        self.operator_config_path = cluster.operator_config_path
        self._cluster, self._injector = cluster, Injector(cluster, generator)
        self._clock_offset_seconds = 0
        self._archive = ArchiveClient(self._injector.operator)
        self._archive_directory = cluster.data_directory / "archive"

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
        with _FAULTS[name](self._injector):
            yield
        self._injector.wait_for_recovery()

    def configure_archive(self):
        run_archive_command(self._cluster, "configure", self._archive_directory.as_uri())

    def wait_for_archive(self):
        """Return once the archive has every change before this call."""
        start_time = self.get_time()

        def is_complete():
            complete_until = self._archive.get_status().complete_until
            return complete_until and complete_until.timestamp() > start_time

        wait_until(is_complete, "the archive to catch up")

    def verify_archive(self):
        run_archive_command(self._cluster, "verify")

    def restore_from_archive(self):
        """Destroy every disk, and follow docs/operator/archive.md except for the members' confirmation."""
        cluster, key_path = self._cluster, self.operator_config_path.with_name("archive.key")
        self.wait_for_archive()
        destroy_all_disks(cluster)
        self._injector.destroyed_names.update(cluster.nodes)
        cluster.start(*cluster.nodes)
        for node in cluster.nodes.values():
            wait_until(partial(is_listening, node), "the peer port")
        options = ("--from-archive", self._archive_directory.as_uri(), "--key-file", key_path)
        cluster.run_command(cluster.nodes["node-1"], "cluster", "restore", *options)
        self._injector.wait_for_recovery()
        self.configure_archive()
        self._injector.copy_disks()  # An earlier copy belongs to the etcd cluster that was lost.

    def list_audit_pages(self):
        """Return the ids of the objects with old entries of the audit log, which outlasts a federation."""

        async def read_entries():
            async with self._cluster.nodes["node-1"].config.create_store() as store:
                return (await store.list_prefix(AUDIT_PAGE_PREFIX)).entries

        return [AuditPage.decode_stored(entry.value).object_id for entry in asyncio.run(read_entries())]

    def list_archived_objects(self):
        return sorted({path.parent.name for path in self._archive_directory.glob("objects/*/*")})

    def list_stored_objects(self):
        """Return the ids of the objects with a chunk on a node's disk, quarantined ones included."""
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

    def list_audit_pages(self):
        return []

    def list_archived_objects(self):
        return []

    def list_stored_objects(self):
        return []
