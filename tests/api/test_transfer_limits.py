"""Bodies at the limits of their size and speed, and conditional ranges."""

import http.client
import time

import numpy as np
import pytest

from fedmerge import ModelSpec, Update, create_mlp_spec
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.layout import plan_chunks
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, FEATURE_MAP_KEYS, list_class_statistics
from fedmerge.protocol.routes import ROUTES
from tests.api.federation import create_update, get_error
from tests.api.test_connection_limits import open_tls, send_slowly
from tests.support.federations import create_random_update

STALL_TIMEOUT_SECONDS = 30


def encode_chunks(spec, update):
    layouts = plan_chunks(spec, update.describe().entries)
    return [b"".join(block.get_bytes(update.arrays) for block in layout.blocks) for layout in layouts]


def test_chunk_without_content_length_must_have_its_exact_size(create_federation):
    federation, update = create_federation(), create_update(0)
    upload_id = federation.start_upload("a", update).json()["upload_id"]
    (payload,) = encode_chunks(federation.spec, update)
    response = federation.send("put_chunk", "a", iter([payload, b"x"]), upload_id=upload_id, index=0)
    assert get_error(response) == (400, "invalid_chunk")
    assert not federation.start_upload("a", update).json()["chunks"][0]["is_stored"]
    assert federation.send("put_chunk", "a", iter([payload]), upload_id=upload_id, index=0).status == 204
    assert federation.send("commit_upload", "a", upload_id=upload_id).status == 200


def test_descriptor_of_the_most_tensors_with_the_longest_names_is_accepted(create_federation):
    names = [f"{index}.".ljust(254, "x") for index in range(4096)]
    spec = ModelSpec(
        tensors=[{"name": f"{name}.w", "shape": [3, 3], "dtype": "F32", "role": "weight"} for name in names],
        layers=[{"name": name, "kind": "linear", "weight": f"{name}.w"} for name in names],
    )
    federation = create_federation(spec=spec, importance="kronecker")
    response = federation.start_upload("a", create_random_update(spec, importance="kronecker"))
    assert response.status == 200, response.data


def test_range_applies_only_if_the_validator_matches(create_federation):
    federation = create_federation()
    upload_id = federation.upload("a")["a"].upload_id
    whole = federation.send("download_update", "a", upload_id=upload_id)
    etag = whole.headers["ETag"]
    for validator, status, start in (etag, 206, 9), ('"other"', 200, 0), (f"W/{etag}", 200, 0):
        headers = {"Range": "bytes=9-", "If-Range": validator}
        response = federation.send("download_update", "a", upload_id=upload_id, headers=headers)
        assert (response.status, response.data) == (status, whole.data[start:])


def test_slow_download_completes_and_a_stalled_one_is_closed(shared_cluster, create_federation):
    federation = create_federation(spec=create_mlp_spec([4096, 512, 3]))
    upload_id = federation.upload("a")["a"].upload_id
    path = ROUTES["download_update"].format_path(federation=federation.name, upload_id=upload_id)
    token = federation.members["a"].credentials.token
    expected = federation.send("download_update", "a", upload_id=upload_id).data

    def start_download():
        with open_tls(shared_cluster.nodes["node-1"].config) as connection:
            connection.sendall(
                f"GET {path} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
            response = http.client.HTTPResponse(connection)  # It keeps the socket open.
        response.begin()
        return response

    with start_download() as stalled, start_download() as slow:
        content, end_time = b"", time.monotonic() + STALL_TIMEOUT_SECONDS + 15
        while time.monotonic() < end_time:
            content += slow.read(2400)
            time.sleep(0.1)
        assert content + slow.read() == expected
        with pytest.raises((http.client.IncompleteRead, OSError)):
            stalled.read()


@pytest.mark.parametrize(
    ("valid_key", "code"),
    [(FEATURE_MAP_KEYS.base_units, "invalid_labels"), (CLASS_STATISTIC_KEYS.classes, "invalid_file")],
)
def test_chunk_with_repeated_indices_rejects_its_upload(create_federation, valid_key, code):
    federation = create_federation(importance="kronecker")
    spec = federation.spec
    arrays = create_random_update(spec, importance="kronecker").arrays | {
        key: np.ones(tensor.shape, NUMPY_DTYPES[tensor.dtypes[0]])
        for key, tensor in list_class_statistics(spec, 3, 2).items()
    }
    update = Update(arrays | {valid_key: np.arange(arrays[valid_key].size, dtype=np.int32)}, 3)
    upload_id = federation.start_upload("a", update).json()["upload_id"]
    (payload,) = encode_chunks(spec, update)
    assert get_error(federation.send("put_chunk", "a", payload, upload_id=upload_id, index=0))[1] == code
    assert [item.code for item in federation.operator.get_status().rejected_uploads] == [code]


@pytest.mark.parametrize(("is_committed", "extra_bytes"), [(False, 0), (False, 65 * 2**20), (True, 0)])
def test_refusal_reaches_a_client_that_reads_only_after_its_slow_body(
    shared_cluster, create_federation, is_committed, extra_bytes
):
    """aiohttp itself discards an unread body for only 10 s. A committed upload's chunk gets 204 unread."""
    federation = create_federation()
    upload_id = federation.upload("a")["a"].upload_id if is_committed else "0" * 32
    path = ROUTES["put_chunk"].format_path(federation=federation.name, upload_id=upload_id, index=0)
    token, body = federation.members["a"].credentials.token, bytes(150)
    with open_tls(shared_cluster.nodes["node-1"].config) as connection:
        headers = (
            f"Host: n\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body) + extra_bytes}\r\n\r\n"
        )
        connection.sendall(f"PUT {path} HTTP/1.1\r\n{headers}".encode())
        send_slowly(connection, body, 15)
        connection.sendall(bytes(extra_bytes))
        statuses = []
        for request in (b"", b"GET /v1/health HTTP/1.1\r\nHost: n\r\n\r\n"):
            connection.sendall(request)
            with http.client.HTTPResponse(connection) as response:
                response.begin()
                response.read()
                statuses.append(response.status)
    assert statuses == [204 if is_committed else 404, 200]
