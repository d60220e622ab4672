"""The seeded subset of ``python -m tests.history matrix``: each fault occurs in all four phases."""

import shutil

import pytest

from tests.history.faults import flip_bits
from tests.history.network import list_open_files
from tests.history.trials import run_local_trial
from tests.support.federations import start_federation


@pytest.mark.timeout(1200)
@pytest.mark.parametrize(
    "faults",
    [
        ("kill_coordinator", "pause_and_reopen", "partition"),
        ("power_loss_all", "restored_disk", "flipped_bits"),
        ("lost_metadata",),
    ],
    ids="-".join,
)
def test_no_fault_breaks_a_promise(campaign, injector, faults):
    for fault in faults:
        run_local_trial(campaign, injector, fault)
    assert campaign.check_histories() == []


def test_injector_identifies_a_corrupt_replica_by_content_and_not_by_inode(injector, tmp_path):
    cluster = injector.cluster
    start_federation(cluster, tmp_path).run_round()
    cluster.kill(*cluster.nodes)  # No node may repair a replica.
    name = max(cluster.nodes, key=lambda name: len(cluster.list_chunk_paths(name)))
    injector.choose_node = lambda: name
    intact_contents = {path: path.read_bytes() for path in cluster.list_chunk_paths(name)}
    with flip_bits(injector):
        assert injector.list_corrupt_paths() == intact_contents.keys()

    repaired_path, copied_path, *_ = intact_contents
    repaired_path.write_bytes(intact_contents[repaired_path])  # Keeps the inode.
    shutil.copy(copied_path, tmp_path / "copy").replace(copied_path)  # Changes the inode.
    assert injector.list_corrupt_paths() == intact_contents.keys() - {repaired_path}


def test_partition_covers_the_files_of_the_etcd_member(injector):
    for node in injector.cluster.nodes.values():
        assert any(target.endswith("/member/snap/db") for target in list_open_files(node.pid))
