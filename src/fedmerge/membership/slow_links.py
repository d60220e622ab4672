"""Finds the nodes whose links are much slower than the others'. See journal/design/slow-nodes.md.

A slow transfer has two ends, and a full link is not a slow one. So every node probes several peers, and also
reports the throughput of its transfers.
"""

import asyncio
import logging
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress

from aiohttp import web

from fedmerge.concurrency import cancel_tasks
from fedmerge.errors import FedmergeError
from fedmerge.formats.schema import Schema
from fedmerge.membership.peers import PeerClient, PeerUnreachableError
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership

logger = logging.getLogger(__name__)

_ECHO_PATH = "/internal/links/echo"
_MEASUREMENT_PATH = "/internal/links/measurement"
_PROBE_PAYLOAD = bytes(2**19)
_PROBE_PEER_COUNT = 3
_WINDOW_SECONDS = 1.5
_RESPONSE_TIMEOUT_SECONDS = 1.0
_SLOWDOWN_FACTOR = 8
_MAX_REFERENCE_BYTES_PER_SECOND = 125e6  # A link above an eighth of this is never slow.


class LinkMeasurement(Schema):
    """One node's rates during one window, in bytes per second.

    ``probe_rate`` is that of its fastest probe, or 0 if none finished. ``transfer_rates`` are those of its
    requests, by peer. ``waiting_names`` are the peers of the requests that lasted for the whole window.
    ``answering_names`` are the nodes that answered any of its requests.
    """

    probe_rate: float
    transfer_rates: dict[str, float]
    waiting_names: frozenset[str]
    answering_names: frozenset[str] = frozenset()


def find_slow_nodes(measurements: Mapping[str, LinkMeasurement]) -> set[str]:
    """Return at most half of the nodes: those that delay transfers, at a fraction of the median rate.

    A probe alone understates a distant link, so it counts only if it timed out, or if a transfer waits too.
    """
    transfer_rates: defaultdict[str, float] = defaultdict(float)
    delayed_names = {name for name, item in measurements.items() if item.waiting_names or not item.probe_rate}
    for name, item in measurements.items():
        delayed_names |= item.waiting_names
        for peer_name, rate in item.transfer_rates.items():
            transfer_rates[name] += rate
            transfer_rates[peer_name] += rate
    timeout_rate = 2 * len(_PROBE_PAYLOAD) / _WINDOW_SECONDS
    rates = {
        name: max(item.probe_rate, transfer_rates[name], timeout_rate) for name, item in measurements.items()
    }
    reference_rate = min(statistics.median_high(rates.values() or [0.0]), _MAX_REFERENCE_BYTES_PER_SECOND)
    return {name for name in delayed_names & rates.keys() if _SLOWDOWN_FACTOR * rates[name] < reference_rate}


class LinkMonitor:
    """Every node has one. It measures for any node that calls ``detect_slow_nodes``."""

    def __init__(self, membership: Membership, peers: PeerClient) -> None:
        self._membership = membership
        self._peers = peers
        self._detection_lock = asyncio.Lock()

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(_ECHO_PATH, self._handle_echo)
        internal_app.router.add_get(_MEASUREMENT_PATH, self._handle_measurement)

    async def detect_slow_nodes(self) -> None:
        """Report the nodes that are slow in two consecutive windows. Concurrent calls return."""
        if self._detection_lock.locked():
            return
        async with self._detection_lock:
            nodes = self._membership.list_measurable_nodes()
            # Two nodes have no other link.
            if len(nodes) <= 2 or not (names := find_slow_nodes(await self._measure_links(nodes))):
                return
            names &= find_slow_nodes(measurements := await self._measure_links(nodes))
            # A saturated link also loses heartbeats, but only a stopped node answers nobody.
            names &= {name for item in measurements.values() for name in item.answering_names}
            # The work that overloads a coordinator would overload its successor too.
            if names := {name for name in names if not self._membership.is_overloaded(name)}:
                # A slow coordinator misses the answers of nodes whose links are fast.
                names = names & {self._membership.local_node.name} or names
                logger.warning("Transfers avoid the nodes with slow links: %s", ", ".join(sorted(names)))
                self._membership.report_slow_nodes(names)

    async def _measure_links(self, nodes: Sequence[NodeRecord]) -> dict[str, LinkMeasurement]:
        measurements: dict[str, LinkMeasurement] = {}

        async def request_measurement(node: NodeRecord) -> None:
            with suppress(FedmergeError):
                try:
                    timeout_seconds = _WINDOW_SECONDS + _RESPONSE_TIMEOUT_SECONDS
                    body = await self._peers.request_bytes(
                        node, "GET", _MEASUREMENT_PATH, timeout_seconds=timeout_seconds
                    )
                    measurements[node.name] = LinkMeasurement.model_validate_json(body)
                except PeerUnreachableError:
                    measurements[node.name] = LinkMeasurement(
                        probe_rate=0.0, transfer_rates={}, waiting_names=frozenset()
                    )

        await asyncio.gather(*map(request_measurement, nodes))
        return measurements

    async def _measure_probe_rate(self) -> float:
        local_name, start_time = self._membership.local_node.name, time.monotonic()
        peers = [node for node in self._membership.list_measurable_nodes() if node.name != local_name]
        probes = [
            asyncio.create_task(
                self._peers.request_bytes(
                    node, "POST", _ECHO_PATH, data=_PROBE_PAYLOAD, timeout_seconds=_WINDOW_SECONDS
                )
            )
            for node in random.sample(peers, min(len(peers), _PROBE_PEER_COUNT))
        ]
        try:
            for probe in asyncio.as_completed(probes):
                with suppress(FedmergeError):
                    return 2 * len(await probe) / (time.monotonic() - start_time)
            return 0.0
        finally:
            await cancel_tasks(probes)

    async def _handle_echo(self, request: web.Request) -> web.Response:
        return web.Response(body=await request.read())

    async def _handle_measurement(self, request: web.Request) -> web.Response:
        response_counts = self._peers.response_counts.copy()
        probe_rate, (transfer_rates, waiting_names) = await asyncio.gather(
            self._measure_probe_rate(), self._peers.transfers.measure_rates(_WINDOW_SECONDS)
        )
        answering_names = {self._membership.local_node.name, *(self._peers.response_counts - response_counts)}
        measurement = LinkMeasurement(
            probe_rate=probe_rate,
            transfer_rates=transfer_rates,
            waiting_names=waiting_names,
            answering_names=frozenset(answering_names),
        )
        return web.json_response(text=measurement.model_dump_json())
