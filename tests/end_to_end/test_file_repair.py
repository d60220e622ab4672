"""A lost model or update is named, and ``cluster repair --from-file`` takes it back."""

import shutil

from tests.end_to_end.test_deletion import list_stored_ids
from tests.end_to_end.test_retention import FINE_TUNING, run_fine_tuning_round
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def test_lost_files_are_named_and_taken_back_from_copies(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=FINE_TUNING.spec)
    operator, config = federation.operator, ("--config", cluster.operator_config_path)
    repair = ("cluster", "repair", *config, "--from-file")
    updates = [federation.create_update(seed) for seed in range(3)]
    for index, update in enumerate(updates):
        update.save(tmp_path / f"update-{index}")
    federation.run_round(updates[:2])
    run_fine_tuning_round(federation)
    models = {n: shutil.copy(operator.download_model(n), tmp_path / f"model-{n}") for n in (1, 2)}
    assert run_json_command(*repair, models[2])["objects"][0]["restored_chunk_count"] == 0
    for node in cluster.nodes.values():
        cluster.delete_disk(node.name)
    cluster.restart(*cluster.nodes)
    for name in cluster.nodes:
        run_json_command("cluster", "confirm-erased", name, *config)

    def list_losses():
        return [
            ("model" in item.unavailable_files, len(item.unavailable_inputs))
            for item in operator.list_versions()
        ]

    assert list_losses() == [(True, 2), (True, 2)]
    (alert,) = (
        item for item in run_json_command("alerts", *config)["alerts"] if item["subject"] == federation.name
    )
    assert alert["name"] == "data_unavailable" and "side output: 2, 1." in alert["message"]

    assert_command_fails("unknown_file", updates[2].digest, *repair, tmp_path / "update-2")
    assert_command_fails("invalid_file", "safetensors", *repair, cluster.operator_config_path)
    # Version 2 shares a chunk with version 1, and its file has only a part of that chunk.
    assert run_json_command(*repair, models[2])["objects"][0]["restored_chunk_count"] == 1
    assert list_losses() == [(True, 2), (False, 2)]
    assert federation.clients["member-01"].download_model(2).read_bytes() == models[2].read_bytes()
    run_fine_tuning_round(federation)
    for path in (models[1], tmp_path / "update-0", tmp_path / "update-1"):
        assert run_json_command(*repair, path)["objects"][0]["restored_chunk_count"] == 1
    assert list_losses() == [(False, 0), (False, 2), (False, 0)]
    run_json_command("replay", "--version", 1, *config)

    object_ids = list_stored_ids(cluster)
    operator.prune_inputs(1)
    wait_until(lambda: len(list_stored_ids(cluster)) <= len(object_ids) - 2, "the prune")
    assert_command_fails("unknown_file", updates[0].digest, *repair, tmp_path / "update-0")
    assert (
        operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS).state
        == "complete"
    )
    assert list_stored_ids(cluster) == set()
