"""Rounds whose updates travel as 8-bit changes."""

import json

import numpy as np
import pytest

from fedmerge import Update, UploadRejectedError, merge_updates, read_model
from fedmerge.client.blinding import blind_update
from fedmerge.formats.tensor_file import write_model_file
from tests.support import recovery
from tests.support.changes import BASE, SPEC, create_update
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


@pytest.fixture
def federation(shared_cluster, tmp_path):
    write_model_file(tmp_path / "initial", BASE)
    options = {"quorum": 3, "initial_model": tmp_path / "initial", "max_rounds_per_week": 100}
    return start_federation(shared_cluster, tmp_path, 4, spec=SPEC, **options)


def run_round(federation, member_count=4, seed=0):
    """Return the version, the updates and their receipts."""
    operator, clients = federation.operator, list(federation.clients.values())[:member_count]
    version = operator.get_version()
    base = read_model(operator.download_model(version), spec=SPEC)
    updates = [create_update(i, version, base, version.model_digest, seed=seed) for i in range(member_count)]
    receipts = [client.upload(update) for client, update in zip(clients, updates, strict=True)]
    if member_count < 4:
        operator.change_round(deadline_seconds=0.001, round_number=receipts[0].round)
    return clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS), updates, receipts


def test_cluster_merges_changes_like_their_decoded_weights_and_replays_them(federation, tmp_path):
    for number in (1, 2):
        base_path = federation.operator.download_model()
        version, updates, _ = run_round(federation, seed=number)
        decoded = [update.decode_changes(read_model(base_path)) for update in updates]
        assert version.model_digest == merge_updates(SPEC, decoded, base_model=base_path).model_digest
    export = federation.operator.export_version(2, tmp_path / "export")
    assert Update.load(export.get_input_path("member-00")).quantized_names
    assert run_json_command("replay", "--from-export", export.path)["matches"]
    assert federation.operator.replay_on_cluster(2) == version.model_digest


def test_changes_are_rejected_if_the_cluster_has_no_model(shared_cluster, tmp_path):
    federation = start_federation(shared_cluster, tmp_path, 3, spec=SPEC)
    with pytest.raises(UploadRejectedError, match="has no model"):
        federation.clients["member-00"].upload(create_update(0, 0))


@pytest.mark.parametrize("is_repeated", [False, True])
def test_quantized_change_is_blinded_only_if_it_is_repeated(federation, is_repeated):
    first, earlier_updates, _ = run_round(federation)
    federation.operator.roll_back(0)
    second, updates, receipts = run_round(federation, 3, seed=0 if is_repeated else 1)
    assert (receipts[0].digest != updates[0].digest) == is_repeated
    assert federation.clients["member-00"].upload(updates[0]) == receipts[0]
    models = [read_model(federation.operator.download_model(version)) for version in (first, second)]
    models += [update.resolve_tensors(BASE) for update in (earlier_updates[0], earlier_updates[3])]
    for name in updates[0].quantized_names:
        *known, absent = (np.subtract(model[name], BASE[name]) for model in models)
        assert recovery.compute_explained_shares(known, [absent]) < recovery.MAX_EXPLAINED_SHARE


def test_blinded_update_keeps_its_8_bit_changes(federation, tmp_path):
    run_round(federation)
    federation.operator.roll_back(0)
    version, updates, receipts = run_round(federation, 3)
    export = federation.operator.export_version(version.number, tmp_path / "export")
    uploaded = Update.load(export.get_input_path("member-00"))
    assert uploaded.digest == receipts[0].digest != updates[0].digest
    assert uploaded.quantized_names == updates[0].quantized_names == {"layers.0.weight", "layers.1.weight"}
    assert run_json_command("replay", "--from-export", export.path)["matches"]


def test_blinding_record_of_an_earlier_sdk_restores_the_float32_update(federation):
    client, variances = federation.clients["member-00"], {"layers.0.weight": 1.5}
    update = create_update(0, 0, digest=client.get_version(0).model_digest)
    blinded = blind_update(SPEC, update.decode_changes(BASE), BASE, variances, 2)
    client.get_state_path("uploads").mkdir(parents=True, exist_ok=True)
    record = json.dumps({"variances": variances, "salt": 2, "digest": blinded.digest})
    (client.get_state_path("uploads") / f"{update.digest}.json").write_text(record)
    assert client.upload(update).digest == blinded.digest
