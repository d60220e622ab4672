"""The file of ``--members-file``: a typed list of names, or a spreadsheet's export."""

import csv
import re
from pathlib import Path

from fedmerge.errors import InvalidInputError
from fedmerge.formats.files import read_text_file

_TABLE_SUFFIXES = (".csv", ".tsv")
_NAME_HEADER = re.compile(r"(member[ _-]?)?names?|members?", re.IGNORECASE)
# A header that is taken for a member makes every round wait for its deadline.
_OTHER_HEADER = re.compile(
    r"((member|chain|client|participant|partner|site|store|retail(er)?|company|companie|organi[sz]ation|org"
    r"|user|banner|(super|hyper)?market|grocer|grocery|brand|shop|outlet|merchant|customer|account|tenant"
    r"|entity|vendor|alliance|federation|list|name|id|code|slug|identifier)s?[ _-]?)+|(column|sheet) ?1",
    re.IGNORECASE,
)
_ADVICE = "Put the header 'name' above the column of names, or pass them with --members."


def read_member_list(path: Path) -> list[str]:
    """Return the column with the header ``name`` or ``member``, or every cell of a typed list."""
    source = f"The members file {path}"
    names = _select_names(_read_rows(path, source), source, path.suffix.lower() in _TABLE_SUFFIXES)
    if not names:
        raise InvalidInputError("invalid_members_file", f"{source} holds no name.")
    if names[-1].lower() in ("total", "totals", "sum"):
        raise InvalidInputError(
            "invalid_members_file",
            f"{source} ends with {names[-1]!r}, which may be a summary row. Delete it, or use --members.",
        )
    return names


def _select_names(rows: list[list[str]], source: str, requires_header: bool) -> list[str]:
    header_row = next((index for index, row in enumerate(rows) if _find_name_columns(row)), None)
    if header_row is not None:
        return _select_column(rows, header_row, source)
    is_table = _resembles_table(rows)
    # Any word can be a header, so only the file's type can tell that its first row is none.
    requires_header = requires_header and len(rows) > 1 and not _has_numbered_names(rows)
    rows = [[cell for cell in row if cell] for row in rows]
    if requires_header or (len(rows) > 1 and _resembles_header(rows)):
        raise InvalidInputError(
            "invalid_members_file",
            f"{source} starts with {rows[0][0]!r:.80}, which may be a header. {_ADVICE}",
        )
    if is_table:
        raise InvalidInputError(
            "invalid_members_file", f"{source} is a table without a known header. {_ADVICE}"
        )
    return [name for row in rows for name in row]


def _read_rows(path: Path, source: str) -> list[list[str]]:
    """Return the non-empty rows. No name holds a comma, a semicolon or a tab, so each separates cells."""
    text = re.sub("[;\t]", ",", read_text_file(path, "invalid_members_file", source))
    try:
        rows = list(csv.reader(text.splitlines(keepends=True), skipinitialspace=True))
    except csv.Error as error:
        raise InvalidInputError("invalid_members_file", f"{source} is not CSV: {error}.") from None
    rows = [[cell.strip() for cell in row] for row in rows]
    return [row for row in rows if any(row) and not row[0].startswith(("# ", "sep="))]


def _find_name_columns(row: list[str]) -> list[int]:
    return [index for index, cell in enumerate(row) if _NAME_HEADER.fullmatch(cell)]


def _select_column(rows: list[list[str]], header_row: int, source: str) -> list[str]:
    header, columns = rows[header_row], _find_name_columns(rows[header_row])
    if header_row > 0 or len(columns) > 1:
        raise InvalidInputError(
            "invalid_members_file",
            f"{source} has the header {header[columns[-1]]!r}; expected one such header, in the first row.",
        )
    for row in rows[1:]:
        if any(row[len(header) :]) or not any(row[columns[0] : columns[0] + 1]):
            raise InvalidInputError(
                "invalid_members_file",
                f"{source} has the row {','.join(row)!r:.80}; expected one name under the header "
                f"{header[columns[0]]!r}.",
            )
    return [row[columns[0]] for row in rows[1:]]


def _has_numbered_names(rows: list[list[str]]) -> bool:
    """Whether all cells have one stem and a final number, which excludes a header."""
    matches = [re.fullmatch("(.*[^0-9])[0-9]+", cell) for row in rows for cell in row if cell]
    return all(matches) and len({match[1] for match in matches if match}) == 1


def _resembles_table(rows: list[list[str]]) -> bool:
    """Whether the rows have several columns. A short typed list, such as ``a,b`` and ``c``, has none.

    Neither has a wrapped list of numbered names, such as ``chain-01`` to ``chain-60``.
    """
    if _has_numbered_names(rows):
        return False
    column_count = len({index for row in rows for index, cell in enumerate(row) if cell})
    is_rectangular = len(rows) > 1 and len({*map(len, rows)}) == 1
    wide_row_count = sum(len([*filter(None, row)]) > 1 for row in rows)
    return (is_rectangular and column_count > 1) or (len(rows) > 2 and wide_row_count > 1)


def _resembles_header(rows: list[list[str]]) -> bool:
    """Return whether the first row holds a usual column title, or differs in form from all others."""
    has_capitals = [any(cell != cell.lower() for cell in row) for row in rows]
    has_digits = [any(map(str.isdecimal, "".join(row))) for row in rows]
    return (
        any(map(_OTHER_HEADER.fullmatch, rows[0]))
        or (has_capitals[0] and not any(has_capitals[1:]))
        or (len(rows) > 3 and not has_digits[0] and all(has_digits[1:]))
    )
