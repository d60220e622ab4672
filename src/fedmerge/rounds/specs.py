"""How the metadata holds a federation's specs. See journal/design/spec-storage.md.

One spec is stored whole: in the metadata if it is small, and otherwise as an object. A catalog only grows at
its end, so every other spec is that one with a small ``SpecDifference``. The whole spec is the current one,
unless a ``CatalogBase`` names an earlier one. Then ``AddedNames`` records have the names that it lacks.
"""

import base64
import json
from collections.abc import Sequence
from typing import Protocol, Self

import numpy as np

from fedmerge.errors import IntegrityError
from fedmerge.formats.schema import StoredRecord
from fedmerge.formats.spec import ModelSpec
from fedmerge.metadata.keys import Key
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Transaction


class SpecAccess(Protocol):
    async def get_spec(self, name: str, digest: str) -> ModelSpec: ...

    async def put_spec(
        self, transaction: Transaction, federation: Federation, spec: ModelSpec, previous: ModelSpec | None
    ) -> None: ...


class SpecDifference(StoredRecord):
    """The fields that a catalog change can alter. ``name_count`` is 0 for a spec without class names.

    ``retired_mask`` has one bit per class, in base64.
    """

    class_shapes: dict[str, tuple[int, ...]]
    name_count: int
    retired_mask: str

    @classmethod
    def from_spec(cls, spec: ModelSpec) -> Self:
        is_retired = np.zeros(max(spec.retired_rows, default=-1) + 1, bool)
        is_retired[list(spec.retired_rows)] = True
        return cls(
            class_shapes={name: spec.tensors_by_name[name].shape for name in spec.class_tensor_names},
            name_count=len(spec.class_names or ()),
            retired_mask=base64.b64encode(np.packbits(is_retired).tobytes()).decode(),
        )

    def rebuild_spec(self, source: ModelSpec, digest: str, added_names: Sequence[str] = ()) -> ModelSpec:
        """Edit the stored JSON of ``source``, so that the result keeps the fields of other releases."""
        document = json.loads(source.content)
        names = [*document.pop("class_names", []), *added_names][: self.name_count]
        document.pop("retired_class_names", None)
        for tensor in document["tensors"]:
            tensor["shape"] = self.class_shapes.get(tensor["name"], tensor["shape"])
        mask = np.unpackbits(np.frombuffer(base64.b64decode(self.retired_mask), np.uint8))
        retired_names = [names[row] for row in np.flatnonzero(mask[: len(names)]).tolist()]
        fields = {"class_names": names, "retired_class_names": retired_names}
        spec = ModelSpec.decode_stored(json.dumps(document | {k: v for k, v in fields.items() if v}))
        if spec.digest != digest:
            message = f"Spec {digest} cannot be rebuilt from the spec {source.digest}."
            raise IntegrityError("metadata_corrupt", message)
        return spec


class SpecRecord(StoredRecord):
    """A spec that is not whole in the metadata. It has either field; the object holds the spec's content."""

    object_id: str | None = None
    difference: SpecDifference | None = None


class CatalogBase(StoredRecord):
    """The spec that stays whole while a large catalog changes. ``difference`` rebuilds it from a later one.

    The commit logs then hold each change, and any backup since this record has the object.
    """

    digest: str
    difference: SpecDifference


class AddedNames(StoredRecord):
    names: tuple[str, ...]


def get_catalog_base_key(federation_name: str) -> Key[CatalogBase]:
    return Key(FederationKeys(federation_name).data_prefix + "catalog-base", CatalogBase)


def get_added_names_prefix(federation_name: str) -> str:
    return FederationKeys(federation_name).data_prefix + "added-names/"


def get_added_names_key(federation_name: str, first_row: int) -> Key[AddedNames]:
    return Key(f"{get_added_names_prefix(federation_name)}{first_row:09}", AddedNames, is_compressed=True)


def get_spec_record_key(federation_name: str, digest: str) -> Key[SpecRecord]:
    path = f"{FederationKeys(federation_name).data_prefix}spec-records/{digest}"
    return Key(path, SpecRecord, is_compressed=True)
