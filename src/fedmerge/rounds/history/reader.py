"""Reads the records of a version, whether the metadata store or a page has them."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Any

from async_lru import alru_cache

from fedmerge.errors import UnavailableError
from fedmerge.metadata.keys import Key, Record
from fedmerge.metadata.store import Entry
from fedmerge.metadata.transactions import StoreReader, TransactionRunner
from fedmerge.rounds.history.pages import (
    VersionPage,
    decode_page,
    get_version_page_key,
    get_version_page_prefix,
)

_CACHED_PAGE_COUNT = 8
_CACHED_LISTING_COUNT = 1024
_CACHE_LIFETIME_SECONDS = 600
_BEST_EFFORT_TIMEOUT_SECONDS = 5.0


class PageLostError(UnavailableError):
    """No node and no archive has the page, so that a repeated read is not expected to succeed."""

    def __init__(self, object_id: str) -> None:
        super().__init__("data_unavailable", f"No node has the history page {object_id}.")


async def _refuse_read(object_id: str) -> bytes:
    raise UnavailableError("data_unavailable", f"Only a running node reads the history page {object_id}.")


class HistoryReader:
    """A node sets ``read_object``, which returns an object's bytes. ``name`` is an internal name."""

    def __init__(self, runner: TransactionRunner[Any]) -> None:
        self.read_object: Callable[[str], Awaitable[bytes]] = _refuse_read
        self.get_entries = alru_cache(_CACHED_PAGE_COUNT, ttl=_CACHE_LIFETIME_SECONDS)(self._read_entries)
        self._get_records = alru_cache(_CACHED_LISTING_COUNT, ttl=_CACHE_LIFETIME_SECONDS)(self._read_records)
        self._runner = runner
        self._page_counts: dict[str, int] = {}

    async def list_pages(self, name: str) -> list[VersionPage]:
        return list((await self._runner.list_records(get_version_page_prefix(name), VersionPage)).values())

    async def read_record(
        self, reader: StoreReader, name: str, number: int, key: Key[Record]
    ) -> Record | None:
        """Return a record of version ``number``. A transaction as ``reader`` guards on the result."""
        if (record := await reader.read_record(key)) is not None:
            return record
        pages = await self.list_pages(name)
        while page := await reader.read_record(get_version_page_key(name, len(pages))):
            pages.append(page)
        for page in reversed(pages):
            if number in page.versions and (entry := (await self.get_entries(page.object_id)).get(key.path)):
                return key.decode_record(entry.value)
        return None

    async def list_records(
        self,
        name: str,
        prefix: str,
        record_type: type[Record],
        min_version: int = 0,
        is_best_effort: bool = False,
    ) -> Mapping[str, Record]:
        """Like ``TransactionRunner.list_records``, with at least the records from ``min_version`` on.

        The result lacks the records of lost pages and, with ``is_best_effort``, of unreachable or slow ones.
        """
        while True:
            page_count = self._page_counts.get(name, 0)
            stored = await self._runner.list_records(prefix, record_type, generation=page_count)
            if len(pages := await self.list_pages(name)) == page_count:
                break
            self._page_counts[name] = len(pages)

        async def list_page(page: VersionPage) -> Mapping[str, Any]:
            with suppress(UnavailableError, TimeoutError) if is_best_effort else suppress(PageLostError):
                async with asyncio.timeout(_BEST_EFFORT_TIMEOUT_SECONDS if is_best_effort else None):
                    return await self._get_records(page.object_id, prefix, record_type)
            return {}

        if not (pages := [page for page in pages if max(page.versions, default=-1) >= min_version]):
            return stored
        listings = *await asyncio.gather(*map(list_page, pages)), stored
        return dict(sorted({key: item for listing in listings for key, item in listing.items()}.items()))

    async def _read_entries(self, object_id: str) -> Mapping[str, Entry]:
        return await asyncio.to_thread(decode_page, await self.read_object(object_id))

    async def _read_records(
        self, object_id: str, prefix: str, record_type: type[Record]
    ) -> dict[str, Record]:
        entries = [
            entry for key, entry in (await self.get_entries(object_id)).items() if key.startswith(prefix)
        ]
        return await asyncio.to_thread(
            lambda: {item.key.removeprefix(prefix): record_type.decode_stored(item.value) for item in entries}
        )
