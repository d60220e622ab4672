"""The options of ``federation create`` and ``federation change`` that set the retention policy."""

from typing import Annotated, Any

import typer

KeepInputsOption = Annotated[
    str | None,
    typer.Option(metavar="N", help="Delete the inputs of all but the last N merges. Default: all."),
]
KeepVersionsOption = Annotated[
    str | None,
    typer.Option(metavar="N", help="Delete the unused models of all but the last N versions. Default: all."),
]


def parse_retention(keep_inputs: str | None, keep_versions: str | None) -> dict[str, Any]:
    """Return the SDK's arguments for the options that are set."""
    from fedmerge.protocol.retention_messages import RetentionPolicy

    document = {"keep_inputs": keep_inputs, "keep_versions": keep_versions}
    policy = RetentionPolicy.parse_document(document, "invalid_arguments", "The retention policy")
    return policy.model_dump(exclude_none=True)
