"""Estimates of a merge's anonymous memory. They decide admission and concurrency, and never affect a result.

``python -m benchmarks.merge.memory`` compares them with measured peaks.
"""

import math
from typing import NamedTuple

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import MAX_FEATURE_COUNT
from fedmerge.merge.averaging.components import Component, list_components

# Two candidates, and on the coordinator the collected result and the chunks that it stores.
_MODEL_COPY_COUNT = 4
_COST_BYTES_PER_UNIT_PAIR = 4.2
_DIAGONAL_BYTES_PER_ELEMENT = 14  # With the mean step.
_KRONECKER_BYTES_PER_ELEMENT = 44
# These two are also per input, with the SDK's factors of rank 32.
_KRONECKER_BYTES_PER_ROW = 500
_KRONECKER_BYTES_PER_COLUMN = 1900
_CLASSIFIER_BYTES_PER_FEATURE_PAIR = 56


class MemoryEstimate(NamedTuple):
    """``result_bytes`` can accumulate on one node. ``task_subject`` names the largest task."""

    result_bytes: int
    task_bytes: int
    task_subject: str


def estimate_matching_bytes(unit_count: int) -> int:
    """Return the size of the (units, units) cost matrix and the solver's vectors."""
    return math.ceil(_COST_BYTES_PER_UNIT_PAIR * unit_count**2)


def estimate_component_bytes(
    spec: ModelSpec, importance: ImportanceKind, input_count: int, component: Component
) -> int:
    tensors = [spec.tensors_by_name[name] for name in component.tensor_names]
    element_count = sum(tensor.element_count for tensor in tensors)
    for layer in component.layers:
        if importance == "kronecker" and layer.supports_kronecker and layer.weight is not None:
            shape = spec.tensors_by_name[layer.weight].shape
            input_bytes = _KRONECKER_BYTES_PER_ROW * shape[0] + _KRONECKER_BYTES_PER_COLUMN * math.prod(
                shape[1:]
            )
            layer_bytes = _KRONECKER_BYTES_PER_ELEMENT * element_count
            if layer.name == spec.classifier and shape[1] <= MAX_FEATURE_COUNT:
                layer_bytes += _CLASSIFIER_BYTES_PER_FEATURE_PAIR * shape[1] * shape[1]
            return layer_bytes + input_count * input_bytes
    return _DIAGONAL_BYTES_PER_ELEMENT * element_count


def estimate_guarded_merge(spec: ModelSpec, importance: ImportanceKind, input_count: int) -> MemoryEstimate:
    tasks = [
        (
            estimate_component_bytes(spec, importance, input_count, component),
            f"averaging {component.name!r}",
        )
        for component in list_components(spec)
    ]
    tasks += [
        (estimate_matching_bytes(group.size), f"aligning the {group.size:,} units of group {group.name!r}")
        for group in spec.groups
        if input_count > 1
    ]
    model_bytes = sum(tensor.element_count * NUMPY_DTYPES[tensor.dtype].itemsize for tensor in spec.tensors)
    return MemoryEstimate(_MODEL_COPY_COUNT * model_bytes, *max(tasks))
