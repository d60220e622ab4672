"""A deleted federation and an erased member leave no chunk on any disk, whatever runs or fails meanwhile."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedmerge import AuthenticationError, Client, ConflictError, NotFoundError, OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.formats.tensor_file import write_model_file
from tests.api import federation as api
from tests.end_to_end.test_mean_step import publish_mean_step
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import SMALL_SPEC, Federation, create_random_update
from tests.support.restores import revert_to_backup, run_cluster_command
from tests.support.training import TrainedFederation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def list_stored_ids(cluster, *names):
    directories = [cluster.nodes[name].config.data_directory / "chunks" for name in names or cluster.nodes]
    return {path.stem for directory in directories for path in directory.glob("*/*")}


def list_keys(cluster, text):
    async def read_keys():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return [entry.key for entry in (await store.list_prefix("")).entries if text in entry.key]

    return asyncio.run(read_keys())


def recreate_federation(cluster, old, directory):
    """Use the same name, members and credentials paths, and so the same state directory."""
    write_model_file(directory / "other-initial", create_random_update(seed=5).tensors)
    operator, members = OperatorClient(cluster.operator_config_path), list(old.clients)
    paths = operator.create_federation(
        old.name, SMALL_SPEC, members, 3, 3600, directory / old.name, directory / "other-initial", "diagonal"
    )
    clients = {member: Client(path) for member, path in paths.items()}
    return Federation(old.name, SMALL_SPEC, "diagonal", operator, old.operator_config_path, paths, clients)


def test_deleted_federation_leaves_nothing_and_its_successor_inherits_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path, 3)
    old, config = trained.federation, ("--config", cluster.operator_config_path)
    old_id, client = old.operator.get_federation().id, trained.clients[0]
    for _ in range(2):
        client.report_evaluation(trained.run_round([0, 1, 2]), 0.9, 0.8)
    old.operator.replay_on_cluster(1)
    trained.upload(0)
    assert MonitoringClient(old.operator).get_report().federations[0].evaluations
    assert_command_fails(
        "deletion_not_confirmed", f"--confirm {old.name}", "federation", "delete", old.name, *config
    )
    with pytest.raises(ConflictError, match=old_id):
        old.operator.transport.send_request("delete_federation", query={"id": "0" * 64}, federation=old.name)

    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(client.wait_for_version, trained.receipts[0], DEFAULT_TIMEOUT_SECONDS)
        status = run_json_command("federation", "delete", old.name, "--confirm", old.name, *config)
        with pytest.raises(AuthenticationError, match="deleted"):
            waiting.result()
    assert (status["id"], status["state"]) == (old_id, "complete")
    assert (list_stored_ids(cluster), list_keys(cluster, old.name)) == (set(), [f"federations/{old.name}"])
    assert (old.operator.list_federations(), MonitoringClient(old.operator).get_report().federations) == (
        (),
        (),
    )
    actions = [entry.action for entry in old.operator.list_audit_entries() if entry.federation == old.name]
    assert actions[-2:] == ["federation_deleted", "deletion_completed"]
    with pytest.raises(NotFoundError):
        old.operator.get_federation()

    new = recreate_federation(cluster, old, tmp_path)
    new.operator.transport.send_request("delete_federation", query={"id": old_id}, federation=old.name)
    with pytest.raises(AuthenticationError):
        client.get_status()
    for member in new.clients.values():
        assert (member.get_status().round, member.get_status().accepted_members) == (1, ())
    version = new.run_round()
    assert (version.number, version.manifest.federation, version.manifest.carried_inputs) == (1, old.name, ())
    cluster.restart(*cluster.nodes)  # The caches hold the deleted federation's spec, which is the same.
    assert new.operator.replay_on_cluster(1) == version.model_digest
    (overview,) = MonitoringClient(new.operator).get_report().federations
    assert (overview.federation.name, overview.evaluations) == (old.name, ())
    assert overview.versions[-1].model_digest == version.model_digest
    rotated = Client(new.operator.rotate_token("member-00", tmp_path / old.name))
    assert (
        rotated.evidence_directory == new.clients["member-00"].evidence_directory != client.evidence_directory
    )

    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")
    assert rotated.get_latest_version().model_digest == version.model_digest


def test_deletion_survives_a_coordinator_crash_and_waits_for_its_disk(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    trained = TrainedFederation(cluster, tmp_path, 3)
    operator = trained.operator
    trained.run_round([0, 1, 2])
    trained.upload(0)
    coordinator = operator.get_cluster_status().coordinator
    cluster.pause(coordinator)
    operator.delete_federation(confirm=trained.federation.name, wait_seconds=0)
    cluster.kill(coordinator)

    wait_until(lambda: operator.list_deletions()[0].pending_nodes == (coordinator,))
    assert operator.list_deletions()[0].state == "collecting"
    cluster.restart(coordinator)
    wait_until(lambda: operator.list_deletions()[0].state == "complete")
    assert list_keys(cluster, trained.federation.name) == [f"federations/{trained.federation.name}"]
    assert list_stored_ids(cluster) == set()


def test_deletion_frees_mean_steps_and_spares_other_federations(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    kept, _, version = publish_mean_step(cluster, tmp_path)
    kept_ids = list_stored_ids(cluster)
    deleted, _, same_version = publish_mean_step(cluster, tmp_path)
    assert same_version.manifest.mean_step_digest == version.manifest.mean_step_digest is not None
    assert deleted.operator.delete_federation(confirm=deleted.name).state == "complete"
    assert list_stored_ids(cluster) == kept_ids
    assert kept.operator.replay_on_cluster(version.number) == version.model_digest


def test_erasure_and_deletion_in_a_sealed_round(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path, 5)
    operator = trained.operator
    trained.run_round([0, 1, 2, 3, 4])

    def seal_round(indices):
        """With one of two nodes down, the merged model cannot be stored."""
        for index in indices:
            trained.upload(index)
        cluster.kill(*cluster.nodes.keys() - {operator.get_cluster_status().coordinator})
        trained.end_deadline()
        wait_until(lambda: operator.get_status().state == "sealed")

    operator.add_member("absent", tmp_path)
    seal_round([0, 1, 2, 3])
    for member in ("member-04", "member-03"):  # One is absent, and the other has an accepted upload.
        operator.remove_member(member)
        operator.erase_member(member, confirm=member, wait_seconds=0)
    cluster.restart(*cluster.nodes)
    version = trained.wait_for_version(0)
    assert (len(version.manifest.inputs), version.manifest.carried_inputs) == (3, ())
    assert [(item.member, item.code) for item in version.manifest.rejected_uploads] == [
        ("member-03", "member_erased")
    ]
    assert operator.replay_on_cluster(version.number) == version.model_digest

    earlier_ids = list_stored_ids(cluster)
    seal_round([0, 1, 2])
    wait_until(lambda: len(list_stored_ids(cluster) - earlier_ids) > 3, "a replica of the merged model")
    operator.delete_federation(confirm=trained.federation.name, wait_seconds=0)
    cluster.restart(*cluster.nodes)
    wait_until(lambda: {status.state for status in operator.list_deletions()} == {"complete"})
    assert list_keys(cluster, trained.federation.name) == [f"federations/{trained.federation.name}"]
    assert list_stored_ids(cluster) == set()


def test_erasure_removes_every_update_and_names_the_versions(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path, 4)
    operator, erase = trained.operator, ("member", "erase", "member-03", *trained.options)
    trained.run_round([0, 1, 2])
    trained.run_round([0, 1, 2, 3])
    erased_ids = {trained.receipts[3].upload_id}
    trained.run_round([0, 1, 2, 3])
    erased_ids.add(trained.receipts[3].upload_id)
    operator.roll_back(2)
    trained.upload(3)
    erased_ids.add(trained.receipts[3].upload_id)
    assert_command_fails("member_not_removed", "member remove", *erase, "--confirm", "member-03")
    operator.remove_member("member-03")
    assert_command_fails("deletion_not_confirmed", "--confirm member-03", *erase)
    assert_command_fails("member_not_found", "'x'", "member", "erase", "x", "--dry-run", *trained.options)
    assert run_json_command(*erase, "--dry-run")["unreplayable_versions"] == [2, 3, 4]
    assert run_json_command("replay", "--version", 3, *trained.options)["matches"]

    stored_ids = list_stored_ids(cluster)
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    erasure = run_json_command(*erase, "--confirm", "member-03")
    assert (erasure["unreplayable_versions"], erasure["deletion"]["state"]) == ([2, 3, 4], "held")
    assert erased_ids <= list_stored_ids(cluster)
    run_cluster_command(cluster, "finish-backup", tmp_path / "backup")
    assert run_json_command(*erase, "--confirm", "member-03")["deletion"]["state"] == "complete"
    assert list_stored_ids(cluster) == stored_ids - erased_ids
    assert not any(list_keys(cluster, f"descriptors/{upload_id}") for upload_id in erased_ids)
    assert [entry.action for entry in operator.list_audit_entries()].count("member_erased") == 1
    for number in (2, 3, 4):
        for options in ((), ("--on-cluster",)):
            assert_command_fails(
                "inputs_erased", "member-03", "replay", "--version", number, *options, *trained.options
            )
    assert operator.download_model(3).exists()

    # A new holder of the name is another member, whose updates stay.
    trained.clients[3] = Client(operator.add_member("member-03", tmp_path / "new"))
    without, with_successor = trained.run_round([0, 1, 2]), trained.run_round([0, 1, 2, 3])
    assert (len(without.manifest.inputs), without.manifest.carried_inputs) == (3, ())
    assert operator.erase_member("member-03", confirm="member-03").unreplayable_versions == (2, 3, 4)
    for version in (operator.get_version(1), without, with_successor):
        assert operator.replay_on_cluster(version.number) == version.model_digest


def test_deletion_after_a_restore_includes_the_objects_whose_records_were_lost(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = api.Federation(cluster, tmp_path)
    operator = federation.operator
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    federation.publish_round()
    lost_ids = list_stored_ids(cluster)
    revert_to_backup(cluster, tmp_path / "backup")

    pending_id = federation.send_chunks("a", api.create_update(7))
    assert list_stored_ids(cluster) == {*lost_ids, pending_id}
    operator.remove_member("c")
    assert operator.erase_member("c", confirm="c").deletion.state == "complete"
    assert list_stored_ids(cluster) == {pending_id}
