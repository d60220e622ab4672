"""The commands that delete a federation or erase a removed member's updates."""

from typing import Annotated

import typer

from fedmerge.cli.connect import create_operator_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption
from fedmerge.cli.output import print_document, print_result, show_progress

ConfirmOption = Annotated[
    str, typer.Option(metavar="NAME", help="The name again, because the data cannot be recovered.")
]


def delete_federation(
    name: Annotated[str, typer.Argument(metavar="NAME", help="Federation name.")],
    config: ConfigOption,
    confirm: ConfirmOption = "",
    as_json: JsonOption = False,
) -> None:
    """Delete a federation with its tokens, updates, models and manifests."""
    with show_progress("Deleting"):
        status = create_operator_client(config, name).delete_federation(confirm=confirm)
    print_document(status, as_json)


def erase_member(
    member: Annotated[str, typer.Argument(metavar="NAME", help="Name of a removed member.")],
    config: ConfigOption,
    confirm: ConfirmOption = "",
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the versions.")] = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Erase a removed member's updates from all nodes, and list the versions that no longer replay."""
    with show_progress("Erasing"):
        erasure = create_operator_client(config, federation).erase_member(
            member, confirm=confirm, dry_run=dry_run
        )
    print_document(erasure, as_json)


def list_deletions(config: ConfigOption, as_json: JsonOption = False) -> None:
    """Show whether the data of each deleted federation and erased member has left all disks."""
    deletions = create_operator_client(config).list_deletions()
    print_result({"deletions": [status.model_dump(mode="json") for status in deletions]}, as_json)
