"""Reads the descriptors of a round's accepted uploads, during the round instead of after its seal."""

import asyncio
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial

from fedmerge.concurrency import cancel_tasks, run_for_each, run_paced_computation
from fedmerge.errors import FedmergeError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.metadata.paging import split_into_pages
from fedmerge.metadata.store import Entry
from fedmerge.node.context import NodeContext
from fedmerge.rounds.keys import FederationKeys

_PAGE_CONCURRENCY = 5  # Bounds the descriptors in memory.
_PREFETCH_PAGE_CONCURRENCY = 2  # The store then also serves uploads, which members wait for.


class SummaryCache:
    """The summaries of one federation's uploads. The descriptor of an upload id never changes."""

    def __init__(self, node: NodeContext, federation_name: str) -> None:
        self._node = node
        self._store = node.repository.store
        self._name = federation_name
        self._summaries: dict[str, DescriptorSummary] = {}
        self._missing_ids: set[str] = set()
        self._prefetch: asyncio.Task[None] | None = None

    def prefetch_summaries(self, upload_ids: Collection[str]) -> None:
        """Read the summaries of ``upload_ids`` in the background, and drop all others."""
        self._summaries = {key: self._summaries[key] for key in upload_ids if key in self._summaries}
        self._missing_ids = set(upload_ids) - self._summaries.keys()
        if self._missing_ids and (self._prefetch is None or self._prefetch.done()):
            self._prefetch = asyncio.create_task(self._read_missing_summaries())

    async def stop_prefetch(self) -> None:
        await cancel_tasks([self._prefetch] if self._prefetch else [])

    async def load_summaries(self, upload_ids: Collection[str]) -> dict[str, DescriptorSummary]:
        await self.stop_prefetch()
        summaries = {key: self._summaries[key] for key in upload_ids if key in self._summaries}
        await self._read_summaries(
            set(upload_ids) - summaries.keys(), summaries.__setitem__, _PAGE_CONCURRENCY
        )
        self._summaries |= summaries
        return summaries

    async def _read_missing_summaries(self) -> None:
        def add_summary(upload_id: str, summary: DescriptorSummary) -> None:
            self._summaries[upload_id] = summary
            self._missing_ids.discard(upload_id)

        with suppress(FedmergeError):  # ``load_summaries`` repeats the read.
            while self._missing_ids:
                await self._read_summaries(self._missing_ids, add_summary, _PREFETCH_PAGE_CONCURRENCY)

    async def _read_summaries(
        self,
        upload_ids: Iterable[str],
        add_summary: Callable[[str, DescriptorSummary], None],
        concurrency: int,
    ) -> None:
        """Single reads would share one request at a time with the node's other reads, and delay those."""
        keys = {
            upload_id: FederationKeys(self._name).get_descriptor_key(upload_id) for upload_id in upload_ids
        }
        ids_by_path = {key.path: upload_id for upload_id, key in keys.items()}

        def decode_summary(upload_id: str, entry: Entry) -> DescriptorSummary:
            return DescriptorSummary.decode_stored(keys[upload_id].decode_json(entry.value))

        async def read_summary(upload_id: str, entry: Entry | None) -> None:
            if entry is None:  # The input was offloaded or deleted.
                descriptor = await self._node.read_descriptor(self._name, upload_id)
                summarize = partial(DescriptorSummary.from_descriptor, descriptor)
            else:
                summarize = partial(decode_summary, upload_id, entry)
            add_summary(upload_id, await run_paced_computation(summarize))

        async def read_page(paths: Sequence[str]) -> None:
            items = zip(map(ids_by_path.__getitem__, paths), await self._store.get_many(paths), strict=True)
            await run_for_each(lambda item: read_summary(*item), items, len(paths))

        await run_for_each(read_page, split_into_pages(ids_by_path), concurrency)
