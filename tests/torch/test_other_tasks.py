"""Only single-label classifiers are accepted."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from fedmerge import InvalidInputError
from fedmerge.torch import create_update, score_models
from tests.torch.models import Composition

INPUTS = torch.randn(40, 4, generator=torch.Generator().manual_seed(0))
LABELS = torch.arange(40) % 4
ONE_HOT = functional.one_hot(LABELS)

for_each_importance = pytest.mark.parametrize("importance", ["diagonal", "kronecker"])


def create_linear_model(output_count):
    """Output i is 0.5 + 0.1 * input i."""
    model = nn.Linear(4, output_count)
    model.load_state_dict(
        {"weight": 0.1 * torch.eye(output_count, 4), "bias": torch.full([output_count], 0.5)}
    )
    return model


OTHER_TARGETS = {
    "multi_label": (4, (INPUTS > 0).float()),
    "multi_label_boolean": (4, INPUTS > 0),
    "multi_label_with_empty_rows": (4, ONE_HOT * (INPUTS[:, :1] > -1)),
    "multiple_heads": (4, torch.stack([LABELS % 2, LABELS // 2], dim=1)),
    "regression": (1, INPUTS[:, 0]),
    "regression_of_counts": (1, LABELS),
    "regression_of_fractions": (1, 0.5 + 0.1 * INPUTS[:, :1]),
    "regression_of_mean_and_variance": (2, INPUTS[:, 0].sigmoid()),
    "reconstruction": (4, INPUTS),
}


@for_each_importance
@pytest.mark.parametrize("name", OTHER_TARGETS)
def test_targets_of_another_task_are_refused(name, importance):
    output_count, labels = OTHER_TARGETS[name]
    model = create_linear_model(output_count)
    arrays = {key: tensor.numpy() for key, tensor in model.state_dict().items()}
    for call in (
        lambda: create_update(model, [(INPUTS, labels)], importance=importance),
        lambda: score_models(model, arrays, [(INPUTS, labels)]),
    ):
        with pytest.raises(InvalidInputError, match="single-label") as error:
            call()
        assert error.value.code == "unsupported_task"


@for_each_importance
@pytest.mark.parametrize(
    ("convert_output", "labels", "code"),
    [
        (functional.normalize, LABELS, "unsupported_task"),
        (lambda output: output / output.norm(dim=1).clamp(min=1e-6).unsqueeze(1), LABELS, "unsupported_task"),
        (lambda output: output * output.square().sum(1, keepdim=True).rsqrt(), LABELS, "unsupported_task"),
        (lambda output: output, torch.arange(40), "invalid_labels"),
    ],
)
def test_embedding_model_is_refused(convert_output, labels, code, importance):
    model = Composition(lambda model, inputs: convert_output(model.body(inputs)), body=nn.Linear(4, 8))
    with pytest.raises(InvalidInputError, match=r"(?i)embedding") as error:
        create_update(model, [(INPUTS, labels)], importance=importance)
    assert error.value.code == code


@for_each_importance
@pytest.mark.parametrize(
    ("output_count", "labels"),
    [
        (4, ONE_HOT.bool()),
        (4, (0.9 * ONE_HOT + 0.025).bfloat16()),
        (4, INPUTS.softmax(dim=1)),
        (4, LABELS.float()[:, None]),
        (4, torch.zeros(40)),
        (1, (LABELS % 2).bool()),
        (1, functional.one_hot(LABELS % 2)),
        (1, 0.1 + 0.8 * (LABELS % 2)),
        (1, (0.5 + 0.1 * INPUTS[:, 0]).sigmoid()),
    ],
)
def test_hard_and_soft_class_labels_are_accepted(output_count, labels, importance):
    update = create_update(create_linear_model(output_count), [(INPUTS, labels)], importance=importance)
    assert update.sample_count == 40
