"""A bad update is refused with a stable code, counts for nothing, and can be corrected."""

import json
import pickle

import numpy as np
import pytest
import safetensors.numpy

from fedmerge import (
    AuthenticationError,
    Client,
    FedmergeError,
    NotFoundError,
    Update,
    UploadRejectedError,
    create_mlp_spec,
    merge_updates,
)
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.tensor_file import write_tensor_file
from tests.support.federations import IMPORTANCE_KINDS, create_random_update

WEIGHT_KEY = "weight/layers.1.weight"
IMPORTANCE_KEYS = {"diagonal": "fisher/layers.1.weight", "kronecker": "kronecker/layers.1/input_diagonal"}


def assert_refused(code, text, function, *arguments):
    with pytest.raises(FedmergeError) as error:
        function(*arguments)
    assert error.value.code == code, error.value
    assert text in error.value.message


def assert_round_is_unharmed(federation):
    assert federation.operator.get_status().accepted_members == ()
    updates = [federation.create_update(seed) for seed in range(2)]
    assert federation.run_round(updates).model_digest == merge_updates(federation.spec, updates).model_digest


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_bad_tensors_are_rejected_by_name(create_federation, importance):
    federation = create_federation(importance=importance)
    client, arrays = federation.clients["member-00"], federation.create_update(0).arrays
    importance_key = IMPORTANCE_KEYS[importance]
    other_importance = next(kind for kind in IMPORTANCE_KINDS if kind != importance)

    def replace_value(key, value):
        array = arrays[key].copy()
        array.flat[-1] = value
        return arrays | {key: array}

    cases = [
        ("non_finite_value", WEIGHT_KEY, replace_value(WEIGHT_KEY, np.nan)),
        ("non_finite_value", WEIGHT_KEY, replace_value(WEIGHT_KEY, -np.inf)),
        ("non_finite_value", importance_key, replace_value(importance_key, np.nan)),
        ("non_finite_value", importance_key, replace_value(importance_key, np.inf)),
        ("negative_value", importance_key, replace_value(importance_key, -1)),
        ("missing_tensor", WEIGHT_KEY, {key: arrays[key] for key in arrays if key != WEIGHT_KEY}),
        ("missing_tensor", importance_key, {key: arrays[key] for key in arrays if key != importance_key}),
        ("unexpected_tensor", "weight/extra", arrays | {"weight/extra": np.zeros(3, np.float32)}),
        ("wrong_shape", WEIGHT_KEY, arrays | {WEIGHT_KEY: arrays[WEIGHT_KEY].T}),
        ("wrong_dtype", WEIGHT_KEY, arrays | {WEIGHT_KEY: arrays[WEIGHT_KEY].astype(np.float16)}),
        ("wrong_importance", importance, create_random_update(importance=other_importance).arrays),
        (
            "missing_tensor",
            "layers.2",
            create_random_update(create_mlp_spec((6, 5, 4)), 0, importance).arrays,
        ),
    ]
    for code, text, bad_arrays in cases:
        assert_refused(code, text, client.upload, Update(bad_arrays, 100))

    rejections = federation.operator.get_status().rejected_uploads
    assert {(item.member, item.code) for item in rejections} == {("member-00", case[0]) for case in cases}
    assert_round_is_unharmed(federation)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_bad_files_are_refused(create_federation, tmp_path, importance):
    federation = create_federation(importance=importance)
    client, update, path = federation.clients["member-00"], federation.create_update(0), tmp_path / "update"

    for sample_count in ({"sample_count": "0"}, {"sample_count": "-5"}, {"sample_count": "2.5"}, {}):
        metadata = {"format_version": "1", "base_version": "0", **sample_count}
        write_tensor_file(path, update.arrays, metadata, replaces_update=True)
        assert_refused("invalid_sample_count", "sample_count", client.upload, path)

    update.save(path)
    entry = {"dtype": "F32", "shape": [2], "data_offsets": [0, 8]}
    header = json.dumps({"weight/a": entry, "weight/b": entry}).encode()
    for code, text, content in [
        ("invalid_file", "truncated", path.read_bytes()[:-10]),
        ("invalid_file", "truncated", b""),
        ("invalid_file", "offset", len(header).to_bytes(8, "little") + header + bytes(8)),
        ("header_too_large", "limit", (2**40).to_bytes(8, "little") + b"{}"),
        ("not_an_update", "create_update", safetensors.numpy.save(update.tensors)),
        ("not_an_update", "create_update", pickle.dumps(update.tensors)),
    ]:
        path.write_bytes(content)
        assert_refused(code, text, client.upload, path)
    assert_round_is_unharmed(federation)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_bytes_that_differ_from_their_digest_are_refused(create_federation, importance):
    federation = create_federation(importance=importance)
    update = federation.create_update(0)
    update.describe()
    update.arrays[WEIGHT_KEY][0, 0] += 1

    assert_refused("digest_mismatch", WEIGHT_KEY, federation.clients["member-00"].upload, update)
    assert_round_is_unharmed(federation)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_first_update_of_a_round_stands(create_federation, importance):
    federation = create_federation(importance=importance)
    client, updates = federation.clients["member-00"], [federation.create_update(seed) for seed in range(2)]
    client.upload(updates[0])

    assert_refused("already_uploaded", updates[0].digest, client.upload, federation.create_update(7))
    assert federation.run_round(updates).manifest.inputs[0].digest == updates[0].digest


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_base_version_must_exist_and_follow_the_last_rollback(create_federation, importance):
    federation = create_federation(importance=importance)
    client = federation.clients["member-00"]
    federation.run_round()
    federation.operator.roll_back(1, round_number=2)
    federation.run_round()

    assert_refused("base_version_too_old", "base_version 0", client.upload, federation.create_update(1))
    assert_refused("unknown_base_version", "base_version 4", client.upload, federation.create_update(1, 4))
    assert client.upload(federation.create_update(1, base_version=2)).round == 4


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_upload_that_outlasts_its_round_is_rejected_and_can_enter_the_next(create_federation, importance):
    federation = create_federation(quorum=1, importance=importance)
    early, late = federation.clients.values()
    late._max_single_request_bytes = 0  # A single request joins a round only after its last byte.
    receipt = early.upload(federation.create_update(0))
    update = federation.create_update(1)

    def close_round(completed, total):
        if completed == 0:
            federation.operator.change_round(deadline_seconds=0.001, round_number=1)
            early.wait_for_version(receipt)

    with pytest.raises(UploadRejectedError) as error:
        late.upload(update, on_progress=close_round)
    assert error.value.code == "round_closed"
    assert late.upload(update).round == 2


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_wrong_foreign_and_revoked_tokens_are_refused(create_federation, tmp_path, importance):
    federation, other_federation = create_federation(importance=importance), create_federation()
    credentials = Credentials.load(federation.config_paths["member-00"])
    federation.clients["member-00"] = Client(federation.operator.rotate_token("member-00", tmp_path / "new"))

    for token in ("0" * 64, other_federation.clients["member-00"].credentials.token, credentials.token):
        credentials.model_copy(update={"token": token}).save(tmp_path / "wrong.toml")
        with pytest.raises(AuthenticationError):
            Client(tmp_path / "wrong.toml").upload(federation.create_update(0))
    assert_round_is_unharmed(federation)


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_receipt_of_another_member_gives_no_access(create_federation, importance):
    federation = create_federation(importance=importance)
    owner, other = federation.clients.values()
    receipt = owner.upload(federation.create_update(0))

    with pytest.raises(NotFoundError, match=receipt.upload_id):
        other.wait_for_version(receipt)
