"""The Python code blocks of the README and the PyTorch manual, executed as written against a real cluster."""

import re
import shutil
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import fedmerge
from examples import pytorch_member
from tests.support.commands import run_json_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.models import create_loader, create_model

ROOT = Path(__file__).parents[2]


def read_code_blocks(name, language="python"):
    return re.findall(rf"```{language}\n(.*?)```", (ROOT / name).read_text(), re.DOTALL)


def test_quick_start_publishes_versions_with_a_mean_step(start_cluster, tmp_path, monkeypatch):
    (setup_block, round_block), shell_block = (
        read_code_blocks("README.md"),
        read_code_blocks("README.md", "sh")[1],
    )
    monkeypatch.chdir(tmp_path)
    torch.manual_seed(0)
    exec(setup_block, {"model": pytorch_member.create_model(), "example_input": torch.randn(1, 3, 8, 8)})
    arguments = shell_block[shell_block.index("federation create") :].replace("\\", "").split()
    run_json_command(*arguments, "--config", start_cluster().operator_config_path)
    for seed, name in [*enumerate(("north", "south", "east", "west"))] * 2:
        loader, held_out = (DataLoader(dataset, 16) for dataset in pytorch_member.create_member_data(seed))
        variables = {"model": pytorch_member.create_model(), "loader": loader, "held_out": held_out}
        exec(round_block.replace("north", name), variables)
    version = variables["member"].client.wait_for_newer_version(1, DEFAULT_TIMEOUT_SECONDS)
    assert (len(version.manifest.inputs), bool(version.manifest.mean_step_digest)) == (4, True)


def test_code_blocks_run_rounds_and_report_evaluations(create_federation, tmp_path, monkeypatch):
    setup_block, member_block, *round_blocks = read_code_blocks("docs/member/pytorch.md")
    variables = {
        "model": create_model("resnet"),
        "loader": create_loader(32),
        "held_out_loader": create_loader(32),
        "train": lambda model, loader: None,
    }
    monkeypatch.chdir(tmp_path)
    exec(setup_block, variables)
    federation = create_federation(
        1,
        spec=fedmerge.ModelSpec.load("spec.json"),
        importance="kronecker",
        initial_model=tmp_path / "initial.safetensors",
        max_rounds_per_week=10,
    )
    shutil.copy(federation.config_paths["member-00"], "chain-07.toml")
    for _ in range(2):
        exec(member_block, variables)
    variables["member"].client.wait_for_version(variables["receipt"], DEFAULT_TIMEOUT_SECONDS)
    for block in round_blocks * 2:
        exec(block, variables)
    assert [summary.version for summary in federation.operator.list_evaluations()] == [0, 1, 3, 4]
