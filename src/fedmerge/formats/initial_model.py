"""The operator's initial model, which another library may have written."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import numpy as np
from pydantic import ConfigDict, StringConstraints

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.files import read_text_file
from fedmerge.formats.model_file import SAVE_MODEL_HINT, ModelArrays, build_model_metadata
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array, get_array_bytes, serialize_tensors
from fedmerge.formats.update_schema import validate_model_entries

_FILE_NAME = "model.safetensors"
_INDEX_SUFFIX = ".index.json"
_SHARD_NAME = re.compile(r".+-(\d{5})-of-(?!00001)(\d{5})\.safetensors")


class _ShardIndex(Schema):
    """``weight_map`` gives each tensor's file, which must be in the directory of the index."""

    model_config = ConfigDict(extra="ignore")
    weight_map: dict[str, Annotated[str, StringConstraints(pattern=r"^[^/\x00]+$")]]


def serialize_initial_model(spec: ModelSpec, path: Path) -> list[memoryview]:
    """Return the parts of the file to publish: the given bytes, unless they need a conversion.

    ``path`` is a safetensors file, the index of a sharded checkpoint, or a directory with one of these.
    """
    path = _find_model_file(path)
    is_sharded = path.name.endswith(_INDEX_SUFFIX)
    model = _load_shards(path) if is_sharded else ModelArrays.load(path)
    model.check_catalog(spec)
    if model.retired_class_names != spec.retired_class_names:
        raise InvalidInputError(
            "invalid_class_names",
            f"{path} and the spec differ in their retired classes. Use the spec of the model's own version.",
        )
    try:
        tensors = _restore_tied_tensors(spec, model)
        validate_model_entries(spec, [describe_array(*item) for item in tensors.items()])
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{path}: {error.message} {SAVE_MODEL_HINT}") from None
    metadata = build_model_metadata(spec)
    if is_sharded or len(tensors) > len(model) or metadata != model.metadata:
        return list(serialize_tensors(tensors, metadata))
    return [np.memmap(path, np.uint8, "r").data]


def _find_model_file(path: Path) -> Path:
    if shard := _SHARD_NAME.fullmatch(path.name):
        raise InvalidInputError(
            "invalid_file",
            f"{path} is shard {int(shard[1])} of {int(shard[2])}; pass the checkpoint's directory instead.",
        )
    if not path.is_dir():
        return path
    names = (_FILE_NAME, _FILE_NAME + _INDEX_SUFFIX)
    files = [path / name for name in names if (path / name).exists()]
    if len(files) != 1:
        raise InvalidInputError(
            "invalid_file",
            f"{path} is a directory with {'both' if files else 'neither'} of {' and '.join(names)}; "
            f"expected one. {SAVE_MODEL_HINT}",
        )
    return files[0]


def _load_shards(index_path: Path) -> ModelArrays:
    source = f"The shard index {index_path}"
    text = read_text_file(index_path, "invalid_file", source)
    file_names = _ShardIndex.parse_document(text, "invalid_file", source).weight_map
    arrays: dict[str, Array] = {}
    for file_name in sorted(set(file_names.values())):
        if not (shard_path := index_path.parent / file_name).is_file():
            raise InvalidInputError("invalid_file", f"{source} lists {file_name!r}, which does not exist.")
        shard = ModelArrays.load(shard_path)
        arrays |= {name: array for name, array in shard.items() if file_names.get(name) == file_name}
    return ModelArrays(arrays)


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
