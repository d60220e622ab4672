"""Chooses the holder that receives a chunk and forwards it. See journal/design/transfer-limits.md."""

from collections.abc import Mapping
from contextlib import suppress

from pydantic import ValidationError

from fedmerge.protocol.messages import BACKLOGS_ADAPTER, BACKLOGS_HEADER, MIN_BACKLOG_BYTES, ChunkTarget

_BACKLOG_FACTOR = 1.5  # A smaller difference would mostly be noise, and move all members to one node.


class FirstHopSelector:
    """Prefers a chunk's first holder, unless another has a much smaller backlog. It is thread-safe."""

    def __init__(self) -> None:
        self._backlogs: dict[str, int] = {}

    def record_response(self, headers: Mapping[str, str]) -> None:
        with suppress(ValidationError):
            self._backlogs = BACKLOGS_ADAPTER.validate_json(headers.get(BACKLOGS_HEADER, "{}"))

    def order_urls(self, chunk: ChunkTarget) -> list[str]:
        """Return the URLs in order of preference."""
        backlogs = self._backlogs

        def get_cost(url: str) -> float:
            backlog = backlogs.get(url, 0)
            return backlog if url == chunk.urls[0] else _BACKLOG_FACTOR * backlog + MIN_BACKLOG_BYTES

        return sorted(chunk.urls, key=get_cost)
