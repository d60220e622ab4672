"""``node.toml``, as an operator edits it."""

import tomllib

import pytest
import tomli_w

from fedmerge import InvalidInputError
from fedmerge.node.config import NodeConfig
from tests.support.commands import run_json_command


@pytest.fixture
def load_config(tmp_path):
    """Load a bundle's configuration with changed fields. None omits a field."""
    run_json_command("cluster", "init", "--hosts=a.invalid,b.invalid,c.invalid", "--output-dir", tmp_path)
    path = tmp_path / "a.invalid" / "node.toml"

    def load_changed_config(**changes):
        fields = tomllib.loads(path.read_text()) | changes
        path.write_text(tomli_w.dumps({name: value for name, value in fields.items() if value is not None}))
        return NodeConfig.load(path)

    return load_changed_config


def test_omitted_fields_get_the_documented_defaults(load_config):
    assert load_config() == load_config(data_directory=None, bind_address=None, host=None)


def test_tilde_is_the_home_directory(load_config, monkeypatch, tmp_path):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    assert load_config(data_directory="~/data").data_directory == tmp_path / "home" / "data"


@pytest.mark.parametrize("field", ["data_directory", "revocation_file", "host"])
def test_empty_value_is_refused(load_config, field):
    with pytest.raises(InvalidInputError, match=f"{field}: .*empty"):
        load_config(**{field: ""})
