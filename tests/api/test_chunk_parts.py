"""A chunk that is sent in parts."""

import json

import pytest

from fedmerge import create_mlp_spec
from fedmerge.formats.layout import MAX_CHUNK_BYTES
from fedmerge.protocol.messages import BACKLOGS_HEADER
from tests.api.federation import get_error
from tests.api.test_transfer_limits import encode_chunks
from tests.support.federations import create_random_update
from tests.support.waiting import wait_until

SPEC = create_mlp_spec([600, 600, 3])


class PartUpload:
    def __init__(self, federation):
        self.federation, self._update = federation, create_random_update(SPEC)
        status = federation.start_upload("a", self._update).json()
        self.upload_id, size = status["upload_id"], status["chunks"][0]["part_size"]
        (payload,) = encode_chunks(SPEC, self._update)
        self.parts = [payload[start : start + size] for start in range(0, len(payload), size)]

    def send_part(self, part_index, body=None, member="a"):
        parameters = {"upload_id": self.upload_id, "index": 0, "part": part_index}
        return self.federation.send("put_chunk_part", member, body or self.parts[part_index], **parameters)

    def commit_upload(self):
        return self.federation.send("commit_upload", "a", upload_id=self.upload_id)


@pytest.fixture
def upload(create_federation):
    return PartUpload(create_federation(spec=SPEC))


def test_chunk_counts_once_all_parts_have_arrived_in_any_order(upload):
    assert len(upload.parts) == 3
    assert [upload.send_part(index).status for index in (2, 0, 2)] == [204] * 3
    assert get_error(upload.commit_upload()) == (409, "chunks_missing")
    assert upload.send_part(1).status == 204
    assert upload.commit_upload().status == 200


def test_corrupt_part_discards_the_chunk_and_leaves_the_upload_pending(upload):
    assert upload.send_part(0, upload.parts[1]).status == upload.send_part(1).status == 204
    assert get_error(upload.send_part(2)) == (400, "digest_mismatch")
    assert get_error(upload.commit_upload()) == (409, "chunks_missing")
    assert [upload.send_part(index).status for index in range(3)] == [204] * 3
    assert upload.commit_upload().status == 200


def test_part_needs_a_valid_index_its_exact_size_and_the_uploading_member(upload):
    assert get_error(upload.send_part(3, upload.parts[2])) == (400, "invalid_chunk")
    assert get_error(upload.send_part(2, upload.parts[0])) == (400, "invalid_chunk")
    assert get_error(upload.send_part(2, iter([upload.parts[2], b"x"]))) == (400, "invalid_chunk")
    assert upload.send_part(0, member="b").status == 404


def test_response_names_a_node_that_buffers_many_chunks(shared_cluster, create_federation):
    spec = create_mlp_spec([2048] * 3)
    federation = create_federation(spec=spec)
    status = federation.start_upload("a", create_random_update(spec)).json()
    chunks = [chunk for chunk in status["chunks"] if chunk["size"] == MAX_CHUNK_BYTES]
    assert len(chunks) >= 2 and all(len(chunk["urls"]) == 2 for chunk in chunks)

    def read_backlogs():
        for chunk in chunks:
            parameters = {"upload_id": status["upload_id"], "index": chunk["index"], "part": 0}
            response = federation.send("put_chunk_part", "a", bytes(chunk["part_size"]), **parameters)
        return json.loads(response.headers[BACKLOGS_HEADER])

    url = shared_cluster.nodes["node-1"].config.url
    wait_until(lambda: read_backlogs().get(url, 0) >= len(chunks) * MAX_CHUNK_BYTES)
