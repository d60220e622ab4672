"""Finds a link that passes heartbeats and drops large packets, as one with a wrong MTU does.

A transfer's own duration cannot show that, because a slow link or disk delays it too. A *probe* is a request
that needs one large packet, and no disk.
"""

import asyncio
import logging
from collections.abc import Coroutine
from typing import TypeVar

from aiohttp import web

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")

_PROBE_PATH = "/internal/probe"
_PROBE_BODY = bytes(9216)  # The largest jumbo frame.
_CHECKS_PER_TIMEOUT = 5


class LinkProber:
    """A link is broken from a probe that times out while the peer answers heartbeats, until one passes."""

    def __init__(self, peers: PeerClient, timeout_seconds: float) -> None:
        self._peers = peers
        self._timeout_seconds = timeout_seconds
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._broken_names = peers.transfers.broken_names

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_PROBE_PATH, _handle_probe)

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())

    async def run_transfer(self, node: NodeRecord, transfer: Coroutine[None, None, _Result]) -> _Result:
        """Return the result of ``transfer``, or raise ``UnavailableError`` once its link is broken."""
        task = asyncio.create_task(transfer)
        try:
            while node.name not in self._broken_names:
                await asyncio.wait([task], timeout=self._timeout_seconds / _CHECKS_PER_TIMEOUT)
                if task.done():
                    return task.result()
                if node.name not in self._probes:
                    self._probes[node.name] = asyncio.create_task(self._probe_link(node))
        finally:
            await cancel_tasks([task])
        message = f"Node {node.name} answers heartbeats, but receives no large packets. Check the MTU."
        raise UnavailableError("peer_unreachable", message)

    async def _probe_link(self, node: NodeRecord) -> None:
        try:
            while True:
                response_count = self._peers.response_counts[node.name]
                try:
                    async with asyncio.timeout(self._timeout_seconds):
                        await self._peers.request_bytes(node, "POST", _PROBE_PATH, data=_PROBE_BODY)
                    self._broken_names.discard(node.name)
                    await asyncio.sleep(self._timeout_seconds)  # Limits the probes of a slow link.
                    return
                except TimeoutError:
                    if self._peers.response_counts[node.name] > response_count:
                        if node.name not in self._broken_names:
                            logger.warning("Large packets do not reach node %s. Check the MTU", node.name)
                        self._broken_names.add(node.name)
        except FedmergeError as error:
            logger.debug("The probe of node %s failed: %s", node.name, error)
        finally:
            self._broken_names.discard(node.name)
            del self._probes[node.name]


async def _handle_probe(request: web.Request) -> web.Response:
    await request.read()
    return web.Response(status=204)
