"""Dtype names and tensor entries. They need no NumPy, so commands that read no tensor start without it."""

import math
from typing import Literal

from pydantic import Field, NonNegativeInt

from fedmerge.formats.schema import Schema

DtypeName = Literal["F64", "F32", "F16", "BF16", "I64", "I32", "I16", "I8", "U8", "BOOL"]

MAX_TENSOR_COUNT = 4096
WEIGHT_PREFIX = "weight/"
CODES_PREFIX = "change_codes/"
"""Precedes the name of a model's tensor in its key in an update."""

FLOAT_DTYPES: tuple[DtypeName, ...] = ("F64", "F32", "F16", "BF16")
_ITEM_BYTES = {
    "F64": 8,
    "F32": 4,
    "F16": 2,
    "BF16": 2,
    "I64": 8,
    "I32": 4,
    "I16": 2,
    "I8": 1,
    "U8": 1,
    "BOOL": 1,
}


class TensorEntry(Schema):
    """A tensor's key, dtype and shape, without its values."""

    key: str = Field(max_length=320)
    dtype: DtypeName
    shape: tuple[NonNegativeInt, ...] = Field(max_length=16, fail_fast=True)

    @property
    def byte_count(self) -> int:
        return math.prod(self.shape) * _ITEM_BYTES[self.dtype]
