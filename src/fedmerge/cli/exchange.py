"""The commands of a member's round: status, upload, download, manifest and evaluation."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from fedmerge.cli.connect import create_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption, VersionOption
from fedmerge.cli.output import print_document, print_result, show_progress
from fedmerge.errors import InvalidInputError, NotFoundError, UploadRejectedError

app = typer.Typer()
evaluation_app = typer.Typer(no_args_is_help=True, help="Report and list members' scores of the versions.")


@app.command("status")
def show_status(
    config: ConfigOption, federation: FederationOption = None, as_json: JsonOption = False
) -> None:
    """Show the current round."""
    print_document(create_client(config, federation).get_status(), as_json)


@app.command("upload")
def upload_update(
    file: Annotated[Path, typer.Argument(metavar="FILE", help="Update file.")],
    config: ConfigOption,
    wait: Annotated[bool, typer.Option("--wait", help="Wait for the next round if none is open.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Upload an update and print its receipt. Running it again resumes, or prints the same receipt."""
    with show_progress("Uploading", in_bytes=True) as on_progress:
        receipt = create_client(config).upload(file, wait=wait, on_progress=on_progress)
    print_document(receipt, as_json)


@app.command("download")
def download_model(
    output: Annotated[Path, typer.Option(metavar="FILE", help="Model file to write.")],
    config: ConfigOption,
    version: VersionOption = None,
    wait: Annotated[
        bool,
        typer.Option(
            "--wait",
            help="Wait until the version exists. Without --version, also wait for the publication of a "
            "round that is sealed or holds your upload.",
        ),
    ] = False,
    approved: Annotated[
        bool, typer.Option("--approved", help="Download the best approved version, with an approved refit.")
    ] = False,
    refitted: Annotated[
        bool,
        typer.Option(
            "--refitted",
            help="Write the version with the classifier that the next round fitted to its features.",
        ),
    ] = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Download a published model and verify it. Running it again resumes."""
    client = create_client(config, federation)
    if approved:
        if wait or version is not None:
            raise InvalidInputError("invalid_arguments", "--approved excludes --version and --wait.")
        if (approved_version := client.get_best_version()) is None:
            raise NotFoundError("no_version", f"Federation {client.federation!r} has no approved version.")
        selected = approved_version
        if refitted and not selected.is_refitted:
            message = f"Version {selected.number} has no approved refitted classifier; omit --refitted."
            raise NotFoundError("no_refitted_classifier", message)
    if wait:
        with show_progress("Waiting for the version"):
            if version is None:
                try:
                    version = client.wait_for_pending_version().number
                except UploadRejectedError as error:
                    message = f"{error.message} Without --wait, the command downloads the latest version."
                    raise UploadRejectedError(error.code, message) from None
            elif version > 0:
                client.wait_for_newer_version(version - 1)
    if not approved:
        selected = client.get_version(version)
        selected = client.get_refitted_version(selected) if refitted else selected
    with show_progress(f"Downloading version {selected.number}", in_bytes=True) as on_progress:
        client.download_model(selected, output, on_progress=on_progress)
    document: dict[str, object] = {
        "version": selected.number,
        "status": selected.status,
        "model_digest": selected.model_digest,
    }
    if selected.is_refitted:
        document["refitted_by"] = selected.refitted_by
    print_result(document | {"path": str(output)}, as_json)


@app.command("manifest")
def show_manifest(
    config: ConfigOption,
    version: VersionOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the inputs, the objective and the digests of a version."""
    manifest = create_client(config, federation).get_version(version).manifest
    # The stored manifest has sorted keys, and omits carried_inputs when there are none.
    stored: dict[str, object] = {"carried_inputs": [], **manifest.model_dump(mode="json")}
    fields = [field for field in type(manifest).model_fields if field in stored]
    print_result(dict.fromkeys(fields) | stored, as_json)


app.add_typer(evaluation_app, name="evaluation")


@evaluation_app.command("report")
def report_evaluation(
    version: Annotated[int, typer.Option(min=0, metavar="N", help="Version that was scored.")],
    published_score: Annotated[float, typer.Option(help="Score of that version on your held-out data.")],
    config: ConfigOption,
    own_score: Annotated[float | None, typer.Option(help="Score of your own model on the same data.")] = None,
    refitted_score: Annotated[
        float | None, typer.Option(help="Score of the version's base with its refitted classifier.")
    ] = None,
    sample_count: Annotated[int | None, typer.Option(min=1, metavar="N", help="Size of that data.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Report scores, where higher is better. A second report for a version replaces the first."""
    client, alternatives = create_client(config), []
    if refitted_score is not None:
        manifest = client.get_version(version).manifest
        if manifest.refitted_classifier_digest is None:
            raise NotFoundError("no_refitted_classifier", f"Version {version} refitted no classifier.")
        base = replace(client.get_version(manifest.base_version), is_refitted=True)
        alternatives.append((base, refitted_score))
    client.report_evaluation(
        version, published_score, own_score, sample_count=sample_count, alternatives=alternatives
    )
    print_result({"version": version, "published_score": published_score, "own_score": own_score}, as_json)


@evaluation_app.command("list")
def list_evaluations(
    config: ConfigOption, federation: FederationOption = None, as_json: JsonOption = False
) -> None:
    """Show, for each version, the share of members for which it beats their own model."""
    summaries = create_client(config, federation).list_evaluations()
    print_result({"evaluations": [summary.model_dump(mode="json") for summary in summaries]}, as_json)
