"""The faults on one machine. Each is a context manager that injects on entry and undoes on exit."""

import asyncio
import hashlib
import os
import shutil
from collections import defaultdict
from contextlib import contextmanager, suppress
from functools import partial

from fedmerge.client import OperatorClient
from fedmerge.protocol.node_messages import NodeList
from fedmerge.storage.object_index import ObjectIndex
from tests.history.network import INBOUND, OUTBOUND
from tests.history.operator_actions import drain_node, reopen_rounds
from tests.history.record import OPERATOR
from tests.support.restores import delete_commit_logs, delete_etcd_data, is_listening
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

# Above the 4 s after which a follower takes the lease from a live holder.
DURATION_SECONDS = 6


class Injector:
    """``loads`` are those that run during the fault."""

    def __init__(self, cluster, generator):
        self.cluster = cluster
        self.generator = generator
        self.loads = []
        self.destroyed_names = set()  # Nodes with a destroyed disk that the operator has not confirmed yet.
        self.corrupt_digests = defaultdict(set)  # By replica path.
        self.operator = OperatorClient(
            cluster.operator_config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS
        )
        self.old_disk_directory = cluster.data_directory / "old-disks"

    def find_coordinator(self):
        return wait_until(lambda: self.operator.get_cluster_status().coordinator, "a coordinator")

    def list_nodes(self):
        return self.operator.transport.fetch_document("list_nodes", NodeList)

    def choose_node(self):
        return self.generator.choice(sorted(self.cluster.nodes))

    def choose_storage_node(self):
        return self.generator.choice(sorted(set(self.cluster.nodes) - {self.find_coordinator()}))

    def copy_disks(self):
        """Take the copies that ``restored_disk`` returns to."""
        shutil.rmtree(self.old_disk_directory, ignore_errors=True)
        for name in self.cluster.nodes:
            self.cluster.copy_disk(name, self.old_disk_directory / name)

    def wait_for_recovery(self):
        """Two replicas survive the loss of one disk, so the next fault waits for the repair.

        The disks are inspected, because the cluster's records lag behind a restored or corrupt disk.
        """
        self.cluster.wait_until_ready()
        while self.destroyed_names:
            self.operator.transport.send_request("forget_absent_volumes", node=self.destroyed_names.pop())

        def is_repaired():
            health = self.list_nodes()
            counts = self.cluster.count_replicas(self.list_corrupt_paths())
            return (
                all(node.is_voting for node in health.nodes if node.etcd_url)
                and health.under_replicated_chunk_count == 0
                and all(counts.get(object_id, 0) >= 2 for object_id in self._list_committed_objects())
            )

        wait_until(is_repaired, "all voters, and two intact replicas of every committed chunk")

    def list_corrupt_paths(self):
        """Compare content: a repaired replica can reuse the inode, and a copied corrupt one cannot."""
        return {path for path, digests in self.corrupt_digests.items() if read_digest(path) in digests}

    def _list_committed_objects(self):
        async def read_catalog():
            async with next(iter(self.cluster.nodes.values())).config.create_store() as store:
                object_index = ObjectIndex(store)
                await object_index.refresh()
                return list(object_index.entries)

        return asyncio.run(read_catalog())


def read_digest(path):
    with suppress(FileNotFoundError):
        return hashlib.sha256(path.read_bytes()).digest()
    return None


@contextmanager
def _stop_nodes(injector, names, stop):
    stop(*names)
    yield
    injector.cluster.start(*names)


def kill_coordinator(injector):
    return _stop_nodes(injector, [injector.find_coordinator()], injector.cluster.kill)


def kill_storage_node(injector):
    return _stop_nodes(injector, [injector.choose_storage_node()], injector.cluster.kill)


@contextmanager
def kill_etcd_leader(injector):
    """Only the etcd process dies; its node has to start it again."""
    injector.cluster.find_etcd_process(injector.cluster.find_etcd_leader()).kill()
    yield


@contextmanager
def pause_coordinator(injector, should_reopen=False):
    injector.cluster.pause(name := injector.find_coordinator())
    if should_reopen:
        reopen_rounds(injector.loads, excluded_url=injector.cluster.nodes[name].config.url)
    yield
    injector.cluster.resume(name)


@contextmanager
def isolate_coordinator(injector, directions):
    injector.cluster.network.isolate_node(injector.cluster.nodes[injector.find_coordinator()], directions)
    try:
        yield
    finally:  # After a failure, the load's last calls would each wait for their timeout.
        injector.cluster.network.heal()


def cut_one_power_supply(injector):
    return _stop_nodes(injector, [injector.choose_node()], injector.cluster.cut_power)


@contextmanager
def cut_all_power_supplies(injector):
    cluster = injector.cluster
    cluster.cut_power(*cluster.nodes)
    replica_counts = cluster.count_replicas()
    for load in injector.loads:
        load.history.record_fact(OPERATOR, "count_replicas", replica_counts)
    cluster.start(*cluster.nodes)
    yield


def destroy_disk(injector):
    injector.destroyed_names.add(name := injector.choose_node())
    return _stop_nodes(injector, [name], injector.cluster.delete_disk)


@contextmanager
def destroy_zone(injector):
    """The coordinator's zone returns with empty disks."""
    cluster = injector.cluster
    names = cluster.list_zone_nodes(cluster.nodes[injector.find_coordinator()].config.zone)
    injector.destroyed_names.update(names)
    cluster.kill(*names)
    for name in names:
        cluster.delete_disk(name)
    yield
    cluster.start(*names)


@contextmanager
def restore_disk(injector):
    cluster, name = injector.cluster, injector.choose_node()
    cluster.restore_disk(name, injector.old_disk_directory / name)
    cluster.mark_disk_synced(name)
    cluster.start(name)
    yield


@contextmanager
def lose_metadata(injector):
    """All voters lose their etcd data, and one node its commit log too. The restore has no backup."""
    cluster, lost_name = injector.cluster, injector.choose_node()
    delete_etcd_data(cluster, *cluster.nodes)
    delete_commit_logs(cluster, lost_name)
    cluster.start(*cluster.nodes)
    node = next(node for node in cluster.nodes.values() if node.name != lost_name)
    for other in cluster.nodes.values():
        wait_until(partial(is_listening, other), "the peer port")
    cluster.run_command(node, "cluster", "restore")
    yield
    injector.wait_for_recovery()
    injector.copy_disks()  # An earlier copy belongs to the etcd cluster that was lost.


def flip_bit(path, generator):
    """Flip one bit in place, and return the digest of the corrupt content."""
    with open(path, "r+b") as file:
        offset = generator.randrange(os.fstat(file.fileno()).st_size)
        (value,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 1 << generator.randrange(8)]), offset)
        return hashlib.sha256(file.read()).digest()


@contextmanager
def flip_bits(injector):
    """Corrupt every replica on one node."""
    name = injector.choose_node()
    for path in injector.cluster.list_chunk_paths(name):
        with suppress(FileNotFoundError):  # The running node can delete a listed chunk.
            injector.corrupt_digests[path].add(flip_bit(path, injector.generator))
    injector.cluster.mark_disk_synced(name)
    yield


@contextmanager
def _write_controls(injector, contents_by_file_name):
    paths = {injector.cluster.control_directory / name: text for name, text in contents_by_file_name.items()}
    for path, text in paths.items():
        path.write_text(text)
    yield
    for path in paths:
        path.unlink()


def fill_disk(injector):
    return _write_controls(injector, {f"{injector.find_coordinator()}.disk-full": "1"})


def flip_result_bits(injector, choose_node):
    return _write_controls(injector, {f"{choose_node(injector)}.bad-results": "1"})


@contextmanager
def skew_clocks(injector):
    """Half of the nodes are an hour ahead, and the coordinator is killed so that another clock takes over."""
    coordinator = injector.find_coordinator()
    names = [name for name in sorted(injector.cluster.nodes) if name != coordinator][::2]
    with _write_controls(injector, {f"{name}.clock-offset": "3600" for name in names}):
        injector.cluster.kill(coordinator)
        injector.cluster.start(coordinator)
        yield


@contextmanager
def _inject_nothing(injector):
    yield


FAULTS = {
    "none": _inject_nothing,
    "kill_coordinator": kill_coordinator,
    "kill_storage_node": kill_storage_node,
    "kill_etcd_leader": kill_etcd_leader,
    "pause_coordinator": pause_coordinator,
    "pause_and_reopen": partial(pause_coordinator, should_reopen=True),
    "partition": partial(isolate_coordinator, directions=INBOUND | OUTBOUND),
    "partition_outbound": partial(isolate_coordinator, directions=OUTBOUND),
    "partition_inbound": partial(isolate_coordinator, directions=INBOUND),
    "power_loss_one": cut_one_power_supply,
    "power_loss_all": cut_all_power_supplies,
    "destroyed_disk": destroy_disk,
    "restored_disk": restore_disk,
    "lost_metadata": lose_metadata,
    "flipped_bits": flip_bits,
    "full_disk": fill_disk,
    "clock_skew": skew_clocks,
    "drain": lambda injector: drain_node(injector.operator, injector.choose_storage_node()),
}
# These need a cluster with ``zones`` or ``uses_result_files``, so no seed draws them.
ALL_FAULTS = FAULTS | {
    "destroyed_zone": destroy_zone,
    "flipped_coordinator_results": partial(flip_result_bits, choose_node=Injector.find_coordinator),
    "flipped_worker_results": partial(flip_result_bits, choose_node=Injector.choose_storage_node),
}
