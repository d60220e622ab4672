"""The behaviour that both backends share."""

import asyncio
import uuid

import numpy as np
import pytest

from fedmerge.errors import LimitExceededError
from fedmerge.metadata import etcd_gateway
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Delete,
    Entry,
    KeyUnchanged,
    PrefixUnchanged,
    Put,
    ValueEquals,
)
from tests.support.etcd import run_voters, wait_for_voters
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def voters(request, tmp_path_factory):
    """The etcd cluster, or None for SQLite."""
    if request.param == "sqlite":
        yield None
    else:
        with run_voters(tmp_path_factory.mktemp("etcd")) as cluster:
            asyncio.run(wait_for_voters(cluster))
            yield cluster


@pytest.fixture(scope="module")
def create_store(voters, tmp_path_factory):
    """A function that connects client number ``index``; on etcd, each prefers another voter."""
    if voters:
        return lambda index: voters.nodes[f"node-{index + 1}"].config.create_store()
    create_database(path := tmp_path_factory.mktemp("sqlite") / "metadata.sqlite")
    return lambda index: SqliteStore(path)


@pytest.fixture
async def stores(create_store):
    clients = [create_store(index) for index in range(3)]
    yield clients
    for client in clients:
        await client.close()


@pytest.fixture
def store(stores):
    return stores[0]


@pytest.fixture
def prefix():
    return f"{uuid.uuid4().hex}/"


@pytest.mark.parametrize("value", [b"", b"text", bytes(range(256))], ids=["empty", "text", "binary"])
async def test_write_is_visible_to_every_client(stores, prefix, value):
    key = prefix + "clé%_'"
    revision = await stores[0].commit([], [Put(key, value)])
    for store in stores:
        assert await store.get(key) == Entry(key, value, revision)


async def test_get_many_keeps_order_and_marks_absent_keys(store, prefix):
    await store.commit([], [Put(prefix + "a", b"1"), Put(prefix + "b", b"2")])
    entries = await store.get_many([prefix + "b", prefix + "absent", prefix + "a", prefix + "b"])
    assert [entry and entry.value for entry in entries] == [b"2", None, b"1", b"2"]
    assert await store.get_many([]) == []


async def test_confirmed_read_sees_the_last_commit_and_changes_nothing(store, prefix):
    assert await store.get_confirmed(prefix + "key") is None
    revision = await store.commit([], [Put(prefix + "key", b"value")])
    entry = await store.get_confirmed(prefix + "key")
    assert (entry.value, entry.revision) == (b"value", revision)
    assert (await store.list_prefix(prefix)).revision == revision


async def test_key_is_created_once(store, prefix):
    assert await store.commit([KeyUnchanged(prefix, 0)], [Put(prefix, b"first")])
    assert await store.commit([KeyUnchanged(prefix, 0)], [Put(prefix, b"second")]) is None
    assert (await store.get(prefix)).value == b"first"


async def test_recreated_key_has_a_new_revision(store, prefix):
    revision = await store.commit([], [Put(prefix, b"value")])
    await store.commit([], [Delete(prefix)])
    assert await store.get(prefix) is None
    assert await store.commit([KeyUnchanged(prefix, revision)], []) is None
    assert await store.commit([KeyUnchanged(prefix, 0)], [Put(prefix, b"value")]) > revision


async def test_one_failed_guard_prevents_every_write(store, prefix):
    revision = await store.commit([], [Put(prefix + "a", b"1")])
    guards = [KeyUnchanged(prefix + "a", revision), ValueEquals(prefix + "a", b"2")]
    assert await store.commit(guards, [Delete(prefix + "a"), Put(prefix + "b", b"")]) is None
    assert (await store.list_prefix(prefix)).entries == (Entry(prefix + "a", b"1", revision),)


async def test_value_guard_fails_on_an_absent_key(store, prefix):
    assert await store.commit([ValueEquals(prefix, b"")], []) is None
    await store.commit([], [Put(prefix, b"")])
    assert await store.commit([ValueEquals(prefix, b"")], [])


@pytest.mark.parametrize(
    ("suffix", "holds"), [("/existing", False), ("/new", False), ("/é", False), ("0", True), (".", True)]
)
async def test_prefix_guard_detects_exactly_the_writes_under_the_prefix(store, prefix, suffix, holds):
    await store.commit([], [Put(prefix + "p/existing", b"")])
    guard = PrefixUnchanged(prefix + "p/", (await store.list_prefix(prefix + "p/")).revision)
    assert await store.commit([guard], [])
    await store.commit([], [Put(prefix + "p" + suffix, b"")])
    assert (await store.commit([guard], []) is not None) == holds


async def test_prefix_guard_holds_for_an_empty_prefix_and_after_a_deletion(store, prefix):
    assert await store.commit([PrefixUnchanged(prefix, 0)], [])
    revision = await store.commit([], [Put(prefix + "a", b"")])
    await store.commit([], [Delete(prefix + "a")])
    assert await store.commit([PrefixUnchanged(prefix, revision)], [])


async def test_listing_of_several_pages_is_one_snapshot(stores, prefix):
    keys = [f"{prefix}{index:04}" for index in range(2500)]
    for start in range(0, len(keys), 500):
        await stores[0].commit([], [Put(key, b"0") for key in keys[start : start + 500]])

    async def overwrite_both_ends():
        for count in range(1, 31):
            await stores[1].commit([], [Put(key, b"%d" % count) for key in (keys[0], keys[-1])])

    writer = asyncio.create_task(overwrite_both_ends())
    while not writer.done():
        listing = await stores[0].list_prefix(prefix)
        assert [entry.key for entry in listing.entries] == keys
        assert listing.entries[0].value == listing.entries[-1].value
        assert max(entry.revision for entry in listing.entries) <= listing.revision
    await writer


async def test_listing_after_a_revision_has_only_later_writes(store, prefix):
    revision = await store.commit([], [Put(f"{prefix}{index:04}", b"") for index in range(0, 2000, 2)])
    later_keys = [f"{prefix}{index:04}" for index in range(1, 2400, 2)]
    for keys in (later_keys[:600], later_keys[600:]):
        await store.commit([], [Put(key, b"") for key in keys])
    listing = await store.list_prefix(prefix, after_revision=revision)
    assert [entry.key for entry in listing.entries] == later_keys


async def test_concurrent_increments_are_each_counted_once(stores, prefix):
    await stores[0].commit([], [Put(prefix, b"0")])

    async def increment(store):
        while True:
            entry = await store.get(prefix)
            if await store.commit(
                [KeyUnchanged(prefix, entry.revision)], [Put(prefix, b"%d" % (int(entry.value) + 1))]
            ):
                return

    await asyncio.gather(*(increment(store) for store in stores * 8))
    assert (await stores[0].get(prefix)).value == b"24"


async def test_transactions_at_the_limits_commit(store, prefix, voters, monkeypatch):
    """The call timeout applies to each voter's CPU time, because elapsed time depends on the load."""
    max_cpu_seconds = etcd_gateway._CALL_TIMEOUT_SECONDS
    for name in ("_CALL_TIMEOUT_SECONDS", "_HEDGE_DELAY_SECONDS"):
        monkeypatch.setattr(etcd_gateway, name, DEFAULT_TIMEOUT_SECONDS)
    processes = list(map(voters.find_etcd_process, voters.nodes)) if voters else []

    def read_cpu_seconds():
        return np.array([process.cpu_times().user + process.cpu_times().system for process in processes])

    async def run_call(call):
        start_seconds, result = read_cpu_seconds(), await call
        assert all(read_cpu_seconds() - start_seconds < max_cpu_seconds)
        return result

    keys = [f"{prefix}{index:04}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    value = bytes(MAX_TRANSACTION_BYTES // len(keys) - len(keys[0]))
    guards, writes = [KeyUnchanged(key, 0) for key in keys], [Put(key, value) for key in keys]
    assert await run_call(store.commit(guards, writes))
    assert await run_call(store.commit([], [Put(prefix, bytes(MAX_TRANSACTION_BYTES - len(prefix)))]))
    assert [entry.value for entry in await run_call(store.get_many(keys))] == [value] * len(keys)
    assert len((await run_call(store.list_prefix(prefix))).entries) == len(keys) + 1


async def test_transactions_above_the_limits_are_refused(store, prefix):
    with pytest.raises(LimitExceededError):
        await store.commit([], [Put(prefix, bytes(MAX_TRANSACTION_BYTES))])
    with pytest.raises(LimitExceededError):
        await store.commit(
            [], [Put(f"{prefix}{index}", b"") for index in range(MAX_TRANSACTION_OPERATIONS + 1)]
        )
    with pytest.raises(ValueError, match="same key"):
        await store.commit([], [Put(prefix, b""), Delete(prefix)])
    assert (await store.list_prefix(prefix)).entries == ()


async def test_changes_and_listings_of_all_keys_rebuild_the_store(stores):
    generator, prefix = np.random.default_rng(0), f"{uuid.uuid4().hex}/"
    writer, reader, _ = stores
    revision, entries = (await reader.list_all(0)).revision, {}
    for step in range(40):
        for _ in range(generator.integers(1, 4)):
            keys = [f"{prefix}{index}" for index in generator.choice(6, 3, replace=False)]
            writes = [
                Delete(key) if generator.random() < 0.4 else Put(key, b'{"a": %d}' % step) for key in keys
            ]
            written_revision = await writer.commit([], writes)
        changes = await reader.read_changes(revision, written_revision)
        entries |= {key: entry for key, entry in changes.entries.items() if key.startswith(prefix)}
        expected = (await writer.list_prefix(prefix)).entries
        assert tuple(entries[key] for key in sorted(entries) if entries[key]) == expected
        assert [
            entry for entry in (await reader.list_all(revision)).entries if entry.key.startswith(prefix)
        ] == [
            entry if entry.revision > revision else Entry(entry.key, b"", entry.revision)
            for entry in expected
        ]
        revision = changes.revision


async def test_changes_that_the_store_has_discarded_are_reported_as_unknown(voters, store, monkeypatch):
    key, first_revision = uuid.uuid4().hex, (await store.list_all(2**40)).revision
    await store.commit([], [Put(key, b"1")])
    last_revision = await store.commit([], [Delete(key)])
    if voters:
        config = voters.nodes["node-1"].config
        async with config.create_etcd_gateway() as gateway:
            request = {"revision": last_revision, "physical": True}
            await gateway.call_member(config.etcd_url, "/v3/kv/compaction", request, DEFAULT_TIMEOUT_SECONDS)
        await wait_for_voters(voters)
    else:
        monkeypatch.setattr("fedmerge.metadata.sqlite._RETAINED_REVISION_COUNT", 1)
    assert await store.read_changes(first_revision) is None
    assert (await store.read_changes(last_revision)).entries == {}
