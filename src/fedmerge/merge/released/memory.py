"""Estimates of a merge's anonymous memory. They decide admission and concurrency, and never affect a result.

``python -m benchmarks.merge.memory`` compares them with measured peaks.
"""

import math
from typing import NamedTuple

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import MAX_FEATURE_COUNT
from fedmerge.merge.released.averaging.components import Component, list_components
from fedmerge.merge.released.blinding import estimate_noise_bytes

# Two candidates, and on the coordinator the collected result and the chunks that it stores.
_MODEL_COPY_COUNT = 4
_COST_BYTES_PER_UNIT_PAIR = 4.2
_DIAGONAL_BYTES_PER_ELEMENT = 14  # With the mean step.


class KroneckerBytes(NamedTuple):
    """Bytes per element of a layer. The others are also per input, with the SDK's factors of rank 32."""

    per_element: int
    per_row: int
    per_column: int
    per_classifier_element: int
    per_feature_pair: int = 0
    """For the classifier's (D, D) matrices, whatever the number of inputs."""


class MemoryEstimate(NamedTuple):
    """``result_bytes`` can accumulate on one node. ``task_subject`` names the largest task."""

    result_bytes: int
    task_bytes: int
    task_subject: str


def estimate_matching_bytes(unit_count: int) -> int:
    """Return the size of the (units, units) cost matrix and the solver's vectors."""
    return math.ceil(_COST_BYTES_PER_UNIT_PAIR * unit_count**2)


def estimate_component_bytes(
    spec: ModelSpec,
    importance: ImportanceKind,
    input_count: int,
    component: Component,
    costs: KroneckerBytes,
) -> int:
    tensors = [spec.tensors_by_name[name] for name in component.tensor_names]
    element_count = sum(tensor.element_count for tensor in tensors)
    for layer in component.layers:
        if importance == "kronecker" and layer.supports_kronecker and layer.weight is not None:
            shape = spec.tensors_by_name[layer.weight].shape
            input_bytes = costs.per_row * shape[0] + costs.per_column * math.prod(shape[1:])
            layer_bytes = costs.per_element * element_count
            if layer.name == spec.classifier:
                if shape[1] <= MAX_FEATURE_COUNT:
                    layer_bytes += costs.per_feature_pair * shape[1] * shape[1]
                input_bytes += costs.per_classifier_element * element_count
            return layer_bytes + input_count * input_bytes
    noise_bytes = sum(estimate_noise_bytes(tensor, input_count) for tensor in tensors)
    return _DIAGONAL_BYTES_PER_ELEMENT * element_count + noise_bytes


def estimate_guarded_merge(
    spec: ModelSpec, importance: ImportanceKind, input_count: int, costs: KroneckerBytes
) -> MemoryEstimate:
    tasks = [
        (
            estimate_component_bytes(spec, importance, input_count, component, costs),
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
