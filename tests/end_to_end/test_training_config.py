"""The operator publishes how to train, and each round and version keeps its own revision."""

import json
import os

import pytest

from fedmerge import FedmergeError
from fedmerge.formats.training_config import MAX_CONFIG_BYTES, MAX_TOTAL_ATTACHMENT_BYTES
from tests.archive.support import destroy_all_disks, run_archive_command, wait_until_archived
from tests.end_to_end.test_deletion import list_stored_ids
from tests.end_to_end.test_retention import list_removed_versions
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import SMALL_SPEC, start_federation
from tests.support.restores import restore_backup, revert_to_backup, run_cluster_command
from tests.support.waiting import wait_until
from tests.torch.test_member import Alliance, create_batches, train_model

CONFIG = {
    "size": 224,
    "mean": [0.485, 0.456],
    "rate": 1e-05,
    "note": "<b>größe</b>",
    "seed": 2**70,
    "on": None,
}


def write_file(path, content):
    path.write_bytes(content)
    return path


def test_commands_publish_revisions_and_keep_what_a_change_does_not_name(shared_cluster, tmp_path):
    operator = ("--config", shared_cluster.operator_config_path)
    SMALL_SPEC.save(tmp_path / "spec.json")
    document = write_file(tmp_path / "training.json", json.dumps(CONFIG).encode("utf-8-sig"))
    contents = {
        "config.json": b"{}",
        "copy.json": b"{}",
        "large.bin": os.urandom(MAX_TOTAL_ATTACHMENT_BYTES - 4),
    }
    attachments = [f"--attach={write_file(tmp_path / name, content)}" for name, content in contents.items()]
    create = ("federation", "create", "trained", "--spec", tmp_path / "spec.json", "--members", "a,b,c")
    limits = ("--quorum", 3, "--deadline", "1h", "--output-dir", tmp_path)
    run_json_command(*create, *limits, "--training-config", document, *attachments, *operator)
    show = ("federation", "training-config", "--config", tmp_path / "a.toml")
    first = run_json_command(*show, "--output-dir", tmp_path / "files")
    assert (first["revision"], first["config"]) == (1, CONFIG)
    assert {path.name: path.read_bytes() for path in (tmp_path / "files").iterdir()} == contents

    change = ("federation", "change", "--federation", "trained", *operator)
    extra = write_file(tmp_path / "extra.txt", b"x")
    assert_command_fails("invalid_attachment", "the limit is", *change, "--attach", extra)
    assert_command_fails("attachment_not_found", "large.bin", *change, "--detach", "other")
    assert run_json_command(*change, "--training-config", document)["training_config_revision"] == 1
    run_json_command(*change, "--attach", extra, "--detach", "large.bin")
    second = run_json_command(*show)
    assert (second["revision"], second["config"]) == (2, CONFIG)
    assert [item["name"] for item in second["attachments"]] == ["config.json", "copy.json", "extra.txt"]
    assert run_json_command(*show, "--revision", 1) == first
    assert_command_fails("revision_not_found", "3", *show, "--revision", 3)
    run_json_command("federation", "delete", "trained", "--confirm", "trained", *operator)


@pytest.mark.parametrize(
    ("option", "name", "content", "message"),
    [
        ("--training-config", "a.json", b"[1]", "list"),
        ("--training-config", "a.json", b"size: 224", "not valid JSON"),
        ("--training-config", "a.json", b'{"a": NaN}', "range"),
        ("--training-config", "a.json", b'{"a": 1e999}', "range"),
        ("--training-config", "a.json", b'{"a": 1, "a": 2}', "twice"),
        ("--training-config", "a.json", b'{"a": "\\ud800"}', "escape"),
        ("--training-config", "a.json", "{}".encode("utf-16"), "UTF-8"),
        pytest.param("--training-config", "a.json", b'{"a":' * 40 + b"1" + b"}" * 40, "nested", id="deep"),
        pytest.param("--training-config", "a.json", b"[" * 10**6, "recursion", id="very-deep"),
        pytest.param(
            "--training-config", "a.json", b'{"a": "%s"}' % (b"x" * MAX_CONFIG_BYTES), "limit", id="big"
        ),
        ("--attach", "empty.txt", b"", "empty"),
        ("--attach", ".bashrc", b"x", "name"),
        ("--attach", "Model.safetensors", b"x", "reserved"),
        ("--attach", "north.toml", b'token = "%s"' % (b"5e" * 32), "credentials"),
        ("--attach", "other.toml", b'token = "secret"', "credentials"),
        ("--attach", "hub.env", b"HF_TOKEN=hf_" + b"Ab" * 17, "credentials"),
        ("--attach", "s3.json", b'{"secret_access_key": "%s"}' % (b"A/b4" * 10), "credentials"),
        ("--attach", "node.toml", b'operator_token_hash = "%s"' % (b"5e" * 32), "credentials"),
        pytest.param(
            "--attach", "a.pem", b"\n" * 10**5 + b"-----BEGIN EC PRIVATE KEY-----", "key", id="late-key"
        ),
    ],
)
def test_invalid_file_changes_nothing(create_federation, tmp_path, option, name, content, message):
    federation = create_federation()
    change = (
        "federation",
        "change",
        "--federation",
        federation.name,
        "--config",
        federation.operator_config_path,
    )
    code = "invalid_attachment" if option == "--attach" else "invalid_training_config"
    assert_command_fails(
        code, message, *change, "--deadline", "2h", option, write_file(tmp_path / name, content)
    )
    info = federation.operator.get_federation()
    assert (info.training_config_revision, info.deadline_seconds) == (0, 3600)


@pytest.mark.parametrize(
    ("option", "code", "message"),
    [
        ("--quorum=2", "small_quorum", "quorum is 2"),
        ("--quorum=99", "invalid_quorum", "99"),
        ("--detach=absent.txt", "attachment_not_found", "absent.txt"),
        ("--reference-inputs=training.json", "invalid_reference_inputs", "reference"),
    ],
)
def test_refused_option_leaves_the_other_options_without_effect(
    create_federation, tmp_path, monkeypatch, option, code, message
):
    federation = create_federation()
    info = federation.operator.get_federation()
    monkeypatch.chdir(tmp_path)
    change = ("federation", "change", "--federation", info.name, "--config", federation.operator_config_path)
    document = write_file(tmp_path / "training.json", b'{"rate": 1}')
    assert_command_fails(
        code, message, *change, "--deadline=2h", "--keep-inputs=1", "--training-config", document, option
    )
    assert federation.operator.get_federation() == info
    assert federation.operator.get_retention().keep_inputs == "all"


def test_attachments_that_resemble_secrets_are_published_and_replace_only_their_own_copies(
    create_federation, tmp_path
):
    operator, directory = create_federation().operator, tmp_path / "downloads"
    revisions = []
    for digit in (b"1", b"2"):
        contents = {"tokenizer.toml": b'token = "[CLS%s]"' % digit, "model.sha256": digit * 64 + b"\n"}
        contents["train.py"] = b'token = previous_padding_token\neos_token = "<|endoftext|>"\ncls_token = x'
        contents["names.json"] = (
            b'{"Pop Secret": "snacks/popcorn/microwave", "cls_token": "embeddings.cls_token"}'
        )
        paths = [write_file(tmp_path / name, content) for name, content in contents.items()]
        revisions.append((operator.change_training_config(attachments=paths), contents))
    for revision, contents in (revisions[0], revisions[0], revisions[1], revisions[0]):
        paths = operator.download_attachments(directory, revision)
        assert {name: path.read_bytes() for name, path in paths.items()} == contents

    token_path = write_file(directory / "model.sha256", b"5e" * 32)
    with pytest.raises(FedmergeError, match="output_exists"):
        operator.download_attachments(directory)
    assert token_path.read_bytes() == b"5e" * 32


def test_round_and_version_keep_their_revision(create_federation, tmp_path):
    attachment = write_file(tmp_path / "config.json", b"first")
    alliance = Alliance(create_federation, tmp_path, training_config={"rate": 1}, attachments=[attachment])
    operator, (member, model) = alliance.operator, alliance.create_member(0)
    assert member.training_config == {"rate": 1}
    assert operator.change_training_config({"rate": 2}).first_round == 1
    member.start_round()
    member.training_config.clear()
    assert operator.change_training_config({"rate": 3}).first_round == 1
    assert member.training_config == {"rate": 2}

    member, model = alliance.create_member(0)  # It continues the unfinished round.
    member.start_round()
    assert member.training_config == {"rate": 2}
    train_model(member, model, create_batches(0))
    member.finish_round()
    assert operator.change_training_config({"rate": 4}, [write_file(attachment, b"second")]).first_round == 2
    assert alliance.clients[1].get_training_config().config == {"rate": 3}
    for index in (1, 2, 3):
        alliance.upload(index)
    member.start_round()
    assert (member.training_config, member.get_attachment("config.json")) == ({"rate": 4}, b"second")
    with pytest.raises(FedmergeError, match="attachment_not_found"):
        member.get_attachment("other.json")
    member.load_version(1)
    assert (member.training_config, member.get_attachment("config.json")) == ({"rate": 3}, b"first")
    assert operator.get_training_config(version=operator.roll_back(0)).config == {"rate": 3}


def test_revisions_survive_retention_and_restores_until_the_federation_is_deleted(start_cluster, tmp_path):
    cluster, attachment = start_cluster(node_count=2), write_file(tmp_path / "config.json", b"first")
    federation = start_federation(
        cluster, tmp_path, max_rounds_per_week=100, training_config=CONFIG, attachments=[attachment]
    )
    operator, url = federation.operator, (tmp_path / "archive").as_uri()

    def read_revisions():
        revisions = operator.get_training_config(version=1), operator.get_training_config()
        return [(item.config, operator.get_attachment("config.json", item)) for item in revisions]

    federation.run_round()
    operator.change_training_config({}, [write_file(attachment, b"second")])
    operator.change_retention(keep_inputs=1, keep_versions=1)
    for _ in range(5):
        federation.run_round()
    assert wait_until(lambda: list_removed_versions(federation)) == [1]
    expected = [(CONFIG, b"first"), ({}, b"second")]
    assert read_revisions() == expected

    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    revert_to_backup(cluster, tmp_path / "backup")
    assert read_revisions() == expected

    run_archive_command(cluster, "configure", url)
    wait_until_archived(cluster)
    destroy_all_disks(cluster)
    restore_backup(cluster, "--from-archive", url)
    assert read_revisions() == expected

    operator.delete_federation(confirm=federation.name, wait_seconds=0)
    wait_until(lambda: not list_stored_ids(cluster), "the deletion of all objects")
