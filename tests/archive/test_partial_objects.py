"""A lost chunk affects only the versions that read it, and no command deploys a lost file."""

import asyncio
import shutil

import pytest

from fedmerge import Update, create_mlp_spec
from fedmerge.errors import ConflictError
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.storage.object_index import read_entry
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.archive.test_offloading import download_digests, list_unavailable_models
from tests.end_to_end.test_refit_approvals import (
    approve_refitted_initial_model,
    get_deployment,
    review_latest_version,
)
from tests.node.test_coordinator_faults import ControlledCluster
from tests.recovery.test_lost_files import delete_replicas, read_object_ids, run_operator_command
from tests.support.federations import create_random_update, start_federation
from tests.support.mean_steps import create_trained_update
from tests.support.refits import run_measured_round, start_measured_federation
from tests.support.restores import restore_backup
from tests.support.waiting import wait_until

# The first layer has 15.6 MiB, so the model's second chunk has only later layers.
SPEC = create_mlp_spec((4000, 1024, 128, 4))


def read_missing_indices(cluster, object_id):
    async def read_indices():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return (await read_entry(store, object_id)).stored_object.missing_indices

    return asyncio.run(read_indices())


@pytest.mark.parametrize("location", ["archive", "nodes"])
def test_restore_keeps_the_intact_chunks_of_an_object(directory_url, start_cluster, tmp_path, location):
    cluster, template = start_cluster(node_count=2), create_random_update(SPEC)
    write_model_file(tmp_path / "initial", base := template.tensors)
    federation = start_federation(cluster, tmp_path, spec=SPEC, initial_model=tmp_path / "initial")
    trained = [create_trained_update(seed, False, base, 0, template).arrays for seed in range(2)]
    frozen = {f"weight/{tensor.name}": base[tensor.name] for tensor in SPEC.tensors[:2]}
    updates = [Update(arrays | frozen, 100, 0) for arrays in trained]
    base_path = federation.operator.download_model(0)
    version = federation.run_round([update.omit_unchanged_tensors(SPEC, base_path) for update in updates])
    object_id, own_id = (read_object_ids(cluster, federation, number)["model"] for number in (0, 1))
    for node in cluster.nodes.values():  # Version 1 shares the first layer, so it has one chunk of its own.
        assert not (node.config.data_directory / "chunks/chunks" / f"{own_id}.1").exists()
    if location == "nodes":
        cluster.kill(*cluster.nodes)
        for node in cluster.nodes.values():
            (node.config.data_directory / "chunks/chunks" / f"{object_id}.1").unlink()
        cluster.restart(*cluster.nodes)
        wait_until(lambda: list_unavailable_models(federation.operator) == [0], "the loss of version 0")
    run_archive_command(cluster, "configure", directory_url)
    wait_until_archived(cluster)
    assert run_archive_command(cluster, "verify")["verified_object_count"] >= 4
    destroy_all_disks(cluster)
    (tmp_path / "off site/objects" / object_id / "1").unlink(missing_ok=location == "nodes")

    report = restore_backup(cluster, "--from-archive", directory_url)
    assert report["federations"][0]["last_kept_version"] == 1
    assert list_unavailable_models(federation.operator) == [0]
    federation.operator.confirm_members()
    assert download_digests(federation, [version], tmp_path / "state") == [version.model_digest]


def test_model_that_is_lost_without_a_restore_cannot_be_deployed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    operator, first, _ = federation.operator, federation.run_round(), federation.run_round()
    delete_replicas(cluster, object_id := read_object_ids(cluster, federation, first.number)["model"])
    wait_until(lambda: read_missing_indices(cluster, object_id), "the record of the loss")
    with pytest.raises(ConflictError, match="from-file"):
        operator.roll_back(1, round_number=3)
    with pytest.raises(ConflictError, match="from-file"):
        operator.approve_version(1)


def delete_refitted_classifier(cluster, federation, number):
    delete_replicas(cluster, read_object_ids(cluster, federation, number)["refitted_classifier"])
    restore_backup(cluster)


def test_best_version_is_deployed_without_its_lost_refitted_classifier(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_measured_federation(cluster, tmp_path)
    first = run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8], 0.1)
    run_measured_round(federation)
    review_latest_version(federation, [0.1, 0.8, 0.8], 0.9)
    assert get_deployment(federation.operator) == (first.model_digest, True)
    delete_refitted_classifier(cluster, federation, 2)
    assert get_deployment(federation.operator) == (first.model_digest, False)


def test_initial_model_that_won_only_with_a_lost_classifier_is_not_deployed(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_measured_federation(cluster, tmp_path)
    approve_refitted_initial_model(federation)
    delete_refitted_classifier(cluster, federation, 1)
    assert get_deployment(federation.operator) == (federation.operator.get_version(1).model_digest, False)


@pytest.mark.parametrize("source", ["file", "disk"])
def test_chunk_that_returns_replaces_its_damaged_copy_in_the_archive(
    directory_url, start_cluster, tmp_path, source
):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path)
    run_archive_command(cluster, "configure", directory_url)
    version = federation.run_round()
    copy_path = shutil.copy(federation.operator.download_model(version), tmp_path / "copy")
    object_id = read_object_ids(cluster, federation, 1)["model"]
    replica_path = cluster.nodes["node-1"].config.data_directory / "chunks/chunks" / f"{object_id}.0"
    archived_path, replica = tmp_path / "off site/objects" / object_id / "0", replica_path.read_bytes()
    wait_until_archived(cluster)
    archived_path.write_bytes(b"damaged")
    delete_replicas(cluster, object_id)
    if source == "file":
        run_operator_command(cluster, "cluster", "repair", "--from-file", copy_path)
    else:
        wait_until(lambda: read_missing_indices(cluster, object_id), "the record of the loss")
        cluster.kill("node-1")
        replica_path.write_bytes(replica)
        cluster.restart("node-1")
    wait_until(lambda: archived_path.read_bytes() != b"damaged", "the new copy")
    assert run_archive_command(cluster, "verify")["verified_object_count"] == 3


def test_archived_chunk_that_no_node_can_store_stays_available(directory_url, tmp_path):
    def count_failed_repairs():
        logs = (node.log_path.read_text() for node in cluster.nodes.values())
        return max(log.count("Repair from the archive failed") for log in logs)

    with ControlledCluster(tmp_path / "cluster", node_count=2) as cluster:
        federation = start_federation(cluster, tmp_path)
        run_archive_command(cluster, "configure", directory_url)
        version = federation.run_round()
        wait_until_archived(cluster)
        object_id = read_object_ids(cluster, federation, version.number)["model"]
        cluster.kill(*cluster.nodes)
        control_paths = [cluster.write_control(f"{name}.disk-full") for name in cluster.nodes]
        for node in cluster.nodes.values():
            (node.config.data_directory / "chunks/chunks" / f"{object_id}.0").unlink()
            node.start()
        wait_until(lambda: count_failed_repairs() >= 2, "a second repair")
        assert list_unavailable_models(federation.operator) == []
        for path in control_paths:
            path.unlink()
        replica_path = cluster.nodes["node-2"].config.data_directory / "chunks/chunks" / f"{object_id}.0"
        wait_until(replica_path.exists, "the repair")
