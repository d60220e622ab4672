"""Class names. A federation's catalog only grows at its end, so every earlier catalog is a prefix of it."""

import json
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from itertools import repeat
from typing import Any, TypeVar

from fedmerge.errors import InvalidInputError, LimitExceededError

MAX_CLASS_NAME_LENGTH = 256
MAX_CATALOG_BYTES = 32 * 2**20
"""The names fit half of a model's safetensors header."""

NAME_OVERHEAD_BYTES = 5
"""A safetensors header escapes the list a second time, so a name has two escaped quotes and a comma."""

RowNames = tuple[str | None, ...]
"""The class of each row of a classifier. A row named None belongs to no class and is never merged."""

Name = TypeVar("Name", bound=str | None)

_MAX_LISTED_NAME_COUNT = 20
_BATCH_NAME_COUNT = 2**13  # A built-in function holds the GIL for a whole batch.
_INVALID_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff\ufeff]")


def parse_class_names(names: Iterable[str], subject: str = "class_names") -> tuple[str, ...]:
    """Return a caller's ``names`` in Unicode NFC, or raise unless they are distinct and valid."""
    if isinstance(names, str | bytes | Mapping | Set) or not isinstance(names, Iterable):
        raise InvalidInputError(
            "invalid_class_names",
            f"{subject} has type {type(names).__name__}; expected a list of strings, indexed by label.",
        )
    parsed = tuple(unicodedata.normalize("NFC", str(n)) if isinstance(n, str) else n for n in names)
    validate_class_names(parsed, subject)
    return parsed


def _join_valid_names(names: Sequence[Any]) -> str | None:
    """Return the concatenated ``names``, or None if one is invalid. No Python code runs per name."""
    try:
        text = "".join(names)
    except TypeError:
        return None
    is_valid = (
        all(names)
        and max(map(len, names)) <= MAX_CLASS_NAME_LENGTH
        and (text.isprintable() or not _INVALID_CHARACTER.search(text))
        and sum(map(len, map(str.strip, names))) == len(text)
    )
    return text if is_valid else None


def _create_name_error(name: object, subject: str) -> InvalidInputError:
    if not isinstance(name, str):
        return InvalidInputError(
            "invalid_class_names",
            f"{subject} holds {name!r:.80} of type {type(name).__name__}; expected a string. "
            "A GTIN must be text, because a number has lost its leading zeros.",
        )
    return InvalidInputError(
        "invalid_class_names",
        f"{subject} holds {name!r:.80}; expected 1 to {MAX_CLASS_NAME_LENGTH} characters, without "
        "control characters and without whitespace at either end.",
    )


def validate_class_names(names: Sequence[object], subject: str) -> None:
    if not names:
        raise InvalidInputError("invalid_class_names", f"{subject} is empty; expected at least one name.")
    distinct_names: set[object] = set()
    size = 3
    for start in range(0, len(names), _BATCH_NAME_COUNT):
        batch = names[start : start + _BATCH_NAME_COUNT]
        if (text := _join_valid_names(batch)) is None:
            raise _create_name_error(
                next(name for name in batch if _join_valid_names([name]) is None), subject
            )
        distinct_names.update(batch)
        # Each of a name's own quotes and backslashes takes four bytes.
        size += (
            len(text.encode()) + 3 * (text.count('"') + text.count("\\")) + NAME_OVERHEAD_BYTES * len(batch)
        )
    if len(distinct_names) < len(names):
        duplicates = [str(name) for name, count in Counter(names).items() if count > 1]
        raise InvalidInputError("duplicate_class", f"{subject} repeats {format_class_names(duplicates)}.")
    if size > MAX_CATALOG_BYTES:
        raise LimitExceededError(
            "catalog_too_large",
            f"{subject} has {len(names)} names of {size} bytes as JSON; the limit is {MAX_CATALOG_BYTES}.",
        )


def encode_class_names(names: Sequence[object]) -> str:
    return json.dumps(names, ensure_ascii=False, separators=(",", ":"))


def decode_class_names(text: str | bytes, subject: str) -> RowNames:
    """Parse a JSON list whose entries are distinct names or null."""
    try:
        names = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError("invalid_class_names", f"{subject} is not JSON: {error}") from None
    if not isinstance(names, list):
        raise InvalidInputError("invalid_class_names", f"{subject} is not a JSON list of strings.")
    validate_class_names([name for name in names if name is not None], subject)
    return tuple(names)


def is_prefix(names: tuple[str | None, ...], known_names: tuple[str | None, ...]) -> bool:
    """Recognise the catalog and its earlier states, which is ten times as fast as hashing their names."""
    return names == known_names[: len(names)]


def match_class_names(names: Iterable[Name], known_names: Iterable[str | None]) -> tuple[Name | str, ...]:
    """Replace each of ``names`` that ``known_names`` has only in another Unicode normalization form.

    Earlier releases stored catalogs that are not in NFC. Exact matches take precedence, and no known name is
    used twice, so distinct names stay distinct.
    """
    requested, known = tuple(names), tuple(known_names)
    if is_prefix(requested, known) or not (
        unknown := (exact := set(requested)).difference(known, (None, ""))
    ):
        return requested
    unused = {unicodedata.normalize("NFC", name): name for name in known if name and name not in exact}
    return tuple(
        unused.pop(unicodedata.normalize("NFC", str(name)), name) if name in unknown else name
        for name in requested
    )


def check_known_classes(
    names: Iterable[str | None], known_names: Collection[str | None], subject: str, hint: str = ""
) -> None:
    """Raise ``unknown_class`` with the ``names`` that ``subject``, such as "The catalog", lacks."""
    if is_prefix(names := tuple(names), tuple(known_names)):
        return
    known = {None, *known_names}
    if known.issuperset(names):
        return
    if unknown := [str(name) for name in match_class_names(names, known_names) if name not in known]:
        raise InvalidInputError(
            "unknown_class", f"{subject} lacks {format_class_names(unknown)}. {hint}".strip()
        )


def find_rows(names: Iterable[str | None], row_names: Sequence[str | None]) -> list[int]:
    """Return the index of each of ``names`` in ``row_names``, or -1 if it is absent or None."""
    requested = tuple(names)
    if not requested:
        return []
    indices = dict(zip(row_names, range(len(row_names)), strict=True))
    indices.pop(None, None)
    rows = list(map(indices.get, requested, repeat(-1)))
    return list(map(indices.get, match_class_names(requested, indices), repeat(-1))) if -1 in rows else rows


def format_class_names(names: Sequence[str]) -> str:
    text = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return f"the class{'es' if len(names) > 1 else ''} {text}{suffix}"
