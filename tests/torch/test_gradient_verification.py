"""Parameters that reach the logits by a path that the closed forms do not describe."""

from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

from fedmerge import InvalidInputError
from fedmerge.torch import create_update, derive_spec
from fedmerge.torch.importance import observation
from tests.torch.models import MODEL_FACTORIES, Composition, create_model, create_pretrained_architecture
from tests.torch.test_importance import IMAGES, LOADER, assert_fisher_matches_autograd

pytestmark = pytest.mark.filterwarnings("ignore:`torch.jit.:DeprecationWarning")


class DoubledWeightGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, features, weight):
        context.save_for_backward(features, weight)
        return functional.linear(features, weight)

    @staticmethod
    def backward(context, gradient):
        features, weight = context.saved_tensors
        return gradient @ weight, 2 * gradient.T @ features


def multiply_transposed(features: torch.Tensor, weight: torch.Tensor) -> torch.Tensor:
    return features @ weight.T


def standardize(tensor):
    return functional.batch_norm(tensor, None, None, training=True)


PATHS = {
    "standardized_rows": lambda layer, hidden: hidden @ standardize(layer.weight[None])[0].T,
    "standardized_columns": lambda layer, hidden: hidden @ standardize(layer.weight.type_as(hidden)).T,
    "instance_norm": lambda layer, hidden: standardize(layer(hidden)[None])[0],
    "custom_function": lambda layer, hidden: DoubledWeightGradient.apply(hidden, layer.weight),
    "script_function": lambda layer, hidden: torch.jit.script(multiply_transposed)(hidden, layer.weight),
    "second_use_in_script": lambda layer, hidden: torch.jit.script(multiply_transposed)(
        layer(hidden), layer.weight
    ),
}


def create_network(path):
    def forward(model, images):
        return model.head(path(model.layer, model.embed(images.flatten(1)).tanh()).tanh())

    torch.manual_seed(0)
    return Composition(
        forward, embed=nn.Linear(192, 6), layer=nn.Linear(6, 6, bias=False), head=nn.Linear(6, 5)
    )


@pytest.mark.parametrize("name", PATHS)
def test_fisher_of_an_unusual_path_matches_autograd(name):
    model = create_network(PATHS[name])
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))
    update = create_update(model, LOADER, importance="kronecker")
    update.validate(derive_spec(model, IMAGES), "kronecker")
    if name != "instance_norm":
        assert_fisher_matches_autograd(model, update, {"layer.weight"})


def test_fisher_of_big_transfer_matches_autograd():
    torch.manual_seed(0)
    model = create_pretrained_architecture(
        "bit", embedding_size=8, hidden_sizes=[32], depths=[1], num_groups=2
    )
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))
    create_update(model, LOADER, importance="kronecker").validate(derive_spec(model, IMAGES), "kronecker")


def test_wrong_closed_form_is_replaced_or_refused(monkeypatch):
    list_uses = observation.list_uses

    def list_wrong_uses(call, output):
        uses = list_uses(call, output)
        return [
            replace(use, features=1.1 * use.features) if hasattr(use, "features") else use for use in uses
        ]

    monkeypatch.setattr(observation, "list_uses", list_wrong_uses)
    model = create_model("mlp")
    assert_fisher_matches_autograd(model, create_update(model, LOADER, importance="diagonal"))
    with pytest.raises(InvalidInputError, match="no Kronecker factors") as error:
        create_update(model, LOADER, importance="kronecker")
    assert error.value.code == "unsupported_model"


@pytest.mark.parametrize("name", sorted(MODEL_FACTORIES.keys() - {"recurrent"}))
def test_rounding_in_bfloat16_is_not_taken_for_a_wrong_closed_form(name):
    model, call_counts = create_model(name).bfloat16(), []
    model.register_forward_hook(lambda *_: call_counts.append(1))
    create_update(model, LOADER, importance="diagonal")
    assert len(call_counts) < len(IMAGES)


@pytest.mark.filterwarnings("ignore:None of the inputs")
@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
@pytest.mark.parametrize("is_first_layer", [True, False])
def test_reentrant_checkpoint_is_refused(is_first_layer, importance):
    def run_checkpoint(layer, hidden):
        return checkpoint(
            layer, hidden.detach().requires_grad_() if is_first_layer else hidden, use_reentrant=True
        )

    with pytest.raises(InvalidInputError, match="checkpointing") as error:
        create_update(create_network(run_checkpoint), LOADER, importance=importance)
    assert error.value.code == "unsupported_model"


def test_operation_without_a_derivative_is_refused():
    model = create_network(lambda layer, hidden: torch.special.zeta(layer(hidden).exp() + 2, 1))
    with pytest.raises(InvalidInputError, match=r"backward pass.*zeta") as error:
        create_update(model, LOADER)
    assert error.value.code == "unsupported_model"
