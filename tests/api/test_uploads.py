from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedmerge import Update
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.formats.update_schema import MAX_RANK, list_expected_tensors
from fedmerge.rounds.uploads import MAX_PENDING_UPLOAD_COUNT
from tests.api.federation import create_tensors, create_update, get_error
from tests.support.waiting import wait_until


def serialize_update(update, directory):
    update.save(directory / "update.safetensors")
    return (directory / "update.safetensors").read_bytes()


def test_repeated_update_gets_its_original_receipt_and_never_enters_a_later_round(create_federation):
    federation = create_federation()
    receipts = federation.upload("abc")
    federation.members["a"].wait_for_version(receipts["a"])

    assert federation.upload("abc") == receipts
    assert federation.send("commit_upload", "a", upload_id=receipts["a"].upload_id).json()["round"] == 1
    assert federation.operator.get_status().accepted_members == ()


def test_concurrent_duplicates_on_all_nodes_get_one_receipt(create_federation, tmp_path):
    federation = create_federation()
    body = serialize_update(create_update(0), tmp_path)
    with ThreadPoolExecutor(9) as pool:
        responses = list(
            pool.map(lambda index: federation.send("upload_file", "a", body, node=index % 3), range(9))
        )

    assert {(response.status, response.data) for response in responses} == {(200, responses[0].data)}
    assert federation.operator.get_status().rejected_uploads == ()


def test_only_one_of_several_concurrent_updates_of_a_member_is_accepted(create_federation):
    federation = create_federation()
    upload_ids = [federation.send_chunks("a", create_update(node), node) for node in range(3)]
    with ThreadPoolExecutor(3) as pool:
        responses = pool.map(
            lambda node: federation.send("commit_upload", "a", upload_id=upload_ids[node], node=node),
            range(3),
        )
        accepted, *rejected = sorted(responses, key=lambda response: response.status)

    assert accepted.status == 200
    assert [get_error(response) for response in rejected] == [(422, "already_uploaded")] * 2
    assert get_error(federation.start_upload("a", create_update(9))) == (422, "already_uploaded")


def test_upload_that_misses_the_seal_is_rejected_deleted_and_can_enter_the_next_round(
    create_federation, shared_cluster
):
    federation = create_federation(deadline_seconds=0.1)
    upload_id = federation.send_chunks("c", create_update(5))
    assert list(shared_cluster.data_directory.rglob(f"*{upload_id}*"))
    federation.members["a"].wait_for_version(federation.upload("ab")["a"])

    assert get_error(federation.send("commit_upload", "c", upload_id=upload_id)) == (422, "round_closed")
    wait_until(
        lambda: not list(shared_cluster.data_directory.rglob(f"*{upload_id}*")), "the replicas to be deleted"
    )
    assert federation.members["c"].upload(create_update(5)).round == 2


def test_commit_needs_every_chunk_and_a_corrupt_chunk_can_be_sent_again(create_federation):
    federation, update = create_federation(), create_update(0)
    started = federation.start_upload("a", update).json()
    upload_id, size = started["upload_id"], started["chunks"][0]["size"]

    for body, index, code in [
        (bytes(size), 0, "digest_mismatch"),
        (b"x", 0, "invalid_chunk"),
        (b"", 1, "invalid_chunk"),
    ]:
        assert get_error(federation.send("put_chunk", "a", body, upload_id=upload_id, index=index)) == (
            400,
            code,
        )
    assert get_error(federation.send("commit_upload", "a", upload_id=upload_id)) == (409, "chunks_missing")
    assert federation.send_chunks("a", update, node=1) == upload_id
    assert federation.start_upload("a", update, node=2).json()["chunks"][0]["is_stored"]
    assert federation.send("commit_upload", "a", upload_id=upload_id, node=2).status == 200


def test_pending_uploads_of_a_member_are_limited(create_federation):
    federation = create_federation()
    upload_ids = [
        federation.send_chunks("a", create_update(seed)) for seed in range(MAX_PENDING_UPLOAD_COUNT + 1)
    ]
    assert get_error(federation.send("commit_upload", "a", upload_id=upload_ids[0])) == (
        422,
        "upload_superseded",
    )
    assert federation.send("commit_upload", "a", upload_id=upload_ids[1]).status == 200


def replace_array(key, array):
    arrays = create_update(0).arrays | {key: array}
    return Update({key: array for key, array in arrays.items() if array is not None}, 10)


@pytest.mark.parametrize(
    ("update", "code", "subject"),
    [
        (
            replace_array("weight/layers.0.bias", np.full(8, np.nan, np.float32)),
            "non_finite_value",
            "layers.0.bias",
        ),
        (
            replace_array("fisher/layers.0.bias", np.full(8, -1, np.float32)),
            "negative_value",
            "layers.0.bias",
        ),
        (replace_array("weight/layers.0.bias", None), "missing_tensor", "layers.0.bias"),
        (replace_array("weight/layers.0.bias", np.ones(8)), "wrong_dtype", "layers.0.bias"),
        (create_update(0, spec=create_mlp_spec([6, 9, 3])), "wrong_shape", "layers.0"),
        (create_update(0, base_version=1), "unknown_base_version", "base_version"),
    ],
)
def test_bad_update_is_refused_shown_in_the_status_and_can_be_corrected(
    create_federation, tmp_path, update, code, subject
):
    federation = create_federation()
    error = federation.send("upload_file", "a", serialize_update(update, tmp_path)).json()["error"]

    assert error["code"] == code and subject in error["message"]
    status = federation.members["a"].get_status()
    assert status.accepted_members == ()
    assert [(item.code, item.message) for item in status.rejected_uploads] == [(code, error["message"])]
    assert federation.upload("a")["a"].round == 1


def test_base_version_of_this_week_is_accepted(create_federation):
    federation = create_federation()
    federation.publish_round(0)
    federation.publish_round(10)
    assert federation.members["a"].upload(create_update(20, 0)).round == 3
    assert federation.members["b"].upload(create_update(21, 1)).round == 3


def test_stored_upload_downloads_as_its_file_in_any_range(create_federation, tmp_path):
    spec = create_mlp_spec([2100, 2100, 3])  # The first weight spans two chunks.
    federation, update = create_federation(spec=spec), create_update(0, tensors=create_tensors(0, spec))
    content = serialize_update(update, tmp_path)
    upload_id = federation.send("upload_file", "a", content).json()["upload_id"]

    def download_range(value):
        return federation.send("download_update", "a", upload_id=upload_id, node=1, headers={"Range": value})

    assert federation.send("download_update", upload_id=upload_id, node=2).data == content
    for start, stop in np.sort(np.random.default_rng(0).integers(len(content), size=(4, 2))):
        response = download_range(f"bytes={start}-{stop}")
        assert response.status == 206 and response.data == content[start : stop + 1]
    assert download_range("bytes=-5").data == content[-5:]
    assert download_range("bytes=3-20").data == content[3:21]
    assert get_error(download_range(f"bytes={len(content)}-")) == (416, "invalid_range")


def test_file_with_every_optional_tensor_at_the_highest_rank_is_within_the_size_limit(
    create_federation, tmp_path
):
    spec = create_mlp_spec([20_000, 1, 2])  # The first layer's base_gradient is half of the file.
    federation = create_federation(spec=spec, importance="kronecker")
    arrays = {
        key: np.ones(expected.resolve_shape(MAX_RANK), np.float32)
        for key, expected in list_expected_tensors(spec, "kronecker").items()
    }
    response = federation.send("upload_file", "a", serialize_update(Update(arrays, 100), tmp_path))
    assert response.status == 200, response.data


def test_file_with_another_digest_than_the_declared_one_is_refused(create_federation, tmp_path):
    federation, update = create_federation(), create_update(0)
    body, query = serialize_update(update, tmp_path), f"?digest={update.digest}"
    changed_body = body[:-2] + bytes([body[-2] ^ 1, body[-1]])
    assert get_error(federation.send("upload_file", "a", changed_body, query=query)) == (
        400,
        "digest_mismatch",
    )
    assert federation.send("upload_file", "a", body, query=query).json()["digest"] == update.digest


def test_small_update_is_sent_in_one_request_and_leaves_a_signed_receipt(
    create_federation, monkeypatch, caplog
):
    federation, route_names = create_federation(), []
    client = federation.members["a"]
    open_response = client.transport.open_response

    def record_request(route_name, *arguments, **options):
        route_names.append(route_name)
        return open_response(route_name, *arguments, **options)

    monkeypatch.setattr(client.transport, "open_response", record_request)
    receipt = federation.upload("abc")["a"]
    assert route_names == ["get_member_request_id", "upload_file"]
    (signed,) = client._evidence.list_statements()
    assert receipt.upload_id in signed.statement
    client.wait_for_version(receipt)
    assert federation.upload("a")["a"] == receipt
    assert "Version 1 already includes this update" in caplog.text
