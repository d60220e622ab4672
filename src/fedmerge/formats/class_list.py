"""Reads a file of class names. A name is permanent, so a line that differs in form from a name is refused."""

import re
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from fedmerge.errors import LimitExceededError
from fedmerge.formats.barcodes import GTIN, PRODUCE_CODE, has_check_digit, index_gtins, list_gtin_keys
from fedmerge.formats.catalog import (
    MAX_CATALOG_BYTES,
    NAME_OVERHEAD_BYTES,
    decode_class_names,
    validate_class_names,
)
from fedmerge.formats.class_table import HEADING, Cell, create_line_error, is_table_file, select_name_cells
from fedmerge.formats.files import MAX_TEXT_FILE_BYTES, read_text_file

MAX_CLASS_FILE_BYTES = MAX_TEXT_FILE_BYTES
"""Quotes, indentation and escapes make a file larger than its names."""

_NUMBER = re.compile("[0-9]+")
_ROUNDED_NUMBER = re.compile("0*[1-9][0-9]{5}0{6,}")  # A spreadsheet shows six digits of a long number.
_TITLE = re.compile(
    r"""(?ix)
    \b(catalog(ue)?|list|export(ed)?|classes|skus|week|report|sheet\ ?[0-9])\b
    | \b(new|added|retired|discontinued)\ (product|item|article|arrival|line)s\b
    | [0-9]{4}-[0-9]{2}-[0-9]{2} | [0-9]{1,2}[./][0-9]{1,2}[./][0-9]{4} | :$
    """
)
_SUMMARY = re.compile(r"(?i)((grand )?totals?|sum|count)\W*[0-9]*|\W*[0-9]+ (row|item|product|record)s\b.*")
_SPREADSHEET_SYNTAX = re.compile(
    r"""(?ix)
    sep=.? | =.+ | \#+ | \#[^\W\d]+([/.]\w+)?[!?]? | Err:[0-9]+ | n/a | nan | null  # Directives and errors
    | 0{8,14}  # The placeholder of a product without a barcode
    | [0-9][.,]?[0-9]*e\+[0-9]+ | [0-9]{7,}[.,]0+ | [0-9]{1,3}([,.\s'’][0-9]{3}){2,}  # Formatted numbers
    | \W+[0-9]{8,14}\W* | [0-9]{8,14}\W+
    """
)
_SEVERAL_CELLS = re.compile(r"\t|(^|[,;|])[ \"]*[0-9]{8,14}[ \"]*[,;|]|[;|,]\"?[0-9]{8,14}\"?$|^[,;]|[,;]$")
_MARKUP = re.compile(r'#\s.*|```.*|"[^"]*|\[".*|.*\n.*', re.DOTALL)
_UNUSUAL_SPACE = re.compile(r"[^\S \u3000]|\u200b")
_MIN_FORM_SHARE = 0.75


def read_class_list(path: Path, catalog: Sequence[str] = (), column: str | None = None) -> list[str]:
    """Return the names of a JSON list, of a text file with one per line, or of ``column`` of a table.

    ``catalog`` is trusted.
    """
    if (size := path.stat().st_size) > MAX_CLASS_FILE_BYTES:
        raise LimitExceededError(
            "catalog_too_large", f"{path} has {size} bytes; the limit is {MAX_CLASS_FILE_BYTES}."
        )
    text = read_text_file(path, "invalid_class_file", str(path))
    if path.suffix.lower() == ".json":
        # Each name has two quotes and a character, and a quote inside a name takes four bytes.
        if text.count('"') // 2 * (NAME_OVERHEAD_BYTES + 1) > MAX_CATALOG_BYTES:
            raise LimitExceededError(
                "catalog_too_large", f"The names of {path} exceed {MAX_CATALOG_BYTES} bytes."
            )
        listed = decode_class_names(text, str(path))
        validate_class_names(listed, str(path))
        return [*map(str, listed)]
    cells, has_heading = select_name_cells(text, path, catalog, column)
    names, known_names = [cell.text for cell in cells], set(catalog)
    may_have_heading = is_table_file(path) and column is None and not has_heading
    for find_problem in (
        _find_syntax_problem,
        partial(_find_other_length, index_gtins(names) | index_gtins(catalog)),
        _create_form_check(names, catalog),
        partial(_find_title_problem, cells, has_heading),
        partial(_find_unknown_heading, cells, may_have_heading),
    ):
        for cell in cells:
            if cell.text not in known_names and (problem := find_problem(cell)):
                raise create_line_error(path, cell, problem)
    validate_class_names(names, str(path))
    return names


def _find_syntax_problem(cell: Cell) -> str | None:
    if _SPREADSHEET_SYNTAX.fullmatch(cell.text):
        return "is a spreadsheet's directive, error value or reformatted number"
    if not cell.is_delimited and (_SEVERAL_CELLS.search(cell.text) or _is_heading_row(cell)):
        return "has several columns, of which --column selects one"
    if _MARKUP.fullmatch(cell.text) or HEADING.fullmatch(cell.text):
        return "looks like a heading, a comment or a cell with several lines"
    if "\ufffd" in cell.text:
        return "has the character U+FFFD, which replaces one that an earlier program could not decode"
    if space := _UNUSUAL_SPACE.search(cell.text):
        return f"has the character U+{ord(space[0]):04X}, which looks like a space or is invisible"
    return None


def _is_heading_row(cell: Cell) -> bool:
    parts = re.split("[,;|]", cell.text)
    return cell.line_number == 1 and len(parts) > 1 and any(HEADING.fullmatch(part.strip()) for part in parts)


def _find_other_length(gtins: dict[str, str], cell: Cell) -> str | None:
    for key in list_gtin_keys(cell.text) if _NUMBER.fullmatch(cell.text) else ():
        if (other := gtins.get(key, cell.text)) != cell.text:
            return f"differs from {other!r} only in its leading zeros, or those that UPC-E suppresses"
    return None


def _find_title_problem(cells: Sequence[Cell], has_heading: bool, cell: Cell) -> str | None:
    if cell is cells[0] and not has_heading and not _NUMBER.fullmatch(cell.text):
        line_numbers = [item.line_number for item in cells[1:]]
        is_set_apart = (
            len(line_numbers) > 1
            and line_numbers[0] > cell.line_number + 1
            and line_numbers[-1] - line_numbers[0] < len(line_numbers)
        )
        if is_set_apart or _TITLE.search(cell.text):
            return "looks like a title"
    return "looks like a summary row" if cell is cells[-1] and _SUMMARY.fullmatch(cell.text) else None


def _find_unknown_heading(cells: Sequence[Cell], may_have_heading: bool, cell: Cell) -> str | None:
    """Any word can be a table's heading. A code with the form of the next row's is none."""
    if not may_have_heading or cell is not cells[0] or len(cells) < 2:
        return None
    form, next_form = (re.sub("[0-9]+", "0", re.sub(r"[^\W\d]+", "a", item.text)) for item in cells[:2])
    if "0" in form and form == next_form:
        return None
    return "may be a heading; --column with that text skips it, and --column 1 reads it as a name"


def _is_barcode(number: str, max_length: int) -> bool:
    """A GTIN that lost its leading zeros keeps its valid check digit, and is shorter than other GTINs."""
    return 7 <= len(number) <= 14 and (len(number) == 8 or max_length >= 12 or has_check_digit(number))


def _holds_for_most(predicate: Callable[[str], object], names: Sequence[str]) -> bool:
    return bool(names) and sum(map(bool, map(predicate, names))) >= _MIN_FORM_SHARE * len(names)


def _create_form_check(names: Sequence[str], catalog: Sequence[str]) -> Callable[[Cell], str | None]:
    """Check for the narrowest form of most names. The catalog shows it also if ``names`` are few or wrong."""
    # The first line may be an unknown heading, so it does not count.
    is_numeric = any(_holds_for_most(_NUMBER.fullmatch, items) for items in (names, names[1:])) or (
        bool(catalog) and all(map(_NUMBER.fullmatch, catalog))
    )
    numbers = [
        name for name in (*names, *catalog) if _NUMBER.fullmatch(name) and not PRODUCE_CODE.fullmatch(name)
    ]
    has_barcodes = _holds_for_most(
        partial(_is_barcode, max_length=max(map(len, numbers), default=0)), numbers
    )
    # Article numbers can have the length of a GTIN, but no check digit.
    has_check_digits = _holds_for_most(
        has_check_digit, [*(index_gtins(catalog) or index_gtins(names)).values()]
    )

    def find_problem(cell: Cell) -> str | None:
        name = cell.text
        if PRODUCE_CODE.fullmatch(name):
            return None
        if is_numeric and has_barcodes and not GTIN.fullmatch(name):
            return "is not a GTIN of 8, 12, 13 or 14 digits with its leading zeros, or a produce code"
        if not _NUMBER.fullmatch(name):
            return "is not a number, unlike the other classes" if is_numeric else None
        if _ROUNDED_NUMBER.fullmatch(name):
            return "looks like a barcode that a spreadsheet has rounded to six digits"
        if has_check_digits and GTIN.fullmatch(name) and not has_check_digit(name):
            return "has a wrong check digit, unlike the other barcodes"
        return None

    return find_problem
