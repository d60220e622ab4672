"""Gives synthetic inputs the pooled mean and covariance of the first layer's input.

The Kronecker factors hold both. The inputs get the scale of the members' data, whatever its preprocessing.
Without factors, as of a frozen layer, they get the mean and the deviation that members report of their data.
"""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from fedmerge.formats.backbone import Shape
from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import MAX_FEATURE_COUNT
from fedmerge.formats.reference_samples import create_synthetic_batch
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import INPUT_MEAN_KEY, INPUT_SCALE_KEY, WEIGHT_PREFIX, get_kronecker_keys
from fedmerge.merge.classifier.gaussians import Whitening
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TaskContext, TensorReference
from fedmerge.merge.kernels.float_gemm import multiply_by_transpose, multiply_matrices
from fedmerge.merge.kernels.floats import sum_rows

_COVARIANCE_DAMPING = 0.001
_MAX_STANDARD_SCALE = 3.0


def list_scale_reads(plan: MergePlan) -> list[TensorReference]:
    keys, inputs = (INPUT_SCALE_KEY, INPUT_MEAN_KEY), enumerate(plan.inputs)
    return [TensorReference(index, key) for index, item in inputs for key in keys if key in item.keys]


def pool_scales(context: TaskContext, plan: MergePlan) -> Arrays:
    """Return the median ``input_mean`` and ``input_scale`` of the data, unless those are about 0 and 1."""
    values = {read: float(context.read_tensor(*read)) for read in list_scale_reads(plan)}
    indices = [read.input_index for read in values if read.key == INPUT_SCALE_KEY]
    if not indices:
        return {}
    mean, scale = (
        statistics.median_low(values.get(TensorReference(index, key), 0.0) for index in indices)
        for key in (INPUT_MEAN_KEY, INPUT_SCALE_KEY)
    )
    if not mean and 1 / _MAX_STANDARD_SCALE < scale < _MAX_STANDARD_SCALE:
        return {}
    return {"input_mean": np.array(mean, np.float32), "input_scale": np.array(scale, np.float32)}


def list_distribution_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    keys = get_kronecker_keys(layer.name)[:3]
    indices = [index for index, item in enumerate(plan.inputs) if keys[0] in item.keys and not item.age]
    compared = [*indices, BASE_INDEX] if indices and plan.has_base else []
    weights = (TensorReference(i, WEIGHT_PREFIX + name) for i in compared for name in layer.tensor_names)
    return [*(TensorReference(index, key) for index in indices for key in keys), *weights]


def list_training_inputs(context: TaskContext, plan: MergePlan, layer: LayerSpec) -> list[int]:
    """A reduced update omits the factors of an unchanged layer, so those of a whole one must not count."""

    def has_changed_layer(index: int) -> bool:
        return not plan.has_base or not all(
            _has_same_values(context.read_tensor(index, key), context.read_tensor(BASE_INDEX, key))
            for key in (WEIGHT_PREFIX + name for name in layer.tensor_names)
        )

    indices = {read.input_index for read in list_distribution_reads(plan, layer)} - {BASE_INDEX}
    return list(filter(has_changed_layer, sorted(indices)))


def _has_same_values(first: Array, second: Array) -> bool:
    """Return whether the arrays are equal in some order. Unequal maxima usually save the sort."""
    if first.size and first.max() != second.max():
        return False
    return np.array_equal(np.sort(first.astype(np.float64), None), np.sort(second.astype(np.float64), None))


def pool_distribution(
    context: TaskContext, layer: LayerSpec, channel_count: int, indices: Sequence[int]
) -> Arrays:
    """Return the float32 ``mean`` (C,) and ``root`` (C, C) of the channels that ``layer`` reads.

    With many channels, ``root`` (C,) has only their deviations. Of a convolution, the kernel's centre counts,
    because it reads the least padding.
    """

    def read_channels(index: int, key: str) -> Array:
        array = context.read_tensor(index, key)
        patches = array.reshape(*array.shape[:-1], channel_count, -1)
        return np.ascontiguousarray(patches[..., patches.shape[-1] // 2])

    keys, share = get_kronecker_keys(layer.name), 1 / len(indices)
    means = np.array([read_channels(index, keys.input_mean) for index in indices])
    mean = (share * sum_rows(means)).astype(np.float32)
    is_dense = channel_count <= MAX_FEATURE_COUNT
    covariance = np.zeros((channel_count,) * (1 + is_dense), np.float32)
    for index, offset in zip(indices, means - mean, strict=True):
        basis = math.sqrt(share) * np.vstack([read_channels(index, keys.input_basis), offset])
        diagonal = share * read_channels(index, keys.input_diagonal)
        if is_dense:
            multiply_by_transpose(basis, add_to=covariance)[np.diag_indices(channel_count)] += diagonal
        else:
            covariance += sum_rows(np.square(basis)) + diagonal
    root = (
        Whitening.from_covariance(covariance, _COVARIANCE_DAMPING).root if is_dense else np.sqrt(covariance)
    )
    return {"mean": mean, "root": root}


def create_layer_batch(layer: LayerSpec, shape: Shape, distribution: Arrays, batch_index: int) -> Array:
    """Return a synthetic input of ``layer`` with ``shape``, whose channels have ``distribution``."""
    axis = -1 if layer.kind == "linear" else 1
    values, root = np.moveaxis(create_synthetic_batch(shape, batch_index), axis, -1), distribution["root"]
    rows = values.reshape(-1, len(root))
    rows = (multiply_matrices(rows, root) if root.ndim == 2 else rows * root) + distribution["mean"]
    return np.moveaxis(rows.reshape(values.shape), -1, axis)
