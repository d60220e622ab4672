"""Gives a member's own weights the catalog's rows, for a federation that has no version yet."""

from collections.abc import Callable

import numpy as np
from torch import nn

from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.model.classifier_rows import get_original_name
from fedmerge.torch.model.state import copy_model_arrays

LabelOrderTest = Callable[[ClassMapping], bool]
"""Returns whether a classifier with one row per label has the labels' order, and not the catalog's."""


def read_own_weights(
    model: nn.Module, spec: ModelSpec, mapping: ClassMapping | None, has_label_order: LabelOrderTest | None
) -> ModelArrays:
    """Name the rows as they were loaded, else by the labels if ``has_label_order``, else by the catalog."""
    own, tensor_names = copy_model_arrays(model), spec.class_tensor_names
    arrays = dict(own)
    if any(name not in arrays for name in tensor_names):
        return ModelArrays(arrays)  # load_model reports the other architecture.
    for name in tensor_names:
        if (original_name := get_original_name(name)) != name and original_name in arrays:
            rows = np.arange(spec.class_count)
            arrays[original_name] = arrays[original_name].take(rows, tensor_names.get_axis(name), mode="wrap")
    if own.class_names is not None and not {*own.class_names}.isdisjoint(spec.class_names or ()):
        return ModelArrays(arrays, own.class_names, tensor_names)
    row_counts = {tensor_names.count_classes(name, arrays[name].shape) for name in tensor_names}
    if mapping and row_counts == {label_count := len(mapping.label_names)}:
        is_catalog_prefix = mapping.label_names == mapping.row_names[:label_count]
        if is_catalog_prefix or (has_label_order is not None and has_label_order(mapping)):
            return ModelArrays(arrays, mapping.label_names, tensor_names)
    for name in tensor_names:
        leading_axes = (slice(None),) * tensor_names.get_axis(name)
        arrays[name] = arrays[name][(*leading_axes, slice(spec.class_count))]
    return ModelArrays(arrays)
