"""The mapping from a member's labels to the rows of its classifier, through their class names.

``class_names[i]`` always names label i. The rows are in *label order*, where row i is label i, or in
*catalog order*, where the labels are mapped. ``map_classes`` has the rule that tells them apart.
"""

import logging
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames, check_known_classes, find_rows, parse_class_names
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import CLASSIFIER_HINT, ModelSpec
from fedmerge.torch.data.batches import Batch, BatchUnpacker, merge_single_samples, sample_loader
from fedmerge.torch.model.classifier_rows import count_classifier_rows, get_recorded_classes, pad_row_names
from fedmerge.torch.model.inference import compute_logits, convert_class_counts
from fedmerge.torch.model.state import unwrap_model

logger = logging.getLogger("fedmerge")

_PROBE_SAMPLE_COUNT = 256
_MIN_ORDER_Z_SCORE = 3.0


@dataclass(frozen=True)
class ClassMapping:
    """``label_names[i]`` is the class of the member's label i, and ``row_names[j]`` that of logit j.

    A label is ignored, like an ``ignore_index``, if its class has no row or is one of ``ignored_names``.
    """

    label_names: tuple[str, ...]
    row_names: RowNames
    ignored_names: frozenset[str] = frozenset()

    @cached_property
    def label_rows(self) -> Tensor:
        """The row of each label, as int64; -1 for an ignored label."""
        names = (None if name in self.ignored_names else name for name in self.label_names)
        return torch.tensor(find_rows(names, self.row_names), device="cpu")

    @cached_property
    def _rows_by_device(self) -> dict[torch.device, Tensor]:
        return {}

    def map_labels(self, labels: Tensor) -> Tensor:
        """Return the targets of the logits, for label indices [N] or soft labels [N, label count].

        A negative index, such as an ``ignore_index``, stays as it is.
        """
        if labels.device not in self._rows_by_device:
            self._rows_by_device[labels.device] = self.label_rows.to(labels.device)
        rows = self._rows_by_device[labels.device]
        is_soft = labels.ndim > 1 and labels.shape[1] > 1
        # Reading a value from a GPU would stall its queue, and indexing checks the range there anyway.
        is_above = not is_soft and labels.is_cpu and bool((labels >= len(rows)).any())
        if is_above or (is_soft and labels.shape[1] != len(rows)):
            problem = f"has {labels.shape[1]} columns" if is_soft else f"holds {labels.max().item()}"
            raise InvalidInputError(
                "invalid_labels", f"labels {problem}, but class_names has {len(rows)} names."
            )
        if is_soft:
            row_count = len(self.row_names)  # One more column collects the ignored labels.
            targets = labels.new_zeros((len(labels), row_count + 1)).index_add(
                1, rows % (row_count + 1), labels
            )
            return targets[:, :-1].masked_fill(rows[labels.argmax(dim=1, keepdim=True)] < 0, -1)
        indices = labels.long()
        # Other validation reports a fraction or NaN, so such a value stays too.
        mapped = rows[indices.clamp(min=0)].to(torch.promote_types(labels.dtype, torch.int64))
        return torch.where((indices == labels) & (indices >= 0), mapped, labels)

    def map_class_counts(self, class_counts: ArrayLike | Tensor) -> Array:
        """Return the samples per row, from the samples per label."""
        counts = convert_class_counts(class_counts)
        if counts.shape != (len(self.label_names),):
            raise InvalidInputError(
                "invalid_class_counts",
                f"class_counts has shape {list(counts.shape)}; expected one count for each of the "
                f"{len(self.label_names)} class_names.",
            )
        row_counts = np.zeros(len(self.row_names) + 1, counts.dtype)
        row_counts[self.label_rows.numpy()] = counts
        return row_counts[:-1]

    def map_batches(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        """Yield the batches with mapped labels, and without the samples of ignored labels."""
        for batch in batches:
            mapped = replace(batch, labels=self.map_labels(batch.labels))
            is_kept = (mapped.labels.reshape(len(batch), -1) != -1).any(dim=1)
            if is_kept.all():
                yield mapped
            elif is_kept.any():
                yield mapped.select_rows(is_kept.nonzero().flatten().tolist())


ClassNames = Iterable[str] | ClassMapping


def map_classes(
    model: nn.Module, class_names: Iterable[str], *, spec: ModelSpec | None = None
) -> ClassMapping:
    """Return the mapping from the labels that ``class_names`` names to the logits of ``model``.

    The first of these that covers all labels names the rows: the order that ``load_model`` loaded; label
    order, if there are as many rows as labels; the catalog of ``spec``.
    """
    with unwrap_model(model) as root:
        tensor_names = get_recorded_classes(root)[1] or (spec.class_tensor_names if spec else ())
        if not tensor_names:
            raise InvalidInputError(
                "missing_class_names",
                "The rows have no class names. Call load_model first, or pass spec=client.get_spec().",
            )
        row_count = count_classifier_rows(root, tensor_names)
        mappings = _list_mappings(root, row_count, parse_label_names(class_names, spec), spec, None)
    if not mappings:
        raise _create_order_error(row_count)
    return mappings[0]


def parse_label_names(class_names: Iterable[str], spec: ModelSpec | None) -> tuple[str, ...]:
    names = parse_class_names(class_names)
    if spec is not None:
        if spec.class_names is None:
            raise InvalidInputError("no_catalog", "class_names is given, but spec has no class names.")
        check_known_classes(names, spec.class_names, "The catalog")
    return names


def _list_mappings(
    root: nn.Module,
    row_count: int,
    names: tuple[str, ...],
    spec: ModelSpec | None,
    source: ModelArrays | None,
) -> list[ClassMapping]:
    """Return the row orders that cover all labels, by precedence."""
    catalog = spec.class_names if spec else None if source is None else source.class_names
    recorded = get_recorded_classes(root)[0] or ()
    named_rows = tuple(filter(None, recorded))
    if catalog and None in recorded and catalog[: len(named_rows)] == named_rows:
        recorded = catalog  # The model had rows for classes that the loaded version lacked.
    orders = (recorded, names if len(names) == row_count else (), catalog or ())
    mappings = (ClassMapping(names, pad_row_names(order[:row_count], row_count)) for order in orders)
    return [mapping for mapping in dict.fromkeys(mappings) if (mapping.label_rows >= 0).all()]


def _create_order_error(row_count: int) -> InvalidInputError:
    return InvalidInputError(
        "invalid_class_names",
        f"class_names does not name each of the classifier's {row_count} rows, and is not among the first "
        f"{row_count} classes of a known catalog. If the rows are in catalog order, pass "
        "spec=client.get_spec(), here and to load_model. Otherwise pass one name per row.",
    )


def resolve_mapping(
    root: nn.Module,
    class_tensor_names: Sequence[str],
    class_names: ClassNames,
    spec: ModelSpec | None,
    source: ModelArrays | None,
    read_samples: Callable[[], tuple[Array, Array]],
) -> ClassMapping:
    """Like ``map_classes``, for a trained model. A published model ``source`` can supply the catalog.

    A training loop may have ignored the loaded order, so if several orders are possible, one that fits
    ``read_samples``, the labels and the predicted rows, significantly better takes precedence.
    """
    if not class_tensor_names:
        raise InvalidInputError("no_classifier", f"class_names needs a classifier. {CLASSIFIER_HINT}")
    row_count = count_classifier_rows(root, class_tensor_names)
    if isinstance(class_names, ClassMapping):
        if len(class_names.row_names) != row_count:
            raise InvalidInputError(
                "invalid_class_names",
                f"The mapping has {len(class_names.row_names)} rows and the classifier {row_count}. "
                "Call map_classes after load_model.",
            )
        return class_names
    names = parse_label_names(class_names, spec)
    if len(names) > row_count:
        raise _create_order_error(row_count)
    mappings = _list_mappings(root, row_count, names, spec, source)
    label_order = ClassMapping(names, pad_row_names(names, row_count))
    if mappings and all(torch.equal(item.label_rows, label_order.label_rows) for item in mappings):
        return mappings[0]
    labels, predictions = read_samples()
    label_order.map_labels(torch.from_numpy(labels))  # Checks their range.
    if not mappings:
        # In catalog order, the samples of some label would be predicted in a row beyond the labels.
        if (predictions == labels).mean() > 0.5 and predictions.max() < len(names):
            return label_order
        if spec is None and source is not None and source.class_names:
            hint = "If the catalog has grown since, pass spec=client.get_spec(), here and to load_model."
            check_known_classes(names, source.class_names, "The published model", hint)
        raise _create_order_error(row_count)
    hits = {item: item.label_rows.numpy()[labels] == predictions for item in (*mappings, label_order)}
    default, best = mappings[0], max(hits, key=lambda item: hits[item].sum())
    if not is_clearly_better(labels, hits[best], hits[default]):
        return default
    logger.warning(
        "The model was trained with its rows in %s order, so class_names is read that way. To start from "
        "the right rows, call load_model with class_names for label order, and without it for catalog order.",
        "label" if best == label_order else "catalog",
    )
    return best


def compute_recalls(labels: Array, hits: Array) -> Array:
    """Return the fraction of ``hits`` among the samples of each label that occurs."""
    _, indices, counts = np.unique(labels, return_inverse=True, return_counts=True)
    return np.bincount(indices, hits) / counts


def is_clearly_better(labels: Array, hits: Array, default_hits: Array) -> bool:
    """Compare two orders by the samples that each predicts correctly.

    Even an untrained model predicts one row for all samples of a label, so a gain over samples is not enough:
    it must also hold over the labels, or reach a mean accuracy per label above one half.
    """

    def is_significant(differences: Array) -> bool:  # The sign test.
        signs = np.sign(differences)
        return bool(signs.sum() > _MIN_ORDER_Z_SCORE * math.sqrt(np.count_nonzero(signs)))

    indices = np.unique(labels, return_inverse=True)[1]
    differences = hits.astype(np.int64) - default_hits
    is_accurate = bool(compute_recalls(labels, hits).mean() > 0.5)
    return is_significant(differences) and (is_accurate or is_significant(np.bincount(indices, differences)))


def predict_samples(
    root: nn.Module, loader: Iterable[Any], unpack_batch: BatchUnpacker | None
) -> tuple[Array, Array]:
    """Return the labels and the predicted rows of a uniform sample of ``loader``."""
    sample = sample_loader(root, loader, unpack_batch, _PROBE_SAMPLE_COUNT, np.random.default_rng(0))
    return predict_batches(root, sample.batches)


def predict_batches(root: nn.Module, batches: Iterable[Batch]) -> tuple[Array, Array]:
    """Return the labels and the predicted rows of ``batches``, which may be empty."""
    pairs = [
        (batch.get_class_indices(), compute_logits(root, batch).argmax(dim=1).cpu().numpy())
        for batch in merge_single_samples(root, batches)
    ]
    labels, predictions = map(np.concatenate, zip(*pairs, np.empty((2, 0), np.int64), strict=True))
    return labels[labels >= 0], predictions[labels >= 0]
