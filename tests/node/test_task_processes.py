"""Faults of a node's task processes and of its replicas cost a merge only time."""

from contextlib import suppress

import numpy as np
import psutil
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.tensor_file import write_model_file
from tests.support.cluster import FaultCluster, is_process_alive
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

SPEC = create_mlp_spec((2400, 400, 10))  # Its first layer has a mapped chunk, and is merged speculatively.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with FaultCluster(tmp_path_factory.mktemp("processes") / "cluster", node_count=2) as cluster:
        yield cluster


def start_round(cluster, directory, last_change=0.02):
    """Upload all updates but one. Return the function that uploads it, and checks the published digest."""
    base = create_random_update(SPEC, 99, "kronecker")
    write_model_file(directory / "initial", base.tensors)
    federation = start_federation(
        cluster, directory, 6, spec=SPEC, importance="kronecker", initial_model=directory / "initial"
    )
    updates = []
    for seed, change in enumerate([0.02] * 5 + [last_change]):
        noise = create_random_update(SPEC, seed, "kronecker").tensors
        weights = {f"weight/{name}": base.tensors[name] + np.float32(change) * noise[name] for name in noise}
        updates.append(Update(base.arrays | weights, 100))
    *clients, last_client = federation.clients.values()
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=False)]

    def finish_round(during_merge=lambda operator: None):
        receipt = last_client.upload(updates[-1])
        during_merge(federation.operator)
        expected = merge_updates(SPEC, updates, base_model=base.tensors, thread_count=1)
        version = last_client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        assert version.model_digest == expected.model_digest
        return expected

    return receipts, finish_round


def list_descendants(node):
    return psutil.Process(node.pid).children(recursive=True)


def test_round_with_a_discounted_input_discards_its_speculative_results(cluster, tmp_path):
    _, finish_round = start_round(cluster, tmp_path, last_change=0.035)
    assert 0 < min(report.weight_factor for report in finish_round().input_reports.values()) < 1
    assert any("; repeated " in node.log_path.read_text() for node in cluster.nodes.values())


def test_replicas_that_were_corrupted_before_the_seal_are_replaced_within_the_merge(cluster, tmp_path):
    receipts, finish_round = start_round(cluster, tmp_path)
    for node, receipt in zip(cluster.nodes.values(), receipts, strict=False):
        [path] = node.config.data_directory.glob(f"chunks/chunks/{receipt.upload_id}.0")
        with path.open("r+b") as file:
            pages = file.read(8192)
            file.seek(0)
            file.write(pages[4096:] + pages[:4096])  # A sum would not detect this.
    finish_round()
    assert any([*node.config.data_directory.glob("chunks/corrupt/*")] for node in cluster.nodes.values())


def test_merge_survives_killed_fork_servers_and_task_processes(cluster, tmp_path):
    def kill_task_processes():
        servers = [
            server for node in cluster.nodes.values() for server in psutil.Process(node.pid).children()
        ]
        with suppress(psutil.NoSuchProcess):
            processes = [task for server in servers for job in server.children() for task in job.children()]
            for process in processes:
                process.kill()
            return processes

    _, finish_round = start_round(cluster, tmp_path)
    for node in cluster.nodes.values():
        [server] = psutil.Process(node.pid).children()
        server.kill()
    finish_round(
        lambda operator: wait_until(lambda: kill_task_processes() or operator.get_latest_version(), "a task")
    )
    wait_until(
        lambda: all(len(list_descendants(node)) == 1 for node in cluster.nodes.values()),
        "only the fork servers to remain",
    )


def test_no_process_outlives_its_node(cluster, tmp_path):
    def kill_node_alone(operator):
        name, node = next(iter(cluster.nodes.items()))
        wait_until(lambda: len(list_descendants(node)) > 2 or operator.get_latest_version(), "a task process")
        descendants = list_descendants(node)
        psutil.Process(node.pid).kill()
        wait_until(lambda: not any(map(is_process_alive, descendants)), "the node's processes to exit")
        cluster.restart(name)

    start_round(cluster, tmp_path)[1](kill_node_alone)
