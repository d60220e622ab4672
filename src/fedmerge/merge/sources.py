"""The inputs of a local merge: loading them, and checking that they belong together and do not change."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property

import numpy as np

from fedmerge.errors import IntegrityError, InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import INPUTS_KEY
from fedmerge.formats.reference_file import ReferenceSource, load_reference_inputs
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest, describe_array
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import WEIGHT_PREFIX, fit_classifier
from fedmerge.formats.values import validate_model
from fedmerge.merge.graph import BASE_INDEX, REFERENCE_INDEX

UpdateSource = Update | str | os.PathLike[str]
ModelSource = Mapping[str, Array] | str | os.PathLike[str]


class LoadedInput:
    """An update or a model. Its ``arrays`` are the caller's memory or a memory map, so they can change.

    ``name`` is used in error messages. ``identity`` is equal for two inputs of the same file or object.
    """

    arrays: Mapping[str, Array]

    def __init__(self, name: str, source: UpdateSource | ModelSource) -> None:
        self.name = name
        self.path = os.path.abspath(source) if isinstance(source, str | os.PathLike) else None
        self._status = status = None if self.path is None else os.stat(self.path)
        self.identity = id(source) if status is None else (status.st_dev, status.st_ino)

    def read_tensor(self, key: str) -> Array:
        self._check_file_status()  # Reading a memory map beyond the end of a truncated file raises SIGBUS.
        return self.arrays[key]

    def check_unchanged(self) -> None:
        """The file's times reveal a write that was undone, and the digests one through a memory map."""
        self._check_file_status()
        if not self._has_original_content():
            raise self._create_change_error()

    def _has_original_content(self) -> bool:
        raise NotImplementedError

    def _check_file_status(self) -> None:
        if self.path is None or self._status is None:
            return
        try:
            status = os.stat(self.path)
        except FileNotFoundError:
            return  # A memory map keeps the content of a file that was deleted or atomically replaced.
        if os.path.samestat(status, self._status) and (
            (status.st_size, status.st_ctime_ns) != (self._status.st_size, self._status.st_ctime_ns)
        ):
            raise self._create_change_error()

    def _create_change_error(self) -> IntegrityError:
        return IntegrityError(
            "input_changed", f"{self.name} changed during the merge. Repeat the merge once it is complete."
        )


class LoadedUpdate(LoadedInput):
    def __init__(self, parameter: str, source: UpdateSource) -> None:
        if not isinstance(source, Update | str | os.PathLike):
            raise InvalidInputError(
                "not_an_update", f"{parameter} is a {type(source).__name__}; expected an Update or a path."
            )
        super().__init__(parameter if isinstance(source, Update) else os.fspath(source), source)
        self.update = source if isinstance(source, Update) else Update.load(source)
        self.arrays = self.update.arrays

    def _has_original_content(self) -> bool:
        return Update(self.arrays, 1).describe().tensors == self.update.describe().tensors


class LoadedModel(LoadedInput):
    def __init__(self, spec: ModelSpec, parameter: str, source: ModelSource) -> None:
        super().__init__(parameter, source)
        tensors = source if isinstance(source, Mapping) else ModelArrays.load(source)
        arrays = {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
        metadata = tensors.metadata if isinstance(tensors, ModelArrays) else {}
        self.tensors = ModelArrays.from_metadata(arrays, metadata, parameter).apply_catalog(spec)
        self.arrays = {WEIGHT_PREFIX + name: array for name, array in self.tensors.items()}
        try:
            self.digest = compute_model_digest(self.tensors)
            self.tensors.check_catalog(spec)
            validate_model(fit_classifier(spec, [describe_array(*item) for item in arrays.items()]), arrays)
        except InvalidInputError as error:
            raise InvalidInputError(error.code, f"{parameter}: {error.message}") from None

    def has_digest(self, digest: str) -> bool:
        """An initial model is published in its own file layout, so the file's digest counts too."""
        return digest == self.digest or digest == self._file_digest

    @cached_property
    def _file_digest(self) -> str | None:
        return None if self.path is None else compute_file_digest(self.path)

    def _has_original_content(self) -> bool:
        return compute_model_digest(self.tensors) == self.digest


class LoadedReference(LoadedInput):
    def __init__(self, spec: ModelSpec, source: ReferenceSource) -> None:
        super().__init__("reference_inputs", source)
        self.description, samples = load_reference_inputs(spec, source)
        self.arrays = {INPUTS_KEY: samples}
        self._digest = compute_model_digest(self.arrays)

    def _has_original_content(self) -> bool:
        return compute_model_digest(self.arrays) == self._digest


class LoadedInputReader:
    """A ``TensorReader`` for ``inputs``, which are keyed by input index."""

    def __init__(self, inputs: Mapping[int, LoadedInput]) -> None:
        self._inputs = inputs

    def __call__(self, input_index: int, key: str) -> Array:
        return self._inputs[input_index].read_tensor(key)

    def add_model(self, model: LoadedModel) -> int:
        """Return the new input index of ``model``, which lies below those of all bases."""
        index = min(BASE_INDEX, *self._inputs) - 1
        self._inputs = {**self._inputs, index: model}
        return index

    def add_reference(self, reference: LoadedReference) -> None:
        self._inputs = {**self._inputs, REFERENCE_INDEX: reference}

    def select_inputs(self, indices: Sequence[int]) -> "LoadedInputReader":
        """Return a reader with the same base models, whose updates 0, 1, ... are this one's ``indices``."""
        bases = {index: item for index, item in self._inputs.items() if index < 0}
        return LoadedInputReader(bases | dict(enumerate(self._inputs[index] for index in indices)))

    @contextmanager
    def detect_changes(self, thread_count: int) -> Iterator[None]:
        """Raise ``input_changed`` after the block, also instead of an error that the change caused."""
        try:
            yield
        except Exception:
            self._check_inputs(thread_count)
            raise
        self._check_inputs(thread_count)

    def _check_inputs(self, thread_count: int) -> None:
        with ThreadPoolExecutor(thread_count, thread_name_prefix="verify") as pool:
            list(pool.map(LoadedInput.check_unchanged, self._inputs.values()))


def load_updates(parameter: str, sources: Iterable[UpdateSource]) -> list[LoadedUpdate]:
    if isinstance(sources, Update | str | os.PathLike):
        raise InvalidInputError(
            "invalid_argument", f"{parameter} is a single value; expected a list of updates."
        )
    return [LoadedUpdate(f"{parameter}[{index}]", source) for index, source in enumerate(sources)]


def load_scored_model(spec: ModelSpec, source: ModelSource) -> LoadedModel:
    """Unlike a base, a scored model must have every class of the catalog."""
    model = LoadedModel(spec, "The scored model", source)
    try:
        validate_model(spec, model.tensors)
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{model.name}: {error.message}") from None
    return model


def check_distinct(updates: Sequence[LoadedUpdate], is_replay: bool) -> None:
    """Refuse a repeated update. Two members can upload equal updates, so a replay may hold copies."""
    first_updates: dict[object, LoadedUpdate] = {}
    for item in updates:
        first = first_updates.setdefault(item.identity if is_replay else item.update.digest, item)
        if first is not item:
            raise InvalidInputError(
                "duplicate_update",
                f"{first.name} and {item.name} are the same update, which would count twice. List it once.",
            )


def check_base(item: LoadedUpdate, base: LoadedModel | None, is_replay: bool) -> None:
    """Refuse an update whose base is missing or is another model. A replay may hold independent starts."""
    version, digest = item.update.base_version, item.update.base_digest
    if base is None:
        if version > 0 or (digest is not None and not is_replay):
            raise InvalidInputError(
                "missing_base_model",
                f"{item.name} was trained from version {version}. Pass that version's model as base_model "
                "(--base-model).",
            )
    elif digest is not None and not base.has_digest(digest):
        raise InvalidInputError(
            "wrong_base_model",
            f"{item.name} was trained from version {version}, whose model file has the digest {digest}; "
            f"{base.name} is another model.",
        )


def check_common_base(updates: Sequence[LoadedUpdate]) -> None:
    """Refuse ``updates`` that share ``base_model`` unless they declare one ``base_version``."""
    newest = max(updates, key=lambda item: item.update.base_version, default=None)
    for item in updates:
        if newest is not None and item.update.base_version != newest.update.base_version:
            raise InvalidInputError(
                "missing_base_model",
                f"{item.name} was trained from version {item.update.base_version}, and {newest.name} from "
                f"version {newest.update.base_version}. Pass the older model in old_bases (--old-base).",
            )
