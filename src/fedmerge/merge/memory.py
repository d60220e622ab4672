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
from fedmerge.merge.classifier.blocks import has_large_catalog, list_class_blocks

MIN_RESULT_FILE_BYTES = 2**20
"""A smaller array always stays in memory, and so does every result that a worker reports inline."""

CONCURRENT_RESULT_COUNT = 4
"""The number of results that a node fetches at once while it keeps results in files."""

# Two candidates, and on the coordinator the collected result and the chunks that it stores.
_MODEL_COPY_COUNT = 4
_RESULT_COPY_COUNT = 3  # A candidate, the plain mean, and the side outputs.
_SHARD_COPY_COUNT = 4  # Further ones of a sharded classifier: the pooled means, the neighbours and the refit.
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
_BYTES_PER_INPUT_CLASS = 32  # An input's rows in the catalog, and its classes if it stocks half of them.
_OFFSET_BYTES_PER_INPUT_FEATURE = 1024
_SKETCH_BYTES_PER_CLASS = 1600
_SAMPLE_CLASS_COUNT = 1 << 14


class MemoryEstimate(NamedTuple):
    """``result_bytes`` can accumulate on one node. ``task_subject`` names the largest task.

    ``sharded_names`` are the tensors whose results are blocks of classes.
    """

    result_bytes: int
    task_bytes: int
    task_subject: str
    sharded_names: tuple[str, ...] = ()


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


def estimate_shard_bytes(spec: ModelSpec, input_count: int) -> dict[str, int]:
    """Return the memory of a sharded classifier's tasks, by their steps in ``sharding/tasks.py``."""
    row_bytes = 4 * spec.feature_count
    block, sample = row_bytes * list_class_blocks(spec)[0].stop, row_bytes * _SAMPLE_CLASS_COUNT
    squares = _CLASSIFIER_BYTES_PER_FEATURE_PAIR * spec.feature_count**2
    classes = input_count * _BYTES_PER_INPUT_CLASS * spec.class_count
    summary = squares + input_count * _OFFSET_BYTES_PER_INPUT_FEATURE * spec.feature_count
    return {
        "part": 3 * block + classes,
        "summary": 7 * sample + summary + classes,
        "pool": 5 * block + summary + classes,
        "search": 2 * block + summary + _SKETCH_BYTES_PER_CLASS * spec.class_count,
        "rivals": 10 * block + squares,
        "base": 3 * block,
        "fit": 14 * sample + squares + summary + classes,
        "block": 20 * block + squares,
    }


def estimate_guarded_merge(
    spec: ModelSpec, importance: ImportanceKind, input_count: int, has_base: bool
) -> MemoryEstimate:
    """It assumes that Kronecker factors come with class statistics, as they do from every SDK."""
    is_sharded = has_base and importance == "kronecker" and has_large_catalog(spec)
    sharded_names = tuple(spec.class_tensor_names) if is_sharded else ()
    tasks = [
        (
            estimate_component_bytes(spec, importance, input_count, component),
            f"averaging {component.name!r}",
        )
        for component in list_components(spec)
        if set(component.tensor_names).isdisjoint(sharded_names)
    ]
    if is_sharded:
        tasks.append((max(estimate_shard_bytes(spec, input_count).values()), "a block of the classifier"))
        if spec.classifier_head.class_axis:  # One task joins and transposes the blocks.
            size = _get_byte_count(spec.tensors_by_name[sharded_names[0]])
            tasks.append((_MODEL_COPY_COUNT * size, "transposing the classifier"))
    tasks += [
        (estimate_matching_bytes(group.size), f"aligning the {group.size:,} units of group {group.name!r}")
        for group in spec.groups
        if input_count > 1
    ]
    result_bytes = _MODEL_COPY_COUNT * sum(map(_get_byte_count, spec.tensors))
    result_bytes += _SHARD_COPY_COUNT * sum(_get_byte_count(spec.tensors_by_name[n]) for n in sharded_names)
    return MemoryEstimate(result_bytes, *max(tasks), sharded_names)


def estimate_separation_bytes(spec: ModelSpec, input_count: int) -> int:
    """Return the memory of the task that scores a trial of the step."""
    size = spec.feature_count
    input_bytes = _BYTES_PER_INPUT_CLASS * spec.class_count + _OFFSET_BYTES_PER_INPUT_FEATURE * size
    return _CLASSIFIER_BYTES_PER_FEATURE_PAIR * size * size + input_count * input_bytes


def estimate_backbone_bytes(spec: ModelSpec) -> int:
    """Return the memory of the weights in a forward pass, which has the whole backbone."""
    names = spec.backbone.tensor_names if spec.backbone else ()
    return _BACKBONE_BYTES_PER_ELEMENT * sum(math.prod(spec.backbone_shapes[name]) for name in names)


def estimate_with_result_files(spec: ModelSpec, estimate: MemoryEstimate) -> MemoryEstimate:
    """Return what remains of ``estimate`` on a node that keeps the large arrays of results in files."""
    component_sizes = []
    for component in list_components(spec):
        size = sum(_get_byte_count(spec.tensors_by_name[name]) for name in component.tensor_names)
        is_sharded = not set(component.tensor_names).isdisjoint(estimate.sharded_names)
        count = len(list_class_blocks(spec)) if is_sharded else 1
        component_sizes += [size // count] * count
    component_sizes.sort()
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
