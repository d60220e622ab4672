"""Infers from its predictions whether a classifier without recorded classes has the labels' row order.

A model that a member has trained alone has the labels' order, and a plain loop's checkpoint the catalog's.
"""

import logging
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
import torch
from torch import nn

from fedmerge.formats.dtypes import Array
from fedmerge.importance import CLASS_SAMPLE_COUNT, IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.batches import Batch, LabeledBatches, merge_single_samples
from fedmerge.torch.data.class_mapping import (
    ClassMapping,
    compute_recalls,
    is_clearly_better,
    predict_batches,
    predict_samples,
)
from fedmerge.torch.data.samplers import is_indexed_loader
from fedmerge.torch.data.stratification import create_stratified_loader
from fedmerge.torch.data.streams import LoaderPrefix
from fedmerge.torch.member.training_data import DataSource

logger = logging.getLogger("fedmerge")

_STREAM_SAMPLE_LIMIT = 512
_SAMPLE_COUNT_PER_MOVED_LABEL = 16
_MIN_LABEL_MARGIN = 3
_MIN_TRAINED_HIT_COUNT = 10
_MAX_UNTRAINED_RECALL_SUM = 4.0
"""If the rows are unrelated to the labels, the sum's mean and standard deviation are at most about 1."""


def infer_label_order(root: nn.Module, source: DataSource, mapping: ClassMapping, default: bool) -> bool:
    """Whether the rows of the isolated ``root`` are in label order, and not in that of ``mapping``.

    The result is ``default``, unless the classifier is trained and its predictions show the other order.
    """
    mapping, loader = replace(mapping, ignored_names=frozenset()), source.loader  # A retired class has a row.
    if not (is_indexed_loader(loader) or isinstance(loader, Sequence)):  # It can be endless.
        loader = list(source.read_first_items(root, _STREAM_SAMPLE_LIMIT))
    labels, predictions = predict_samples(root, loader, source.unpack_batch)
    label_hits, catalog_hits = _compute_hits(mapping, labels, predictions)
    if is_clearly_better(labels, label_hits, catalog_hits):
        return True
    if is_clearly_better(labels, catalog_hits, label_hits):
        return False
    if not (_is_trained(labels, label_hits) or _is_trained(labels, catalog_hits)):
        return default
    # The orders differ only for the moved labels, which a uniform sample can lack.
    is_moved = mapping.label_rows.numpy() != np.arange(len(mapping.label_names))
    labels, predictions = predict_batches(root, _read_moved_batches(root, source, is_moved))
    label_hits, catalog_hits = _compute_hits(mapping, labels, predictions)
    gains = (label_hits.astype(np.int64) - catalog_hits) * (-1 if default else 1)
    if gains.sum() < 0:
        return default
    if _is_sufficient_gain(labels, gains, int(is_moved.sum())):
        return not default
    logger.warning(
        "%d labels, such as %r, have another index in the catalog, and the model's predictions for loader "
        "do not identify the order, so start_round assumes that the classifier's rows are in %s order.",
        is_moved.sum(),
        mapping.label_names[is_moved.argmax()],
        "label" if default else "catalog",
    )
    return default


def _compute_hits(mapping: ClassMapping, labels: Array, predictions: Array) -> tuple[Array, Array]:
    """Return whether each prediction is correct in label order, and in the order of ``mapping``."""
    return labels == predictions, mapping.map_labels(torch.from_numpy(labels)).numpy() == predictions


def _is_sufficient_gain(labels: Array, gains: Array, moved_count: int) -> bool:
    """Whether ``gains``, 1, 0 or -1 per sample, justify a change of ``moved_count`` rows.

    A classifier that confuses two classes with adjacent indices gives one label a gain in the wrong order.
    """
    label_margin = np.sign(np.bincount(labels, gains)).sum()
    return bool(gains.sum() > 0 and label_margin >= min(_MIN_LABEL_MARGIN, moved_count / 2))


def _is_trained(labels: Array, hits: Array) -> bool:
    if hits.sum() < _MIN_TRAINED_HIT_COUNT:
        return False
    recalls = compute_recalls(labels, hits)
    return bool(recalls.sum() > min(_MAX_UNTRAINED_RECALL_SUM, len(recalls) / 2))


def _read_moved_batches(root: nn.Module, source: DataSource, is_moved: Array) -> Iterator[Batch]:
    """Yield batches with the labels in the mask ``is_moved``. A BatchNorm can need their other samples."""
    loader = create_stratified_loader(source.loader, None, 0, np.random.default_rng(0), shuffle=True)
    if not isinstance(loader, Sequence):
        read_limit = IMPORTANCE_SAMPLE_COUNT + CLASS_SAMPLE_COUNT * len(is_moved)
        loader = LoaderPrefix(loader, partial(source.read_labels, root), read_limit)
    missing_counts = Counter(dict.fromkeys(np.flatnonzero(is_moved).tolist(), _SAMPLE_COUNT_PER_MOVED_LABEL))
    for batch in merge_single_samples(
        root, LabeledBatches(root, loader, source.unpack_batch, is_subset=True)
    ):
        label_counts = Counter(batch.get_class_indices().tolist())
        if label_counts & missing_counts:
            yield batch
            if not (missing_counts := missing_counts - label_counts):
                return
