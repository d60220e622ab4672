"""``fedmerge cluster archive ...``."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmerge.cli.connect import create_operator_client, delete_permits
from fedmerge.cli.options import ConfigOption, JsonOption
from fedmerge.cli.output import print_result, show_progress
from fedmerge.errors import IntegrityError

if TYPE_CHECKING:
    from fedmerge.client.archive import ArchiveClient

KEY_FILE_NAME = "archive.key"
_MAX_LISTED_PROBLEM_COUNT = 10

app = typer.Typer(no_args_is_help=True, help="Keep a continuous, encrypted copy of the cluster off site.")


def _create_client(config_path: Path) -> "ArchiveClient":
    from fedmerge.client.archive import ArchiveClient

    return ArchiveClient(create_operator_client(config_path))


@app.command("configure")
def configure_archive(
    url: Annotated[
        str, typer.Argument(metavar="URL", help="s3://BUCKET/PREFIX, or file:///PATH on every node.")
    ],
    config_path: ConfigOption,
    key_path: Annotated[
        Path | None,
        typer.Option(
            "--key-file", metavar="FILE", help=f"Default: {KEY_FILE_NAME} beside --config, created if absent."
        ),
    ] = None,
    abandons_data: Annotated[
        bool,
        typer.Option("--abandon-data", help="Give up the archive's changes that this cluster lacks."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start or resume archiving. S3's credentials, endpoint and region come from the AWS_* variables."""
    from fedmerge.client.archive import load_settings
    from fedmerge.formats.files import sync_directory

    client, path = _create_client(config_path), key_path or config_path.with_name(KEY_FILE_NAME)
    # A new key gets its name once the cluster has accepted it. A repeated command sends the same one.
    is_new = key_path is None and not path.exists()
    source_path = path.with_name(f"{KEY_FILE_NAME}.pending") if is_new else path
    client.configure_archive(load_settings(url, source_path, creates_key=is_new), abandons_data)
    if is_new:
        source_path.replace(path)
        sync_directory(path.parent)
    delete_permits(config_path)
    print_result({"url": url, "key_file": str(path)}, as_json)
    typer.echo(f"Keep a copy of {path} off site. Without it, the archive cannot be read.", err=True)


@app.command("status")
def show_status(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Show how far the archive lags, and why."""
    print_result(_create_client(config_path).get_status().model_dump(mode="json"), as_json)


@app.command("verify")
def verify_archive(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Read and check every archived file. Fails if one is missing or damaged, and has it written again."""
    client = _create_client(config_path)
    with show_progress("Verifying"):
        pages = list(client.verify_archive())
    if problems := [problem for page in pages for problem in page.problems]:
        raise IntegrityError(
            "archive_corrupt",
            f"Missing or damaged files: {len(problems)}. Objects that the cluster could not write again: "
            f"{sum(page.unrepaired_object_count for page in pages)}. "
            + " ".join(problems[:_MAX_LISTED_PROBLEM_COUNT]),
        )
    document = {
        "verified_object_count": sum(page.verified_object_count for page in pages),
        "verified_bytes": sum(page.verified_bytes for page in pages),
        "pending_object_count": client.get_status().pending_object_count,
    }
    print_result(document, as_json)


@app.command("disable")
def disable_archive(
    config_path: ConfigOption,
    abandons_data: Annotated[
        bool,
        typer.Option("--abandon-data", help="Give up what only the archive has."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Stop archiving. The files stay, and no later erasure reaches them."""
    client = _create_client(config_path)
    url = client.get_status().url
    client.disable_archive(abandons_data)
    print_result({"disabled_url": url}, as_json)
