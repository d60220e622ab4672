"""Estimates of a merge's anonymous memory. They decide admission and concurrency, and never affect a result.

``python -m benchmarks.merge.memory`` compares them with measured peaks.
"""

import math
from typing import NamedTuple

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.formats.update_schema import MAX_FEATURE_COUNT
from fedmerge.merge.averaging.components import Component, list_components

MIN_RESULT_FILE_BYTES = 2**20
"""A smaller array always stays in memory, and so does every result that a worker reports inline."""

CONCURRENT_RESULT_COUNT = 4
"""The number of results that a node fetches at once while it keeps results in files."""

# Two candidates, and on the coordinator the collected result and the chunks that it stores.
_MODEL_COPY_COUNT = 4
_RESULT_COPY_COUNT = 3  # A candidate, the plain mean, and the side outputs.
_BACKBONE_BYTES_PER_ELEMENT = 8
# The chunks in transit while the model is stored, the replica buffers and the chunk cache.
_BUFFER_COPY_COUNT = 2
_MAX_BUFFER_BYTES = 2 * 10**9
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
    return MemoryEstimate(_MODEL_COPY_COUNT * sum(map(_get_byte_count, spec.tensors)), *max(tasks))


def estimate_backbone_bytes(spec: ModelSpec) -> int:
    """Return the memory of the weights in a forward pass, which has the whole backbone."""
    names = spec.backbone.tensor_names if spec.backbone else ()
    return _BACKBONE_BYTES_PER_ELEMENT * sum(math.prod(spec.backbone_shapes[name]) for name in names)


def estimate_with_result_files(spec: ModelSpec, estimate: MemoryEstimate) -> MemoryEstimate:
    """Return what remains of ``estimate`` on a node that keeps the large arrays of results in files."""
    component_sizes = sorted(
        sum(_get_byte_count(spec.tensors_by_name[name]) for name in component.tensor_names)
        for component in list_components(spec)
    )
    small_bytes = sum(size for size in map(_get_byte_count, spec.tensors) if size < MIN_RESULT_FILE_BYTES)
    transfer_bytes = _RESULT_COPY_COUNT * sum(component_sizes[-CONCURRENT_RESULT_COUNT:])
    buffer_bytes = min(_BUFFER_COPY_COUNT * sum(component_sizes), _MAX_BUFFER_BYTES)
    return MemoryEstimate(
        transfer_bytes + buffer_bytes + _MODEL_COPY_COUNT * small_bytes,
        *max(
            (estimate.task_bytes, estimate.task_subject),
            (estimate_backbone_bytes(spec), "a forward pass of the backbone"),
        ),
    )


def _get_byte_count(tensor: TensorSpec) -> int:
    return tensor.element_count * NUMPY_DTYPES[tensor.dtype].itemsize
