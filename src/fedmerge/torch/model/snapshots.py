"""Saving and restoring everything that a model's own code can change.

The model is restored in place instead of being copied: a hook or a patched ``forward`` may refer to the
original modules, and not every attribute can be copied.
journal/design/model-isolation.md compares the options.
"""

import random
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import is_dataclass
from operator import is_
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import Dataset

_CONTAINER_TYPES = (dict, list, set, deque)
_MIN_NAME_TABLE_SIZE = 256


def _is_name_table(item: Any) -> bool:
    """Recognise, in constant time, a long list of names or a mapping between names and indices."""
    if not isinstance(item, dict | list | tuple) or len(item) < _MIN_NAME_TABLE_SIZE:
        return False
    if isinstance(item, dict):
        ends = (next(iter(item.items())), next(reversed(item.items())))
        return all({type(key), type(value)} == {str, int} for key, value in ends)
    return isinstance(item[0], str) and isinstance(item[-1], str | None)


def list_reachable_objects(*roots: Any) -> list[Any]:
    """List the objects that ``roots`` reach through modules, containers and the model's own helper classes.

    A helper class is a dataclass, or is defined in the package of a module. Other objects are listed but not
    entered: a library's trainer or logger is shared with other threads, and a data set is large. Tables of
    class names are omitted, because every forward pass would visit each name.
    """
    objects: dict[int, Any] = {}
    packages: set[str] = set()
    pending = list(roots)
    while pending:
        item = pending.pop()
        if id(item) in objects or _is_name_table(item):
            continue
        objects[id(item)] = item
        if isinstance(item, dict):
            pending.extend(item.values())
        elif isinstance(item, (tuple, *_CONTAINER_TYPES)):
            pending.extend(item)
        elif isinstance(item, nn.Module):
            packages.update({_get_package(item)} - {"torch"})
            pending.append(vars(item))
        elif not isinstance(item, Dataset | Tensor) and (
            isinstance(item, SimpleNamespace) or is_dataclass(type(item)) or _get_package(item) in packages
        ):
            pending.append(getattr(item, "__dict__", None))
    return list(objects.values())


def _get_package(item: Any) -> str:
    return str(type(item).__module__).partition(".")[0]


def _list_contents(container: Any) -> list[Any]:
    return [*container, *container.values()] if isinstance(container, dict) else list(container)


def _replace_contents(container: Any, contents: list[Any]) -> None:
    if len(current := _list_contents(container)) == len(contents) and all(map(is_, current, contents)):
        return
    container.clear()
    if isinstance(container, dict):
        key_count = len(contents) // 2
        for key, value in zip(contents[:key_count], contents[key_count:], strict=True):
            container[key] = value
    elif isinstance(container, set):
        container.update(contents)
    else:
        container.extend(contents)


@contextmanager
def preserve_attributes(model: nn.Module, replacements: Mapping[int, Tensor] | None = None) -> Iterator[None]:
    """Restore each attribute, mode, hook, parameter and buffer reference of ``model`` on exit.

    Until then, every reference to a tensor whose ``id`` is in ``replacements`` points to its replacement.
    """
    saved = [
        (item, _list_contents(item))
        for item in list_reachable_objects(model)
        if isinstance(item, _CONTAINER_TYPES)
    ]
    try:
        if replacements:
            for container, contents in saved:
                if contents:
                    _replace_contents(container, [replacements.get(id(item), item) for item in contents])
        yield
    finally:
        for container, contents in saved:
            _replace_contents(container, contents)


class TensorSnapshot:
    """One tensor's storage, gradient and values. The values are in host memory, not on its device."""

    def __init__(self, tensor: Tensor) -> None:
        self._tensor, self._data = tensor, tensor.data
        self._values = self._data.to("cpu", memory_format=torch.contiguous_format, copy=True)
        self._requires_grad = tensor.requires_grad
        self._gradient = tensor.grad if tensor.is_leaf else None

    @property
    def values(self) -> Tensor:
        """The contiguous copy in host memory, which nobody may change."""
        return self._values

    def has_changed(self) -> bool:
        return not _has_equal_bits(self._tensor.data, self._values)

    def restore_values(self) -> None:
        with torch.inference_mode(self._data.is_inference()):
            if not _has_equal_bits(self._data, self._values):
                self._data.copy_(self._values)
            if _describe_memory(self._tensor) != _describe_memory(self._data):
                self._tensor.data = self._data

    def restore_state(self) -> None:
        self.restore_values()
        if self._tensor.is_leaf:
            self._tensor.grad = self._gradient
            if self._tensor.requires_grad != self._requires_grad:
                self._tensor.requires_grad_(self._requires_grad)


def _describe_memory(tensor: Tensor) -> tuple[Any, ...]:
    return tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype


def _has_equal_bits(first: Tensor, second: Tensor) -> bool:
    """Compare as integers, because NaN differs from itself."""
    dtype = {2: torch.int16, 4: torch.int32, 8: torch.int64}.get(first.element_size(), torch.uint8)
    return (first.shape, first.dtype) == (second.shape, second.dtype) and torch.equal(
        *(tensor.cpu().contiguous().view(-1).view(dtype) for tensor in (first, second))
    )


def _has_plain_storage(tensor: Tensor) -> bool:
    return (
        tensor.layout == torch.strided
        and not (tensor.is_meta or tensor.is_quantized or tensor.is_nested)
        and not nn.parameter.is_lazy(tensor)
    )


@contextmanager
def preserve_values(objects: Iterable[Any]) -> Iterator[dict[int, TensorSnapshot]]:
    """Restore the tensors, arrays and random generators in ``objects``. Yield the snapshots by tensor id."""
    snapshots = {}
    with ExitStack() as stack:
        for item in objects:
            if isinstance(item, Tensor) and _has_plain_storage(item):
                snapshots[id(item)] = TensorSnapshot(item)
                stack.callback(snapshots[id(item)].restore_state)
                if item.is_leaf:
                    item.grad = None  # A backward pass inside the model would accumulate into it.
            elif type(item) is np.ndarray and item.flags.writeable:
                stack.callback(np.copyto, item, item.copy())
            elif isinstance(item, torch.Generator | np.random.RandomState):
                stack.callback(item.set_state, item.get_state())  # type: ignore[arg-type]
            elif isinstance(item, np.random.Generator):
                stack.callback(setattr, item.bit_generator, "state", item.bit_generator.state)
            elif type(item) is random.Random:
                stack.callback(item.setstate, item.getstate())
        yield snapshots
