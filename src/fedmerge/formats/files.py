"""Reading text files, and the crash-safe replacement of files."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from fedmerge.errors import InvalidInputError


def read_text_file(path: str | os.PathLike[str], code: str, source: str) -> str:
    """Decode UTF-8 with an optional BOM, or raise ``InvalidInputError(code)`` that names ``source``."""
    try:
        return Path(path).read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidInputError(
            code,
            f"{source} is not UTF-8 (invalid byte at offset {error.start}). Save it with the encoding UTF-8, "
            "not UTF-16 or ANSI.",
        ) from None


@contextmanager
def replace_file(path: str | os.PathLike[str], mode: int) -> Iterator[BinaryIO]:
    """Yield a new file that atomically replaces ``path`` if the ``with`` block succeeds.

    The bytes are synced before the rename, so a power loss leaves the old or the new content. The umask
    applies to ``mode``.
    """
    temporary_path = Path(f"{os.fspath(path)}.{secrets.token_hex(4)}.partial")
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def write_file_durably(path: Path, content: bytes) -> None:
    """Replace ``path`` with a file that only its owner can read, and that survives a power loss."""
    with replace_file(path, 0o600) as file:
        file.write(content)
    sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
