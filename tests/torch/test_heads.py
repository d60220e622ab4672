"""Heads that are no plain linear layer: their recognition, their importance and their catalog."""

import copy
import math
import warnings

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

import fedmerge
from benchmarks.heads.models import HEADS, Classifier, MarginClassifier, create_classifier
from benchmarks.quality.metrics import compute_calibration_error
from fedmerge.formats.head import HeadSpec
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS
from fedmerge.torch import create_update, derive_spec, load_model
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.importance.classifier_fisher import sum_squared_gradients
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.head import measure_head
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.state import copy_model_arrays, get_state_tensors
from fedmerge.torch.personalization import personalize_model
from tests.support.catalogs import create_class_names

WIDTH = 24
CATALOG = create_class_names(12)


class FunctionHead(nn.Module):
    def __init__(self, function, shape):
        super().__init__()
        self.function, self.centers = function, nn.Parameter(torch.randn(shape))

    def forward(self, features, *labels):
        return self.function(features, self.centers, *labels)


class EmbeddingOrLogits(Classifier):
    def forward(self, inputs, label=None):
        return self.backbone(inputs) if label is None else self.head(self.backbone(inputs), label)


def add_margin_in_place(features, centers, labels):
    cosines = functional.normalize(features) @ functional.normalize(centers).T
    cosines[torch.arange(len(labels)), labels] -= 0.35
    return cosines.mul_(64)


def create_legacy_weight_norm(*sizes):
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        return nn.utils.weight_norm(nn.Linear(*sizes, bias=False))


def create_backbone():
    return nn.Sequential(nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, WIDTH))


def create_model(kind, class_count):
    torch.manual_seed(0)
    rows, columns = (class_count, WIDTH), (WIDTH, class_count)
    if kind in ("in_place_margin", "optional_labels"):
        model_type = MarginClassifier if kind == "in_place_margin" else EmbeddingOrLogits
        return model_type(create_backbone(), FunctionHead(add_margin_in_place, rows))
    heads = HEADS | {
        "legacy_weight_norm": create_legacy_weight_norm,
        "log_softmax": lambda *sizes: nn.Sequential(nn.Linear(*sizes), nn.LogSoftmax(dim=1)),
        "pooled_logits": lambda *_: nn.Sequential(
            nn.Unflatten(1, (6, 2, 2)), nn.Conv2d(6, class_count, 1), nn.AdaptiveAvgPool2d(1), nn.Flatten()
        ),
        "matmul": lambda *_: FunctionHead(torch.matmul, columns),
        "left_product": lambda *_: FunctionHead(lambda x, w: (w @ x.T).T / math.sqrt(WIDTH), rows),
        "einsum": lambda *_: FunctionHead(
            lambda x, w: torch.einsum("nd,cd->nc", x, functional.normalize(w)), rows
        ),
        "similarity": lambda *_: FunctionHead(
            lambda x, w: 20 * functional.cosine_similarity(x[:, None], w, 2), rows
        ),
        "late_division": lambda *_: FunctionHead(
            lambda x, w: 8 * torch.mm(x, w) / x.norm(dim=1, keepdim=True) / w.norm(dim=0), columns
        ),
    }
    return create_classifier(create_backbone(), heads[kind](WIDTH, class_count))


TRAINED_KINDS = ["linear", "scaled", "weight_norm", "convolution", "cosine", "temperature", "arcface"]
OTHER_KINDS = [
    *("legacy_weight_norm", "log_softmax", "pooled_logits", "matmul", "left_product", "einsum"),
    *("similarity", "late_division", "in_place_margin", "optional_labels"),
]


@pytest.mark.parametrize("class_count", [2, WIDTH])
@pytest.mark.parametrize("kind", TRAINED_KINDS + OTHER_KINDS)
def test_features_and_rows_of_a_recognized_head_give_its_logits(kind, class_count):
    model = create_model(kind, class_count).eval()
    spec = derive_spec(model, torch.zeros(1, 16), class_names=create_class_names(class_count))
    assert ModelSpec.decode_stored(spec.content).head == spec.head
    assert (b'"head":' in spec.content) == (kind != "linear")
    assert "backbone.0" in spec.group_sizes
    batch, tensors = Batch(torch.randn(8, 16), torch.zeros(8)), get_state_tensors(model)
    function = measure_head(model, spec, tensors, batch.inputs[:2])
    features, logits = function.compute_features(model, batch)
    expected = functional.linear(features, *function.compute_linear_layer(tensors))
    torch.testing.assert_close(logits.log_softmax(1), expected.log_softmax(1), atol=1e-3, rtol=1e-4)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, w: (x @ w.T).tanh(),
        lambda x, w: x @ w.T - w.square().sum(dim=1),
        lambda x, w: x @ functional.normalize(w, dim=0).T,
        lambda x, w: (x @ w.T).unflatten(1, (-1, 2)).amax(dim=2),
        lambda x, w: (x @ w.T).flip(1),
        lambda x, w: x @ w.T + 4 * x[:, :12],
    ],
)
def test_other_functions_of_a_product_are_no_head(function):
    torch.manual_seed(0)
    model = Classifier(create_backbone(), FunctionHead(function, (12, WIDTH)))
    assert derive_spec(model, torch.randn(2, 16)).classifier is None


@pytest.mark.parametrize(
    "change", [{"weight": "backbone.0.weight"}, {"bias": "head.weight"}, {"magnitude": "x"}]
)
def test_spec_with_a_wrong_head_is_refused(change):
    document = derive_spec(create_model("cosine", 5), torch.randn(2, 16)).model_dump()
    assert document["head"] == HeadSpec(weight="head.weight", normalizes_rows=True).model_dump()
    with pytest.raises(fedmerge.InvalidInputError, match="head does not describe"):
        ModelSpec.parse_document(document | {"head": document["head"] | change}, "invalid_spec", "The spec")


@pytest.mark.parametrize("kind", TRAINED_KINDS[1:])
def test_fisher_of_a_head_equals_that_of_autograd(kind):
    model, batch, probe = create_model(kind, 5), Batch(torch.randn(6, 16), torch.zeros(6)), torch.randn(6, 5)
    tensors = get_state_tensors(model)
    function = measure_head(model, derive_spec(model, batch.inputs), tensors, batch.inputs)
    sums = sum_squared_gradients(function, tensors, function.compute_features(model, batch)[0], probe)
    losses = (compute_logits(model, batch) * probe).sum(dim=1)
    for name in function.head.tensor_names:
        expected = sum(torch.autograd.grad(loss, tensors[name], retain_graph=True)[0] ** 2 for loss in losses)
        torch.testing.assert_close(sums[name], expected.flatten(), rtol=1e-3, atol=1e-4)


@pytest.mark.parametrize("importance", ["kronecker", "diagonal"])
def test_stored_spec_without_the_head_accepts_updates_that_describe_it(importance):
    model, inputs = create_model("cosine", 4), torch.randn(64, 16)
    spec = derive_spec(model, inputs).model_copy(update={"classifier": None, "head": None})
    base = copy_model_arrays(model)
    model.head.weight.data += 0.01
    update = create_update(model, [(inputs, torch.arange(64) % 4)], base_model=base, importance=importance)
    assert CLASS_STATISTIC_KEYS.means in update.arrays
    result = fedmerge.merge_updates(spec, [update], base_model=base, thread_count=1)
    np.testing.assert_array_equal(result.tensors["head.weight"], model.head.weight.detach())


def test_frozen_weight_norm_head_keeps_its_bits():
    model, inputs = create_model("weight_norm", 4), torch.randn(64, 16)
    model.head.parametrizations.weight.original0.data *= 3
    base, updates = copy_model_arrays(model), []
    for _ in range(3):
        model.backbone[0].weight.data += 0.01 * torch.randn(32, 16)
        updates.append(create_update(model, [(inputs, torch.arange(64) % 4)], base_model=base))
    tensors = fedmerge.merge_updates(derive_spec(model, inputs), updates, base_model=base).tensors
    for name in filter(lambda name: name.startswith("head."), base):
        np.testing.assert_array_equal(tensors[name], base[name])


@pytest.mark.parametrize(
    ("kind", "importance"),
    [*((kind, "kronecker") for kind in TRAINED_KINDS[1:]), ("linear", "diagonal"), ("arcface", "diagonal")],
)
def test_head_is_fitted_calibrated_and_personalized_while_the_catalog_changes(kind, importance):
    """Round 2 adds classes 10 and 11, and round 3 retires class 0."""

    def draw_samples(classes, sample_count):
        labels = torch.tensor(classes)[torch.randperm(sample_count) % len(classes)]
        return Batch(centers[labels] + torch.randn(sample_count, 16), labels)

    def create_trainer(classes):
        samples = draw_samples(classes, 768)
        batches = list(zip(samples.inputs.split(32), samples.labels.split(32), strict=True))
        return RoundTrainer(copy.deepcopy(model), batches, samples.labels.bincount().numpy, CATALOG)

    def train_member(trainer):
        trainer.state = trainer.state.add_mean_step(start.mean_step)
        assert bool(trainer.state.corrections) == (start.version > 0)
        trainer.start_round(start, importance)
        optimizer = torch.optim.AdamW(trainer.model.train().parameters(), 0.003)
        trainer.attach_optimizer(optimizer)
        for inputs, labels in trainer.loader * 3:
            optimizer.zero_grad()
            trainer.compute_loss(trainer.model.compute_training_logits(inputs, labels), labels).backward()
            optimizer.step()
        return trainer.finish_round(importance=importance, noise_seed=0)

    @torch.no_grad()
    def classify_samples(arrays, classes):
        load_model(model, arrays)
        samples = draw_samples(classes, 4000)
        confidences, predictions = compute_logits(model.eval(), samples).softmax(dim=1).max(dim=1)
        is_correct = (predictions == samples.labels).float()
        return float(is_correct.mean()), compute_calibration_error(is_correct, confidences)

    model, centers = create_model(kind, 10), torch.randn(12, 16)
    stocks = [[(3 * index + offset) % 12 for offset in range(6)] for index in range(4)]
    trainers, arrays, mean_step = list(map(create_trainer, stocks)), copy_model_arrays(model), None
    first_spec = derive_spec(model, centers, class_names=CATALOG[:10])
    spec = first_spec.resize_classifier(12, CATALOG)
    for number, round_spec in enumerate([first_spec, spec, spec.replace_retired_classes(CATALOG[:1])]):
        start = StartingPoint(round_spec, number, arrays, mean_step)
        updates = list(map(train_member, trainers))
        result = fedmerge.merge_updates(round_spec, updates, base_model=arrays, thread_count=1)
        arrays, mean_step = result.tensors, result.mean_step
    added = draw_samples([10, 11], 4000)
    best_accuracy = (torch.cdist(added.inputs, centers).argmin(dim=1) == added.labels).float().mean()
    for version in (arrays, result.refitted_classifier.apply_to(start.model)):
        accuracy, calibration_error = classify_samples(version, range(1, 12))
        assert accuracy > 0.9 and calibration_error < 0.05
        assert classify_samples(version, [10, 11])[0] > best_accuracy - 0.1
        assert classify_samples(version, [0])[0] == 0
    trainer = trainers[1]
    mapping = trainer.load_model(start.spec, arrays)
    personalized = personalize_model(
        trainer.model, start.spec, trainer.loader, None, None, mapping, trainer.compute_log_prior
    )
    assert classify_samples(personalized, stocks[1])[0] > classify_samples(arrays, stocks[1])[0]
    for version in (arrays, result.refitted_classifier.apply_to(start.model)):
        assert min(classify_samples(version, [label])[0] for label in range(1, 10)) > 0.7
    assert classify_samples(personalized, [0])[0] == 0
