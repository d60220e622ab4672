"""Reading a member's loader: batch formats, the sample count, and a uniform sample in bounded batches."""

import inspect
import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map, tree_map_only
from torch.utils.data import DataLoader

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.importance import select_sample_indices
from fedmerge.torch.data.copying import copy_item
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    get_batch_size,
    has_index_batches,
    include_last_batch,
    list_sample_indices,
    rebuild_loader,
)
from fedmerge.torch.model.state import convert_to_tensor

logger = logging.getLogger("fedmerge")

BatchUnpacker = Callable[[Any], tuple[Any, Any]]

_REPORTED_READ_COUNT = 250_000
LABEL_KEYS = ("labels", "label", "targets", "target", "y")
LOSS_FUNCTION_HINT = "For any model but a single-label classifier, pass loss_function."
_UNPACK_HINT = (
    f"Pass unpack_batch, a function that returns (inputs, labels) for a batch. {LOSS_FUNCTION_HINT}"
)


def convert_inputs(inputs: Any) -> Any:
    """Replace NumPy arrays with tensors, and a mapping such as ``BatchFeature`` with a dictionary."""
    return tree_map_only(
        np.ndarray, convert_to_tensor, dict(inputs) if isinstance(inputs, Mapping) else inputs
    )


@dataclass(frozen=True)
class Batch:
    """``inputs`` holds tensors, possibly nested, whose first axis indexes the samples, like ``labels``.

    A BatchNorm without running statistics uses those of ``statistics_inputs``, if the batch has them.
    """

    inputs: Any
    labels: Tensor
    statistics_inputs: Any = None

    def __len__(self) -> int:
        return len(self.labels)

    def select_rows(self, rows: slice | list[int]) -> Self:
        return type(self)(tree_map_only(Tensor, lambda tensor: tensor[rows], self.inputs), self.labels[rows])

    def get_sample_shapes(self) -> list[Any]:
        leaves = tree_leaves((self.inputs, self.labels))
        return [leaf.shape[1:] if isinstance(leaf, Tensor) else leaf for leaf in leaves]

    def get_class_indices(self) -> Array:
        """Return int64 [N]. One-hot and soft labels give their most probable class."""
        labels = self.labels.detach().cpu().reshape(len(self), -1 if len(self) else 1).double()
        return (labels.argmax(dim=1) if labels.shape[1] > 1 else labels[:, 0].round()).long().numpy()


def _concatenate_batches(batches: Sequence[Batch]) -> Batch:
    def concatenate(*leaves: Any) -> Any:
        return torch.cat(leaves) if isinstance(leaves[0], Tensor) else leaves[0]

    return Batch(*tree_map(concatenate, *((batch.inputs, batch.labels) for batch in batches)))


def _select_keywords(model: nn.Module, keys: Set[str]) -> set[str]:
    """Return the ``keys`` that ``forward`` names, or that its ``**kwargs`` can pass to a wrapped module.

    A submodule counts as wrapped if its ``forward`` names all of the former keys too.
    """
    parameters = inspect.signature(model.forward).parameters
    selected_keys = set(keys & parameters.keys())
    if selected_keys not in (set(), keys) and any(
        parameter.kind == parameter.VAR_KEYWORD for parameter in parameters.values()
    ):
        for forward in dict.fromkeys(type(module).forward for module in model.modules()):
            module_keys = set(keys & inspect.signature(forward).parameters.keys())
            if module_keys > selected_keys:
                selected_keys = module_keys
    return selected_keys


def _unpack_mapping(model: nn.Module, batch: Mapping[str, Any]) -> tuple[Any, Any]:
    label_key = next((key for key in LABEL_KEYS if key in batch), None)
    tensors = {
        key: value
        for key, value in batch.items()
        if key != label_key and isinstance(value, Tensor | np.ndarray)
    }
    parameter_names = _select_keywords(model, tensors.keys())
    keywords = {key: value for key, value in tensors.items() if key in parameter_names}
    if label_key is None or not (keywords or len(tensors) == 1):
        raise InvalidInputError(
            "invalid_batch",
            f"Cannot tell inputs from labels in a batch with keys {list(batch)}. {_UNPACK_HINT}",
        )
    return keywords or next(iter(tensors.values())), batch[label_key]


def _convert_labels(labels: Any) -> Tensor:
    if isinstance(labels, Tensor):
        return labels
    # torch refuses arrays with negative strides, and the object arrays of a data frame.
    return torch.tensor(labels.tolist() if isinstance(labels, np.ndarray) else labels, device="cpu")


def parse_batch(model: nn.Module, item: Any, unpack_batch: BatchUnpacker | None) -> Batch:
    """Convert one item of a loader, which stays unchanged."""
    if isinstance(item, Batch):
        return item
    if unpack_batch is not None:
        item = unpack_batch(copy_item(item))
    elif isinstance(item, Mapping):
        item = _unpack_mapping(model, item)
    if not isinstance(item, tuple | list) or len(item) != 2:
        raise InvalidInputError(
            "invalid_batch", f"The loader yielded a {type(item).__name__} that is not a pair. {_UNPACK_HINT}"
        )
    inputs = convert_inputs(item[0])
    try:
        labels = _convert_labels(item[1])
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidInputError("invalid_batch", f"The labels are not numeric. {_UNPACK_HINT}") from error
    shapes = [list(leaf.shape) for leaf in tree_leaves(inputs) if isinstance(leaf, Tensor)]
    if labels.ndim == 0 or not shapes or any(shape[:1] != [len(labels)] for shape in shapes):
        hint = "If loader is a Dataset, wrap it in a DataLoader." if labels.ndim == 0 else _UNPACK_HINT
        raise InvalidInputError(
            "invalid_batch",
            f"A batch has inputs of shapes {shapes} and labels of shape {list(labels.shape)}; "
            f"the first axis of each must index the samples. {hint}",
        )
    return Batch(inputs, labels)


def read_item_labels(model: nn.Module, unpack_batch: BatchUnpacker | None, item: Any) -> Array:
    return parse_batch(model, item, unpack_batch).get_class_indices()


def merge_batches(batches: Iterable[Batch], batch_size: int) -> Iterator[Batch]:
    """Regroup into batches of ``batch_size`` samples; a change of the sample shape ends a batch early."""
    pending: list[Batch] = []
    pending_count = 0
    for batch in batches:
        if pending and batch.get_sample_shapes() != pending[0].get_sample_shapes():
            yield _concatenate_batches(pending)
            pending, pending_count = [], 0
        while pending_count + len(batch) >= batch_size:
            split = batch_size - pending_count
            yield _concatenate_batches([*pending, batch.select_rows(slice(split))])
            batch = batch.select_rows(slice(split, None))
            pending, pending_count = [], 0
        if len(batch):
            pending.append(batch)
            pending_count += len(batch)
    if pending:
        yield _concatenate_batches(pending)


def uses_batch_statistics(model: nn.Module) -> bool:
    return any(
        isinstance(module, nn.modules.batchnorm._BatchNorm) and module.running_mean is None
        for module in model.modules()
    )


def share_statistics(model: nn.Module, batches: Iterable[Batch], typical: Batch) -> Iterable[Batch]:
    """Make a BatchNorm without running statistics normalise ``batches`` like the ``typical`` batch."""
    if not uses_batch_statistics(model):
        return batches
    return (Batch(batch.inputs, batch.labels, typical.inputs) for batch in batches)


def merge_single_samples(model: nn.Module, batches: Iterable[Batch]) -> Iterator[Batch]:
    """Append each batch of one sample to the previous batch, if ``model`` uses batch statistics in eval mode.

    A BatchNorm with ``track_running_stats=False`` raises if it gets one value per channel.
    """
    if not uses_batch_statistics(model):
        yield from batches
        return
    pending: list[Batch] = []
    for batch in batches:
        if len(batch) == 1 and pending and batch.get_sample_shapes() == pending[0].get_sample_shapes():
            yield _concatenate_batches([pending.pop(), batch])
            continue
        if pending:
            yield pending.pop()
        if len(batch) == 1:
            yield batch
        else:
            pending.append(_concatenate_batches([batch]))  # A copy, because the loader may reuse its tensors.
    yield from pending


def check_label_set(labels: Set[float]) -> None:
    """Refuse the distinct ``labels`` of a loader if none is usable, or if they encode two classes as ±1."""
    if not any(label >= 0 for label in labels):
        subject = "only negative labels, which are ignored" if labels else "no samples"
        raise InvalidInputError("invalid_loader", f"loader yielded {subject}.")
    if labels == {-1, 1}:
        raise InvalidInputError(
            "invalid_labels",
            "The labels are -1 and 1; expected 0 and 1 for two classes, and -100 for a sample to ignore.",
        )


@dataclass(frozen=True)
class SelectedSamples:
    """A loader of a uniform sample of larger data, with a second sample that covers every class."""

    read_uniform_items: Callable[[], Iterator[Any]]
    read_class_items: Callable[[], Iterator[Any]]

    def __iter__(self) -> Iterator[Any]:
        return self.read_uniform_items()


class LabeledBatches:
    """The labelled samples of a loader's ``items``. ``labeled_fraction`` is that of the last full pass.

    A negative whole number marks a sample without a label, like ``ignore_index`` in ``cross_entropy``.
    With ``is_subset``, the items are not representative, so their set of labels is not judged.
    """

    def __init__(
        self,
        model: nn.Module,
        items: Iterable[Any],
        unpack_batch: BatchUnpacker | None,
        is_subset: bool = False,
    ) -> None:
        self._model, self._items, self._unpack_batch = model, items, unpack_batch
        self._is_subset = is_subset
        self.labeled_fraction = 1.0

    def __iter__(self) -> Iterator[Batch]:
        row_count = labeled_count = 0
        distinct_labels: set[float] = set()
        for item in self._items:
            batch = parse_batch(self._model, item, self._unpack_batch)
            row_count += len(batch)
            if batch.labels.numel() == len(batch):
                labels = batch.labels.detach().cpu().flatten().double()
                distinct_labels.update(labels.where(labels == labels.round(), 0).clamp(-2, 2).tolist())
                is_unlabeled = (labels < 0) & (labels == labels.round())
                if is_unlabeled.any():
                    batch = batch.select_rows(torch.nonzero(~is_unlabeled).flatten().tolist())
            else:
                distinct_labels.add(0)
            labeled_count += len(batch)
            if len(batch):
                yield batch
        if self._is_subset:
            return
        check_label_set(distinct_labels)
        self.labeled_fraction = labeled_count / row_count


@dataclass(frozen=True)
class LoaderSample:
    """``batches`` lazily yields at most ``selected_count`` of the loader's labelled samples, once."""

    population_count: int
    selected_count: int
    loader_batch_size: int
    batches: Iterator[Batch]
    source: LabeledBatches

    @property
    def total_count(self) -> int:
        """The number of labelled samples. It can include unlabelled ones until ``batches`` is exhausted."""
        return max(1, round(self.population_count * self.source.labeled_fraction))


def check_reiterable(loader: Iterable[Any] | None, parameter_name: str) -> None:
    if isinstance(loader, Iterator):
        raise InvalidInputError(
            "invalid_loader",
            f"{parameter_name} is an iterator, which can be read only once; pass a list or a DataLoader.",
        )


def shuffle_across_batches(
    indices: Sequence[Any], batch_size: int, generator: np.random.Generator
) -> list[Any]:
    """Assign ``indices`` to random batches. Each keeps their order, because h5py requires ascending ones."""
    batch_indices = generator.permutation(len(indices)) // batch_size
    return [indices[position] for position in np.argsort(batch_indices, kind="stable")]


def read_indexed_samples(
    model: nn.Module,
    loader: DataLoader[Any],
    unpack_batch: BatchUnpacker | None,
    indices: Sequence[Any],
    generator: np.random.Generator,
    is_subset: bool = False,
) -> tuple[Iterator[Batch], LabeledBatches]:
    """Return the batches of ``indices`` and their source, shuffled only if ``model`` uses batch statistics.

    The data set may be sorted by class, and normalising a batch of one class removes the class mean.
    """
    if not uses_batch_statistics(model):
        source = LabeledBatches(model, rebuild_loader(loader, indices), unpack_batch, is_subset)
        return iter(source), source
    indices = shuffle_across_batches(indices, get_batch_size(loader), generator)
    source = LabeledBatches(model, rebuild_loader(loader, indices), unpack_batch, is_subset)
    # The rows are shuffled too, because merge_batches may split a batch.
    return (batch.select_rows(generator.permutation(len(batch)).tolist()) for batch in source), source


def sample_loader(
    model: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    sample_limit: int,
    generator: np.random.Generator,
) -> LoaderSample:
    """Count the loader's distinct samples and select at most ``sample_limit`` uniformly.

    A ``DataLoader`` over an indexed data set loads only the selected samples. Any other loader is read twice.
    """
    check_reiterable(loader, "loader")
    indices = list_sample_indices(loader)
    population_count = len(indices) if indices and has_index_batches(loader) else None
    if can_rebuild_loader(loader) and indices and population_count:
        positions = select_sample_indices(population_count, sample_limit, generator)
        selected_indices = [indices[position] for position in positions]
        batches, source = read_indexed_samples(model, loader, unpack_batch, selected_indices, generator)
        return LoaderSample(population_count, len(positions), get_batch_size(loader), batches, source)
    source = LabeledBatches(model, include_last_batch(loader, indices), unpack_batch)
    sizes, read_count = [], 0
    for batch in source:
        sizes.append(len(batch))
        if read_count < _REPORTED_READ_COUNT <= (read_count := read_count + len(batch)):
            logger.warning(
                "Counting the samples of loader has read %d so far. If it is endless, pass sample_count or "
                "class_counts.",
                read_count,
            )
    positions = select_sample_indices(sum(sizes), sample_limit, generator)
    batches = (batch.select_rows(rows) for batch, rows in _locate_rows(source, positions))
    population_count = population_count or round(sum(sizes) / source.labeled_fraction)
    return LoaderSample(population_count, len(positions), max(sizes), batches, source)


def _locate_rows(batches: Iterable[Batch], positions: Array) -> Iterator[tuple[Batch, list[int]]]:
    """Yield each batch that holds any of the ascending sample ``positions``, with their row indices."""
    offset = 0
    for batch in batches:
        start, end = np.searchsorted(positions, (offset, offset + len(batch)))
        if start < end:
            yield batch, (positions[start:end] - offset).tolist()
        offset += len(batch)
