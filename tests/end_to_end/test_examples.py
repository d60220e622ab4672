"""The examples that need no torch, run as a user would run them."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fedmerge import ModelSpec
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.tensor_file import write_model_file
from tests.support import recovery
from tests.support.commands import run_json_command

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_program(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


def test_numpy_members_gain_from_the_published_model(create_federation, tmp_path):
    command = (sys.executable, EXAMPLES_DIRECTORY / "numpy_member.py")
    run_program(*command, "--write-spec", tmp_path / "spec.json").check_returncode()
    federation = create_federation(4, spec=ModelSpec.load(tmp_path / "spec.json"))

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(
            lambda path: run_program(*command, "--config", path, "--rounds", "2"),
            federation.config_paths.values(),
        )
    for result in results:
        assert "version 2: published" in result.stdout, result.stderr
    first_summary = federation.operator.list_evaluations()[0]
    assert first_summary.report_count == 4
    assert first_summary.mean_published_score > first_summary.mean_own_score


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"], ids=["lf", "crlf", "cr"])
def test_curl_member_takes_part_in_a_round(create_federation, tmp_path, newline):
    federation = create_federation()
    config_path = federation.config_paths["member-00"]
    config_path.write_text(config_path.read_text(), newline=newline)
    command = (EXAMPLES_DIRECTORY / "curl_member.sh", config_path, tmp_path / "update", tmp_path / "model")
    federation.clients["member-01"].upload(federation.create_update(1))

    federation.create_update(0, base_version=9).save(tmp_path / "update")
    refused = run_program(*command)
    assert (refused.returncode, "unknown_base_version" in refused.stderr) == (1, True), refused.stderr

    update = federation.create_update(0)
    update.save(tmp_path / "update")
    result = run_program(*command)
    assert result.returncode == 0, result.stderr
    version = federation.operator.get_latest_version()
    assert compute_file_digest(tmp_path / "model") == version.model_digest
    assert version.manifest.inputs[0].digest == update.digest


def test_curl_member_warns_about_a_withdrawn_version(create_federation, tmp_path):
    federation = create_federation()
    config_path = federation.config_paths["member-00"]
    command = (EXAMPLES_DIRECTORY / "curl_member.sh", config_path, tmp_path / "update", tmp_path / "model")
    for base_version in (0, 1):
        federation.clients["member-01"].upload(federation.create_update(1, base_version=base_version))
        federation.create_update(0, base_version=base_version).save(tmp_path / "update")
        result = run_program(*command)
        assert (result.returncode, "withdrawn" in result.stderr) == (0, False), result.stderr

    federation.operator.roll_back(1, round_number=3)
    result = run_program(*command)
    assert (result.returncode, "Version 2 is withdrawn." in result.stderr) == (0, True), result.stderr
    assert compute_file_digest(tmp_path / "model") == federation.operator.get_version(2).model_digest


def test_curl_member_names_a_command_that_blinds_a_repeated_update(create_federation, tmp_path):
    write_model_file(tmp_path / "initial", recovery.BASE)
    federation = create_federation(spec=recovery.SPEC, initial_model=tmp_path / "initial")
    config_path = federation.config_paths["member-00"]
    command = (EXAMPLES_DIRECTORY / "curl_member.sh", config_path, tmp_path / "update", tmp_path / "model")
    federation.clients["member-01"].upload(
        recovery.create_update(recovery.BASE, recovery.create_change(1), 0)
    )
    recovery.create_update(recovery.BASE, recovery.create_change(0), 0).save(tmp_path / "update")
    assert run_program(*command).returncode == 0

    update = recovery.create_update(
        recovery.BASE, recovery.create_change(0), federation.operator.roll_back(0)
    )
    update.save(tmp_path / "update")
    refused = run_program(*command)
    assert (refused.returncode, "cannot add the noise" in refused.stderr) == (1, True), refused.stderr
    receipt = run_json_command(*refused.stderr.rpartition(": fedmerge ")[2].split())
    assert receipt["digest"] != update.digest
    assert federation.operator.get_status().accepted_members == ("member-00",)
