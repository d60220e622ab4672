"""A cluster on this machine, with one process per node."""

import math
import os
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Literal, Self

import urllib3

from fedmerge.cluster.etcd.process import find_etcd
from fedmerge.cluster.locking import lock_directory
from fedmerge.cluster.ports import LOOPBACK_ADDRESS, PortBlock, reserve_free_ports
from fedmerge.cluster.provisioning import ClusterDirectory, NodeLocation
from fedmerge.errors import ConflictError, FedmergeError, InvalidInputError, UnavailableError
from fedmerge.formats.credentials import Credentials
from fedmerge.metadata.sqlite import create_database
from fedmerge.node.config import NodeConfig, SqliteConfig
from fedmerge.protocol.operator_messages import ClusterStatus
from fedmerge.protocol.routes import ROUTES

MetadataBackend = Literal["sqlite", "etcd"]

DEFAULT_NODE_COUNT = 3
MAX_NODE_COUNT = 64
_READY_TIMEOUT_SECONDS = 180.0
_STOP_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.05
_LOG_TAIL_LINE_COUNT = 15


class NodeProcess:
    """One ``fedmerge node``. ``command`` and ``environment`` may be changed between starts."""

    def __init__(self, config_path: Path, environment: Mapping[str, str]) -> None:
        self.config_path = config_path
        self.config = NodeConfig.load(config_path)
        self.log_path = config_path.with_name("node.log")
        self.command = [
            sys.executable,
            "-m",
            "fedmerge",
            "node",
            "--config",
            str(config_path),
            "--supervised",
        ]
        self.environment = dict(environment)
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def name(self) -> str:
        return self.config.name

    @property
    def pid(self) -> int | None:
        return self._process.pid if self._process and self.exit_code is None else None

    @property
    def exit_code(self) -> int | None:
        return self._process.poll() if self._process else None

    def start(self) -> None:
        """Start the process, or kill and start it again.

        The node exits when its standard input closes, which happens however this process ends. Its own
        process group lets signals reach its etcd member too, and keeps Ctrl-C away from it.
        """
        self.kill()
        with self.log_path.open("ab") as log:
            self._process = subprocess.Popen(
                self.command,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                env={**os.environ, **self.environment},
                process_group=0,
            )

    def send_signal(self, signal_number: int) -> None:
        """Signal the node and its etcd member."""
        if (pid := self.pid) is not None:  # Read once: the process can exit between two reads.
            with suppress(ProcessLookupError):
                os.killpg(pid, signal_number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        if self._process is not None:
            self._process.communicate()
            self._process.stdin = None  # communicate() fails on a pipe that it has already closed.

    def stop(self) -> None:
        stop_nodes([self])

    def request_stop(self) -> None:
        """Signal only the node, which stops its etcd member after its last request."""
        if self._process is not None:
            self._process.terminate()
        self.send_signal(signal.SIGCONT)

    def read_log_tail(self) -> str:
        return "\n".join(self.log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:])


def stop_nodes(nodes: Sequence[NodeProcess]) -> None:
    """Shut ``nodes`` down gracefully, and kill those that exceed the timeout."""
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    try:
        for node in nodes:
            node.request_stop()
        while any(node.pid for node in nodes) and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_SECONDS)
    finally:
        for node in nodes:
            node.kill()


class LocalCluster:
    """A context manager that creates or resumes the cluster in ``data_directory``, and is ready on entry.

    ``node_count`` and ``metadata`` default to the stored values, or else to 3 and SQLite. ``thread_count``
    is each node's number of merge threads. ``operator_config_path`` exists only while the cluster runs.
    The nodes of a new cluster get ``zones`` in rotation, and a receipt needs ``replica_count`` replicas.
    """

    def __init__(
        self,
        data_directory: str | os.PathLike[str],
        node_count: int | None = None,
        metadata: MetadataBackend | None = None,
        thread_count: int | None = None,
        environment: Mapping[str, str] | None = None,
        *,
        zones: Sequence[str] = (),
        replica_count: int | None = None,
    ) -> None:
        if node_count is not None and not 2 <= node_count <= MAX_NODE_COUNT:
            raise InvalidInputError(
                "invalid_node_count",
                f"The node count is {node_count}; expected 2 to {MAX_NODE_COUNT} for two replicas.",
            )
        self.data_directory = Path(data_directory).absolute()
        self.operator_config_path = self.data_directory / "operator.toml"
        self.bundles = ClusterDirectory(self.data_directory / "nodes")
        self.nodes: dict[str, NodeProcess] = {}
        self._node_count = node_count
        self._metadata = metadata
        self._zones = zones
        self._replica_count = replica_count
        self._thread_count = thread_count
        self._environment = environment or {}
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        try:
            self.prepare()
            for node in self.nodes.values():
                node.start()
            self.wait_until_ready()
            Credentials.load(self.bundles.operator_config_path).save(self.operator_config_path)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._resources.close()

    def prepare(self) -> None:
        """Lock the directory, provision or check it, and fill ``nodes`` without starting them."""
        self.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._resources.enter_context(lock_directory(self.data_directory))
        if self.bundles.operator_config_path.exists():
            self._resume_bundles()
        elif self.operator_config_path.exists():
            raise ConflictError(
                "cluster_exists",
                f"{self.operator_config_path} belongs to another cluster. Use a new directory.",
            )
        else:
            self._provision_bundles()
        self.operator_config_path.unlink(missing_ok=True)
        self._resources.callback(self.operator_config_path.unlink, missing_ok=True)
        for path in self.bundles.list_config_paths():
            self.add_node(path)
        self._resources.callback(lambda: stop_nodes(list(self.nodes.values())))

    def add_node(self, config_path: Path) -> NodeProcess:
        """Supervise the node of a bundle, without starting it. The nodes share this machine's cores."""
        node = NodeProcess(config_path, self._environment)
        share = math.ceil(node.config.thread_count / len(self.bundles.list_config_paths()))
        node.command += ["--threads", str(self._thread_count or share)]
        self.nodes[node.name] = node
        return node

    def wait_until_ready(self, nodes: Sequence[NodeProcess] | None = None) -> None:
        """Wait until each of ``nodes`` (default: all) sees a coordinator and all the others."""
        credentials = Credentials.load(self.bundles.operator_config_path)
        deadline = time.monotonic() + _READY_TIMEOUT_SECONDS
        with urllib3.PoolManager(
            ssl_context=ssl.create_default_context(cadata=credentials.ca_certificate),
            headers={"Authorization": f"Bearer {credentials.token}"},
            retries=False,
            timeout=10,
        ) as pool:
            while True:
                # A node that the operator has retired exits with status 0.
                expected = [node for node in nodes or self.nodes.values() if node.exit_code != 0]
                for node in expected:
                    if node.exit_code is not None:
                        raise FedmergeError(
                            "node_failed", f"Node {node.name} exited:\n{node.read_log_tail()}"
                        )
                pending = next((node for node in expected if not _is_ready(pool, node, expected)), None)
                if pending is None:
                    return
                if time.monotonic() > deadline:
                    message = f"Node {pending.name} did not become ready:\n{pending.read_log_tail()}"
                    raise UnavailableError("cluster_not_ready", message)
                time.sleep(_POLL_INTERVAL_SECONDS)

    def _provision_bundles(self) -> None:
        sqlite = None
        if self._metadata == "etcd":
            find_etcd()
        else:
            create_database(self.data_directory / "metadata.sqlite")
            sqlite = SqliteConfig(path=Path("../../metadata.sqlite"))
        self.bundles.provision(self._create_locations(), sqlite, self._replica_count)

    def _create_locations(self) -> list[NodeLocation]:
        locations = []
        for index in range(self._node_count or DEFAULT_NODE_COUNT):
            ports = reserve_free_ports()
            self._resources.callback(ports.release)
            zone = self._zones[index % len(self._zones)] if self._zones else None
            locations.append(
                NodeLocation(f"node-{index + 1}", LOOPBACK_ADDRESS, LOOPBACK_ADDRESS, ports.port, zone)
            )
        return locations

    def _resume_bundles(self) -> None:
        configs = [NodeConfig.load(path) for path in self.bundles.list_config_paths()]
        backend = configs[0].metadata.backend
        if self._node_count not in (None, len(configs)) or self._metadata not in (None, backend):
            raise ConflictError(
                "cluster_mismatch",
                f"{self.data_directory} holds a cluster of {len(configs)} nodes on {backend}. "
                "Omit --nodes and --metadata to resume it, or use a new directory.",
            )
        for port in {config.api_port for config in configs}:
            self._resources.callback(PortBlock(port).release)
        self.bundles.renew_certificates()


def _is_ready(pool: urllib3.PoolManager, node: NodeProcess, expected: Sequence[NodeProcess]) -> bool:
    try:
        response = pool.request("GET", node.config.url + ROUTES["get_cluster_status"].path)
        if response.status == 401:  # An admin has removed the initial operator.
            return pool.request("GET", node.config.url + ROUTES["get_readiness"].path).status == 200
    except urllib3.exceptions.HTTPError:
        return False
    if response.status != 200:
        return False
    status = ClusterStatus.model_validate_json(response.data)
    pids = {peer.name: peer.pid for peer in status.nodes}
    return pids.get(status.coordinator or "") is not None and all(
        pids.get(peer.name) == peer.pid for peer in expected
    )
