"""Reading and writing safetensors files without copying their tensors."""

import hashlib
import json
import os
from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import Any, Self

import numpy as np
import safetensors

from fedmerge.errors import InvalidInputError, LimitExceededError
from fedmerge.formats.dtypes import DTYPE_NAMES, NUMPY_DTYPES, Array
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.file_maps import FileMap
from fedmerge.formats.files import replace_file
from fedmerge.formats.output_paths import check_output_path

MAX_HEADER_BYTES = 64 * 2**20  # A model's header holds the catalog.
MAX_UPDATE_HEADER_BYTES = 8 * 2**20
_LENGTH_PREFIX_BYTES = 8
_PICKLE_SIGNATURES = (b"PK\x03\x04", b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05")
CREATE_UPDATE_HINT = "Create an update with fedmerge.torch.create_update or fedmerge.Update.from_arrays."


class ArraysWithMetadata(dict[str, Array]):
    """Arrays by name, whose ``metadata`` is part of every file and digest that is made of them."""

    def __init__(self, arrays: Mapping[str, Array], metadata: Mapping[str, str]) -> None:
        super().__init__(arrays)
        self.metadata = metadata


class TensorFile(ArraysWithMetadata):
    """The content of a published file, which must not be modified."""

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        metadata, arrays = read_tensor_file(path)
        return cls(arrays, metadata)

    @cached_property
    def digest(self) -> str:
        """The SHA-256 of the file."""
        return compute_model_digest(self)


def describe_array(key: str, array: Array) -> TensorEntry:
    if array.dtype not in DTYPE_NAMES:
        raise InvalidInputError("wrong_dtype", f"Tensor {key!r} has the unsupported dtype {array.dtype}.")
    document = {"key": key, "dtype": DTYPE_NAMES[array.dtype], "shape": array.shape}
    return TensorEntry.parse_document(document, "invalid_file", f"Tensor {key[:320]!r}")


def get_array_bytes(array: Array) -> memoryview:
    """Return the array's bytes in C order; a contiguous array is not copied."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def parse_header_size(prefix: bytes, source: str, max_bytes: int = MAX_HEADER_BYTES) -> int:
    """Return the header size from a file's first 9 bytes, so that a foreign file is refused unread."""
    if prefix[_LENGTH_PREFIX_BYTES : _LENGTH_PREFIX_BYTES + 1] != b"{":
        if prefix.startswith(_PICKLE_SIGNATURES):
            raise InvalidInputError(
                "not_an_update", f"{source} is a pickle or zip file, not safetensors. {CREATE_UPDATE_HINT}"
            )
        raise InvalidInputError("invalid_file", f"{source} is truncated or is not a safetensors file.")
    size = int.from_bytes(prefix[:_LENGTH_PREFIX_BYTES], "little")
    if size > max_bytes:
        raise LimitExceededError(
            "header_too_large", f"The header of {source} has {size} bytes; the limit is {max_bytes}."
        )
    return size


def parse_data_offset(prefix: memoryview) -> int:
    """Return the size of a validated file's header with its length, from the file's first 8 bytes."""
    return _LENGTH_PREFIX_BYTES + int.from_bytes(prefix[:_LENGTH_PREFIX_BYTES], "little")


def parse_tensor_offsets(prefix: memoryview) -> dict[str, int]:
    """Return each tensor's offset in a validated file, from a ``prefix`` that includes the header."""
    return {key: offset for key, _, offset in _iterate_header(prefix)}


def _iterate_header(prefix: memoryview) -> Iterator[tuple[str, dict[str, Any], int]]:
    data_offset = parse_data_offset(prefix)
    for key, fields in json.loads(bytes(prefix[_LENGTH_PREFIX_BYTES:data_offset])).items():
        if key != "__metadata__":
            if not isinstance(fields, dict):
                raise InvalidInputError("invalid_file", f"Header entry {key[:320]!r} is not an object.")
            yield key, fields, data_offset + fields["data_offsets"][0]


def read_tensor_file(
    path: str | os.PathLike[str], source: str | None = None, max_header_bytes: int = MAX_HEADER_BYTES
) -> tuple[dict[str, str], dict[str, Array]]:
    """Return the file's metadata and its tensors as read-only, memory-mapped arrays.

    Error messages call the file ``source``, by default its path.
    """
    source = source or os.fspath(path)
    with open(path, "rb") as file:
        parse_header_size(file.read(_LENGTH_PREFIX_BYTES + 1), source, max_header_bytes)
        try:
            # The library validates offsets, sizes and the file length, but copies every tensor that it reads.
            with safetensors.safe_open(path, "numpy") as validated_file:
                metadata = validated_file.metadata() or {}
        except FileNotFoundError:
            open(path, "rb").close()  # The library reports each failure so, also the limit on open files.
            raise
        except safetensors.SafetensorError as error:
            message = f"{source} is truncated or has an invalid safetensors header: {str(error)[:400]}"
            raise InvalidInputError("invalid_file", message) from None
        buffer = FileMap.from_file(file)
    arrays = {}
    for key, fields, offset in _iterate_header(memoryview(buffer)):
        document = {"key": key, "dtype": fields["dtype"], "shape": fields["shape"]}
        entry = TensorEntry.parse_document(document, "invalid_file", f"Tensor {key[:320]!r} of {source}")
        try:
            array: Array = np.ndarray(entry.shape, NUMPY_DTYPES[entry.dtype], buffer, offset)
        except ValueError:
            raise InvalidInputError("invalid_file", f"Tensor {key!r} has shape {entry.shape}.") from None
        arrays[key] = np.require(array, requirements="A")  # The format permits unaligned offsets.
    return metadata, arrays


def list_file_order(arrays: Mapping[str, Array]) -> list[str]:
    return sorted(arrays, key=lambda key: (-arrays[key].dtype.itemsize, key))


def serialize_tensors(
    arrays: Mapping[str, Array], metadata: Mapping[str, str] | None = None
) -> Iterator[memoryview]:
    """Yield the parts of a safetensors file: the header, then tensors by descending item size and key.

    A model digest covers these bytes and must replay in every later release, so the layout is fixed here
    instead of depending on a library version.
    """
    if metadata is None and isinstance(arrays, ArraysWithMetadata):
        metadata = arrays.metadata
    keys = list_file_order(arrays)
    header: dict[str, object] = {"__metadata__": dict(sorted(metadata.items()))} if metadata else {}
    offset = 0
    for key in keys:
        entry = describe_array(key, arrays[key])
        end = offset + entry.byte_count
        header[key] = {"dtype": entry.dtype, "shape": entry.shape, "data_offsets": (offset, end)}
        offset = end
    # Escapes would triple the size of non-ASCII class names. A model without names keeps its digest.
    text = json.dumps(header, separators=(",", ":"), ensure_ascii=not metadata).encode()
    text += b" " * (-len(text) % 8)
    yield memoryview(len(text).to_bytes(_LENGTH_PREFIX_BYTES, "little") + text)
    for key in keys:
        yield get_array_bytes(arrays[key])


def write_tensor_file(
    path: str | os.PathLike[str],
    arrays: Mapping[str, Array],
    metadata: Mapping[str, str] | None = None,
    *,
    replaces_update: bool = False,
) -> None:
    """Replace ``path`` atomically, so that a failure or a live memory map of the old file loses nothing."""
    check_output_path(path, replaces_update=replaces_update)
    with replace_file(path, 0o666) as file:
        file.writelines(serialize_tensors(arrays, metadata))


def compute_model_digest(arrays: Mapping[str, Array]) -> str:
    """Return the SHA-256 of the model file that holds ``arrays``."""
    digest = hashlib.sha256()
    for part in serialize_tensors(arrays):
        digest.update(part)
    return digest.hexdigest()


def write_model_file(path: str | os.PathLike[str], arrays: Mapping[str, Array]) -> str:
    """Write a model file and return its SHA-256."""
    write_tensor_file(path, arrays)
    return compute_model_digest(arrays)
