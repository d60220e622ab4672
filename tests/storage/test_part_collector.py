"""The memory that the parts of incomplete chunks hold."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from fedmerge.errors import UnavailableError
from fedmerge.storage.admission import MemoryBudget
from fedmerge.storage.chunk_parts import PART_BYTES, PartCollector

pytestmark = pytest.mark.anyio

SIZE = 4 * PART_BYTES


@asynccontextmanager
async def open_collector(budget, timeout_seconds):
    collector = PartCollector(budget, timeout_seconds)
    try:
        yield collector
    finally:
        await collector.close()


async def wait_for_free_budget(budget):
    async with asyncio.timeout(60), budget.reserve_bytes("other", budget.capacity_bytes):
        pass


async def test_completed_chunk_releases_its_budget():
    budget = MemoryBudget(SIZE, None)
    async with open_collector(budget, 3600) as collector:
        async with collector.open_chunk(("upload", 0), SIZE, "member") as parts:
            parts[0] = memoryview(b"part")
        async with collector.open_chunk(("upload", 0), SIZE, "member") as parts:
            assert (parts.pop(0), budget.used_bytes) == (b"part", SIZE)
        await wait_for_free_budget(budget)


async def test_abandoned_chunk_expires_but_not_during_a_request():
    budget = MemoryBudget(SIZE, None)
    async with open_collector(budget, 0.001) as collector:
        async with collector.open_chunk(("upload", 0), SIZE, "member") as parts:
            parts[0] = memoryview(b"part")
            await asyncio.sleep(0.05)
            assert budget.used_bytes == SIZE
        await wait_for_free_budget(budget)
        async with collector.open_chunk(("upload", 0), SIZE, "member") as parts:
            assert not parts


async def test_chunk_without_a_request_is_discarded_for_one_that_waits():
    budget = MemoryBudget(SIZE, None)
    async with open_collector(budget, 3600) as collector:
        async with collector.open_chunk(("upload", 0), SIZE, "member") as parts:
            parts[0] = memoryview(b"part")
        await wait_for_free_budget(budget)


async def test_part_is_refused_while_the_budget_is_full():
    budget = MemoryBudget(SIZE, 0.001)
    async with open_collector(budget, 3600) as collector:
        async with budget.reserve_bytes("other", SIZE):
            with pytest.raises(UnavailableError, match="No buffer"):
                async with collector.open_chunk(("upload", 0), SIZE, "member"):
                    pass
        async with collector.open_chunk(("upload", 0), SIZE, "member"):
            assert budget.used_bytes == SIZE
