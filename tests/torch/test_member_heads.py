"""Heads with class names on a running cluster."""

import pytest
import torch

import fedmerge
from fedmerge.torch import Member, derive_spec, save_model
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.model.inference import compute_logits
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.test_heads import CATALOG, create_model

CENTERS = torch.randn(7, 16, generator=torch.Generator().manual_seed(0))


def start_federation(create_federation, tmp_path, kind, importance):
    save_model(model := create_model(kind, 6), tmp_path / "initial")
    spec = derive_spec(model, CENTERS, class_names=CATALOG[:6])
    return create_federation(4, spec=spec, importance=importance, initial_model=tmp_path / "initial")


def create_member(path, kind, classes):
    model, labels = create_model(kind, len(classes)), torch.randperm(512) % len(classes)
    inputs = CENTERS[classes][labels] + 0.5 * torch.randn(512, 16)
    batches = list(zip(inputs.split(32), labels.split(32), strict=True))
    return Member(path, model, batches, class_names=[CATALOG[index] for index in classes]), model, batches


@pytest.mark.parametrize(("kind", "importance"), [("arcface", "kronecker"), ("temperature", "diagonal")])
def test_members_with_own_label_orders_learn_an_added_class(create_federation, tmp_path, kind, importance):
    federation = start_federation(create_federation, tmp_path, kind, importance)
    stocks = [[3, 2, 1, 0], [5, 0, 4], [1, 4, 3, 2], [2, 5, 0]]
    for added_classes in ([], [6]):
        for path, classes in zip(federation.config_paths.values(), stocks, strict=True):
            member, model, batches = create_member(path, kind, classes + added_classes)
            member.start_round()
            member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters(), 0.003))
            member.export_model(tmp_path / "store")  # The margin's labels must still be mapped afterwards.
            for inputs, labels in batches * 3:
                optimizer.zero_grad()
                member.compute_loss(model.compute_training_logits(inputs, labels), labels).backward()
                optimizer.step()
            receipt = member.finish_round()
        version = member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)
        federation.operator.add_classes([CATALOG[6]])
    for personalize, classes in ((False, list(range(7))), (True, [*stocks[-1], 6])):
        member.load_version(version, personalize=personalize)
        logits = compute_logits(model, Batch(CENTERS[classes], torch.tensor(classes)))
        assert logits.argmax(dim=1).tolist() == classes


def test_margin_labels_that_the_loop_has_mapped_are_refused(create_federation, tmp_path):
    federation = start_federation(create_federation, tmp_path, "arcface", "kronecker")
    member, model, batches = create_member(next(iter(federation.config_paths.values())), "arcface", [2, 0, 1])
    member.start_round()
    inputs, labels = batches[0]
    with pytest.raises(fedmerge.InvalidInputError, match="holds rows of the catalog"):
        member.compute_loss(model(inputs, member.label_rows[labels]), labels)
