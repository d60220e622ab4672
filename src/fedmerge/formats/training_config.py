"""What the operator publishes for the members' training: a JSON object and small files. Both are data."""

import json
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from pydantic import Field, JsonValue
from pydantic_core import from_json

from fedmerge.errors import InvalidInputError, NotFoundError
from fedmerge.formats.files import read_text_file
from fedmerge.formats.schema import Digest, Identifier, StoredRecord

MAX_CONFIG_BYTES = 64 * 1024
MAX_CONFIG_DEPTH = 32
MAX_ATTACHMENT_COUNT = 32
MAX_TOTAL_ATTACHMENT_BYTES = 16 * 2**20

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
# An exported model's directory holds the attachments beside files with these names.
_RESERVED_NAME_PATTERN = re.compile(r"model\.safetensors|fedmerge.*", re.IGNORECASE)
# A script assigns an expression to `token`, and a tokenizer's settings a text in brackets, such as "[CLS]".
_SECRET_PATTERN = re.compile(
    rb"""(?imx) -----BEGIN[ A-Z]*PRIVATE[ ]KEY-----
    | \b token ["']? [ \t]* = [ \t]* ["'] [\w.+/=~-]{6,} ["']
    | (token(_hash)? | secret | password | (api|access|secret)[_-]?key) ["']? [ \t]* [=:] [ \t]*
      ["']? ( hf_[a-z]{30} | (?=[\w+/-]{0,30}[0-9]) [\w+/-]{0,12} [a-z0-9+/]{20} )"""
)

Config = dict[str, JsonValue]


class Attachment(StoredRecord):
    """``digest`` is the SHA-256 of the file."""

    name: Identifier
    size: int
    digest: Digest


class TrainingConfig(StoredRecord):
    """One immutable revision, which applies from ``first_round`` on. Revision 0 is empty."""

    revision: int = 0
    first_round: int = 0
    config: Config = Field(default_factory=dict)
    attachments: tuple[Attachment, ...] = ()

    def get_attachment(self, name: str) -> Attachment:
        for attachment in self.attachments:
            if attachment.name == name:
                return attachment
        names = ", ".join(attachment.name for attachment in self.attachments) or "none"
        raise NotFoundError(
            "attachment_not_found",
            f"Revision {self.revision} of the training configuration has no attachment {name!r}; "
            f"its attachments: {names}.",
        )


def _check_value(value: object, depth: int) -> None:
    """``json.dumps`` would convert keys to strings, and a deeper document would not decode again."""
    if depth > MAX_CONFIG_DEPTH:
        raise ValueError(f"it is nested more than {MAX_CONFIG_DEPTH} levels deep")
    if isinstance(value, Mapping):
        if keys := [key for key in value if not isinstance(key, str)]:
            raise ValueError(f"the key {keys[0]!r} is not a string")
        value = list(value.values())
    for item in value if isinstance(value, list | tuple) else ():
        _check_value(item, depth + 1)


def normalize_config(config: object, source: str = "training_config") -> Config:
    """Return a copy of ``config`` with only JSON's types, or raise if it is no object within the limits."""
    try:
        if not isinstance(config, Mapping):
            raise ValueError(f"it is of type {type(config).__name__}")
        _check_value(config, 0)
        content = json.dumps(
            dict(config), allow_nan=False, ensure_ascii=False, separators=(",", ":")
        ).encode()
    except (TypeError, ValueError) as error:
        raise InvalidInputError(
            "invalid_training_config", f"{source} is not a valid JSON object: {error}."
        ) from None
    if len(content) > MAX_CONFIG_BYTES:
        raise InvalidInputError(
            "invalid_training_config",
            f"{source} has {len(content)} bytes; the limit is {MAX_CONFIG_BYTES}. Attach a larger document.",
        )
    return dict(json.loads(content))


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    result: dict[str, Any] = {}
    for key, value in pairs:
        if key in result:
            raise ValueError(f"the key {key!r} occurs twice")
        result[key] = value
    return result


def load_config(path: str | os.PathLike[str]) -> Config:
    source = f"The training configuration {path}"
    try:
        if (size := os.path.getsize(path)) > MAX_TOTAL_ATTACHMENT_BYTES:
            raise ValueError(f"it has {size} bytes, and the limit is {MAX_CONFIG_BYTES}")
        text = read_text_file(path, "invalid_training_config", source)
        # It limits the nesting. At Python's recursion limit, json.loads would also break running finalizers.
        from_json(text)
        return normalize_config(json.loads(text, object_pairs_hook=_create_object), source)
    except ValueError as error:
        if isinstance(error, InvalidInputError):
            raise
        raise InvalidInputError("invalid_training_config", f"{source} is not valid JSON: {error}.") from None


def check_attachments(sizes: Iterable[tuple[str, int]]) -> None:
    """Check the (name, size) pairs of one revision. Names must differ on a case-insensitive file system."""
    names: set[str] = set()
    total_size = 0
    for name, size in sizes:
        total_size += size
        if not _NAME_PATTERN.fullmatch(name):
            problem = (
                "needs a name of 1 to 64 ASCII letters, digits, '_', '.' and '-', the first alphanumeric"
            )
        elif _RESERVED_NAME_PATTERN.fullmatch(name):
            problem = "has a reserved name: model.safetensors, or one that starts with 'fedmerge'"
        elif name.lower() in names:
            problem = "has the name of another one, if case is ignored"
        elif size == 0:
            problem = "is empty"
        elif len(names) == MAX_ATTACHMENT_COUNT:
            problem = f"exceeds the limit of {MAX_ATTACHMENT_COUNT} attachments"
        elif total_size > MAX_TOTAL_ATTACHMENT_BYTES:
            problem = f"raises the total to {total_size} bytes; the limit is {MAX_TOTAL_ATTACHMENT_BYTES}"
        else:
            names.add(name.lower())
            continue
        raise InvalidInputError("invalid_attachment", f"The attachment {name[:200]!r} {problem}.")


def load_attachments(paths: Iterable[str | os.PathLike[str]]) -> dict[str, bytes]:
    """Return the content of each file by its base name."""
    files = [Path(paths)] if isinstance(paths, str | os.PathLike) else [Path(path) for path in paths]
    for path in files:
        if path.exists() and not path.is_file():
            raise InvalidInputError("invalid_attachment", f"The attachment {path} is not a regular file.")
    check_attachments((path.name, path.stat().st_size) for path in files)
    contents = {path.name: path.read_bytes() for path in files}
    for name, content in contents.items():
        if match := _SECRET_PATTERN.search(content):
            line_number = content.count(b"\n", 0, match.start()) + 1
            raise InvalidInputError(
                "invalid_attachment",
                f"Line {line_number} of the attachment {name!r} holds credentials or a private key, which "
                "all members would get.",
            )
    return contents
