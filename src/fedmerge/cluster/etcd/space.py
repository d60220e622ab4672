"""Reclaims the space of a voter's etcd database, so that commits resume or never stop at the quota.

The quota applies to the size of the file. Compaction frees old revisions inside it, only defragmentation
shrinks it, and the alarm that blocks writes stays until it is deactivated. See journal/design/etcd-quota.md.
"""

import asyncio
import logging
import random
import shutil
import time
from contextlib import suppress
from http import HTTPStatus
from typing import Any

from aiohttp import web

from fedmerge.cluster.etcd.voter_api import has_voter_with_status
from fedmerge.metadata.etcd_gateway import EtcdGateway, EtcdRefusedError
from fedmerge.metadata.store import CRITICAL_USAGE_FRACTION
from fedmerge.node.config import NodeConfig

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 2.0

# Defragmentation blocks the member, so it runs only in a large file, and only for a minimum gain.
_MIN_SIZE_FRACTION = 0.7
_MIN_GAIN_FRACTION = 0.05
_TIMEOUT_SECONDS = 600.0
_BACKOFF_SECONDS = 0.5
_BACKOFF_FACTOR = 4
_ANNOUNCEMENT_PATH = "/defragmentation"
_ANNOUNCEMENT_TIMEOUT_SECONDS = 30.0  # A voter that defragments can be slow to answer.
_FULL_DISK_RETRY_SECONDS = 60.0  # Each compaction restarts the listings that are in progress.


class SpaceReclaimer:
    def __init__(self, config: NodeConfig, gateway: EtcdGateway) -> None:
        assert config.candidate_url is not None
        self._url = config.candidate_url
        self._config = config
        self._gateway = gateway
        self._defragmented_bytes = 0
        self._has_announced = False

    def create_route(self) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            return web.Response(status=HTTPStatus.LOCKED if self._has_announced else HTTPStatus.NO_CONTENT)

        return web.get(_ANNOUNCEMENT_PATH, handle_request)

    async def reclaim_space(self) -> None:
        quota_bytes = self._config.etcd_quota_bytes
        status = await self._gateway.call_member(self._url, "/v3/maintenance/status", {})
        size_bytes = int(status["dbSize"])
        if size_bytes < CRITICAL_USAGE_FRACTION * quota_bytes and status.get("errors"):
            await self._deactivate_alarms()
        # Old revisions count as in use, so all growth since the last defragmentation may be reclaimable.
        gain_bytes = size_bytes - min(self._defragmented_bytes, int(status["dbSizeInUse"]))
        if size_bytes >= _MIN_SIZE_FRACTION * quota_bytes and gain_bytes >= _MIN_GAIN_FRACTION * quota_bytes:
            await self._shrink_database(status["header"]["revision"])

    async def _shrink_database(self, revision: str) -> None:
        with suppress(EtcdRefusedError):  # Another voter has compacted this revision.
            await self._call_member("/v3/kv/compaction", revision=revision, physical=True)
        used_bytes = int((await self._call_member("/v3/maintenance/status"))["dbSizeInUse"])
        if shutil.disk_usage(self._config.data_directory).free < 2 * used_bytes:
            logger.warning("The disk has no space for a defragmented copy of %d bytes of etcd", used_bytes)
            await asyncio.sleep(_FULL_DISK_RETRY_SECONDS)
            return
        start_time = time.monotonic()
        while not await self._try_defragmentation():
            # Announcements that last longer than the backoff would always overlap.
            attempt_seconds = time.monotonic() - start_time
            await asyncio.sleep(random.uniform(0, _BACKOFF_SECONDS + _BACKOFF_FACTOR * attempt_seconds))
            start_time = time.monotonic()
        self._defragmented_bytes = int((await self._call_member("/v3/maintenance/status"))["dbSize"])
        logger.warning("Defragmented the etcd database to %d bytes", self._defragmented_bytes)

    async def _try_defragmentation(self) -> bool:
        """Return False if another voter may be defragmenting: two blocked members can stop the quorum.

        A full etcd cannot store a lock. Instead each voter announces its attempt before it asks the others,
        so of two concurrent attempts at least one sees the other.
        """
        self._has_announced = True
        try:
            if await has_voter_with_status(
                self._config, _ANNOUNCEMENT_PATH, HTTPStatus.LOCKED, _ANNOUNCEMENT_TIMEOUT_SECONDS
            ):
                return False
            await self._call_member("/v3/maintenance/defragment")
            return True
        finally:
            self._has_announced = False

    async def _deactivate_alarms(self) -> None:
        """Those of other members too: one may have been removed, and one that is full raises it again."""
        for alarm in (await self._call_member("/v3/maintenance/alarm", action="GET")).get("alarms", ()):
            if alarm["alarm"] == "NOSPACE":
                await self._call_member("/v3/maintenance/alarm", action="DEACTIVATE", **alarm)
                logger.warning("Deactivated the space alarm of etcd member %s", alarm.get("memberID"))

    async def _call_member(self, path: str, **request: object) -> Any:
        return await self._gateway.call_member(self._url, path, request, _TIMEOUT_SECONDS)
