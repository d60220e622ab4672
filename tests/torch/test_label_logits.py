"""``Member.adapt_logits``: a loop's own loss has the gradient of ``compute_loss``, and its own value."""

import copy
import pickle

import pytest
import torch
from torch import nn
from torch.nn import functional

import fedmerge
from benchmarks.heads.models import HEADS, create_classifier
from fedmerge.torch import Member, derive_spec
from fedmerge.torch.model.state import copy_model_arrays
from fedmerge.torch.simulation.client import SimulatedClient
from fedmerge.torch.simulation.federation import SimulatedFederation

CATALOG, CLASS_NAMES, ROWS = list("abcdef"), list("ecaf"), [4, 2, 0, 5]
INPUTS = torch.randn(16, 5, generator=torch.Generator().manual_seed(0))
LABELS = torch.tensor([0] * 9 + [1] * 5 + [2] * 2)  # Label 3 has no sample.
ONE_HOT = functional.one_hot(LABELS, 4).float()
MIXED = 0.7 * ONE_HOT + 0.3 * ONE_HOT.flip(0)
PARTLY_IGNORED = LABELS.masked_fill(torch.arange(16) % 3 == 0, -100)


class OuterScale(nn.Module):
    def __init__(self, *sizes):
        super().__init__()
        self.linear, self.scale = nn.Linear(*sizes), nn.Parameter(torch.tensor(3.0))

    def forward(self, features):
        return self.scale * self.linear(features)


def create_model(head="linear"):
    torch.manual_seed(0)
    backbone = nn.Sequential(nn.Linear(5, 8), nn.BatchNorm1d(8), nn.Tanh())
    return create_classifier(backbone, (HEADS | {"outer_scale": OuterScale})[head](8, len(CATALOG)))


def start_member(directory, head="linear", retired_names=()):
    spec = derive_spec(model := create_model(head), INPUTS, class_names=CATALOG)
    federation = SimulatedFederation(spec.replace_retired_classes(retired_names))
    federation.publish_version(federation.create_version(copy_model_arrays(model)))
    client = SimulatedClient(federation, 0, directory)
    member = Member(client, model, [(INPUTS, LABELS)], class_names=CLASS_NAMES)
    member.start_round()
    return member


def compute_gradients(member, compute_loss):
    compute_loss(member.model.compute_training_logits(INPUTS, LABELS)).backward()
    return {name: parameter.grad for name, parameter in member.model.named_parameters()}


def compute_smoothed_loss(logits):
    """timm's and transformers' form of label smoothing."""
    log_probabilities = logits.log_softmax(dim=-1)
    return -(0.9 * log_probabilities.gather(1, LABELS[:, None]).mean() + 0.1 * log_probabilities.mean())


LOSSES = {
    "function": (lambda logits: functional.cross_entropy(logits, LABELS), LABELS, 0, 1),
    "converted": (lambda logits: nn.CrossEntropyLoss()(logits.float().view(-1, 4), LABELS), LABELS, 0, 1),
    "sum": (lambda logits: functional.cross_entropy(logits, LABELS, reduction="sum"), LABELS, 0, 16),
    "ignored": (lambda logits: functional.cross_entropy(logits, PARTLY_IGNORED), PARTLY_IGNORED, 0, 1),
    "likelihood": (
        lambda logits: functional.nll_loss(functional.log_softmax(logits, 1), LABELS),
        LABELS,
        0,
        1,
    ),
    "normalized": (
        lambda logits: functional.cross_entropy(torch.log_softmax(logits, 1), LABELS),
        LABELS,
        0,
        1,
    ),
    "smoothed": (
        lambda logits: functional.cross_entropy(logits, LABELS, label_smoothing=0.1),
        LABELS,
        0.1,
        1,
    ),
    "own smoothing": (compute_smoothed_loss, LABELS, 0.1, 1),
    "soft mixup": (
        lambda logits: functional.cross_entropy(logits, MIXED, label_smoothing=0.2),
        MIXED,
        0.2,
        1,
    ),
    "two-label mixup": (
        lambda logits: (
            0.7 * functional.cross_entropy(logits, LABELS)
            + 0.3 * functional.cross_entropy(logits, LABELS.flip(0))
        ),
        MIXED,
        0,
        1,
    ),
    "class weights": (
        lambda logits: functional.cross_entropy(logits, LABELS, torch.tensor([1.0, 2, 5, 9])),
        LABELS,
        0,
        1,
    ),
}


@pytest.mark.parametrize("retired_names", [(), ("c",)])
@pytest.mark.parametrize("name", LOSSES)
def test_own_loss_keeps_its_value_and_gets_the_gradient_of_the_recipe(tmp_path, name, retired_names):
    compute_own_loss, labels, smoothing, factor = LOSSES[name]
    plain, adapted = (start_member(tmp_path / key, retired_names=retired_names) for key in "ab")
    adapted.adapt_logits()
    if retired_names:  # The loop's own mean also counts the samples of the retired class, which is label 1.
        indices = labels.argmax(dim=1) if labels.ndim == 2 else labels[labels >= 0]
        factor *= (indices != 1).float().mean()
    torch.testing.assert_close(
        compute_own_loss(adapted.model(INPUTS)), compute_own_loss(plain.model(INPUTS)[:, ROWS].contiguous())
    )
    expected = compute_gradients(
        plain, lambda logits: factor * plain.compute_loss(logits, labels, label_smoothing=smoothing)
    )
    torch.testing.assert_close(compute_gradients(adapted, compute_own_loss), expected)


@pytest.mark.parametrize("head", [*HEADS, "outer_scale"])
def test_every_head_trains_and_uploads_as_with_compute_loss(tmp_path, head):
    plain, adapted = (start_member(tmp_path / key, head) for key in "ab")
    adapted.adapt_logits()
    expected = compute_gradients(plain, lambda logits: plain.compute_loss(logits, LABELS))
    actual = compute_gradients(adapted, lambda logits: functional.cross_entropy(logits, LABELS))
    torch.testing.assert_close(actual, expected)
    assert adapted.finish_round(noise_seed=0).digest == plain.finish_round(noise_seed=0).digest


def test_compute_loss_accepts_the_adapted_logits(tmp_path):
    plain, adapted = (start_member(tmp_path / key) for key in "ab")
    adapted.adapt_logits()
    gradients = [
        compute_gradients(member, lambda logits, member=member: member.compute_loss(logits, LABELS))
        for member in (plain, adapted)
    ]
    torch.testing.assert_close(*gradients)
    with torch.no_grad():
        logits = plain.model(INPUTS).index_fill(1, torch.tensor([1, 3]), -torch.inf)
        actual = adapted.compute_loss(adapted.model(INPUTS), LABELS)
        torch.testing.assert_close(actual, plain.compute_loss(logits, LABELS))


def test_other_loss_gets_its_own_gradient_on_the_rows_of_the_labels(tmp_path):
    def compute_other_loss(logits):
        return functional.binary_cross_entropy_with_logits(logits, ONE_HOT) + logits.log_softmax(1).mean()

    plain, adapted = (start_member(tmp_path / key) for key in "ab")
    adapted.adapt_logits()
    expected = compute_gradients(plain, lambda logits: compute_other_loss(logits[:, ROWS]))
    torch.testing.assert_close(compute_gradients(adapted, compute_other_loss), expected)


def test_compiled_model_gets_the_gradient_of_the_recipe(tmp_path):
    plain, adapted = (start_member(tmp_path / key) for key in "ab")
    adapted.adapt_logits()
    expected = compute_gradients(plain, lambda logits: plain.compute_loss(logits, LABELS))
    step = torch.compile(lambda: functional.cross_entropy(adapted.model(INPUTS), LABELS), backend="aot_eager")
    step().backward()
    torch.testing.assert_close({name: item.grad for name, item in adapted.model.named_parameters()}, expected)


def test_copies_keep_the_label_order_and_the_next_round_removes_it(tmp_path):
    member = start_member(tmp_path)
    expected = member.model.eval()(INPUTS)
    member.adapt_logits()
    for model in (member.model, copy.deepcopy(member.model), pickle.loads(pickle.dumps(member.model))):
        assert torch.equal(model(INPUTS), expected[:, ROWS])
    member.start_round()
    assert torch.equal(member.model(INPUTS), expected)


def test_calls_outside_their_range_are_refused(tmp_path):
    member = start_member(tmp_path)
    with pytest.raises(fedmerge.InvalidInputError, match="label_smoothing is 2"):
        member.compute_loss(member.model(INPUTS), LABELS, label_smoothing=2)
    member.finish_round()
    with pytest.raises(fedmerge.InvalidInputError, match="start_round before adapt_logits"):
        member.adapt_logits()
