"""Reads the descriptors of a round's accepted uploads, during the round instead of after its seal."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from fedmerge.concurrency import cancel_tasks, run_for_each, run_paced_computation
from fedmerge.errors import FedmergeError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.node.context import NodeContext
from fedmerge.rounds.keys import FederationKeys

_READ_CONCURRENCY = 40  # Bounds the descriptors in memory, and the wait of the node's other reads.
_PREFETCH_CONCURRENCY = 10  # The node's other reads are then those of uploads, which members wait for.


class SummaryCache:
    """The summaries of one federation's uploads. The descriptor of an upload id never changes."""

    def __init__(self, node: NodeContext, federation_name: str) -> None:
        self._node = node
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

        async def load_summary(upload_id: str) -> None:
            summaries[upload_id] = await self._read_summary(upload_id)

        await run_for_each(load_summary, set(upload_ids) - summaries.keys(), _READ_CONCURRENCY)
        self._summaries |= summaries
        return summaries

    async def _read_missing_summaries(self) -> None:
        async def prefetch_summary(upload_id: str) -> None:
            with suppress(FedmergeError):  # ``load_summaries`` repeats the read.
                self._summaries[upload_id] = await self._read_summary(upload_id)
            self._missing_ids.discard(upload_id)

        while self._missing_ids:
            await run_for_each(prefetch_summary, list(self._missing_ids), _PREFETCH_CONCURRENCY)

    async def _read_summary(self, upload_id: str) -> DescriptorSummary:
        key = FederationKeys(self._name).get_descriptor_key(upload_id)
        if (entry := await self._node.repository.read_entry(key.path)) is None:  # Offloaded or deleted.
            descriptor = await self._node.read_descriptor(self._name, upload_id)
            return await run_paced_computation(lambda: DescriptorSummary.from_descriptor(descriptor))
        return await run_paced_computation(
            lambda: DescriptorSummary.decode_stored(key.decode_json(entry.value))
        )
