"""A recovery declares the lost chunks, and repair keeps that declaration until a node has the chunk."""

import pytest

from fedmerge.membership.topology import Redundancy
from fedmerge.storage.records import StoredObject
from fedmerge.storage.repair import build_repaired_record
from fedmerge.storage.replica_file import describe_chunk
from fedmerge.storage.replication import Locations
from tests.end_to_end.test_history_pages import ROUND_COUNT, run_reviewed_rounds, wait_for_page
from tests.recovery.test_lost_files import back_up_disks, run_operator_command
from tests.recovery.test_source_selection import NODES
from tests.support.federations import start_federation
from tests.support.restores import restore_backup, wait_until_logged


@pytest.mark.parametrize(("holders", "expected"), [([], ((0,), True)), ([NODES[0]], ((), False))])
def test_holder_that_has_not_started_does_not_undo_a_declared_loss(holders, expected):
    record = StoredObject(
        object_id="a" * 32,
        chunks=(describe_chunk(b"model", (5,)),),
        replicas=(("a", "b"),),
        disk_ids={"a": "a", "b": "b"},
        missing_indices=(0,),
        is_declared_lost=True,
    )
    locations = Locations(record.object_id, record.chunks, [holders], answered_names={"a"})
    repaired = build_repaired_record(record, locations, {node.name: node for node in NODES}, Redundancy(2))
    assert (repaired.missing_indices, repaired.is_declared_lost) == expected


def test_restore_does_not_count_on_the_chunks_of_a_voter_that_is_assumed_lost(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    federation = start_federation(cluster, tmp_path, 3)
    kept = federation.run_round()
    back_up_disks(cluster, tmp_path)
    wait_until_logged(cluster, federation.run_round().model_digest)
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)
    cluster.nodes["node-1"].command += ["--assume-lost", cluster.nodes["node-3"].config.etcd_url]

    report = restore_backup(cluster, tmp_path / "backup", names=("node-1", "node-2"))
    assert (report["is_complete"], report["federations"][0]["last_kept_version"]) == (True, kept.number)
    assert federation.operator.get_version().model_digest == kept.model_digest


def test_restore_declares_the_history_pages_that_no_disk_has(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, 3, max_rounds_per_week=100)
    run_reviewed_rounds(federation, ROUND_COUNT)
    back_up_disks(cluster, tmp_path)
    federation.operator.change_retention(keep_versions=5)
    wait_for_page(cluster)
    wait_until_logged(cluster, "entry_count")
    for name in cluster.nodes:
        cluster.restore_disk(name, tmp_path / name)

    assert restore_backup(cluster, tmp_path / "backup")["is_complete"]
    run_operator_command(cluster, "cluster", "nodes", "--wait")
    assert "audit_entries_lost" in [entry.action for entry in federation.operator.list_audit_entries()]
