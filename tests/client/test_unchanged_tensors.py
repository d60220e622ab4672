"""Tensors that no member trained are neither downloaded nor stored again."""

import numpy as np
import pytest

from fedmerge import OperatorClient, Update, create_mlp_spec, read_model
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import run_json_command
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import wait_until

CLASS_NAMES = ["apple", "milk", "rice", "salt"]
SPEC = create_mlp_spec((512, 256, 4, 256, 256, 4)).name_classes(CLASS_NAMES)
TRAINED_NAMES = [*SPEC.layers[1].tensor_names, *SPEC.class_tensor_names]


@pytest.fixture
def federation(create_federation, tmp_path):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    return create_federation(spec=SPEC, initial_model=tmp_path / "initial")


def publish_version(federation, trained_names=TRAINED_NAMES):
    base = federation.operator.get_version()
    path, updates = federation.operator.download_model(base), []
    for index in range(2):
        tensors = {n: a + np.float32(0.01) if n in trained_names else a for n, a in read_model(path).items()}
        fisher = {name: np.ones_like(array) for name, array in tensors.items()}
        update = Update.from_arrays(tensors, fisher, 100 + index, base_version=base, class_names=CLASS_NAMES)
        updates.append(update.omit_unchanged_tensors(SPEC, path))
    return federation.run_round(updates)


def measure_download(client, version, output_path=None):
    """Return the fraction of the file that was transferred, after checking the file."""
    reports = []
    path = client.download_model(version, output_path, on_progress=lambda *report: reports.append(report))
    assert compute_file_digest(path) == version.model_digest
    return np.diff([done for done, _ in reports]).clip(min=0).sum() / path.stat().st_size


@pytest.mark.parametrize("file_name", [None, "model.safetensors"])
def test_only_trained_tensors_are_transferred_after_a_missed_round_and_a_new_class(
    federation, tmp_path, file_name
):
    client, output_path = federation.clients["member-00"], file_name and tmp_path / file_name
    assert measure_download(client, client.get_version(), output_path) == 1
    publish_version(federation)
    options = ("--config", federation.operator_config_path, "--federation", federation.name)
    run_json_command("catalog", "add", "sugar", *options)
    assert 0 < measure_download(client, publish_version(federation), output_path) < 0.02


def test_each_request_of_a_partial_download_prefers_the_holders_of_its_chunk(federation, monkeypatch):
    client, url_lists = federation.clients["member-00"], []
    client.download_model(0)
    version, open_response = publish_version(federation), client.transport.open_response

    def record_urls(route_name, *arguments, **options):
        if route_name == "download_model":
            url_lists.append(options["preferred_urls"])
        return open_response(route_name, *arguments, **options)

    monkeypatch.setattr(client.transport, "open_response", record_urls)
    client.download_model(version)
    assert url_lists and all(url_lists)


def test_earlier_model_with_other_values_is_not_trusted(federation):
    client = federation.clients["member-00"]
    client.download_model(0)
    publish_version(federation, SPEC.tensors_by_name)
    assert measure_download(client, publish_version(federation)) > 1


def test_output_file_that_is_no_model_is_replaced(federation, tmp_path):
    (tmp_path / "model").write_bytes(b"not a model")
    client = federation.clients["member-00"]
    assert measure_download(client, publish_version(federation), tmp_path / "model") > 0.99


def test_shared_tensors_outlast_rollback_prune_and_erasure_and_end_with_the_federation(
    start_cluster, tmp_path
):
    write_model_file(tmp_path / "initial", create_random_update(SPEC).tensors)
    cluster = start_cluster(node_count=2)
    federation = start_federation(cluster, tmp_path, spec=SPEC, initial_model=tmp_path / "initial")
    operator, chunk_directory = (
        federation.operator,
        cluster.nodes["node-1"].config.data_directory / "chunks/chunks",
    )
    publish_version(federation)
    publish_version(federation)
    operator.roll_back(1)
    assert publish_version(federation).number == 4
    stored_bytes = sum(path.stat().st_size for path in chunk_directory.iterdir())
    assert stored_bytes < 1.3 * (tmp_path / "initial").stat().st_size
    operator.prune_inputs(3)
    assert operator.replay_on_cluster(4) == operator.get_version(4).model_digest
    operator.add_member("replacement", tmp_path)
    operator.remove_member("member-01")
    assert operator.erase_member("member-01", confirm="member-01").unreplayable_versions
    for number in range(5):
        with OperatorClient(
            federation.operator_config_path, federation.name, state_directory=tmp_path / f"state-{number}"
        ) as client:
            assert measure_download(client, client.get_version(number)) == 1
    operator.delete_federation(confirm=federation.name)
    wait_until(lambda: not any(chunk_directory.iterdir()))
