"""What a round's trainer gives the model before the training, and what it takes from it afterwards."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from fedmerge import Client, FedmergeError, read_model
from fedmerge.formats.mean_step import MeanStep
from fedmerge.importance.class_statistics import ClassStatistics
from fedmerge.torch import Member, derive_spec
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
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


class CosineClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.hidden, self.weight = nn.Linear(6, 12), nn.Parameter(torch.randn(4, 12))

    def forward(self, inputs, labels=None):
        features = functional.normalize(self.hidden(inputs).relu())
        logits = 16 * functional.linear(features, functional.normalize(self.weight))
        return {"logits": logits} | (
            {} if labels is None else {"loss": functional.cross_entropy(logits, labels)}
        )


@pytest.mark.parametrize("ignored_label", [3, -100], ids=["retired", "unlabeled"])
def test_loss_of_the_model_does_not_train_an_ignored_label_as_the_first_class(ignored_label):
    model = CosineClassifier()
    spec = derive_spec(model, CENTERS, class_names=CLASS_NAMES).replace_retired_classes(CLASS_NAMES[3:])
    create_trainer(model).start_round(StartingPoint(spec, 0, copy_model_arrays(model)))
    inputs, labels = CENTERS[:3], torch.tensor([1, 2, ignored_label])

    assert model(inputs, labels)["loss"] == 0  # This call shows that the model has a loss.
    output = model(inputs, labels)
    assert output["loss"].item() == pytest.approx(
        functional.cross_entropy(output["logits"][:2], labels[:2]).item()
    )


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
        member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters()))
        train_batches(member, model, optimizer, BATCHES)
        member.load_version()
    assert member.client.get_status().accepted_members == ("member-00",)
