"""``python -m tests.node.faulty_node CONTROL_DIRECTORY node --config ...``: a node with injected faults.

Besides the machine faults of ``instrumented_node``, these files in ``CONTROL_DIRECTORY`` apply:

``hold``            a merge waits after its attempt is recorded
``NODE.held``       written here, while a merge waits
``NODE.cut``        the peers that the node cannot reach
``NODE.relays``     a JSON object with the URLs by which the node reaches peers, by name
``NODE.no-results`` the node's worker answers no request for a result
``NODE.no-reports`` the node's worker sends nothing after ``WorkerReady``
``NODE.no-commit``  the node's commits fail if they write a key with this substring
``NODE.no-fork``    no task process starts
``NODE.task-error`` ``crash`` or ``memory``: how each task in one of the node's processes fails
``NODE.no-memory``  the node's own process runs out of memory when it assembles a merge's result
``NODE.no-check``   the node's check of its disk blocks
``NODE.follower``   the node never takes the lease
``no-load``         a node that starts while this exists measures no load, whatever the machine does
``slow-lease``      each read of the lease takes 1.1 s
``read-fault``      ``stall`` or ``error``, and the id of the object whose replicas have that fault
``no-timeout``      data counts as unavailable at once, on a node that starts while this exists
``missing.checked`` written here, after each check of an input whose record has ``missing_indices``
"""

import asyncio
import builtins
import errno
import io
import json
import os
import sys
import time
from pathlib import Path

from tests.history.instrumented_node import install_machine_faults, read_control


def install_coordinator_faults(directory, node_name):
    from fedmerge.errors import UnavailableError
    from fedmerge.membership.peers import PeerClient, PeerUnreachableError
    from fedmerge.metadata.batching import BatchingStore
    from fedmerge.node.coordinator import attempts, election
    from fedmerge.node.coordinator.election import Election
    from fedmerge.node.coordinator.lease_timeout import LoadMeter
    from fedmerge.node.executor import ClusterExecutor
    from fedmerge.node.executor.process_pool import ProcessPool

    async def merge_after_hold(*arguments, **options):
        try:
            while (directory / "hold").exists():
                (directory / f"{node_name}.held").touch()
                await asyncio.sleep(0.05)
        finally:
            (directory / f"{node_name}.held").unlink(missing_ok=True)
        return await run_merge(*arguments, **options)

    def request_unless_cut(self, node, *arguments, **options):
        if node.name in read_control(directory / f"{node_name}.cut").split():
            raise PeerUnreachableError(node.name, TimeoutError())
        if url := json.loads(read_control(directory / f"{node_name}.relays") or "{}").get(node.name):
            node = node.model_copy(update={"peer_url": url})
        return send_request(self, node, *arguments, **options)

    def start_process_unless_faulty(*arguments):
        if (directory / f"{node_name}.no-fork").exists():
            raise UnavailableError("merge_failed", "A task process did not start.")
        return start_process(*arguments)

    async def commit_unless_faulty(self, guards, writes):
        substring = read_control(directory / f"{node_name}.no-commit")
        if substring and any(substring in write.key for write in writes):
            raise UnavailableError("metadata_unavailable", "No quorum of etcd voters answered.")
        return await commit(self, guards, writes)

    async def read_lease_slowly(self):
        await asyncio.sleep(1.1 if (directory / "slow-lease").exists() else 0)
        return await read_lease(self)

    run_merge, ClusterExecutor.run_merge = ClusterExecutor.run_merge, merge_after_hold
    send_request, PeerClient.request = PeerClient.request, request_unless_cut
    start_process, ProcessPool._start_process = ProcessPool._start_process, start_process_unless_faulty
    commit, BatchingStore._commit = BatchingStore._commit, commit_unless_faulty
    read_lease, Election._read_lease = Election._read_lease, read_lease_slowly
    if (directory / "no-load").exists():
        election.LoadMeter = lambda: LoadMeter(get_runnable_seconds=lambda: 0.0)
    attempts.RETRY_DELAYS_SECONDS = (0, 3600)  # A second counted crash outlasts the test.
    is_eligible = Election._is_eligible
    Election._is_eligible = lambda self: (
        is_eligible(self) and not (directory / f"{node_name}.follower").exists()
    )


def install_worker_faults(directory, node_name):
    from fedmerge.node.executor import coordinator
    from fedmerge.node.executor.messages import WorkerReady
    from fedmerge.node.executor.process_pool import ProcessCrashError, ProcessPool
    from fedmerge.node.executor.worker import Worker
    from fedmerge.node.executor.worker_run import WorkerRun

    async def handle_result_after_stall(*arguments):
        while (directory / f"{node_name}.no-results").exists():
            await asyncio.sleep(0.05)
        return await handle_result(*arguments)

    async def write_reports_unless_stalled(self, *reports):
        if isinstance(reports[-1], WorkerReady) or not (directory / f"{node_name}.no-reports").exists():
            await write_reports(self, *reports)

    def run_task_unless_faulty(self, key, *arguments):
        if fault := read_control(directory / f"{node_name}.task-error"):
            raise ProcessCrashError(key) if fault == "crash" else MemoryError
        return run_task(self, key, *arguments)

    def create_result_unless_faulty(*arguments):
        if (directory / f"{node_name}.no-memory").exists():
            raise MemoryError
        return create_result(*arguments)

    run_task, ProcessPool.run_task = ProcessPool.run_task, run_task_unless_faulty
    create_result, coordinator.create_merge_result = (
        coordinator.create_merge_result,
        create_result_unless_faulty,
    )
    handle_result, Worker._handle_result = Worker._handle_result, handle_result_after_stall
    write_reports, WorkerRun._write_reports = WorkerRun._write_reports, write_reports_unless_stalled


def install_read_faults(directory, node_name):
    from fedmerge.node.coordinator import exclusions
    from fedmerge.storage.chunk_store import ChunkStore

    def check_unless_stalled(*arguments):
        while (directory / f"{node_name}.no-check").exists():
            time.sleep(0.05)
        return check_disk(*arguments)

    def open_unless_faulty(path, *arguments, **options):
        if isinstance(path, Path) and path.parent.name in ("chunks", "corrupt"):
            while (fault := read_control(directory / "read-fault")) == f"stall {path.stem}":
                time.sleep(0.05)
            if fault == f"error {path.stem}" and path.exists():
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_file(path, *arguments, **options)

    async def find_and_log_cause(self, reference, stored_object, reachable_names):
        cause = await find_cause(self, reference, stored_object, reachable_names)
        if stored_object.missing_indices:
            (directory / "missing.checked").touch()
        return cause

    open_file, find_cause = io.open, exclusions.AvailabilityTracker._find_cause
    check_disk, ChunkStore.find_missing_replicas = ChunkStore.find_missing_replicas, check_unless_stalled
    builtins.open = io.open = open_unless_faulty
    exclusions.AvailabilityTracker._find_cause = find_and_log_cause
    if (directory / "no-timeout").exists():
        exclusions.UNAVAILABLE_TIMEOUT_SECONDS = 0.0


def main():
    directory, arguments = Path(sys.argv[1]), sys.argv[2:]
    node_name = Path(arguments[arguments.index("--config") + 1]).parent.name
    install_machine_faults(directory, node_name)
    install_coordinator_faults(directory, node_name)
    install_worker_faults(directory, node_name)
    install_read_faults(directory, node_name)
    from fedmerge import cli

    cli.main(arguments)


if __name__ == "__main__":
    main()
