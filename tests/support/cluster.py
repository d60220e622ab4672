"""A cluster of real processes whose nodes a test can kill, pause, restart and start with an empty disk."""

import shutil
import signal
import sqlite3
from contextlib import closing, contextmanager, suppress

import psutil

from fedmerge.cluster.local import LocalCluster
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SINGLE_THREAD_ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


class FaultCluster(LocalCluster):
    """Every method takes node names. A signal reaches a node's etcd member too."""

    def __init__(
        self, data_directory, node_count=3, metadata="sqlite", thread_count=1, environment=None, **options
    ):
        environment = SINGLE_THREAD_ENVIRONMENT | (environment or {})
        super().__init__(data_directory, node_count, metadata, thread_count, environment, **options)

    def list_zone_nodes(self, zone):
        return [name for name, node in self.nodes.items() if node.config.zone == zone]

    def kill(self, *names):
        """SIGKILL all of ``names`` at once."""
        etcd_processes = [process for name in names if (process := self.find_etcd_process(name))]
        for name in names:
            self.nodes[name].send_signal(signal.SIGKILL)
        for name in names:
            self.nodes[name].kill()
        wait_until(lambda: not any(map(is_process_alive, etcd_processes)), "etcd to exit")

    def pause(self, name):
        """SIGSTOP the node outside its SQLite commits, which would block all other nodes' writes."""
        node = self.nodes[name]
        with _hold_write_lock(node.config.metadata):
            node.send_signal(signal.SIGSTOP)
            if pid := node.pid:
                wait_until_stopped(psutil.Process(pid), self.find_etcd_process(name))

    def resume(self, name):
        self.nodes[name].send_signal(signal.SIGCONT)

    def start(self, *names):
        """Start stopped nodes without waiting for them."""
        for name in names:
            self.nodes[name].start()

    def restart(self, *names):
        """Kill and start ``names``, and wait until all running nodes see each other."""
        self.kill(*names)
        self.start(*names)
        self.wait_until_ready([node for node in self.nodes.values() if node.pid])

    def delete_disk(self, name):
        """Kill the node and destroy its disk."""
        self.kill(name)
        shutil.rmtree(self.nodes[name].config.data_directory)

    def copy_disk(self, name, destination, ignore=None):
        """Copy the node's disk as a crash would leave it."""
        self.pause(name)
        shutil.copytree(self.nodes[name].config.data_directory, destination, ignore=ignore)
        self.resume(name)

    def restore_disk(self, name, source):
        """Kill the node and replace its disk with a copy."""
        self.delete_disk(name)
        shutil.copytree(source, self.nodes[name].config.data_directory)

    def find_etcd_process(self, name):
        pid = self.nodes[name].pid
        try:
            children = psutil.Process(pid).children() if pid else []
            return next((child for child in children if child.name() == "etcd"), None)
        except psutil.NoSuchProcess:
            return None


@contextmanager
def _hold_write_lock(metadata):
    if metadata.backend == "etcd":
        yield
        return
    with closing(sqlite3.connect(metadata.path, DEFAULT_TIMEOUT_SECONDS)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        yield


def wait_until_stopped(*processes):
    """SIGSTOP is asynchronous: each thread first finishes its system call, such as an fsync."""

    def is_stopped(process):
        with suppress(psutil.NoSuchProcess):  # A thread has exited since the listing.
            statuses = {psutil.Process(thread.id).status() for thread in process.threads()}
            return statuses <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}
        return not process.is_running()

    wait_until(lambda: all(map(is_stopped, filter(None, processes))), "all threads to stop")


def is_process_alive(process):
    try:
        # A zombie leader with other threads still holds its files and sockets.
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
