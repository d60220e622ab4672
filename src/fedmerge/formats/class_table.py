"""Finds the cells that hold class names in a text file: below its heading, and in one of its columns."""

import csv
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from fedmerge.errors import InvalidInputError, LimitExceededError
from fedmerge.formats.barcodes import GTIN, has_check_digit
from fedmerge.formats.catalog import MAX_CATALOG_BYTES, NAME_OVERHEAD_BYTES

_BARCODE_HEADING = re.compile(
    "(gtin|ean|upc|plu|barcode)s?([-_ /]?(gtin|ean|upc|plu|code|8|1[234])s?)*", re.I
)
_NAME_HEADING = re.compile("((class|product|item|article)[ _]?)?names?|(label|product)s?|class(es)?", re.I)
HEADING = re.compile(
    f"(?i){_BARCODE_HEADING.pattern}|{_NAME_HEADING.pattern}|skus?|descriptions?"
    "|((class|product|item|article)[ _]?)?(id|code|number)s?"
)
_QUOTED_CELL = re.compile(r'=?"((?:[^"]|"")*)"')
_LINE = re.compile(".*\n|.+")
_MAX_HEADING_BYTES = 2**16
_SEPARATOR = "\r"  # ``read_text_file`` has replaced each by a line feed.


class Cell(NamedTuple):
    """Unless ``is_delimited``, ``text`` is a whole line, which may hold several cells."""

    line_number: int
    text: str
    is_delimited: bool


class _Row(NamedTuple):
    """One string holds the cells, because an object for each would take 55 times the file's size."""

    line_number: int
    joined_texts: str
    is_delimited: bool

    @property
    def texts(self) -> list[str]:
        return self.joined_texts.split(_SEPARATOR)

    def create_cell(self, text: str) -> Cell:
        return Cell(self.line_number, text, self.is_delimited)


def create_line_error(path: Path, cell: Cell, problem: str) -> InvalidInputError:
    return InvalidInputError(
        "invalid_class_file",
        f"Line {cell.line_number} of {path}, {cell.text!r:.80}, {problem}. Expected one class name per line. "
        "If it is a name, pass it as an argument or in a .json list.",
    )


def is_table_file(path: Path) -> bool:
    return path.suffix.lower() in (".csv", ".tsv")


def select_name_cells(
    text: str, path: Path, catalog: Sequence[str], column: str | None
) -> tuple[list[Cell], bool]:
    """Return the cells, and whether a heading precedes them.

    ``column`` is a heading, or a number from 1. By default it is the only one of ``catalog``'s kind.
    """
    is_table = column is not None or is_table_file(path)
    rows = _parse_table(text, path) if is_table else _collect_rows(_iterate_line_rows(text), path)
    headings, rows = _split_headings(rows, catalog, column)
    if not rows:
        return [], False
    indices = _list_candidate_columns(headings, rows, catalog, column)
    if len(indices) != 1:
        problem = f"has no single column {column!r}" if column else "has several columns"
        first_row = ", ".join(headings or max(rows, key=lambda row: len(row.texts)).texts)
        raise InvalidInputError(
            "invalid_class_file",
            f"{path} {problem}: {first_row!r:.200}. Select that of the class names with --column, by its "
            "heading or by its number from 1.",
        )
    (index,), width = indices, len(headings or rows[0].texts)
    cells = []
    for row in rows:
        texts = row.texts
        if any(texts[width:]):  # A delimiter in an unquoted cell shifts the later ones.
            raise create_line_error(path, row.create_cell(texts[0]), "has more columns than the first row")
        if index >= len(texts) or not texts[index]:
            raise create_line_error(path, row.create_cell(texts[0]), f"has no value in column {index + 1}")
        cells.append(row.create_cell(texts[index]))
    return cells, bool(headings)


def _collect_rows(rows: Iterable[_Row], path: Path) -> list[_Row]:
    """Return the rows that are not blank. Raise once no column can fit a catalog, to bound the memory."""
    collected, min_size = [], 0
    for row in rows:
        if lengths := [len(text) for text in row.texts if text]:
            collected.append(row)
            min_size += min(lengths) + NAME_OVERHEAD_BYTES
            if min_size > MAX_CATALOG_BYTES + _MAX_HEADING_BYTES:
                message = (
                    f"The names up to line {row.line_number} of {path} exceed {MAX_CATALOG_BYTES} bytes."
                )
                raise LimitExceededError("catalog_too_large", message)
    return collected


def _iterate_lines(text: str) -> Iterator[str]:
    return (match[0] for match in _LINE.finditer(text))


def _iterate_line_rows(text: str) -> Iterator[_Row]:
    lines = enumerate(map(str.strip, _iterate_lines(text)), 1)
    return (_Row(number, name := _unquote_cell(line), name != line) for number, line in lines)


def _parse_table(text: str, path: Path) -> list[_Row]:
    text = re.sub(r"(?i)\Asep=.", "", text)
    unquoted = _QUOTED_CELL.sub("", text)
    delimiter = max(
        "\t;,|", key=lambda character: sum(character in line for line in _iterate_lines(unquoted))
    )
    rows = _read_rows(text, path, delimiter, is_strict=False)
    if any("\n" in row.joined_texts for row in rows):  # An unmatched quote includes the next rows.
        _read_rows(text, path, delimiter, is_strict=True)
    return rows


def _read_rows(text: str, path: Path, delimiter: str, is_strict: bool) -> list[_Row]:
    reader = csv.reader(_iterate_lines(text), delimiter=delimiter, skipinitialspace=True, strict=is_strict)
    try:
        joined_rows = (_SEPARATOR.join(_unquote_cell(cell.strip()) for cell in row) for row in reader)
        return _collect_rows((_Row(reader.line_num, joined, True) for joined in joined_rows), path)
    except csv.Error as error:
        message = f"Line {reader.line_num} of {path} is not CSV: {error}."
        raise InvalidInputError("invalid_class_file", message) from None


def _unquote_cell(text: str) -> str:
    match = _QUOTED_CELL.fullmatch(text)
    return match[1].replace('""', '"').strip() if match else text


def _split_headings(
    rows: list[_Row], catalog: Sequence[str], column: str | None
) -> tuple[list[str], list[_Row]]:
    """Return the headings, if any, and the rows below them. Only above barcodes can text be no name."""
    for index, row in enumerate(rows):
        texts = row.texts
        if any(text.isdecimal() for text in texts):
            break
        is_above_number = any(text.isdecimal() for row in rows[index + 1 : index + 2] for text in row.texts)
        pattern = _BARCODE_HEADING if index else HEADING
        if any(_is_selected(text, column) for text in texts) or (
            (is_above_number or not index)
            and any(pattern.fullmatch(text) and text not in catalog for text in texts)
        ):
            return texts, rows[index + 1 :]
    return [], rows


def _is_selected(heading: str, column: str | None) -> bool:
    return column is not None and heading.casefold() == column.strip().casefold()


def _list_candidate_columns(
    headings: list[str], rows: list[_Row], catalog: Sequence[str], column: str | None
) -> list[int]:
    if column is not None:
        if column.isdecimal():
            return [int(column) - 1] if int(column) else []
        return [index for index, heading in enumerate(headings) if _is_selected(heading, column)]
    indices = {index for row in rows for index, text in enumerate(row.texts) if text}
    if len(indices := indices | {index for index, heading in enumerate(headings) if heading}) == 1:
        return [*indices]
    if 2 * sum(map(_is_gtin, catalog)) > len(catalog):
        named = [index for index, heading in enumerate(headings) if _BARCODE_HEADING.fullmatch(heading)]
        return named or [*{index for row in rows for index, text in enumerate(row.texts) if _is_gtin(text)}]
    if 2 * sum(not re.fullmatch(r"\S*[0-9]\S*", name) for name in catalog) > len(
        catalog
    ):  # Words, not codes.
        return [index for index, heading in enumerate(headings) if _NAME_HEADING.fullmatch(heading)]
    return []


def _is_gtin(text: str) -> bool:
    return bool(GTIN.fullmatch(text)) and has_check_digit(text)
