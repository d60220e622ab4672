"""The PyTorch examples, as member processes of a real cluster."""

import copy
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import torch
from PIL import Image

import fedmerge
import fedmerge.torch
from examples import pytorch_member
from fedmerge.torch import recipe
from fedmerge.torch.member.trainer import RoundTrainer
from tests.support.cluster import SINGLE_THREAD_ENVIRONMENT
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.torch.models import create_vit

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
MEMBER_SEEDS = range(1, 7)
ROUND_COUNT = 4


def run_scripts(name, argument_lists, directory):
    """Run one process per argument list, all at once; a failure ends the others, which would wait for it."""
    environment = os.environ | SINGLE_THREAD_ENVIRONMENT
    with ExitStack() as stack:
        processes = []
        for arguments in argument_lists:
            command = [sys.executable, EXAMPLE_DIRECTORY / name, *map(str, arguments)]
            processes.append(stack.enter_context(subprocess.Popen(command, cwd=directory, env=environment)))
            stack.callback(processes[-1].kill)

        def has_finished():
            exit_codes = [process.poll() for process in processes]
            return any(exit_codes) or None not in exit_codes

        wait_until(has_finished, f"{name} to exit", timeout_seconds=540)
        assert [process.returncode for process in processes] == [0] * len(processes)


def create_federation(cluster, directory, member_count, **options):
    spec, initial_model = fedmerge.ModelSpec.load(directory / "spec.json"), directory / "initial.safetensors"
    federation = start_federation(
        cluster, directory, member_count, spec=spec, initial_model=initial_model, **options
    )
    return federation.operator, list(federation.config_paths.values())


def measure_accuracy(model):
    labels = np.arange(pytorch_member.CLASS_COUNT).repeat(200)
    images, labels = pytorch_member.draw_images(labels, np.random.default_rng(1000)).tensors
    with torch.no_grad():
        return (model.eval()(images).argmax(dim=1) == labels).float().mean().item()


class RecipeMember:
    """The loss and the clipping of ``Member``, without a federation."""

    def __init__(self, model, dataset):
        counts = dataset.tensors[1].bincount(minlength=pytorch_member.CLASS_COUNT)
        self.compute_loss = partial(recipe.compute_loss, log_prior=recipe.compute_log_prior(counts))
        self.attach_optimizer = RoundTrainer(model, [], counts.numpy).attach_optimizer


def measure_fedavg(initial_model):
    """Return FedAvg's accuracy per round, with the members' data, initial model and recipe."""
    torch.manual_seed(0)
    model = pytorch_member.create_model()
    fedmerge.torch.load_model(model, initial_model)
    datasets = [pytorch_member.create_member_data(seed)[0] for seed in MEMBER_SEEDS]
    accuracies, previous_model = [], initial_model
    for _ in range(ROUND_COUNT):
        base_model = {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}
        recipe.extrapolate_model(model, previous_model)
        previous_model = base_model
        average = dict.fromkeys(model.state_dict(), 0)
        for dataset in datasets:
            member_model = copy.deepcopy(model)
            loader = torch.utils.data.DataLoader(dataset, batch_size=32, shuffle=True)
            pytorch_member.train_model(member_model, loader, RecipeMember(member_model, dataset))
            for name, tensor in member_model.state_dict().items():
                average[name] += tensor * (len(dataset) / sum(map(len, datasets)))
        model.load_state_dict(average)
        accuracies.append(measure_accuracy(model))
    return accuracies


@pytest.mark.parametrize(("importance", "rounds_per_process"), [("diagonal", ROUND_COUNT), ("kronecker", 1)])
def test_residual_network_beats_fedavg_after_four_rounds(
    importance, rounds_per_process, start_cluster, tmp_path
):
    run_scripts("pytorch_member.py", [["prepare", "--output-dir", tmp_path]], tmp_path)
    operator, credentials = create_federation(
        start_cluster(), tmp_path, len(MEMBER_SEEDS), importance=importance
    )
    for path, seed in zip(credentials, MEMBER_SEEDS, strict=True):  # Secret seeds would vary the accuracy.
        record_path = fedmerge.Client(path).get_state_path("member.json")
        record_path.parent.mkdir(parents=True, exist_ok=True)
        record_path.write_text(json.dumps({"noise_seed": seed}))
    commands = [
        ["train", "--config", path, "--seed", seed, "--rounds", rounds_per_process]
        for path, seed in zip(credentials, MEMBER_SEEDS, strict=True)
    ]
    commands[0] += ["--output", "personalized.safetensors"]
    for _ in range(ROUND_COUNT // rounds_per_process):
        run_scripts("pytorch_member.py", commands, tmp_path)
    assert operator.get_version(ROUND_COUNT).manifest.mean_step_digest is not None

    model, accuracies = pytorch_member.create_model(), []
    for number in range(1, ROUND_COUNT + 1):
        fedmerge.torch.load_model(model, operator.download_model(number, tmp_path / f"{number}.safetensors"))
        accuracies.append(measure_accuracy(model))
    fedavg_accuracies = measure_fedavg(tmp_path / "initial.safetensors")
    print(f"{importance}: {np.round(accuracies, 3)}, FedAvg: {np.round(fedavg_accuracies, 3)}")
    assert accuracies[-1] > fedavg_accuracies[-1]
    training_set, held_out_set = pytorch_member.create_member_data(MEMBER_SEEDS[0])
    # Personalisation starts from the version with the member's prior, and keeps no fit that adds errors.
    counts = training_set.tensors[1].bincount(minlength=pytorch_member.CLASS_COUNT)
    prior = RoundTrainer(model, [], counts.numpy).compute_log_prior(None, len(counts)).softmax(dim=0)
    model[-1].bias.data += (0.96 * prior + 0.04 / len(prior)).log()  # See docs/member/personalization.md.
    held_out_loader = [held_out_set.tensors]
    scores = fedmerge.torch.score_models(model, tmp_path / "personalized.safetensors", held_out_loader)
    assert scores.published_score >= scores.own_score


def test_transformers_members_publish_a_fine_tuned_model(start_cluster, tmp_path):
    import transformers

    create_vit("sdpa").save_pretrained(tmp_path / "pretrained")
    transformers.ViTImageProcessorPil(size={"height": 8, "width": 8}).save_pretrained(tmp_path / "pretrained")
    (tmp_path / "classes.txt").write_text("apple\nmilk\nrice\n")
    generator = np.random.default_rng(0)
    for name in ("0/apple", "0/milk", "1/rice"):
        (tmp_path / name).mkdir(parents=True)
        for index in range(6):
            Image.fromarray(generator.integers(256, size=(12, 10, 3), dtype=np.uint8)).save(
                tmp_path / name / f"{index}.png"
            )

    options = ["--model", "pretrained"]
    run_scripts(
        "transformers_member.py",
        [["prepare", "--output-dir", ".", "--classes", "classes.txt", *options]],
        tmp_path,
    )
    operator, credentials = create_federation(start_cluster(), tmp_path, 2, importance="kronecker")
    commands = [
        ["train", "--config", path, "--images", index, *options] for index, path in enumerate(credentials)
    ]
    for _ in range(2):
        run_scripts("transformers_member.py", commands, tmp_path)

    version = operator.wait_for_newer_version(1, DEFAULT_TIMEOUT_SECONDS)
    assert (version.number, len(version.manifest.inputs)) == (2, 2)
    assert version.model_digest != operator.get_version(0).model_digest
