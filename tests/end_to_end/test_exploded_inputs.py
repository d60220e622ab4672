"""Finite but exploded values neither stall a round nor reach the published model."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from fedmerge import Update, UploadRejectedError, create_mlp_spec, merge_updates
from fedmerge.formats.update_schema import list_expected_tensors
from tests.api.federation import Federation, create_tensors, create_update
from tests.support.federations import IMPORTANCE_KINDS
from tests.support.training import TrainedFederation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until


def assert_rejected_and_corrected(federation, updates, key, factor, code):
    exploded = Update(updates[0].arrays | {key: updates[0].arrays[key] * factor}, updates[0].sample_count)
    clients = list(federation.clients.values())
    receipts = [client.upload(u) for client, u in zip(clients, [exploded, *updates[1:]], strict=True)]

    with pytest.raises(UploadRejectedError) as error:
        clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
    assert error.value.code == code
    version = clients[0].wait_for_version(clients[0].upload(updates[0]), DEFAULT_TIMEOUT_SECONDS)
    assert (version.number, version.model_digest) == (1, merge_updates(federation.spec, updates).model_digest)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_input_that_would_overflow_the_merge_is_rejected(create_federation, importance):
    federation = create_federation(2, spec=create_mlp_spec((6, 4), "F64"), importance=importance)
    updates = [federation.create_update(seed) for seed in range(2)]

    assert_rejected_and_corrected(federation, updates, "weight/layers.0.weight", 1e300, "outlier_norm")


def test_exploded_class_means_are_rejected(create_federation):
    federation = create_federation(3, importance="kronecker")
    class_statistics = {
        key: np.full(expected.resolve_shape(1), 10, np.float32)
        for key, expected in list_expected_tensors(federation.spec, "kronecker").items()
        if key.startswith("classifier/")
    }
    updates = [Update(federation.create_update(seed).arrays | class_statistics, 40) for seed in range(3)]

    assert_rejected_and_corrected(federation, updates, "classifier/class_means", 1e9, "outlier_norm")


def test_round_in_which_every_update_exploded_is_delayed_until_they_are_corrected(shared_cluster, tmp_path):
    trained = TrainedFederation(shared_cluster, tmp_path, member_count=4)
    base = trained.operator.get_version()
    tensors = {name: 1e6 * array for name, array in trained.read_model(base).items()}
    fisher = {name: np.ones_like(array) for name, array in tensors.items()}
    for index, client in enumerate(trained.clients):
        update = Update.from_arrays(tensors, fisher, 100 + index, base_version=base)
        trained.receipts[index] = client.upload(update)
    for index in range(4):
        with pytest.raises(UploadRejectedError, match="far larger than those of the base") as error:
            trained.wait_for_version(index)
        assert error.value.code == "all_inputs_rejected"

    trained.end_deadline()
    wait_until(lambda: trained.operator.get_status().state == "delayed", "the delay")
    status = trained.operator.get_status()
    assert (status.latest_version, len(status.rejected_uploads)) == (0, 4)
    assert len(trained.run_round([0, 1, 2]).manifest.inputs) == 3


def test_more_rejections_than_fit_into_one_transaction_all_take_effect(shared_cluster, tmp_path):
    save_file(base := create_tensors(0), initial_path := tmp_path / "initial.safetensors")
    members = [f"member-{index}" for index in range(110)]
    federation = Federation(shared_cluster, tmp_path, members, quorum=105, initial_model=initial_path)
    exploded = {name: 1e6 * array for name, array in base.items()}
    receipts = {
        name: client.upload(create_update(index, 0, exploded))
        for index, (name, client) in enumerate(federation.members.items())
    }
    for name, receipt in receipts.items():
        with pytest.raises(UploadRejectedError, match="all_inputs_rejected"):
            federation.members[name].wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
