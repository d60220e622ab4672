"""The files in deploy/ and the operator guide's installation commands, without a container engine."""

import re
import tomllib
from pathlib import Path

import pytest
import yaml

from fedmerge.formats.credentials import Credentials
from fedmerge.node.config import NodeConfig
from tests.support.commands import run_json_command

ROOT = Path(__file__).parents[1]


def test_each_compose_node_sees_only_its_bundle_and_publishes_only_its_api(tmp_path):
    services = yaml.safe_load((ROOT / "deploy/compose.yaml").read_text())["services"]
    nodes = {name: service for name, service in services.items() if name != "cli"}
    run_json_command("cluster", "init", "--hosts", ",".join(nodes), "--output-dir", tmp_path)
    token = Credentials.load(tmp_path / "operator.toml").token
    for name, service in nodes.items():
        (mount,) = service["volumes"]
        directory = tmp_path / mount["volume"]["subpath"]
        names = sorted(path.name for path in directory.iterdir())
        assert names == ["ca.crt", "creation-permit", "node.pem", "node.toml"]
        assert not any(token in path.read_text() for path in directory.iterdir())
        assert f'"{mount["target"]}/node.toml"' in (ROOT / "deploy/Dockerfile").read_text()
        config = NodeConfig.load(directory / "node.toml")
        (published_port,) = service["ports"]
        assert config.address == name and published_port.endswith(f":{config.api_port}:{config.api_port}")
    assert len({service["ports"][0] for service in nodes.values()}) == len(nodes)


@pytest.mark.parametrize("name", ["deploy/Dockerfile", "docs/operator/guide.md"])
def test_every_installation_from_an_index_uses_the_lock_file(name):
    commands = re.findall(r"pip (?:install|wheel) [^`\n]*", (ROOT / name).read_text())
    assert commands
    for command in commands:
        assert "--no-index" in command or re.search(r"--constraint \S*requirements\.lock", command), command


def test_lock_file_pins_every_dependency():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lock = (ROOT / "requirements.lock").read_text().lower().replace("_", "-")
    assert {re.match(r"[\w-]+", item)[0] for item in dependencies} <= set(re.findall(r"(\S+)==", lock))
