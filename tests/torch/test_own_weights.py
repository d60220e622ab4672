"""A member's own classifier in a federation with a catalog and without an initial model."""

import copy

import peft
import pytest
import torch

import fedmerge.torch
from tests.torch.stream_training import CENTERS, CLASS_NAMES, Stream, create_model, read_update, train_batches

BATCHES = list(Stream([[0, 1, 2]] * 2))
PERMUTED_NAMES = ["salt", "apple", "rice", "milk"]


def create_catalog_federation(create_federation, model):
    torch.manual_seed(0)
    spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=CLASS_NAMES)
    return create_federation(4, spec=spec, importance="kronecker")


def create_config(create_federation, model):
    return create_catalog_federation(create_federation, model).config_paths["member-00"]


def start_member(config, model, class_names, **options):
    (member := fedmerge.torch.Member(config, model, BATCHES, class_names=class_names)).start_round(**options)
    return member


def train_member(member, epoch_count=1):
    member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
    train_batches(member, member.model, optimizer, BATCHES * epoch_count)


UNTRAINED_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Predictions at chance level show no row order."
)


@pytest.mark.parametrize(
    ("label_count", "epoch_count"), [(3, 0), (3, 20), (4, 20), pytest.param(4, 0, marks=UNTRAINED_XFAIL)]
)
def test_logits_of_the_labels_survive_the_start_and_a_restart(create_federation, label_count, epoch_count):
    config, model = create_config(create_federation, create_model()), create_model(label_count)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for inputs, labels in BATCHES * epoch_count:
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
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


@pytest.mark.parametrize("event", ["restart", "cancellation", "new_class"])
def test_checkpoint_keeps_the_rows_of_the_catalog_in_a_new_first_round(create_federation, event):
    federation = create_catalog_federation(create_federation, create_model())
    config = federation.config_paths["member-00"]
    train_member(member := start_member(config, create_model(), PERMUTED_NAMES), epoch_count=20)
    (model := create_model()).load_state_dict(member.model.state_dict())
    expected = model(CENTERS)
    if event == "cancellation":
        federation.operator.cancel_round(round_number=member.finish_round().round, reason="Absent members.")
    elif event == "new_class":
        federation.operator.add_classes(["tea"])
    start_member(config, model, PERMUTED_NAMES, restart=event != "cancellation")
    torch.testing.assert_close(model(CENTERS)[:, :4], expected)


@pytest.mark.parametrize("row_count", [3, 6])
def test_peft_model_with_its_own_class_count_uploads_the_catalog(create_federation, row_count):
    def create_lora_model(class_count):
        adapters = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["2"])
        return peft.get_peft_model(create_model(class_count), adapters)

    config = create_config(create_federation, create_lora_model(4))
    train_member(member := start_member(config, create_lora_model(row_count), PERMUTED_NAMES[:3]))
    member.finish_round()
    assert read_update(member).class_names == tuple(CLASS_NAMES)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Under 10 samples show the row order.")
def test_two_swapped_labels_of_many_keep_their_predictions(create_federation):
    names, inputs = [f"product-{index}" for index in range(200)], torch.eye(200)
    model = torch.nn.Sequential(torch.nn.Linear(200, 200), torch.nn.ReLU(), torch.nn.Linear(200, 200))
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=names)
    config = create_federation(4, spec=spec, importance="kronecker").config_paths["member-00"]
    for layer in model[::2]:
        layer.load_state_dict({"weight": torch.linspace(2, 4, 200).diag(), "bias": torch.zeros(200)})
    batches, label_names = [(inputs, torch.arange(200))], [names[1], names[0], *names[2:]]
    (member := fedmerge.torch.Member(config, model, batches, class_names=label_names)).start_round()
    assert model(inputs)[:, member.label_rows].argmax(dim=1).tolist() == list(range(200))
