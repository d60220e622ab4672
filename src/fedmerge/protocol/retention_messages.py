"""The JSON document of a federation's retention policy."""

from typing import Annotated, Literal

from pydantic import Field

from fedmerge.formats.schema import Schema

KeptCount = Annotated[int, Field(ge=1, le=10**9)] | Literal["all"]


class RetentionPolicy(Schema):
    """The nodes keep the inputs of the last ``keep_inputs`` merges, and the last ``keep_versions`` versions.

    A request omits what stays.
    """

    keep_inputs: KeptCount | None = None
    keep_versions: KeptCount | None = None
