"""Models that are not single-label classifiers, with the member's own ``loss_function``."""

import shutil

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader, TensorDataset

from examples.other_tasks import TASKS, train_model
from fedmerge import ModelSpec
from fedmerge.errors import InvalidInputError
from fedmerge.formats.update_schema import get_kronecker_keys
from fedmerge.torch import Member, create_update, derive_spec, save_model
from fedmerge.torch.loss_scores import measure_score
from fedmerge.torch.model.losses import count_batch_samples
from fedmerge.torch.spec.proof import permute_tensor
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_documentation import read_code_blocks
from tests.torch.test_examples import create_federation as create_example_federation
from tests.torch.test_examples import run_scripts

INPUTS, TARGETS = torch.randn(40, 7, generator=torch.Generator().manual_seed(0)).split([4, 3], dim=1)
BATCHES = list(zip(INPUTS.split(8), TARGETS.split(8), strict=True))


def compute_squared_error(model, batch):
    return (model(batch[0]) - batch[1]).square().sum(dim=1).mean() / 2


def create_loader(task, seed=0, sample_count=64):
    frequencies = np.pad(np.full(4, 1 / 4), (0, task.class_count - 4))
    return task.create_loader(frequencies, sample_count, np.random.default_rng(seed))


def test_output_factor_is_the_second_moment_of_the_normalized_sample_gradients():
    model = nn.Sequential(nn.Linear(4, 3))
    arrays = create_update(model, BATCHES, importance="kronecker", loss_function=compute_squared_error).arrays
    keys, residuals = get_kronecker_keys("0"), (model(INPUTS) - TARGETS).detach().numpy()
    norms = np.linalg.norm(residuals.reshape(5, 8, 3), axis=2)
    residuals /= (norms / norms.mean(axis=1, keepdims=True) + 1e-3).reshape(-1, 1)
    factor = arrays[keys.output_basis].T @ arrays[keys.output_basis] + np.diag(arrays[keys.output_diagonal])
    np.testing.assert_allclose(factor, residuals.T @ residuals / len(INPUTS), atol=1e-4)
    np.testing.assert_allclose(arrays[keys.input_mean], INPUTS.mean(dim=0), atol=1e-6)
    assert not any(key.startswith("class") for key in arrays)


def test_fisher_is_the_squared_batch_gradient_shrunk_toward_its_mean():
    model = nn.Linear(4, 3).requires_grad_(False)
    arrays = create_update(model, BATCHES, importance="diagonal", loss_function=compute_squared_error).arrays
    fisher = sum(((model(inputs) - targets).T @ inputs).square() for inputs, targets in BATCHES) / len(INPUTS)
    expected = (5 * fisher + 2 * fisher.mean()) / 7
    np.testing.assert_allclose(arrays["fisher/weight"].astype(np.float32), expected, rtol=0.01)


@pytest.mark.parametrize("is_data_loader", [False, True])
def test_loss_function_gets_whole_batches_from_the_whole_loader(is_data_loader):
    index_batches = [[index, index + 100, index + 200] for index in range(100)]
    loader = DataLoader(TensorDataset(torch.arange(300.0)[:, None]), batch_sampler=index_batches)
    seen_batches = set()

    def record_batch(model, batch):
        seen_batches.add(tuple(batch[0].flatten().tolist()))
        return model(batch[0]).mean()

    loader = loader if is_data_loader else list(loader)
    update = create_update(nn.Linear(1, 2), loader, importance_sample_count=30, loss_function=record_batch)
    assert (update.sample_count, len(seen_batches)) == (300, 10)
    assert seen_batches < set(map(tuple, index_batches))
    assert max(seen_batches)[0] > 50


@pytest.mark.parametrize(
    "batch",
    [
        INPUTS[:5],
        ((INPUTS[:5], INPUTS[:5]), TARGETS[:5]),
        (list(INPUTS[:5]), [{"boxes": TARGETS[:2]}] * 5),
        {"labels": [{"boxes": TARGETS[:2]}] * 5, "inputs": {"pixel_values": INPUTS[:5]}},
    ],
)
def test_samples_are_counted_in_common_batch_formats(batch):
    assert count_batch_samples(batch) == 5


def test_loss_function_that_needs_training_mode_leaves_the_model_unchanged():
    model = nn.Sequential(nn.Linear(4, 3), nn.BatchNorm1d(3)).eval()
    update = create_update(
        model, BATCHES, loss_function=lambda model, batch: compute_squared_error(model.train(), batch)
    )
    assert not any(module.training for module in model.modules())
    assert not model[1].running_mean.any()
    assert not update.tensors["1.running_mean"].any()
    assert all(parameter.grad is None for parameter in model.parameters())


@pytest.mark.parametrize(
    ("options", "code"),
    [
        ({"loss_function": lambda model, batch: model(batch[0])}, "invalid_loss"),
        ({"loss_function": lambda model, batch: {"loss": model(batch[0]).sum()}}, "invalid_loss"),
        ({"loss_function": lambda model, batch: model(batch[0]).sum().detach()}, "invalid_loss"),
        ({"loss_function": lambda model, batch: model(batch[0]).sum() / 0}, "non_finite_value"),
        ({"class_counts": [1, 2, 3]}, "invalid_argument"),
        ({"class_names": ["a", "b", "c"]}, "invalid_argument"),
        ({"spec": derive_spec(nn.Linear(4, 2), INPUTS)}, "wrong_shape"),
        ({"loader": []}, "invalid_loader"),
        ({"loader": iter(BATCHES)}, "invalid_loader"),
        ({"loader": ["text"]}, "invalid_batch"),
    ],
)
def test_bad_input_is_refused(options, code):
    with pytest.raises(InvalidInputError) as error:
        create_update(
            nn.Linear(4, 3), **{"loader": BATCHES, "loss_function": compute_squared_error} | options
        )
    assert error.value.code == code


def test_default_score_is_the_negated_mean_loss():
    model, batches = nn.Linear(4, 3), [(INPUTS[:30], TARGETS[:30]), (INPUTS[30:], TARGETS[30:])]
    expected = -compute_squared_error(model, (INPUTS, TARGETS)).item()
    assert measure_score(model, batches, compute_squared_error, None)[:2] == (pytest.approx(expected), 40)


@pytest.mark.parametrize("name", [name for name in TASKS if name != "arcface"])  # It is a classifier.
def test_refusal_without_loss_function_names_it(name):
    with pytest.raises(InvalidInputError, match="loss_function"):
        create_update(TASKS[name].create_model(), TASKS[name].create_member_loaders(0)[0])


@pytest.mark.parametrize("has_loss_function", [False, True])
def test_permuting_every_group_of_a_detector_keeps_its_boxes(has_loss_function):
    from transformers import BatchFeature

    task = TASKS["detector"]
    model, batch = task.create_model().eval(), next(iter(create_loader(task, sample_count=2)))
    if has_loss_function:
        spec = derive_spec(model, BatchFeature(batch), loss_function=task.loss_function)
    else:
        spec = derive_spec(model, batch["pixel_values"])
    assert "bbox_predictor.layers.1" in spec.group_sizes
    expected = model(**batch).pred_boxes
    permutations = {name: torch.arange(size).roll(1) for name, size in spec.group_sizes.items()}
    state = model.state_dict()
    model.load_state_dict({t.name: permute_tensor(t, state[t.name], permutations) for t in spec.tensors})
    torch.testing.assert_close(model(**batch).pred_boxes, expected, atol=1e-4, rtol=0)


def test_head_that_only_the_loss_reads_gets_importance():
    model = nn.ModuleDict({"encoder": nn.Linear(4, 5), "head": nn.Linear(5, 3, bias=False)})

    def compute_cosine_loss(model, batch):
        cosines = functional.normalize(model.encoder(batch[0])) @ functional.normalize(model.head.weight).T
        return functional.cross_entropy(16 * cosines, batch[1].argmax(dim=1))

    update = create_update(model, BATCHES, importance="kronecker", loss_function=compute_cosine_loss)
    update.validate(derive_spec(model, BATCHES[0], loss_function=compute_cosine_loss), "kronecker")
    assert (update.arrays["fisher/head.weight"] > 0).all()


@pytest.mark.parametrize(
    ("name", "importance"), [*((name, "kronecker") for name in TASKS), ("embedding", "diagonal")]
)
def test_members_reduce_the_loss_on_a_cluster(name, importance, create_federation, tmp_path):
    torch.manual_seed(0)
    task = TASKS[name]
    model, loss_function, held_out_loader = task.create_model(), task.loss_function, create_loader(task, 9)
    save_model(model, tmp_path / "initial")
    spec = derive_spec(model, next(iter(held_out_loader)), loss_function=loss_function)
    federation = create_federation(4, spec=spec, importance=importance, initial_model=tmp_path / "initial")
    initial_score, *_ = measure_score(model, held_out_loader, loss_function, None)
    for _ in range(2):
        for seed, path in enumerate(federation.config_paths.values()):
            loader = create_loader(task, seed, 128)
            member = Member(
                path,
                model,
                loader,
                validation_loader=held_out_loader,
                loss_function=loss_function,
                score_function=None if importance == "diagonal" else task.score_function,
            )
            member.start_round()
            optimizer = torch.optim.AdamW(model.parameters(), task.learning_rate)
            member.attach_optimizer(optimizer)
            train_model(model, loader, loss_function, optimizer)
            receipt = member.finish_round()
    version = member.load_version(member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS))
    assert (len(version.manifest.inputs), bool(version.manifest.mean_step_digest)) == (4, True)
    assert member.client.get_version(1).status == "approved"
    assert measure_score(model, held_out_loader, loss_function, None)[0] > initial_score
    for call in (lambda: member.load_version(personalize=True), lambda: member.compute_loss(INPUTS, TARGETS)):
        with pytest.raises(InvalidInputError, match="loss_function"):
            call()


def test_example_members_publish_a_version(start_cluster, tmp_path):
    run_scripts("other_tasks_member.py", [["multi-label", "--output-dir", "."]], tmp_path)
    operator, credentials = create_example_federation(start_cluster(), tmp_path, 2, importance="kronecker")
    commands = [
        ["multi-label", "--config", path, "--seed", seed, "--rounds", 1]
        for seed, path in enumerate(credentials)
    ]
    run_scripts("other_tasks_member.py", commands, tmp_path)
    assert len(operator.wait_for_newer_version(0, DEFAULT_TIMEOUT_SECONDS).manifest.inputs) == 2


def test_manual_runs_a_detector_round(create_federation, tmp_path, monkeypatch):
    setup_block, member_block = read_code_blocks("docs/member/other-tasks.md")
    variables = {"model": TASKS["detector"].create_model(), "loader": create_loader(TASKS["detector"])}
    monkeypatch.chdir(tmp_path)
    exec(setup_block, variables)
    spec, initial_model = ModelSpec.load("spec.json"), tmp_path / "initial.safetensors"
    federation = create_federation(1, spec=spec, importance="kronecker", initial_model=initial_model)
    shutil.copy(federation.config_paths["member-00"], "chain-07.toml")
    exec(member_block, variables)
    assert (
        variables["member"].client.wait_for_version(variables["receipt"], DEFAULT_TIMEOUT_SECONDS).number == 1
    )
