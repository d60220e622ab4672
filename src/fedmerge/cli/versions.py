"""The commands that show and change the status of versions."""

from typing import Annotated

import typer

from fedmerge.cli.connect import create_client, create_operator_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption, ReasonOption
from fedmerge.cli.output import print_result

app = typer.Typer()

_TABLE_FIELDS = (
    "version",
    "status",
    "round",
    "published_at",
    "input_count",
    "carried_input_count",
    "restores_version",
)
_LOSS_FIELDS = ("is_removed", "unavailable_files", "unavailable_inputs")

NumberOption = Annotated[int, typer.Option("--version", min=0, metavar="N", help="Version number.")]


@app.command("versions")
def list_versions(
    config: ConfigOption, federation: FederationOption = None, as_json: JsonOption = False
) -> None:
    """List the versions with their status: unreviewed, approved or withdrawn."""
    versions = [item.model_dump(mode="json") for item in create_client(config, federation).list_versions()]
    if not as_json:
        loss_fields = [name for name in _LOSS_FIELDS if any(version[name] for version in versions)]
        fields = [*_TABLE_FIELDS, *loss_fields]
        versions = [{field: version[field] for field in fields} for version in versions]
    print_result({"versions": versions}, as_json)


@app.command("approve")
def approve_version(
    number: NumberOption,
    config: ConfigOption,
    reason: ReasonOption = "",
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Approve a version, whatever the members report. The next round still trains from the latest one."""
    version = create_operator_client(config, federation).approve_version(number, reason)
    print_result({"version": version.number, "status": version.status}, as_json)


@app.command("withdraw")
def withdraw_version(
    number: NumberOption,
    config: ConfigOption,
    reason: ReasonOption = "",
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Withdraw an earlier version. To withdraw the latest one, use rollback."""
    version = create_operator_client(config, federation).withdraw_version(number, reason)
    print_result({"version": version.number, "status": version.status}, as_json)
