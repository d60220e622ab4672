"""``cluster up`` as a process."""

import os
import signal
import subprocess
import sys
from contextlib import contextmanager
from types import SimpleNamespace

import psutil
import pytest

from fedmerge.cluster.local import LocalCluster
from fedmerge.errors import FedmergeError
from tests.support.cluster import SINGLE_THREAD_ENVIRONMENT, is_process_alive, wait_until_stopped
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


@contextmanager
def run_cluster_up(directory, *options):
    command = [sys.executable, "-m", "fedmerge", "cluster", "up", "--data-dir", directory, *options]
    config_path = directory / "operator.toml"
    config_path.unlink(missing_ok=True)
    with subprocess.Popen(command, env=os.environ | SINGLE_THREAD_ENVIRONMENT) as process:
        try:
            wait_until(lambda: config_path.exists() or process.poll() is not None)
            children = psutil.Process(process.pid).children(recursive=True)
            yield SimpleNamespace(process=process, children=children, operator_config_path=config_path)
        finally:
            process.kill()


@pytest.mark.parametrize(("metadata", "process_count"), [("sqlite", 6), ("etcd", 9)])
def test_cluster_leaves_no_process_and_resumes_its_state(tmp_path, metadata, process_count):
    """Each node has the process that forks its task processes, and possibly an etcd voter."""
    with run_cluster_up(tmp_path / "cluster", "--metadata", metadata) as cluster:
        status = run_json_command("cluster", "status", "--config", cluster.operator_config_path)
        assert status["coordinator"] in [node["name"] for node in status["nodes"]]
        assert [node["state"] for node in status["nodes"]] == ["active"] * 3
        assert len(cluster.children) == process_count
        federation = start_federation(cluster, tmp_path)
        version = federation.run_round()
        node_process = psutil.Process(status["nodes"][0]["pid"])
        node_process.suspend()
        wait_until_stopped(node_process)  # The kernel sends SIGHUP only to an orphan that is already stopped.
        cluster.process.kill()
        wait_until(lambda: not any(map(is_process_alive, cluster.children)), "the orphans to exit")

    with run_cluster_up(tmp_path / "cluster") as cluster:
        assert federation.operator.get_latest_version().model_digest == version.model_digest
        assert federation.run_round().number == 2
        cluster.process.send_signal(signal.SIGINT if metadata == "sqlite" else signal.SIGTERM)
        assert cluster.process.wait() == 0
        assert not any(map(is_process_alive, cluster.children))
        assert not cluster.operator_config_path.exists()


@pytest.mark.parametrize(
    ("options", "is_running", "code"),
    [
        ({}, True, "directory_in_use"),
        ({"node_count": 5}, False, "cluster_mismatch"),
        ({"metadata": "etcd"}, False, "cluster_mismatch"),
        ({"node_count": 1}, False, "invalid_node_count"),
    ],
)
def test_conflicting_start_is_refused(tmp_path, options, is_running, code):
    first = LocalCluster(tmp_path)
    first.prepare()
    if not is_running:
        first.close()
    with pytest.raises(FedmergeError) as caught, LocalCluster(tmp_path, **options):
        pass
    first.close()
    assert caught.value.code == code


def test_missing_etcd_is_reported(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(FedmergeError, match="etcd-server"), LocalCluster(tmp_path, metadata="etcd"):
        pass
