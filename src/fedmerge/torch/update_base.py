"""The base of an update: its digest, and the tensors that the update omits because the base has them."""

import os
from collections.abc import Mapping
from typing import Protocol

from fedmerge.formats.catalog import RowNames
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.dtypes import Array
from fedmerge.formats.omission import find_omissible_names
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.torch.model.state import ModelSource, read_model_source


class NumberedVersion(Protocol):
    """The part of ``fedmerge.Version`` that an update records."""

    @property
    def number(self) -> int: ...


def select_omitted_names(
    base_version: NumberedVersion | int | None,
    base_model: ModelSource | None,
    base_digest: str | None,
    weights: Mapping[str, Array],
    layout: ModelSpec,
) -> frozenset[str]:
    """Omit tensors only if ``base_model`` is the published model from which the merge will read them.

    The number 0 also stands for a member's own start, which no cluster has.
    """
    is_published = hasattr(base_version, "number") or bool(base_version)
    if base_model is None or base_digest is None or not is_published:
        return frozenset()
    published = read_model_source(base_model)
    if not (names := find_omissible_names(layout, weights, published)):
        return names
    digest = (
        compute_model_digest(published)
        if isinstance(base_model, Mapping)
        else compute_file_digest(base_model)
    )
    return names if digest == base_digest else frozenset()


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
