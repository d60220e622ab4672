"""``fedmerge node --check``, and the address on which a node listens."""

import re
import shutil
import socket

import pytest

from fedmerge.cluster.node_check import select_bind_address
from fedmerge.node.config import NodeConfig
from tests.support.commands import assert_command_fails, run_json_command


@pytest.fixture
def config_path(tmp_path):
    hosts = ",".join(f"127.0.0.{index}" for index in range(1, 5))
    run_json_command("cluster", "init", "--hosts", hosts, "--output-dir", tmp_path)
    return tmp_path / "127.0.0.1/node.toml"


def test_valid_bundle_passes_and_stays_unchanged(config_path):
    contents = {path: path.read_bytes() for path in config_path.parent.iterdir()}
    assert run_json_command("node", "--config", config_path, "--check")["warnings"] == []
    assert {path: path.read_bytes() for path in config_path.parent.iterdir()} == contents


@pytest.mark.parametrize(
    ("field", "value", "text"),
    [
        ("address", '"127.0.0.9"', "no valid certificate"),
        ("name", '"other"', "belongs to"),
        ("identity_file", '"absent.pem"', "absent.pem"),
        ("bind_address", '"192.0.2.1"', "bind_address"),
        ("data_directory", '"ca.crt/data"', "data_directory"),
        ("peer_port", "8443", "distinct"),
    ],
)
def test_wrong_field_is_named(config_path, field, value, text):
    config_path.write_text(re.sub(rf"(?m)^{field} = .*", f"{field} = {value}", config_path.read_text()))
    assert_command_fails("invalid_config", text, "node", "--config", config_path, "--check")


def test_certificate_of_another_cluster_is_refused(config_path, tmp_path):
    run_json_command("cluster", "init", "--hosts", "127.0.0.1,b,c", "--output-dir", tmp_path / "other")
    shutil.copy(tmp_path / "other/127.0.0.1/node.pem", config_path.parent)
    assert_command_fails("invalid_config", "no valid certificate", "node", "--config", config_path, "--check")


def test_missing_etcd_is_an_error_on_a_voter_and_a_warning_on_a_spare(config_path, tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    assert_command_fails("etcd_not_found", "PATH", "node", "--config", config_path, "--check")
    (warning,) = run_json_command("node", "--config", tmp_path / "127.0.0.4/node.toml", "--check")["warnings"]
    assert "cannot replace a failed voter" in warning


@pytest.mark.parametrize(
    ("families", "expected"), [([socket.AF_INET6], "::"), ([socket.AF_INET6, socket.AF_INET], "0.0.0.0")]
)
def test_wildcard_follows_a_name_without_an_ipv4_address(config_path, monkeypatch, families, expected):
    config = NodeConfig.load(config_path).model_copy(
        update={"address": "a.example", "bind_address": "0.0.0.0"}
    )
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(family,) for family in families])
    assert select_bind_address(config) == expected
