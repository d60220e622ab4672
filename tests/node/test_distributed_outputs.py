"""The workers store a large model with the digests and the bytes of a local merge, whichever node fails."""

import asyncio
import hashlib
import logging
import os
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

from fedmerge.errors import ConflictError, UnavailableError
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.membership.view import Membership
from fedmerge.merge.api import create_merge_result
from fedmerge.merge.graph import Task, TaskGraph
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.node.executor import channel, coordinator, messages, outputs, resumable_hash, worker_run
from fedmerge.node.executor.output_chunks import OutputChunks
from fedmerge.node.executor.remote_arrays import has_remote_arrays
from fedmerge.node.executor.worker import Worker
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.holds import create_hold
from fedmerge.storage.object_index import UNCOMMITTED_PREFIX, build_commit
from fedmerge.storage.version_files import VersionFileWriter
from tests.node import test_executor_equivalence as equivalence
from tests.node.test_executor_equivalence import JOB, ExecutorCluster
from tests.node.test_result_files import list_unlinked_files

pytestmark = pytest.mark.anyio


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(coordinator, "MAX_COLLECTED_BYTES", 0)
    monkeypatch.setattr(Membership, "is_overloaded", lambda *arguments: False)
    cluster = ExecutorCluster(tmp_path, node_count=4)
    await cluster.start()
    yield cluster
    for executor in cluster.executors.values():
        await executor.close()
    await cluster.close()


def create_tensor(name, seed, row_count, context):
    """The transposition makes it non-contiguous."""
    return {name: np.random.default_rng(seed).random((1001, row_count), np.float32).T}


def create_large_graph():
    """Return a graph whose model has three chunks. One tensor has small and large parts."""
    rows = {"a": 3000, "b": 1, "c": 0, "d/0": 900, "d/1": 2, "d/2": 1500, "e": 1700, "f": 1700, "refit": 400}
    tasks = {
        key: Task(key, partial(create_tensor, key[0], seed, row_count), cost_seconds=1000)  # Never hedged.
        for seed, (key, row_count) in enumerate(rows.items())
    }
    tasks["summary"] = Task("summary", partial(equivalence.compute_summary, []))
    output_keys = {name: name for name in "abcdef"}
    return TaskGraph(
        tasks, "summary", output_keys, refit_keys=("refit",), part_keys={"d": ("d/0", "d/1", "d/2")}
    )


async def merge_and_check(cluster, monkeypatch, graph):
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    expected = equivalence.list_digests(create_merge_result(graph, run_task_graph(graph, None, 1)))
    output = await cluster.executors["node0"].run_merge(JOB, store_files=True)
    assert {kind: file.digest for kind, file in output.files.items()} == expected
    for kind, file in output.files.items():
        content = await cluster.get_storage("node0").read_object(file.stored_object)
        assert hashlib.sha256(content).hexdigest() == expected[kind]
        assert min(map(len, file.stored_object.replicas)) >= 2
    return output


def corrupt_files(directory):
    """Other threads close descriptors meanwhile, so each file is identified again once it is open."""
    corrupt_count = 0
    for path in list_unlinked_files(directory):
        with suppress(OSError), open(path, "r+b") as file:
            target = os.readlink(f"/proc/self/fd/{file.fileno()}")
            if target.startswith(str(directory)) and target.endswith("(deleted)"):
                corrupt_count += bool(file.write(b"corrupt"))
    return corrupt_count


def intercept_commands(monkeypatch, on_command):
    """Await ``on_command(node name, command)`` before a node executes a command."""
    execute_command = OutputChunks._execute_command

    async def intercept_command(self, run_id, command, arrays):
        await on_command(self._membership.local_node.name, command)
        return await execute_command(self, run_id, command, arrays)

    monkeypatch.setattr(OutputChunks, "_execute_command", intercept_command)


@pytest.mark.parametrize("size", [0, 1, 63, 64, 65, 1000])
def test_resumed_hash_equals_that_of_hashlib(size):
    content, state = memoryview(np.random.default_rng(0).bytes(256 + size)), None
    for start, stop in ((0, 64), (64, 256)):
        state = resumable_hash.hash_segment(state, start, content[start:stop], is_last=False)
    digest = resumable_hash.hash_segment(state, 256, content[256:], is_last=True)
    assert digest == hashlib.sha256(content).hexdigest()


def test_resumed_hash_counts_more_than_32_bits_of_length():
    segment, expected, state = memoryview(bytes(MAX_CHUNK_BYTES)), hashlib.sha256(), None
    for index in range(33):
        expected.update(segment)
        state = resumable_hash.hash_segment(state, index * MAX_CHUNK_BYTES, segment, is_last=index == 32)
    assert state == expected.hexdigest()


async def test_files_of_random_graphs_equal_those_of_a_local_merge(cluster, monkeypatch):
    for seed in range(5):
        await merge_and_check(cluster, monkeypatch, equivalence.create_random_graph(seed))


async def test_coordinator_fetches_no_result_and_the_workers_share_the_chunks(cluster, monkeypatch):
    assemblers = []

    async def record_assembly(name, command):
        if isinstance(command, messages.AssembleChunk):
            assemblers.append(name)

    intercept_commands(monkeypatch, record_assembly)
    monkeypatch.setattr(Worker, "_read_local_result", None)
    result, files = await merge_and_check(cluster, monkeypatch, create_large_graph())
    assert has_remote_arrays(result)
    assert sum(len(file.stored_object.chunks) for file in files.values()) == 4
    assert len(assemblers) == 4 and max(map(assemblers.count, assemblers)) <= 2


@pytest.mark.parametrize("command_type", ["read", "assemble", "hash", "store"])
async def test_files_are_stored_although_a_worker_stops(cluster, monkeypatch, command_type):
    stopped_names = []

    async def stop_worker(name, command):
        if command.type == command_type and name != "node0" and not stopped_names:
            stopped_names.append(name)
            await cluster.executors[name].close()
        if name in stopped_names:
            raise UnavailableError("run_closed", "The worker has stopped.")

    intercept_commands(monkeypatch, stop_worker)
    result, _ = await merge_and_check(cluster, monkeypatch, create_large_graph())
    assert stopped_names and has_remote_arrays(result)


@pytest.mark.parametrize("command_type", ["assemble", "hash", "store"])
async def test_coordinator_takes_over_the_chunks_of_silent_workers(cluster, monkeypatch, command_type):
    is_released = asyncio.Event()

    async def stall_command(name, command):
        if command.type == command_type:
            await is_released.wait()

    monkeypatch.setattr(outputs, "_COMMAND_TIMEOUT_SECONDS", 0.2)
    intercept_commands(monkeypatch, stall_command)
    try:
        await merge_and_check(cluster, monkeypatch, create_large_graph())
    finally:
        is_released.set()


@pytest.mark.parametrize("command_type", ["read", "hash", "store"])
async def test_corrupt_result_file_does_not_reach_the_model(cluster, monkeypatch, caplog, command_type):
    corrupt_counts = []

    async def corrupt_node(name, command):
        if command.type == command_type and name != "node0" and not corrupt_counts:
            corrupt_counts.append(corrupt_files(cluster.get_directory(name)))

    caplog.set_level(logging.INFO)
    monkeypatch.setattr(worker_run, "needs_result_files", lambda *arguments: True)
    intercept_commands(monkeypatch, corrupt_node)
    await merge_and_check(cluster, monkeypatch, create_large_graph())
    assert corrupt_counts[0]
    assert "does not match its checksums" in caplog.text or "has digest" in caplog.text


async def test_results_of_workers_of_an_earlier_release_are_collected(cluster, monkeypatch):
    def describe_without_table(key, result, seconds):
        return messages.TaskCompleted(key, sum(array.nbytes for array in result.values()), seconds)

    monkeypatch.setattr(worker_run, "_describe_completion", describe_without_table)
    monkeypatch.setattr(channel, "OUTPUT_PATH", channel.CHANNEL_PATH + "/unknown")
    await merge_and_check(cluster, monkeypatch, create_large_graph())


async def test_coordinator_stores_the_files_without_a_resumable_hash(cluster, monkeypatch):
    monkeypatch.setattr(resumable_hash, "_load_library", lambda: None)
    result, _ = await merge_and_check(cluster, monkeypatch, create_large_graph())
    assert not has_remote_arrays(result)


async def test_arrays_are_returned_if_the_storage_keeps_failing(cluster, monkeypatch):
    async def refuse_chunk(*arguments):
        raise UnavailableError("insufficient_replicas", "The disks are full.")

    graph = create_large_graph()
    monkeypatch.setattr(VersionFileWriter, "_write_chunk", refuse_chunk)
    monkeypatch.setattr(coordinator, "_STORE_RETRY_SECONDS", 0)
    monkeypatch.setattr(worker_run, "build_task_graph", lambda plan: graph)
    result, files = await cluster.executors["node0"].run_merge(JOB, store_files=True)
    expected = create_merge_result(graph, await asyncio.to_thread(run_task_graph, graph, None, 1))
    assert (files, equivalence.list_digests(result)) == (None, equivalence.list_digests(expected))


async def test_expired_file_is_not_confirmed_although_a_hold_keeps_its_replicas(cluster):
    storage = cluster.get_storage("node0")
    stored, store = await storage.store_bytes(b"model"), storage._metadata
    await create_hold(store, "backup", 3600, is_enforced=True)
    await delete_uncommitted_object(store, UNCOMMITTED_PREFIX + stored.object_id)
    assert await store.commit(*build_commit(stored)) is None
    with pytest.raises(ConflictError) as error:
        await storage.confirm_file(stored)
    assert error.value.code == "chunks_missing"  # The coordinator then merges and stores again.
    assert await store.commit(*build_commit(await storage.store_bytes(b"model")))


async def test_repeated_publication_confirms_the_stored_replicas(cluster):
    storage = cluster.get_storage("node0")
    stored = await storage.store_bytes(b"model")
    *lost_names, last_name = stored.replicas[0]
    for name in lost_names:
        cluster.corrupt_replica(name, stored.object_id, 0)
    assert len((await storage.confirm_file(stored)).replicas[0]) >= 2
    for name in cluster.list_holders(stored.object_id, 0) | {last_name}:
        cluster.corrupt_replica(name, stored.object_id, 0)
    with pytest.raises(ConflictError, match="chunks are not stored"):
        await storage.confirm_file(stored)
