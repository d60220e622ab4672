"""Copies a loader's item for ``unpack_batch`` or ``loss_function``, which may modify their argument."""

import copy
import dataclasses
from collections.abc import Callable
from typing import Any

import numpy as np
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map


def copy_item(item: Any) -> Any:
    """Copy the containers and the arrays of ``item``, and the objects with arrays among their attributes.

    ``copy.deepcopy`` would copy the whole storage of a view, and fails on an open file.
    """
    return _map_leaves(_copy_leaf, item)


def _map_leaves(function: Callable[[Any], Any], tree: Any) -> Any:
    """``tree_map`` would call the constructor of a named tuple, whose parameters a subclass can change."""

    def is_named_tuple(value: Any) -> bool:
        return isinstance(value, tuple) and hasattr(value, "_make")

    def map_leaf(value: Any) -> Any:
        if not is_named_tuple(value):
            return function(value)
        result = value._make(_map_leaves(function, [*value]))
        if attributes := getattr(value, "__dict__", None):  # _make does not call __init__.
            vars(result).update(_map_leaves(_copy_array, attributes))
        return result

    return tree_map(map_leaf, tree, is_leaf=is_named_tuple)


def _copy_array(value: Any) -> Any:
    if isinstance(value, Tensor):
        return value.clone()
    return value.copy() if isinstance(value, np.ndarray) else value


def _copy_leaf(value: Any) -> Any:
    if isinstance(value, Tensor | np.ndarray) or callable(value):
        return _copy_array(value)
    if dataclasses.is_dataclass(value):
        attributes = {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}
    else:
        attributes = getattr(value, "__dict__", {})
    has_arrays = any(isinstance(leaf, Tensor | np.ndarray) for leaf in tree_leaves(attributes))
    if not (has_arrays or isinstance(value, dict)):
        return value
    try:
        result = copy.copy(value)
    except Exception:  # It calls __getattr__ and __setitem__ on an instance without attributes.
        result = value.__class__.__new__(value.__class__)
    if attributes is value:  # A dictionary that is its own __dict__.
        object.__setattr__(result, "__dict__", result)
    else:
        for name, attribute in attributes.items():
            object.__setattr__(result, name, _map_leaves(_copy_array, attribute))
    if isinstance(result, dict):  # pytree takes a subclass for a leaf.
        dict.update(result, copy_item(dict(value)))
    return result
