"""A member's own loss function: calling it, and selecting whole batches for it.

A loss may couple the samples of a batch, and its targets may have any format. So a batch is never parsed
or regrouped, and is split only if it exceeds the memory.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.importance import select_sample_indices
from fedmerge.torch.data.batches import check_reiterable
from fedmerge.torch.data.copying import copy_item
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    create_loader,
    has_index_batches,
    list_epoch_batches,
    list_sample_indices,
    read_index_batches,
    rebuild_loader,
)
from fedmerge.torch.data.slicing import slice_item
from fedmerge.torch.model.inference import run_model
from fedmerge.torch.model.memory import BatchSizeLimit
from fedmerge.torch.model.operations import OperationMode

LossFunction = Callable[[Any, Any], Tensor]
"""Takes the model and one item of the loader, and returns the batch's mean loss."""
ScoreFunction = Callable[[Any, Any], float]
"""Takes the model and a loader, and returns a score of which higher values are better."""


def refuse_classifier_options(**options: object) -> None:
    for name, value in options.items():
        if value is not None and value is not False:
            raise InvalidInputError(
                "invalid_argument", f"{name} applies only to a classifier; omit it or loss_function."
            )


def call_loss_function(loss_function: LossFunction, model: nn.Module, batch: Any) -> Tensor:
    loss = loss_function(model, batch)
    if not isinstance(loss, Tensor) or loss.numel() != 1:
        result = f"the shape {list(loss.shape)}" if isinstance(loss, Tensor) else f"a {type(loss).__name__}"
        raise InvalidInputError(
            "invalid_loss", f"loss_function returned {result}; expected a tensor with one element."
        )
    return loss.reshape(())


def compute_batch_loss(
    model: nn.Module,
    loss_function: LossFunction,
    batch: Any,
    mode: OperationMode | None = None,
    substitutes: Mapping[str, Tensor] | None = None,
) -> Tensor:
    """Return the isolated model's loss under ``mode``, with ``substitutes`` for its tensors."""
    return run_model(
        model, ((copy_item(batch),), {}), mode, substitutes, partial(call_loss_function, loss_function)
    )


def collect_outputs(function: Callable[..., Any], model: nn.Module, /, *args: Any, **kwargs: Any) -> Tensor:
    """Return one vector with the result of ``function`` and every output of ``model.forward`` during it.

    A permutation must preserve all of them: a detector's boxes as well as its logits.
    """
    outputs: list[Any] = []
    with model.register_forward_hook(lambda _module, _args, output: outputs.append(output)):
        outputs.append(function(model, *args, **kwargs))
    return torch.cat([tensor.to_dense().flatten() for tensor in _find_tensors(outputs, {})])


def _find_tensors(output: Any, visited: dict[int, Any]) -> Iterator[Tensor]:
    """Yield each tensor in the containers and the attributes of ``output`` once."""
    if id(output) in visited or callable(output):  # A module, a class or a function is no result.
        return
    visited[id(output)] = output
    if isinstance(output, Tensor):
        yield output
        return
    if any(item.__module__ == "transformers.cache_utils" for item in type(output).__mro__):
        return  # Only the model itself reads its key-value cache.
    if isinstance(output, Mapping):
        fields = list(output.values())
    elif isinstance(output, tuple | list):
        fields = list(output)
    else:
        fields = [object.__getstate__(output)]  # The contents of __dict__ and __slots__.
    for field in fields:
        yield from _find_tensors(field, visited)


def _list_fields(value: Any) -> list[Any]:
    if isinstance(value, Mapping):
        return [field for item in value.values() for field in _list_fields(item)]
    return [value]


def count_batch_samples(batch: Any) -> int:
    """Return the length of the batch's first tensor field, or else that of its first list."""
    fields = [
        field
        for item in (batch if isinstance(batch, tuple | list) else [batch])
        for field in _list_fields(item)
    ]
    lengths = [len(field) for field in fields if isinstance(field, Tensor | np.ndarray) and field.ndim]
    lengths += [len(field) for field in fields if isinstance(field, tuple | list)]
    if not lengths:
        raise InvalidInputError(
            "invalid_batch",
            f"The loader yielded a {type(batch).__name__} without a tensor or list to count the samples by.",
        )
    return lengths[0]


class BatchSample(NamedTuple):
    """``batches`` yields ``selected_count`` of the loader's ``total_count`` samples, once, with each size."""

    total_count: int
    selected_count: int
    batches: Iterator[tuple[Any, int]]


def sample_batches(loader: Iterable[Any], sample_limit: int, generator: np.random.Generator) -> BatchSample:
    """Select whole batches uniformly, with about ``sample_limit`` samples in total.

    A ``DataLoader`` over an indexed data set loads only those batches. Any other loader is read twice.
    """
    check_reiterable(loader, "loader")
    indices = list_sample_indices(loader)
    index_batches: Sequence[Any] | None = None
    total_count = len(indices) if indices and has_index_batches(loader) else None
    if can_rebuild_loader(loader) and indices:
        epoch_batches = list_epoch_batches(loader) or list_epoch_batches(rebuild_loader(loader, indices))
        if loader.batch_sampler is not None:
            index_batches = epoch_batches
        else:
            keys = [batch if has_index_batches(loader) else batch[0] for batch in epoch_batches]
            loader = create_loader(loader, batch_size=None, sampler=keys)
    sizes = list(map(len, index_batches) if index_batches else map(count_batch_samples, loader))
    if not any(sizes):
        raise InvalidInputError("invalid_loader", "loader yielded no samples.")
    batch_limit = max(1, sample_limit * len(sizes) // sum(sizes))
    selected = set(select_sample_indices(len(sizes), batch_limit, generator).tolist())
    if index_batches and can_rebuild_loader(loader):
        index_batches = [index_batches[index] for index in sorted(selected)]
        batches = read_index_batches(loader, index_batches)
    else:
        batches = (
            (item, count_batch_samples(item)) for index, item in enumerate(loader) if index in selected
        )
    return BatchSample(total_count or sum(sizes), sum(sizes[index] for index in selected), batches)


def split_batches(batches: Iterable[tuple[Any, int]], limit: BatchSizeLimit) -> Iterator[tuple[Any, int]]:
    """Split each batch that exceeds ``limit``, if all of its fields have one row per sample."""
    for batch, size in batches:
        part_size = limit.limit_size(size)
        if part_size == size or slice_item(batch, size, slice(0)) is None:
            yield batch, size
            continue
        for start in range(0, size, part_size):
            yield slice_item(batch, size, slice(start, start + part_size)), min(part_size, size - start)
