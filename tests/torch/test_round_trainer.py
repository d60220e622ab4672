"""What a round's trainer gives the model before the training, and what it takes from it afterwards."""

from typing import NamedTuple

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from fedmerge import Client, FedmergeError, read_model
from fedmerge.formats.mean_step import MeanStep
from fedmerge.importance.class_statistics import ClassStatistics
from fedmerge.torch import Member, derive_spec
from fedmerge.torch.member.optimizer_hooks import CorrectionSchedule, StepHooks
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_model,
    train_batches,
)

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))


def create_trainer(model):
    return RoundTrainer(model, BATCHES, lambda: np.full(4, 125), CLASS_NAMES)


@pytest.mark.parametrize("is_frozen", [False, True], ids=["not-in-optimizer", "frozen-after-start"])
def test_untrained_layer_is_uploaded_without_the_round_momentum(create_federation, tmp_path, is_frozen):
    federation = CatalogFederation(create_federation, tmp_path)
    federation.run_round()
    client, model = Client(federation.paths[0]), create_model()
    version = client.get_version()
    path, mean_step = client.download_model(version), MeanStep.load(client.download_mean_step(version))
    trainer = create_trainer(model)
    trainer.start_round(StartingPoint(client.get_spec(), version, path, mean_step))
    start_weight = model[0].weight.detach().clone()
    assert not np.array_equal(start_weight, read_model(path)["0.weight"])

    model[0].requires_grad_(not is_frozen)
    trainer.attach_optimizer(optimizer := torch.optim.AdamW((model if is_frozen else model[2]).parameters()))
    train_batches(trainer, model, optimizer, BATCHES)
    assert trainer.finish_round().omitted_names == {"0.weight", "0.bias"}
    assert torch.equal(model[0].weight, start_weight)


class Output(NamedTuple):
    logits: torch.Tensor
    loss: torch.Tensor


class CosineClassifier(nn.Module):
    def __init__(self, create_output):
        super().__init__()
        self.hidden, self.weight = nn.Linear(6, 12), nn.Parameter(torch.randn(4, 12))
        self.create_output = create_output

    def forward(self, inputs, labels=None):
        features = functional.normalize(self.hidden(inputs).relu())
        logits = 16 * functional.linear(features, functional.normalize(self.weight))
        if labels is None:
            return logits
        self.loss = functional.cross_entropy(logits - functional.one_hot(labels, 4), labels)
        return self.create_output(logits=logits, loss=self.loss)


@pytest.mark.parametrize("create_output", [dict, Output])
@pytest.mark.parametrize("ignored_label", [3, -100], ids=["retired", "unlabeled"])
def test_loss_of_the_model_does_not_train_an_ignored_label_as_the_first_class(ignored_label, create_output):
    model = CosineClassifier(create_output)
    spec = derive_spec(model, CENTERS, class_names=CLASS_NAMES).replace_retired_classes(CLASS_NAMES[3:])
    create_trainer(model).start_round(StartingPoint(spec, 0, copy_model_arrays(model)))

    def compute_gradient(labels):
        model(CENTERS[: len(labels)], torch.tensor(labels))
        return torch.autograd.grad(model.loss, model.weight)[0]

    labels = [1, 2, ignored_label, ignored_label]
    assert not compute_gradient(labels).any()  # This call shows that the model has a loss.
    assert compute_gradient(labels[:2]).any()
    torch.testing.assert_close(compute_gradient(labels), compute_gradient(labels[:2]))
    assert not compute_gradient(labels[2:]).any()


def test_parameter_without_a_gradient_gets_no_drift_correction():
    model = create_model()
    start = copy_model_arrays(model)
    hooks = StepHooks(model, None)
    corrections = {name: np.ones_like(array) for name, array in start.items()}
    hooks.schedule = CorrectionSchedule(corrections, dict.fromkeys(start, 1e-6))
    hooks.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), 1e-6))
    model[2](model[:2](CENTERS).detach()).sum().backward()
    optimizer.step()
    changes = {name: (array - start[name]).mean() for name, array in copy_model_arrays(model).items()}
    assert (changes["0.weight"], changes["2.weight"]) == (0, pytest.approx(1, abs=1e-3))


class ColumnClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.weight = nn.Linear(6, 12), nn.Parameter(torch.randn(12, 4))

    def forward(self, inputs):
        return self.hidden(inputs).relu() @ self.weight


def test_head_with_one_column_per_class_starts_without_an_initial_model():
    model = ColumnClassifier()
    weight = model.weight.detach().clone()
    create_trainer(model).start_round(StartingPoint(derive_spec(model, CENTERS, class_names=CLASS_NAMES)))
    assert torch.equal(model.weight, weight)


class AveragedHeads(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.first, self.second = nn.Linear(6, 12), nn.Linear(12, 4), nn.Linear(12, 4)
        for parameter in self.first.parameters():
            nn.init.zeros_(parameter)

    def forward(self, inputs):
        features = self.hidden(inputs).relu()
        return (self.first(features) + self.second(features)) / 2


def test_one_of_two_averaged_heads_is_not_taken_for_the_classifier():
    assert derive_spec(AveragedHeads(), CENTERS).classifier is None
    with pytest.raises(FedmergeError, match="no_classifier"):
        derive_spec(AveragedHeads(), CENTERS, class_names=CLASS_NAMES)


def test_feature_map_is_finite_if_the_products_of_the_base_features_underflow():
    generator = np.random.default_rng(0)
    features, labels = generator.standard_normal((400, 8), np.float32), np.arange(400) % 4
    base_features = np.float32(1e-25) * generator.random((400, 8), np.float32)
    statistics = ClassStatistics(features, labels, 4, base_features)
    statistics.add_samples(features, labels, 2 * base_features)
    arrays = statistics.compute_arrays()
    assert all(np.isfinite(array.astype(np.float32)).all() for array in arrays.values())


def test_load_version_in_the_round_loop_uploads_the_training_first(create_federation, tmp_path):
    federation, model = CatalogFederation(create_federation, tmp_path), create_model()
    member = Member(federation.paths[0], model, BATCHES, class_names=CLASS_NAMES)
    for _ in member.iterate_rounds(round_count=1):
        with pytest.raises(FedmergeError, match="after the training"):
            member.load_version()
        train_batches(member, model, torch.optim.AdamW(model.parameters()), BATCHES)
        member.load_version()
    assert member.client.get_status().accepted_members == ("member-00",)


def test_configuration_that_was_read_during_a_round_does_not_stop_the_next(create_federation, tmp_path):
    federation = CatalogFederation(create_federation, tmp_path)
    process = TrainingProcess(federation.paths[3], BATCHES).train_batches(BATCHES)
    process.member.client.get_training_config()
    process.finish_round()
    federation.operator.change_training_config({"epochs": 2})
    federation.run_round(range(3))
    assert process.member.start_round().number == 1
