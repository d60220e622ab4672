"""Reads a file of class names. A name is permanent, so a line that differs in form from a name is refused."""

import re
from collections.abc import Sequence
from pathlib import Path

from fedmerge.errors import InvalidInputError, LimitExceededError
from fedmerge.formats.catalog import MAX_CATALOG_BYTES, decode_class_names, validate_class_names
from fedmerge.formats.files import read_text_file

MAX_CLASS_FILE_BYTES = 4 * MAX_CATALOG_BYTES
"""Quotes, indentation and escapes make a file larger than its names."""

_QUOTED_CELL = re.compile(r'=?"((?:[^"]|"")*)"')
_NUMBER = re.compile("[0-9]+")
_GTIN = re.compile("[0-9]{8}|[0-9]{12,14}")
_HEADING = re.compile(
    r"(?i)((class|product|item|article)[ _]?)?(name|id|code|number)s?|(gtin|ean|upc)[-_ ]?[0-9]*s?"
    r"|(sku|label|product|barcode)s?|class(es)?"
)
_SPREADSHEET_SYNTAX = re.compile(
    r"""(?ix)
    sep=.? | =.+ | \#+ | \#[^\W\d]+([/.]\w+)?[!?]? | Err:[0-9]+ | n/a | nan | null  # Directives and errors
    | [0-9][.,]?[0-9]*e\+[0-9]+ | [0-9]{7,}[.,]0+ | [0-9]{1,3}([,.\s'’][0-9]{3}){2,}  # Formatted numbers
    | \W+[0-9]{8,14}\W* | [0-9]{8,14}\W+
    """
)
_SEVERAL_CELLS = re.compile(r"\t|(^|[,;|])[ \"]*[0-9]{8,14}[ \"]*[,;|]|[;|,]\"?[0-9]{8,14}\"?$|^[,;]|[,;]$")
_MARKUP = re.compile(r'#\s.*|```.*|"[^"]*')
_UNUSUAL_SPACE = re.compile(r"[^\S \u3000]|\u200b")
_MIN_FORM_SHARE = 0.75


def read_class_list(path: Path, catalog: Sequence[str] = ()) -> list[str]:
    """Return the names of a JSON list, or of a text file with one per line. ``catalog`` is trusted."""
    if (size := path.stat().st_size) > MAX_CLASS_FILE_BYTES:
        raise LimitExceededError(
            "catalog_too_large", f"{path} has {size} bytes; the limit is {MAX_CLASS_FILE_BYTES}."
        )
    text = read_text_file(path, "invalid_class_file", str(path))
    if path.suffix.lower() == ".json":
        listed = decode_class_names(text, str(path))
        validate_class_names(listed, str(path))
        return [*map(str, listed)]
    is_csv = path.suffix.lower() == ".csv"
    lines = [line.strip().rstrip(",;" if is_csv else "").strip() for line in text.split("\n")]
    names = [name for name in map(_unquote_cell, lines) if name]
    checker = _LineChecker(names, catalog, is_csv)
    for number, line in enumerate(lines, 1):
        if (name := _unquote_cell(line)) and (problem := checker.find_problem(name, is_quoted=name != line)):
            raise InvalidInputError(
                "invalid_class_file",
                f"Line {number} of {path}, {name!r:.80}, {problem}. Expected one class name per line. "
                "If it is a name, pass it as an argument or in a .json list.",
            )
    validate_class_names(names, str(path))
    return names


def _unquote_cell(line: str) -> str:
    match = _QUOTED_CELL.fullmatch(line)
    return match[1].replace('""', '"').strip() if match else line


def _is_barcode(number: str, max_length: int) -> bool:
    """A GTIN that lost its leading zeros keeps its valid check digit, and is shorter than other GTINs."""
    if not 7 <= len(number) <= 14:
        return False
    return len(number) == 8 or max_length >= 12 or sum(map(int, number[::-2] + 3 * number[-2::-2])) % 10 == 0


def _infer_form(names: Sequence[str], catalog: Sequence[str]) -> tuple[str, re.Pattern[str]] | None:
    """Return the description and the pattern of the narrowest form of most ``names``; None for free text."""
    numbers = [*filter(_NUMBER.fullmatch, names)]
    if len(numbers) < _MIN_FORM_SHARE * len(names):
        return None
    numbers += filter(_NUMBER.fullmatch, catalog)
    max_length = max(map(len, numbers), default=0)
    if sum(_is_barcode(number, max_length) for number in numbers) < _MIN_FORM_SHARE * len(numbers):
        return "a number", _NUMBER
    return "a GTIN of 8, 12, 13 or 14 digits with its leading zeros", _GTIN


class _LineChecker:
    def __init__(self, names: Sequence[str], catalog: Sequence[str], is_csv: bool) -> None:
        self._known_names, self._is_csv = set(catalog), is_csv
        self._known_gtins = {name.lstrip("0"): name for name in filter(_GTIN.fullmatch, catalog)}
        self._first_name = names[0] if names else None
        self._form = _infer_form(names, catalog)

    def find_problem(self, name: str, is_quoted: bool) -> str | None:
        if name in self._known_names:
            return None
        if known := self._known_gtins.get(name.lstrip("0")):
            return f"differs from class {known!r} only in its leading zeros"
        if _SPREADSHEET_SYNTAX.fullmatch(name):
            return "is a spreadsheet's directive, error value or reformatted number"
        if not is_quoted and (_SEVERAL_CELLS.search(name) or (self._is_csv and re.search("[,;]", name))):
            return "has several columns"
        if _MARKUP.fullmatch(name) or (name == self._first_name and _HEADING.fullmatch(name)):
            return "looks like a heading, a comment or the start of a cell with several lines"
        if space := _UNUSUAL_SPACE.search(name):
            return f"has the character U+{ord(space[0]):04X}, which looks like a space or is invisible"
        if self._form and not self._form[1].fullmatch(name):
            return f"is not {self._form[0]}, which is the form of this list"
        return None
