"""Gives a member's own weights the catalog's rows, for a federation that has no version yet."""

import numpy as np
from torch import nn

from fedmerge.formats.catalog import RowNames
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.model.classifier_rows import get_original_name
from fedmerge.torch.model.state import copy_model_arrays


def read_own_weights(model: nn.Module, spec: ModelSpec, label_names: RowNames) -> ModelArrays:
    """Name the rows as they were loaded, else by ``label_names`` if they are as many, else by the catalog."""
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
    if {tensor_names.count_classes(name, arrays[name].shape) for name in tensor_names} == {len(label_names)}:
        return ModelArrays(arrays, label_names, tensor_names)
    for name in tensor_names:
        leading_axes = (slice(None),) * tensor_names.get_axis(name)
        arrays[name] = arrays[name][(*leading_axes, slice(spec.class_count))]
    return ModelArrays(arrays)
