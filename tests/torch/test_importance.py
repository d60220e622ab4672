"""The estimates of create_update, against plain autograd on one sample at a time."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from fedmerge.importance import compute_log_prior, compute_probe, select_sample_indices
from fedmerge.torch import create_update, derive_spec
from fedmerge.torch.importance import estimation
from tests.torch.models import (
    CLASS_COUNT,
    MODEL_FACTORIES,
    Composition,
    compute_logits,
    create_loader,
    create_model,
    create_samples,
)

SAMPLE_COUNT = 33
IMAGES, LABELS = create_samples(SAMPLE_COUNT)
LOADER = create_loader(SAMPLE_COUNT)
BFLOAT16_TOLERANCE = 2**-7


def draw_probe(logits):
    """Repeat the random draws of create_update."""
    generator = np.random.default_rng(0)
    select_sample_indices(len(logits), len(logits), generator)
    return torch.from_numpy(compute_probe(logits.detach().numpy(), generator))


def assert_fisher_matches_autograd(model, update, names=None, log_prior=0):
    parameters = {name: value for name, value in model.named_parameters() if names is None or name in names}
    logits = compute_logits(model, IMAGES)
    totals = dict.fromkeys(parameters, 0)
    for score in (logits * draw_probe(logits + log_prior)).sum(dim=1):
        gradients = torch.autograd.grad(
            score, list(parameters.values()), retain_graph=True, materialize_grads=True
        )
        totals = {name: totals[name] + gradient**2 for name, gradient in zip(totals, gradients, strict=True)}
    for name, total in totals.items():
        actual = update.arrays[f"fisher/{name}"].astype(np.float32)
        np.testing.assert_allclose(actual, total / SAMPLE_COUNT, BFLOAT16_TOLERANCE, 1e-10, err_msg=name)


def assert_factor_equals(update, prefix, rows, is_centered):
    rows = rows.detach().double().numpy()
    rows = rows - rows.mean(axis=0) if is_centered else rows
    expected = rows.T @ rows / len(rows)
    basis, diagonal = update.arrays[f"{prefix}_basis"], update.arrays[f"{prefix}_diagonal"]
    np.testing.assert_allclose(basis.T @ basis + np.diag(diagonal), expected, atol=1e-4 * expected.max())


@pytest.mark.parametrize("name", MODEL_FACTORIES)
def test_diagonal_fisher_is_the_mean_squared_per_sample_gradient(name, monkeypatch):
    model = create_model(name)
    call_counts = []
    model.register_forward_hook(lambda *_: call_counts.append(1))
    monkeypatch.setattr(estimation, "_CPU_CHUNK_ELEMENT_COUNT", 500)  # Several chunks per batch.
    update = create_update(model, LOADER, importance="diagonal")
    assert (len(call_counts) > SAMPLE_COUNT) == (name == "recurrent"), "only the LSTM needs single samples"
    update.validate(derive_spec(model, IMAGES), "diagonal")
    assert_fisher_matches_autograd(model, update)


@pytest.mark.parametrize("name", MODEL_FACTORIES)
def test_kronecker_update_fits_the_spec_and_keeps_the_remaining_fisher(name):
    model = create_model(name)
    base_model = {key: tensor.numpy() for key, tensor in create_model(name, seed=1).state_dict().items()}
    update = create_update(model, LOADER, importance="kronecker", base_model=base_model)
    update.validate(derive_spec(model, IMAGES), "kronecker")
    assert "class_statistics/means" in update.arrays
    names = {key.removeprefix("fisher/") for key in update.arrays if key.startswith("fisher/")}
    if names:
        assert_fisher_matches_autograd(model, update, names)


def test_fisher_converges_to_the_expectation_over_the_predicted_classes():
    model = create_model("mlp").eval()
    logits = model(IMAGES[:1])[0]
    probabilities = (logits / 2).softmax(0).detach()
    expected = sum(
        probability
        * torch.autograd.grad(logit - probabilities @ logits, model[5].bias, retain_graph=True)[0] ** 2
        for probability, logit in zip(probabilities, logits, strict=True)
    )
    loader = [(IMAGES[:1].expand(8000, -1, -1, -1), torch.zeros(8000))]
    update = create_update(model, loader, importance="diagonal", importance_sample_count=8000)
    np.testing.assert_allclose(update.arrays["fisher/5.bias"].astype(np.float32), expected, rtol=0.06)


def test_class_counts_add_the_log_prior_and_set_the_sample_count():
    model, class_counts = create_model("mlp"), torch.tensor([900, 0, 50, 3, 1])
    update = create_update(model, LOADER, importance="diagonal", class_counts=class_counts)
    assert update.sample_count == 954
    assert_fisher_matches_autograd(
        model, update, log_prior=torch.from_numpy(compute_log_prior(class_counts.tolist()))
    )


def test_parameters_that_all_samples_share_get_their_per_sample_fisher():
    """The table has as many rows as a pair has samples, and the expert sees a subset of the batch."""

    def forward(model, images):
        hidden = model.embed(images.flatten(1)) + model.project(model.table).sum(0)
        is_routed = images.mean((1, 2, 3)) > 0
        return hidden.index_put((is_routed,), model.expert(hidden[is_routed]))

    layers = {"embed": nn.Linear(192, 5), "project": nn.Linear(3, 5), "expert": nn.Linear(5, 5)}
    model = Composition(forward, table=nn.Parameter(torch.randn(2, 3)), **layers)
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))


@pytest.mark.filterwarnings("ignore:Using padding=.same. with even kernel")
def test_other_convolution_ranks_and_asymmetric_padding():
    def forward(model, images):
        volume = model.volume(images[:, None]).tanh().flatten(2)
        return model.sequence(volume).mean(2)

    model = Composition(
        forward,
        volume=nn.Conv3d(1, 4, (2, 3, 3), (1, 2, 3), 1),
        sequence=nn.Conv1d(4, 5, 2, padding="same", dilation=3),
    )
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))


def test_keyword_calls_custom_functions_and_checkpointing():
    class Scale(torch.autograd.Function):
        @staticmethod
        def forward(context, features, scale):
            context.save_for_backward(features, scale)
            return features * scale

        @staticmethod
        def backward(context, gradient):
            features, scale = context.saved_tensors
            return gradient * scale, (gradient * features).sum(0)

    def forward(model, images):
        hidden = functional.linear(input=images.flatten(1), weight=model.embed.weight, bias=model.embed.bias)
        return checkpoint(model.head, Scale.apply(hidden, model.scale), use_reentrant=False)

    model = Composition(
        forward, embed=nn.Linear(192, 6), scale=nn.Parameter(torch.randn(6)), head=nn.Linear(6, 5)
    )
    assert derive_spec(model, IMAGES).group_sizes == {"embed": 6}
    assert create_update(model, LOADER, importance="kronecker").arrays["kronecker/embed/input_basis"].any()
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))


def test_factors_are_the_moments_of_patches_and_of_gradients_after_batch_norm():
    torch.manual_seed(0)
    model = nn.Sequential(
        nn.Conv2d(3, 3, 3, stride=2, padding=1),
        nn.BatchNorm2d(3),
        nn.ReLU(inplace=True),
        nn.AvgPool2d(2),
        nn.Flatten(),
        nn.Linear(12, CLASS_COUNT),
    ).eval()
    nn.init.uniform_(model[1].weight, 2, 5)
    images = IMAGES + 3
    update = create_update(model, [(images, LABELS)], importance="kronecker")

    normalized = model[:2](images)
    features = model[3:5](normalized.relu())
    logits = model[5](features)
    probe = draw_probe(logits)
    (gradient,) = torch.autograd.grad(logits, normalized, probe)
    patches = functional.unfold(images, 3, padding=1, stride=2).mT.flatten(0, 1)
    np.testing.assert_allclose(update.arrays["kronecker/0/input_mean"], patches.mean(0), rtol=1e-5)
    assert_factor_equals(update, "kronecker/0/input", patches, is_centered=True)
    assert_factor_equals(
        update, "kronecker/0/output", gradient.movedim(1, -1).flatten(0, 2), is_centered=False
    )
    assert_factor_equals(update, "kronecker/5/input", features, is_centered=True)
    assert_factor_equals(update, "kronecker/5/output", probe, is_centered=False)


def test_a_subset_of_the_positions_estimates_the_same_moments(monkeypatch):
    model, loader = create_model("resnet"), create_loader(400)
    expected = create_update(model, loader, importance="kronecker").arrays
    monkeypatch.setattr(estimation, "MAX_FACTOR_ROW_COUNT", 8000)
    actual = create_update(model, loader, importance="kronecker").arrays
    key = "kronecker/3.second/input_mean"
    assert not np.array_equal(actual[key], expected[key])
    np.testing.assert_allclose(actual[key], expected[key], atol=0.03 * expected[key].max())


def test_class_statistics_are_those_of_the_base():
    model, base = create_model("lenet").eval(), create_model("lenet").eval()
    with torch.no_grad():
        base[6].weight *= 2
        features = base[:-1](IMAGES)
    base_model = {name: tensor.numpy() for name, tensor in base.state_dict().items()}
    update = create_update(model, LOADER, importance="kronecker", base_model=base_model, sample_count=330)
    means = torch.stack([features[label == LABELS].mean(0) for label in range(CLASS_COUNT)])
    np.testing.assert_array_equal(update.arrays["class_statistics/counts"], [7, 7, 7, 6, 6])
    np.testing.assert_allclose(update.arrays["class_statistics/means"].astype(np.float32), means, rtol=2**-8)
    variances = (features - means[LABELS]).square().sum(0) / (len(LABELS) - CLASS_COUNT)
    basis, diagonal = (update.arrays[f"class_statistics/covariance_{part}"] for part in ("basis", "diagonal"))
    np.testing.assert_allclose(
        np.square(basis, dtype=float).sum(0) + diagonal, variances, rtol=2**-7, atol=1e-9
    )
