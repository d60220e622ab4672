"""The documents of the catalog's routes."""

from pydantic import Field

from fedmerge.formats.schema import Digest, Schema


class Catalog(Schema):
    """``class_names[i]`` is the class of row i of the classifier in the spec ``spec_digest``.

    ``class_names`` is null if the spec has no names.
    """

    spec_digest: Digest
    class_count: int
    class_names: tuple[str, ...] | None


class ClassList(Schema):
    class_names: tuple[str, ...] = Field(fail_fast=True)


class CatalogChange(Schema):
    """``skipped_count`` counts the names that the catalog already had.

    ``first_round`` is the first round whose version has all ``class_count`` classes.
    """

    spec_digest: Digest
    class_count: int
    added_count: int
    skipped_count: int
    first_round: int
