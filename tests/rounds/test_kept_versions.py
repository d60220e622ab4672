"""Retention keeps what members deploy, no selection returns a removed version, and limits are monotonic."""

import itertools
import time
from functools import partial
from types import SimpleNamespace

import pytest

from fedmerge.errors import ConflictError
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.history import PAGE_VERSION_COUNT, HistoryService
from fedmerge.protocol.operator_messages import ChangeVersionStatus
from fedmerge.protocol.retention_messages import RetentionPolicy
from fedmerge.rounds import lifecycle
from fedmerge.rounds.administration.retention import change_policy
from fedmerge.rounds.history.pages import VersionPage, get_version_page_key
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Upload, Version
from fedmerge.rounds.recovery.suspension import Suspension, suspend_members
from fedmerge.rounds.removal.expiry import apply_retention
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import Retention, get_retention_key, read_retention
from fedmerge.rounds.review import version_status
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import OBJECT_PREFIX, ObjectIndex, build_deletion, is_tombstone
from fedmerge.storage.records import StoredObject
from tests.rounds.test_lifecycle import DIGEST, START_TIME, create_federation

pytestmark = pytest.mark.anyio


class StoredFederation:
    def __init__(self, store, name):
        self.name, self.keys, self.repository = name, FederationKeys(name), Repository(store, time.time)

    async def create(self, version_count, **policy):
        await self.put_record(
            self.keys.federation, create_federation(1000).model_copy(update={"name": self.name})
        )
        await self.change_policy(**policy)
        await self.publish_versions(version_count)
        return self

    async def put_record(self, key, record):
        await self.repository.store.commit([], [Put(key.path, key.encode_record(record))])

    async def read_federation(self):
        return await self.repository.read_federation(self.name)

    async def change_federation(self, change):
        await self.put_record(self.keys.federation, change(await self.read_federation()))

    async def publish_versions(self, count):
        for _ in range(count):
            federation = lifecycle.seal_round(await self.read_federation(), "seal", 2)
            fields = {"inputs": [{"member": member, "digest": DIGEST} for member in "ab"]}
            if federation.latest_version:
                fields |= {"base_version": federation.latest_version.number, "base_digest": DIGEST}
            manifest = lifecycle.create_manifest(federation, DIGEST, START_TIME, **fields)
            version = Version(manifest=manifest, object_id=f"{self.name}-{manifest.version}")
            await self.put_record(self.keys.get_version_key(manifest.version), version)
            published = lifecycle.publish_round(federation, manifest, START_TIME, START_TIME)
            await self.put_record(self.keys.federation, published)

    async def change_policy(self, **policy):
        await self.repository.run_transaction(
            partial(change_policy, name=self.name, policy=RetentionPolicy(**policy))
        )

    async def change_status(self, status, *numbers):
        for number in numbers:
            change = partial(
                version_status.change_status,
                read_version=partial(read_version, self.repository),
                name=self.name,
                number=number,
                request=ChangeVersionStatus(status=status),
                lease_time=0,
            )
            await self.repository.run_transaction(change)

    async def apply_retention(self):
        """Return the remaining versions."""
        await apply_retention(self.repository, self.name)
        retention = await read_retention(self.repository, self.name)
        return {
            n for n in (await self.read_federation()).list_version_numbers() if not retention.is_removed(n)
        }


@pytest.fixture
async def create_stored(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    names = (f"f{index}" for index in itertools.count())
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        yield lambda *arguments, **policy: StoredFederation(store, next(names)).create(*arguments, **policy)


@pytest.mark.parametrize("keep_inputs", [10, 11, "all"])
@pytest.mark.parametrize("keep_versions", [5, 6, 100, "all"])
async def test_higher_limits_remove_nothing(create_stored, keep_inputs, keep_versions):
    stored = await create_stored(14, keep_inputs=10, keep_versions=5)
    assert await stored.apply_retention() == set(range(4, 15))
    for _ in range(2):  # The repetition is no lower limit.
        await stored.change_policy(keep_inputs=keep_inputs, keep_versions=keep_versions)
        assert await stored.apply_retention() == set(range(4, 15))


async def test_lower_version_limit_ends_the_replays_of_an_earlier_input_limit(create_stored):
    stored = await create_stored(14, keep_inputs=10, keep_versions=6)
    await stored.change_policy(keep_inputs="all")
    await stored.publish_versions(1)
    assert await stored.apply_retention() == set(range(5, 16))
    await stored.change_policy(keep_versions=5)
    assert await stored.apply_retention() == set(range(11, 16))


async def test_withdrawal_skips_removed_versions_and_approval_refuses_them(create_stored):
    stored = await create_stored(12, keep_versions=5)
    await stored.change_status("approved", 1, 2, 4)
    assert await stored.apply_retention() == {2, 4, *range(8, 13)}
    with pytest.raises(ConflictError, match="version 3"):
        await stored.change_status("approved", 3)
    assert await stored.apply_retention() == {2, 4, *range(8, 13)}
    for number, expected in ((4, 2), (2, None)):
        await stored.change_status("withdrawn", number)
        federation = await stored.read_federation()
        assert (federation.get_best_number(), federation.get_reference_number()) == (expected, expected)


async def test_former_best_version_stays_while_a_refitted_classifier_can_be_withdrawn(create_stored):
    stored = await create_stored(9, keep_versions=5)
    await stored.change_status("approved", 1)
    await stored.change_federation(lambda item: version_status.assign_status(item, range(2, 8), "approved"))
    await stored.change_federation(lambda item: version_status.assign_best_origin(item, 7, refit_version=8))
    assert await stored.apply_retention() == {1, *range(5, 10)}
    withdrawn = version_status.assign_status(await stored.read_federation(), [8], "withdrawn")
    assert version_status.revert_withdrawn_best_refit(withdrawn).get_best_number() == 1
    await stored.change_status("approved", 9)
    assert await stored.apply_retention() == set(range(5, 10))


async def test_best_version_that_an_earlier_release_removed_is_replaced(create_stored):
    stored = await create_stored(9, keep_versions=5)
    await stored.change_status("approved", 1)
    await stored.change_federation(lambda item: version_status.assign_status(item, [6], "approved"))
    await stored.put_record(get_retention_key(stored.name), Retention(keep_versions=5, oldest_kept_version=5))
    await stored.apply_retention()
    assert (await stored.read_federation()).get_best_number() == 6


async def test_restore_keeps_the_spared_versions_until_two_later_ones_are_approved(create_stored):
    stored = await create_stored(9, keep_versions=5)
    await stored.change_status("approved", 1, 2, 3)
    suspension = Suspension(position=(0, 0), epoch_number=1, missing_logs=frozenset(), required_log_count=0)
    for _ in range(2):
        await stored.repository.run_transaction(
            partial(suspend_members, name=stored.name, suspension=suspension, keeps_approvals=False)
        )
        assert (await stored.read_federation()).get_best_number() is None
        assert await stored.apply_retention() == {2, 3, *range(5, 10)}
    await stored.change_status("approved", 8, 9)
    await stored.publish_versions(2)
    await stored.change_status("approved", 10)
    assert await stored.apply_retention() == {2, 3, *range(7, 12)}
    await stored.change_status("approved", 11)
    assert await stored.apply_retention() == set(range(7, 12))


async def test_page_leaves_the_tombstones_of_an_erasure_during_its_selection(create_stored):
    stored = await create_stored(PAGE_VERSION_COUNT + 5, keep_versions=5)
    store, page_ids = stored.repository.store, (f"page-{index}" for index in itertools.count())
    upload = Upload(upload_id="erased", member="a", member_index=0, round=1, digest=DIGEST, base_version=0)
    await stored.put_record(stored.keys.get_upload_key("erased"), upload)

    async def erase_and_refresh():
        await stored.change_federation(lambda item: item.mark_erased("a", 2))
        await store.commit([], build_deletion("erased").writes)
        await (object_index := ObjectIndex(store)).refresh()
        return object_index

    async def store_parts(parts, retry_key):
        return StoredObject(object_id=next(page_ids), chunks=(), replicas=(), disk_ids={})

    storage = SimpleNamespace(refresh_object_index=erase_and_refresh, store_parts=store_parts)
    await HistoryService(stored.repository, storage, SimpleNamespace(list_nodes=list)).write_pages(
        stored.name
    )
    assert len(await stored.repository.history.list_pages(stored.name)) == 1
    assert is_tombstone(await store.get(OBJECT_PREFIX + "erased"))


async def test_removal_writes_no_tombstone_again_that_a_concurrent_page_has_taken(create_stored, monkeypatch):
    stored = await create_stored(PAGE_VERSION_COUNT + 4, keep_inputs=1, keep_versions=5)
    store, object_id, page_key = (
        stored.repository.store,
        f"{stored.name}-1",
        get_version_page_key(stored.name, 0),
    )
    await stored.apply_retention()
    assert is_tombstone(await store.get(OBJECT_PREFIX + object_id))
    await stored.publish_versions(1)
    read_entry = stored.repository.read_entry

    async def write_page_and_read(path):
        if path == OBJECT_PREFIX + object_id and not await store.get(page_key.path):
            await stored.put_record(page_key, VersionPage(object_id="page", stop_version=2, versions=(1,)))
            await store.commit([], [Delete(path)])
        return await read_entry(path)

    monkeypatch.setattr(stored.repository, "read_entry", write_page_and_read)
    await stored.apply_retention()
    assert await store.get(OBJECT_PREFIX + object_id) is None
