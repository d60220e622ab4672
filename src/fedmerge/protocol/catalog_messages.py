"""The documents of the catalog's routes."""

import unicodedata
import zlib

from pydantic import Field

from fedmerge.formats.schema import Digest, Schema

_MAX_SUBJECT_CLASS_COUNT = 100  # Bounds the size of the operator's request log.


class Catalog(Schema):
    """``class_names[i]`` is the class of row i of the classifier in the spec ``spec_digest``.

    ``class_names`` is null if the spec has no names. Later versions never predict ``retired_class_names``.
    """

    spec_digest: Digest
    class_count: int
    class_names: tuple[str, ...] | None
    retired_class_names: tuple[str, ...] = ()


class ClassList(Schema):
    class_names: tuple[str, ...] = Field(fail_fast=True)

    @property
    def subject_suffix(self) -> str:
        """The classes as a segment of ``Route.subjects``. A long list stands for the whole catalog."""
        if len(self.class_names) > _MAX_SUBJECT_CLASS_COUNT:
            return ""
        names = (ascii(unicodedata.normalize("NFC", name)) for name in self.class_names)
        return "/" + ",".join(f"{zlib.crc32(name.encode()):x}" for name in names)


class CatalogChange(Schema):
    """``skipped_count`` counts the names that needed no change, and ``restored_count`` the retired classes
    that were added again.

    ``first_round`` is the first round whose version has the change.
    """

    spec_digest: Digest
    class_count: int
    added_count: int
    retired_count: int = 0
    restored_count: int = 0
    skipped_count: int
    first_round: int
