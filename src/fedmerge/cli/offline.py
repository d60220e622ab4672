"""The commands that work on local files: merge, inspect and spec show."""

import errno
import os
import re
from collections import Counter
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmerge.cli.connect import create_client
from fedmerge.cli.options import (
    FederationOption,
    JsonOption,
    OptionalConfigOption,
    RealignmentOption,
    ReferenceInputsOption,
    ThreadsOption,
)
from fedmerge.cli.output import print_result, show_progress
from fedmerge.errors import InvalidInputError, NotFoundError
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.settings import ImportanceKind
from fedmerge.system import raise_open_file_limit

if TYPE_CHECKING:
    from fedmerge.client import Client
    from fedmerge.merge.api import MergeResult, OldBase

app = typer.Typer()
spec_app = typer.Typer(no_args_is_help=True, help="Examine a model spec.")


def _require_client(config: Path | None, federation: str | None, alternative: str) -> "Client":
    if config is None:
        raise InvalidInputError("invalid_arguments", f"Pass {alternative}, or --config to ask the cluster.")
    return create_client(config, federation)


def _check_output_path(output: Path, input_paths: list[Path]) -> None:
    """Refuse, before the merge, an output that cannot be written or that would destroy an input."""
    if output.is_dir():
        raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), str(output))
    prepare_output_path(output, input_paths)


def _parse_old_base(text: str) -> tuple[int, "OldBase"]:
    from fedmerge.merge.api import OldBase

    match = re.fullmatch(r"([0-9]{1,9}):([0-9]{1,9}):(.*)", text)
    if match is None:
        raise InvalidInputError("invalid_arguments", f"--old-base is {text!r}; expected VERSION:AGE:FILE.")
    return int(match[1]), OldBase(int(match[2]), match[3] or None)


def _describe_reports(update_paths: list[Path], result: "MergeResult") -> dict[str, list[dict[str, object]]]:
    """Return the ``discounts`` and the ``withheld_changes``, if there are any."""
    from fedmerge.formats.manifest import RARE_CHANGE_CODE
    from fedmerge.formats.update import Update

    if all(item.weight_factor == 1 and not item.withheld_names for item in result.input_reports.values()):
        return {}  # Finding a file's report hashes the file again.
    document: dict[str, list[dict[str, object]]] = {}
    for path in update_paths:
        fields = {"update": str(path), **asdict(result.input_reports[Update.load(path).digest])}
        if names := fields.pop("withheld_names"):
            change = {"update": str(path), "code": RARE_CHANGE_CODE, "tensor_names": list(names)}
            document.setdefault("withheld_changes", []).append(dict(change))
        if fields["weight_factor"] != 1:
            document.setdefault("discounts", []).append(fields)
    return document


@app.command("merge")
def merge_files(
    update_paths: Annotated[list[Path], typer.Argument(metavar="UPDATE...", help="Update files.")],
    spec_path: Annotated[Path, typer.Option("--spec", metavar="FILE", help="Model spec.")],
    output: Annotated[Path, typer.Option(metavar="FILE", help="Model file to write.")],
    base_model: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Model that the members started from.")
    ] = None,
    old_bases: Annotated[
        list[str] | None,
        typer.Option(
            "--old-base",
            metavar="VERSION:AGE:FILE",
            help="Base of late updates, AGE merges before --base-model.",
        ),
    ] = None,
    refitted_output: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Also write --base-model with its refitted classifier here."),
    ] = None,
    reference_inputs: ReferenceInputsOption = None,
    thread_count: ThreadsOption = None,
    realignment_count: RealignmentOption = None,
    as_json: JsonOption = False,
) -> None:
    """Merge updates on this machine, with the same result as a cluster."""
    from fedmerge.formats.model_file import ModelArrays
    from fedmerge.formats.spec import ModelSpec
    from fedmerge.formats.tensor_file import write_model_file
    from fedmerge.merge.api import merge_updates

    raise_open_file_limit()
    old_bases_by_version = dict(map(_parse_old_base, old_bases or ()))
    base_models = [base_model, *(base.model for base in old_bases_by_version.values())]
    input_paths = [
        spec_path,
        *update_paths,
        *filter(None, [reference_inputs]),
        *(Path(str(model)) for model in base_models if model),
    ]
    _check_output_path(output, input_paths)
    if refitted_output is not None:
        if base_model is None or refitted_output.resolve() == output.resolve():
            message = "--refitted-output needs --base-model, and must differ from --output."
            raise InvalidInputError("invalid_arguments", message)
        _check_output_path(refitted_output, input_paths)
    spec = ModelSpec.load(spec_path)
    with show_progress("Merging") as on_progress:
        result = merge_updates(
            spec,
            update_paths,
            base_model=base_model,
            old_bases=old_bases_by_version,
            reference_inputs=reference_inputs,
            thread_count=thread_count,
            realignment_count=realignment_count,
            on_progress=on_progress,
        )
        if refitted_output is not None and base_model is not None:
            if result.refitted_classifier is None:
                message = "No update holds class statistics of --base-model; omit --refitted-output."
                raise NotFoundError("no_refitted_classifier", message)
            write_model_file(
                refitted_output, result.refitted_classifier.apply_to(ModelArrays.load(base_model))
            )
        model_digest = write_model_file(output, result.tensors)
    document: dict[str, object] = {
        "model_digest": model_digest,
        **{f"{kind}_digest": file.digest for kind, file in result.side_outputs.items()},
        "objective": result.objective,
        "unaligned_objective": result.unaligned_objective,
        "aligned": result.aligned,
    }
    document |= {"base_weight": result.base_weight} if result.base_weight else {}
    print_result(document | _describe_reports(update_paths, result), as_json)


@app.command("inspect")
def inspect_update(
    file: Annotated[Path, typer.Argument(metavar="FILE", help="Update file.")],
    spec_path: Annotated[
        Path | None, typer.Option("--spec", metavar="FILE", help="Model spec; the federation's by default.")
    ] = None,
    importance: Annotated[
        ImportanceKind | None, typer.Option(help="Required importance kind; the federation's by default.")
    ] = None,
    config: OptionalConfigOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Check an update's tensors and values against a spec, without uploading it."""
    from fedmerge.formats.spec import ModelSpec
    from fedmerge.formats.update import Update

    update = Update.load(file)
    if spec_path is None:
        client = _require_client(config, federation, "--spec")
        spec, importance = client.get_spec(), importance or client.get_federation().settings.importance
    else:
        spec = ModelSpec.load(spec_path)
    with show_progress("Checking"):
        update.validate(spec, importance)
    document = {
        "valid": True,
        "digest": update.digest,
        "importance": update.importance,
        "sample_count": update.sample_count,
        "base_version": update.base_version,
        "tensor_count": len(update.arrays),
        "byte_count": sum(array.nbytes for array in update.arrays.values()),
    }
    print_result(document, as_json)


app.add_typer(spec_app, name="spec")


@spec_app.command("show")
def show_spec(
    file: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="Model spec; the federation's by default.")
    ] = None,
    output: Annotated[Path | None, typer.Option(metavar="FILE", help="Also save the spec here.")] = None,
    config: OptionalConfigOption = None,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the permutation groups, and the frozen groups with the reason for each."""
    from fedmerge.formats.manifest import compute_document_digest
    from fedmerge.formats.spec import ModelSpec

    spec = ModelSpec.load(file) if file else _require_client(config, federation, "a spec file").get_spec()
    if output is not None and not (file and output.exists() and output.samefile(file)):
        spec.save(output)
    tensor_counts = Counter(
        group
        for tensor in spec.tensors
        for group in {segment.group for axis in tensor.axes for segment in axis}
    )
    document = {
        "spec_digest": compute_document_digest(spec),
        "tensor_count": len(spec.tensors),
        "layer_count": len(spec.layers),
        "parameter_count": sum(tensor.element_count for tensor in spec.tensors if tensor.has_importance),
        "classifier": spec.classifier,
        "named_class_count": len(spec.class_names or ()),
        "groups": [
            {**group.model_dump(), "tensor_count": tensor_counts[group.name]} for group in spec.groups
        ],
        "frozen_groups": [group.model_dump() for group in spec.frozen_groups],
    }
    print_result(document, as_json)
