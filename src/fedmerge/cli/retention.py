"""The options of ``federation create`` and ``federation change`` that set the retention policy."""

from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from fedmerge.protocol.retention_messages import RetentionPolicy

KeepInputsOption = Annotated[
    str | None,
    typer.Option(metavar="N", help="Delete the inputs of all but the last N merges. Default: all."),
]
KeepVersionsOption = Annotated[
    str | None,
    typer.Option(metavar="N", help="Delete the unused models of all but the last N versions. Default: all."),
]


def parse_retention(keep_inputs: str | None, keep_versions: str | None) -> "RetentionPolicy | None":
    from fedmerge.protocol.retention_messages import RetentionPolicy

    if keep_inputs is None and keep_versions is None:
        return None
    document = {"keep_inputs": keep_inputs, "keep_versions": keep_versions}
    return RetentionPolicy.parse_document(document, "invalid_arguments", "The retention policy")
