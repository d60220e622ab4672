"""Long polling: one poll of a federation record serves all requests that wait on this node."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from fedmerge.errors import UnavailableError
from fedmerge.node.activity import ClusterActivity
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Repository

POLL_INTERVAL_SECONDS = 0.05

Condition = Callable[[Federation], bool]


class FederationWatcher:
    def __init__(self, repository: Repository, activity: ClusterActivity) -> None:
        self._activity = activity
        self._repository = repository
        self._waiters: defaultdict[str, dict[asyncio.Future[None], Condition]] = defaultdict(dict)
        self._pollers: dict[str, asyncio.Task[None]] = {}
        self.is_closed = False

    async def wait_until(self, name: str, condition: Condition, timeout_seconds: float) -> None:
        """Return when ``condition`` held, the federation was deleted or the timeout passed.

        Raises ``UnavailableError`` if the node is isolated or stops, so that the client moves to another.
        """
        self.check_running()
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[name][future] = condition
        if name not in self._pollers or self._pollers[name].done():
            self._pollers[name] = asyncio.create_task(self._poll_federation(name))
        try:
            with suppress(TimeoutError):
                await asyncio.wait_for(future, timeout_seconds)
        finally:
            del self._waiters[name][future]
        self.check_running()

    def check_running(self) -> None:
        if self.is_closed:
            raise UnavailableError("node_stopping", "The node is shutting down.", 0)

    def redirect_waiters(self) -> None:
        """Send the waiting clients to other nodes. One that returns may wait here again."""
        for name in self._waiters:
            for future in self._list_pending(name):
                future.set_exception(UnavailableError("slow_link", "The node's link is slow.", 0))

    def close(self) -> None:
        self.is_closed = True
        for name, poller in self._pollers.items():
            poller.cancel()
            for future in self._list_pending(name):
                future.set_result(None)

    def _list_pending(self, name: str) -> list[asyncio.Future[None]]:
        return [future for future in self._waiters[name] if not future.done()]

    async def _poll_federation(self, name: str) -> None:
        while self._waiters[name]:
            await self._activity.wait_for_poll(POLL_INTERVAL_SECONDS)
            try:
                federation = await self._repository.find_federation(name)
            except UnavailableError as error:
                for future in self._list_pending(name):
                    future.set_exception(error)
                continue
            for future in self._list_pending(name):
                if federation is None or self._waiters[name][future](federation):
                    future.set_result(None)
