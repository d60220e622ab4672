"""The documents of the catalog's routes."""

from pydantic import Field

from fedmerge.formats.schema import Digest, Schema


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
