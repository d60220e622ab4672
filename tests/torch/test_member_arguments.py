"""The update and the scores call the model with the same inputs as the training loop."""

from collections import UserDict, namedtuple
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
import torch
from torch import nn

import fedmerge.torch
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    create_model,
    read_update,
)

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))
OFFSET = 0.5
DICTIONARY_BATCHES = [
    {"inputs": inputs, "offsets": torch.full_like(inputs, OFFSET), "index": labels, "labels": labels}
    for inputs, labels in BATCHES
]


class OffsetModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = create_model()

    def forward(self, inputs, offsets=0, unused=None, margin_labels=None):
        logits = self.layers(inputs + offsets)
        return logits if margin_labels is None else logits - nn.functional.one_hot(margin_labels, 4)


class KeywordWrapper(nn.Module):
    """Like a ``PeftModel``, it names only some of the wrapped model's parameters."""

    def __init__(self):
        super().__init__()
        self.wrapped = OffsetModel()

    def forward(self, inputs, **kwargs):
        return self.wrapped(inputs, **kwargs)


class OffsetStream:
    def __iter__(self):
        for inputs, labels in Stream([[0, 1, 2, 3]] * 20):
            yield (inputs, torch.full_like(inputs, OFFSET)), labels


@dataclass(slots=True)
class SlottedBatch:
    inputs: torch.Tensor
    labels: torch.Tensor


class DelegatingBatch:
    def __init__(self, **fields):
        self.fields = fields

    def __getattr__(self, name):
        if name not in self.fields:
            raise AttributeError(name)
        return self.fields[name]


class AttributeDictionary(dict):
    def __init__(self, **fields):
        super().__init__(fields)
        self.__dict__ = self


class SizedBatch(namedtuple("SizedBatch", ["inputs", "labels", "sample_count"])):
    def __new__(cls, inputs, labels):
        return super().__new__(cls, inputs, labels, len(labels))


class InitializedBatch(namedtuple("InitializedBatch", ["inputs", "labels"])):
    def __init__(self, inputs, labels):
        self.divisor = 2


def start_member(create_federation, directory, loader, **options):
    model = OffsetModel()
    federation = CatalogFederation(create_federation, directory, model)
    member = fedmerge.torch.Member(federation.paths[0], model, loader, class_names=CLASS_NAMES, **options)
    member.start_round()
    optimizer = torch.optim.SGD(model.parameters())
    member.attach_optimizer(optimizer)
    return member, model, optimizer


def test_dictionary_batch_reaches_a_wrapped_model_through_kwargs():
    model = KeywordWrapper()
    pairs = [((batch["inputs"], batch["offsets"]), batch["labels"]) for batch in DICTIONARY_BATCHES]
    actual = fedmerge.torch.create_update(model, DICTIONARY_BATCHES).arrays
    expected = fedmerge.torch.create_update(model.wrapped, pairs).arrays
    assert actual["kronecker/wrapped.layers.0/input_mean"] == pytest.approx(
        expected["kronecker/layers.0/input_mean"]
    )


def test_recorded_keyword_arguments_are_matched_by_name(create_federation, tmp_path):
    member, model, optimizer = start_member(create_federation, tmp_path, OffsetStream())
    for (inputs, offsets), labels in OffsetStream():
        logits = model(inputs=inputs, unused=-offsets, offsets=offsets, margin_labels=labels)
        member.compute_loss(logits, labels).backward()
        optimizer.step()
    member.finish_round()
    input_mean = read_update(member).arrays["kronecker/layers.0/input_mean"]
    assert input_mean == pytest.approx(CENTERS[:4].mean(dim=0).numpy() + OFFSET, abs=0.2)


@pytest.mark.parametrize("check_inputs", [True, False])
@pytest.mark.parametrize(
    ("loader", "keywords", "subject"),
    [
        (BATCHES, {"offsets": DICTIONARY_BATCHES[0]["offsets"]}, "the training loop"),
        (DICTIONARY_BATCHES, {}, "a batch of loader"),
    ],
    ids=["loop", "loader"],
)
def test_argument_that_only_the_loop_or_the_loader_has_is_refused_before_the_first_step(
    create_federation, tmp_path, loader, keywords, subject, check_inputs
):
    member, model, optimizer = start_member(create_federation, tmp_path, loader, check_inputs=check_inputs)
    inputs, labels = BATCHES[0]
    member.compute_loss(model(inputs, **keywords), labels).backward()
    for call in (optimizer.step, member.finish_round):
        if check_inputs:
            with pytest.raises(fedmerge.InvalidInputError, match=rf"Only {subject} .*\['offsets'\]"):
                call()
        else:
            call()


def test_argument_of_the_loop_that_changes_only_later_batches_is_refused(create_federation, tmp_path):
    member, model, optimizer = start_member(create_federation, tmp_path, BATCHES)
    with pytest.raises(fedmerge.InvalidInputError, match=r"Only the training loop .*\['offsets'\]"):
        for index, (inputs, labels) in enumerate(BATCHES):
            logits = model(inputs, offsets=torch.full_like(inputs, index * OFFSET))
            member.compute_loss(logits, labels).backward()
            optimizer.step()
        member.finish_round()


@pytest.mark.parametrize("batch_type", [dict, UserDict, SimpleNamespace, SlottedBatch])
@pytest.mark.parametrize("parameter_name", ["unpack_batch", "loss_function"])
def test_function_that_modifies_its_batch_gives_the_update_of_a_pure_one(batch_type, parameter_name):
    class RawStream:
        def __iter__(self):
            return (batch_type(inputs=2 * inputs, labels=labels) for inputs, labels in BATCHES)

    def unpack_batch(batch):
        if isinstance(batch, dict | UserDict):
            return batch.pop("inputs").div_(2), batch.pop("labels")
        batch.inputs = batch.inputs / 2
        return batch.inputs, batch.labels

    def compute_loss(model, batch):
        inputs, labels = batch if isinstance(batch, tuple) else unpack_batch(batch[1])
        return nn.functional.cross_entropy(model(inputs), labels)

    model = create_model()
    if parameter_name == "unpack_batch":
        actual = fedmerge.torch.create_update(model, RawStream(), sample_count=500, unpack_batch=unpack_batch)
        expected = fedmerge.torch.create_update(model, BATCHES)
    else:
        loader = [[torch.zeros(250), batch] for batch in RawStream()]
        actual = fedmerge.torch.create_update(model, loader, loss_function=compute_loss)
        expected = fedmerge.torch.create_update(model, BATCHES, loss_function=compute_loss)
    assert actual.digest == expected.digest


@pytest.mark.parametrize("batch_type", [DelegatingBatch, AttributeDictionary, SizedBatch])
def test_batch_with_custom_construction_or_attribute_access_is_copied(batch_type):
    def unpack_batch(batch):
        (batch["inputs"] if isinstance(batch, dict) else batch.inputs).div_(2)
        return batch.inputs, batch.labels

    model, loader = (
        create_model(),
        [batch_type(inputs=2 * inputs, labels=labels) for inputs, labels in BATCHES],
    )
    actual = fedmerge.torch.create_update(model, loader, unpack_batch=unpack_batch)
    assert actual.digest == fedmerge.torch.create_update(model, BATCHES).digest


def test_copy_of_a_named_tuple_has_its_instance_attributes():
    model, loader = create_model(), [InitializedBatch(2 * inputs, labels) for inputs, labels in BATCHES]
    actual = fedmerge.torch.create_update(
        model, loader, unpack_batch=lambda batch: (batch.inputs.div_(batch.divisor), batch.labels)
    )
    assert actual.digest == fedmerge.torch.create_update(model, BATCHES).digest
