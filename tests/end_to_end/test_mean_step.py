"""Publication, download, export and replay of a version's mean step."""

import json

import pytest

from fedmerge import Update, merge_updates
from fedmerge.errors import NotFoundError
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.mean_steps import BASE, create_trained_update


def publish_mean_step(cluster, directory):
    write_model_file(directory / "initial", BASE)
    federation = start_federation(cluster, directory, 4, initial_model=directory / "initial")
    updates = [create_trained_update(seed, base_version=0) for seed in range(4)]
    return federation, updates, federation.run_round(updates)


def test_member_downloads_the_mean_step_of_the_local_merge(shared_cluster, tmp_path):
    federation, updates, version = publish_mean_step(shared_cluster, tmp_path)
    expected = merge_updates(federation.spec, updates, base_model=BASE).mean_step.digest
    client = federation.clients["member-01"]
    assert MeanStep.load(client.download_mean_step(version)).digest == expected
    assert (version.manifest.mean_step_digest, version.manifest.format_version) == (expected, 2)
    assert client.download_mean_step(0) is None
    with pytest.raises(NotFoundError, match="no mean step"):
        client.transport.send_request("download_mean_step", federation=federation.name, version=0)

    rollback = federation.operator.roll_back(version, round_number=2)
    assert client.download_mean_step(rollback) is None
    assert federation.operator.replay_on_cluster(rollback.number) == version.model_digest


def test_replay_checks_the_mean_step(shared_cluster, tmp_path):
    federation, _, version = publish_mean_step(shared_cluster, tmp_path)
    assert federation.operator.replay_on_cluster(1) == version.model_digest
    export = federation.operator.export_version(1, tmp_path / "export")
    assert MeanStep.load(export.path / "mean-step.safetensors").digest == version.manifest.mean_step_digest
    command = ("replay", "--from-export", export.path)
    assert run_json_command(*command)["matches"]

    export.manifest_path.write_text(
        json.dumps(json.loads(version.manifest.content) | {"mean_step_digest": "0" * 64})
    )
    assert_command_fails("digest_mismatch", "mean-step.safetensors has the digest", *command)
    (export.path / "mean-step.safetensors").unlink()
    assert_command_fails("digest_mismatch", "The replay gave the mean step", *command)


@pytest.mark.parametrize("member_count", [4, 5])
@pytest.mark.parametrize("cause", ["frozen_layer", "rejected_input"])
def test_round_publishes_although_a_layer_has_no_mean_step(shared_cluster, tmp_path, cause, member_count):
    write_model_file(tmp_path / "initial", BASE)
    federation = start_federation(
        shared_cluster, tmp_path, member_count, quorum=3, initial_model=tmp_path / "initial"
    )
    arrays = [create_trained_update(seed).arrays for seed in range(member_count)]
    for name, base in BASE.items():
        key = f"weight/{name}"
        if cause == "rejected_input":
            arrays[-1][key] = base + 10_000 * (arrays[-1][key] - base)
        elif name.startswith("layers.0."):
            for update_arrays in arrays:
                update_arrays[key] = base
    updates = [Update(update_arrays, 100, 0) for update_arrays in arrays]
    expected = merge_updates(federation.spec, updates, base_model=BASE)
    manifest = federation.run_round(updates).manifest
    assert len(manifest.inputs) == member_count - (cause == "rejected_input")
    assert (manifest.mean_step_digest is None) == (len(manifest.inputs) == 3)
    assert expected.verify_replay(manifest) == manifest.model_digest
