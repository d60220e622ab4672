"""A model file's tensors with the names of its classes, and their conversion to another class order."""

import os
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Self

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import (
    RowNames,
    check_known_classes,
    decode_class_names,
    encode_class_names,
    find_rows,
    match_class_names,
    parse_class_names,
)
from fedmerge.formats.dtypes import Array
from fedmerge.formats.head import ClassTensors, HeadSpec
from fedmerge.formats.head_rows import decode_rows, encode_rows
from fedmerge.formats.schema import encode_canonical_json
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import ArraysWithMetadata, read_tensor_file

SAVE_MODEL_HINT = (
    "Load the checkpoint into the model and write it with fedmerge.torch.save_model, which keeps the "
    "tensor names and dtypes of the spec."
)
_CLASS_NAMES_FIELD = "class_names"
_CLASS_TENSORS_FIELD = "class_tensors"
_HEAD_FIELD = "head"
_RETIRED_ROWS_FIELD = "retired_rows"  # Their names would not fit the header beside the largest catalog.
_ROW_LIST = re.compile(r"\[([0-9]{1,9}(,[0-9]{1,9})*+)?\]")


def build_model_metadata(spec: ModelSpec) -> dict[str, str]:
    """Return the safetensors metadata of a model file of ``spec``. Without class names it is empty."""
    return _encode_metadata(spec.class_names, spec.class_tensor_names, spec.retired_class_names)


def _encode_metadata(
    class_names: RowNames | None, class_tensor_names: ClassTensors, retired_class_names: Sequence[str]
) -> dict[str, str]:
    if class_names is None:
        return {}
    metadata = {
        _CLASS_NAMES_FIELD: encode_class_names(class_names),
        _CLASS_TENSORS_FIELD: encode_class_names(class_tensor_names),
    }
    if class_tensor_names.head:
        metadata[_HEAD_FIELD] = encode_canonical_json(class_tensor_names.head).decode()
    if retired_class_names:
        metadata[_RETIRED_ROWS_FIELD] = encode_class_names(find_rows(retired_class_names, class_names))
    return metadata


def _read_retired_names(metadata: Mapping[str, str], class_names: RowNames, subject: str) -> tuple[str, ...]:
    text = metadata.get(_RETIRED_ROWS_FIELD, "[]")
    rows = [*map(int, re.findall("[0-9]+", text))] if _ROW_LIST.fullmatch(text) else None
    if rows is None or any(row >= len(class_names) for row in rows):
        raise InvalidInputError(
            "invalid_class_names",
            f"{subject} has an invalid {_RETIRED_ROWS_FIELD}; expected indices below {len(class_names)}.",
        )
    return tuple(filter(None, (class_names[row] for row in rows)))


def read_class_names(metadata: Mapping[str, str], source: str) -> RowNames | None:
    if _CLASS_TENSORS_FIELD not in metadata:
        return None
    return decode_class_names(metadata.get(_CLASS_NAMES_FIELD, ""), f"The metadata of {source}")


class ModelArrays(ArraysWithMetadata):
    """A model's arrays by name. Row i of each of ``class_tensor_names`` belongs to ``class_names[i]``.

    The model never predicts ``retired_class_names``. ``path`` is the file that it was read from, if any.
    """

    path: Path | None = None

    def __init__(
        self,
        arrays: Mapping[str, Array],
        class_names: RowNames | None = None,
        class_tensor_names: tuple[str, ...] = (),
        retired_class_names: tuple[str, ...] = (),
    ) -> None:
        self.class_names, self.class_tensor_names = class_names, ClassTensors(class_tensor_names)
        super().__init__(arrays, _encode_metadata(class_names, self.class_tensor_names, retired_class_names))
        self.retired_class_names = retired_class_names

    @classmethod
    def load(cls, path: str | os.PathLike[str], source: str | None = None) -> Self:
        """Memory-map a model file. Error messages call it ``source``, by default its path."""
        source = source or os.fspath(path)
        try:
            metadata, arrays = read_tensor_file(path, source)
        except IsADirectoryError:
            code, problem = "invalid_file", "a directory"
        except InvalidInputError as error:
            if error.code != "not_an_update":
                raise
            code, problem = error.code, "a pickle or zip file"
        else:
            model = cls.from_metadata(arrays, metadata, source)
            model.path = Path(path).absolute()
            return model
        raise InvalidInputError(code, f"{source} is {problem}, not a safetensors file. {SAVE_MODEL_HINT}")

    @classmethod
    def from_metadata(cls, arrays: Mapping[str, Array], metadata: Mapping[str, str], source: str) -> Self:
        if (class_names := read_class_names(metadata, source)) is None:
            return cls(arrays)
        subject = f"The metadata of {source}"
        head = None
        if _HEAD_FIELD in metadata:
            head = HeadSpec.parse_document(metadata[_HEAD_FIELD], "invalid_class_names", subject)
        tensor_names = ClassTensors(
            map(str, decode_class_names(metadata[_CLASS_TENSORS_FIELD], subject)), head
        )
        for name in tensor_names:
            if name not in arrays or tensor_names.count_classes(name, arrays[name].shape) != len(class_names):
                raise InvalidInputError(
                    "invalid_class_names",
                    f"{subject} names {len(class_names)} classes; expected one per row of tensor {name!r}.",
                )
        return cls(arrays, class_names, tensor_names, _read_retired_names(metadata, class_names, subject))

    def apply_catalog(self, spec: ModelSpec | None) -> "ModelArrays":
        """Name the rows of a model without class names as the first classes of ``spec``, if that has any."""
        if spec is None or spec.class_names is None or self.class_names is not None:
            return self
        names = ClassTensors(spec.class_tensor_names)
        counts = {names.count_classes(name, np.shape(self.get(name, 0))) for name in names}
        if len(counts) != 1 or not 0 < (class_count := counts.pop()) <= len(spec.class_names):
            return self  # Another architecture, which the validation of the tensors reports.
        return ModelArrays(self, spec.class_names[:class_count], names)

    def check_catalog(self, spec: ModelSpec) -> None:
        """Raise ``InvalidInputError`` if the model has class names other than the first of ``spec``."""
        if spec.class_names is not None:
            for index, (name, expected) in enumerate(
                zip(self.class_names or (), spec.class_names, strict=False)
            ):
                if name != expected:
                    raise InvalidInputError(
                        "invalid_class_names",
                        f"Row {index} of the model is class {name!r}; the catalog has {expected!r} there.",
                    )

    def select_classes(self, class_names: RowNames) -> "ModelArrays":
        """Return the model with one row for each of ``class_names``.

        A class that the model lacks starts as the mean of the model's rows. Its logit is then the mean of
        the others, so it changes no prediction, whatever common offset the rows have.
        """
        if self.class_names is None:
            raise InvalidInputError(
                "missing_class_names",
                "The model file has no class names. If the federation has a catalog, pass "
                "spec=client.get_spec(); otherwise omit class_names.",
            )
        if class_names == self.class_names:
            return self
        rows, arrays = np.array(find_rows(class_names, self.class_names)), dict(self)
        mean_rows = self._compute_mean_rows() if (rows < 0).any() else {}
        for name in self.class_tensor_names:
            axis = self.class_tensor_names.get_axis(name)
            arrays[name] = np.asarray(self[name]).take(rows, axis)
            if mean_rows:
                view = np.moveaxis(arrays[name], axis, 0)
                view[rows < 0] = mean_rows[name].reshape(view.shape[1:])
        retired_names = tuple(
            filter(set(class_names).__contains__, match_class_names(self.retired_class_names, class_names))
        )
        return ModelArrays(arrays, class_names, self.class_tensor_names, retired_names)

    def _compute_mean_rows(self) -> dict[str, Array]:
        names = self.class_tensor_names
        means = {name: np.asarray(self[name]).mean(names.get_axis(name), np.float64) for name in names}
        if (head := names.head) and head.magnitude:
            means |= encode_rows(head, decode_rows(head, self).mean(0, np.float64, keepdims=True))
        return means

    def arrange_classes(self, class_names: Iterable[str] | None, spec: ModelSpec | None) -> "ModelArrays":
        """Return the model in the order of ``class_names``, or else in that of the catalog."""
        model, catalog = self.apply_catalog(spec), spec.class_names if spec else None
        if class_names is None:
            return model.select_classes(catalog) if catalog and model.class_names else model
        names = parse_class_names(class_names)
        if catalog:
            check_known_classes(names, catalog, "The catalog")
        elif model.class_names:
            hint = "For classes that were added after this version, pass spec=client.get_spec()."
            check_known_classes(names, model.class_names, "The model's catalog", hint)
        return model.select_classes(names)


def read_model(
    path: str | os.PathLike[str], class_names: Iterable[str] | None = None, *, spec: ModelSpec | None = None
) -> ModelArrays:
    """Return a published model as NumPy arrays by name, with the attribute ``class_names``.

    With ``class_names``, the classifier has exactly those rows, in that order. ``spec`` is the federation's
    current one: it supplies the classes that were added after the model's publication.
    """
    loaded = ModelArrays.load(path)
    model = loaded.arrange_classes(class_names, spec)
    model.path = loaded.path
    return model
