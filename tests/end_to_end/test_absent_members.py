"""A merge has no update of an absent member, and gets the base model of a late one."""

import json

import pytest

from fedmerge import UploadRejectedError, merge_updates
from fedmerge.merge.api import OldBase
from tests.support.algorithm_2 import Algorithm2Cluster
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.training import TrainedFederation
from tests.support.waiting import wait_until

ALL, PRESENT = [0, 1, 2, 3, 4], [0, 1, 2, 3]


@pytest.fixture
def trained(shared_cluster, tmp_path):
    return TrainedFederation(shared_cluster, tmp_path)


def list_replicas(cluster, object_id):
    return [path for path in cluster.data_directory.rglob(f"chunks/{object_id}*") if path.is_file()]


def assert_replays(trained, version):
    for options in ((), ("--on-cluster",)):
        replay = run_json_command("replay", *trained.options, "--version", version.number, *options)
        assert replay["model_digest"] == version.model_digest


def test_merge_gets_a_late_update_with_its_own_base_and_no_earlier_update(trained):
    trained.run_round(ALL)
    trained.run_round(PRESENT)
    trained.run_round([0, 1, 2])
    trained.upload(2, base_version=0)
    version = trained.run_round([0, 1])

    expected = merge_updates(
        trained.federation.spec,
        [trained.updates[index] for index in (0, 1, 2)],
        base_model=trained.read_model(3),
        old_bases={0: OldBase(3, trained.read_model(0))},
    )
    assert version.model_digest == expected.model_digest
    manifest = run_json_command("manifest", *trained.options)
    assert [item["member"] for item in manifest["inputs"]] == ["member-00", "member-01", "member-02"]
    assert manifest["carried_inputs"] == []
    assert manifest["missing_members"] == ["member-03", "member-04"]
    assert_replays(trained, version)


def test_export_holds_the_request_and_refuses_a_changed_one(trained, tmp_path):
    trained.run_round(ALL)
    trained.upload(4, base_version=0)
    export = trained.operator.export_version(trained.run_round(PRESENT).number, tmp_path / "export")
    request = json.loads(export.request_path.read_bytes())
    assert [(item["kind"], item["base_version"], item["age"]) for item in request["inputs"]] == [
        *[("current", 1, 0)] * 4,
        ("current", 0, 1),
    ]
    assert [model["version"] for model in request["old_bases"]] == [0]
    assert "sample_count" not in export.request_path.read_text()
    assert run_json_command("replay", "--from-export", export.path)["matches"]

    export.request_path.write_text(json.dumps(request | {"inputs": request["inputs"][:4]}))
    assert_command_fails("digest_mismatch", "in inputs", "replay", "--from-export", export.path)


def test_prune_deletes_the_last_update_of_an_absent_member(trained, shared_cluster):
    trained.run_round(ALL)
    version = trained.run_round(PRESENT)
    trained.operator.prune_inputs(1)
    wait_until(
        lambda: not list_replicas(shared_cluster, trained.receipts[4].upload_id), "the input to be deleted"
    )
    assert_replays(trained, version)


def test_round_publishes_after_a_rollback_to_a_version_whose_inputs_are_deleted(trained, shared_cluster):
    trained.run_round(ALL)
    deleted_id = trained.receipts[4].upload_id
    trained.run_round(ALL)
    trained.operator.prune_inputs(1)
    wait_until(lambda: not list_replicas(shared_cluster, deleted_id), "the input to be deleted")
    trained.operator.roll_back(1, round_number=3)
    with pytest.raises(UploadRejectedError, match="older than 3"):
        trained.upload(0, base_version=1)
    version = trained.run_round(PRESENT)
    assert_replays(trained, version)


def corrupt_replicas(paths):
    assert paths
    for path in paths:
        content = path.read_bytes()
        path.write_bytes(bytes(byte ^ 1 for byte in content))


def test_round_publishes_without_an_unreadable_old_base(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    trained = TrainedFederation(cluster, tmp_path)
    initial_replicas = list_replicas(cluster, "")
    trained.run_round(ALL)
    trained.upload(4, base_version=0)
    corrupt_replicas(initial_replicas)
    cluster.restart(*cluster.nodes)  # Empties the caches.
    version = trained.run_round([0, 1, 2])

    assert len(version.manifest.inputs) == 4
    export = trained.operator.export_version(version.number, tmp_path / "export")
    assert export.load_request(version.manifest).old_bases == ()
    (entry,) = (
        entry for entry in trained.operator.list_audit_entries() if entry.action == "merge_data_omitted"
    )
    assert entry.details["reason"] == "The replicas of base version 0 are missing."
    (discount,) = trained.clients[4].get_status().discounts
    assert "lacks the model of its base_version" in discount.message
    assert_replays(trained, version)


class CarryingCluster(Algorithm2Cluster):
    """Its first merge request has a carried input, like one that was sealed before an upgrade."""

    program = """
import sys
from fedmerge import cli
from fedmerge.rounds import merge_requests
create_request = merge_requests.create_request

async def add_carried_input(*arguments):
    merge_requests.create_request, request = create_request, await create_request(*arguments)
    carried = request.inputs[0].model_copy(update={"kind": "carried", "member": "member-04"})
    return request.model_copy(update={"inputs": (*request.inputs, carried)})

merge_requests.create_request = add_carried_input
cli.main(sys.argv[1:])
"""


def test_round_that_was_sealed_with_a_carried_input_is_merged_without_it(tmp_path):
    with CarryingCluster(tmp_path / "cluster", node_count=2) as cluster:
        manifest = TrainedFederation(cluster, tmp_path).run_round(PRESENT).manifest
    assert (len(manifest.inputs), manifest.carried_inputs) == (4, ())
