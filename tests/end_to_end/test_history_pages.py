"""With ``--keep-versions``, old records leave the metadata store, and every answer stays the same."""

import time

import pytest

from fedmerge.errors import FedmergeError
from fedmerge.node.history import PAGE_VERSION_COUNT
from fedmerge.storage.settings import StorageSettings
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.end_to_end.test_deletion import list_keys, list_stored_ids
from tests.recovery.test_lost_files import read_object_ids
from tests.support.federations import start_federation
from tests.support.restores import restore_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

ROUND_COUNT = PAGE_VERSION_COUNT + 5


def run_reviewed_rounds(federation, count):
    versions = []
    for _ in range(count):
        versions.append(version := federation.run_round())
        for client in federation.clients.values():
            client.report_evaluation(version, 0.5 + version.number / 100, 0.5, sample_count=1000)
    return versions


def read_history(federation):
    operator = federation.operator
    return (
        operator.list_evaluations(),
        federation.clients["member-00"].list_evaluations(),
        [item.review for item in operator.list_versions()],
    )


def wait_for_page(cluster):
    wait_until(lambda: not list_keys(cluster, "/evaluations/1/"), "the first history page")
    assert not list_keys(cluster, f"/reviews/{PAGE_VERSION_COUNT}")


def test_old_records_leave_the_store_and_an_old_disk_keeps_no_expired_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    operator, member = federation.operator, federation.clients["member-00"]
    run_reviewed_rounds(federation, 1)
    first_ids = list_stored_ids(cluster, "node-3")
    cluster.copy_disk("node-3", tmp_path / "old-disk")
    run_reviewed_rounds(federation, ROUND_COUNT - 2)
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: first_ids.isdisjoint(list_stored_ids(cluster)), "the removal of the first round")
    audit_log = operator.list_audit_entries()
    reports, own_reports, reviews = read_history(federation)
    assert all(reviews)

    run_reviewed_rounds(federation, 1)
    wait_for_page(cluster)
    assert not any(list_keys(cluster, f"objects/{object_id}") for object_id in first_ids)
    cluster.restore_disk("node-3", tmp_path / "old-disk")
    cluster.restart(*cluster.nodes)  # Empties the caches.
    assert [items[:-1] for items in read_history(federation)] == [reports, own_reports, reviews]
    later_log = operator.list_audit_entries()
    assert later_log[: len(audit_log)] == audit_log
    assert len(list_keys(cluster, "audit/")) <= len(later_log) - PAGE_VERSION_COUNT
    wait_until(lambda: first_ids.isdisjoint(list_stored_ids(cluster)), "the clean-up of the old disk")
    with pytest.raises(FedmergeError, match="version_removed"):
        member.download_model(1)
    member.report_evaluation(1, 0.9, 0.5, sample_count=1000)
    assert member.list_evaluations()[0].own.published_score == 0.9

    operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)
    assert len(list_stored_ids(cluster)) == 1  # The audit log outlasts the federation.
    assert operator.list_audit_entries()[: len(later_log)] == later_log


def test_archive_restores_the_pages_and_their_versions_replay(start_cluster, tmp_path):
    cluster, url = start_cluster(node_count=2), (tmp_path / "archive").as_uri()
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    operator = federation.operator
    run_archive_command(cluster, "configure", url)
    first, *_ = run_reviewed_rounds(federation, ROUND_COUNT)
    expected, audit_log = read_history(federation), operator.list_audit_entries()
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_for_page(cluster)
    assert len(list_keys(cluster, "/merge-requests/")) == ROUND_COUNT - PAGE_VERSION_COUNT
    wait_until_archived(cluster)

    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", url)
    operator.confirm_members()
    reports, own_reports, reviews = read_history(federation)
    assert (reports, own_reports, reviews[:ROUND_COUNT]) == expected
    restored_log = operator.list_audit_entries()
    assert [(e.time, e.action) for e in restored_log[: len(audit_log)]] == [
        (e.time, e.action) for e in audit_log
    ]
    sequence = [entry.sequence for entry in restored_log[: len(audit_log) + 1]]
    assert sequence == sorted(set(sequence))
    assert operator.replay_on_cluster(first.number) == first.model_digest


def test_orphan_deletion_keeps_held_objects_whose_tombstones_are_in_a_page(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, deleted = (start_federation(cluster, tmp_path, max_rounds_per_week=100) for _ in range(2))
    operator = federation.operator
    restore_backup(cluster)  # From now on, each deletion of a federation also deletes the orphans.
    run_reviewed_rounds(federation, 1)
    model_id = read_object_ids(cluster, federation, 1)["model"]
    run_reviewed_rounds(federation, ROUND_COUNT - 2)
    held_ids = {name: list_stored_ids(cluster, name) for name in cluster.nodes}
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    operator.change_retention(keep_inputs=1, keep_versions=5)
    wait_until(lambda: operator.list_versions()[0].is_removed, "the removal of the first version")
    time.sleep(StorageSettings.maintenance_interval_seconds)
    run_reviewed_rounds(federation, 1)
    wait_for_page(cluster)

    deleted.operator.delete_federation(confirm=deleted.name, wait_seconds=0)
    wait_until(lambda: operator.list_deletions()[0].state == "held", "the purge")
    time.sleep(3 * StorageSettings.maintenance_interval_seconds)  # Nodes would delete the objects now.
    assert all(object_ids <= list_stored_ids(cluster, name) for name, object_ids in held_ids.items())
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    wait_until(lambda: operator.list_deletions()[0].state == "complete", "the deletion")
    assert model_id not in list_stored_ids(cluster)
