"""Reads an input's class statistics, which it stores for every class or only for those that it stocks."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS, CLASSIFIER_KEYS
from fedmerge.merge.averaging.factors import Factor, take_columns
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.catalog import convert_to_slice
from fedmerge.merge.graph import MergePlan, TensorReference
from fedmerge.merge.kernels.averaging import copy_matrix, create_permuted_matrix
from fedmerge.merge.kernels.floats import dot_all, dot_rows, sum_floats, sum_rows
from fedmerge.merge.parallel import list_row_blocks
from fedmerge.merge.permutation import compute_column_index

_DENSE_SAMPLE_COUNT = 2048
"""Dense counts are scaled to the member's whole data set, from a sample of at most this size."""


class ClassStatistics(NamedTuple):
    """The ascending ``classes`` (C',) with samples, their float64 ``frequencies``, and the within-class
    covariance. ``read_means`` takes an index into ``classes``, and returns float32 means (selected, D).
    ``stored_rows`` (C',) is the row of each class in the input's tensors."""

    classes: Array
    frequencies: Array
    read_means: Callable[[slice | Array], Array]
    covariance: Factor
    stored_rows: Array

    def compute_energy(self) -> float:
        """Return the mean squared norm of the features."""
        squared_norms = np.empty(self.classes.size)
        for rows in list_row_blocks(self.classes.size, self.covariance.diagonal.size):
            means = self.read_means(rows)
            squared_norms[rows] = dot_rows(means, means)
        return dot_all(self.frequencies, squared_norms) + self.covariance.compute_trace()

    def find_rows(self, classes: slice) -> slice:
        """Return the part of ``self.classes`` that lies in the range ``classes``."""
        return slice(*np.searchsorted(self.classes, [classes.start, classes.stop]))


def list_classifier_reads(plan: MergePlan, layer: LayerSpec) -> list[TensorReference]:
    """Return the class statistics of the inputs that have them, if ``layer`` is the classifier."""
    if layer.name != plan.spec.classifier:
        return []
    return [
        TensorReference(index, key)
        for index, summary in enumerate(plan.inputs)
        for key in (*CLASSIFIER_KEYS, *CLASS_STATISTIC_KEYS)
        if key in summary.keys
    ]


def has_fitted_classifier(plan: MergePlan) -> bool:
    """Return whether the classifier is fitted to class statistics, so that it holds no input's rows."""
    keys = (CLASS_COUNTS_KEY, CLASS_STATISTIC_KEYS.counts)
    return plan.has_base and any(key in summary.keys for summary in plan.inputs for key in keys)


def _is_sparse(inputs: AlignedInputs, index: int) -> bool:
    return CLASS_STATISTIC_KEYS.classes in inputs.plan.inputs[index].keys


def _get_columns(inputs: AlignedInputs, layer: LayerSpec, index: int) -> Array | None:
    return compute_column_index(inputs.get_tensor_spec(str(layer.weight)), inputs.permutations[index])


def read_stocked_classes(inputs: AlignedInputs, index: int) -> tuple[Array, Array]:
    """Return the ascending classes of which an input has samples, and their rows in its statistics."""
    keys, is_sparse = CLASS_STATISTIC_KEYS, _is_sparse(inputs, index)
    counts = inputs.context.read_tensor(index, keys.counts if is_sparse else CLASS_COUNTS_KEY)
    classes = inputs.context.read_tensor(index, keys.classes) if is_sparse else np.arange(len(counts))
    rows = np.flatnonzero((counts > 0) & (classes >= 0))
    rows = rows[np.argsort(classes[rows], kind="stable")]
    return classes[rows], rows


def read_class_statistics(inputs: AlignedInputs, layer: LayerSpec, index: int) -> ClassStatistics:
    keys = CLASS_STATISTIC_KEYS
    sparse_keys = (keys.counts, keys.means, keys.covariance_basis, keys.covariance_diagonal)
    is_sparse = _is_sparse(inputs, index)
    counts_key, means_key, *covariance_keys = sparse_keys if is_sparse else CLASSIFIER_KEYS
    counts, basis, diagonal = (
        inputs.context.read_tensor(index, key) for key in (counts_key, *covariance_keys)
    )
    classes, rows = read_stocked_classes(inputs, index)
    columns = _get_columns(inputs, layer, index)

    def read_means(selection: slice | Array) -> Array:
        stored = inputs.context.read_tensor(index, means_key, convert_to_slice(rows[selection]))
        means = np.empty(stored.shape, np.float32)
        copy_matrix(create_permuted_matrix(stored, columns), means)
        return means

    return ClassStatistics(
        classes,
        counts[rows].astype(np.float64) / sum_floats(counts),
        read_means,
        Factor(
            take_columns(basis, columns).astype(np.float32, copy=False),
            take_columns(diagonal, columns).astype(np.float64),
        ),
        rows,
    )


def read_sample_count(inputs: AlignedInputs, index: int) -> float:
    """Return the number of samples behind all class means of an input."""
    if _is_sparse(inputs, index):
        return sum_floats(inputs.context.read_tensor(index, CLASS_STATISTIC_KEYS.counts))
    return min(sum_floats(inputs.context.read_tensor(index, CLASS_COUNTS_KEY)), _DENSE_SAMPLE_COUNT)


def read_feature_mean(inputs: AlignedInputs, layer: LayerSpec, index: int, member: ClassStatistics) -> Array:
    """Return the float64 mean (D,) of the features behind ``member``, under the member's own class mix."""
    if not _is_sparse(inputs, index):
        return sum_rows(member.frequencies[:, None] * member.read_means(slice(None)))
    mean = inputs.context.read_tensor(index, CLASS_STATISTIC_KEYS.feature_mean)
    return take_columns(mean, _get_columns(inputs, layer, index)).astype(np.float64)
