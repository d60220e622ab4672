"""A small product recognizer, and synthetic samples on which it has to learn its features."""

import hashlib
import itertools
from functools import cache

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, TensorDataset

from tests.scenario.losses import COSINE_SCALE, add_angular_margin
from tests.scenario.plan import INITIAL_CLASS_COUNT
from tests.support.catalogs import create_class_names

CLASS_NAMES = create_class_names(128)
INPUT_WIDTH = 24
_SIGNAL_WIDTH = 12
_ADAPTER_RANK = 4
_BATCH_SIZE = 64
_TEST_SAMPLES_PER_CLASS = 50
_REFERENCE_SAMPLE_COUNT = 512


class AdaptedLinear(nn.Module):
    """A frozen linear layer plus a trainable product of low rank, as in LoRA."""

    def __init__(self, input_width, output_width):
        super().__init__()
        self.base = nn.Linear(input_width, output_width).requires_grad_(False)
        self.down = nn.Linear(input_width, _ADAPTER_RANK, bias=False)
        self.up = nn.Linear(_ADAPTER_RANK, output_width, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, inputs):
        return self.base(inputs) + self.up(self.down(inputs))


class Recognizer(nn.Module):
    def __init__(self, plan, class_count):
        super().__init__()
        linear = AdaptedLinear if plan.tuning_method == "adapters" else nn.Linear
        normalization = {"none": nn.Identity, "layer": nn.LayerNorm, "batch": nn.BatchNorm1d}
        width = plan.hidden_width
        self.backbone = nn.Sequential(
            linear(INPUT_WIDTH, width),
            nn.ReLU(),
            linear(width, width),
            normalization[plan.normalization](width),
            nn.ReLU(),
        )
        if plan.tuning_method == "frozen_stem":
            self.backbone[0].requires_grad_(False)
        if plan.has_unused_head:
            self.unused_head = nn.Linear(width, 3)
        self.task_kind = plan.task_kind
        if plan.task_kind == "detector":
            self.box_head = nn.Linear(width, 4)
        has_bias = plan.task_kind != "arcface" and (plan.has_loss_function or plan.head_kind == "linear")
        self.classifier = nn.Linear(width, class_count, has_bias)

    def forward(self, inputs, labels=None):
        features = self.backbone(inputs)
        if self.classifier.bias is None:
            cosines = functional.linear(*map(functional.normalize, (features, self.classifier.weight)))
            return COSINE_SCALE * (cosines if labels is None else add_angular_margin(cosines, labels))
        outputs = self.classifier(features)
        if self.task_kind == "detector":
            return {"logits": outputs, "boxes": self.box_head(features)}
        return functional.normalize(outputs) if self.task_kind == "embedding" else outputs


def compute_class_scores(model, inputs):
    """Return [samples, classes]. An embedding is compared with the mean one of each class's gallery."""
    outputs = model(inputs)
    if model.task_kind == "embedding":
        gallery_labels = np.arange(INITIAL_CLASS_COUNT).repeat(_TEST_SAMPLES_PER_CLASS)
        gallery = model(_draw_inputs(np.random.default_rng(2), gallery_labels))
        return outputs @ functional.normalize(gallery.unflatten(0, (INITIAL_CLASS_COUNT, -1)).mean(1)).T
    return outputs["logits"] if model.task_kind == "detector" else outputs


class _BatchStream(IterableDataset):
    """Has neither a length nor targets, like a stream from shards."""

    def __init__(self, batches, is_endless):
        self._batches, self._is_endless = batches, is_endless

    def __iter__(self):
        return itertools.cycle(self._batches) if self._is_endless else iter(self._batches)


@cache
def _create_geometry():
    """Return the class means, (class count, INPUT_WIDTH), and a rotation that hides their subspace."""
    generator = np.random.default_rng(0)
    means = generator.standard_normal((len(CLASS_NAMES), _SIGNAL_WIDTH))
    rotation, _ = np.linalg.qr(generator.standard_normal((INPUT_WIDTH, INPUT_WIDTH)))
    return np.pad(means, ((0, 0), (0, INPUT_WIDTH - _SIGNAL_WIDTH))), rotation


def _draw_inputs(generator, class_indices):
    means, rotation = _create_geometry()
    deviations = np.where(np.arange(INPUT_WIDTH) < _SIGNAL_WIDTH, 0.4, 0.8)
    noise = deviations * generator.standard_normal((len(class_indices), INPUT_WIDTH))
    return torch.from_numpy((means[class_indices] + noise) @ rotation).float()


def draw_samples(seed, member_index, class_indices, sample_count):
    """Return inputs, and labels that index ``class_indices``. A member's class frequencies spread 6x."""
    generator, class_indices = np.random.default_rng(seed), np.array(class_indices)
    frequencies = 6 ** np.random.default_rng(member_index).random(len(CLASS_NAMES))[class_indices]
    labels = generator.choice(len(class_indices), sample_count, p=frequencies / frequencies.sum())
    return _draw_inputs(generator, class_indices[labels]), torch.from_numpy(labels)


def draw_reference_inputs(seed):
    """Return unlabelled samples of all classes, also of those that no catalog has yet."""
    generator = np.random.default_rng(seed)
    return _draw_inputs(generator, generator.integers(len(CLASS_NAMES), size=_REFERENCE_SAMPLE_COUNT))


def split_batches(inputs, labels):
    batch_count = len(labels) // _BATCH_SIZE
    return list(zip(inputs.tensor_split(batch_count), labels.tensor_split(batch_count), strict=True))


def create_loader(kind, inputs, labels, rank, rank_count):
    """Return the shard of ``rank``. A grouped stream is endless, and yields the even labels first."""
    if kind == "data_loader":
        dataset = TensorDataset(inputs, labels)
        sampler = DistributedSampler(dataset) if rank_count > 1 else None
        return DataLoader(dataset, _BATCH_SIZE, shuffle=sampler is None, sampler=sampler, drop_last=True)
    order = (labels % 2).argsort(stable=True) if kind == "grouped_stream" else torch.arange(len(labels))
    batches = split_batches(inputs[order[rank::rank_count]], labels[order[rank::rank_count]])
    return batches if kind == "list" else DataLoader(_BatchStream(batches, kind != "stream"), batch_size=None)


def evaluate_model(model, row_names):
    """Return each row's accuracy on test samples of its class, and the classes that the model predicts.

    ``weight_digest`` omits the rows of added classes, which a member's model has before a version does.
    """
    digest, row_names = hashlib.sha256(), row_names or CLASS_NAMES[:INITIAL_CLASS_COUNT]
    for name, tensor in model.state_dict().items():
        digest.update(
            (tensor[:INITIAL_CLASS_COUNT] if name.startswith("classifier.") else tensor).numpy().tobytes()
        )
    labels = np.arange(len(row_names)).repeat(_TEST_SAMPLES_PER_CLASS)
    class_indices = np.array([CLASS_NAMES.index(name) for name in row_names])
    with torch.no_grad():
        logits = compute_class_scores(
            model.eval(), _draw_inputs(np.random.default_rng(1), class_indices[labels])
        )
    predictions = logits.argmax(1).numpy()
    accuracies = (predictions == labels).reshape(len(row_names), -1).mean(1)
    return {
        "accuracies": dict(zip(row_names, accuracies.tolist(), strict=True)),
        "predicted_classes": [row_names[index] for index in np.unique(predictions)],
        "weight_digest": digest.hexdigest(),
        "mean_confidence": logits.softmax(1).max(1).values.mean().item(),
    }
