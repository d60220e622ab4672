"""An update: one member's weights and importance, as one safetensors file."""

import hashlib
import os
import re
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Self, SupportsIndex

import numpy as np
from numpy.typing import ArrayLike

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import (
    RowNames,
    check_known_classes,
    decode_class_names,
    encode_class_names,
    parse_class_names,
)
from fedmerge.formats.changes import decode_tensor, encode_changes
from fedmerge.formats.digest import (
    BLOCK_BYTES,
    TensorDescriptor,
    UpdateDescriptor,
    compute_file_digest,
    get_block_offsets,
)
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.integers import parse_integer, parse_sample_count
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.omission import find_omissible_names, omit_tensors
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import (
    CREATE_UPDATE_HINT,
    MAX_UPDATE_HEADER_BYTES,
    describe_array,
    get_array_bytes,
    read_tensor_file,
    write_tensor_file,
)
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    CODES_PREFIX,
    FISHER_PREFIX,
    MODEL_PREFIXES,
    SCALES_PREFIX,
    WEIGHT_PREFIX,
    detect_importance,
    find_omitted_names,
    find_quantized_names,
    require_class_names,
    validate_descriptor,
)
from fedmerge.formats.values import validate_values

FORMAT_VERSION = "1"
_HASH_THREAD_COUNT = 4


class Update:
    """One member's contribution to a round.

    ``arrays`` holds every tensor under its key in the file. The update takes ownership of the arrays: they
    must not change afterwards, because the digest is computed once. A ``base_version`` of None counts as 0.
    ``base_digest`` is the model digest of the base; it defaults to that of a ``Version`` in ``base_version``.
    """

    def __init__(
        self,
        arrays: Mapping[str, Array],
        sample_count: int,
        base_version: SupportsIndex | None = None,
        base_digest: str | None = None,
    ) -> None:
        self.arrays = {key: np.asarray(array, order="C") for key, array in arrays.items()}
        self.sample_count = parse_sample_count(sample_count)
        self.base_version = parse_integer(
            "base_version", 0 if base_version is None else base_version, 0, 2**31 - 1
        )
        self._has_default_base = base_version is None
        self.base_digest = _parse_base_digest(
            getattr(base_version, "model_digest", None) if base_digest is None else base_digest
        )
        self._descriptor: UpdateDescriptor | None = None

    def __repr__(self) -> str:
        return (
            f"Update(importance={self.importance!r}, sample_count={self.sample_count}, "
            f"base_version={self.base_version})"
        )

    @classmethod
    def from_arrays(
        cls,
        tensors: Mapping[str, ArrayLike],
        fisher: Mapping[str, ArrayLike],
        sample_count: int,
        *,
        base_version: SupportsIndex | None = None,
        class_names: Iterable[str] | None = None,
    ) -> Self:
        """Create a diagonal update from copies of ``tensors`` and their per-element Fisher, both by name.

        ``class_names[i]`` names row i of the classifier: any subset of the catalog, in any order.
        """
        arrays = {WEIGHT_PREFIX + name: np.array(tensor, order="C") for name, tensor in tensors.items()}
        for name, values in fisher.items():
            arrays[FISHER_PREFIX + name] = np.asarray(values).astype(NUMPY_DTYPES["BF16"], order="C")
        if class_names is not None:
            arrays[CLASS_NAMES_KEY] = encode_row_names(parse_class_names(class_names))
        return cls(arrays, sample_count, base_version)

    @classmethod
    def load(cls, path: str | os.PathLike[str], source: str | None = None) -> Self:
        """Memory-map a saved update. Error messages call the file ``source``, by default its path."""
        source = source or os.fspath(path)
        metadata, arrays = read_tensor_file(path, source, MAX_UPDATE_HEADER_BYTES)
        if not any(key.startswith(MODEL_PREFIXES) for key in arrays):
            raise InvalidInputError(
                "not_an_update",
                f"{source} is a plain checkpoint: it has no weight/ tensor. {CREATE_UPDATE_HINT}",
            )
        if "sample_count" not in metadata:
            raise InvalidInputError("invalid_sample_count", f"The metadata of {source} lacks sample_count.")
        if metadata.get("format_version") != FORMAT_VERSION:
            raise InvalidInputError(
                "unsupported_format_version",
                f"{source} has format_version {metadata.get('format_version')!r:.40}; "
                f"expected {FORMAT_VERSION!r}.",
            )
        return cls(
            arrays,
            parse_sample_count(metadata["sample_count"]),
            parse_integer("base_version", metadata["base_version"], 0, 2**31 - 1)
            if "base_version" in metadata
            else None,
            metadata.get("base_digest"),
        )

    def save(self, path: str | os.PathLike[str]) -> None:
        write_tensor_file(path, self.arrays, build_update_metadata(self), replaces_update=True)

    @property
    def is_base_omitted(self) -> bool:
        """Whether ``base_version`` is 0 only by default."""
        return self._has_default_base and self.base_version == 0

    @property
    def tensors(self) -> dict[str, Array]:
        """The model's own tensors, by name, without ``omitted_names`` and ``quantized_names``."""
        return {
            key.removeprefix(WEIGHT_PREFIX): array
            for key, array in self.arrays.items()
            if key.startswith(WEIGHT_PREFIX)
        }

    @property
    def omitted_names(self) -> frozenset[str]:
        """The names of the tensors that are those of the base, and that the update does not hold."""
        return find_omitted_names(self.arrays)

    @property
    def quantized_names(self) -> frozenset[str]:
        """The names of the tensors that the update holds as 8-bit changes from the base."""
        return find_quantized_names(self.arrays)

    def resolve_tensors(self, base_tensors: Mapping[str, Array]) -> dict[str, Array]:
        """Return the whole model: ``tensors``, and the others from ``base_tensors``, the published base."""
        tensors = self.decode_changes(base_tensors).tensors
        return tensors | {name: base_tensors[name] for name in self.omitted_names}

    def quantize_changes(self, spec: ModelSpec, base_model: str | os.PathLike[str]) -> Self:
        """Return this update with its large matrices as 8-bit changes from the file ``base_model``."""
        digest = self._check_base_file(spec, base_model)
        return self.encode_changes(spec, ModelArrays.load(base_model), digest)

    def encode_changes(self, spec: ModelSpec, base_tensors: Mapping[str, Array], base_digest: str) -> Self:
        """Like ``quantize_changes``, for ``base_tensors`` that are known to be the model ``base_digest``."""
        changes = encode_changes(spec, self.tensors, base_tensors)
        keys = {WEIGHT_PREFIX + name for name in find_quantized_names(changes)}
        return self._replace_arrays(keys, changes, base_digest)

    def decode_changes(self, base_tensors: Mapping[str, Array]) -> Self:
        """Return the update with the weights that a merge decodes from ``base_tensors``."""
        names = self.quantized_names
        weights = {WEIGHT_PREFIX + n: decode_tensor(self.arrays, n, base_tensors[n]) for n in names}
        keys = {prefix + name for prefix in (CODES_PREFIX, SCALES_PREFIX) for name in names}
        return self._replace_arrays(keys, weights, self.base_digest)

    def _replace_arrays(self, keys: set[str], arrays: Mapping[str, Array], base_digest: str | None) -> Self:
        if not keys:
            return self
        kept = {key: array for key, array in self.arrays.items() if key not in keys}
        version = None if self.is_base_omitted else self.base_version
        return type(self)({**kept, **arrays}, self.sample_count, version, base_digest)

    def omit_unchanged_tensors(self, spec: ModelSpec, base_model: str | os.PathLike[str]) -> Self:
        """Return this update without what is bit-identical in ``base_model``, the file of its base."""
        digest = self._check_base_file(spec, base_model)
        names = find_omissible_names(spec, self.tensors, ModelArrays.load(base_model))
        version = None if self.is_base_omitted else self.base_version
        return type(self)(omit_tensors(spec, self.arrays, names), self.sample_count, version, digest)

    def _check_base_file(self, spec: ModelSpec, base_model: str | os.PathLike[str]) -> str:
        """Validate the update, and return the digest of ``base_model``."""
        self.validate(spec)
        digest = compute_file_digest(base_model)
        if self.base_digest not in (None, digest):
            raise InvalidInputError(
                "wrong_base_model",
                f"{base_model} has the digest {digest}; base_digest is {self.base_digest}.",
            )
        return digest

    @property
    def class_names(self) -> RowNames | None:
        """The class of each row of the classifier, or None if the update has no names."""
        return decode_row_names(self.arrays[CLASS_NAMES_KEY]) if CLASS_NAMES_KEY in self.arrays else None

    @property
    def importance(self) -> ImportanceKind:
        return detect_importance(self.arrays)

    @property
    def digest(self) -> str:
        return self.describe().digest

    def describe(self) -> UpdateDescriptor:
        """Hash every tensor, on the first call."""
        descriptor = self._descriptor
        names = ("sample_count", "base_version", "base_digest", "is_base_omitted")
        if descriptor is None or any(getattr(descriptor, name) != getattr(self, name) for name in names):
            document = {name: getattr(self, name) for name in names}
            document["tensors"] = descriptor.tensors if descriptor else _describe_tensors(self.arrays)
            descriptor = self._descriptor = UpdateDescriptor.parse_document(
                document, "invalid_file", "The update"
            )
        return descriptor

    def validate(self, spec: ModelSpec, importance: ImportanceKind | None = None) -> None:
        """Raise ``InvalidInputError`` unless the update fits ``spec`` and, if given, ``importance``."""
        require_class_names(spec, self.arrays)
        self.validate_stored(spec, importance)

    def validate_stored(self, spec: ModelSpec, importance: ImportanceKind | None = None) -> None:
        """Like ``validate``, for an update that a cluster accepted, possibly before its spec had names."""
        self.validate_class_names(spec)
        validate_descriptor(spec, importance or self.importance, self.describe())
        for key, array in self.arrays.items():
            validate_values(spec, key, array)

    def validate_class_names(self, spec: ModelSpec) -> None:
        """Raise ``InvalidInputError`` if the update names a class that the catalog of ``spec`` lacks."""
        if CLASS_NAMES_KEY in self.arrays and spec.class_names is not None:
            validate_row_names(spec, self.arrays[CLASS_NAMES_KEY], self.describe())


def encode_row_names(names: RowNames) -> Array:
    """Return the tensor ``catalog/class_names`` of an update."""
    return np.frombuffer(encode_class_names(names).encode(), np.uint8)


def decode_row_names(array: Array) -> RowNames:
    return decode_class_names(array.tobytes(), f"Tensor {CLASS_NAMES_KEY!r}")


def validate_row_names(spec: ModelSpec, array: Array, descriptor: UpdateDescriptor) -> None:
    """Raise ``InvalidInputError`` unless ``array`` gives each classifier row a class of the catalog."""
    catalog = spec.class_names or ()
    # A member's classifier usually has the rows of the catalog, whose names are valid.
    is_catalog = bool(catalog) and array.tobytes() == spec.encoded_class_names
    names = catalog if is_catalog else decode_row_names(array)
    hint = "The operator adds classes with `fedmerge catalog add`."
    check_known_classes(names, catalog, "The catalog", hint)
    tensor_names = spec.class_tensor_names
    weight = next(
        filter(None, (descriptor.tensors_by_key.get(p + tensor_names[0]) for p in MODEL_PREFIXES)), None
    )
    if weight is not None and tensor_names.count_classes(tensor_names[0], weight.shape) != len(names):
        raise InvalidInputError(
            "invalid_class_names",
            f"The update has {len(names)} class names; expected one per row of tensor {weight.key!r}, "
            f"whose shape is {list(weight.shape)}.",
        )


def build_update_metadata(update: Update | UpdateDescriptor) -> dict[str, str]:
    # The digest covers base_version but not is_base_omitted, which a descriptor can have with any base.
    metadata = {
        "format_version": FORMAT_VERSION,
        "sample_count": update.sample_count,
        "base_version": None if update.is_base_omitted and update.base_version == 0 else update.base_version,
        "base_digest": update.base_digest,
    }
    return {key: str(value) for key, value in metadata.items() if value is not None}


def _parse_base_digest(value: object) -> str | None:
    if value is None or (isinstance(value, str) and re.fullmatch(r"[0-9a-f]{64}", value)):
        return value
    raise InvalidInputError(
        "invalid_base_version", f"base_digest is {value!r:.80}; expected 64 lowercase hexadecimal digits."
    )


def _describe_tensors(arrays: Mapping[str, Array]) -> tuple[TensorDescriptor, ...]:
    def describe_tensor(key: str) -> TensorDescriptor:
        entry, data = describe_array(key, arrays[key]), get_array_bytes(arrays[key])
        block_digests = tuple(
            hashlib.sha256(data[offset : offset + BLOCK_BYTES]).hexdigest()
            for offset in get_block_offsets(len(data))
        )
        return TensorDescriptor(key=key, dtype=entry.dtype, shape=entry.shape, block_digests=block_digests)

    if sum(array.nbytes for array in arrays.values()) <= BLOCK_BYTES:
        return tuple(map(describe_tensor, sorted(arrays)))
    with ThreadPoolExecutor(_HASH_THREAD_COUNT) as pool:
        return tuple(pool.map(describe_tensor, sorted(arrays)))
