"""Slows a node's polls of the metadata store while no node commits. See journal/design/idle-polling.md.

A notification is only a hint: if it is lost, the next poll is at most ``IDLE_INTERVAL_SECONDS`` late.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import wraps

from aiohttp import web

from fedmerge.concurrency import cancel_tasks, repeat_step
from fedmerge.errors import FedmergeError
from fedmerge.membership.peers import PeerClient
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.view import Membership

ACTIVITY_PATH = "/internal/activity"
IDLE_INTERVAL_SECONDS = 1.0
_NOTIFICATION_INTERVAL_SECONDS = 1.0
# Longer than the notification interval, so that it also covers the commits that send no notification.
_ACTIVE_SECONDS = 2.0
_TICK_MARGIN_SECONDS = 0.002  # uvloop's clock counts milliseconds, so a timer can fire before its tick.


def _compute_tick_delay(interval_seconds: float) -> float:
    """Polls that wake on the same multiple of their interval share one request in ``BatchingStore``."""
    now = asyncio.get_running_loop().time()
    return math.ceil((now + _TICK_MARGIN_SECONDS) / interval_seconds) * interval_seconds - now


class ClusterActivity:
    def __init__(self, membership: Membership, peers: PeerClient) -> None:
        self._membership = membership
        self._peers = peers
        self._active_until = self._notification_time = -math.inf
        self._wakeup = asyncio.Event()
        self._notifications: set[asyncio.Task[None]] = set()

    def add_routes(self, internal_app: web.Application) -> None:
        internal_app.router.add_post(ACTIVITY_PATH, self._handle_notification)

    async def start(self) -> None:
        self.mark_active()

    async def close(self) -> None:
        self._notification_time = math.inf
        await cancel_tasks(self._notifications)

    def mark_active(self) -> None:
        """Resume this node's polls at their full rate."""
        self._active_until = time.monotonic() + _ACTIVE_SECONDS
        self._wakeup.set()
        self._wakeup.clear()

    def report_commit(self) -> None:
        """Resume the polls of all nodes. It never waits for a peer."""
        self.mark_active()
        if time.monotonic() >= self._notification_time + _NOTIFICATION_INTERVAL_SECONDS:
            self._notification_time = time.monotonic()
            for node in self._membership.list_live_nodes():
                if node.name != self._membership.local_node.name:
                    notification = asyncio.create_task(self._notify_node(node))
                    self._notifications.add(notification)
                    notification.add_done_callback(self._notifications.discard)

    async def wait_for_poll(self, interval_seconds: float) -> None:
        """Wait for the next tick of ``interval_seconds``, or, while idle, for the idle tick or a commit."""
        if time.monotonic() < self._active_until:
            await asyncio.sleep(_compute_tick_delay(interval_seconds))
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(_compute_tick_delay(IDLE_INTERVAL_SECONDS)):
                await self._wakeup.wait()

    async def repeat_poll(self, step: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
        """Like ``repeat_step``, for a step that has work only after a commit or after its own failure."""

        @wraps(step)
        async def run_step() -> None:
            try:
                await step()
            except Exception:
                self.mark_active()
                raise

        await repeat_step(run_step, interval_seconds, self.wait_for_poll)

    async def _notify_node(self, node: NodeRecord) -> None:
        with suppress(FedmergeError, OSError):
            await self._peers.request_bytes(node, "POST", ACTIVITY_PATH, timeout_seconds=_ACTIVE_SECONDS)

    async def _handle_notification(self, request: web.Request) -> web.Response:
        self.mark_active()
        return web.Response()
