"""Assembles a verified stripe from ranges of its inputs' chunks, or else from those whole chunks."""

import asyncio
import logging
from collections.abc import Iterable

import numpy as np

from fedmerge.concurrency import run_for_each
from fedmerge.errors import UnavailableError
from fedmerge.node.executor.job import InputCatalog
from fedmerge.storage.range_reads import ChunkRanges
from fedmerge.storage.service import StorageService

logger = logging.getLogger(__name__)

_STRIPE_CONCURRENCY = 6  # Further ones wait in order, so that the first task gets its input first.
_CHUNK_CONCURRENCY = 4  # Of each stripe.


class StripeReader:
    def __init__(self, catalog: InputCatalog, storage: StorageService) -> None:
        self._catalog = catalog
        self._storage = storage
        self._slots = asyncio.Semaphore(_STRIPE_CONCURRENCY)

    async def read_stripe(self, stripe_index: int) -> memoryview:
        """Return private memory whose tensors have their declared digests, or raise ``UnavailableError``."""
        async with self._slots:
            chunks = self._list_chunks(stripe_index)
            payload = np.zeros(self._catalog.stripes.layout.stripes[stripe_index].size, np.uint8).data
            parts = await self._storage.read_unverified_ranges([chunk for chunk, _ in chunks])

            def copy_and_verify() -> bool:
                for (_, offset), part in zip(chunks, parts, strict=True):
                    if part is not None:
                        payload[offset : offset + len(part)] = part
                return self._catalog.stripes.has_expected_digest(stripe_index, payload)

            if missing_chunks := [item for item, part in zip(chunks, parts, strict=True) if part is None]:
                logger.info("Stripe %d needs %d whole chunks", stripe_index, len(missing_chunks))
                await self._copy_verified_chunks(missing_chunks, payload)
            if not await asyncio.to_thread(copy_and_verify):
                logger.warning("Stripe %d has a wrong digest, and is read from whole chunks", stripe_index)
                await self._copy_verified_chunks(chunks, payload)
                if not await asyncio.to_thread(
                    self._catalog.stripes.has_expected_digest, stripe_index, payload
                ):
                    message = f"Stripe {stripe_index} differs from the digests of its inputs' descriptors."
                    raise UnavailableError("chunk_unavailable", message)
            return payload.toreadonly()

    def _list_chunks(self, stripe_index: int) -> list[tuple[ChunkRanges, int]]:
        """Return the ranges of each chunk, and the offset of their concatenation in the stripe."""
        stripes, chunks = self._catalog.stripes, []
        stripe = stripes.layout.stripes[stripe_index]
        for input_index, offset in zip(stripe.input_indices, stripe.offsets, strict=False):
            for chunk_index, ranges in stripes.get_segment(input_index, stripe.group_index).ranges.items():
                chunks.append((ChunkRanges(self._catalog.objects[input_index], chunk_index, ranges), offset))
                offset += sum(size for _, size in ranges)
        return chunks

    async def _copy_verified_chunks(
        self, chunks: Iterable[tuple[ChunkRanges, int]], payload: memoryview
    ) -> None:
        """Such a read also finds a moved or archived chunk, and quarantines a corrupt replica."""

        async def copy_ranges(item: tuple[ChunkRanges, int]) -> None:
            (stored_object, chunk_index, ranges), offset = item
            data = await self._storage.open_chunk(stored_object, chunk_index)
            part = b"".join(data[start : start + size] for start, size in ranges)
            payload[offset : offset + len(part)] = part

        await run_for_each(copy_ranges, chunks, _CHUNK_CONCURRENCY)
