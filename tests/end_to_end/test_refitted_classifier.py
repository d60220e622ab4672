"""Publication, download, verification, export and replay of refitted classifiers."""

import json

import numpy as np
import pytest

from fedmerge import Client, IntegrityError, NotFoundError, merge_updates, read_model
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import (
    compute_model_digest,
    read_tensor_file,
    write_tensor_file,
)
from tests.end_to_end.test_absent_members import list_replicas
from tests.end_to_end.test_deletion import list_stored_ids
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.refits import (
    BASE,
    CATALOG,
    SPEC,
    create_measured_update,
    run_measured_round,
    start_measured_federation,
)
from tests.support.waiting import wait_until

WEIGHT = SPEC.class_tensor_names[0]


@pytest.fixture
def federation(shared_cluster, tmp_path):
    return start_measured_federation(shared_cluster, tmp_path)


def assert_not_refitted(client, number):
    with pytest.raises(NotFoundError, match=f"Version {number} has no refitted classifier") as raised:
        client.download_model(number, refitted=True)
    assert raised.value.code == "no_refitted_classifier"
    assert client.get_version(number).refitted_by is None


def test_refitted_model_is_the_base_with_the_classifier_of_the_local_merge(federation, tmp_path):
    client = federation.clients["member-01"]
    assert_not_refitted(client, 0)
    updates = [create_measured_update(seed) for seed in range(4)]
    version = federation.run_round(updates)
    classifier = merge_updates(SPEC, updates, base_model=BASE).refitted_classifier
    assert version.manifest.refitted_classifier_digest == classifier.digest
    path = client.download_model(0, refitted=True)
    assert compute_file_digest(path) == compute_model_digest(classifier.apply_to(BASE))
    changed_names = {
        name for name, array in read_model(path).items() if not np.array_equal(array, BASE[name])
    }
    assert changed_names == set(SPEC.class_tensor_names)
    assert client.get_version(0).refitted_by == 1
    assert_not_refitted(client, 1)

    SPEC.save(tmp_path / "spec.json")
    update_paths = [tmp_path / f"{index}.update" for index in range(4)]
    for update, update_path in zip(updates, update_paths, strict=True):
        update.save(update_path)
    command = ("merge", "--spec", tmp_path / "spec.json", "--output", tmp_path / "merged", *update_paths)
    command += ("--refitted-output", tmp_path / "refitted")
    assert_command_fails("invalid_arguments", "needs --base-model", *command)
    document = run_json_command(*command, "--base-model", client.download_model(0))
    assert document["refitted_classifier_digest"] == classifier.digest
    assert (tmp_path / "refitted").read_bytes() == path.read_bytes()


@pytest.mark.parametrize("location", ["state_directory", "output_path"])
def test_member_that_has_the_model_transfers_only_the_classifier(federation, tmp_path, monkeypatch, location):
    run_measured_round(federation)
    route_names = []
    client = Client(federation.config_paths["member-01"], state_directory=tmp_path / "state")
    output_path = tmp_path / "model" if location == "output_path" else None
    client.download_model(0, output_path)
    open_response = client.transport.open_response

    def record_route(name, *arguments, **options):
        route_names.append(name)
        return open_response(name, *arguments, **options)

    monkeypatch.setattr(client.transport, "open_response", record_route)
    path = client.download_model(0, output_path, refitted=True)
    assert [name for name in route_names if name.startswith("download")] == ["download_refitted_classifier"]
    content = path.read_bytes()
    path.write_bytes(content[:-4] + b"\x01" * 4)
    assert client.download_model(0, output_path, refitted=True).read_bytes() == content


def test_verify_accepts_a_refitted_model_and_no_change_of_it(federation, tmp_path):
    run_measured_round(federation)
    path, config = tmp_path / "production" / "model", ("--config", federation.config_paths["member-01"])
    download = ("download", "--refitted", "--output", path, *config)
    assert_command_fails("no_refitted_classifier", "Version 1 has no", *download, "--version", 1)
    assert run_json_command(*download, "--version", 0)["refitted_by"] == 1
    document = run_json_command("verify", path, *config)
    assert (document["verified"], document["version"], document["refitted_by"]) == (True, 0, 1)
    assert_command_fails("digest_mismatch", "version 1", "verify", path, "--version", 1, *config)
    assert "refitted_by" not in run_json_command("verify", federation.operator.download_model(0), *config)

    metadata, arrays = read_tensor_file(path)
    changes = [(arrays | {name: arrays[name] + 1}, metadata) for name in (WEIGHT, "layers.0.weight")]
    changes.append((arrays, metadata | {"class_names": json.dumps(CATALOG[::-1])}))
    for changed_arrays, changed_metadata in changes:
        write_tensor_file(tmp_path / "changed", changed_arrays, changed_metadata)
        with pytest.raises(IntegrityError, match="not the model_digest of any version"):
            federation.operator.verify_model(tmp_path / "changed")


def test_withdrawal_removes_the_classifier_and_the_next_merge_replaces_it(federation):
    client = federation.clients["member-01"]
    for _ in range(2):
        run_measured_round(federation)
    withdrawn_path = client.download_model(1, refitted=True)
    rollback = federation.operator.roll_back(1, round_number=3)
    assert_not_refitted(client, 1)
    assert_not_refitted(client, rollback.number)
    assert client.get_version(0).refitted_by == 1
    result = run_command("verify", withdrawn_path, "--config", federation.config_paths["member-01"])
    assert (result.exit_code, "version_withdrawn" in result.stderr) == (1, True)

    version = run_measured_round(federation)
    assert [client.get_version(number).refitted_by for number in range(5)] == [1, 4, None, 4, None]
    path = client.download_model(1, refitted=True)
    assert path == client.download_model(rollback, refitted=True) != withdrawn_path
    verified = client.verify_model(path, 1)
    assert client.get_version(1).status == "approved"  # No report has scored the new classifier.
    assert (verified.refitted_by, verified.status) == (version.number, "unreviewed")


def test_refitted_model_has_the_classes_that_were_added_after_its_version(federation):
    federation.operator.add_classes(["new"])
    run_measured_round(federation)
    path = federation.operator.download_model(0, refitted=True)
    model = read_model(path)
    assert (model.class_names, len(model[WEIGHT])) == ((*CATALOG, "new"), len(CATALOG) + 1)
    assert federation.operator.verify_model(path).number == 0


def test_replay_checks_the_classifier_and_prune_keeps_it(federation, tmp_path):
    version, operator = run_measured_round(federation), federation.operator
    assert operator.replay_on_cluster(1) == version.model_digest
    export = operator.export_version(1, tmp_path / "export")
    classifier_path = export.path / "refitted-classifier.safetensors"
    assert compute_file_digest(classifier_path) == version.manifest.refitted_classifier_digest
    command = ("replay", "--from-export", export.path)
    assert run_json_command(*command)["matches"]
    changed_manifest = json.loads(version.manifest.content) | {"refitted_classifier_digest": "0" * 64}
    export.manifest_path.write_text(json.dumps(changed_manifest))
    assert_command_fails("digest_mismatch", "refitted-classifier.safetensors has the digest", *command)
    classifier_path.unlink()
    assert_command_fails("digest_mismatch", "The replay gave the refitted classifier", *command)

    run_measured_round(federation)
    operator.prune_inputs(2)
    run_measured_round(federation)
    assert operator.verify_model(operator.download_model(0, refitted=True)).refitted_by == 1


def test_classifier_is_repaired_after_a_lost_disk_and_deleted_with_its_federation(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_measured_federation(cluster, tmp_path)
    run_measured_round(federation)
    stored_ids = list_stored_ids(cluster)
    assert len(stored_ids) == 8  # Four updates, two models and two side outputs.
    for name in cluster.nodes:
        cluster.delete_disk(name)
        cluster.restart(name)
        wait_until(lambda: all(len(list_replicas(cluster, key)) == 2 for key in stored_ids), "the repair")
        federation.operator.transport.send_request("forget_absent_volumes", node=name)
    operator = federation.operator
    assert operator.verify_model(operator.download_model(0, refitted=True)).refitted_by == 1
    assert operator.delete_federation(confirm=federation.name).state == "complete"
    assert not list_stored_ids(cluster)
