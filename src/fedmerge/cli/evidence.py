"""The commands that export signed manifests and receipts, and verify them without a cluster."""

from pathlib import Path
from typing import Annotated

import typer

from fedmerge.cli.connect import create_client
from fedmerge.cli.options import ConfigOption, FederationOption, JsonOption, OptionalConfigOption
from fedmerge.cli.output import print_document, print_error, print_result, show_progress
from fedmerge.errors import InvalidInputError

app = typer.Typer()
evidence_app = typer.Typer(no_args_is_help=True, help="Export and verify signed manifests and receipts.")
app.add_typer(evidence_app, name="evidence")


@evidence_app.command("export")
def export_evidence(
    output: Annotated[Path, typer.Option(metavar="FILE", help="Evidence file to write.")],
    config: ConfigOption,
    offline: Annotated[
        bool, typer.Option("--offline", help="Write only what the state directory holds.")
    ] = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write every signed manifest, and your signed receipts, to one file."""
    client = create_client(config, federation)
    with show_progress("Collecting the signatures"):
        statement_count = client.export_evidence(output, offline=offline)
    document = {
        "path": str(output),
        "statement_count": statement_count,
        "source": str(client.evidence_directory),
    }
    print_result(document, as_json)


@evidence_app.command("verify")
def verify_evidence(
    paths: Annotated[
        list[Path],
        typer.Argument(metavar="PATH...", help="Evidence files, exported versions or evidence directories."),
    ],
    ca_paths: Annotated[
        list[Path] | None, typer.Option("--ca", metavar="FILE", help="Trusted CA certificate; repeatable.")
    ] = None,
    config: OptionalConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Verify the signatures and compare the statements, with no cluster. Exits 0 only if they agree."""
    from fedmerge.client import evidence
    from fedmerge.formats.credentials import Credentials
    from fedmerge.formats.files import read_text_file

    certificates = [read_text_file(path, "invalid_authority", str(path)) for path in ca_paths or ()]
    if config is not None:
        certificates.append(Credentials.load(config).ca_certificate)
    if not certificates:
        raise InvalidInputError("invalid_arguments", "Pass the trusted CA with --config or --ca.")
    report = evidence.verify_evidence(paths, certificates)
    print_document(report, as_json)
    if report.violations:
        print_error(report.violations[0].code, report.violations[0].message)
        raise typer.Exit(1)
