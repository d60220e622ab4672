"""The base of an update: its digest, and the tensors that the update omits because the base has them."""

import os
from collections.abc import Mapping
from typing import Protocol

from fedmerge.formats.catalog import RowNames
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.omission import find_omissible_names
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import WEIGHT_PREFIX, list_quantizable_names
from fedmerge.torch.model.state import ModelSource, read_model_source


class NumberedVersion(Protocol):
    """The part of ``fedmerge.Version`` that an update records."""

    @property
    def number(self) -> int: ...


def _read_published_base(
    base_version: NumberedVersion | int | None, base_model: ModelSource | None, base_digest: str | None
) -> ModelArrays | None:
    """Return ``base_model`` only if it is the published model from which the merge will read tensors.

    The number 0 also stands for a member's own start, which no cluster has.
    """
    is_published = hasattr(base_version, "number") or bool(base_version)
    if base_model is None or base_digest is None or not is_published:
        return None
    published = read_model_source(base_model)
    digest = (
        compute_model_digest(published)
        if isinstance(base_model, Mapping)
        else compute_file_digest(base_model)
    )
    return published if digest == base_digest else None


def select_omitted_names(
    base_version: NumberedVersion | int | None,
    base_model: ModelSource | None,
    base_digest: str | None,
    weights: Mapping[str, Array],
    layout: ModelSpec,
) -> frozenset[str]:
    if base_model is None or not (
        names := find_omissible_names(layout, weights, read_model_source(base_model))
    ):
        return frozenset()
    return names if _read_published_base(base_version, base_model, base_digest) else frozenset()


def quantize_update(
    update: Update,
    spec: ModelSpec,
    base_version: NumberedVersion | int | None,
    base_model: ModelSource | None,
) -> Update:
    """Return ``update`` with 8-bit changes, as far as ``base_model`` permits that."""
    if list_quantizable_names(spec).isdisjoint(update.tensors):
        return update
    published = _read_published_base(base_version, base_model, update.base_digest)
    return update.encode_changes(spec, published, str(update.base_digest)) if published else update


def find_base_digest(
    base_version: NumberedVersion | int | None,
    base_model: ModelSource | None,
    base_arrays: Mapping[str, Array] | None,
    arrays: Mapping[str, Array],
    row_names: RowNames | None,
) -> str | None:
    base_digest: str | None = getattr(base_version, "model_digest", None)
    if base_digest is None and base_version is not None and base_arrays is not None:
        if isinstance(base_model, str | os.PathLike):
            return compute_file_digest(base_model)
        # Arrays reveal neither an initial model's file layout nor the class names of a file.
        if getattr(base_version, "number", base_version) and row_names is None:
            return _compute_base_digest(base_arrays, arrays)
    return base_digest


def _compute_base_digest(base_arrays: Mapping[str, Array], arrays: Mapping[str, Array]) -> str | None:
    """Return None if ``base_arrays`` were converted to other dtypes, which changes the digest."""
    is_converted = any(
        array.dtype != arrays[WEIGHT_PREFIX + name].dtype for name, array in base_arrays.items()
    )
    return None if is_converted else compute_model_digest(base_arrays)
