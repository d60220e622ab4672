import os
import random
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates, read_model
from fedmerge.formats.tensor_file import write_model_file
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_tensors_that_span_chunks_merge_to_the_offline_digest(create_federation, tmp_path):
    spec = create_mlp_spec((17000, 300, 500, 10))  # The first weight has two blocks.
    base_model = create_random_update(spec, 99).tensors
    write_model_file(tmp_path / "initial", base_model)
    federation = create_federation(3, spec=spec, initial_model=tmp_path / "initial")
    updates = [federation.create_update(seed) for seed in range(3)]
    version = federation.run_round(updates)
    assert version.model_digest == merge_updates(spec, updates, base_model=base_model).model_digest


def test_workers_store_the_chunks_of_a_large_model(start_cluster, tmp_path):
    cluster, spec = start_cluster(node_count=3), create_mlp_spec((9000, 500, 9000, 10))  # Three chunks.
    federation = start_federation(cluster, tmp_path, 3, spec=spec, importance="diagonal")
    updates = [Update(create_random_update(spec, 0, "diagonal").arrays, 100 + index) for index in range(3)]
    version = federation.run_round(updates)
    path = federation.operator.download_model(version, tmp_path / "model")
    assert all(np.array_equal(array, updates[0].tensors[name]) for name, array in read_model(path).items())
    logs = "".join(node.log_path.read_text() for node in cluster.nodes.values())
    assert "in 3 chunks, 3 of them by delegation" in logs


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_merge_continues_without_a_worker_that_fails_midway(start_cluster, tmp_path, fault):
    cluster = start_cluster(node_count=3)
    spec = create_mlp_spec([600] * 7)
    federation = start_federation(cluster, tmp_path, 8, spec=spec)
    updates = [federation.create_update(seed) for seed in range(8)]
    clients = list(federation.clients.values())
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
    coordinator = federation.operator.get_cluster_status().coordinator
    worker = min(cluster.nodes.keys() - {coordinator})

    def has_merge_started():
        status = federation.operator.get_status()
        return status.latest_version or (status.merge_progress and status.merge_progress.completed_task_count)

    wait_until(has_merge_started, "the first merge task")
    getattr(cluster, fault)(worker)
    version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert version.model_digest == merge_updates(spec, updates).model_digest
    logs = "".join(node.log_path.read_text() for node in cluster.nodes.values())
    assert "cannot be published yet" not in logs  # The first attempt finished.


def flip_bits_in_mapped_replicas(process):
    """Corrupt the replicas that a merge has already verified. Return their number."""
    paths = set()
    for child in process.children(recursive=True):
        with suppress(psutil.Error):
            paths |= {Path(region.path) for region in child.memory_maps()}
    paths = {path for path in paths if path.parent.name == "chunks"}
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for offset in random.Random(0).sample(range(0, 2**20, 4), 100):
                (byte,) = os.pread(file.fileno(), 1, offset + 2)
                os.pwrite(file.fileno(), bytes([byte ^ 4]), offset + 2)
    return len(paths)


def test_bits_that_flip_during_a_merge_do_not_reach_the_model(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    spec = create_mlp_spec([600] * 7)
    federation = start_federation(cluster, tmp_path, 8, spec=spec)
    updates = [federation.create_update(seed) for seed in range(8)]
    clients = list(federation.clients.values())
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
    coordinator = psutil.Process(cluster.nodes[federation.operator.get_cluster_status().coordinator].pid)

    def has_merge_started():
        progress = federation.operator.get_status().merge_progress
        return progress and progress.completed_task_count

    def has_flipped_bits():
        if has_merge_started():
            return flip_bits_in_mapped_replicas(coordinator)
        return federation.operator.get_status().latest_version

    wait_until(has_flipped_bits, "the merge to map a replica")
    version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert version.model_digest == merge_updates(spec, updates).model_digest
