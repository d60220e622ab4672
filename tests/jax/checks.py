"""Tests that import JAX. ``test_members.py`` runs them in another process: its threads make a fork unsafe."""

import jax
import numpy as np
import optax
import pytest
import torch
from jax import lax
from jax import numpy as jnp
from torch import nn

import fedmerge
import fedmerge.jax
import fedmerge.torch
from fedmerge.formats.update_schema import (
    DRIFT_CORRECTED_KEY,
    INPUT_SCALE_KEY,
    SCALES_LOGITS_KEY,
    STEP_COUNT_KEY,
    get_kronecker_keys,
)
from fedmerge.jax.estimation import ImportanceEstimator, Samples
from fedmerge.member.drift import DriftState
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import read_update
from tests.torch.test_member import CLASS_NAMES, Alliance, create_batches


def create_torch_model():
    layers = [nn.Conv2d(3, 4, 3, 2, 1), nn.BatchNorm2d(4), nn.ReLU(), nn.Flatten(), nn.Linear(36, 10)]
    model = nn.Sequential(*layers, nn.LayerNorm(10), nn.Tanh(), nn.Linear(10, 3)).eval()
    model[1].running_var.uniform_(0.5, 4)
    nn.init.uniform_(model[1].weight, -2, 2)
    return model


def apply_network(tensors, images):
    """The same function in Flax's layouts: channels last, and kernels with their outputs last."""
    kernel, numbers = tensors["0.weight"].transpose(2, 3, 1, 0), ("NHWC", "HWIO", "NHWC")
    maps = (
        lax.conv_general_dilated(images, kernel, (2, 2), [(1, 1)] * 2, dimension_numbers=numbers)
        + tensors["0.bias"]
    )
    maps = (maps - tensors["1.running_mean"]) * lax.rsqrt(tensors["1.running_var"] + 1e-5)
    maps = jax.nn.relu(maps * tensors["1.weight"] + tensors["1.bias"])
    contract = jax.checkpoint(
        jax.jit(lambda maps, weight: jnp.einsum("nhwc,ochw->no", maps, weight.reshape(10, 4, 3, 3)))
    )
    hidden = jax.nn.standardize(contract(maps, tensors["4.weight"]) + tensors["4.bias"])
    hidden = jnp.tanh(hidden * tensors["5.weight"] + tensors["5.bias"])
    return (tensors["7.weight"] @ hidden.T).T + tensors["7.bias"]


def compute_matrix(arrays, basis_key, diagonal_key):
    return arrays[basis_key].T @ arrays[basis_key] + np.diag(arrays[diagonal_key])


@pytest.mark.parametrize("importance", ["kronecker", "diagonal"])
def test_update_equals_that_of_the_same_model_in_pytorch(importance):
    base, model = copy_model_arrays(create_torch_model()), create_torch_model()
    images, labels = 2 * torch.randn(300, 3, 6, 6) + 3, torch.randint(3, (300,))
    expected = fedmerge.torch.create_update(
        model,
        [(images, labels)],
        importance=importance,
        base_model=base,
        class_counts=labels.bincount(),
        noise_seed=1,
    ).arrays
    spec, tensors = fedmerge.torch.derive_spec(model, images[:2]), copy_model_arrays(model)
    samples = Samples(images.permute(0, 2, 3, 1).numpy(), labels.numpy())
    estimator = ImportanceEstimator(apply_network, spec, importance, tensors, samples)
    runs = [estimator.compute_arrays(tensors, base, np.random.default_rng(seed), 1) for seed in range(4)]
    assert runs[0].keys() == {key for key in expected if not key.startswith("weight/")}

    def compute_error(read_value):
        actual, reference = np.mean([read_value(run) for run in runs], axis=0), read_value(expected)
        return np.linalg.norm(actual - reference) / max(np.linalg.norm(reference), 1e-9)

    errors = {key: compute_error(lambda arrays, key=key: arrays[key].astype(np.float32)) for key in runs[0]}
    for keys in (get_kronecker_keys(name) for name in "047" if importance == "kronecker"):
        assert compute_error(lambda arrays, keys=keys: compute_matrix(arrays, *keys[1:3])) < 1e-3
        assert (
            compute_error(lambda arrays, keys=keys: compute_matrix(arrays, *keys[3:])) < 0.15
        )  # Other probes.
    for key, error in errors.items():
        if key.startswith("fisher/"):
            assert error < 0.15, key
        elif key.startswith("training/") or key.endswith(("mean", "means", "counts", "classes")):
            assert error < 1e-2, key


def test_derived_spec_has_the_layers_of_the_pytorch_model():
    model, images = create_torch_model(), torch.randn(2, 3, 6, 6)
    expected = fedmerge.torch.derive_spec(model, images)
    spec = fedmerge.jax.derive_spec(apply_network, copy_model_arrays(model), images.permute(0, 2, 3, 1))
    assert {t.name: t.role for t in spec.tensors} == {t.name: t.role for t in expected.tensors}
    kinds = {layer.name: layer.kind for layer in spec.layers}
    assert kinds == {"0": "convolution", "1": "batch_norm", "4": "linear", "5": "other", "7": "linear"}
    assert spec.classifier == expected.classifier


def apply_perceptron(tensors, inputs):
    hidden = jax.nn.relu(inputs @ tensors["0.weight"].T + tensors["0.bias"])
    return hidden @ tensors["2.weight"].T + tensors["2.bias"]


def create_member(alliance, apply=apply_perceptron, class_names=CLASS_NAMES[::-1]):
    batches = create_batches(0, (3, 2, 1, 0), 4096)
    inputs, labels = (torch.cat(items).numpy() for items in zip(*batches, strict=True))
    validation_data = inputs[:200], labels[:200]
    member = fedmerge.jax.Member(
        alliance.paths[0], apply, inputs, labels, class_names=class_names, validation_data=validation_data
    )
    return member, inputs, labels


def test_member_joins_pytorch_members_through_restarts_and_catalog_changes(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES, training_config={"rate": 0.1})
    for number in range(3):
        if number == 1:
            alliance.operator.add_classes(["tea"])
        create_member(alliance)[0].start_round()  # The next Member continues this round.
        member, inputs, labels = create_member(alliance)
        training = member.start_round()
        assert (training.version.number, training.label_rows.tolist()) == (number, [3, 2, 1, 0])
        optimizer = training.wrap_optimizer(optax.sgd(member.training_config["rate"]), 12)
        parameters, state = training.parameters, optimizer.init(training.parameters)
        if number:
            correction = DriftState.load(member.client.get_state_path("drift.safetensors")).corrections[
                "0.weight"
            ]
            updates, _ = optimizer.update(jax.tree.map(lambda p: jnp.full_like(p, 1e-12), parameters), state)
            assert correction.any() and np.allclose(12 * updates["0.weight"], correction)
            accumulating = training.wrap_optimizer(optax.MultiSteps(optax.sgd(0.1), 4), 12)
            gradients, accumulated = (
                jax.tree.map(lambda p: jnp.full_like(p, 1e-12), parameters),
                accumulating.init(parameters),
            )
            for _ in range(4):
                updates, accumulated = accumulating.update(gradients, accumulated, parameters)
            assert np.allclose(3 * updates["0.weight"], correction)
        compute_gradients = jax.jit(
            jax.grad(lambda p, x, y, t=training: t.compute_loss(apply_perceptron(p, x), y))
        )
        for indices in np.arange(192).reshape(12, 16):
            updates, state = optimizer.update(
                compute_gradients(parameters, inputs[indices], labels[indices]), state
            )
            parameters = optax.apply_updates(parameters, updates)
        receipt = member.finish_round(parameters)
        for index in (1, 2, 3):
            alliance.upload(index, class_names=CLASS_NAMES)
        assert len(member.client.wait_for_version(receipt).manifest.inputs) == 4
        assert member.client.get_upload(receipt).discount is None
    alliance.operator.retire_classes(["salt"])
    assert member.start_round().label_rows.tolist() == [-1, 2, 1, 0]
    assert member.client.list_evaluations()[-1].own.published_score > 0.95


@pytest.mark.parametrize(
    ("options", "code"),
    [
        ({"apply": lambda t, x: jax.nn.softmax(apply_perceptron(t, x))}, "unsupported_output"),
        ({"apply": lambda t, x: (apply_perceptron(t, x), x)}, "unsupported_output"),
        (
            {"apply": lambda t, x: apply_perceptron(t | {"0.weight": 2 * t["0.weight"]}, x)},
            "unsupported_model",
        ),
        (
            {"apply": lambda t, x: apply_perceptron(t | {"0.weight": t["0.weight"].reshape(6, 12).T}, x)},
            "unsupported_model",
        ),
        ({"class_names": None}, "missing_class_names"),
        ({"class_names": CLASS_NAMES[:3]}, "invalid_labels"),
    ],
)
def test_mistake_is_refused_before_any_report_or_training(create_federation, tmp_path, options, code):
    member = create_member(Alliance(create_federation, tmp_path, CLASS_NAMES), **options)[0]
    with pytest.raises(fedmerge.InvalidInputError) as error:
        member.start_round()
    assert error.value.code == code
    assert not any(summary.own for summary in member.client.list_evaluations())


def test_round_from_before_a_rollback_is_moved_onto_it(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES, quorum=3)
    (first := create_member(alliance)[0]).start_round()
    alliance.operator.add_classes(["tea"])
    alliance.run_round([1, 2, 3], class_names=CLASS_NAMES)
    alliance.run_round([1, 2, 3], class_names=CLASS_NAMES)
    rollback = alliance.operator.roll_back(1, round_number=3)
    member = create_member(alliance)[0]
    training = member.start_round()
    assert (training.version.number, member.training_id) == (0, first.training_id)
    assert member.finish_round({"0.weight": training.parameters["0.weight"] + 0.01}).round == 4
    update = fedmerge.Update.load(member.client.get_state_path("update.safetensors"))
    assert update.base_version == rollback.number
    np.testing.assert_allclose(update.tensors["0.weight"], alliance.read_weight(1) + 0.005, atol=1e-6)


@pytest.mark.parametrize("wraps_optimizer", [True, False])
def test_round_that_resumes_after_its_last_step_keeps_its_recipe(
    create_federation, tmp_path, wraps_optimizer
):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES)
    member, inputs, labels = create_member(alliance)
    training = member.start_round()
    optimizer, parameters = training.wrap_optimizer(optax.sgd(0.1), 1), training.parameters
    gradients = jax.jit(jax.grad(lambda p: training.compute_loss(apply_perceptron(p, inputs), labels)))(
        parameters
    )
    checkpoint = optax.apply_updates(parameters, optimizer.update(gradients, optimizer.init(parameters))[0])

    member = create_member(alliance)[0]
    resumed = member.start_round()
    if wraps_optimizer:
        resumed.wrap_optimizer(optax.sgd(0.1), 1)
    receipt = member.finish_round(checkpoint)
    arrays, recipe_keys = read_update(member).arrays, {DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY, STEP_COUNT_KEY}
    assert recipe_keys <= arrays.keys() and arrays[STEP_COUNT_KEY] == 1
    assert DriftState.load(member.client.get_state_path("drift.safetensors")).corrections["0.weight"].any()

    for index in (1, 2, 3):
        alliance.upload(index, class_names=CLASS_NAMES)
    member.client.wait_for_version(receipt)
    member.start_round()
    resumed.wrap_optimizer(optax.sgd(0.1), 2)  # It belongs to the previous round.
    member = create_member(alliance)[0]
    member.finish_round({"0.weight": member.start_round().parameters["0.weight"] + 0.01})
    assert not recipe_keys & read_update(member).arrays.keys()


def test_layer_that_the_optimizer_freezes_is_uploaded_unchanged(create_federation, tmp_path):
    alliance = Alliance(create_federation, tmp_path, CLASS_NAMES)
    member = create_member(alliance)[0]
    labels = {name: name[0] for name in ("0.weight", "0.bias", "2.weight", "2.bias")}
    for first_layer in (optax.sgd(0.1), optax.set_to_zero()):
        training = member.start_round()
        optimizer = training.wrap_optimizer(
            optax.partition({"0": first_layer, "2": optax.sgd(0.1)}, labels), 1
        )
        parameters = training.parameters
        updates, _ = optimizer.update(jax.tree.map(jnp.ones_like, parameters), optimizer.init(parameters))
        receipt = member.finish_round(optax.apply_updates(parameters, updates))
        update = fedmerge.Update.load(member.client.get_state_path("update.safetensors"))
        for index in (1, 2, 3):
            alliance.upload(index, class_names=CLASS_NAMES)
        member.client.wait_for_version(receipt)
    assert update.omitted_names == {"0.weight", "0.bias"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The scale of the raw inputs gets the update rejected."
)
def test_normalization_inside_apply_reports_no_other_input_scale():
    model, images = create_torch_model(), torch.randn(64, 3, 6, 6)
    spec, tensors = fedmerge.torch.derive_spec(model, images[:2]), copy_model_arrays(model)
    samples = Samples(60 * images.permute(0, 2, 3, 1).numpy(), np.arange(64) % 3)
    estimator = ImportanceEstimator(lambda t, x: apply_network(t, x / 60), spec, "diagonal", tensors, samples)
    arrays = estimator.compute_arrays(tensors, tensors, np.random.default_rng(0), 1)
    assert arrays.get(INPUT_SCALE_KEY, 1) == pytest.approx(1, abs=0.2)


@pytest.mark.parametrize("divisor", [None, 60])
def test_members_with_one_apply_report_the_ratio_of_their_input_scales(divisor):
    model, images = create_torch_model(), torch.randn(64, 3, 6, 6)
    spec, tensors = fedmerge.torch.derive_spec(model, images[:2]), copy_model_arrays(model)
    apply = apply_network if divisor is None else lambda t, x: apply_network(t, x / divisor)
    for scale in (60, 60 / 255):
        samples = Samples(scale * images.permute(0, 2, 3, 1).numpy(), np.arange(64) % 3)
        estimator = ImportanceEstimator(apply, spec, "diagonal", tensors, samples)
        arrays = estimator.compute_arrays(tensors, tensors, np.random.default_rng(0), 1)
        assert arrays[INPUT_SCALE_KEY] == pytest.approx(scale, rel=0.2)
