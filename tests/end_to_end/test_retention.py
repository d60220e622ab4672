"""``--keep-inputs`` and ``--keep-versions`` bound the disks, and remove nothing that is still needed."""

import asyncio
import shutil
import time
from functools import cache, partial

import pytest

from fedmerge import read_model
from fedmerge.errors import FedmergeError
from fedmerge.rounds.repository import Repository
from fedmerge.rounds.retention import read_retention
from fedmerge.storage.object_index import ObjectIndex
from tests.end_to_end.test_deletion import list_stored_ids
from tests.end_to_end.test_differencing import History
from tests.history.workload import FederationSettings
from tests.support import recovery
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

FINE_TUNING = FederationSettings("fine-tuning", seed=4)  # Its versions share tensors with earlier ones.


def run_fine_tuning_round(federation):
    base = federation.operator.get_status().latest_version
    load_model = cache(lambda number: read_model(federation.operator.download_model(number)))
    return federation.run_round(
        [FINE_TUNING.create_update(10 * (base or 0) + i, base, load_model) for i in range(2)]
    )


def list_removed_versions(federation):
    """The audit log also has the entries of other tests' federations on a shared cluster."""
    subject = ("versions_removed", federation.operator.federation)
    entries = [
        item for item in federation.operator.list_audit_entries() if (item.action, item.federation) == subject
    ]
    return sorted(number for entry in entries for number in entry.details["versions"])


def wait_for_deleted_files(cluster, federation):
    """Wait until the removed versions' objects have tombstones, and have left all disks."""

    async def check_deletion():
        async with cluster.nodes["node-1"].config.create_store() as store:
            retention = await read_retention(Repository(store, time.time), federation.name)
            object_index = ObjectIndex(store)
            await object_index.refresh()
        return not retention.has_undeleted_files and list_stored_ids(cluster) == object_index.entries.keys()

    wait_until(lambda: asyncio.run(check_deletion()), "the deletion of the removed versions' files")


def test_disks_stop_growing_and_keep_the_deployed_version_and_late_bases(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, max_rounds_per_week=100)
    operator, (late, other) = federation.operator, federation.clients.values()
    for _ in range(9):
        federation.run_round()
    operator.approve_version(1)
    receipt = late.upload(federation.create_update(1, base_version=3))
    change = ("federation", "change", "--config", cluster.operator_config_path)
    assert_command_fails("invalid_arguments", "keep_inputs", *change, "--keep-inputs", 0)
    run_json_command(*change, "--keep-inputs", 1, "--keep-versions", 5)
    assert wait_until(lambda: list_removed_versions(federation)) == [2, 4]
    assert [item.version for item in late.list_versions() if item.is_removed] == [2, 4]
    assert late.get_version(2).manifest.round == 2
    for refused_call in (
        operator.download_model,
        operator.approve_version,
        partial(operator.roll_back, round_number=10),
    ):
        with pytest.raises(FedmergeError, match="version_removed"):
            refused_call(2)
    with pytest.raises(FedmergeError, match="base_version_too_old"):
        other.upload(federation.create_update(2, base_version=4))
    other.upload(federation.create_update(3, base_version=9))
    assert late.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number == 10
    run_json_command("replay", "--version", 10, "--config", cluster.operator_config_path)

    for _ in range(2):
        federation.run_round()
        # Five recent models, the deployed one, and the two inputs of the last merge.
        wait_until(lambda: len(list_stored_ids(cluster)) == 8, "the removal of older objects")
    assert other.download_model(1).exists()


def test_versions_keep_the_tensors_that_they_share_with_removed_ones(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec, max_rounds_per_week=100)
    for _ in range(9):
        run_fine_tuning_round(federation)
    object_ids = list_stored_ids(cluster)
    federation.operator.change_retention(keep_versions=1)
    assert wait_until(lambda: list_removed_versions(federation)) == [1, 2, 3, 4]
    wait_for_deleted_files(cluster, federation)
    assert list_stored_ids(cluster) < object_ids
    cluster.restart(*cluster.nodes)  # Empties the caches.
    assert all(federation.clients["member-00"].download_model(number).exists() for number in range(5, 10))
    run_fine_tuning_round(federation)
    wait_until(lambda: list_removed_versions(federation) == [1, 2, 3, 4, 5], "the removal of version 5")
    wait_for_deleted_files(cluster, federation)
    cluster.restart(*cluster.nodes)
    assert all(federation.clients["member-01"].download_model(number).exists() for number in range(6, 11))


def test_blinded_upload_returns_its_receipt_after_the_removal_of_its_base(shared_cluster, tmp_path):
    history = History(shared_cluster, tmp_path, 0, member_count=3)
    history.run_round()
    history.undo_merges(1)
    client, base_version = history.clients[0], history.ancestry[0]
    update = recovery.create_update(recovery.BASE, history.changes[0, 1], base_version)
    receipt = client.upload(update)
    assert receipt.digest != update.digest
    for member in (1, 2):
        history.clients[member].upload(
            recovery.create_update(recovery.BASE, history.changes[member, 1], base_version)
        )
    history.ancestry.append(client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS).number)
    for _ in range(4):
        history.run_round()
        history.operator.approve_version(history.ancestry[-1])
    history.operator.change_retention(keep_versions=5)
    assert wait_until(lambda: list_removed_versions(history.federation)) == [0, 1, 2]
    shutil.rmtree(client.get_state_path("models"))
    assert client.upload(update) == receipt
