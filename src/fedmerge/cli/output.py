"""Terminal output. Results go to standard output; progress bars and errors go to standard error.

Rich is imported on first use, because ``--json`` output does not need it. Cells are rendered as plain
text, so a name that looks like Rich markup or holds a terminal escape sequence stays text.
"""

import json
import os
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from pydantic import BaseModel

_REDIRECTED_OUTPUT_WIDTH = 10_000


def print_json(document: Any) -> None:
    print(json.dumps(document, indent=2), flush=True)


def print_result(document: Mapping[str, Any], as_json: bool) -> None:
    """Print ``document`` as JSON, or as one line per field and one table per list of objects."""
    if as_json:
        print_json(document)
        return
    tables = {
        name: value
        for name, value in document.items()
        if isinstance(value, list | tuple) and value and isinstance(value[0], Mapping)
    }
    fields = [(_format_label(name), value) for name, value in document.items() if name not in tables]
    if fields:
        print_table((), fields)
    for index, (name, items) in enumerate(tables.items()):
        if fields or index:
            print()
        columns = list(items[0])
        rows = [[item.get(column) for column in columns] for item in items]
        print_table([_format_label(column) for column in columns], rows, title=_format_label(name))


def print_document(document: "BaseModel", as_json: bool) -> None:
    print_result(document.model_dump(mode="json"), as_json)


def print_table(columns: Sequence[str], rows: Iterable[Sequence[Any]], title: str | None = None) -> None:
    """Print ``rows`` under the headings ``columns``; an empty ``columns`` omits the heading line."""
    from rich import box
    from rich.console import Console
    from rich.table import Table

    table = Table(box=box.SIMPLE_HEAD if columns else None, show_header=bool(columns), show_edge=False)
    for column in columns:
        table.add_column(column)
    for row in rows:
        table.add_row(*map(_format_value, row))
    for table_column in table.columns:
        table_column.overflow = "fold"
    width = None if sys.stdout.isatty() else _REDIRECTED_OUTPUT_WIDTH
    console = Console(markup=False, highlight=False, emoji=False, width=width)
    if title is not None:
        console.print(title, style="bold")
    console.print(table)


def print_error(code: str, message: str, as_json: bool = False) -> None:
    print(f"Error: {escape_control_characters(message)} [{code}]", file=sys.stderr)
    if as_json:
        print_error_document(code, message)


def print_error_document(code: str, message: str) -> None:
    with suppress(OSError):  # Standard output may be unwritable; the exit status still reports the failure.
        print_json({"error": {"code": code, "message": message}})


def open_missing_streams() -> None:
    """Open the null device for each closed standard stream, which Python represents as None.

    In this order each gets its own file descriptor, so that no later file receives a library's output.
    """
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            setattr(sys, name, open(os.devnull, mode, errors="replace"))  # noqa: SIM115 (open until the exit)


def discard_unwritable_output() -> None:
    """Close standard output if flushing fails, or the interpreter would retry and exit with status 120."""
    try:
        print(end="", flush=True)
    except OSError:
        with suppress(OSError):
            sys.stdout.close()


@contextmanager
def show_progress(description: str, *, in_bytes: bool = False) -> Iterator[Callable[[int, int], None]]:
    """Yield a callback ``(completed, total)`` that drives a progress bar if standard error is a terminal."""
    if not sys.stderr.isatty():
        yield lambda completed, total: None
        return
    from rich import progress
    from rich.console import Console

    amount_columns: list[progress.ProgressColumn] = (
        [progress.DownloadColumn(), progress.TransferSpeedColumn()]
        if in_bytes
        else [progress.TaskProgressColumn()]
    )
    with progress.Progress(
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        *amount_columns,
        progress.TimeElapsedColumn(),
        console=Console(stderr=True),
        transient=True,
        redirect_stdout=False,
    ) as bar:
        task = bar.add_task(description, total=None)
        yield lambda completed, total: bar.update(task, completed=completed, total=total)


def _format_label(name: str) -> str:
    return name.replace("_", " ").capitalize()


def _format_value(value: Any) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, float):
        return f"{value:.6g}"
    if isinstance(value, Mapping):
        return (
            ", ".join(f"{_format_value(name)}={_format_value(item)}" for name, item in value.items()) or "-"
        )
    if isinstance(value, list | tuple):
        return ", ".join(map(_format_value, value)) or "-"
    return "-" if value is None else escape_control_characters(str(value))


def escape_control_characters(text: str) -> str:
    return "".join(
        character if character.isprintable() or character == "\n" else repr(character)[1:-1]
        for character in text
    )
