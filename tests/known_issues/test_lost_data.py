"""Confirmed data and training that are lost, or reported as lost."""

import time

import numpy as np
import pytest

from fedmerge import merge_updates, verify_evidence
from fedmerge.errors import FedmergeError
from fedmerge.merge.api import OldBase
from fedmerge.storage.settings import StorageSettings
from tests.api.federation import Federation
from tests.archive.support import (
    create_arguments,
    destroy_all_disks,
    run_archive_command,
    wait_until_archived,
)
from tests.end_to_end.test_deletion import list_stored_ids
from tests.end_to_end.test_evidence import export_evidence
from tests.end_to_end.test_history_pages import ROUND_COUNT, run_reviewed_rounds, wait_for_page
from tests.known_issues.support import PromiseViolationError, check_promise
from tests.recovery.test_lost_files import back_up_disks
from tests.support import recovery
from tests.support.commands import assert_command_fails
from tests.support.federations import start_federation
from tests.support.restores import restore_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.torch.test_member import Alliance, create_batches, train_model


def invert_bytes(path):
    path.write_bytes(bytes(byte ^ 255 for byte in path.read_bytes()))


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_backup_of_the_metadata_restores_the_reports_of_old_versions(start_cluster, tmp_path, metadata):
    cluster = start_cluster(node_count=3 if metadata == "etcd" else 2, metadata=metadata)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    run_reviewed_rounds(federation, ROUND_COUNT)
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_for_page(cluster)
    assert len(federation.operator.list_evaluations()) == ROUND_COUNT
    if metadata == "etcd":  # The command then reads the pages from the other nodes.
        cluster.kill("node-1")
        for path in cluster.nodes["node-1"].config.data_directory.glob("chunks/chunks/*"):
            path.unlink()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    destroy_all_disks(cluster)
    restore_backup(cluster, tmp_path / "backup")
    count = len(federation.operator.list_evaluations())
    check_promise(count == ROUND_COUNT, f"{count} of {ROUND_COUNT} versions still have their reports.")


def test_offloaded_version_survives_the_damage_of_one_file(start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = Federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory.as_uri())
    federation.publish_round()
    first_ids = list_stored_ids(cluster)
    for seed in range(1, 7):
        federation.publish_round(10 * seed)
    federation.operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: first_ids.isdisjoint(list_stored_ids(cluster)), "the offloading of round 1")
    for object_id in first_ids:
        invert_bytes(directory / "objects" / object_id / "0")
    cluster.restart(*cluster.nodes)  # Empties the caches.

    def request_model():
        response = federation.send("download_model", "a", version=1)
        return (response.status == 200 or b"archive_corrupt" in response.data) and response

    response = wait_until(request_model, "a read of the archive")
    check_promise(response.status == 200, f"Version 1 cannot be downloaded: {response.data}")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="An offloaded input has one copy.")
def test_offloaded_input_survives_the_damage_of_one_file(start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = start_federation(cluster, tmp_path, 1)
    run_archive_command(cluster, "configure", directory.as_uri())
    receipt = federation.clients["member-00"].upload(federation.create_update(0))
    federation.operator.wait_for_newer_version(None, DEFAULT_TIMEOUT_SECONDS)
    federation.run_round()
    federation.operator.change_retention(keep_inputs=1)
    wait_until(lambda: receipt.upload_id not in list_stored_ids(cluster), "the offloading of the input")
    invert_bytes(path := directory / "objects" / receipt.upload_id / "0")
    damaged_content = path.read_bytes()
    cluster.restart(*cluster.nodes)  # Empties the caches.
    assert_command_fails("archive_corrupt", "", *create_arguments(cluster, "verify"))
    is_rewritten = path.exists() and path.read_bytes() != damaged_content
    check_promise(is_rewritten, "`verify` could not write the damaged file again.")


def test_late_update_whose_base_is_unreadable_is_rejected_or_undoes_no_round():
    old_base, last_change = recovery.BASE, recovery.create_change(99)
    base = old_base | {recovery.WEIGHT: old_base[recovery.WEIGHT] + last_change}
    updates = [recovery.create_update(base, recovery.create_change(member), 1) for member in range(3)]
    updates += [recovery.create_update(old_base, recovery.create_change(member), 0) for member in (3, 4)]

    def measure_undone_fraction(old_model):
        result = merge_updates(recovery.SPEC, updates, base_model=base, old_bases={0: OldBase(1, old_model)})
        change = result.tensors[recovery.WEIGHT] - base[recovery.WEIGHT]
        return -np.vdot(change, last_change) / np.vdot(last_change, last_change)

    assert abs(measure_undone_fraction(old_base)) < 0.03
    fraction = measure_undone_fraction(None)
    check_promise(fraction < 0.03, f"The version undoes {fraction:.0%} of its base's round.")


def test_checkpoint_that_is_loaded_before_start_round_is_not_overwritten_silently(
    create_federation, tmp_path, caplog, recwarn
):
    alliance = Alliance(create_federation, tmp_path, quorum=3)
    member, trained_model = alliance.create_member(0)
    member.start_round()
    train_model(member, trained_model, create_batches(0))
    member, model = alliance.create_member(0)
    model.load_state_dict(trained_model.state_dict())
    caplog.clear()
    recwarn.clear()
    try:
        member.start_round()
    except FedmergeError:
        return
    is_kept = model[0].weight.equal(trained_model[0].weight)
    check_promise(is_kept or caplog.records or recwarn.list, "start_round overwrote the checkpoint silently.")


def test_evidence_does_not_call_a_cancelled_upload_lost_after_a_restore(start_cluster, tmp_path):
    cluster, url = start_cluster(node_count=2), (tmp_path / "archive").as_uri()
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    client = federation.clients["member-00"]
    run_archive_command(cluster, "configure", url)
    version = federation.run_round()
    receipt = client.upload(federation.create_update(0, version.number))
    federation.operator.cancel_round(round_number=receipt.round)
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", url)
    federation.operator.confirm_members()
    federation.run_round()
    report = verify_evidence([export_evidence(client, tmp_path)], [client.credentials.ca_certificate])
    (outcome,) = (item.outcome for item in report.receipts if item.round == receipt.round)
    check_promise(outcome == "cancelled", f"The upload of the cancelled round has {outcome=}.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="An outage and a loss look alike.")
def test_restore_does_not_count_on_the_chunks_of_a_lost_archive(start_cluster, tmp_path, caplog):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory.as_uri())
    federation.run_round()
    back_up_disks(cluster, tmp_path)
    federation.run_round()
    wait_until_archived(cluster)
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    directory.rename(tmp_path / "lost")
    number = restore_backup(cluster, tmp_path / "backup")["federations"][0]["last_kept_version"]
    assert number == 1 or "assumes that the archive still has its chunks" in caplog.text
    check_promise(number == 1, f"The report keeps version {number}, but only version 1 has its chunks.")


@pytest.mark.xfail(strict=True, raises=PromiseViolationError, reason="Only the archive has the descriptor.")
def test_inputs_that_nodes_have_are_available_after_the_archive_is_abandoned(start_cluster, tmp_path):
    cluster, directory = start_cluster(node_count=2), tmp_path / "archive"
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory.as_uri())
    for _ in range(2):
        federation.run_round()
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")  # Its hold keeps the replicas.
    federation.operator.change_retention(keep_inputs=1)
    wait_until(lambda: run_archive_command(cluster, "status")["offloaded_object_count"] == 2)
    directory.rename(tmp_path / "lost")
    federation.operator.change_retention(keep_inputs="all")
    run_archive_command(cluster, "disable", "--abandon-data")
    cluster.restart(*cluster.nodes)  # Empties the caches.
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes recall the objects now.
    assert len(list_stored_ids(cluster)) == 6
    inputs = [item.unavailable_inputs for item in federation.operator.list_versions()]
    check_promise(not any(inputs), f"The nodes have all tensors, but unavailable_inputs is {inputs}.")
