"""A script with one label trains its class against the other rows of the catalog."""

import pytest
import torch
import transformers
from torch.utils.data import StackDataset

import fedmerge.torch
from fedmerge.integrations.transformers import MemberCallback
from tests.integrations.scripts import (
    BATCH_SIZE,
    IMAGES,
    STEP_COUNT,
    ImageFederation,
    assert_same_weights,
    create_optimizer,
)
from tests.integrations.test_transformers import create_lora_model, create_model, create_trainer
from tests.torch.stream_training import CLASS_NAMES

LABELS = torch.zeros(len(IMAGES), dtype=torch.int64)
BATCHES = list(zip(IMAGES.split(BATCH_SIZE), LABELS.split(BATCH_SIZE), strict=True))


def train_member(path, model, compute_loss=None):
    member = fedmerge.torch.Member(path, model, BATCHES, class_names=["rice"])
    member.start_round()
    if compute_loss is not None:
        member.adapt_logits()
    member.attach_optimizer(optimizer := create_optimizer(model.train()))
    for images, labels in BATCHES * (STEP_COUNT // len(BATCHES)):
        optimizer.zero_grad()
        (compute_loss or member.compute_loss)(model(images).logits, labels).backward()
        optimizer.step()
    return member


def test_cross_entropy_of_one_label_is_not_taken_for_label_smoothing(create_federation, tmp_path):
    paths = ImageFederation(create_federation, tmp_path, create_model).paths
    member = train_member(paths[0], create_model(1), torch.nn.functional.cross_entropy)
    member.finish_round()
    assert_same_weights(member, train_member(paths[1], create_model(1)))


@pytest.mark.parametrize("create", [create_model, create_lora_model])
def test_trainer_with_one_label_trains_and_exports_a_classifier(create_federation, tmp_path, create):
    paths = ImageFederation(create_federation, tmp_path, create).paths
    trainer = create_trainer(tmp_path, create(1))
    trainer.train_dataset = trainer.eval_dataset = StackDataset(pixel_values=IMAGES, labels=LABELS)
    trainer.add_callback(callback := MemberCallback(trainer, paths[0], class_names=["rice"]))
    trainer.train()
    assert_same_weights(callback.member, train_member(paths[1], create(1)))

    trainer.save_model(tmp_path / "final")
    if create is create_model:
        assert transformers.AutoConfig.from_pretrained(tmp_path / "final").id2label == {0: "rice"}
    trainer.evaluate()  # transformers infers problem_type from num_labels, which is 1 again.
    callback.member.export_model(tmp_path / "store", 0)
    config = transformers.AutoConfig.from_pretrained(tmp_path / "store")
    assert list(config.id2label.values()) == CLASS_NAMES
    assert config.problem_type in (None, "single_label_classification")


class ModelWrapper(torch.nn.Module):
    def __init__(self, model):
        super().__init__()
        self.model, self.config = model, model.config

    def forward(self, pixel_values):
        return self.model(pixel_values=pixel_values)


@pytest.mark.parametrize("create", [create_model, create_lora_model])
def test_submodule_with_one_label_trains_a_classifier(create_federation, tmp_path, create):
    paths = ImageFederation(create_federation, tmp_path, lambda count: ModelWrapper(create(count))).paths
    member = fedmerge.torch.Member(
        paths[0], wrapper := ModelWrapper(create(1)), BATCHES, class_names=["rice"]
    )
    member.start_round()
    member.adapt_logits()
    member.attach_optimizer(optimizer := create_optimizer(wrapper.train()))
    for images, labels in BATCHES * (STEP_COUNT // len(BATCHES)):
        optimizer.zero_grad()
        wrapper.model(pixel_values=images, labels=labels).loss.backward()
        optimizer.step()
    assert wrapper.config.problem_type is None
    member.finish_round()
    assert_same_weights(member, train_member(paths[1], ModelWrapper(create(1))))
