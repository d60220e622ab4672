"""Finds a member whose database differs from the others'. See journal/design/voter-consistency.md.

etcd's log has checksums, but its database has none. A record's own checksum covers neither its revision nor
its absence. ``HashKV`` covers both, and is equal on all members for one revision and one compaction.
"""

import asyncio
import logging
import time
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

import aiohttp

from fedmerge.cluster.etcd.process import derive_peer_url
from fedmerge.cluster.etcd.voter_api import create_session
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)

_MIN_INTERVAL_SECONDS = 10.0
_INTERVAL_FACTOR = 100  # Hashing reads the whole database, so a large one is checked less often.
_CONFIRMATION_DELAY_SECONDS = 1.0
_TIMEOUT_SECONDS = 300.0
_MIN_PEER_TIMEOUT_SECONDS = 2.0


class DatabaseHash(NamedTuple):
    value: int
    compact_revision: int
    revision: int


async def wait_for_damage(config: NodeConfig) -> None:
    """Return once most voters have twice agreed on a hash that differs from that of this node's member."""
    async with create_session(config, _TIMEOUT_SECONDS) as session:
        check = _HashCheck(config, session)
        while True:
            await asyncio.sleep(max(_MIN_INTERVAL_SECONDS, _INTERVAL_FACTOR * check.hash_seconds))
            with suppress(OSError):  # The voter list is unreadable.
                if await check.is_outvoted():
                    await asyncio.sleep(_CONFIRMATION_DELAY_SECONDS)
                    if await check.is_outvoted():
                        return


async def fetch_hash(session: aiohttp.ClientSession, url: str, revision: int = 0) -> DatabaseHash | None:
    """Return None unless the member answers and has ``revision``. 0 means its current one.

    The peer port serves this in etcd 3.4 too, whose JSON gateway has no route to ``HashKV``.
    """
    with suppress(aiohttp.ClientError, OSError, ValueError):
        endpoint, request = derive_peer_url(url) + "/members/hashkv", {"revision": revision}
        async with session.get(endpoint, json=request, raise_for_status=True) as response:
            if result := await response.json(content_type=None):
                revisions = result.get("compact_revision", 0), revision or result["header"]["revision"]
                return DatabaseHash(result.get("hash", 0), *revisions)
    return None


class _HashCheck:
    def __init__(self, config: NodeConfig, session: aiohttp.ClientSession) -> None:
        self._config = config
        self._session = session
        self.hash_seconds = 0.0

    async def is_outvoted(self) -> bool:
        own_url, start_time = str(self._config.candidate_url), time.monotonic()
        if (own := await fetch_hash(self._session, own_url)) is None:
            return False
        # One pause of the member must not postpone the next check for long.
        self.hash_seconds = min(time.monotonic() - start_time, 2 * self.hash_seconds + 0.1)
        urls = self._config.load_voter_list().voters
        counts: Counter[DatabaseHash] = Counter()
        # Each voter starts with its successor, so that all share the work.
        for url in sorted(set(urls) - {own_url}, key=lambda url: (url < own_url, url)):
            if hashes := await self._fetch_comparable_hashes(own, url):
                if hashes[0] == hashes[1]:
                    return False
                own = hashes[0]
                counts[hashes[1]] += 1
        if counts:
            message = "The etcd database differs from that of %d voters at revision %d [metadata_corrupt]"
            logger.error(message, counts.total(), own.revision)
        return 2 * max(counts.values(), default=0) > len(urls)

    async def _fetch_comparable_hashes(
        self, own: DatabaseHash, url: str
    ) -> tuple[DatabaseHash, DatabaseHash] | None:
        """Return this member's hash and that of ``url``, at a revision up to that of ``own``."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_MIN_PEER_TIMEOUT_SECONDS + 10 * self.hash_seconds):
                other = await fetch_hash(self._session, url, own.revision)
                # A damaged member can have applied transactions that failed on the others, and stay ahead.
                if other is None and (other := await fetch_hash(self._session, url)):
                    own = (
                        await fetch_hash(self._session, str(self._config.candidate_url), other.revision)
                        or own
                    )
            if other and (other.revision, other.compact_revision) == (own.revision, own.compact_revision):
                return own, other
        return None
