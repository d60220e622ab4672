"""What a later release adds to a document or a record survives this release's readers."""

import hashlib
import json
from typing import get_args

import pytest

import fedmerge.node.server  # noqa: F401 (defines every record of a node)
from fedmerge import FedmergeError, InvalidInputError, ModelSpec, create_mlp_spec
from fedmerge.client.transport import parse_response
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Schema, StoredDocument, StoredRecord
from fedmerge.protocol.messages import VersionInfo
from fedmerge.rounds import records

DIGEST = "ab" * 32
# It lacks optional fields, has unknown ones at three depths, and a time that pydantic would reformat.
MANIFEST = {
    "format_version": 1,
    "federation": "grocers",
    "version": 3,
    "round": 3,
    "published_at": "2027-01-08T05:00:00.500+00:00",
    "model_digest": DIGEST,
    "spec_digest": DIGEST,
    "inputs": [{"member": "north", "digest": DIGEST, "signature": "é"}],
    "settings": {"importance": "diagonal", "temperature": 1e-7},
    "algorithm_version": 9,
    "reviewers": [],
}


def encode_json(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":")).encode()


def encode_version_info(manifest):
    return encode_json(
        {"number": 3, "model_digest": DIGEST, "model_size": 1, "manifest": manifest, "ranges": [], "new": 1}
    )


def test_manifest_digest_is_that_of_the_stored_bytes_after_a_node_and_an_sdk_have_read_it():
    content = encode_json(MANIFEST)
    record = records.Version.decode_stored(encode_json({"manifest": MANIFEST, "object_id": "model"}))
    rewritten = records.Version.decode_stored(record.model_copy(update={"object_id": "x"}).model_dump_json())
    response = VersionInfo(
        number=3, model_digest=DIGEST, model_size=1, manifest=rewritten.manifest, ranges=()
    )
    for manifest in (
        parse_response(content, Manifest),
        parse_response(encode_version_info(MANIFEST), VersionInfo).manifest,
        parse_response(response.model_dump_json().encode(), VersionInfo).manifest,
    ):
        assert (manifest.content, manifest.digest) == (content, hashlib.sha256(content).hexdigest())


def test_stored_spec_keeps_unknown_fields_and_a_changed_copy_has_another_digest():
    original = create_mlp_spec([4, 3, 2])
    value = json.loads(original.content)
    value["layers"][0]["dilation"] = 2
    spec = ModelSpec.decode_stored(encode_json(value))
    assert spec == original
    assert spec.digest == hashlib.sha256(encode_json(value)).hexdigest() != original.digest
    assert original.model_copy(update={"classifier": None}).digest != original.digest
    with pytest.raises(InvalidInputError, match=r"layers\.0\.dilation"):  # A user's file may hold a typo.
        ModelSpec.parse_document(encode_json(value), "invalid_spec", "The spec")


def test_later_format_version_says_that_the_sdk_is_too_old():
    with pytest.raises(FedmergeError, match=r"manifest\.format_version = 99.*Upgrade fedmerge") as raised:
        parse_response(encode_version_info(MANIFEST | {"format_version": 99}), VersionInfo)
    assert raised.value.code == "sdk_too_old"


def test_rewritten_record_keeps_unknown_fields():
    value = {"member": "north", "new": 1, "accepted": {"upload_id": "u", "digest": DIGEST, "newer": [2]}}
    record = records.Participation.decode_stored(encode_json(value))
    rewritten = json.loads(record.model_copy(update={"upload_count": 5}).model_dump_json())
    assert rewritten.items() >= (value | {"upload_count": 5}).items()


def list_schemas(annotation):
    if isinstance(annotation, type) and issubclass(annotation, Schema):
        return [annotation]
    return [schema for argument in get_args(annotation) for schema in list_schemas(argument)]


@pytest.mark.parametrize("record_type", StoredRecord.__subclasses__(), ids=lambda record: record.__name__)
def test_record_holds_only_schemas_that_keep_unknown_fields(record_type):
    for field in record_type.model_fields.values():
        for schema in list_schemas(field.annotation):
            assert issubclass(schema, StoredRecord | StoredDocument)
