"""Reads etcd's commits in their order, from a watch on all keys that stays open between the reads."""

import asyncio
import base64
import json
from collections.abc import Awaitable, Callable
from typing import Any

import aiohttp

from fedmerge.errors import IntegrityError
from fedmerge.metadata.checksums import verify_checksum
from fedmerge.metadata.etcd_gateway import EtcdGateway, EtcdUnavailableError
from fedmerge.metadata.store import Changes, Entry

# Per attempt. The awaited commit exists, so silence means that the voter is paused, isolated or slow.
_SILENCE_TIMEOUTS_SECONDS = (0.5, 1.5, 6.0)


class EtcdWatch:
    """``check_store`` makes a read, which selects a working voter and raises after a recovery."""

    def __init__(self, gateway: EtcdGateway, check_store: Callable[[], Awaitable[object]]) -> None:
        self._gateway = gateway
        self._check_store = check_store
        self._response: aiohttp.ClientResponse | None = None
        self._buffer = bytearray()
        self._revision = 0  # The stream continues after this revision.

    async def read_changes(self, after_revision: int, min_revision: int) -> Changes | None:
        """See ``MetadataStore.read_changes``."""
        if after_revision != self._revision:
            self.close()
            self._revision = after_revision
        entries: dict[str, Entry | None] = {}
        for timeout_seconds in _SILENCE_TIMEOUTS_SECONDS:
            try:
                while self._revision < min_revision:
                    result = await self._read_result(timeout_seconds)
                    if result.get("canceled"):  # etcd has compacted the revision.
                        self.close()
                        return None
                    self._apply_events(result.get("events", ()), entries)
                return Changes(entries, self._revision)
            except IntegrityError:  # A listing falls back to the other voters' copies.
                self.close()
                return None
            except (aiohttp.ClientError, OSError, ValueError) as error:
                self.close()
                message = f"Watching etcd failed: {error or 'timeout'}"
                await self._check_store()
            except BaseException:
                self.close()
                raise
        raise EtcdUnavailableError(message, was_sent=False)

    def close(self) -> None:
        if self._response is not None:
            self._response.close()
        self._response = None
        self._buffer.clear()

    def _apply_events(self, events: list[dict[str, Any]], entries: dict[str, Entry | None]) -> None:
        """etcd never splits the events of one revision between results."""
        revision = self._revision
        for event in events:
            item = event["kv"]
            if int(item["mod_revision"]) > self._revision:
                key, revision = base64.b64decode(item["key"]).decode(), int(item["mod_revision"])
                value = verify_checksum(key, base64.b64decode(item.get("value", "")))
                entries[key] = None if event.get("type") == "DELETE" else Entry(key, value, revision)
        self._revision = revision

    async def _read_result(self, timeout_seconds: float) -> Any:
        if self._response is None:
            # A watch that starts at a compaction's revision misses its deletions (etcd issue 18089). This
            # one starts at the last known revision instead of the next, so that etcd cancels it then.
            request = {"key": "AA==", "range_end": "AA==", "start_revision": max(self._revision, 1)}
            async with asyncio.timeout(timeout_seconds):
                self._response = await self._gateway.open_stream("/v3/watch", {"create_request": request})
            await self._check_store()
        searched_bytes = 0
        while (line_end := self._buffer.find(b"\n", searched_bytes)) < 0:
            searched_bytes = len(self._buffer)
            async with asyncio.timeout(timeout_seconds):
                if not (piece := await self._response.content.readany()):
                    raise ConnectionResetError("The voter closed the stream.")
            self._buffer += piece
        document = json.loads(self._buffer[:line_end])
        del self._buffer[: line_end + 1]
        if "result" not in document:
            raise ConnectionResetError(f"The voter answered {document}.")
        return document["result"]
