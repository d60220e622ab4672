"""Finds the nodes whose links are much slower than the others'. See journal/design/slow-nodes.md.

A slow transfer has two ends, and a full link is not a slow one. So every node probes several peers, and also
reports the throughput of its transfers.
"""

import asyncio
import logging
import math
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
_PROBE_BYTES = 2 * len(_PROBE_PAYLOAD)
_PROBE_PEER_COUNT = 3
_WINDOW_SECONDS = 1.5
_RESPONSE_TIMEOUT_SECONDS = 1.0
_LOOP_STEP_SECONDS = 0.025
_MAX_LOOP_DELAY_SECONDS = 0.025
_SLOWDOWN_FACTOR = 8
_MAX_REFERENCE_BYTES_PER_SECOND = 125e6  # A link above an eighth of this is never slow.


class LinkMeasurement(Schema):
    """One node's rates during one window, in bytes per second.

    ``probe_rate`` is that of its fastest probe, or 0 if none finished. ``transfer_rates`` are those of its
    requests, by peer. ``waiting_names`` are the peers of the requests that lasted for the whole window.
    ``answering_names`` are the nodes that answered any of its requests. ``responsive_seconds`` is the part
    of the probes' duration in which the event loop was on time, and so did not delay them.
    """

    probe_rate: float
    transfer_rates: dict[str, float]
    waiting_names: frozenset[str]
    answering_names: frozenset[str] = frozenset()
    responsive_seconds: float = _WINDOW_SECONDS

    @property
    def max_probe_rate(self) -> float:
        """The rate that a probe could have had without the event loop's delays."""
        return _PROBE_BYTES / self.responsive_seconds if self.responsive_seconds else math.inf


def find_slow_nodes(measurements: Mapping[str, LinkMeasurement]) -> set[str]:
    """Return at most half of the nodes: those that delay transfers, at a fraction of the median rate.

    A probe alone understates a distant link, so it counts only if it timed out, or if a transfer waits too.
    A node's own work does not make it slow, because that work would overload its successor too.
    """
    transfer_rates: defaultdict[str, float] = defaultdict(float)
    delayed_names = {name for name, item in measurements.items() if item.waiting_names or not item.probe_rate}
    for name, item in measurements.items():
        delayed_names |= item.waiting_names
        for peer_name, rate in item.transfer_rates.items():
            transfer_rates[name] += rate
            transfer_rates[peer_name] += rate
    rates = {name: max(item.probe_rate, transfer_rates[name]) for name, item in measurements.items()}
    reference_rate = min(statistics.median_high(rates.values() or [0.0]), _MAX_REFERENCE_BYTES_PER_SECOND)
    return {
        name
        for name in delayed_names & rates.keys()
        if _SLOWDOWN_FACTOR * max(rates[name], measurements[name].max_probe_rate) < reference_rate
    }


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
            if len(nodes) > 2 and (names := await self._find_slow_nodes_twice(nodes)):
                logger.warning("Transfers avoid the nodes with slow links: %s", ", ".join(sorted(names)))
                self._membership.report_slow_nodes(names)

    async def _find_slow_nodes_twice(self, nodes: Sequence[NodeRecord]) -> set[str]:
        local_name = self._membership.local_node.name
        first, timeouts = await self._request_measurements(nodes)
        # A slow node misses the answers of fast ones, so it judges only itself, by the answers that arrived.
        if local_name in find_slow_nodes(first):
            return find_slow_nodes(first | {local_name: await self._measure_link()}) & {local_name}
        if not (names := find_slow_nodes(first | timeouts)):
            return set()
        second, timeouts = await self._request_measurements(nodes)
        second |= timeouts
        # A saturated link also loses heartbeats, but only a stopped node answers nobody.
        names &= {name for item in second.values() for name in item.answering_names}
        # A burst of work lowers the probe rates of the fast nodes, and with them the reference.
        for name in (first.keys() & second.keys()) - names:
            probe_rate = max(first[name].probe_rate, second[name].probe_rate)
            second[name] = second[name].model_copy(update={"probe_rate": probe_rate})
        names &= find_slow_nodes(second)
        return names & {local_name} or names

    async def _request_measurements(
        self, nodes: Sequence[NodeRecord]
    ) -> tuple[dict[str, LinkMeasurement], dict[str, LinkMeasurement]]:
        """Return the answers, and a probe's timeout in place of each missing one."""
        measurements: dict[str, LinkMeasurement] = {}
        timeouts: dict[str, LinkMeasurement] = {}

        async def request_measurement(node: NodeRecord) -> None:
            try:
                timeout_seconds = _WINDOW_SECONDS + _RESPONSE_TIMEOUT_SECONDS
                body = await self._peers.request_bytes(
                    node, "GET", _MEASUREMENT_PATH, timeout_seconds=timeout_seconds
                )
                measurements[node.name] = LinkMeasurement.model_validate_json(body)
            except PeerUnreachableError:
                timeouts[node.name] = LinkMeasurement(
                    probe_rate=0.0,
                    transfer_rates={},
                    waiting_names=frozenset(),
                    responsive_seconds=0.0 if self._membership.is_overloaded(node.name) else _WINDOW_SECONDS,
                )
            except FedmergeError as error:  # For example, from an earlier release.
                logger.debug("Node %s did not measure its link: %s", node.name, error)

        await asyncio.gather(*map(request_measurement, nodes))
        return measurements, timeouts

    async def _measure_link(self) -> LinkMeasurement:
        response_counts = self._peers.response_counts.copy()
        probe = asyncio.create_task(self._measure_probe_rate())
        probe_rate, responsive_seconds, (transfer_rates, waiting_names) = await asyncio.gather(
            probe, _measure_responsive_seconds(probe), self._peers.transfers.measure_rates(_WINDOW_SECONDS)
        )
        answering_names = {self._membership.local_node.name, *(self._peers.response_counts - response_counts)}
        return LinkMeasurement(
            probe_rate=probe_rate,
            transfer_rates=transfer_rates,
            waiting_names=waiting_names,
            answering_names=frozenset(answering_names),
            responsive_seconds=responsive_seconds,
        )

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
                    await probe
                    return _PROBE_BYTES / (time.monotonic() - start_time)
            return 0.0
        finally:
            await cancel_tasks(probes)

    async def _handle_echo(self, request: web.Request) -> web.Response:
        return web.Response(body=await request.read())

    async def _handle_measurement(self, request: web.Request) -> web.Response:
        return web.json_response(text=(await self._measure_link()).model_dump_json())


async def _measure_responsive_seconds(task: asyncio.Task[float]) -> float:
    """Return the time until ``task`` ends, without the steps in which the event loop was late."""
    responsive_seconds = 0.0
    while not task.done():
        start_time = time.monotonic()
        await asyncio.wait([task], timeout=_LOOP_STEP_SECONDS)
        if (seconds := time.monotonic() - start_time) < _LOOP_STEP_SECONDS + _MAX_LOOP_DELAY_SECONDS:
            responsive_seconds += seconds
    return responsive_seconds
