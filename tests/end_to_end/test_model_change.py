"""A member that holds a version's base downloads only the version's 8-bit change."""

import numpy as np
import pytest

from benchmarks.merge.updates import create_base_model, create_member_update
from fedmerge import OperatorClient, create_mlp_spec, merge_updates
from fedmerge.client.download import RangeWriter
from fedmerge.formats.changes import decode_tensor
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from tests.end_to_end.test_absent_members import list_replicas
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

SPEC = create_mlp_spec((256, 256, 256, 8))
BASE = create_base_model(SPEC)


def create_updates(importance="kronecker"):
    return [create_member_update(SPEC, index, importance, "shared", base_version=0) for index in range(3)]


def test_guard_scores_the_tensors_that_the_change_decodes_to():
    result = merge_updates(SPEC, create_updates(), base_model=BASE)
    for name in ("layers.0.weight", "layers.1.weight"):
        assert np.array_equal(decode_tensor(result.model_change, name, BASE[name]), result.tensors[name])
    scored = merge_updates(SPEC, create_updates(), base_model=BASE, scored_models=[result.tensors])
    assert scored.model_objectives == (result.objective,)
    assert result.objective <= min(result.unaligned_objective, result.mean_objective)


def test_diagonal_merge_keeps_its_exact_minimum():
    assert merge_updates(SPEC, create_updates("diagonal"), base_model=BASE).model_change is None


def publish_version(cluster, directory):
    write_model_file(directory / "initial", BASE)
    options = {"importance": "kronecker", "initial_model": directory / "initial"}
    federation = start_federation(cluster, directory, 3, spec=SPEC, **options)
    for client, update in zip(federation.clients.values(), create_updates(), strict=True):
        receipt = client.upload(update)
    return federation, client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)


@pytest.mark.parametrize("base_state", ["cached", "absent", "damaged"])
def test_download_gives_the_published_model(shared_cluster, tmp_path, monkeypatch, base_state):
    federation, version = publish_version(shared_cluster, tmp_path)
    client = federation.clients["member-02"]
    if base_state != "absent":
        base_path = client.download_model(0)
    if base_state == "damaged":
        write_model_file(base_path, {name: 2 * array for name, array in BASE.items()})
    sizes, initialize = [], RangeWriter.__init__

    def record_size(writer, *arguments):
        sizes.append(arguments[6])
        initialize(writer, *arguments)

    monkeypatch.setattr(RangeWriter, "__init__", record_size)
    path = client.download_model(version)
    monkeypatch.undo()
    assert compute_file_digest(path) == version.model_digest
    assert (sum(sizes) < 0.3 * path.stat().st_size) == (base_state == "cached")
    assert {item.suffix for item in path.parent.iterdir()} == {".safetensors"}
    export = federation.operator.export_version(1, tmp_path / "export")
    assert compute_file_digest(export.get_file_path("model_change")) == version.manifest.model_change_digest
    assert run_json_command("replay", "--from-export", export.path)["matches"]


def test_lost_change_delays_neither_a_download_nor_an_export_until_the_retry_timeout(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, version = publish_version(cluster, tmp_path)
    export = federation.operator.export_version(1, tmp_path / "first")
    start = export.get_file_path("model_change").read_bytes()[:2000]
    cluster.kill(*cluster.nodes)
    for path in list_replicas(cluster, ""):
        if start in path.read_bytes():
            path.unlink()
    cluster.restart(*cluster.nodes)

    client = OperatorClient(
        cluster.operator_config_path, state_directory=tmp_path / "state", retry_timeout_seconds=86400
    )
    client.download_model(0)
    assert compute_file_digest(client.download_model(1)) == version.model_digest
    assert not client.export_version(1, tmp_path / "second").get_file_path("model_change").exists()
