"""Absent members' last updates, and the models of late members' bases, enter the merge."""

import json

import pytest

from fedmerge import Client, UploadRejectedError, merge_updates
from fedmerge.merge.api import OldBase
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until

ALL, PRESENT = [0, 1, 2, 3, 4], [0, 1, 2, 3]


@pytest.fixture
def trained(shared_cluster, tmp_path):
    return TrainedFederation(shared_cluster, tmp_path)


def list_carried(version):
    return [(item.member, item.digest) for item in version.manifest.carried_inputs]


def list_replicas(cluster, object_id):
    return [path for path in cluster.data_directory.rglob(f"chunks/{object_id}*") if path.is_file()]


def assert_replays(trained, version):
    for options in ((), ("--on-cluster",)):
        replay = run_json_command("replay", *trained.options, "--version", version.number, *options)
        assert replay["model_digest"] == version.model_digest


def test_merge_gets_each_carried_and_late_update_with_its_own_base(trained):
    trained.run_round(ALL)
    trained.run_round(PRESENT)
    trained.run_round([0, 1, 2])
    carried = [trained.updates[3], trained.updates[4]]
    trained.upload(2, base_version=0)
    version = trained.run_round([0, 1])

    expected = merge_updates(
        trained.federation.spec,
        [trained.updates[index] for index in (0, 1, 2)],
        base_model=trained.read_model(3),
        carried_updates=carried,
        old_bases={number: OldBase(3 - number, trained.read_model(number)) for number in (0, 1)},
    )
    assert version.model_digest == expected.model_digest
    manifest = run_json_command("manifest", *trained.options)
    assert [item["member"] for item in manifest["inputs"]] == ["member-00", "member-01", "member-02"]
    assert [item["digest"] for item in manifest["carried_inputs"]] == [item.digest for item in carried]
    assert manifest["missing_members"] == ["member-03", "member-04"]
    assert run_json_command("manifest", *trained.options, "--version", 1)["carried_inputs"] == []
    assert_replays(trained, version)


def test_export_holds_the_request_and_refuses_a_changed_one(trained, tmp_path):
    trained.run_round(ALL)
    export = trained.operator.export_version(trained.run_round(PRESENT).number, tmp_path / "export")
    request = json.loads(export.request_path.read_bytes())
    assert [(item["kind"], item["base_version"], item["age"]) for item in request["inputs"]] == [
        *[("current", 1, 0)] * 4,
        ("carried", 0, 1),
    ]
    assert [model["version"] for model in request["old_bases"]] == [0]
    assert "sample_count" not in export.request_path.read_text()
    assert run_json_command("replay", "--from-export", export.path)["matches"]

    export.request_path.write_text(json.dumps(request | {"inputs": request["inputs"][:4]}))
    assert_command_fails("digest_mismatch", "carried_inputs", "replay", "--from-export", export.path)


def test_carried_inputs_do_not_count_toward_the_quorum(trained):
    trained.run_round(ALL)
    trained.upload(0)
    trained.upload(1)
    trained.end_deadline()
    wait_until(lambda: trained.operator.get_status().state == "delayed", "the round to be delayed")
    trained.upload(2)
    manifest = trained.wait_for_version(0).manifest
    assert (len(manifest.inputs), len(manifest.carried_inputs)) == (3, 2)


def test_prune_spares_an_update_until_no_merge_needs_it(trained, shared_cluster):
    trained.run_round(ALL)
    superseded, spared = trained.receipts[0], trained.receipts[4]
    trained.operator.prune_inputs(1)
    second = trained.run_round(PRESENT)
    assert list_carried(second) == [("member-04", spared.digest)]
    wait_until(
        lambda: not list_replicas(shared_cluster, superseded.upload_id), "the superseded input to be deleted"
    )

    superseded = trained.receipts[0]
    trained.run_round(ALL)
    assert_replays(trained, second)  # Only this replay still needs the update.
    trained.operator.prune_inputs(2)
    for receipt in (superseded, spared):
        wait_until(
            lambda r=receipt: not list_replicas(shared_cluster, r.upload_id), "the inputs to be deleted"
        )


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_removing_a_member_ends_its_carried_input(trained, tmp_path, is_name_reused):
    trained.run_round(ALL)
    trained.operator.remove_member("member-04")
    if is_name_reused:
        trained.clients[4] = Client(trained.operator.add_member("member-04", tmp_path / "successor"))
    assert list_carried(trained.run_round(PRESENT)) == []
    assert list_carried(trained.run_round(PRESENT)) == []


def test_rollback_carries_only_what_the_restored_version_holds(trained):
    trained.run_round(PRESENT)
    kept = trained.updates[3]
    trained.run_round(ALL)
    trained.operator.roll_back(1, round_number=3)
    with pytest.raises(UploadRejectedError, match="older than 3"):
        trained.upload(0, base_version=1)
    version = trained.run_round([0, 1, 2])

    assert list_carried(version) == [("member-03", kept.digest)]
    expected = merge_updates(
        trained.federation.spec,
        [trained.updates[index] for index in (0, 1, 2)],
        base_model=trained.read_model(1),
        carried_updates=[kept],
        old_bases={0: OldBase(1, trained.read_model(0))},
    )
    assert version.model_digest == expected.model_digest


def test_round_publishes_after_a_rollback_to_a_version_whose_inputs_are_deleted(trained, shared_cluster):
    trained.run_round(ALL)
    deleted_id = trained.receipts[4].upload_id
    trained.run_round(ALL)
    trained.operator.prune_inputs(1)
    wait_until(lambda: not list_replicas(shared_cluster, deleted_id), "the input to be deleted")
    trained.operator.roll_back(1, round_number=3)
    version = trained.run_round(PRESENT)
    assert list_carried(version) == []
    assert_replays(trained, version)


def corrupt_replicas(paths):
    assert paths
    for path in paths:
        content = path.read_bytes()
        path.write_bytes(bytes(byte ^ 1 for byte in content))


def test_round_publishes_without_an_unreadable_carried_input_or_old_base(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path)
    initial_replicas = list_replicas(cluster, "")
    trained.run_round(ALL)
    corrupt_replicas([*initial_replicas, *list_replicas(cluster, trained.receipts[4].upload_id)])
    cluster.restart(*cluster.nodes)  # Empties the caches.
    version = trained.run_round([0, 1, 2])

    assert list_carried(version) == [("member-03", trained.updates[3].digest)]
    export = trained.operator.export_version(version.number, tmp_path / "export")
    assert export.load_request(version.manifest).old_bases == ()
    assert_replays(trained, version)


def test_member_that_is_removed_while_the_round_is_sealed_is_not_carried(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path)
    trained.run_round(ALL)
    for index in PRESENT:
        trained.upload(index)
    paths = list_replicas(cluster, trained.receipts[0].upload_id)
    hidden_paths = [path.rename(tmp_path / f"hidden-{index}") for index, path in enumerate(paths)]
    cluster.restart(*cluster.nodes)
    trained.end_deadline()
    wait_until(lambda: trained.operator.get_status().delay_reason, "the merge to fail")
    assert trained.operator.get_status().state == "sealed"
    trained.operator.remove_member("member-04")
    for hidden_path, path in zip(hidden_paths, paths, strict=True):
        hidden_path.rename(path)

    assert list_carried(trained.wait_for_version(0)) == []
