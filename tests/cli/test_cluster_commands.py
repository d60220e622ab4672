"""The members' and the operator's commands, against a real cluster."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fedmerge import UploadRejectedError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import SMALL_SPEC, create_random_update


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch, shared_cluster):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FEDMERGE_CONFIG", str(shared_cluster.operator_config_path))
    SMALL_SPEC.save("spec.json")


def list_create_arguments(name, *arguments):
    defaults = (
        "--spec=spec.json",
        "--quorum=2",
        "--allow-small-quorum",
        "--deadline=36h",
        "--output-dir=members",
        "--importance=diagonal",
    )
    return ("federation", "create", name, *defaults, *arguments)


def test_members_run_a_round_from_the_command_line():
    initial_digest = write_model_file("initial", create_random_update(seed=9).tensors)
    run_json_command(*list_create_arguments("shelves", "--members", "a, b", "--initial-model", "initial"))
    assert Path("members/a.toml").stat().st_mode & 0o777 == 0o600
    assert run_json_command("download", "--output=model", "--config=members/a.toml")["version"] == 0
    assert compute_file_digest("model") == initial_digest

    for seed, member in enumerate("ab"):
        create_random_update(seed=seed).save(member)
    assert run_json_command("inspect", "a", "--config=members/a.toml")["valid"]
    receipt = run_json_command("upload", "a", "--config=members/a.toml")
    assert (receipt["round"], receipt["digest"]) == (1, create_random_update(seed=0).digest)
    expected_status = {
        "round": 1,
        "state": "open",
        "quorum": 2,
        "accepted_members": ["a"],
        "missing_members": ["b"],
        "rejected_uploads": [],
        "latest_version": 0,
    }
    assert run_json_command("status", "--config=members/b.toml").items() > expected_status.items()

    command = [sys.executable, "-m", "fedmerge", "download", "--output=model", "--config=members/a.toml"]
    with subprocess.Popen([*command, "--wait"]) as waiting:
        assert "Upload id" in run_command("upload", "b", "--config=members/b.toml").stdout
    manifest = run_json_command("manifest", "--federation=shelves")
    assert (waiting.returncode, compute_file_digest("model")) == (0, manifest["model_digest"])
    assert (manifest["version"], manifest["base_digest"]) == (1, initial_digest)
    assert manifest["inputs"][0] == {"member": "a", "digest": receipt["digest"]}
    assert manifest["model_digest"] in run_command("manifest", "--federation=shelves").stdout
    assert run_json_command("upload", "a", "--config=members/a.toml") == receipt


def test_member_list_file_may_come_from_windows():
    Path("names.txt").write_bytes("a, b\r\nc \r\n\r\n".encode("utf-8-sig"))
    run_json_command(*list_create_arguments("listed", "--members-file=names.txt"))
    assert run_json_command("federation", "show", "--config=members/c.toml")["members"] == ["a", "b", "c"]


@pytest.mark.parametrize(
    ("code", "text", "name", "argument"),
    [
        ("invalid_quorum", "quorum (3)", "refused", "--quorum=3"),
        ("invalid_request", "quorum", "refused", "--quorum=0"),
        ("duplicate_member", "'a'", "refused", "--members=a,b,a"),
        ("invalid_name", "'../b'", "refused", "--members=a,../b"),
        ("invalid_name", "'b c'", "refused", "--members=a,b c"),
        ("invalid_request", "name", "a/b", "--quorum=2"),
        ("invalid_duration", "--deadline", "refused", "--deadline=36"),
        ("invalid_duration", "months", "refused", "--deadline=3M"),
        ("invalid_file", "spec.json", "refused", "--initial-model=spec.json"),
    ],
)
def test_invalid_federation_creates_nothing(tmp_path, code, text, name, argument):
    default_members = () if argument.startswith("--members") else ("--members=a,b",)
    assert_command_fails(code, text, *list_create_arguments(name, *default_members, argument))
    assert name not in run_json_command("federation", "list")["federations"]
    assert not list(tmp_path.rglob("*.toml"))


def test_creating_a_federation_never_replaces_working_credentials():
    run_json_command(*list_create_arguments("first", "--members=a,b"))
    assert_command_fails("federation_exists", "first", *list_create_arguments("first", "--members=a,b"))
    assert_command_fails("output_exists", "a.toml", *list_create_arguments("second", "--members=a,b"))
    assert run_json_command("status", "--config=members/a.toml")["federation"] == "first"


def test_operator_must_choose_among_several_federations(create_federation):
    first, second = create_federation(), create_federation()
    assert_command_fails("ambiguous_federation", second.name, "status")
    config_path = first.config_paths["member-00"]
    assert_command_fails(
        "wrong_federation", first.name, "status", "--config", config_path, "--federation", second.name
    )


def test_membership_changes_in_the_next_round_and_tokens_are_revoked_at_once(create_federation):
    federation = create_federation(2, quorum=1)
    option = f"--federation={federation.name}"
    run_json_command("member", "add", "joiner", option)
    assert "joiner" not in run_json_command("status", "--config=joiner.toml")["missing_members"]

    run_json_command("member", "rotate-token", "member-00", option)
    run_json_command("member", "remove", "member-01", option)
    for path in federation.config_paths.values():
        assert_command_fails("invalid_token", "token", "status", "--config", path)

    run_json_command("round", "cancel", "--round=1", option)
    assert run_json_command("status", "--config=member-00.toml")["missing_members"] == ["joiner", "member-00"]


def test_round_commands_take_effect_and_are_audited(create_federation):
    federation = create_federation(3)
    option, client = f"--federation={federation.name}", federation.clients["member-00"]

    for command in (("reject", "member-00"), ("cancel",)):
        receipt = client.upload(federation.create_update(0))
        run_json_command("round", *command, "--round=1", "--reason", "[wrong] labels", option)
        with pytest.raises(UploadRejectedError, match=r"\[wrong\] labels"):
            client.wait_for_version(receipt)
    receipt = client.upload(federation.create_update(0))
    assert (
        run_json_command("federation", "change", "--quorum=2", "--allow-small-quorum", option)["quorum"] == 2
    )
    run_json_command(
        "round", "change", "--round=2", "--quorum=1", "--allow-small-quorum", "--deadline=1s", option
    )
    assert client.wait_for_version(receipt).manifest.round == 2

    assert [entry["action"] for entry in run_json_command("audit", option)["entries"]] == [
        "federation_created",
        "input_rejected",
        "round_cancelled",
        "federation_changed",
        "round_changed",
    ]
    assert "[wrong] labels" in run_command("audit", option).stdout


def test_members_may_not_run_operator_commands(create_federation):
    federation = create_federation()
    federation.run_round()
    option = f"--config={federation.config_paths['member-00']}"
    for command in (
        "replay --version=1",
        "export --output-dir=export",
        "round cancel --round=2",
        "member add x",
        "audit",
    ):
        assert_command_fails("permission_denied", "operator", *command.split(), option)
    assert not Path("export").exists()


def test_export_replays_without_a_cluster_and_detects_changed_files(create_federation, monkeypatch):
    federation = create_federation(3)
    version = [federation.run_round() for _ in range(2)][-1]
    for _ in range(2):
        run_json_command("export", "--version=2", "--output-dir=export", "--federation", federation.name)
    assert_command_fails(
        "output_exists",
        "export",
        "export",
        "--version=1",
        "--output-dir=export",
        "--federation",
        federation.name,
    )
    monkeypatch.delenv("FEDMERGE_CONFIG")
    assert run_json_command("replay", "--from-export=export")["model_digest"] == version.model_digest
    assert compute_file_digest("export/manifest.json") == version.manifest.digest

    for name in ("inputs/member-01.safetensors", "base.safetensors", "model.safetensors"):
        path = shutil.copytree("export", "changed", dirs_exist_ok=True) / Path(name)
        content = bytearray(path.read_bytes())
        content[-2] ^= 1
        path.write_bytes(content)
        assert_command_fails("digest_mismatch", name, "replay", "--from-export=changed")

    shutil.copy("export/base.safetensors", "export/model.safetensors")
    forged = version.manifest.model_copy(update={"model_digest": version.manifest.base_digest})
    Path("export/manifest.json").write_text(forged.model_dump_json())
    result = run_command("replay", "--from-export=export")
    assert (result.exit_code, version.model_digest in result.stderr) == (1, True)


def test_rollback_republishes_bytes_that_verify_and_replay_until_they_are_pruned(create_federation):
    federation = create_federation()
    option = f"--federation={federation.name}"
    first_version = federation.run_round()
    federation.run_round()

    manifest = run_json_command("rollback", "--version=1", "--round=3", "--reason=regression", option)
    assert (manifest["version"], manifest["restores_version"]) == (3, 1)
    assert (
        run_json_command("download", "--output=model", option)["model_digest"] == first_version.model_digest
    )
    assert run_json_command("verify", "model", option)["version"] == 3
    assert run_json_command("verify", "model", "--version=1", option)["version"] == 1
    assert_command_fails("digest_mismatch", "version 2", "verify", "model", "--version=2", option)
    assert_command_fails("digest_mismatch", "any version", "verify", "spec.json", option)
    assert run_json_command("replay", "--version=3", option)["matches"]

    run_json_command("prune", "--through-version=1", option)
    for arguments in (["--version=1"], ["--version=3"], ["--version=1", "--on-cluster"]):
        assert_command_fails("inputs_pruned", "pruned", "replay", *arguments, option)
    assert run_json_command("replay", "--version=2", option)["matches"]


def test_member_sees_its_own_scores_and_the_share_that_gains(create_federation):
    federation = create_federation(5)
    federation.run_round()
    for path, own_score in zip(federation.config_paths.values(), (0.5, 0.9, 0.9, 0.7, 0.6), strict=True):
        arguments = ("--version=1", "--published-score=0.8", "--own-score", own_score, "--config", path)
        run_json_command("evaluation", "report", *arguments)

    (summary,) = run_json_command("evaluation", "list", "--config", path)["evaluations"]
    assert summary["gain_share"] == pytest.approx(3 / 5)
    assert (summary["own"], summary["mean_own_score"]) == ({"published_score": 0.8, "own_score": 0.6}, None)


def test_cluster_status_shows_each_nodes_release():
    release = run_command("--version").stdout.split()[1]
    assert {node["release"] for node in run_json_command("cluster", "status")["nodes"]} == {release}
