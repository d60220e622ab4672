"""Member lists, initial models and other files, as users and other libraries save them."""

import itertools
from collections import OrderedDict
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from huggingface_hub import save_torch_model
from torch import nn

import fedmerge.torch
from fedmerge import Client, FedmergeError
from fedmerge.formats.digest import compute_file_digest
from tests.support.commands import assert_command_fails, run_json_command

_federation_numbers = itertools.count()
MEMBERS_OPTION = "--members=north,south,west"


@pytest.fixture
def model():
    model = nn.Sequential(OrderedDict(first=nn.Linear(4, 4), second=nn.Linear(4, 4), head=nn.Linear(4, 3)))
    model.second.weight = model.first.weight
    return model


@pytest.fixture
def create_command(shared_cluster, model, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    fedmerge.torch.derive_spec(model, torch.randn(2, 4)).save("spec.json")
    options = ("--spec=spec.json", "--quorum=3", "--deadline=1h", "--output-dir=members")
    name = f"files-{next(_federation_numbers)}"
    return ("federation", "create", name, *options, "--config", shared_cluster.operator_config_path)


@pytest.mark.parametrize(
    "text",
    [
        "name\nnorth\nsouth\nwest\n",
        '\ufeff"Member name"\r\n"north"\r\n"south"\r\n"west"\r\n',
        'sep=;\nid;Member;notes\n1;north;"a;\nb"\n;;\n2;south;\n3;west',
        ",name\n0,north\n1,south\n2,west\n",
        "north\tsouth\twest",
        "north, south,\nwest",
        "# Members\nnorth,,\nsouth\u00a0,,\nwest,,\n",
    ],
)
def test_a_members_file_gives_the_same_members_in_any_layout(create_command, text):
    Path("names").write_bytes(text.encode())
    document = run_json_command(*create_command, "--members-file=names")
    assert [item["member"] for item in document["credentials"]] == ["north", "south", "west"]


@pytest.mark.parametrize(
    ("content", "text"),
    [
        (b"chain_id\nnorth\nsouth\nwest", "'chain_id', which may be a header"),
        (b"Kette\nnorth\nsouth\nwest", "'Kette', which may be a header"),
        (b"banner\nnorth\nsouth\nwest", "'banner', which may be a header"),
        (b"Supermarket\nNorth\nSouth\nWest", "'Supermarket', which may be a header"),
        (b"enseigne\nchain-1\nchain-2\nchain-3", "'enseigne', which may be a header"),
        (b"export\nname\nnorth\nsouth\nwest", "in the first row"),
        (b"1,north\n2,south\n3,west", "table without a known header"),
        (b"north,oslo\nsouth,\nwest,", "table without a known header"),
        (b"north,oslo\nsouth\nwest,porto", "table without a known header"),
        (b"north;oslo;120\nsouth;rome;45\nwest;porto;80", "table without a known header"),
        (b"name\nnorth,south\nwest\neast", "row 'north,south'"),
        (b"name,city\nnorth,a\n,b\nwest,c", "row ',b'"),
        (b"\n\n", "no name"),
        (b"name,city,stores\n", "no name"),
        (b"name,stores\nnorth,1\nsouth,2\nTotal,3", "summary row"),
        ("north\r\nsouth\r\nwest".encode("utf-16"), "not UTF-8"),
    ],
)
def test_an_ambiguous_members_file_is_refused_with_its_cause(create_command, content, text):
    Path("names").write_bytes(content)
    assert_command_fails("invalid_members_file", text, *create_command, "--members-file=names")


@pytest.mark.parametrize("name", ["members.csv", "MEMBERS.TSV"])
@pytest.mark.parametrize("text", ["city\noslo\nrome\nriga", "Ort\nOslo\nRom\nRiga", "oslo\noslo1\noslo2"])
def test_the_first_row_of_a_table_is_never_a_member(create_command, name, text):
    Path(name).write_text(text)
    message = "Put the header 'name' above"
    assert_command_fails("invalid_members_file", message, *create_command, f"--members-file={name}")


@pytest.mark.parametrize("text", ["name\nc1\nc2\nc3", "c1\nc2\nc3", "c1, c2, c3\r\n\r\n"])
def test_a_table_without_a_possible_other_header_is_accepted(create_command, text):
    Path("members.csv").write_text(text)
    document = run_json_command(*create_command, "--members-file=members.csv")
    assert [item["member"] for item in document["credentials"]] == ["c1", "c2", "c3"]


def test_numbered_names_may_wrap_over_several_lines(create_command):
    Path("names").write_text("chain-1, chain-2,\nchain-3, chain-4,\nchain-5")
    document = run_json_command(*create_command, "--members-file=names")
    assert [item["member"] for item in document["credentials"]] == [f"chain-{n}" for n in range(1, 6)]


def test_a_spec_or_credentials_in_another_encoding_are_refused_with_that_cause(create_command):
    Path("spec.json").write_text(Path("spec.json").read_text(), "utf-16")
    assert_command_fails("invalid_spec", "Save it with the encoding UTF-8", *create_command, MEMBERS_OPTION)
    Path("north.toml").write_text('member = "north"', "utf-16")
    assert_command_fails(
        "invalid_credentials", "Save it with the encoding UTF-8", "status", "--config=north.toml"
    )


@pytest.mark.parametrize("omitted_name", ["first.weight", "second.weight"])
def test_an_initial_model_may_omit_either_name_of_a_tied_tensor(create_command, model, omitted_name):
    tensors = {name: tensor for name, tensor in model.state_dict().items() if name != omitted_name}
    safetensors.torch.save_file(tensors, "initial", {"format": "pt"})
    run_json_command(*create_command, MEMBERS_OPTION, "--initial-model=initial")
    fedmerge.torch.save_model(model, "expected")
    assert Client("members/north.toml").download_model().stem == compute_file_digest("expected")


@pytest.mark.parametrize(
    ("max_shard_size", "path"), [(80, "saved"), (80, "saved/model.safetensors.index.json"), (10**6, "saved")]
)
def test_an_initial_model_may_be_a_checkpoint_directory(create_command, model, max_shard_size, path):
    Path("saved").mkdir()
    save_torch_model(model, "saved", max_shard_size=max_shard_size)
    run_json_command(*create_command, MEMBERS_OPTION, f"--initial-model={path}")
    fedmerge.torch.save_model(model, "expected")
    assert Client("members/north.toml").download_model().stem == compute_file_digest("expected")


def test_an_incomplete_or_ambiguous_checkpoint_is_refused_with_its_cause(create_command, model):
    Path("saved").mkdir()
    save_torch_model(model, "saved", max_shard_size=80)
    command = (*create_command, MEMBERS_OPTION, "--initial-model")
    shard = Path("saved/model-00002-of-00002.safetensors")
    assert_command_fails("invalid_file", "is shard 2 of 2; pass the checkpoint's directory", *command, shard)
    shard.unlink()
    assert_command_fails("invalid_file", f"{shard.name!r}, which does not exist", *command, "saved")
    Path("saved/model.safetensors.index.json").write_text('{"weight_map": {"head.bias": "../other"}}')
    assert_command_fails("invalid_file", "weight_map.head.bias", *command, "saved")
    fedmerge.torch.save_model(model, "saved/model.safetensors")
    assert_command_fails("invalid_file", "a directory with both", *command, "saved")


def save_changed_tensors(model, path, change):
    tensors = dict(change(name, tensor.clone()) for name, tensor in model.state_dict().items())
    safetensors.torch.save_file(tensors, path)


@pytest.mark.parametrize(
    ("code", "save"),
    [
        ("not_an_update", lambda model, path: torch.save(model.state_dict(), path)),
        ("invalid_file", lambda _, path: Path(path).mkdir()),
        ("missing_tensor", lambda *given: save_changed_tensors(*given, lambda n, t: (f"module.{n}", t))),
        ("wrong_dtype", lambda *given: save_changed_tensors(*given, lambda n, t: (n, t.half()))),
        ("untied_tensor", lambda *given: save_changed_tensors(*given, lambda n, t: (n, t + len(n)))),
    ],
)
def test_the_refusal_of_an_initial_model_names_save_model(create_command, model, code, save):
    save(model, "initial")
    assert_command_fails(code, "save_model", *create_command, MEMBERS_OPTION, "--initial-model=initial")


def test_an_update_from_an_initial_model_of_another_library_is_accepted(create_command, model):
    tensors = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    safetensors.torch.save_file(tensors, "initial", {"format": "pt"})
    run_json_command(*create_command, MEMBERS_OPTION, "--initial-model=initial")
    loader = [(torch.randn(30, 4), np.arange(30) % 3)]
    for member, base_model in (("north", "initial"), ("south", {n: t.numpy() for n, t in tensors.items()})):
        update = fedmerge.torch.create_update(model, loader, base_version=0, base_model=base_model)
        assert Client(f"members/{member}.toml").upload(update).round == 1


@pytest.mark.parametrize("blocked_name", [".fedmerge", "models"])
def test_an_unusable_state_directory_names_the_variable_that_moves_it(
    create_command, model, monkeypatch, blocked_name
):
    monkeypatch.delenv("FEDMERGE_STATE_DIRECTORY", raising=False)
    fedmerge.torch.save_model(model, "initial")
    run_json_command(*create_command, MEMBERS_OPTION, "--initial-model=initial")
    if blocked_name == "models":
        Client("members/north.toml").get_version()
    parent = next((path.parent for path in Path("members").rglob("versions.json")), Path("members"))
    (parent / blocked_name).touch()
    with pytest.raises(FedmergeError, match="FEDMERGE_STATE_DIRECTORY") as error:
        Client("members/north.toml").download_model()
    assert error.value.code == "state_directory_unusable"
    monkeypatch.setenv("FEDMERGE_STATE_DIRECTORY", "state")
    assert Client("members/north.toml").download_model().exists()
