"""Models with frozen layers, from ``create_update`` to a cluster's published version."""

import copy
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn

import fedmerge
from fedmerge.client.transport import RetryTimer
from fedmerge.formats.digest import compute_file_digest
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member, create_update, derive_spec, save_model
from tests.support.algorithm_2 import Algorithm2Cluster
from tests.support.commands import run_json_command
from tests.support.federations import IMPORTANCE_KINDS, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.models import CLASS_COUNT, create_loader, create_model, create_samples


def compute_loss(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1])


def freeze_parameters(model, trained_count):
    for parameter in list(model.parameters())[:-trained_count]:
        parameter.requires_grad_(False)
    return model


def train_copy(model, loader, is_training_mode=False):
    model = copy.deepcopy(model).train(is_training_mode)
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    for batch in loader:
        optimizer.zero_grad()
        compute_loss(model, batch).backward()
        optimizer.step()
    return model


def save_base(model, path):
    """Return the options of ``create_update`` for a published base."""
    save_model(model, path)
    return {
        "base_version": SimpleNamespace(number=0, model_digest=compute_file_digest(path)),
        "base_model": path,
    }


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize(
    ("name", "trained_count", "is_training_mode", "loss_function"),
    [
        ("resnet", 2, False, None),
        ("resnet", 2, True, None),
        ("resnet", 4, True, None),
        ("resnet", 8, False, compute_loss),
        ("mobile", 2, True, None),
        ("dense", 2, True, None),
        ("tied", 2, False, None),
        ("transformer", 5, False, None),
    ],
)
def test_reduced_updates_give_the_model_of_full_ones(
    tmp_path, name, trained_count, is_training_mode, loss_function, importance
):
    initial = freeze_parameters(create_model(name), trained_count)
    spec, base = derive_spec(initial, create_samples(2)[0]), save_base(initial, tmp_path / "base")
    frozen_names = {n for n, p in initial.named_parameters(remove_duplicate=False) if not p.requires_grad}
    full, reduced = [], []
    for seed in range(3):
        loader = list(create_loader(24 + 8 * seed, seed=seed))
        model = train_copy(initial, loader, is_training_mode)
        options = base | {"importance": importance, "loss_function": loss_function, "noise_seed": seed}
        reduced.append(create_update(model, loader, **options))
        full.append(create_update(model, loader, **options | {"base_version": 0}))
        assert reduced[-1].omitted_names >= frozen_names
        assert not full[-1].omitted_names
    expected, result = (
        fedmerge.merge_updates(spec, u, base_model=base["base_model"]) for u in (full, reduced)
    )
    np.testing.assert_equal(dict(result.tensors), dict(expected.tensors))


def test_frozen_backbone_runs_once_per_sample_and_without_gradients(tmp_path):
    model, loader = freeze_parameters(create_model("resnet"), 2), create_loader(64)
    base = save_base(model, tmp_path / "base")
    model, outputs = train_copy(model, loader), []
    batch_norm = [module for module in model.modules() if isinstance(module, nn.BatchNorm2d)][-1]
    batch_norm.register_forward_hook(lambda module, inputs, output: outputs.append(output))
    create_update(model, loader, **base)
    passes = [output for output in outputs if len(output) > 2]  # The checks of the model use two samples.
    assert sum(map(len, passes)) == 64
    assert not any(output.requires_grad for output in passes)


def test_nothing_is_omitted_if_base_model_is_not_the_declared_version(tmp_path):
    model, loader = create_model("mlp"), create_loader(16)
    base = save_base(model, tmp_path / "base")
    model = train_copy(model, loader)
    save_model(model, tmp_path / "checkpoint")
    assert not create_update(model, loader, **base | {"base_model": tmp_path / "checkpoint"}).omitted_names


def test_alias_cannot_be_omitted_without_its_target(tmp_path):
    model, loader = create_model("tied"), create_loader(16)
    spec, base = derive_spec(model, create_samples(2)[0]), save_base(model, tmp_path / "base")
    update = create_update(train_copy(model, loader), loader, **base)
    alias = next(tensor for tensor in spec.tensors if tensor.tied_to)
    arrays = update.arrays | {f"omitted/{alias.name}": np.empty((0, *alias.shape), np.float32)}
    del arrays[f"weight/{alias.name}"]
    with pytest.raises(fedmerge.InvalidInputError) as error:
        fedmerge.Update(arrays, 16, 0, update.base_digest).validate(spec)
    assert error.value.code == "untied_tensor"


def test_cluster_merges_replays_and_exports_members_that_freeze_different_layers(create_federation, tmp_path):
    initial, class_names = create_model("resnet"), [f"class-{index}" for index in range(CLASS_COUNT)]
    save_model(initial, tmp_path / "initial")
    federation = create_federation(
        4,
        spec=derive_spec(initial, create_samples(2)[0], class_names=class_names),
        importance="kronecker",
        initial_model=tmp_path / "initial",
    )
    options = ("--config", federation.operator_config_path, "--federation", federation.name)
    for round_index in range(3):
        for index, path in enumerate(federation.config_paths.values()):
            model = freeze_parameters(create_model("resnet"), (2, 8, 8, 11)[index]).eval()
            loader = create_loader(48, seed=index)
            member = Member(
                path, model, loader, class_names=class_names, validation_loader=None if index else loader
            )
            member.start_round()
            optimizer = torch.optim.SGD(model.parameters(), 0.02)
            member.attach_optimizer(optimizer)
            for images, labels in loader:
                optimizer.zero_grad()
                member.compute_loss(model(images), labels).backward()
                optimizer.step()
            if (round_index, index) == (0, 3):
                run_json_command("catalog", "add", "new-class", *options)
            receipt = member.finish_round()
        version = member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        assert len(version.manifest.inputs) == 4

    # Three members train the last 8 parameters. The 3 before them keep the base's values, since one does.
    published = fedmerge.read_model(member.client.download_model(version))
    for name, parameter in freeze_parameters(initial, 8).named_parameters():
        assert np.array_equal(published[name], parameter.detach()) != parameter.requires_grad
    run_json_command("replay", "--version", version.number, *options)
    run_json_command("export", "--version", version.number, "--output-dir", tmp_path / "export", *options)
    run_json_command("replay", "--from-export", tmp_path / "export")
    paths = list((tmp_path / "export").rglob("member-*.safetensors"))
    assert [bool(fedmerge.Update.load(path).omitted_names) for path in paths] == [True] * 4


def create_reduced_update(directory):
    initial, loader = freeze_parameters(create_model("mlp"), 2), create_loader(16)
    update = create_update(train_copy(initial, loader), loader, **save_base(initial, directory / "initial"))
    return update, {"spec": derive_spec(initial, create_samples(2)[0]), "importance": "kronecker"}


def test_reduced_file_is_accepted_by_the_commands_and_in_one_request(create_federation, tmp_path):
    update, options = create_reduced_update(tmp_path)
    federation = create_federation(initial_model=tmp_path / "initial", **options)
    paths = [tmp_path / "first", tmp_path / "second"]
    update.save(paths[0])
    fedmerge.Update(update.arrays, 17, 0, update.base_digest).save(paths[1])
    run_json_command("upload", paths[0], "--config", federation.config_paths["member-00"])
    client = federation.clients["member-01"]
    with client.transport.open_response(
        "upload_file",
        {"federation": federation.name},
        RetryTimer(DEFAULT_TIMEOUT_SECONDS),
        body=paths[1].read_bytes(),
    ) as response:
        receipt = Receipt.decode_stored(response.read())
    version = client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
    federation.spec.save(tmp_path / "spec")
    files = (
        "--spec",
        tmp_path / "spec",
        "--base-model",
        tmp_path / "initial",
        "--output",
        tmp_path / "merged",
    )
    run_json_command("merge", *paths, *files)
    assert compute_file_digest(tmp_path / "merged") == version.model_digest


def test_reduced_update_is_refused_without_a_published_base(create_federation, tmp_path):
    update, options = create_reduced_update(tmp_path)
    with pytest.raises(fedmerge.UploadRejectedError, match="has no model") as error:
        create_federation(**options).clients["member-00"].upload(update)
    assert error.value.code == "wrong_base_digest"


def test_reduced_update_is_refused_until_every_node_is_upgraded(tmp_path):
    update, options = create_reduced_update(tmp_path)
    with Algorithm2Cluster(tmp_path / "cluster", 2) as cluster:
        federation = start_federation(cluster, tmp_path, initial_model=tmp_path / "initial", **options)
        with pytest.raises(fedmerge.ConflictError) as error:
            federation.clients["member-00"].upload(update)
        assert error.value.code == "unsupported_algorithm_version"
        assert not federation.operator.get_status().accepted_members
