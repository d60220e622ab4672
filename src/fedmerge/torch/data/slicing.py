"""Selects samples from a loader's item of any format."""

import copy
from collections.abc import Mapping
from typing import Any

import numpy as np
from torch import Tensor


def slice_item(item: Any, sample_count: int, rows: slice) -> Any:
    """Return ``rows`` of the item, or None unless each of its fields has ``sample_count`` rows."""

    def slice_fields(container: Any) -> Any:
        if isinstance(container, Mapping):
            result: Any = copy.copy(container)
            result.update({key: slice_field(value) for key, value in container.items()})
            return result
        if not isinstance(container, tuple | list):
            raise TypeError
        return getattr(container, "_make", type(container))(map(slice_field, container))

    def slice_field(value: Any) -> Any:
        if value is None or isinstance(value, str | int | float):
            return value
        if isinstance(value, Tensor | np.ndarray | tuple | list) and len(value) == sample_count:
            return value[rows]
        return slice_fields(value)

    try:
        return slice_fields(item) if isinstance(item, tuple | list) else slice_field(item)
    except (AttributeError, TypeError):
        return None
