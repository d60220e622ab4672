"""An input with unfamiliar images describes only the classes that nothing else describes."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, WEIGHT_PREFIX
from fedmerge.merge.averaging.class_statistics import (
    list_classifier_reads,
    read_class_statistics,
    read_stocked_classes,
)
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.estimation import find_encoded_classes
from fedmerge.merge.classifier.subset import sample_evenly
from fedmerge.merge.graph import BASE_INDEX, Arrays, Rows, TaskContext, select_rows
from fedmerge.merge.kernels.float_gemm import multiply_matrices
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.merge.views import ContextView

USABLE_ROWS_PREFIX = "usable_rows/"
"""With an input's index, it names a mask of the rows of that input's class statistics."""

_MAX_COMPETITOR_COUNT = 1024


def find_usable_rows(inputs: AlignedInputs, layer: LayerSpec, indices: Collection[int]) -> Arrays:
    """Return a mask for each of the inputs ``indices``, whose base must be the plan's.

    A usable class has no other holder in the round. If the base has learned it, from a member that is absent
    now or from this one, the base must also recognise the input's mean.
    """
    is_described = np.zeros(inputs.plan.spec.class_count, bool)
    for index in {read.input_index for read in list_classifier_reads(inputs.plan, layer)}.difference(indices):
        is_described[read_stocked_classes(inputs, index)[0]] = True
    masks = {}
    for index in sorted(indices):
        statistics = read_class_statistics(inputs, layer, index)
        rows = np.flatnonzero(~is_described[statistics.classes])
        if rows.size:
            rows = rows[
                agrees_with_base(inputs, layer, statistics.classes[rows], statistics.read_means(rows))
            ]
        mask = np.zeros(len(inputs.context.read_tensor(index, CLASS_STATISTIC_KEYS.counts)), bool)
        mask[statistics.stored_rows[rows]] = True
        masks[f"{USABLE_ROWS_PREFIX}{index}"] = mask
    return masks


def agrees_with_base(inputs: AlignedInputs, layer: LayerSpec, classes: Array, means: Array) -> Array:
    """Return whether each of ``classes`` is new to the base, or has the highest logit at its mean."""

    def read_rows(name: str) -> Array:
        return inputs.context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name, selected).astype(np.float32)

    competitors = sample_evenly(np.arange(inputs.plan.spec.class_count), _MAX_COMPETITOR_COUNT)
    selected = np.union1d(classes, competitors)
    weight = read_rows(str(layer.weight))
    bias = read_rows(layer.bias) if layer.bias else np.zeros(selected.size, np.float32)
    own_rows, other_rows = selected.searchsorted(classes), selected.searchsorted(competitors)
    logits = multiply_matrices(means, weight[other_rows].T) + bias[other_rows]
    logits[classes[:, None] == competitors] = -np.inf
    is_recognized = dot_rows(means, weight[own_rows]) + bias[own_rows] > logits.max(axis=1)
    return np.asarray(is_recognized | ~find_encoded_classes(weight)[own_rows])


def has_unfamiliar_input(outlier_result: Arrays) -> bool:
    return any(name.startswith(USABLE_ROWS_PREFIX) for name in outlier_result)


def hide_unusable_rows(context: TaskContext, outlier_result: Arrays) -> TaskContext:
    return _MaskedCountContext(context, outlier_result) if has_unfamiliar_input(outlier_result) else context


@dataclass(frozen=True)
class _MaskedCountContext(ContextView):
    """Reads the sample count of an unusable class as 0, which is that of a class without statistics."""

    masks: Arrays

    def read_tensor(self, input_index: int, key: str, rows: Rows = None) -> Array:
        array = self.context.read_tensor(input_index, key, rows)
        mask = self.masks.get(f"{USABLE_ROWS_PREFIX}{input_index}")
        return (
            array if mask is None or key != CLASS_STATISTIC_KEYS.counts else array * select_rows(mask, rows)
        )
