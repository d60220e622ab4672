"""Destroys a cluster's metadata or commit logs, and recovers it as the operator guide says."""

import shutil
import socket
from contextlib import contextmanager
from unittest import mock

import pytest

from fedmerge import AuthenticationError
from fedmerge.cluster.recovery import restore
from fedmerge.metadata.sqlite import create_database
from fedmerge.node.commit_log.peers import get_log_directory, read_intact_log
from tests.support.commands import run_json_command
from tests.support.waiting import wait_until


def run_cluster_command(cluster, *arguments):
    """Run it with the first node's configuration."""
    return run_json_command("cluster", *arguments, "--config", next(iter(cluster.nodes.values())).config_path)


def delete_etcd_data(cluster, *names):
    cluster.kill(*names)
    for name in names:
        for path in cluster.nodes[name].config.data_directory.glob("etcd*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def delete_metadata(cluster):
    """Kill all nodes, and leave an empty SQLite database or no etcd data."""
    delete_etcd_data(cluster, *cluster.nodes)
    if database_paths := list(cluster.data_directory.glob("metadata.sqlite*")):
        for path in database_paths:
            path.unlink()
        create_database(cluster.data_directory / "metadata.sqlite")


def delete_commit_logs(cluster, *names):
    """Kill the nodes ``names``, by default all, and delete their logs."""
    cluster.kill(*(names or cluster.nodes))
    for name in names or cluster.nodes:
        shutil.rmtree(get_log_directory(cluster.nodes[name].config), ignore_errors=True)


@contextmanager
def revert_commit_logs(cluster, directory, includes_marks=False):
    """At the exit, kill the nodes and put back the logs of the entry, which stay original as in an image.

    With ``includes_marks``, the image is of the whole machine, so the data directories prove no later state.
    """
    paths = {name: get_log_directory(node.config).parent for name, node in cluster.nodes.items()}
    cluster.kill(*cluster.nodes)
    for name, path in paths.items():
        path.rename(directory / f"image-{name}")
    cluster.restart(*cluster.nodes)
    yield
    cluster.kill(*cluster.nodes)
    for name, path in paths.items():
        shutil.rmtree(path)
        (directory / f"image-{name}").rename(path)
        if includes_marks:
            (cluster.nodes[name].config.data_directory / "commit-log-mark.json").unlink()


def is_listening(node):
    with socket.socket() as connection:
        return connection.connect_ex((node.config.address, node.config.peer_port)) == 0


def start_for_recovery(*nodes):
    """Wait until they answer, because a recovery takes a node for absent after a few seconds."""
    for node in nodes:
        node.start()
    wait_until(lambda: all(map(is_listening, nodes)), "the peer ports")


def start_metadata_only(node):
    node.command.append("--metadata-only")
    start_for_recovery(node)
    node.command.pop()


def restore_backup(cluster, *arguments, names=()):
    """Delete the metadata, and run ``cluster restore`` with the nodes ``names``, by default all."""
    delete_metadata(cluster)
    nodes = [cluster.nodes[name] for name in names or cluster.nodes]
    uses_etcd = nodes[0].config.metadata.backend == "etcd"
    if uses_etcd:
        start_for_recovery(*nodes)
    with mock.patch.object(restore, "_LOG_TIMEOUT_SECONDS", 0):  # No other node starts meanwhile.
        document = run_cluster_command(cluster, "restore", *arguments)
    for node in () if uses_etcd else nodes:
        node.start()
    cluster.wait_until_ready(nodes)
    return document


def revert_to_backup(cluster, path):
    """Lose every commit after the backup, and keep its tokens."""
    return restore_backup(cluster, path, "--undo-revocations")


def wait_until_logged(cluster, text, *names):
    """Wait until a value in the log of each of ``names``, by default all nodes, contains ``text``."""

    def is_logged(name):
        log = read_intact_log(cluster.nodes[name].config)
        return log and any(text.encode() in entry.value for entry in log.snapshot.entries.values())

    wait_until(lambda: all(map(is_logged, names or cluster.nodes)), f"{text} in the commit logs")


def assert_refused(*clients, code="invalid_token"):
    for client in clients:
        with pytest.raises(AuthenticationError) as error:
            client.get_status()
        assert error.value.code == code
