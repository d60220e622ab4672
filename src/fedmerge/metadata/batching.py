"""Combining of concurrent reads, so that the load on the metadata store does not grow with the members."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import Generic, TypeVar

from fedmerge.concurrency import cancel_tasks
from fedmerge.metadata.keys import LEASE_PATH
from fedmerge.metadata.paging import split_into_pages
from fedmerge.metadata.store import Changes, Entry, Guard, Listing, MetadataStore, Write

Request = TypeVar("Request")
Result = TypeVar("Result")


class ReadBatcher(Generic[Request, Result]):
    """Runs one ``read_batch`` at a time, for all requests that arrived during the previous one.

    A request never joins a read that has already started, so its result stays linearizable.
    """

    def __init__(self, read_batch: Callable[[Sequence[Request]], Awaitable[Result]]) -> None:
        self._read_batch = read_batch
        self._queue: list[tuple[Request, asyncio.Future[Result]]] = []
        self._worker: asyncio.Task[None] | None = None

    async def submit_request(self, request: Request) -> Result:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._queue.append((request, future))
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._drain_queue())
        return await future

    async def close(self) -> None:
        """Cancel the running and the queued requests."""
        await cancel_tasks([future for _, future in self._queue])
        await cancel_tasks([self._worker] if self._worker else [])

    async def _drain_queue(self) -> None:
        while self._queue:
            batch, self._queue = self._queue, []
            try:
                result = await self._read_batch([request for request, _ in batch])
            except Exception as error:
                for _, future in batch:
                    if not future.done():
                        future.set_exception(error)
            else:
                for _, future in batch:
                    if not future.done():
                        future.set_result(result)
            finally:
                for _, future in batch:
                    future.cancel()


class BatchingStore(MetadataStore):
    """Combines concurrent ``get`` calls on another store into ``get_many`` calls, one key only once.

    ``observed_revision`` is that of the latest record, other than the lease, that was read or written.
    """

    def __init__(self, store: MetadataStore) -> None:
        self.observed_revision = 0
        self._store = store
        self._batcher = ReadBatcher(partial(_read_entries, self.get_many))
        self._confirming_batcher = ReadBatcher(partial(_read_entries, self.get_many_confirmed))

    async def get(self, key: str) -> Entry | None:
        return (await self._batcher.submit_request(key))[key]

    async def get_confirmed(self, key: str) -> Entry | None:
        return (await self._confirming_batcher.submit_request(key))[key]

    async def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        self._observe_entries(entries := await self._store.get_many(keys))
        return entries

    async def get_many_confirmed(self, keys: Sequence[str]) -> list[Entry | None]:
        self._observe_entries(entries := await self._store.get_many_confirmed(keys))
        return entries

    async def list_prefix(self, prefix: str, *, after_revision: int = 0) -> Listing:
        listing = await self._store.list_prefix(prefix, after_revision=after_revision)
        self._observe_entries(listing.entries)
        return listing

    def _observe_entries(self, entries: Iterable[Entry | None]) -> None:
        for entry in entries:
            if entry and entry.revision > self.observed_revision and entry.key != LEASE_PATH:
                self.observed_revision = entry.revision

    async def read_changes(self, after_revision: int, min_revision: int = 0) -> Changes | None:
        return await self._store.read_changes(after_revision, min_revision)

    async def list_all(self, after_revision: int) -> Listing:
        return await self._store.list_all(after_revision)

    async def read_size_bytes(self) -> int | None:
        return await self._store.read_size_bytes()

    def get_history_id(self) -> str:
        return self._store.get_history_id()

    async def bind_to_history(self) -> None:
        await self._store.bind_to_history()

    async def wait_for_new_history(self) -> None:
        await self._store.wait_for_new_history()

    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        revision = await self._store.commit(guards, writes)
        if revision is not None and any(write.key != LEASE_PATH for write in writes):
            self.observed_revision = max(self.observed_revision, revision)
        return revision

    async def close(self) -> None:
        await self._store.close()


async def _read_entries(
    get_many: Callable[[Sequence[str]], Awaitable[list[Entry | None]]], keys: Sequence[str]
) -> dict[str, Entry | None]:
    unique_keys = list(set(keys))
    entries: list[Entry | None] = []
    for page in split_into_pages(unique_keys):
        entries += await get_many(page)
    return dict(zip(unique_keys, entries, strict=True))
