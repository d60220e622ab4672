"""Side outputs: the files that a merge publishes beside its model.

Each is stored, served, exported and replayed like the model. The kind determines its names: the manifest's
field ``<kind>_digest``, the version record's ``<kind>_object_id``, the route ``download_<kind>`` and the
response field ``<kind>_ranges``.
"""

from typing import Literal, get_args

SideOutputKind = Literal["mean_step", "refitted_classifier", "model_change"]
FileKind = Literal["model", SideOutputKind]

SIDE_OUTPUT_KINDS: tuple[SideOutputKind, ...] = get_args(SideOutputKind)


def describe_kind(kind: FileKind) -> str:
    return kind.replace("_", " ")


def get_file_stem(kind: FileKind) -> str:
    return kind.replace("_", "-")
