"""The commands that check what the cluster did: replay, objective, export, verify and audit."""

import math
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmerge.cli.connect import create_client, create_operator_client
from fedmerge.cli.options import (
    ConfigOption,
    FederationOption,
    JsonOption,
    OptionalConfigOption,
    ThreadsOption,
    VersionOption,
)
from fedmerge.cli.output import print_error, print_result, show_progress
from fedmerge.errors import InvalidInputError
from fedmerge.system import raise_open_file_limit

if TYPE_CHECKING:
    from fedmerge.client import OperatorClient
    from fedmerge.formats.export import ExportDirectory
    from fedmerge.merge.api import MergeResult

app = typer.Typer()

_OBJECTIVE_TOLERANCE = 1e-3
"""A head that stores its rows in another form, such as ``weight_norm``, rounds them again after the guard."""


def _export_version(client: "OperatorClient", version: int, output_directory: Path) -> "ExportDirectory":
    with show_progress(f"Downloading the inputs of version {version}") as on_progress:
        return client.export_version(version, output_directory, on_progress)


def _recompute_digest(export: "ExportDirectory", thread_count: int | None) -> str:
    from fedmerge.formats.model_file import ModelArrays
    from fedmerge.merge.signed_zeros import copy_zero_signs, list_ambiguous_tensors

    result, manifest = _merge_export(export, thread_count), export.load_merge_manifest()
    spec = export.load_specs(export.load_request(manifest))[manifest.spec_digest]
    model, tensors = (
        ModelArrays.load(export.model_path),
        list_ambiguous_tensors(spec, manifest.algorithm_version),
    )
    return copy_zero_signs(result, {t.name: model[t.name] for t in tensors}).verify_replay(manifest)


def _merge_export(
    export: "ExportDirectory", thread_count: int | None, scored_models: Sequence[Path] = ()
) -> "MergeResult":
    from fedmerge.merge.api import run_merge_request

    raise_open_file_limit()
    manifest = export.load_merge_manifest()
    request = export.load_request(manifest)
    with show_progress("Merging") as on_progress:
        export.check_model(manifest)
        return run_merge_request(
            request,
            export.load_specs(request),
            export.load_inputs(request),
            export.load_base_paths(request),
            thread_count,
            on_progress,
            scored_models,
            export.load_reference_path(request),
        )


@app.command("replay")
def replay_version(
    version: VersionOption = None,
    on_cluster: Annotated[bool, typer.Option("--on-cluster", help="Recompute on the nodes.")] = False,
    from_export: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Recompute an exported version, with no cluster.")
    ] = None,
    thread_count: ThreadsOption = None,
    config: OptionalConfigOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Recompute a version from its inputs and its base. Exits 0 only if the digest matches.

    On this machine, the inputs are downloaded to a temporary directory under TMPDIR.
    """
    from fedmerge.formats.export import ExportDirectory

    if from_export is not None:
        export = ExportDirectory(from_export)
        manifest = export.load_manifest()
        if on_cluster or version not in (None, manifest.version):
            message = (
                f"--from-export replays version {manifest.version} locally; omit --version and --on-cluster."
            )
            raise InvalidInputError("invalid_arguments", message)
        digest = _recompute_digest(export, thread_count)
    elif config is None:
        raise InvalidInputError(
            "invalid_arguments", "Pass --config with the operator's file, or --from-export."
        )
    else:
        client = create_operator_client(config, federation)
        manifest = client.get_version(version).manifest
        if on_cluster:
            with show_progress("Merging on the cluster") as on_progress:
                digest = client.replay_on_cluster(manifest.version, on_progress)
        else:
            with tempfile.TemporaryDirectory(prefix="fedmerge-replay-") as directory:
                digest = _recompute_digest(
                    _export_version(client, manifest.version, Path(directory)), thread_count
                )
    expected = manifest.model_digest
    print_result(
        {
            "version": manifest.version,
            "model_digest": digest,
            "expected_digest": expected,
            "matches": digest == expected,
        },
        as_json,
    )
    if digest != expected:
        print_error("digest_mismatch", f"The replay gave the digest {digest}; the manifest has {expected}.")
        raise typer.Exit(1)


@app.command("objective")
def compute_objectives(
    from_export: Annotated[Path, typer.Option(metavar="DIR", help="Exported version.")],
    model: Annotated[Path | None, typer.Option(metavar="FILE", help="Also score this model.")] = None,
    thread_count: ThreadsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score an exported model on its round's objective; lower is better.

    Exits 0 only if the manifest's values hold, and neither the unaligned merge nor the plain mean is better.
    """
    from fedmerge.formats.export import ExportDirectory

    export = ExportDirectory(from_export)
    result = _merge_export(export, thread_count, [export.model_path, *filter(None, [model])])
    manifest, (objective, *model_objectives) = export.load_merge_manifest(), result.model_objectives
    limit = min(result.unaligned_objective, result.mean_objective or 0.0)
    pairs = (
        (objective, manifest.objective),
        (result.unaligned_objective, manifest.unaligned_objective),
        (result.base_weight, manifest.base_weight),
        (objective, min(objective, limit)),
    )
    matches = all(
        math.isclose(value, expected or 0, rel_tol=_OBJECTIVE_TOLERANCE) for value, expected in pairs
    )
    document = {
        "version": export.load_manifest().version,
        "objective": objective,
        "unaligned_objective": result.unaligned_objective,
        "mean_objective": result.mean_objective,
        **dict(zip(["model_objective"], model_objectives, strict=False)),
        "matches": matches,
    }
    withheld = [
        {"member": item.member, "tensor_names": list(report.withheld_names)}
        for item in manifest.inputs
        if (report := result.input_reports.get(item.digest)) and report.withheld_names
    ]
    print_result(document | ({"withheld_changes": withheld} if withheld else {}), as_json)
    if not matches:
        print_error(
            "objective_mismatch",
            f"The model has the objective {objective}, and must have at most {limit}. The manifest has "
            f"objective {manifest.objective} and unaligned_objective {manifest.unaligned_objective}.",
        )
        raise typer.Exit(1)


@app.command("export")
def export_version(
    output_directory: Annotated[
        Path, typer.Option("--output-dir", metavar="DIR", help="Directory to write.")
    ],
    config: ConfigOption,
    version: VersionOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a version with its manifest, spec, base and inputs, for replay --from-export."""
    client = create_operator_client(config, federation)
    selected = client.get_version(version)
    export = _export_version(client, selected.number, output_directory)
    manifest = export.load_manifest()
    document = {
        "version": manifest.version,
        "status": selected.status,
        "model_digest": manifest.model_digest,
        "manifest_digest": manifest.digest,
        "path": str(export.path),
    }
    print_result(document, as_json)


@app.command("verify")
def verify_model(
    file: Annotated[Path, typer.Argument(metavar="PATH", help="Model file, or directory of export_model.")],
    config: ConfigOption,
    version: Annotated[
        int | None, typer.Option(min=0, metavar="N", help="Version that the file must be; any by default.")
    ] = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Check that a file is a published model, not a withdrawn one, and that the manifest chain holds."""
    with show_progress("Verifying"):
        verified = create_client(config, federation).verify_model(file, version)
    document = {
        "verified": verified.status != "withdrawn",
        "version": verified.number,
        "status": verified.status,
        "model_digest": verified.model_digest,
        "manifest_digest": verified.manifest.digest,
    }
    subject = f"is the model of version {verified.number}, which"
    if verified.refitted_by is not None:
        document["refitted_by"] = verified.refitted_by
        subject = f"is version {verified.number} as refitted by version {verified.refitted_by}; one of them"
    print_result(document, as_json)
    if verified.status == "withdrawn":
        print_error("version_withdrawn", f"{file} {subject} is withdrawn.")
        raise typer.Exit(1)


@app.command("audit")
def show_audit_log(
    config: ConfigOption,
    federation: Annotated[
        str | None, typer.Option(metavar="NAME", help="Show only this federation's entries.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the operator's recorded actions, oldest first."""
    entries = create_operator_client(config).list_audit_entries()
    selected = [entry.model_dump(mode="json") for entry in entries if federation in (None, entry.federation)]
    print_result({"entries": selected}, as_json)
