"""Models that are not single-label classifiers, each with its loss, synthetic data and score.

``other_tasks_member.py`` trains them in a federation. Each class is a 4 x 4 tile, drawn under noise.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import DataLoader

TILES = torch.randn(64, 3, 4, 4, generator=torch.Generator().manual_seed(0))
EMBEDDING_WIDTH = 16


def create_encoder(output_count):
    layers = []
    for input_count, width, stride in ((3, 16, 1), (16, 32, 2), (32, 64, 1)):
        convolution = nn.Conv2d(input_count, width, 3, stride, padding=1, bias=False)
        layers += [convolution, nn.BatchNorm2d(width), nn.ReLU()]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, output_count))


def draw_image(labels, generator):
    """Return the sum of the classes' tiles, each repeated to 8 x 8 at a random offset, and noise."""
    image = torch.tensor(generator.normal(0, 1.0, (3, 8, 8)), dtype=torch.float32)
    for label in labels:
        image += TILES[label].tile(2, 2).roll(generator.integers(4, size=2).tolist(), (1, 2))
    return image


def compute_average_precision(confidences, is_correct, positive_count):
    hits = is_correct[confidences.argsort(descending=True)].float()
    return float((hits * hits.cumsum(0) / torch.arange(1, len(hits) + 1)).sum() / positive_count)


# Multi-label classification


def draw_multi_label_sample(frequencies, generator):
    labels = np.unique(generator.choice(len(frequencies), 2, p=frequencies))
    return draw_image(labels, generator), torch.zeros(len(frequencies)).index_fill(0, torch.tensor(labels), 1)


def compute_multi_label_loss(model, batch):
    images, targets = batch
    return functional.binary_cross_entropy_with_logits(model(images), targets)


def score_multi_label_model(model, loader):
    """Return the mean average precision of the classes that occur."""
    logits, targets = map(torch.cat, zip(*((model(images), rows) for images, rows in loader), strict=True))
    columns = [(scores, rows, rows.sum()) for scores, rows in zip(logits.T, targets.T, strict=True)]
    return float(np.mean([compute_average_precision(*column) for column in columns if column[2]]))


# Embeddings with retrieval, from a contrastive loss or an ArcFace head


def draw_single_label_sample(frequencies, generator):
    label = int(generator.choice(len(frequencies), p=frequencies))
    return draw_image([label], generator), label


def compute_contrastive_loss(model, batch):
    """Supervised contrastive loss: each sample is compared with all others of its batch."""
    images, labels = batch
    embeddings, is_self = functional.normalize(model(images)), torch.eye(len(labels), dtype=torch.bool)
    log_probabilities = (embeddings @ embeddings.T / 0.1).masked_fill(is_self, -1e4).log_softmax(dim=1)
    is_positive = (labels[:, None] == labels) & ~is_self
    return -((log_probabilities * is_positive).sum(dim=1) / is_positive.sum(dim=1).clamp(min=1)).mean()


def score_retrieval(model, loader):
    """Return the fraction of samples whose nearest other sample has the same class."""
    embeddings, labels = map(torch.cat, zip(*((model(images), rows) for images, rows in loader), strict=True))
    embeddings = functional.normalize(embeddings)
    neighbors = (embeddings @ embeddings.T).fill_diagonal_(-2).argmax(dim=1)
    return float((labels[neighbors] == labels).float().mean())


class ArcFaceModel(nn.Module):
    """Returns embeddings, or, given the labels, scaled cosines with an angular margin."""

    def __init__(self, margin=0.2):
        super().__init__()
        self.encoder, self.margin = create_encoder(EMBEDDING_WIDTH), margin
        self.centers = nn.Parameter(0.1 * torch.randn(len(TILES), EMBEDDING_WIDTH))

    def forward(self, images, labels=None):
        embeddings = functional.normalize(self.encoder(images))
        if labels is None:
            return embeddings
        angles = functional.linear(embeddings, functional.normalize(self.centers)).clamp(-0.999, 0.999).acos()
        return 16 * (angles + self.margin * functional.one_hot(labels, len(TILES))).cos()


def compute_arcface_loss(model, batch):
    images, labels = batch
    return functional.cross_entropy(model(images, labels), labels)


# Detection

DETECTION_CLASS_COUNT = 8
DETECTION_IMAGE_SIZE = 16


def create_detector():
    import transformers

    backbone = transformers.ResNetConfig(
        embedding_size=32, hidden_sizes=[32], depths=[1], layer_type="basic", out_features=["stage1"]
    )
    config = transformers.DetrConfig(
        backbone_config=backbone,
        num_labels=DETECTION_CLASS_COUNT,
        num_queries=4,
        d_model=32,
        encoder_layers=1,
        decoder_layers=1,
        encoder_attention_heads=4,
        decoder_attention_heads=4,
        encoder_ffn_dim=64,
        decoder_ffn_dim=64,
        dropout=0.0,
        init_std=0.15,
    )
    return transformers.DetrForObjectDetection(config).requires_grad_()


def draw_detection_sample(frequencies, generator):
    """Return an image with one or two objects of 8 x 8 pixels, and the target that DETR expects."""
    size = DETECTION_IMAGE_SIZE
    image = torch.tensor(generator.normal(0, 0.5, (3, size, size)), dtype=torch.float32)
    labels = generator.choice(len(frequencies), generator.integers(1, 3), p=frequencies)
    corners = generator.integers(size - 7, size=(len(labels), 2))
    for label, (left, top) in zip(labels, corners, strict=True):
        image[:, top : top + 8, left : left + 8] += TILES[label].tile(2, 2)
    boxes = torch.tensor(np.hstack([corners + 4, np.full_like(corners, 8)]) / size, dtype=torch.float32)
    return image, {"class_labels": torch.tensor(labels), "boxes": boxes}


def collate_detections(samples):
    images, targets = zip(*samples, strict=True)
    return {"pixel_values": torch.stack(images), "labels": list(targets)}


def compute_detection_loss(model, batch):
    return model(**batch).loss


def score_detector(model, loader):
    """Return the mean average precision of the classes that occur, at an intersection over union of 0.5."""
    from transformers.image_transforms import center_to_corners_format
    from transformers.loss.loss_for_object_detection import box_iou

    detections, true_labels = [], []
    for batch in loader:
        output = model(pixel_values=batch["pixel_values"])
        for logits, boxes, target in zip(output.logits, output.pred_boxes, batch["labels"], strict=True):
            confidences, labels = logits.softmax(dim=1)[:, :-1].max(dim=1)
            overlaps = box_iou(*map(center_to_corners_format, (boxes, target["boxes"])))[0]
            overlaps *= labels[:, None] == target["class_labels"]
            for query in confidences.argsort(descending=True):
                overlap, match = overlaps[query].max(dim=0)
                detections.append((float(labels[query]), float(confidences[query]), float(overlap >= 0.5)))
                if overlap >= 0.5:
                    overlaps[:, match] = 0
            true_labels += target["class_labels"].tolist()
    rows = torch.tensor(detections)
    precisions = [
        compute_average_precision(*rows[rows[:, 0] == label, 1:].T, true_labels.count(label))
        for label in set(true_labels)
    ]
    return float(np.mean(precisions))


def train_model(model, loader, loss_function, optimizer, epoch_count=2):
    model.train()
    for _ in range(epoch_count):
        for batch in loader:
            optimizer.zero_grad()
            loss_function(model, batch).backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()


class Task(NamedTuple):
    class_count: int
    create_model: Callable
    draw_sample: Callable
    loss_function: Callable
    score_function: Callable
    collate: Callable | None = None
    learning_rate: float = 0.01

    def create_loader(self, frequencies, sample_count, generator):
        samples = [self.draw_sample(frequencies, generator) for _ in range(sample_count)]
        return DataLoader(samples, batch_size=32, shuffle=True, collate_fn=self.collate)

    def create_member_loaders(self, seed):
        """Return a training loader and a held-out loader, in which a few classes dominate."""
        generator = np.random.default_rng(seed)
        frequencies = generator.dirichlet(np.full(self.class_count, 0.2))
        return [
            self.create_loader(frequencies, size, generator) for size in (32 * generator.integers(8, 24), 128)
        ]


TASKS = {
    "detector": Task(
        DETECTION_CLASS_COUNT,
        create_detector,
        draw_detection_sample,
        compute_detection_loss,
        score_detector,
        collate_detections,
        learning_rate=0.002,
    ),
    "embedding": Task(
        len(TILES),
        lambda: create_encoder(EMBEDDING_WIDTH),
        draw_single_label_sample,
        compute_contrastive_loss,
        score_retrieval,
    ),
    "arcface": Task(
        len(TILES), ArcFaceModel, draw_single_label_sample, compute_arcface_loss, score_retrieval
    ),
    "multi-label": Task(
        24,
        lambda: create_encoder(24),
        draw_multi_label_sample,
        compute_multi_label_loss,
        score_multi_label_model,
    ),
}
