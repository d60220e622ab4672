"""The operator's initial model, which another library may have written."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import SAVE_MODEL_HINT, ModelArrays, build_model_metadata
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array, get_array_bytes, serialize_tensors
from fedmerge.formats.update_schema import validate_model_entries


def serialize_initial_model(spec: ModelSpec, path: Path) -> list[memoryview]:
    """Return the parts of the file to publish: the given bytes, unless tied tensors or class names differ."""
    model = ModelArrays.load(path)
    model.check_catalog(spec)
    try:
        tensors = _restore_tied_tensors(spec, model)
        validate_model_entries(spec, [describe_array(*item) for item in tensors.items()])
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{path}: {error.message} {SAVE_MODEL_HINT}") from None
    metadata = build_model_metadata(spec.class_names, spec.class_tensor_names)
    if len(tensors) > len(model) or metadata != model.metadata:
        return list(serialize_tensors(tensors, metadata))
    return [np.memmap(path, np.uint8, "r").data]


def _restore_tied_tensors(spec: ModelSpec, tensors: Mapping[str, Array]) -> dict[str, Array]:
    """Add the names that safetensors omits: it stores a tied tensor under any one of its names."""
    stored_names: dict[str, str] = {}
    for tensor in spec.tensors:
        if tensor.name in tensors:
            first_name = stored_names.setdefault(tensor.tied_to or tensor.name, tensor.name)
            if first_name != tensor.name and (
                not np.array_equal(
                    get_array_bytes(tensors[first_name]), get_array_bytes(tensors[tensor.name])
                )
            ):
                raise InvalidInputError(
                    "untied_tensor",
                    f"Tensor {tensor.name!r} differs from {first_name!r}, to which the spec ties it.",
                )
    restored = {
        tensor.name: tensors[stored_name]
        for tensor in spec.tensors
        if (stored_name := stored_names.get(tensor.tied_to or tensor.name))
    }
    return {**restored, **tensors}
