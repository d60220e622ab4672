"""Ends the term of an etcd leader whose heartbeats reach the followers while its entries do not.

etcd transfers the leadership only to a follower that has every entry, and a restart needs admission, which
can wait for a voter that is down. A pause has neither condition. See journal/bugs/leader-commits-nothing.md.
"""

import asyncio
import logging
import signal
from collections.abc import Callable
from contextlib import suppress

from fedmerge.cluster.etcd.members import MemberClient
from fedmerge.errors import FedmergeError

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 10.0
_PAUSE_SECONDS = 3.0  # A follower starts an election after 1 to 2 s without a heartbeat.


class LeaderWatchdog:
    """``send_signal`` signals the process of the member at ``url``."""

    def __init__(self, client: MemberClient, url: str, send_signal: Callable[[int], None]) -> None:
        self._client = client
        self._url = url
        self._send_signal = send_signal
        self._position: tuple[str, str] | None = None

    async def check_progress(self) -> None:
        """Pause the member if it leads and has committed nothing since the last call, not even a barrier."""
        previous, self._position = self._position, await self._read_leader_position()
        if self._position is None or self._position != previous:
            return
        with suppress(FedmergeError):
            await self._client.write_barrier(self._url)
            return
        if await self._read_leader_position() == previous:
            logger.warning("The etcd leader commits nothing; pausing it for %g s", _PAUSE_SECONDS)
            with suppress(ProcessLookupError):
                self._send_signal(signal.SIGSTOP)
                try:
                    await asyncio.sleep(_PAUSE_SECONDS)
                finally:
                    self._send_signal(signal.SIGCONT)

    async def _read_leader_position(self) -> tuple[str, str] | None:
        """Return the term and the commit index, or None unless the member answers as the leader."""
        with suppress(FedmergeError):
            status = await self._client.gateway.call_member(self._url, "/v3/maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return status["raftTerm"], status["raftIndex"]
        return None
