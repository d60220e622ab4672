"""A commit wakes the polls of every node, and an idle poll replaces a lost notification."""

import time

from fedmerge import Client
from fedmerge.cluster.local import LocalCluster
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

NODE_SCRIPT = """
from fedmerge.node import activity
{}
import runpy
runpy.run_module("fedmerge", run_name="__main__")
"""
IDLE_AFTER_SECONDS = 2.5


class PatchedCluster(LocalCluster):
    def __init__(self, data_directory, script):
        super().__init__(data_directory, 3, thread_count=1)
        self._script = script

    def add_node(self, config_path):
        node = super().add_node(config_path)
        node.command[1:3] = ["-c", self._script]
        return node


def test_commit_on_any_node_wakes_an_idle_cluster(tmp_path):
    with PatchedCluster(
        tmp_path / "cluster", NODE_SCRIPT.format("activity.IDLE_INTERVAL_SECONDS = 3600")
    ) as cluster:
        federation = start_federation(cluster, tmp_path, 1, max_rounds_per_week=10)
        for number, node in enumerate(cluster.nodes.values(), start=1):
            config_path = tmp_path / f"{node.name}.toml"
            credentials = federation.clients["member-00"].credentials
            credentials.model_copy(update={"endpoints": (node.config.url,)}).save(config_path)
            client = Client(config_path)
            time.sleep(IDLE_AFTER_SECONDS)
            receipt = client.upload(federation.create_update(number, number - 1 or None))
            assert client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number == number


def test_rounds_are_published_if_every_notification_is_lost(tmp_path):
    script = NODE_SCRIPT.format("activity.ClusterActivity.report_commit = lambda self: None")
    with PatchedCluster(tmp_path / "cluster", script) as cluster:
        time.sleep(IDLE_AFTER_SECONDS)
        assert start_federation(cluster, tmp_path, 1).run_round().number == 1
