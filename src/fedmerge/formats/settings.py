"""The settings of a merge. A manifest records them, so none may be derived from members' data."""

from typing import Literal

from pydantic import Field

from fedmerge.formats.schema import StoredDocument

ImportanceKind = Literal["diagonal", "kronecker"]

DEFAULT_IMPORTANCE: ImportanceKind = "kronecker"


class MergeSettings(StoredDocument):
    importance: ImportanceKind = DEFAULT_IMPORTANCE
    realignment_count: int = Field(default=2, ge=0, le=8)


def is_extrapolating_merge(importance: ImportanceKind) -> bool:
    """Return whether a merge with ``importance`` multiplies the members' change, by a factor of up to 2.

    The difference of two such versions cannot serve as a round momentum: half of it, doubled by the next
    merge, would never decay.
    """
    return importance == "kronecker"
