"""The server on a voter's admission port, and its client. Both work while etcd has no quorum or no space."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import AbstractAsyncContextManager, suppress
from http import HTTPStatus

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler
from yarl import URL

from fedmerge.cluster.etcd.admission import VoterReport
from fedmerge.cluster.etcd.crl import read_revoked_serials
from fedmerge.cluster.etcd.process import derive_admission_url
from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import UnavailableError
from fedmerge.membership.peers import encode_peer_errors
from fedmerge.membership.tls import get_peer_identity
from fedmerge.node.config import NodeConfig
from fedmerge.node.listener import serve_application

logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_SECONDS = 2
REPORT_PATH = "/report"
CREATION_PATH = "/creation"


def serve_routes(config: NodeConfig, routes: Iterable[web.RouteDef]) -> AbstractAsyncContextManager[None]:
    @web.middleware
    async def refuse_revoked_certificate(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            revoked_serials = read_revoked_serials(config)
        except OSError as error:  # Status 403 would make the caller exit as a retired node.
            message = f"Reading the certificate revocation list failed: {error}."
            logger.error("%s", message)
            raise UnavailableError("disk_error", message) from error
        if get_peer_identity(request)[1] in revoked_serials:
            raise web.HTTPForbidden
        return await handler(request)

    application = web.Application(middlewares=[encode_peer_errors, refuse_revoked_certificate])
    application.add_routes(routes)
    port = URL(derive_admission_url(str(config.candidate_url))).port
    assert port is not None
    return serve_application(application, config.bind_address, port, config.tls.create_peer_server_context())


def create_session(
    config: NodeConfig, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=config.tls.create_client_context()),
        timeout=aiohttp.ClientTimeout(total=timeout_seconds),
    )


async def fetch_report(session: aiohttp.ClientSession, url: str, /, **query: str) -> VoterReport:
    endpoint = derive_admission_url(url) + REPORT_PATH
    async with session.get(endpoint, params=query, raise_for_status=True) as response:
        return VoterReport.decode_stored(await response.read())


async def has_voter_with_status(
    config: NodeConfig, path: str, status: HTTPStatus, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
) -> bool:
    """Request ``path`` from the other voters. Return True as soon as one answers with ``status``."""

    async def has_status(url: str) -> bool:
        with suppress(aiohttp.ClientError, OSError):
            async with session.get(derive_admission_url(url) + path) as response:
                return response.status == status
        return False

    async with create_session(config, timeout_seconds) as session:
        urls = [url for url in config.load_voter_list().voters if url != config.candidate_url]
        requests = [asyncio.create_task(has_status(url)) for url in urls]
        try:
            for request in asyncio.as_completed(requests):
                if await request:
                    return True
            return False
        finally:
            await cancel_tasks(requests)


async def is_certificate_revoked(config: NodeConfig) -> bool:
    """etcd closes the connection of a retired node without a reason, so that node asks here."""
    return await has_voter_with_status(config, "/", HTTPStatus.FORBIDDEN)
