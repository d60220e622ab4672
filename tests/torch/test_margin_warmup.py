"""``compute_loss`` cancels the margin of an untrained head, in the first round only."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from benchmarks.heads.models import HEADS, create_classifier
from fedmerge.torch import Member, derive_spec, save_model
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.state import copy_model_arrays
from fedmerge.torch.recipe import Recipe
from tests.torch.stream_training import copy_checkpoint

WIDTH, CLASS_COUNT = 256, 64


def compute_losses(head, version, is_trained=False, has_soft_labels=False, recipe=None):
    """Return the trainer's loss, the cross-entropy with the model's margin, and that without it."""
    torch.manual_seed(0)
    model = create_classifier(nn.Linear(16, WIDTH), HEADS[head](WIDTH, CLASS_COUNT))
    inputs, labels = torch.randn(CLASS_COUNT, 16), torch.arange(CLASS_COUNT)
    if is_trained:
        model.head.weight.data = model.backbone(inputs).detach()
    trainer = RoundTrainer(model, [(inputs, labels)], labels.bincount().numpy, recipe=recipe)
    trainer.start_round(StartingPoint(derive_spec(model, inputs[:2]), version, copy_model_arrays(model)))
    logits = model.compute_training_logits(inputs, labels)
    losses = (
        trainer.compute_loss(logits, functional.one_hot(labels).float() if has_soft_labels else labels),
        functional.cross_entropy(logits, labels),
        functional.cross_entropy(compute_logits(model.eval(), Batch(inputs, labels)), labels),
    )
    return [loss.item() for loss in losses]


@pytest.mark.parametrize("has_soft_labels", [False, True])
@pytest.mark.parametrize("head", ["arcface", "arcface_64"])
def test_first_round_of_an_untrained_head_has_no_margin(head, has_soft_labels):
    loss, with_margin, without_margin = compute_losses(head, 0, has_soft_labels=has_soft_labels)
    assert abs(loss - without_margin) < 0.1 * (with_margin - without_margin)


@pytest.mark.parametrize(
    ("head", "version", "options"),
    [
        ("arcface", 1, {}),
        ("arcface", 0, {"is_trained": True}),
        ("arcface", 0, {"recipe": Recipe(margin_warmup=False)}),
        ("cosine", 0, {}),
    ],
)
def test_loss_is_unchanged_in_every_other_case(head, version, options):
    loss, with_margin, _ = compute_losses(head, version, **options)
    assert loss == pytest.approx(with_margin, rel=1e-4)


def test_resumed_first_round_cancels_the_same_margin(create_federation, tmp_path):
    def create_model():
        return create_classifier(nn.Linear(16, WIDTH), HEADS["arcface"](WIDTH, CLASS_COUNT))

    def start_process():
        member = Member(path, create_model(), [(inputs, labels)])
        member.start_round()
        member.attach_optimizer(optimizer := torch.optim.Adam(member.model.parameters(), 0.01))
        return member, optimizer

    def compute_loss(member):
        return member.compute_loss(member.model.train().compute_training_logits(inputs, labels), labels)

    inputs, labels = torch.randn(CLASS_COUNT, 16), torch.arange(CLASS_COUNT)
    save_model(model := create_model(), tmp_path / "initial")
    federation = create_federation(3, spec=derive_spec(model, inputs[:2]), initial_model=tmp_path / "initial")
    path = next(iter(federation.config_paths.values()))
    member, optimizer = start_process()
    for _ in range(5):
        optimizer.zero_grad()
        compute_loss(member).backward()
        optimizer.step()
    model_state, optimizer_state = copy_checkpoint(member.model.state_dict(), optimizer.state_dict())
    expected_loss = compute_loss(member).item()

    member, optimizer = start_process()
    member.model.load_state_dict(model_state)
    optimizer.load_state_dict(optimizer_state)
    assert compute_loss(member).item() == pytest.approx(expected_loss, rel=1e-4)
