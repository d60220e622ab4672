"""A change of a large catalog is in the metadata, so that a restore needs no new object."""

import hashlib
import time
from functools import partial
from types import SimpleNamespace

import pytest

from fedmerge import create_mlp_spec
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Put
from fedmerge.node import spec_store
from fedmerge.node.spec_store import MAX_INLINE_SPEC_BYTES, SpecStore
from fedmerge.rounds.catalog import append_classes, change_catalog, retire_classes
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository, Transaction
from tests.rounds.test_lifecycle import create_federation

pytestmark = pytest.mark.anyio


async def refuse_object(parts, retry_key):
    raise AssertionError("The change stored an object.")


@pytest.mark.parametrize("added_count", [10_000, 60_000])
async def test_catalog_that_outgrows_the_metadata_limit_needs_no_object(tmp_path, added_count):
    specs, keys = [create_mlp_spec((2, 2), class_names=["a", "b"])], FederationKeys("f")
    records = {
        keys.federation: create_federation().model_copy(update={"spec_digest": specs[0].digest}),
        keys.get_spec_key(specs[0].digest): specs[0],
    }
    names = tuple(hashlib.sha512(str(index).encode()).hexdigest() for index in range(added_count))
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record)) for key, record in records.items()])
        repository = Repository(store, time.time)

        def create_spec_store():
            storage, membership = SimpleNamespace(store_parts=refuse_object), SimpleNamespace(list_nodes=list)
            return SpecStore(repository, storage, membership)

        for change, changed in (
            (append_classes, names),
            (retire_classes, ("a",)),
            (append_classes, ("a", "c")),
        ):
            await repository.run_transaction(
                partial(
                    change_catalog, name="f", specs=create_spec_store(), change_spec=change, names=changed
                )
            )
            specs.append(change(specs[-1], changed))
        await create_spec_store().reduce_earlier_specs()
        assert len(specs[1].content) > MAX_INLINE_SPEC_BYTES
        for spec in specs:
            assert (await create_spec_store().get_spec("f", spec.digest)).content == spec.content


async def test_concurrent_changes_beyond_one_transaction_keep_the_names_of_both(tmp_path, monkeypatch):
    monkeypatch.setattr(spec_store, "MAX_INLINE_SPEC_BYTES", 0)
    monkeypatch.setattr(spec_store, "_MAX_ADDED_NAMES_BYTES", 100)
    spec, keys = create_mlp_spec((2, 2), class_names=["a", "b"]), FederationKeys("f")
    records = {
        keys.federation: create_federation().model_copy(update={"spec_digest": spec.digest}),
        keys.get_spec_key(spec.digest): spec,
    }
    first_names, second_names = (tuple(f"{prefix}{index:03}" for index in range(50)) for prefix in "xy")
    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        await store.commit([], [Put(key.path, key.encode_record(record)) for key, record in records.items()])
        repository = Repository(store, time.time)

        async def add_names(transaction, names):
            specs = SpecStore(repository, None, SimpleNamespace(list_nodes=list))
            return await change_catalog(transaction, "f", specs, append_classes, names)

        async def add_first_names(transaction):
            change = await add_names(transaction, first_names)
            if transaction.attempt_index == 0:  # Another change overwrites the same rows, and never commits.
                await add_names(Transaction(repository, time.time(), 0), second_names)
            return change

        first = await repository.run_transaction(add_first_names)
        second = await repository.run_transaction(partial(add_names, names=second_names))
        for change, expected in ((first, first_names), (second, first_names + second_names)):
            stored = await SpecStore(repository, None, None).get_spec("f", change.spec_digest)
            assert stored.class_names == ("a", "b", *expected)
