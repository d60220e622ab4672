"""Reads and marks the nodes' commit logs, while no metadata store works."""

import asyncio
from collections.abc import Iterable
from contextlib import AbstractAsyncContextManager, suppress

from aiohttp import web

from fedmerge.cluster.provisioning import ClusterDirectory
from fedmerge.errors import FedmergeError, NotFoundError
from fedmerge.membership.peers import PeerClient, UnknownRouteError, encode_peer_errors
from fedmerge.membership.records import NodeRecord
from fedmerge.metadata.backup_file import decode_backup
from fedmerge.metadata.commit_log import mark_superseded
from fedmerge.metadata.snapshots import Snapshot
from fedmerge.node.commit_log import peers
from fedmerge.node.commit_log.peers import DiskReport
from fedmerge.node.config import NodeConfig, SqliteConfig
from fedmerge.node.listener import serve_application
from fedmerge.storage.records import ChunkHeader

_READ_TIMEOUT_SECONDS = 120.0  # A node verifies its whole log before it answers.


def serve_log(config: NodeConfig) -> AbstractAsyncContextManager[object]:
    """Answer ``LogCollector``, on a node whose services do not run."""
    application = web.Application(middlewares=[encode_peer_errors])
    peers.add_recovery_routes(application, config)
    context = config.tls.create_peer_server_context()
    return serve_application(application, config.bind_address, config.peer_port, context)


class LogCollector:
    """``reports`` are by node name. Create the object inside the event loop."""

    def __init__(self, config: NodeConfig) -> None:
        self.reports: dict[str, DiskReport] = {}
        self._local_configs = {item.name: item for item in (*list_sibling_configs(config), config)}
        self._remote_nodes: dict[str, NodeRecord] = {}
        self._peers = PeerClient(config.tls.create_client_context())

    async def aclose(self) -> None:
        await self._peers.close()

    async def collect_reports(self, nodes: Iterable[NodeRecord]) -> None:
        """Ask each of ``nodes``, and each node that a log names, unless it has answered before."""
        for name in self._local_configs.keys() - self.reports.keys():
            self.reports[name] = await asyncio.to_thread(peers.create_disk_report, self._local_configs[name])
        known_nodes, asked_urls = list(nodes), set[str]()
        while True:
            known_nodes += (
                node for report in self.reports.values() if report.log for node in report.log.nodes
            )
            pending = {
                node.peer_url: node
                for node in known_nodes
                if node.is_member and node.name not in self.reports and node.peer_url not in asked_urls
            }
            if not pending:
                return
            asked_urls.update(pending)
            await asyncio.gather(*map(self._fetch_report, pending.values()))

    async def fetch_snapshot(self, name: str) -> Snapshot:
        if name in self._remote_nodes:
            content = await self._fetch_bytes(self._remote_nodes[name], peers.LOG_PATH)
            return decode_backup(content, f"The commit log of node {name}")
        if log := await asyncio.to_thread(peers.read_intact_log, self._local_configs[name]):
            return log.snapshot
        raise NotFoundError("no_commit_log", f"Node {name} has no intact commit log.")

    async def fetch_headers(self, node: NodeRecord, replica_names: Iterable[str]) -> tuple[ChunkHeader, ...]:
        """A node of release 0.4.0 returns none."""
        request = peers.HeaderRequest(replica_names=frozenset(replica_names))
        if config := self._local_configs.get(node.name):
            return (await asyncio.to_thread(peers.read_replica_headers, config, request)).headers
        try:
            content = await self._peers.request_bytes(
                node,
                "POST",
                peers.HEADERS_PATH,
                data=request.model_dump_json().encode(),
                read_timeout_seconds=_READ_TIMEOUT_SECONDS,
            )
        except UnknownRouteError:
            return ()
        return peers.HeaderList.decode_stored(content).headers

    async def mark_log_superseded(self, node: NodeRecord, epoch_number: int) -> bool:
        """Return whether the mark is durable."""
        with suppress(FedmergeError, OSError):
            if config := self._local_configs.get(node.name):
                await asyncio.to_thread(mark_superseded, peers.get_log_directory(config), epoch_number)
            else:
                await self._peers.request_bytes(
                    node,
                    "POST",
                    peers.SUPERSEDE_PATH,
                    params={"epoch": epoch_number},
                    read_timeout_seconds=_READ_TIMEOUT_SECONDS,
                )
            return True
        return False

    async def _fetch_report(self, node: NodeRecord) -> None:
        with suppress(FedmergeError, OSError):
            report = DiskReport.decode_stored(await self._fetch_bytes(node, peers.REPORT_PATH))
            self.reports[report.node], self._remote_nodes[report.node] = report, node

    async def _fetch_bytes(self, node: NodeRecord, path: str) -> bytes:
        return await self._peers.request_bytes(node, "GET", path, read_timeout_seconds=_READ_TIMEOUT_SECONDS)


def list_sibling_configs(config: NodeConfig) -> list[NodeConfig]:
    """Only ``cluster up`` uses SQLite, and it keeps all bundles beside the database."""
    if not isinstance(config.metadata, SqliteConfig):
        return []
    bundles = ClusterDirectory(config.metadata.path.parent / "nodes")
    return [NodeConfig.load(path) for path in bundles.list_config_paths()]
