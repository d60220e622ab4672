"""A member's own classifier in a federation with a catalog and without an initial model."""

import copy

import peft
import pytest
import torch

import fedmerge.torch
from tests.torch.stream_training import CENTERS, CLASS_NAMES, Stream, create_model, read_update, train_batches

BATCHES = list(Stream([[0, 1, 2]] * 2))
PERMUTED_NAMES = ["salt", "apple", "rice", "milk"]


def create_config(create_federation, model):
    spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=CLASS_NAMES)
    return create_federation(4, spec=spec, importance="kronecker").config_paths["member-00"]


def start_member(config, model, class_names, **options):
    (member := fedmerge.torch.Member(config, model, BATCHES, class_names=class_names)).start_round(**options)
    return member


def train_member(member):
    member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
    train_batches(member, member.model, optimizer, BATCHES)


@pytest.mark.parametrize("label_count", [3, 4])
def test_logits_of_the_labels_survive_the_start_and_a_restart(create_federation, label_count):
    config, model = create_config(create_federation, create_model()), create_model(label_count)
    expected = model(CENTERS)
    for _ in range(2):
        member = start_member(config, model, PERMUTED_NAMES[:label_count], restart=True)
        torch.testing.assert_close(model(CENTERS)[:, member.label_rows], expected)


def test_checkpoint_of_the_round_keeps_the_rows_of_the_catalog(create_federation):
    config = create_config(create_federation, create_model())
    train_member(member := start_member(config, create_model(), PERMUTED_NAMES))
    (model := create_model()).load_state_dict(state := copy.deepcopy(member.model.state_dict()))
    start_member(config, model, PERMUTED_NAMES)
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)


@pytest.mark.parametrize("row_count", [3, 6])
def test_peft_model_with_its_own_class_count_uploads_the_catalog(create_federation, row_count):
    def create_lora_model(class_count):
        adapters = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["2"])
        return peft.get_peft_model(create_model(class_count), adapters)

    config = create_config(create_federation, create_lora_model(4))
    train_member(member := start_member(config, create_lora_model(row_count), PERMUTED_NAMES[:3]))
    member.finish_round()
    assert read_update(member).class_names == tuple(CLASS_NAMES)
