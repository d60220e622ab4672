"""Damaged, lost and large records."""

import asyncio
import random
import re
import sqlite3
import time
from contextlib import closing

import pytest

from fedmerge.cluster.etcd.process import get_member_directory
from fedmerge.errors import IntegrityError, UnavailableError
from fedmerge.metadata.batching import BatchingStore
from fedmerge.metadata.checksums import append_checksum, verify_checksum
from fedmerge.metadata.etcd import INTERNAL_PREFIX, EtcdStore
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, OutcomeUnknownError, Put
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository
from tests.support.etcd import connect_gateway, run_voters, wait_for_voters
from tests.support.waiting import wait_until, wait_until_async

pytestmark = pytest.mark.anyio

RECORD = ErrorDetail(code="number", message="3")
VALUE = RECORD.model_dump_json().encode()


@pytest.fixture
async def voters(tmp_path):
    with run_voters(tmp_path) as cluster:
        await wait_for_voters(cluster)
        yield cluster


@pytest.fixture
async def sqlite_store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        yield store


def test_no_flipped_bit_changes_a_record_and_earlier_releases_stay_compatible():
    stored = append_checksum("key", VALUE)
    assert ErrorDetail.decode_stored(stored) == RECORD
    assert verify_checksum("key", VALUE) == verify_checksum("key", stored) == VALUE
    for bit_index in range(8 * len(stored)):
        damaged = (int.from_bytes(stored) ^ 1 << bit_index).to_bytes(len(stored))
        with pytest.raises(IntegrityError):  # Only this error makes a node read another voter's copy.
            verify_checksum("key", damaged)
    with pytest.raises(IntegrityError):
        verify_checksum("kex", stored)


async def test_damaged_record_is_read_from_another_voter(voters, caplog):
    path = get_member_directory(voters.nodes["node-1"].config) / "member/snap/db"
    voters.kill("node-3")  # Otherwise the damaged voter could be outvoted and replaced before any read.
    await wait_for_voters(voters, "node-1", "node-2")
    async with EtcdStore(connect_gateway(voters)) as store:
        await store.commit([], [Put("key", VALUE)])
    wait_until(lambda: VALUE in path.read_bytes(), "the record in the database file")
    async with connect_gateway(voters) as gateway:  # Afterwards etcd has no buffered copy.
        await gateway.call_member(
            voters.nodes["node-1"].config.etcd_url, "/v3/maintenance/defragment", {}, 120
        )
    voters.pause("node-1")
    with path.open("r+b") as file:
        for match in re.finditer(re.escape(VALUE), file.read()):
            file.seek(match.start())
            file.write(VALUE.replace(b"3", b"2"))
    voters.resume("node-1")

    async def is_damage_logged():
        async with EtcdStore(connect_gateway(voters)) as store:
            assert (await store.get("key")).value == VALUE
            await store.commit([], [Put("other", b"1")])  # An idle etcd 3.5 can keep serving a cached copy.
        return "is damaged" in caplog.text

    await wait_until_async(is_damage_logged, "a read from the damaged voter")


async def test_damaged_sqlite_record_is_an_error(sqlite_store, tmp_path):
    await sqlite_store.commit([], [Put("key", VALUE)])
    with closing(sqlite3.connect(tmp_path / "metadata.sqlite")) as connection, connection:
        connection.execute("UPDATE entries SET value = CAST(replace(value, '3', '2') AS BLOB)")
    with pytest.raises(IntegrityError, match="checksum"):
        await sqlite_store.get("key")


async def test_version_is_never_overwritten(sqlite_store):
    key = FederationKeys("shelves").get_version_key(3)
    await sqlite_store.commit([], [Put(key.path, b"published")])

    async def write_version(transaction):
        transaction.put_record(key, RECORD)

    with pytest.raises(UnavailableError):
        await Repository(sqlite_store, time.time).run_transaction(write_version)
    assert (await sqlite_store.get(key.path)).value == b"published"


async def test_slot_with_an_older_outcome_confirms_no_commit(voters):
    async with EtcdStore(connect_gateway(voters)) as store, EtcdStore(connect_gateway(voters)) as other_store:
        for value in (b"1", b"2"):
            await store.commit([], [Put("key", value)])
        slots = (await store.list_prefix(INTERNAL_PREFIX + "slots/")).entries
        revision = (await store.get("key")).revision
        (slot,) = (entry for entry in slots if entry.revision == revision)
        for write in (Delete(slot.key), Put(slot.key, slot.value)):
            await other_store.commit([], [write])

        with pytest.raises(OutcomeUnknownError):
            await store.commit([], [Put("key", b"3")])
        assert await store.commit([], [Put("key", b"3")]) == (await store.get("key")).revision


async def test_no_response_holds_more_than_two_specs(voters):
    keys, generator, gateway = FederationKeys("shelves"), random.Random(0), connect_gateway(voters)
    spec_bytes, response_sizes, call_etcd = 2**16, [], gateway.call
    specs = {keys.get_spec_key(str(index)).path: generator.randbytes(spec_bytes) for index in range(9)}

    async def measure_call(path, request):
        response = await call_etcd(path, request)
        response_sizes.append(len(str(response)))
        return response

    gateway.call = measure_call
    async with BatchingStore(EtcdStore(gateway)) as store:
        await store.commit([], [Put(*item) for item in specs.items()])
        for prefix in ("", keys.data_prefix):
            entries = (await store.list_prefix(prefix)).entries
            assert [(entry.key, entry.value) for entry in entries if entry.key in specs] == [*specs.items()]
        assert [entry.value for entry in await asyncio.gather(*map(store.get, specs))] == [*specs.values()]
    assert max(response_sizes) < 3 * spec_bytes * 4 / 3  # Values are in base64.


async def test_damaged_record_of_an_earlier_release_is_an_error(sqlite_store, tmp_path):
    with closing(sqlite3.connect(tmp_path / "metadata.sqlite", isolation_level=None)) as connection:
        connection.execute("INSERT INTO entries VALUES ('key', 1, ?)", [VALUE])
        assert (await sqlite_store.get("key")).value == VALUE
        (stored,) = connection.execute("SELECT value FROM entries").fetchone()
        connection.execute("UPDATE entries SET value = ?", [stored.replace(b"3", b"2")])
    with pytest.raises(IntegrityError):
        await sqlite_store.get("key")
