"""The checks of a caller's output path, which keep a write from destroying an irreplaceable file."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

import safetensors

from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.entries import CODES_PREFIX, WEIGHT_PREFIX
from fedmerge.formats.files import create_directory

# Matches lines instead of parsing the file, so that damaged credentials are protected too.
_SECRET_LINE = re.compile(
    rb"""(?mx) ^(\xef\xbb\xbf)? [ \t]*
    ( -----BEGIN[ A-Z]*PRIVATE[ ]KEY----- | ["']?(token|operator_token_hash)["']? [ \t]* = )"""
)
_TOKEN_FILE = re.compile(rb"[0-9a-f]{64}\s*")
_INSPECTED_BYTES = 2**16


def check_output_path(
    path: str | os.PathLike[str], *, replaces_token: bool = False, replaces_update: bool = False
) -> None:
    """Raise if ``path`` is a special file, a credentials file, a private key or a node's configuration.

    A file that holds only a token passes with ``replaces_token``, and an update with ``replaces_update``.
    """
    if os.path.isfile(path):
        with open(path, "rb") as file:
            content = file.read(_INSPECTED_BYTES)
            if _SECRET_LINE.search(content) or (_TOKEN_FILE.fullmatch(content) and not replaces_token):
                raise ConflictError(
                    "output_exists", f"{path} holds credentials or a private key; choose another output path."
                )
        if not replaces_update and _is_update_file(path):
            raise ConflictError("output_exists", f"{path} holds an update; choose another output path.")
    elif os.path.exists(path) and not os.path.isdir(path):
        raise InvalidInputError("invalid_output", f"The output path {path} is not a regular file.")


def _is_update_file(path: str | os.PathLike[str]) -> bool:
    try:
        with safetensors.safe_open(path, "numpy") as file:
            keys, metadata = file.keys(), file.metadata() or {}
    except safetensors.SafetensorError:
        return False
    return "sample_count" in metadata and any(key.startswith((WEIGHT_PREFIX, CODES_PREFIX)) for key in keys)


def prepare_output_path(
    path: Path, input_paths: Iterable[str | os.PathLike[str]] = (), *, replaces_token: bool = False
) -> None:
    """Check ``path`` before the work that produces its content, and create its parent directory."""
    if path.is_dir():
        raise InvalidInputError("invalid_output", f"The output path {path} is not a regular file.")
    is_input = path.exists() and any(map(path.samefile, filter(os.path.exists, input_paths)))
    check_output_path(path, replaces_token=replaces_token, replaces_update=is_input)
    if is_input:  # An input update gets this more specific error.
        raise InvalidInputError("invalid_output", f"--output {path} is also an input of the command.")
    create_directory(path.parent)
