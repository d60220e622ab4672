"""The settings of a merge. A manifest records them, so none may be derived from members' data."""

from typing import Literal

from pydantic import Field

from fedmerge.formats.schema import StoredDocument

ImportanceKind = Literal["diagonal", "kronecker"]

DEFAULT_IMPORTANCE: ImportanceKind = "kronecker"


class MergeSettings(StoredDocument):
    importance: ImportanceKind = DEFAULT_IMPORTANCE
    realignment_count: int = Field(default=2, ge=0, le=8)
