"""A stopped fork server delays a merge only until a timeout."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psutil
import pytest

from fedmerge.errors import UnavailableError
from fedmerge.node.executor import process_pool
from tests.node.test_early_merge import EarlyRound
from tests.support.cluster import is_process_alive, wait_until_stopped
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_round_publishes_although_all_fork_servers_are_stopped(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    # ``EarlyRound`` waits for a job process on each node, so the longer timeout of the start has ended.
    federation = EarlyRound(cluster, tmp_path).federation
    federation.operator.delete_federation(confirm=federation.name)
    for node in cluster.nodes.values():
        [fork_server] = psutil.Process(node.pid).children()
        fork_server.suspend()
        wait_until_stopped(fork_server)
    assert start_federation(cluster, tmp_path).run_round().number == 1


@pytest.mark.parametrize("document_bytes", [1, 2**24], ids=["buffered", "exceeds_socket_buffer"])
def test_fork_server_that_is_stopped_during_its_start_times_out(monkeypatch, document_bytes):
    monkeypatch.setattr(process_pool, "_SERVER_START_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(process_pool, "_FORK_TIMEOUT_SECONDS", 0.1)
    stopped_processes, start_process = [], process_pool.subprocess.Popen

    def start_stopped_process(*arguments, **options):
        process = start_process(*arguments, **options)
        stopped_processes.append(psutil.Process(process.pid))
        stopped_processes[-1].suspend()
        wait_until_stopped(stopped_processes[-1])
        return process

    monkeypatch.setattr(process_pool.subprocess, "Popen", start_stopped_process)
    with ThreadPoolExecutor(1) as threads, closing(process_pool.ForkServer()) as server:
        with closing(process_pool.ProcessPool(server, 1)) as pool:
            threads.submit(pool.send_job, " " * document_bytes).result(DEFAULT_TIMEOUT_SECONDS)
            with pytest.raises(UnavailableError, match="did not start"):
                threads.submit(pool.run_task, "task", None, None).result(DEFAULT_TIMEOUT_SECONDS)
        server.start()
        wait_until(lambda: not is_process_alive(stopped_processes[0]), "the stopped fork server to exit")
        assert is_process_alive(stopped_processes[-1])
