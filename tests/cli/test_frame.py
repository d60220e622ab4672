"""What all commands share: help, error reporting, start-up cost and the rendering of text."""

import subprocess
import sys

import pytest

from fedmerge import InvalidInputError
from fedmerge.cli.options import parse_duration
from fedmerge.cli.output import print_result
from tests.support.commands import assert_command_fails, run_command

COMMANDS = """
    demo, cluster up, cluster init, cluster status, node, federation create, federation list, federation show,
    federation change, member add, member remove, member rotate-token, round change, round cancel,
    round reject, status, upload, download, manifest, evaluation report, evaluation list, replay,
    export, verify, audit, rollback, prune, merge, inspect, spec show, alerts, prometheus-config,
    webhook add, webhook list, webhook remove, evidence export, evidence verify, federation delete,
    federation deletions, member erase, operator add, operator list, operator remove, operator confirm,
    operator second-admin, operator create-token, cluster reset-second-admin,
    cluster set-public-url, cluster proxy-config
"""


@pytest.mark.parametrize("command", [command.strip() for command in COMMANDS.split(",")])
def test_every_command_has_help(command):
    result = run_command(*command.split(), "--help")
    assert result.exit_code == 0
    assert command in result.stdout


def test_failure_prints_one_line_and_no_traceback(tmp_path):
    command = [sys.executable, "-m", "fedmerge", "status", "--config", tmp_path / "absent.toml"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert result.stderr == f"Error: {tmp_path / 'absent.toml'}: No such file or directory [os_error]\n"


def test_file_that_is_not_credentials_is_named(tmp_path, monkeypatch):
    (tmp_path / "model").write_bytes(bytes(range(256)))
    monkeypatch.setenv("FEDMERGE_CONFIG", str(tmp_path / "model"))
    assert_command_fails("invalid_credentials", str(tmp_path / "model"), "status")


def test_help_and_the_sdk_load_neither_the_kernels_nor_the_server():
    program = (
        "import atexit, sys, fedmerge.cli, fedmerge.client;"
        "atexit.register(lambda: print({'aiohttp', 'numba', 'scipy', 'torch'} & set(sys.modules)));"
        "fedmerge.cli.main(['--help'])"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True).endswith("set()\n")


@pytest.mark.parametrize(
    ("text", "seconds"), [("90s", 90), ("15m", 900), ("36h", 129_600), ("2d", 172_800), (" 1.5H", 5400)]
)
def test_durations_are_parsed(text, seconds):
    assert parse_duration(text, "--deadline") == seconds


@pytest.mark.parametrize("text", ["", "36", "0s", "-1h", "1w", "1h30m", "infs"])
def test_ambiguous_or_empty_durations_are_refused(text):
    with pytest.raises(InvalidInputError, match="--deadline"):
        parse_duration(text, "--deadline")


def test_markup_and_escape_sequences_stay_text(capsys):
    print_result({"reason": "[/red] :smile:", "entries": [{"name": "\x1b[2Jname"}]}, as_json=False)
    output = capsys.readouterr().out
    assert "[/red] :smile:" in output
    assert "\\x1b[2Jname" in output


def test_commands_that_read_no_tensor_do_not_load_numpy(create_federation, tmp_path):
    federation = create_federation()
    federation.run_round()
    program = (
        "import atexit, sys, fedmerge.cli;"
        "atexit.register(lambda: print('numpy' in sys.modules));"
        "fedmerge.cli.main()"
    )
    for arguments in (["status"], ["download", "--output", tmp_path / "model"]):
        command = [
            sys.executable,
            "-c",
            program,
            *arguments,
            "--config",
            federation.config_paths["member-00"],
        ]
        assert subprocess.check_output(command, text=True).endswith("False\n")


def test_version_option_prints_the_installed_release(tmp_path, monkeypatch):
    (tmp_path / "fedmerge-7.8.9.dist-info").mkdir()
    (tmp_path / "fedmerge-7.8.9.dist-info" / "METADATA").write_text("Name: fedmerge\nVersion: 7.8.9\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert run_command("--version") == (0, "fedmerge 7.8.9\n", "")


@pytest.mark.parametrize("is_buffered", [False, True])
@pytest.mark.parametrize(
    ("command", "exit_code"),
    [("--version", 1), ("status --json --config=absent.toml", 1), ("status --json --unknown", 2)],
)
def test_unwritable_standard_output_gives_no_traceback(command, exit_code, is_buffered, monkeypatch):
    monkeypatch.setenv("PYTHONUNBUFFERED", "" if is_buffered else "1")
    arguments = [sys.executable, "-m", "fedmerge", *command.split()]
    with open("/dev/full", "w") as output:
        result = subprocess.run(arguments, stdout=output, stderr=subprocess.PIPE, text=True, check=False)
    assert result.returncode == exit_code
    assert "Error" in result.stderr
    assert "OSError" not in result.stderr


@pytest.mark.parametrize("redirection", [">&-", "2>&-", "<&- >&- 2>&-"])
def test_closed_standard_stream_discards_its_output(redirection, tmp_path):
    def run_redirected(*arguments):
        command = ["sh", "-c", f'exec "$@" {redirection}', "sh", sys.executable, "-m", "fedmerge", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    result = run_redirected("cluster", "init", "--hosts=a,b,c", "--output-dir", tmp_path / "cluster")
    assert (result.returncode, result.stderr) == (0, "")
    result = run_redirected("status", "--config", tmp_path / "absent.toml")
    assert (result.returncode, result.stdout) == (1, "")
