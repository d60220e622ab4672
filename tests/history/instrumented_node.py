"""``python -m tests.history.instrumented_node CONTROL_DIRECTORY node --config ...``: a real node with holds.

It also emulates what one machine cannot do to a process. These files in ``CONTROL_DIRECTORY`` apply:

``NODE.clock-offset``  seconds added to the wall clock of the node, but not of its etcd member
``all.clock-offset``   further seconds for every node, which simulate the days between rounds
``NODE.disk-full``     no free space, and every sync of a chunk fails with ENOSPC
``NODE.bad-results``   one bit flips in each result file that the node writes
``result-files``       from its start, a node keeps results of 32 KiB in files, as it does with little memory
``NODE.synced``        written here: the inodes and directory entries that a power loss would keep
``NODE.paths``         written here: one line for each use of an optional code path
``bug``                the names of the planted bugs that are active
"""

import asyncio
import contextvars
import errno
import os
import shutil
import stat
import sys
import time
from contextlib import suppress
from pathlib import Path

from tests.history.holds import PAGE_HOLD_NAME, Hold

_HOLD_POLL_SECONDS = 0.02
_MIN_RESULT_FILE_BYTES = 2**15
_merge_hold = contextvars.ContextVar("merge_hold", default=None)


def read_control(path):
    with suppress(FileNotFoundError):
        return path.read_text()
    return ""


def identify_content(status):
    """An inode number can be reused, but not with the same modification time."""
    return f"{status.st_ino}:{status.st_mtime_ns}"


def install_machine_faults(control_directory, node_name):
    get_time, get_disk_usage, sync_file = time.time, shutil.disk_usage, os.fsync
    full_path = control_directory / f"{node_name}.disk-full"
    offset_paths = [control_directory / f"{name}.clock-offset" for name in (node_name, "all")]

    def get_skewed_time():
        return get_time() + sum(float(read_control(path) or 0) for path in offset_paths)

    def get_limited_disk_usage(path):
        usage = get_disk_usage(path)
        return usage._replace(used=usage.total, free=0) if full_path.exists() else usage

    def sync_and_log(descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            synced = [name for name in os.listdir(descriptor) if name not in logged_names]
        elif full_path.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        else:
            synced = [identify_content(status)]
        sync_file(descriptor)
        os.write(log, "".join(f"{item}\n" for item in synced).encode())
        logged_names.update(synced)

    logged_names = set()
    log = os.open(control_directory / f"{node_name}.synced", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    time.time, shutil.disk_usage, os.fsync = get_skewed_time, get_limited_disk_usage, sync_and_log


def install_holds(control_directory):
    """The seal and the publication stop between their reads and their commit; the merge after a third."""
    from fedmerge.node.coordinator import early_merge, rounds
    from fedmerge.node.executor import channel
    from fedmerge.node.history import HistoryService
    from fedmerge.rounds import progression
    from fedmerge.rounds.repository import Repository

    def find_hold(federation_name, phase, round_number):
        hold = Hold.find(federation_name, control_directory)
        return hold if hold and (hold.phase, hold.round_number) == (phase, round_number) else None

    async def wait_for_release(hold):
        hold.enter()
        while not hold.is_released():
            await asyncio.sleep(_HOLD_POLL_SECONDS)

    def hold_transaction(prepare, phase, event_kind):
        async def prepare_and_hold(transaction, **arguments):
            await prepare(transaction, **arguments)
            for event in transaction.events:
                if event.kind == event_kind and (
                    hold := find_hold(event.federation, phase, event.details["round"])
                ):
                    await wait_for_release(hold)

        return prepare_and_hold

    async def merge_with_hold(node, federation_name, request, activities, activity_id, **options):
        round_number = (await node.repository.read_federation(federation_name)).round.number
        _merge_hold.set((find_hold(federation_name, "merge", round_number), activities, activity_id))
        return await merge_on_cluster(node, federation_name, request, activities, activity_id, **options)

    async def read_message_with_hold(stream):
        message = await read_message(stream)
        hold, activities, activity_id = _merge_hold.get() or (None, {}, None)
        progress = getattr(activities.get(activity_id), "progress", None)
        if hold and progress and 3 * progress.completed_task_count >= progress.task_count:
            await wait_for_release(hold)
        return message

    async def run_without_cancellation(self, prepare, **options):
        """A coordinator that wakes often cancels its work in time. No promise may depend on that."""
        name = getattr(prepare, "keywords", {}).get("federation_name", "")
        transaction = run_transaction(self, prepare, **options)
        return await (asyncio.shield(transaction) if Hold.find(name, control_directory) else transaction)

    async def predict_without_hold(self, federation):
        """Even these small models are merged early, except where a hold needs the merge after the seal."""
        if not find_hold(federation.name, "merge", federation.round.number):
            await update_prediction(self, federation)

    def hold_page_step(name, phase):
        function = getattr(HistoryService, name)

        async def hold_and_run(*arguments):
            if hold := find_hold(PAGE_HOLD_NAME, phase, 0):
                await wait_for_release(hold)
            return await function(*arguments)

        setattr(HistoryService, name, lambda *arguments: asyncio.shield(hold_and_run(*arguments)))

    hold_page_step("_commit_pages", "page_commit")
    hold_page_step("_delete_entries", "page_deletion")
    update_prediction = early_merge.EarlyMerger.update_prediction
    early_merge.EarlyMerger.update_prediction, early_merge.MIN_ELEMENT_COUNT = predict_without_hold, 0
    run_transaction, Repository.run_transaction = Repository.run_transaction, run_without_cancellation
    merge_on_cluster, read_message = rounds.merge_on_cluster, channel.read_message
    rounds.merge_on_cluster, channel.read_message = merge_with_hold, read_message_with_hold
    progression.seal_round = hold_transaction(progression.seal_round, "seal", "round_sealed")
    progression.publish_version = hold_transaction(
        progression.publish_version, "publication", "version_published"
    )


def install_result_files(control_directory, node_name):
    from fedmerge.node.executor import result_files, scheduler, worker_run

    class FaultyResultFile(result_files._ResultFile):
        def __new__(cls, descriptor, *arguments, **options):
            if (control_directory / f"{node_name}.bad-results").exists():
                (value,) = os.pread(descriptor, 1, 2)
                os.pwrite(descriptor, bytes([value ^ 0x40]), 2)
            return super().__new__(cls, descriptor, *arguments, **options)

    worker_run.needs_result_files = lambda *_: True
    result_files._ResultFile, result_files.MIN_RESULT_FILE_BYTES = FaultyResultFile, _MIN_RESULT_FILE_BYTES
    # The product relies on this ratio: a result that passes through the coordinator never has a file.
    scheduler.MAX_INLINE_BYTES = worker_run.MAX_INLINE_BYTES = _MIN_RESULT_FILE_BYTES // 2


def install_path_log(log_path):
    """Record the optional paths, since a run that never takes one says nothing about it."""
    from fedmerge.node.coordinator.early_merge import _EarlyMerge
    from fedmerge.node.executor import result_files
    from fedmerge.node.executor.scheduler import Scheduler
    from fedmerge.storage import shared_tensors

    def log_calls(label, owner, name, condition=lambda *_: True):
        function = getattr(owner, name)

        def log_and_call(*arguments):
            if condition(*arguments):
                with suppress(OSError), log_path.open("a") as file:  # The disk may be full.
                    print(label, file=file)
            return function(*arguments)

        setattr(owner, name, log_and_call)

    log_calls("started_early_merge", _EarlyMerge, "_run_merge")
    log_calls("sealed_early_merge", _EarlyMerge, "finish_merge")
    log_calls("resumed_run", Scheduler, "resume_tasks", lambda _, assignments, now: assignments)
    log_calls("result_file", result_files, "_start_release_thread")
    log_calls("shared_tensors", shared_tensors, "build_layout")


def main():
    control_directory, arguments = Path(sys.argv[1]), sys.argv[2:]
    control_directory.mkdir(exist_ok=True)
    node_name = Path(arguments[arguments.index("--config") + 1]).parent.name
    # Before fedmerge is imported, because it binds time.time as a default argument.
    install_machine_faults(control_directory, node_name)
    from fedmerge import cli
    from fedmerge.node.executor import coordinator
    from tests.history.planted_bugs import install_planted_bugs

    install_planted_bugs(lambda name: name in read_control(control_directory / "bug").split())
    install_holds(control_directory)
    if (control_directory / "result-files").exists():
        install_result_files(control_directory, node_name)
    if int(node_name[-1], 36) % 2:  # As coordinators, these nodes let the workers store even a small model.
        coordinator.MAX_COLLECTED_BYTES = 0
    install_path_log(control_directory / f"{node_name}.paths")
    cli.main(arguments)


if __name__ == "__main__":
    main()
