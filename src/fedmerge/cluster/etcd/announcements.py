"""Voters announce themselves, because one with an empty disk knows only its bundle's, which may have left."""

import asyncio
from contextlib import suppress

import aiohttp
from aiohttp import web

from fedmerge.cluster.etcd.process import derive_admission_url
from fedmerge.cluster.etcd.voter_api import create_session
from fedmerge.cluster.etcd.voter_list import VoterListUpdater
from fedmerge.node.config import NodeConfig

_PATH = "/announcement"
_INTERVAL_SECONDS = 1.0


def create_announcement_route(updater: VoterListUpdater) -> web.RouteDef:
    async def handle_announcement(request: web.Request) -> web.Response:
        record_caller(updater, request)
        return web.Response(status=204)

    return web.post(_PATH, handle_announcement)


def record_caller(updater: VoterListUpdater, request: web.Request) -> None:
    """The parameter ``url`` names a caller that is a voter or becomes one."""
    with suppress(OSError):
        updater.known_voters.add_urls(request.query.getall("url", []))


async def announce_periodically(config: NodeConfig, updater: VoterListUpdater) -> None:
    own_url = str(config.candidate_url)

    async def send_announcement(url: str) -> None:
        with suppress(aiohttp.ClientError, OSError):
            (await session.post(derive_admission_url(url) + _PATH, params={"url": own_url})).release()

    async with create_session(config) as session, asyncio.TaskGroup() as requests:
        while True:
            if updater.is_voter:
                for url in set(updater.known_voters.list_urls()) - {own_url}:
                    requests.create_task(send_announcement(url))
            await asyncio.sleep(_INTERVAL_SECONDS)
