"""The backbone in a derived spec computes the model's features, without torch."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from fedmerge import ModelSpec
from fedmerge.merge.reference.interpreter import Interpreter
from fedmerge.torch import derive_spec
from fedmerge.torch.model.head import OperandRecorder, measure_head
from fedmerge.torch.model.inference import run_model
from fedmerge.torch.model.state import get_state_tensors, isolate_model
from tests.torch.models import MODEL_FACTORIES, create_model, create_samples

IMAGES = create_samples(2)[0]


class FunctionModel(nn.Module):
    """Applies ``function`` between a convolution and the classifier."""

    def __init__(self, function):
        super().__init__()
        self.convolution, self.function = nn.Conv2d(3, 4, 3), function
        self.classifier = nn.Linear(function(self.convolution(IMAGES))[0].numel(), 5)

    def forward(self, images):
        return self.classifier(self.function(self.convolution(images)).flatten(1))


class CosineModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Sequential(nn.Flatten(), nn.Linear(IMAGES[0].numel(), 6))
        self.rows, self.log_scale = nn.Parameter(torch.randn(5, 6)), nn.Parameter(torch.tensor(2.0))

    def forward(self, images):
        return self.log_scale.exp() * functional.linear(
            *map(functional.normalize, (self.embedding(images), self.rows))
        )


def check_features(model):
    """The weights change after the export, so a value that was recorded as a constant would be stale."""
    spec = ModelSpec.decode_stored(derive_spec(model, IMAGES).content)
    batch = torch.randn(spec.backbone.input_shape)
    for parameter in model.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    with isolate_model(model) as root:
        tensors = get_state_tensors(root)
        with OperandRecorder(tensors[spec.classifier_head.weight]) as recorder:
            run_model(root, ((batch.clone(),), {}))
        expected = measure_head(root, spec, tensors, IMAGES).convert_operand(recorder.operand).numpy()
    with np.errstate(all="ignore"):
        interpreter = Interpreter(spec.backbone, lambda name: tensors[name].detach().numpy())
        features = interpreter.compute_features(batch.numpy())
    np.testing.assert_allclose(features, expected, atol=1e-4 * np.abs(expected).max())


@pytest.mark.parametrize("name", sorted(MODEL_FACTORIES.keys() - {"recurrent"}))
def test_backbone_of_an_architecture_gives_its_features(name):
    check_features(create_model(name))


def test_backbone_of_a_channels_last_model_gives_its_features():
    check_features(create_model("resnet").to(memory_format=torch.channels_last))


def assign_to_views(values):
    earlier_view = values.permute(0, 3, 1, 2)[:, 1:]
    values[:, 0].relu_()
    values[:, 1:3, 2:] += values[:, :2, :-2].sigmoid()
    values.permute(3, 0, 1, 2).flatten(2)[2, :, 3:7].zero_()
    values.narrow(1, 2, 2)[..., -1] = 0.5
    values.transpose_(1, 2)[:, 0] *= 2
    return torch.cat([values.flatten(1), earlier_view.flatten(1)], 1)


FUNCTIONS = {
    "assignments": lambda: assign_to_views,
    "activations": lambda: nn.Sequential(
        *(nn.GELU("tanh"), nn.SiLU(True), nn.Mish(), nn.ELU(), nn.PReLU(4), nn.LeakyReLU(inplace=True)),
        *(nn.Hardswish(True), nn.Tanh(), nn.Softplus(), nn.ReLU6(True), nn.Hardsigmoid()),
    ),
    "convolutions": lambda: nn.Sequential(
        nn.Conv2d(4, 8, (3, 2), (2, 1), (3, 1), (2, 1), groups=4),
        nn.Conv2d(8, 4, 3, padding=1, padding_mode="reflect"),
        nn.Flatten(2),
        nn.Conv1d(4, 6, 3, 2),
        nn.Unflatten(1, (1, 2, 3)),
        nn.Conv3d(1, 2, 2),
    ),
    "pooling": lambda: nn.Sequential(
        nn.MaxPool2d(3, 2, 1, ceil_mode=True),
        nn.AvgPool2d(3, 1, 1, count_include_pad=False),
        nn.AdaptiveAvgPool2d((6, 3)),
        nn.AvgPool2d(3, 2, 1, ceil_mode=True),
        nn.AdaptiveMaxPool2d((3, 1)),
    ),
    "normalizations": lambda: nn.Sequential(
        nn.InstanceNorm2d(4, affine=True), nn.RMSNorm(IMAGES.shape[-1] - 2)
    ),
    "interpolation": lambda: nn.Sequential(nn.Upsample(scale_factor=2), nn.Upsample(5, mode="bilinear")),
    "parametrization": lambda: nn.utils.parametrizations.weight_norm(nn.Conv2d(4, 2, 3)),
    "indexing": lambda: (
        lambda x: torch.stack(x.roll(2, 3).flip(2)[:, [-1, 0], 1::2].unbind(1), -1).repeat(1, 2, 1, 1)
    ),
    "generalized_mean": lambda: lambda x: x.clamp(min=1e-6).pow(3).mean((2, 3)).pow(1 / 3) + x.std((2, 3)),
    "masks": lambda: lambda x: torch.where(x > 0, x, x.sigmoid()).masked_fill(x <= -1, 3).max(2).values,
}


@pytest.mark.parametrize("name", FUNCTIONS)
def test_backbone_with_an_operator_gives_its_features(name):
    torch.manual_seed(0)
    check_features(FunctionModel(FUNCTIONS[name]()))


def test_features_of_a_cosine_head_follow_its_learned_scale():
    torch.manual_seed(0)
    check_features(CosineModel())


def assign_to_constant(values):
    result = torch.zeros(values.shape)
    result[:, 0] = values[:, 1]
    return result


@pytest.mark.parametrize(
    ("function", "reason"),
    [
        (lambda x: x if x.sum() > 0 else -x, "_local_scalar_dense"),
        (lambda x: x.sort().values, "aten.sort"),
        (lambda x: x + torch.tensor(x.detach().numpy() ** 2), "outside torch"),
        (lambda x: x + torch.randn(x.shape[1:]), "random numbers"),
        (assign_to_constant, "part of a constant tensor"),
        (lambda x: (x[:, ::2].relu_(), x)[1], "slice with a step"),
    ],
)
def test_model_that_cannot_be_exported_gets_a_spec_without_a_backbone_and_a_warning(function, reason, caplog):
    torch.manual_seed(0)
    spec = derive_spec(FunctionModel(function), IMAGES)
    assert spec.classifier == "classifier"
    assert spec.backbone is None
    assert reason in caplog.text


def test_spec_does_not_depend_on_the_values_of_the_example_or_the_weights():
    specs = [
        derive_spec(create_model("resnet", seed), create_samples(2 + seed, seed)[0]) for seed in range(2)
    ]
    assert specs[0].backbone is not None
    assert specs[0].digest == specs[1].digest


def test_size_limit_applies_to_the_backbone_and_not_to_the_head(monkeypatch):
    monkeypatch.setattr("fedmerge.formats.backbone.MAX_ELEMENT_COUNT", 10_000)
    for hidden_count, class_count, is_exported in ((8, 2000, True), (2000, 3, False)):
        layers = nn.Linear(8, hidden_count), nn.ReLU(), nn.Linear(hidden_count, 8), nn.Linear(8, class_count)
        assert (derive_spec(nn.Sequential(*layers), torch.randn(2, 8)).backbone is not None) == is_exported
