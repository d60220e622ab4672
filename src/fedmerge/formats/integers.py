"""Integer arguments, which callers hold as numbers, decimal text, or arrays and tensors of one element."""

import operator
import re
from contextlib import suppress
from typing import Any

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import MAX_SAMPLE_COUNT


def parse_integer(field: str, value: Any, minimum: int, maximum: int) -> int:
    """Return ``value`` as an ``int``, or raise ``InvalidInputError`` with the code ``invalid_<field>``."""
    with suppress(TypeError, ValueError, RuntimeError):  # item() raises the last two for several elements.
        number = value.item() if hasattr(value, "item") else value
        is_decimal = isinstance(number, str) and re.fullmatch(r"-?[0-9]{1,18}", number)
        if is_decimal or (isinstance(number, float) and number.is_integer()):
            number = int(number)
        if not isinstance(number, bool) and minimum <= (integer := operator.index(number)) <= maximum:
            return integer
    raise InvalidInputError(
        f"invalid_{field}", f"{field} is {value!r:.40}; expected an integer from {minimum} to {maximum}."
    )


def parse_sample_count(value: Any) -> int:
    return parse_integer("sample_count", value, 1, MAX_SAMPLE_COUNT)
