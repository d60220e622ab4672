"""Stored examples of the formats that are new or changed in feature version 2. Never edit an example.

A record's example has a value other than the default in each new field. A later release may add fields.
"""

import asyncio
import base64
import gzip
import hashlib
import json
import zlib
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from fedmerge import Update
from fedmerge.archive import segments
from fedmerge.archive.files import Archive, Identity, format_chunk_name
from fedmerge.archive.records import ARCHIVE_KEY
from fedmerge.client.repeated_changes import Blinding, _create_sketch
from fedmerge.client.unfinished_round import read_unfinished_revision
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.integrations.label_rows import LabelOrder
from fedmerge.member.state import MemberRecord, MemberState
from fedmerge.membership.records import NodeRecord
from fedmerge.metadata.backup_file import decode_backup_with_chunks, encode_backup
from fedmerge.metadata.keys import FEATURE_2_MARKER, FORMAT_MARKER_NAME
from fedmerge.metadata.snapshots import EPOCH_KEY, Epoch, Snapshot
from fedmerge.metadata.store import Changes, Entry
from fedmerge.node.commit_log.high_water_mark import HighWaterMark, read_mark
from fedmerge.node.operators.records import Operator
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.recovery.ancestry import compute_digest
from fedmerge.rounds.retention import get_retention_key
from fedmerge.rounds.specs import get_added_names_key, get_catalog_base_key
from fedmerge.storage.object_index import RECOVERY_HOLD_KEY
from fedmerge.storage.records import StoredObject
from fedmerge.torch.member.checkpoints import RoundProgress
from fedmerge.torch.member.round_state import CurrentRound
from fedmerge.torch.member.trajectory import Trajectory

EXAMPLES = json.loads(Path(__file__).with_name("formats-feature-2.json").read_text())
_KEYS = FederationKeys("shop")
# Each key, and whether its value is compressed.
METADATA_KEYS = [
    (ARCHIVE_KEY, False),
    (EPOCH_KEY, False),
    (_KEYS.federation, False),
    (get_retention_key("shop"), False),
    (_KEYS.pending_rejections, True),
    (_KEYS.get_outcome_key(5), False),
    (_KEYS.get_upload_key("upload"), False),
    (get_catalog_base_key("shop"), False),
    (get_added_names_key("shop", 3), True),
]
OTHER_RECORD_TYPES = [
    Blinding,
    HighWaterMark,
    MemberRecord,
    NodeRecord,
    Operator,
    RoundProgress,
    StoredObject,
]

OBJECT_ID = "d" * 32
IDENTITY = Identity(archive_id="archive", epoch=Epoch(cluster_id="cluster", number=3))
SNAPSHOT_VALUES = {"epoch": IDENTITY.epoch.model_dump_json().encode(), "deleted": b"\xff", "tokens": b"1"}
SNAPSHOT = Snapshot({key: Entry(key, value, 1) for key, value in SNAPSHOT_VALUES.items()}, 10, 1.5)
BACKUP_CHUNKS = {f"{OBJECT_ID}.0": b"\x00\xfe\xff"}


def select_fields(document, example):
    """Return the JSON ``document`` without the fields that ``example`` lacks, at any depth."""
    if isinstance(example, dict):
        return {name: select_fields(document[name], value) for name, value in example.items()}
    if isinstance(example, list):
        return [select_fields(*items) for items in zip(document, example, strict=True)]
    return document


def assert_record_matches_example(record_type, content, example):
    """A ``StoredRecord`` preserves unknown fields, so only ``extra="forbid"`` detects a renamed one."""
    record_type.model_validate_json(json.dumps(example), extra="forbid")
    assert select_fields(json.loads(content), example) == example


def get_values(snapshot):
    return {key: entry.value for key, entry in snapshot.entries.items()}


@pytest.mark.parametrize(("key", "is_compressed"), METADATA_KEYS, ids=[key.path for key, _ in METADATA_KEYS])
def test_metadata_record_keeps_its_path_and_its_fields(key, is_compressed):
    example = EXAMPLES["metadata_records"][key.path]
    value = json.dumps(example).encode()
    encoded = key.encode_record(key.decode_record(zlib.compress(value) if is_compressed else value))
    assert_record_matches_example(
        key.record_type, zlib.decompress(encoded) if is_compressed else encoded, example
    )


@pytest.mark.parametrize("record_type", OTHER_RECORD_TYPES)
def test_record_keeps_its_fields(record_type):
    example = EXAMPLES["other_records"][record_type.__name__]
    record = record_type.decode_stored(json.dumps(example))
    assert_record_matches_example(record_type, record.model_dump_json(), example)


@pytest.mark.parametrize("document_type", [Manifest, MergeRequest])
def test_document_is_serialized_to_its_stored_bytes(document_type):
    """``decode_stored`` would keep the bytes, but ``model_validate_json`` serialises the fields again."""
    content = EXAMPLES["documents"][document_type.__name__].encode()
    assert document_type.model_validate_json(content).content == content


def test_manifest_omits_the_new_fields_at_their_defaults():
    document = json.loads(EXAMPLES["documents"]["Manifest"])
    del document["base_weight"], document["withheld_code"]
    assert json.loads(Manifest.model_validate_json(json.dumps(document)).content) == document


def test_format_marker_keeps_its_key_and_its_value():
    assert (FORMAT_MARKER_NAME, FEATURE_2_MARKER) == ("format-version", b"2-feature-2")


def test_recovery_hold_keeps_its_key():
    assert RECOVERY_HOLD_KEY == "recovery-hold"


def test_digest_of_an_ancestor_covers_each_key_and_value_except_the_volatile_ones():
    entries = {key: Entry(key, b"12", 1) for key in ("tokens", "coordinator", "archive-progress", "epoch")}
    expected = hashlib.sha256(b"\0".join([b"epoch", b"2", b"12tokens", b"2", b"12"])).hexdigest()
    assert compute_digest(Snapshot(entries, 10, 1.5)) == expected


def test_padded_commit_log_mark_is_read_from_the_data_directory(tmp_path):
    example = EXAMPLES["other_records"]["HighWaterMark"]
    (tmp_path / "commit-log-mark.json").write_text(json.dumps(example) + "   ")
    mark = read_mark(SimpleNamespace(data_directory=tmp_path))
    assert (mark.position, mark.used_numbers["federation"].number) == ((3, 41), 5)


def test_member_state_commits_the_staged_files_of_the_recorded_update(tmp_path):
    example = EXAMPLES["other_records"]["MemberRecord"]
    (tmp_path / "member.json").write_text(json.dumps(example))
    for digest, count in ((example["update_digest"], 2), ("f" * 64, 3)):
        (directory := tmp_path / f"staged-{digest}").mkdir()
        (directory / "trained-counts.json").write_text(json.dumps({"counts": {"tea": count}}))
    client = SimpleNamespace(get_state_path=tmp_path.joinpath, credentials=SimpleNamespace(read_only=False))
    state = MemberState(client)
    state.acquire_ownership()
    assert state.read_trained_counts() == {"tea": 2}
    assert state.read_record().is_refused
    assert not list(tmp_path.glob("staged*"))
    state.release_ownership()


def test_training_config_revision_is_read_from_the_member_record(tmp_path):
    example = EXAMPLES["other_records"]["MemberRecord"] | {"is_pending": False}
    (tmp_path / "member.json").write_text(json.dumps(example))
    assert read_unfinished_revision(tmp_path / "member.json") == 2


def test_checkpoints_keep_the_name_of_their_training():
    names = [CurrentRound(None, None, "base", item, False, None, None).training_name for item in (None, "c0")]
    assert names == ["base", "base, training c0"]


def test_stored_trajectory_identifies_the_weights_of_its_step(tmp_path):
    (tmp_path / "trajectory.jsonl").write_text('\n[{"weight": [0.0, 0.0]}, {"weight": [1.0, 1.0]}]\n[{"wei')
    model = torch.nn.Linear(2, 1, bias=False)
    for value in (0.0, 1.0):
        torch.nn.init.constant_(model.weight, value)
        assert Trajectory(model, tmp_path).contains_weights() == (value == 1)


def test_stored_digest_identifies_a_tensor_in_the_order_of_the_labels(tmp_path):
    digest = hashlib.sha256(np.array([1, 2], "<f4").tobytes()).hexdigest()
    (path := tmp_path / "label-rows.txt").write_text(f"\n{digest}")
    mapping = SimpleNamespace(label_names=("tea", "rice"), row_names=("rice", "tea"))
    order = LabelOrder(mapping, path, is_continued=True)
    assert [order.has_label_rows(torch.tensor(rows), 0) for rows in ([1.0, 2.0], [2.0, 1.0])] == [True, False]


def compute_sketch_digest():
    """The tensor has small integers, so every sum is exact in any order."""
    tensors = {"weight": (np.arange(70 * 90, dtype=np.float32) % 17 - 8).reshape(70, 90)}
    update = Update.from_arrays(tensors, {"weight": np.ones((70, 90), np.float32)}, 100, base_version=5)
    return hashlib.sha256(_create_sketch(update, None, None)).hexdigest()


def test_sketch_of_an_upload_has_its_stored_digest():
    assert compute_sketch_digest() == EXAMPLES["sketch_sha256"]


def test_backup_with_chunks_is_read_and_written_as_stored():
    content = base64.b64decode(EXAMPLES["backup"])
    snapshot, chunks = decode_backup_with_chunks(content, "The backup")
    assert (get_values(snapshot), snapshot.revision, chunks) == (SNAPSHOT_VALUES, 10, BACKUP_CHUNKS)
    assert gzip.decompress(encode_backup(SNAPSHOT, BACKUP_CHUNKS)) == gzip.decompress(content)


def open_archive(directory):
    return closing(Archive(ArchiveSettings(url=directory.as_uri(), key="0" * 64)))


def list_file_names(directory):
    return sorted(path.relative_to(directory).as_posix() for path in directory.rglob("*") if path.is_file())


async def write_off_site_archive(directory):
    with open_archive(directory) as archive:
        await archive.prepare_location()
        await archive.write_identity(IDENTITY)
        await segments.write_segment(archive, segments.Segment(3, 0, 10), Changes(SNAPSHOT.entries, 10), 1.5)
        await segments.write_segment(
            archive, segments.Segment(3, 10, 12), Changes({"deleted": None}, 12), 2.5
        )
        await segments.write_revocations(archive, 3, Changes({"tokens": Entry("tokens", b"2", 14)}, 14), 3.5)
        for is_copy in (False, True):
            await archive.write_file(format_chunk_name(OBJECT_ID, 0, is_copy), b"chunk")


def test_off_site_archive_is_written_with_the_stored_file_names(tmp_path):
    asyncio.run(write_off_site_archive(tmp_path))
    assert list_file_names(tmp_path) == list(EXAMPLES["off_site_archive"])


@pytest.mark.parametrize("has_only_copies", [False, True])
def test_stored_off_site_archive_is_read_with_its_revocations(has_only_copies, tmp_path):
    files = EXAMPLES["off_site_archive"]
    for name, content in files.items():
        if not (has_only_copies and f"{name}.copy" in files):
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_bytes(base64.b64decode(content))

    async def check_archive():
        with open_archive(tmp_path) as archive:
            assert await archive.read_identity() == IDENTITY
            snapshot, problem = await segments.read_metadata(archive)
            expected = {key: SNAPSHOT_VALUES[key] for key in ("epoch", "tokens")}
            assert (get_values(snapshot), snapshot.position, problem) == (expected, (3, 12), None)
            revoked = await segments.read_revocations(archive, snapshot)
            assert (get_values(revoked), revoked.position) == (expected | {"tokens": b"2"}, (3, 14))
            assert (await archive.list_chunks()).list_absent_indices(OBJECT_ID, 2) == (1,)
            assert await archive.read_file(format_chunk_name(OBJECT_ID, 0, has_only_copies)) == b"chunk"

    asyncio.run(check_archive())
