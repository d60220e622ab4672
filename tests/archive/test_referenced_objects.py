"""The archived metadata names no object that the archive lacks, unless that object cannot be copied."""

import asyncio
import random
import sys
from contextlib import closing, suppress

import pytest

from fedmerge.archive import segments
from fedmerge.archive.files import Archive, Identity
from fedmerge.archive.records import ARCHIVE_KEY, ArchiveRecord
from fedmerge.client.archive import load_settings
from fedmerge.errors import NotFoundError
from fedmerge.metadata.backup_file import decode_backup
from fedmerge.metadata.snapshots import Epoch
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.metadata.store import Delete, Put
from fedmerge.node.archive.log_shipping import LogShipper
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.specs import SpecRecord, get_spec_record_key
from fedmerge.storage.object_index import (
    OBJECT_PREFIX,
    build_deletion,
    build_object_writes,
    change_object,
    is_tombstone,
)
from fedmerge.storage.records import StoredObject
from tests.archive.support import (
    destroy_all_disks,
    run_archive_command,
    wait_for_archive_error,
    wait_until_archived,
)
from tests.support.federations import start_federation
from tests.support.restores import assert_refused, restore_backup
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

_SHORT_TIMEOUT_SCRIPT = """
import sys
from fedmerge import cli
from fedmerge.node.archive import object_copier

object_copier._UNCOPYABLE_AFTER_SECONDS = 1.0
cli.main(sys.argv[1:])
"""


def list_object_ids(snapshot):
    keys = (key for key, entry in snapshot.entries.items() if not is_tombstone(entry))
    return {key.removeprefix(OBJECT_PREFIX) for key in keys if key.startswith(OBJECT_PREFIX)}


def build_record(object_id, **fields):
    return build_object_writes(
        StoredObject(object_id=object_id, chunks=(), replicas=(), disk_ids={}, **fields)
    )


@pytest.fixture
async def shipping(directory_url, tmp_path):
    async def skip_step(_):
        pass

    settings, uncopyable_ids = ArchiveSettings(url=directory_url, key="ab" * 32), set()
    identity = Identity(archive_id="archive", epoch=Epoch())
    record = ArchiveRecord(settings=settings, identity=identity, configured_at=0)
    create_database(tmp_path / "metadata.sqlite")
    with closing(Archive(settings)) as archive:
        await archive.prepare_location()
        await archive.write_identity(identity)
        async with SqliteStore(tmp_path / "metadata.sqlite") as store:
            await store.commit([], [Put(ARCHIVE_KEY.path, ARCHIVE_KEY.encode_record(record))])
            shipper = LogShipper(
                store, archive, record, 0, lambda: 1.0, uncopyable_ids.__contains__, skip_step
            )

            async def ship_and_read(erases_old_values=False):
                await shipper.ship_changes(erases_old_values)
                snapshot, problem = await segments.read_metadata(archive)
                assert problem is None
                return snapshot

            await store.commit([], [Put("key", b"first")])
            await ship_and_read()
            yield store, ship_and_read, uncopyable_ids


@pytest.mark.anyio
async def test_spec_that_is_replaced_before_its_copy_is_never_archived(shipping):
    (store, ship_and_read, _), key = shipping, get_spec_record_key("alliance", "0" * 64)
    spec_write = Put(key.path, key.encode_record(SpecRecord(object_id="spec")))
    await store.commit([], [spec_write, *build_record("spec")])
    assert key.path not in (await ship_and_read()).entries

    revision = await store.commit([], [Delete(key.path), *build_deletion("spec").writes])
    snapshot = await ship_and_read()
    assert (key.path in snapshot.entries, snapshot.revision) == (False, revision)


@pytest.mark.anyio
async def test_spec_without_an_object_record_stops_no_segment(shipping):
    (store, ship_and_read, _), key = shipping, get_spec_record_key("alliance", "0" * 64)
    await ship_and_read()
    await store.commit([], [Put(key.path, key.encode_record(SpecRecord(object_id="spec")))])
    assert key.path in (await ship_and_read()).entries


@pytest.mark.anyio
async def test_lost_or_uncopyable_object_stops_no_segment(shipping):
    store, ship_and_read, uncopyable_ids = shipping
    await store.commit([], build_record("lost", missing_indices=(0,)))
    assert list_object_ids(await ship_and_read()) == {"lost"}
    await store.commit([], build_record("failing"))
    assert list_object_ids(await ship_and_read()) == {"lost"}
    uncopyable_ids.add("failing")
    assert list_object_ids(await ship_and_read()) == {"lost", "failing"}


@pytest.mark.anyio
@pytest.mark.parametrize("seed", range(3))
async def test_archive_has_the_latest_state_whose_objects_are_all_copied(shipping, seed):
    (store, ship_and_read, _), generator = shipping, random.Random(seed)
    live_ids, copied_ids, states = set(), set(), [set()]
    for index in range(60):
        action, pending_ids = (
            generator.choice(["add", "add", "copy", "copy", "delete"]),
            live_ids - copied_ids,
        )
        if action == "add" or not pending_ids:
            live_ids.add(object_id := f"object-{index}")
            await store.commit([], build_record(object_id))
        elif action == "copy":
            copied_ids.add(object_id := generator.choice(sorted(pending_ids)))
            await change_object(store, object_id, [], archive_id="archive")
        else:
            live_ids.remove(object_id := generator.choice(sorted(live_ids)))
            await store.commit([], build_deletion(object_id).writes)
        states.append(live_ids.copy())
        snapshot = await ship_and_read(erases_old_values=generator.random() < 0.2)
        assert list_object_ids(snapshot) == next(ids for ids in reversed(states) if ids <= copied_ids)


@pytest.mark.anyio
@pytest.mark.parametrize("is_snapshot_first", [False, True])
async def test_no_file_keeps_a_record_that_was_erased_while_it_was_held(
    shipping, directory_url, is_snapshot_first
):
    (store, ship_and_read, _), keys = shipping, FederationKeys("alliance")
    paths = keys.tokens.path, keys.get_receipt_key("erased-member", "digest").path
    await store.commit([], [*build_record("first"), *(Put(path, b"erased") for path in paths)])
    await ship_and_read(erases_old_values=is_snapshot_first)
    await store.commit([], [*map(Delete, paths)])
    await ship_and_read(erases_old_values=True)
    await store.commit([], [*build_record("second"), Put(keys.federation.path, b"later")])
    await ship_and_read()
    await change_object(store, "first", [], archive_id="archive")
    assert list_object_ids(await ship_and_read()) == {"first"}

    with closing(Archive(ArchiveSettings(url=directory_url, key="ab" * 32))) as archive:
        names = await segments.list_file_names(archive)
        assert any(name.endswith(".revocations") for name in names)
        for name in names:
            deleted_keys, _, content = (await archive.read_file(name)).partition(b"\n")
            assert b"erased" not in deleted_keys
            assert decode_backup(content, name).entries.keys().isdisjoint(paths)


def read_archived_states(cluster, url):
    """Return the archived metadata, and that with the revocations that precede their segment, if any."""

    async def read_states():
        with closing(Archive(load_settings(url, cluster.data_directory / "archive.key"))) as archive:
            snapshot = (await segments.read_metadata(archive))[0]
            return snapshot, await segments.read_revocations(archive, snapshot)

    def try_read():
        with suppress(NotFoundError):  # A snapshot has replaced the listed files.
            return asyncio.run(read_states())

    return wait_until(try_read, "a read of the archive")


def test_segment_waits_for_a_model_but_a_revocation_does_not(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / "objects"
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator, keys = federation.operator, FederationKeys(federation.name)
    run_archive_command(cluster, "configure", directory_url)
    operator.approve_version(kept := federation.run_round())
    wait_until_archived(cluster)
    copied_ids = {path.name for path in directory.iterdir()}
    directory.rename(tmp_path / "objects")
    directory.touch()  # Each copy of a chunk fails, but no write of a segment.
    lost = federation.run_round()
    operator.withdraw_version(kept)
    operator.remove_member("member-03")

    def find_snapshot_after_removal():
        snapshot, later = read_archived_states(cluster, directory_url)
        return "member-03" not in (later or snapshot).get_record(keys.federation).members and snapshot

    assert list_object_ids(wait_until(find_snapshot_after_removal, "the revocation")) == copied_ids
    destroy_all_disks(cluster)
    directory.unlink()
    (tmp_path / "objects").rename(directory)

    (loss,) = restore_backup(cluster, "--from-archive", directory_url)["federations"]
    assert (loss["last_kept_version"], loss["last_known_version"]) == (kept.number, lost.number)
    operator.confirm_members()
    assert_refused(federation.clients["member-03"])
    assert federation.clients["member-00"].get_latest_version().model_digest == kept.model_digest
    assert not any(item.unavailable_files or item.status == "approved" for item in operator.list_versions())
    assert operator.replay_on_cluster(kept.number) == kept.model_digest


def test_metadata_and_erasures_continue_beside_an_uncopyable_object(directory_url, start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "off site" / "objects"
    for node in cluster.nodes.values():
        node.command[:3] = sys.executable, "-c", _SHORT_TIMEOUT_SCRIPT
    cluster.restart(*cluster.nodes)
    federation = start_federation(cluster, tmp_path, 4, quorum=3)
    operator, keys = federation.operator, FederationKeys(federation.name)
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    directory.parent.rename(tmp_path / "unmounted")
    receipts = [
        client.upload(federation.create_update(seed))
        for seed, client in enumerate(federation.clients.values())
    ]
    (tmp_path / "unmounted" / "objects" / receipts[0].upload_id / "0").mkdir(
        parents=True
    )  # It blocks a file.
    (tmp_path / "unmounted").rename(directory.parent)
    version = federation.clients["member-00"].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)

    def find_snapshot_with_version():
        snapshot = read_archived_states(cluster, directory_url)[0]
        return keys.get_version_key(version.number).path in snapshot.entries and snapshot

    object_ids = list_object_ids(wait_until(find_snapshot_with_version, "the version's segment"))
    assert [key for key in object_ids if not (directory / key / "0").is_file()] == [receipts[0].upload_id]
    assert wait_for_archive_error(cluster)
    operator.remove_member("member-03")
    erasure = operator.erase_member("member-03", confirm="member-03", wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert (erasure.deletion.state, (directory / receipts[3].upload_id).exists()) == ("complete", False)
    (directory / receipts[0].upload_id / "0").rmdir()
    wait_until_archived(cluster)
    assert (directory / receipts[0].upload_id / "0").is_file()
