"""The options and the command of a federation's training configuration."""

from pathlib import Path
from typing import Annotated

import typer

from fedmerge.cli.connect import create_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption
from fedmerge.cli.output import print_document

TrainingConfigOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="JSON object that tells the members how to train.")
]
AttachOption = Annotated[
    list[Path] | None,
    typer.Option("--attach", metavar="FILE", help="Small file for the members, by its name; repeatable."),
]
DetachOption = Annotated[
    list[str] | None, typer.Option("--detach", metavar="NAME", help="Attachment to remove; repeatable.")
]


def show_training_config(
    config: ConfigOption,
    revision: Annotated[int | None, typer.Option(min=0, metavar="N", help="Revision to show.")] = None,
    round_number: Annotated[
        int | None, typer.Option("--round", min=1, metavar="N", help="Show the revision of this round.")
    ] = None,
    version: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Show the revision of this version's round.")
    ] = None,
    output_directory: Annotated[
        Path | None, typer.Option("--output-dir", metavar="DIR", help="Directory for the attachments.")
    ] = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the training configuration for the next upload, and download its attachments."""
    client = create_client(config, federation)
    selected = client.get_training_config(revision=revision, round_number=round_number, version=version)
    if output_directory is not None:
        client.download_attachments(output_directory, selected)
    print_document(selected, as_json)
