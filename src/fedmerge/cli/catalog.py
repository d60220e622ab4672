"""The commands that list, add, retire and name a federation's classes."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmerge.cli.connect import create_client, create_operator_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption
from fedmerge.cli.output import escape_control_characters, print_document, print_result
from fedmerge.errors import InvalidInputError
from fedmerge.formats.class_list import read_class_list

if TYPE_CHECKING:
    from fedmerge.client import OperatorClient

app = typer.Typer()
catalog_app = typer.Typer(
    no_args_is_help=True, help="List, add, retire and name the classes of the classifier."
)
app.add_typer(catalog_app, name="catalog")

NamesArgument = Annotated[list[str] | None, typer.Argument(metavar="[NAME]...", help="Class names.")]
FileOption = Annotated[
    list[Path] | None,
    typer.Option(metavar="FILE", help="Class names: one per line, a .csv table, or a list in a .json file."),
]
ColumnOption = Annotated[
    str | None,
    typer.Option(metavar="HEADING", help="The column of --file, by its heading or its number from 1."),
]


def _read_names(
    operator: "OperatorClient", names: list[str] | None, paths: list[Path] | None, column: str | None
) -> list[str]:
    if not names and not paths:
        raise InvalidInputError("invalid_arguments", "Pass class names, --file or both.")
    catalog = (operator.get_catalog().class_names or ()) if paths else ()
    return [
        *(names or ()),
        *(name for path in paths or () for name in read_class_list(path, catalog, column)),
    ]


@catalog_app.command("show")
def show_catalog(
    config: ConfigOption, federation: FederationOption = None, as_json: JsonOption = False
) -> None:
    """List the classes in the order of the classifier's rows. Members may run this too."""
    catalog = create_client(config, federation).get_catalog()
    if as_json:
        print_document(catalog, as_json)
        return
    if catalog.class_names is None:
        typer.echo(f"The {catalog.class_count} classes have no names. `fedmerge catalog name` names them.")
        return
    # Rich takes seconds to lay out a table of this length.
    retired_names = set(catalog.retired_class_names)
    rows = (
        f"{row:>6}  {escape_control_characters(name)}{'  (retired)' if name in retired_names else ''}"
        for row, name in enumerate(catalog.class_names)
    )
    typer.echo("\n".join([f"{'Row':>6}  Class", *rows]))


@catalog_app.command("add")
def add_classes(
    config: ConfigOption,
    names: NamesArgument = None,
    file: FileOption = None,
    column: ColumnOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add classes, or restore retired ones, from the next merge on. Active classes are skipped."""
    operator = create_operator_client(config, federation)
    print_result(operator.add_classes(_read_names(operator, names, file, column)).model_dump(), as_json)


@catalog_app.command("retire")
def retire_classes(
    config: ConfigOption,
    names: NamesArgument = None,
    file: FileOption = None,
    column: ColumnOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Retire classes: from the next merge on, no version predicts them. `catalog add` restores one."""
    operator = create_operator_client(config, federation)
    print_result(operator.retire_classes(_read_names(operator, names, file, column)).model_dump(), as_json)


@catalog_app.command("name")
def name_classes(
    config: ConfigOption,
    names: NamesArgument = None,
    file: FileOption = None,
    column: ColumnOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Name each row of a classifier that has no class names. Later updates must name their classes."""
    operator = create_operator_client(config, federation)
    print_result(operator.name_classes(_read_names(operator, names, file, column)).model_dump(), as_json)
