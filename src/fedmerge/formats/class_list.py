"""Reads a file of class names. A class cannot be removed, so a line that is probably no name is refused."""

import re
from collections.abc import Sequence
from pathlib import Path

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import decode_class_names, validate_class_names

_GTIN_LENGTHS = (8, 12, 13, 14)
_QUOTED_CELL = re.compile(r'=?"((?:[^"]|"")*)"')
_HEADING = re.compile(
    r"(?i)((class|product|item|article)[ _]?)?(name|id|code|number)s?|(gtin|ean|upc)[-_ ]?[0-9]*s?"
    r"|(sku|label|product|barcode)s?|class(es)?|sep=."
)
_SPREADSHEET_NUMBER = re.compile(
    r"(?i)[0-9][.,]?[0-9]*e\+[0-9]+|[0-9]{7,}[.,]0+|[0-9]{1,3}([,. '’][0-9]{3}){2,}"
)
_SEVERAL_CELLS = re.compile(r"\t|(^|[,;|])[ \"]*[0-9]{8,14}[ \"]*[,;|]|[;|,]\"?[0-9]{8,14}\"?$|^[,;]|[,;]$")
_DECORATED_GTIN = re.compile(r"\W+[0-9]{8,14}\W*|[0-9]{8,14}\W+")


def read_class_list(path: Path, catalog: Sequence[str] = ()) -> list[str]:
    """Return the names of a JSON list, or of a text file with one per line, that are to join ``catalog``."""
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        message = f"{path} is not UTF-8 text (byte {error.start}). Save it as UTF-8."
        raise InvalidInputError("invalid_class_file", message) from None
    if path.suffix.lower() == ".json":
        listed = decode_class_names(text, str(path))
        validate_class_names(listed, str(path))
        return [*map(str, listed)]
    is_csv = path.suffix.lower() == ".csv"
    cells = (line.strip().rstrip(",;" if is_csv else "").strip() for line in text.split("\n"))
    lines = {number: line for number, line in enumerate(cells, 1) if line}
    names = {number: _unquote_cell(line) for number, line in lines.items()}
    checker = _LineChecker([*names.values()], catalog, is_csv)
    for number, name in names.items():
        if problem := checker.find_problem(name, is_quoted=name != lines[number]):
            raise InvalidInputError(
                "invalid_class_file",
                f"Line {number} of {path}, {name!r:.80}, {problem}. Expected one class name per line. "
                "If it is a name, pass it as an argument or in a .json list.",
            )
    validate_class_names([*names.values()], str(path))
    return [*names.values()]


def _unquote_cell(line: str) -> str:
    match = _QUOTED_CELL.fullmatch(line)
    return match[1].replace('""', '"').strip() if match else line


class _LineChecker:
    def __init__(self, names: Sequence[str], catalog: Sequence[str], is_csv: bool) -> None:
        self._known_names, self._is_csv = set(catalog), is_csv
        self._gtins = {name.lstrip("0"): name for name in catalog if name.isdigit() and len(name) >= 8}
        self._has_gtin_catalog = bool(catalog) and all(
            len(n) in _GTIN_LENGTHS and n.isdigit() for n in catalog
        )
        # Text before or after a block of numbers is a title, a heading or a total.
        indices = [index for index, name in enumerate(names) if name.isdigit()]
        is_block = len(indices) > len(names) / 2 and indices[-1] - indices[0] == len(indices) - 1
        self._is_number_list = is_block and len(indices) > 2
        self._first_name = names[0] if names else None

    def find_problem(self, name: str, is_quoted: bool) -> str | None:
        if name in self._known_names:
            return None
        if name.isdigit():
            if known := self._gtins.get(name.lstrip("0")):
                return f"differs from class {known!r} only in its leading zeros"
            if self._has_gtin_catalog and len(name) not in _GTIN_LENGTHS:
                return f"has {len(name)} digits, like a GTIN that lost its leading zeros"
            return None
        if _SPREADSHEET_NUMBER.fullmatch(name) or _DECORATED_GTIN.fullmatch(name):
            return "is a number that a spreadsheet has reformatted"
        if not is_quoted and (_SEVERAL_CELLS.search(name) or (self._is_csv and re.search("[,;]", name))):
            return "has several columns"
        if self._is_number_list or (name == self._first_name and _HEADING.fullmatch(name)):
            return "looks like a heading or a comment"
        return None
