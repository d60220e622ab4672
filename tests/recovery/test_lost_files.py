"""A restore discards no intact model, and a member's copy brings back a lost one."""

import asyncio
import shutil
import time

import pytest

from fedmerge import create_mlp_spec
from fedmerge.cluster.etcd import creation
from fedmerge.errors import ConflictError
from fedmerge.metadata.store import Delete
from fedmerge.rounds.removal.expiry import apply_retention
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import read_retention
from fedmerge.rounds.versions import read_version
from fedmerge.storage.object_index import OBJECT_PREFIX, read_entry
from tests.archive.support import list_alert_messages
from tests.archive.test_offloading import download_digests, list_unavailable_models
from tests.end_to_end.test_deletion import list_stored_ids
from tests.end_to_end.test_retention import (
    FINE_TUNING,
    list_removed_versions,
    run_fine_tuning_round,
    wait_for_deleted_files,
)
from tests.metadata.test_growth import LARGE_CLASS_COUNT, assert_specs_are_served, change_catalog
from tests.recovery.test_copied_disks import copy_disks_and_finish_backup, restore_copied_disks
from tests.support.catalogs import create_class_names
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.refits import run_measured_round, start_measured_federation
from tests.support.restores import restore_backup, run_cluster_command, wait_until_logged
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def read_object_ids(cluster, federation, number):
    async def read_ids():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return (await read_version(Repository(store, time.time), federation.name, number)).object_ids

    return asyncio.run(read_ids())


def read_federation_retention(cluster, federation):
    async def read_record():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return await read_retention(Repository(store, time.time), federation.name)

    return asyncio.run(read_record())


def delete_replicas(cluster, *object_ids):
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes.values():
        for path in node.config.data_directory.glob("chunks/*/*"):
            if path.stem in object_ids:
                path.unlink()
    cluster.restart(*cluster.nodes)


def run_operator_command(cluster, *arguments):
    return run_json_command(*arguments, "--config", cluster.operator_config_path)


def back_up_disks(cluster, directory):
    run_cluster_command(cluster, "backup", "--output", directory / "backup")
    copy_disks_and_finish_backup(cluster, directory)


def test_repaired_model_counts_for_health_restores_retention_and_deletion(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    operator, repaired = federation.operator, [run_fine_tuning_round(federation) for _ in range(2)][-1]
    operator.approve_version(2)
    copy_path = shutil.copy(operator.download_model(2), tmp_path / "copy")
    delete_replicas(cluster, read_object_ids(cluster, federation, 1)["model"])  # Version 2 shares it.
    run_operator_command(cluster, "cluster", "repair", "--from-file", copy_path)
    assert (restore_backup(cluster)["is_complete"], operator.get_version().number) == (True, 2)

    run_fine_tuning_round(federation)  # Version 3 shares tensors with the repaired copy.
    for _ in range(5):
        federation.run_round()
    assert list_alert_messages(cluster, "data_unavailable")
    operator.change_retention(keep_versions=5)
    assert wait_until(lambda: list_removed_versions(federation)) == [1, 3]
    wait_until(lambda: not read_federation_retention(cluster, federation).has_undeleted_files, "the deletion")
    assert (
        list_alert_messages(cluster, "data_unavailable") == []
    )  # No remaining version reads the lost chunk.
    run_operator_command(cluster, "cluster", "nodes", "--wait")
    assert download_digests(federation, [2], tmp_path / "state") == [repaired.model_digest]
    deletion = operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert (deletion.state, list_stored_ids(cluster)) == ("complete", set())


def test_lost_side_output_causes_no_rollback(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_measured_federation(cluster, tmp_path)
    federation.operator.approve_version(run_measured_round(federation).number)
    delete_replicas(cluster, read_object_ids(cluster, federation, 1)["refitted_classifier"])
    (loss,) = restore_backup(cluster)["federations"]
    assert (loss["last_kept_version"], loss["best_version"], loss["first_lost_round"]) == (1, 1, None)
    assert [item.unavailable_files for item in federation.operator.list_versions()] == [
        (),
        ("refitted_classifier",),
    ]
    assert run_measured_round(federation).number == 2


def test_deletion_removes_the_repaired_copy_of_a_removed_version(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    operator = federation.operator
    for _ in range(2):
        run_fine_tuning_round(federation)
    copy_path = shutil.copy(operator.download_model(2), tmp_path / "copy")
    delete_replicas(cluster, read_object_ids(cluster, federation, 1)["model"])
    run_operator_command(cluster, "cluster", "repair", "--from-file", copy_path)
    for _ in range(5):
        run_fine_tuning_round(federation)
    operator.change_retention(keep_versions=5)
    assert wait_until(lambda: list_removed_versions(federation)) == [1, 2]
    wait_for_deleted_files(cluster, federation)
    deletion = operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert (deletion.state, list_stored_ids(cluster)) == ("complete", set())


def test_restore_onto_older_disks_keeps_catalogs_and_takes_back_lost_models(start_cluster, tmp_path):
    cluster, names = start_cluster(node_count=2), create_class_names(LARGE_CLASS_COUNT)
    large = start_federation(cluster, tmp_path, spec=create_mlp_spec((2, len(names)), class_names=names))
    plain = start_federation(cluster, tmp_path)
    shared = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    plain.run_round()
    run_fine_tuning_round(shared)
    back_up_disks(cluster, tmp_path)
    specs, lost = change_catalog(large.operator), plain.run_round()
    latest = [run_fine_tuning_round(shared) for _ in range(5)][-1]
    shared.operator.change_retention(keep_versions=5)
    assert wait_until(lambda: list_removed_versions(shared)) == [1]  # The others share its object.
    lost_path = shutil.copy(plain.operator.download_model(lost), tmp_path / "lost")
    latest_path = shutil.copy(shared.operator.download_model(latest), tmp_path / "latest")

    restore_copied_disks(cluster, tmp_path, has_logs=True)
    run_operator_command(cluster, "cluster", "repair", "--from-file", latest_path)
    assert download_digests(shared, [latest], tmp_path / "state") == [latest.model_digest]
    shared.operator.delete_federation(confirm=shared.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)

    run_operator_command(cluster, "cluster", "nodes", "--wait")
    assert list_unavailable_models(plain.operator) == [lost.number]
    alerts = run_operator_command(cluster, "alerts")["alerts"]
    assert [(a["severity"], a["subject"]) for a in alerts if a["name"] == "data_unavailable"] == [
        ("warning", plain.name)
    ]
    round_number = plain.operator.get_status().round
    with pytest.raises(ConflictError, match="from-file"):
        plain.operator.roll_back(lost.number, round_number=round_number)
    run_operator_command(cluster, "cluster", "repair", "--from-file", lost_path)
    restored = plain.operator.roll_back(lost.number, round_number=round_number)
    assert download_digests(plain, [restored], tmp_path / "state") == [lost.model_digest]
    assert_specs_are_served(cluster, large, specs)


def test_complete_restore_onto_older_disks_declares_every_loss(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    rolled_back, uploading, expired = (
        start_federation(cluster, tmp_path, 3, max_rounds_per_week=100) for _ in range(3)
    )
    uploading.run_round()
    rolled_back.run_round()
    back_up_disks(cluster, tmp_path)
    rolled_back.run_round()
    rolled_back.operator.roll_back(1, round_number=3)
    expired.operator.approve_version(expired.run_round())
    clients, updates = list(uploading.clients.values()), [uploading.create_update(i) for i in range(3)]
    receipt = clients[0].upload(updates[0])
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)

    losses = {item["federation"]: item for item in restore_backup(cluster)["federations"]}
    fields = ("last_kept_version", "last_known_version", "restored_version", "best_version")
    assert [losses[expired.name][field] for field in fields] == [None, 1, None, None]
    expired.operator.delete_federation(confirm=expired.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)

    run_operator_command(cluster, "cluster", "nodes", "--wait")
    with pytest.raises(ConflictError, match="from-file"):
        rolled_back.operator.roll_back(2, round_number=4)
    with pytest.raises(ConflictError, match="from-file"):
        rolled_back.operator.approve_version(2)

    assert losses[uploading.name]["first_lost_round"] == 2
    assert clients[0].get_upload(receipt).reason.code == "input_lost"
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
    assert len(clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS).manifest.inputs) == 3


def test_copy_restores_a_model_without_a_record_and_the_tensors_that_others_share(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    versions = [run_fine_tuning_round(federation) for _ in range(3)]
    paths = [shutil.copy(federation.operator.download_model(v), tmp_path / f"{v.number}") for v in versions]
    object_ids = [read_object_ids(cluster, federation, version.number)["model"] for version in versions]

    async def delete_records():
        async with cluster.nodes["node-1"].config.create_store() as store:
            await store.commit([], [Delete(OBJECT_PREFIX + object_id) for object_id in object_ids])

    asyncio.run(delete_records())
    delete_replicas(cluster, *object_ids)
    assert list_unavailable_models(federation.operator) == [1, 2, 3]
    for index, expected in ((2, [1, 2]), (0, [2]), (1, [])):  # Version 3 lacks its sources, and 2 has them.
        run_operator_command(cluster, "cluster", "repair", "--from-file", paths[index])
        assert list_unavailable_models(federation.operator) == expected
    assert download_digests(federation, versions, tmp_path / "state") == [v.model_digest for v in versions]

    fourth = run_fine_tuning_round(federation)
    fourth_path = shutil.copy(federation.operator.download_model(fourth), tmp_path / "4")
    fifth = run_fine_tuning_round(federation)
    delete_replicas(cluster, read_object_ids(cluster, federation, 4)["model"])
    run_operator_command(cluster, "cluster", "repair", "--from-file", fourth_path)
    run_operator_command(cluster, "cluster", "nodes", "--wait")  # Version 5 shares the restored chunk.
    assert download_digests(federation, [fifth], tmp_path / "state") == [fifth.model_digest]


@pytest.mark.parametrize(
    ("metadata", "has_backup_file", "later_count"), [("sqlite", True, 6), ("etcd", False, 13)]
)
def test_restore_onto_older_disks_keeps_the_models_that_retention_has_removed_since(
    start_cluster, tmp_path, metadata, has_backup_file, later_count
):
    cluster = start_cluster(node_count=3 if metadata == "etcd" else 2, metadata=metadata)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    operator, versions = federation.operator, [run_fine_tuning_round(federation) for _ in range(2)]
    back_up_disks(cluster, tmp_path)  # Version 2 shares tensors with version 1.
    for _ in range(later_count):
        federation.run_round()
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: {1, 2} <= set(list_removed_versions(federation)), "the removal of versions 1 and 2")
    wait_until(lambda: not read_federation_retention(cluster, federation).has_undeleted_files, "the deletion")
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)

    report = restore_backup(cluster, *([tmp_path / "backup"] if has_backup_file else []))
    assert (report["is_complete"], report["federations"][0]["last_kept_version"]) == (True, 2)
    wait_until(lambda: 1 in list_removed_versions(federation), "the next pass of retention")
    wait_until(lambda: not read_federation_retention(cluster, federation).has_undeleted_files, "the deletion")
    restored = operator.get_version()
    assert download_digests(federation, [restored], tmp_path / "state") == [versions[1].model_digest]
    assert run_fine_tuning_round(federation).number == restored.number + 1


def test_restore_keeps_a_removed_model_if_only_an_absent_node_can_have_later_ones(
    start_cluster, tmp_path, monkeypatch
):
    async def read_holders(object_id):
        async with cluster.nodes["node-1"].config.create_store() as store:
            return (await read_entry(store, object_id)).stored_object.replicas[0]

    async def apply_policy():
        async with cluster.nodes["node-1"].config.create_store() as store:
            await apply_retention(Repository(store, time.time), federation.name)

    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    operator, version = federation.operator, federation.run_round()
    back_up_disks(cluster, tmp_path)
    for _ in range(6):
        federation.run_round()
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: 1 in list_removed_versions(federation), "the removal of version 1")
    wait_until(lambda: not read_federation_retention(cluster, federation).has_undeleted_files, "the deletion")
    object_id = read_object_ids(cluster, federation, 7)["model"]
    wait_until(lambda: "node-3" in asyncio.run(read_holders(object_id)), "a replica on node-3")
    wait_until_logged(cluster, "versions_removed")
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    monkeypatch.setattr(creation, "_REPORT_TIMEOUT_SECONDS", 0)

    report = restore_backup(cluster, names=("node-1", "node-2"))
    assert report["is_complete"] and report["federations"][0]["last_kept_version"] > 1
    asyncio.run(apply_policy())
    assert not read_federation_retention(cluster, federation).is_removed(1)
    restored = operator.roll_back(1, round_number=operator.get_status().round)
    assert download_digests(federation, [restored], tmp_path / "state") == [version.model_digest]
