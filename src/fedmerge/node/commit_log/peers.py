"""What a node tells a recovery about its disk. It answers without the metadata store."""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from fedmerge.errors import IntegrityError, NotFoundError
from fedmerge.formats.schema import Schema
from fedmerge.membership.records import NODE_PREFIX, NodeRecord, NodeRetiredError
from fedmerge.membership.tls import get_peer_identity
from fedmerge.metadata.backup_file import encode_backup
from fedmerge.metadata.commit_log import LogContent, mark_superseded, read_log
from fedmerge.metadata.keys import AUDIT_PREFIX
from fedmerge.metadata.snapshots import Epoch, Position
from fedmerge.node.commit_log.high_water_mark import HighWaterMark, is_log_original, read_mark
from fedmerge.node.config import NodeConfig
from fedmerge.rounds.history.pages import AUDIT_PAGE_PREFIX
from fedmerge.rounds.keys import FEDERATION_PREFIX
from fedmerge.rounds.records import Federation
from fedmerge.rounds.recovery.ancestry import find_page_time
from fedmerge.storage.records import ChunkHeader
from fedmerge.storage.replica_file import read_header

logger = logging.getLogger(__name__)

LOG_PATH = "/internal/commit-log"
REPORT_PATH = LOG_PATH + "/report"
SUPERSEDE_PATH = LOG_PATH + "/supersede"
HEADERS_PATH = LOG_PATH + "/replica-headers"


class LogSummary(Schema):
    """``audit_keys`` and ``page_time`` relate the log to states of earlier releases.

    A node of 0.4.0 sends no ``epoch`` and no ``page_time``.
    """

    cluster_id: str
    position: Position
    time: float
    is_original: bool
    superseding_epoch: int
    nodes: list[NodeRecord]
    federations: list[Federation]
    audit_keys: frozenset[str]
    epoch: Epoch | None = None
    page_time: float | None = None


class DiskReport(Schema):
    """``replica_names`` have the form ``OBJECT_ID.CHUNK_INDEX``."""

    node: str
    log: LogSummary | None
    replica_names: frozenset[str]
    mark: HighWaterMark | None = None


class HeaderRequest(Schema):
    replica_names: frozenset[str]


class HeaderList(Schema):
    headers: tuple[ChunkHeader, ...]


def get_log_directory(config: NodeConfig) -> Path:
    """The log is outside the data directory, which a restore replaces with an older copy."""
    return config.revocation_file.parent / "commit-log" / config.name


def read_intact_log(config: NodeConfig, prefixes: tuple[str, ...] = ("",)) -> LogContent | None:
    try:
        return read_log(get_log_directory(config), prefixes)
    except IntegrityError as error:
        logger.warning("%s It is ignored", error.message)
        return None


def read_logged_nodes(config: NodeConfig) -> list[NodeRecord]:
    content = read_intact_log(config, (NODE_PREFIX,))
    return content.snapshot.list_records(NODE_PREFIX, NodeRecord) if content else []


def create_disk_report(config: NodeConfig) -> DiskReport:
    summary = None
    if content := read_intact_log(config, (NODE_PREFIX, FEDERATION_PREFIX, AUDIT_PAGE_PREFIX)):
        snapshot = content.snapshot
        summary = LogSummary(
            cluster_id=snapshot.epoch.cluster_id,
            position=snapshot.position,
            time=snapshot.time,
            is_original=is_log_original(config, content),
            superseding_epoch=content.superseding_epoch,
            nodes=snapshot.list_records(NODE_PREFIX, NodeRecord),
            federations=[f for f in snapshot.list_records(FEDERATION_PREFIX, Federation) if not f.is_deleted],
            audit_keys=frozenset(key for key in snapshot.entries if key.startswith(AUDIT_PREFIX)),
            epoch=snapshot.epoch,
            page_time=find_page_time(snapshot),
        )
    replica_names = frozenset(path.name for path in _list_replica_paths(config))
    return DiskReport(node=config.name, log=summary, replica_names=replica_names, mark=read_mark(config))


def read_replica_headers(config: NodeConfig, request: HeaderRequest) -> HeaderList:
    """The result omits the replicas that are absent, unreadable or truncated."""
    headers = []
    for path in _list_replica_paths(config):
        if path.name in request.replica_names:
            with suppress(OSError), path.open("rb") as file:
                headers.append(read_header(path.name, file.fileno()))
    return HeaderList(headers=tuple(filter(None, headers)))


def _list_replica_paths(config: NodeConfig) -> Iterator[Path]:
    return config.data_directory.glob("chunks/chunks/*")


def add_recovery_routes(application: web.Application, config: NodeConfig) -> None:
    def check_caller(request: web.Request, nodes: list[NodeRecord]) -> None:
        name, serial = get_peer_identity(request)
        if any(node.name == name and not node.accepts_certificate(serial) for node in nodes):
            raise NodeRetiredError(name)

    async def handle_report(request: web.Request) -> web.Response:
        report = await asyncio.to_thread(create_disk_report, config)
        check_caller(request, report.log.nodes if report.log else [])
        return web.json_response(text=report.model_dump_json())

    async def handle_download(request: web.Request) -> web.Response:
        if (content := await asyncio.to_thread(read_intact_log, config)) is None:
            raise NotFoundError("no_commit_log", f"Node {config.name} has no intact commit log.")
        check_caller(request, content.snapshot.list_records(NODE_PREFIX, NodeRecord))
        return web.Response(body=await asyncio.to_thread(encode_backup, content.snapshot))

    async def handle_supersede(request: web.Request) -> web.Response:
        check_caller(request, await asyncio.to_thread(read_logged_nodes, config))
        await asyncio.to_thread(mark_superseded, get_log_directory(config), int(request.query["epoch"]))
        return web.Response(status=204)

    async def handle_headers(request: web.Request) -> web.Response:
        check_caller(request, await asyncio.to_thread(read_logged_nodes, config))
        header_request = HeaderRequest.decode_stored(await request.content.read())
        headers = await asyncio.to_thread(read_replica_headers, config, header_request)
        return web.json_response(text=headers.model_dump_json())

    application.router.add_post(HEADERS_PATH, handle_headers)
    application.router.add_post(SUPERSEDE_PATH, handle_supersede)
    application.router.add_get(REPORT_PATH, handle_report)
    application.router.add_get(LOG_PATH, handle_download)
