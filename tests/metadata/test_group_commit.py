"""Grouped transactions have the effect of separate ones."""

import asyncio
import time

import pytest

from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS, KeyUnchanged, Put
from fedmerge.metadata.transactions import StoreTransaction, TransactionRunner

pytestmark = pytest.mark.anyio


@pytest.fixture
async def runner(tmp_path):
    create_database(tmp_path / "metadata")
    async with SqliteStore(tmp_path / "metadata") as store:
        yield TransactionRunner(store, time.time, StoreTransaction)


async def create_key(runner, key, value=b"", other_writes=()):
    """Return whether this call created ``key``. The first attempt reads nothing, so all calls coincide."""

    async def prepare(transaction):
        if transaction.attempt_index and await transaction.read_entry(key):
            return False
        transaction.include_operations([KeyUnchanged(key, 0)], [Put(key, value), *other_writes])
        return True

    return await runner.run_transaction(prepare, is_groupable=True)


async def test_independent_transactions_share_a_revision_and_the_last_write_of_a_key_stands(runner):
    calls = (create_key(runner, f"key/{index}", b"", [Put("last", b"%d" % index)]) for index in range(20))
    assert all(await asyncio.gather(*calls))
    entries = (await runner.store.list_prefix("key/")).entries
    assert len(entries) == 20 and len({entry.revision for entry in entries}) == 1
    assert (await runner.store.get("last")).value == b"19"


async def test_only_one_of_conflicting_transactions_succeeds(runner):
    results = await asyncio.gather(*(create_key(runner, "key", b"%d" % index) for index in range(5)))
    assert sum(results) == 1
    assert (await runner.store.get("key")).value == b"%d" % results.index(True)


async def test_failed_guard_does_not_fail_the_other_transactions_of_its_group(runner):
    await create_key(runner, "b")
    assert await asyncio.gather(*(create_key(runner, key) for key in "abc")) == [True, False, True]


async def test_transactions_within_the_limits_succeed_although_their_sum_exceeds_them(runner):
    large = [create_key(runner, key, bytes(MAX_TRANSACTION_BYTES // 2)) for key in "ab"]
    indices = range(MAX_TRANSACTION_OPERATIONS // 2)
    long = [create_key(runner, key, b"", [Put(f"{key}/{index}", b"") for index in indices]) for key in "cd"]
    assert all(await asyncio.gather(*large, *long))
