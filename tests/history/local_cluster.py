"""A cluster of instrumented nodes with real etcd members on this machine."""

import asyncio
import os
import subprocess
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path

from fedmerge.node.config import NodeConfig
from tests.history.instrumented_node import identify_content, read_control
from tests.history.network import BIND_ADDRESS, Network
from tests.support.cluster import FaultCluster
from tests.support.etcd import find_leader


class InstrumentedCluster(FaultCluster):
    def __init__(self, data_directory, node_count=3, environment=None, uses_result_files=False, **options):
        paths = [str(Path(__file__).parents[2]), *filter(None, [os.environ.get("PYTHONPATH")])]
        environment = {"PYTHONPATH": ":".join(paths), **(environment or {})}
        super().__init__(data_directory, node_count, "etcd", environment=environment, **options)
        self.control_directory = self.data_directory / "control"
        self._uses_result_files = uses_result_files

    def prepare(self):
        super().prepare()
        self.control_directory.mkdir(exist_ok=True)
        if self._uses_result_files:
            (self.control_directory / "result-files").touch()
        for node in self.nodes.values():
            node.command[:3] = sys.executable, "-m", "tests.history.instrumented_node", self.control_directory
        self.connect_nodes()

    def connect_nodes(self):
        self.network = Network([node.config.api_port for node in self.nodes.values()])
        for node in self.nodes.values():
            config = NodeConfig.read_unresolved(node.config_path)
            config.model_copy(update={"bind_address": BIND_ADDRESS}).save(node.config_path)

    def close(self):
        self.kill(*self.nodes)
        super().close()
        if hasattr(self, "network"):
            self.network.close()

    def run_command(self, node, *arguments):
        """Run it through the node's wrapper, which gives it the simulated clock."""
        command = [*node.command[: node.command.index("node")], *arguments, "--config", node.config_path]
        result = subprocess.run(command, env=os.environ | node.environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr

    def find_etcd_leader(self):
        return asyncio.run(find_leader(self))

    def list_chunk_paths(self, name):
        return sorted(self.nodes[name].config.data_directory.glob("chunks/chunks/*"))

    def cut_power(self, *names):
        """Kill the nodes, and delete each chunk whose content or directory entry was not synced."""
        self.kill(*names)
        for name in names:
            synced = set(read_control(self.control_directory / f"{name}.synced").split())
            for path in self.list_chunk_paths(name):
                if not {path.name, identify_content(path.stat())} <= synced:
                    path.unlink()

    def mark_disk_synced(self, name):
        """Make a disk that the test has changed survive ``cut_power``."""
        with (self.control_directory / f"{name}.synced").open("a") as log:
            for path in self.list_chunk_paths(name):
                with suppress(FileNotFoundError):  # The running node can delete a listed chunk.
                    print(path.name, identify_content(path.stat()), file=log)

    def count_replicas(self, excluded_paths=()):
        """Return, by object id, the fewest replicas that one of its chunks has on the disks."""
        paths = [path for name in self.nodes for path in self.list_chunk_paths(name)]
        counts = Counter(path.name for path in paths if path not in excluded_paths)
        minima = {}
        for file_name, count in counts.items():
            object_id = file_name.rpartition(".")[0]
            minima[object_id] = min(count, minima.get(object_id, count))
        return minima
