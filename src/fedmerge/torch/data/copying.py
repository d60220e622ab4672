"""Copies a loader's item for ``unpack_batch`` or ``loss_function``, which may modify their argument."""

import copy
import dataclasses
from typing import Any

import numpy as np
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map


def copy_item(item: Any) -> Any:
    """Copy the containers and the arrays of ``item``, and the objects with arrays among their attributes.

    ``copy.deepcopy`` would copy the whole storage of a view, and fails on an open file.
    """
    return tree_map(_copy_leaf, item)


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
    result = copy.copy(value)
    for name, attribute in attributes.items():
        object.__setattr__(result, name, tree_map(_copy_array, attribute))
    if isinstance(result, dict):  # pytree takes a subclass for a leaf.
        dict.update(result, copy_item(dict(value)))
    return result
