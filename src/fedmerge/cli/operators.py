"""The ``fedmerge operator`` commands."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fedmerge.cli.connect import create_operator_client
from fedmerge.cli.options import ConfigOption, JsonOption, parse_duration
from fedmerge.cli.output import print_document, print_result

if TYPE_CHECKING:
    from fedmerge.client.operator_access import AccessClient

app = typer.Typer()
commands = typer.Typer(no_args_is_help=True, help="Give people their own credentials, with a role.")
app.add_typer(commands, name="operator")

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The operator's name in the audit log.")]


def _connect(config_path: Path) -> "AccessClient":
    from fedmerge.client.operator_access import AccessClient

    return AccessClient(create_operator_client(config_path))


@commands.command("add")
def add_operator(
    name: NameArgument,
    config_path: ConfigOption,
    role: Annotated[
        Literal["admin", "auditor", "viewer"],
        typer.Option(help="A viewer reads the state, an auditor also updates, and an admin changes it."),
    ],
    expires: Annotated[
        str, typer.Option(metavar="DURATION", help="Lifetime of the token, or `never`.")
    ] = "90d",
    output_directory: Annotated[
        Path, typer.Option("--output-dir", metavar="DIR", help="Directory for the credentials file.")
    ] = Path(),
    token_hash: Annotated[
        str | None,
        typer.Option(metavar="HASH", help="From `create-token`. Replaces NAME's token, and writes no file."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Add an operator, and write its credentials file NAME.toml."""
    lifetime_seconds = None if expires == "never" else parse_duration(expires, "--expires")
    if token_hash is not None:
        _connect(config_path).register_token(name, role, token_hash, lifetime_seconds)
        print_result({"operator": name, "role": role}, as_json)
        return
    path = _connect(config_path).add_operator(name, role, output_directory, lifetime_seconds)
    print_result({"operator": name, "role": role, "path": str(path)}, as_json)


@commands.command("create-token")
def create_operator_token(
    config_path: ConfigOption,
    output_path: Annotated[Path, typer.Option("--output", metavar="FILE", help="The new credentials file.")],
    as_json: JsonOption = False,
) -> None:
    """Create a token that only you know. It works once `operator add --token-hash` has registered it."""
    from fedmerge.client.operator_access import create_token

    print_result({"path": str(output_path), "token_hash": create_token(config_path, output_path)}, as_json)


@commands.command("list")
def list_operators(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """List the operators, and the actions that wait for a second admin."""
    print_document(_connect(config_path).list_operators(), as_json)


@commands.command("remove")
def remove_operator(name: NameArgument, config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Revoke an operator's token on every node at once."""
    print_document(_connect(config_path).remove_operator(name), as_json)


@commands.command("confirm")
def confirm_operators(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Accept the operators' tokens again after a recovery. Repeat each lost removal first."""
    print_document(_connect(config_path).confirm_operators(), as_json)


@commands.command("second-admin")
def change_second_admin_rule(
    rule: Annotated[Literal["required", "optional"], typer.Argument(help="The new rule.")],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Set whether a deletion takes effect only after a second admin has repeated the command."""
    print_document(_connect(config_path).change_policy(requires_second_admin=rule == "required"), as_json)
