"""A recovery respects what happened after an earlier one."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from fedmerge import Client
from fedmerge.cluster import backup
from fedmerge.cluster.etcd import forced_start
from fedmerge.errors import ConflictError
from fedmerge.node.revocations import load_record
from fedmerge.rounds.keys import LOST_DELETIONS_KEY, FederationKeys
from fedmerge.rounds.removal import deletion
from fedmerge.rounds.repository import Repository
from tests.cluster.test_restored_history import delete_metadata, restore_backup, run_cluster_command
from tests.cluster.test_revocations import list_stored_ids, start_metadata_only
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.etcd import wait_for_log
from tests.support.federations import start_federation
from tests.support.waiting import wait_until


@pytest.mark.parametrize("options", [(), ("--undo-revocations",)])
def test_restore_skips_version_numbers_that_are_ahead_of_the_clock(start_cluster, tmp_path, options):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=4)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    with mock.patch.object(backup, "time", SimpleNamespace(time=lambda: time.time() + 1800)):
        restore_backup(cluster, tmp_path / "backup")
    seen = federation.operator.get_latest_version()
    record_path = cluster.nodes["node-1"].config.revocation_file
    wait_until(lambda: seen.manifest.digest in record_path.read_text())
    document = restore_backup(cluster, tmp_path / "backup", *options)
    assert document["federations"][0]["restored_version"] == 1
    assert federation.operator.get_latest_version().number > seen.number


@pytest.mark.xfail(reason="Without a revocation record, only the clock bounds the used numbers.", strict=True)
def test_restore_without_a_record_skips_version_numbers_that_are_ahead_of_the_clock(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=4)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    with mock.patch.object(backup, "time", SimpleNamespace(time=lambda: time.time() + 1800)):
        restore_backup(cluster, tmp_path / "backup")
    seen_number = federation.operator.get_status().latest_version
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes.values():
        node.config.revocation_file.unlink()
    restore_backup(cluster, tmp_path / "backup")
    assert federation.operator.get_status().latest_version > seen_number


async def delete_stop_generations(cluster, name):
    """Give the federation's erasures the format of release e9feae8."""

    async def delete_generations(transaction):
        stored = await transaction.read_federation(name)
        transaction.put_federation(stored, stored.model_copy(update={"erasure_stop_generations": {}}))

    async with cluster.nodes["node-1"].config.create_store() as store:
        await Repository(store, time.time).run_transaction(delete_generations)


def test_erasure_by_an_earlier_release_survives_restores_of_older_and_newer_backups(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 4, quorum=3, max_rounds_per_week=30)
    operator, name = federation.operator, "member-03"
    for backup_name, round_count in (("older", 1), ("newer", 5)):
        for _ in range(round_count):
            erased_version = federation.run_round()
        run_cluster_command(cluster, "backup", "--output", tmp_path / backup_name)
    operator.remove_member(name)
    operator.erase_member(name, confirm=name)
    cluster.kill(*cluster.nodes)
    asyncio.run(delete_stop_generations(cluster, federation.name))
    for node in cluster.nodes.values():
        node.config.revocation_file.unlink()
    cluster.restart(*cluster.nodes)

    def read_federation():
        return asyncio.run(read_record(cluster, FederationKeys(federation.name).federation))

    def restore_recorded_backup(backup_name):
        stored, record_path = read_federation(), cluster.nodes["node-1"].config.revocation_file
        wait_until(
            lambda: (
                (record := load_record(record_path))
                and record.federations[stored.id].federation.get_epoch() == stored.get_epoch()
            )
        )
        restore_backup(cluster, tmp_path / backup_name)

    restore_recorded_backup("older")
    del federation.clients[name]
    successor = Client(operator.add_member(name, tmp_path / "second"))
    federation.run_round()
    federation.clients[name] = successor
    kept_version = federation.run_round()
    assert kept_version.manifest.round <= erased_version.manifest.round
    operator.remove_member(name)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "successor")

    restore_recorded_backup("newer")
    assert read_federation().is_erased(name, erased_version.manifest.round)
    with pytest.raises(ConflictError, match="erased"):
        operator.export_version(erased_version.number, tmp_path / "erased")
    restore_recorded_backup("successor")
    assert not read_federation().is_erased(name, kept_version.manifest.round)


def test_erasure_by_an_earlier_release_covers_no_later_holder(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, quorum=2, max_rounds_per_week=20)
    operator, name = federation.operator, "member-02"
    federation.run_round()
    operator.remove_member(name)
    operator.erase_member(name, confirm=name)
    asyncio.run(delete_stop_generations(cluster, federation.name))
    del federation.clients[name]
    successor = Client(operator.add_member(name, tmp_path / "second"))
    federation.run_round()
    federation.clients[name] = successor
    federation.run_round()
    operator.remove_member(name)
    operator.add_member(name, tmp_path / "third")
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for _ in range(2):
        restore_backup(cluster, tmp_path / "backup")
    assert operator.export_version(3, tmp_path / "kept").path.is_dir()


def test_record_that_began_after_undo_revocations_repeats_its_deletion(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    absent_path, new_path = (node.config.revocation_file for node in cluster.nodes.values())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", "--undo-revocations")
    wait_until(lambda: load_record(absent_path).undo_ids)
    cluster.kill(*cluster.nodes)
    new_path.unlink()
    restore_backup(cluster, tmp_path / "backup")
    outdated_record = absent_path.read_bytes()
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: (record := load_record(new_path)) and record.deletion_ids)
    delete_metadata(cluster)
    absent_path.write_bytes(outdated_record)
    start_metadata_only(cluster.nodes["node-2"])
    assert run_cluster_command(cluster, "restore", tmp_path / "backup")["federations"] == []


def test_record_from_before_undo_revocations_deletes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, absent_node = start_federation(cluster, tmp_path, 3), cluster.nodes["node-2"]
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: load_record(absent_node.config.revocation_file).deletion_ids)
    outdated_record = absent_node.config.revocation_file.read_bytes()
    restore_backup(cluster, tmp_path / "backup", "--undo-revocations")
    wait_until(lambda: load_record(cluster.nodes["node-1"].config.revocation_file).federations)
    delete_metadata(cluster)
    absent_node.config.revocation_file.write_bytes(outdated_record)
    start_metadata_only(absent_node)
    document = run_cluster_command(cluster, "restore", tmp_path / "backup")
    assert [item["federation"] for item in document["federations"]] == [federation.name]


@pytest.mark.parametrize("is_deletion_lost", [False, True])
def test_deleted_replicas_that_no_backup_names_are_deleted_again(start_cluster, tmp_path, is_deletion_lost):
    cluster = start_cluster(node_count=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "empty")
    federation = start_federation(cluster, tmp_path, 3)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "created")
    for name in ("empty", "created"):
        run_cluster_command(cluster, "finish-backup", tmp_path / name)
    receipt = federation.clients["member-00"].upload(federation.create_update(0, base_version=0))
    for name in cluster.nodes:
        cluster.copy_disk(name, tmp_path / name)
    if not is_deletion_lost:
        restore_backup(cluster, tmp_path / "created")
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: [item.state for item in federation.operator.list_deletions()] == ["complete"])
    wait_until(lambda: load_record(cluster.nodes["node-1"].config.revocation_file).deletion_ids)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "deleted")
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    assert receipt.upload_id in list_stored_ids(cluster)
    restore_backup(cluster, tmp_path / ("empty" if is_deletion_lost else "deleted"))
    wait_until(lambda: receipt.upload_id not in list_stored_ids(cluster))


def test_lost_deletion_that_has_completed_is_not_repeated_by_a_later_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "empty")
    deleted = start_federation(cluster, tmp_path / "deleted", 3)
    deleted.operator.delete_federation(confirm=deleted.name, wait_seconds=0)
    wait_until(lambda: load_record(cluster.nodes["node-1"].config.revocation_file).deletion_ids)
    restore_backup(cluster, tmp_path / "empty")
    federation = start_federation(cluster, tmp_path / "kept", 3)
    wait_until(
        lambda: not (lost := asyncio.run(read_record(cluster, LOST_DELETIONS_KEY))) or lost.completed_ids
    )
    run_cluster_command(cluster, "backup", "--output", tmp_path / "earlier")
    receipt = federation.clients["member-00"].upload(federation.create_update(0, base_version=0))
    restore_backup(cluster, tmp_path / "earlier")  # A node applies an orphan deletion before it serves.
    assert receipt.upload_id in list_stored_ids(cluster)


async def read_record(cluster, key):
    async with cluster.nodes["node-1"].config.create_store() as store:
        return await Repository(store, time.time).read_record(key)


def test_interrupted_second_restore_repeats_the_erasure_of_a_second_holder(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, quorum=2, max_rounds_per_week=20)
    operator, name = federation.operator, "member-02"
    federation.run_round()
    operator.remove_member(name)
    operator.erase_member(name, confirm=name)
    del federation.clients[name]
    successor = Client(operator.add_member(name, tmp_path / "second"))
    federation.run_round()
    federation.clients[name] = successor
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    operator.remove_member(name)
    operator.erase_member(name, confirm=name)
    for directory in ("third", "fourth"):
        operator.add_member(name, tmp_path / directory)
        operator.remove_member(name)
    record_path = cluster.nodes["node-1"].config.revocation_file
    expected = asyncio.run(read_record(cluster, FederationKeys(federation.name).federation))
    wait_until(
        lambda: (
            load_record(record_path).federations[expected.id].tokens.generation == expected.token_generation
        )
    )

    delete_metadata(cluster)
    arguments = ("cluster", "restore", tmp_path / "backup", "--config", cluster.nodes["node-1"].config_path)
    with mock.patch.object(deletion, "erase_member", side_effect=ConflictError("interrupted", "Stopped.")):
        assert_command_fails("interrupted", "Stopped", *arguments)
    run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*cluster.nodes)
    with pytest.raises(ConflictError, match="erased"):
        operator.export_version(3, tmp_path / "erased")
    assert len(operator.list_deletions()) == 2


@pytest.mark.xfail(
    reason="Neither the backup nor an answering node has the undo.", raises=AssertionError, strict=True
)
def test_restore_with_only_outdated_records_keeps_a_federation_whose_deletion_was_undone(
    start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    record_path = cluster.nodes["node-1"].config.revocation_file
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: (record := load_record(record_path)) and record.deletion_ids)
    delete_metadata(cluster)
    # node-1 does not start after the undo, and node-2 does not answer the second restore.
    arguments = ("cluster", "restore", tmp_path / "backup", "--config", cluster.nodes["node-2"].config_path)
    run_json_command(*arguments, "--undo-revocations")
    cluster.start("node-2")
    wait_until(
        lambda: (record := load_record(cluster.nodes["node-2"].config.revocation_file)) and record.undo_ids
    )
    delete_metadata(cluster)
    assert run_cluster_command(cluster, "restore", tmp_path / "backup")["federations"]


def test_record_of_a_restore_that_knew_no_undo_repeats_its_deletion(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3)
    absent_path, new_path = (node.config.revocation_file for node in cluster.nodes.values())
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", "--undo-revocations")
    wait_until(lambda: load_record(absent_path).undo_ids)
    cluster.kill(*cluster.nodes)
    outdated_record = absent_path.read_bytes()
    for path in (absent_path, new_path):
        path.unlink()
    restore_backup(cluster, tmp_path / "backup")
    federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: (record := load_record(new_path)) and record.deletion_ids)
    delete_metadata(cluster)
    absent_path.write_bytes(outdated_record)
    start_metadata_only(cluster.nodes["node-2"])
    assert run_cluster_command(cluster, "restore", tmp_path / "backup")["federations"] == []


def test_restore_without_a_record_refuses_a_clock_that_precedes_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=4)
    federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    seen_number = federation.run_round().number
    delete_metadata(cluster)
    for node in cluster.nodes.values():
        node.config.revocation_file.unlink()
    arguments = ("cluster", "restore", tmp_path / "backup", "--config", cluster.nodes["node-1"].config_path)
    with mock.patch.object(backup, "time", SimpleNamespace(time=lambda: time.time() - 86400)):
        assert_command_fails("clock_behind", "Correct the clock", *arguments)
    run_cluster_command(cluster, "restore", tmp_path / "backup")
    cluster.restart(*cluster.nodes)
    assert federation.operator.get_status().latest_version > seen_number


def test_record_that_is_older_than_the_backup_withdraws_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    operator, record_path = federation.operator, cluster.nodes["node-1"].config.revocation_file
    for _ in range(2):
        federation.run_round()
    operator.roll_back(1, round_number=3)
    wait_until(lambda: any(item.withdrawn_origins for item in load_record(record_path).federations.values()))
    outdated_record = record_path.read_bytes()
    operator.roll_back(2, round_number=operator.get_status().round)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    delete_metadata(cluster)
    record_path.write_bytes(outdated_record)
    (loss,) = run_cluster_command(cluster, "restore", tmp_path / "backup")["federations"]
    assert loss["restored_version"] == 2


def test_repeated_force_quorum_rolls_back_once_and_a_later_one_again(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=20)
    federation.run_round()
    asyncio.run(wait_for_log(cluster, "node-1"))
    cluster.kill(*cluster.nodes)
    arguments = ("cluster", "force-quorum", "--config", cluster.nodes["node-1"].config_path)
    with mock.patch.object(
        forced_start, "mark_finished", side_effect=ConflictError("interrupted", "Stopped.")
    ):
        assert_command_fails("interrupted", "Stopped", *arguments)
    (loss,) = run_cluster_command(cluster, "force-quorum")["federations"]
    assert (loss["last_kept_version"], loss["first_lost_round"]) == (1, 2)
    (loss,) = run_cluster_command(cluster, "force-quorum")["federations"]
    assert loss["first_lost_round"] == 3
